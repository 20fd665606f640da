package dev.payoutdb.server.gateway.nacha;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.RailSegment;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads and writes the segments of the archive's log. An object is the SHA-256 of a {@link RailSegment}, and then that message. */
final class SegmentStore {
    private static final String NAME_PREFIX = "log-";
    private static final int FORMAT_VERSION = 1;
    private static final int ARCHIVE_ID_LENGTH = 14;
    private static final int HASH_BYTES = 32;
    private static final int MAX_SEGMENT_BYTES = 256 << 20;
    private static final long CACHE_BYTES = 16 << 20;

    /** {@code hash} covers {@code segment}, and through it all earlier ones. */
    record StoredSegment(RailSegment segment, ByteString hash) {}

    private final Archive archive;
    private final Cache<Long, StoredSegment> cache = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(CACHE_BYTES)
            .<Long, StoredSegment>weigher((_, stored) -> stored.segment().getSerializedSize())
            .build();

    SegmentStore(Archive archive) {
        this.archive = archive;
    }

    static String formatName(long number) {
        return NAME_PREFIX + NachaFields.formatNumber(number, 12);
    }

    /** Writes the first segment unless it exists, and checks that the archive refuses to overwrite it. */
    void initializeLog(String bankUrl, RailEnvironment environment) throws IOException {
        ByteSource probe = ByteSource.wrap(new byte[] {1});
        archive.createObject("probe", probe);
        if (archive.createObject("probe", probe)) {
            throw new IOException(
                    "The archive overwrites existing objects, so two gateways could send the same entries. It must support If-None-Match.");
        }
        if (!hasSegment(0)) {
            checkNoGap(0);
            // Only letters, or a spreadsheet would take some references for numbers.
            String archiveId = IntStream.range(0, ARCHIVE_ID_LENGTH)
                    .mapToObj(_ -> Character.toString('A' + Math.floorMod(environment.drawNonce(), 'Z' - 'A' + 1)))
                    .collect(Collectors.joining());
            createSegment(RailSegment.newBuilder()
                    .setCreatedAtMs(environment.getWallClockMs())
                    .setOpening(RailSegment.Opening.newBuilder()
                            .setFormatVersion(FORMAT_VERSION)
                            .setArchiveId(archiveId)
                            .setBankUrl(bankUrl))
                    .build());
        }
    }

    RailSegment.Opening readOpening() throws IOException {
        RailSegment.Opening opening = findSegment(0)
                .orElseThrow(() -> new IOException("The archive is empty. Check options.archive."))
                .segment()
                .getOpening();
        if (opening.getFormatVersion() != FORMAT_VERSION) {
            throw new IOException("The archive has format_version=%d, and this release reads %d"
                    .formatted(opening.getFormatVersion(), FORMAT_VERSION));
        }
        return opening;
    }

    /** Throws if the segment {@code number}, which was just found missing, is no end of the log. */
    void checkNoGap(long number) throws IOException {
        // A later segment may also be new, and then this one exists by now.
        if (archive.hasObjectAfter(NAME_PREFIX, formatName(number)) && !hasSegment(number)) {
            throw new IOException(
                    "The archive lacks %s, and has later segments. Restore it from a replica or an earlier version of that object."
                            .formatted(formatName(number)));
        }
    }

    boolean hasSegment(long number) throws IOException {
        return archive.hasObject(formatName(number));
    }

    RailSegment readSegment(long number) throws IOException {
        return findSegment(number)
                .orElseThrow(() -> new IOException("The archive has lost " + formatName(number)))
                .segment();
    }

    Optional<StoredSegment> findSegment(long number) throws IOException {
        StoredSegment cached = cache.getIfPresent(number);
        if (cached != null) {
            return Optional.of(cached);
        }
        try (InputStream input = archive.openObject(formatName(number)).orElse(null)) {
            if (input == null) {
                return Optional.empty();
            }
            ByteString hash = ByteString.copyFrom(input.readNBytes(HASH_BYTES));
            byte[] message = input.readNBytes(MAX_SEGMENT_BYTES);
            RailSegment segment = hash.equals(computeHash(message)) ? RailSegment.parseFrom(message) : null;
            if (segment == null || segment.getNumber() != number) {
                throw new IOException(
                        "The archive's object %s is damaged. Restore it from a replica.".formatted(formatName(number)));
            }
            return Optional.of(cacheSegment(segment, hash));
        }
    }

    /** Returns {@code segment} if this call has stored it, and nothing if its number is taken. After an exception it may still be stored. */
    @CanIgnoreReturnValue
    Optional<StoredSegment> createSegment(RailSegment segment) throws IOException {
        byte[] message = segment.toByteArray();
        checkArgument(
                message.length <= MAX_SEGMENT_BYTES,
                "A segment must have at most %s bytes, was %s",
                MAX_SEGMENT_BYTES,
                message.length);
        ByteString hash = computeHash(message);
        return archive.createObject(
                        formatName(segment.getNumber()),
                        ByteSource.concat(ByteSource.wrap(hash.toByteArray()), ByteSource.wrap(message)))
                ? Optional.of(cacheSegment(segment, hash))
                : Optional.empty();
    }

    private StoredSegment cacheSegment(RailSegment segment, ByteString hash) {
        StoredSegment stored = new StoredSegment(segment, hash);
        cache.put(segment.getNumber(), stored);
        return stored;
    }

    private static ByteString computeHash(byte[] message) {
        return ByteString.copyFrom(Hashing.sha256().hashBytes(message).asBytes());
    }
}
