package dev.payoutdb.server.gateway.nacha;

import com.google.common.io.ByteSource;
import dev.payoutdb.core.proto.ArchiveLocation;
import dev.payoutdb.core.proto.ArchiveMove;
import dev.payoutdb.core.proto.RailSegment;
import dev.payoutdb.core.proto.RailState;
import dev.payoutdb.core.proto.ReportDelivery;
import dev.payoutdb.server.gateway.nacha.SegmentStore.StoredSegment;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps two copies of an archive from both sending its queue. An archive knows its own location. A gateway that finds it elsewhere first
 * ends the log at that location with a move, and then goes on in the copy. See journal/file-destinations.md.
 */
final class ArchiveRelocation {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveRelocation.class);

    /** The object with the location that the archive had before its first move. */
    private static final String FIRST_LOCATION_NAME = "location";

    private final RailOptions options;
    private final ArchiveLocation location;
    private final Archive archive;
    private final SegmentStore segments;
    private final RailEnvironment environment;

    ArchiveRelocation(RailOptions options, Archive archive, SegmentStore segments, RailEnvironment environment) {
        this.options = options;
        this.archive = archive;
        this.segments = segments;
        this.environment = environment;
        location = options.getArchiveLocation();
    }

    static void checkTarget(ArchiveMove move, ArchiveLocation ownLocation) throws IOException {
        if (!isSameLocation(move.getTarget(), ownLocation)) {
            throw new IOException(
                    "The archive has moved to %s. Correct options.archive in this gateway's topology file."
                            .formatted(describeLocation(move.getTarget())));
        }
    }

    void checkLastSegment(RailSegment segment) throws IOException {
        if (segment.hasMove()) {
            checkTarget(segment.getMove(), location);
        }
    }

    private static boolean isSameLocation(ArchiveLocation first, ArchiveLocation second) {
        return describeLocation(first).equals(describeLocation(second));
    }

    private static String describeLocation(ArchiveLocation location) {
        return location.getArchive() + (location.getS3Endpoint().isEmpty() ? "" : " on " + location.getS3Endpoint());
    }

    /** Returns once {@code log} is whole and goes on at this gateway's location. */
    void claimLog(RailLog log) throws IOException {
        long appliedCount = log.getIndex().getState().getNextSegment();
        // The index has followed the earlier location, and may be ahead of the copy.
        RailState state = appliedCount > 0 && !segments.hasSegment(appliedCount - 1)
                ? log.getIndex().getState()
                : log.catchUp();
        ArchiveLocation current = state.getMovesCount() == 0
                ? readFirstLocation()
                : state.getMovesList().getLast().getTarget();
        if (!isSameLocation(current, location)) {
            moveLog(log, state, current);
        }
        log.setLocation(location);
        log.catchUp();
    }

    private ArchiveLocation readFirstLocation() throws IOException {
        if (!archive.hasObject(FIRST_LOCATION_NAME)) {
            archive.createObject(FIRST_LOCATION_NAME, ByteSource.wrap(location.toByteArray()));
        }
        return ArchiveLocation.parseFrom(readObject(archive, FIRST_LOCATION_NAME));
    }

    private void moveLog(RailLog log, RailState state, ArchiveLocation current) throws IOException {
        boolean isForced = options.getText(RailOptions.Name.PREVIOUS_ARCHIVE).equals(current.getArchive());
        // A gateway whose file is out of date must not move the archive back.
        if (!isForced && state.getMovesList().stream().anyMatch(move -> isSameLocation(move.getSource(), location))) {
            checkTarget(state.getMovesList().getLast(), location);
        }
        ArchiveMove move =
                ArchiveMove.newBuilder().setSource(current).setTarget(location).build();
        try (Archive source = options.openArchive(current)) {
            // Nobody can append to a log that was renamed or deleted as a whole.
            if (new SegmentStore(source).hasSegment(0)) {
                closeSource(source, move, state.getNextSegment(), log.getReferences());
                return;
            }
        } catch (IOException | IllegalArgumentException e) {
            if (!isForced) {
                throw new IOException(
                        "This is a copy of the archive at %s, which the gateway cannot close: %s. If this copy is whole, and no gateway can write there any more, set options.previous_archive to %s."
                                .formatted(describeLocation(current), e.getMessage(), current.getArchive()),
                        e);
            }
            LOG.warn(
                    "Cannot close the archive={}, which options.previous_archive names: {}",
                    describeLocation(current),
                    e.toString());
        }
        Optional<RailSegment> _ =
                log.appendSegment(end -> Optional.of(RailSegment.newBuilder().setMove(move))
                        .filter(_ -> end.getMovesCount() == state.getMovesCount()));
    }

    /** Copies the segments that this archive lacks, up to a move. That is {@code move}, unless another gateway came first. */
    private void closeSource(Archive source, ArchiveMove move, long appliedCount, BankReferences references)
            throws IOException {
        SegmentStore sourceSegments = new SegmentStore(source);
        long number = appliedCount;
        while (!segments.hasSegment(number - 1) && number > 1) {
            number--;
        }
        StoredSegment previous = readSegment(segments, number - 1);
        if (!readSegment(sourceSegments, number - 1).hash().equals(previous.hash())) {
            throw new IOException("the two differ in segment " + (number - 1));
        }
        do {
            if (!sourceSegments.hasSegment(number)) {
                sourceSegments.createSegment(RailSegment.newBuilder()
                        .setNumber(number)
                        .setPreviousHash(previous.hash())
                        .setNonce(environment.drawNonce())
                        .setCreatedAtMs(environment.getWallClockMs())
                        .setMove(move)
                        .build());
            }
            previous = readSegment(sourceSegments, number);
            copyNamedObjects(source, previous.segment(), references);
            copyObject(source, SegmentStore.formatName(number++));
        } while (!previous.segment().hasMove() || number < appliedCount);
        LOG.info("The archive has moved from {} at segment={}", describeLocation(move.getSource()), number - 1);
    }

    private void copyNamedObjects(Archive source, RailSegment segment, BankReferences references) throws IOException {
        if (segment.hasStagedFile()) {
            copyObject(source, references.formatFileName(segment.getStagedFile()));
        }
        for (ReportDelivery delivery : segment.getImportedReport().getDeliveriesList()) {
            copyObject(source, ReportStore.OBJECT_PREFIX + delivery.getContentHash());
        }
    }

    /** A file without entries, and a delivery that is not downloaded yet, have no object. */
    private void copyObject(Archive source, String name) throws IOException {
        if (!archive.hasObject(name) && source.hasObject(name)) {
            archive.createObject(name, ByteSource.wrap(readObject(source, name)));
        }
    }

    private static StoredSegment readSegment(SegmentStore store, long number) throws IOException {
        return store.findSegment(number).orElseThrow(() -> new IOException("one of the two lacks segment " + number));
    }

    private static byte[] readObject(Archive source, String name) throws IOException {
        try (InputStream input =
                source.openObject(name).orElseThrow(() -> new IOException("The archive has lost " + name))) {
            return input.readAllBytes();
        }
    }
}
