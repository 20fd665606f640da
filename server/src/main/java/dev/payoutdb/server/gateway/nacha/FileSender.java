package dev.payoutdb.server.gateway.nacha;

import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.RailFile;
import dev.payoutdb.core.proto.RailSegment;
import dev.payoutdb.core.proto.RailState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the queued entries to the bank in files, each entry once. A file is uploaded once, by the worker that started it. It is
 * released only after the log has it as staged, which also keeps its entries out of every other file. See journal/file-rail.md.
 */
final class FileSender {
    private static final Logger LOG = LoggerFactory.getLogger(FileSender.class);

    /** The file's counters and its trace numbers hold this many entries, also if each has a batch of its own. */
    private static final long MAX_FILE_ENTRIES = 3_000_000;

    /** The values of the options that shape a file. */
    record Settings(FileFormat format, CutOffs cutOffs, ZoneId zone, long maxFileEntries) {
        static Settings parseOptions(RailOptions options) {
            return new Settings(
                    new FileFormat(options),
                    CutOffs.parseOptions(options),
                    options.getTimeZone(),
                    options.getNumber(RailOptions.Name.MAX_FILE_ENTRIES, 1, MAX_FILE_ENTRIES));
        }
    }

    /** Runs before each attempt to release a file, and prevents it by throwing. */
    interface ReleaseListener {
        void prepareRelease() throws IOException;
    }

    private final Rail rail;
    private final Settings settings;
    private final Path temporaryFile;

    FileSender(Rail rail, Settings settings, Path temporaryFile) {
        this.rail = rail;
        this.settings = settings;
        this.temporaryFile = temporaryFile;
    }

    /** Returns the wall-clock time from which a file should be sent, or nothing without an unsent entry. */
    OptionalLong findDueTimeMs(RailState state) {
        long firstUnsentOrdinal =
                state.getIsOpenFileStaged() ? state.getOpenFile().getFirstOrdinal() : state.getQueuedOrdinal();
        return firstUnsentOrdinal == state.getNextOrdinal()
                ? OptionalLong.empty()
                : OptionalLong.of(settings.cutOffs()
                        .getNextMs(rail.log()
                                .getIndex()
                                .getSubmission(firstUnsentOrdinal)
                                .createdAtMs()));
    }

    boolean isFileDue(RailState state) {
        return state.hasOpenFile()
                || findDueTimeMs(state).orElse(Long.MAX_VALUE)
                        <= rail.environment().getWallClockMs();
    }

    /** Sends every file that is due. The caller holds the lease. */
    void sendDueFiles(ReleaseListener listener) throws IOException {
        for (RailState state = rail.log().catchUp();
                isFileDue(state);
                state = rail.log().catchUp()) {
            RailFile file = state.getIsOpenFileStaged() ? state.getOpenFile() : stageFile(state);
            listener.prepareRelease();
            releaseFile(file);
        }
    }

    private RailFile stageFile(RailState state) throws IOException {
        ZonedDateTime createdAt =
                Instant.ofEpochMilli(rail.environment().getWallClockMs()).atZone(settings.zone());
        FileLayout layout = new FileLayout(settings.format(), createdAt);
        rail.log()
                .visitEntries(
                        state.getQueuedOrdinal(),
                        Math.min(state.getNextOrdinal(), state.getQueuedOrdinal() + settings.maxFileEntries()),
                        (_, acceptance) -> {
                            rail.lease().renewIfDue();
                            return layout.addPayout(Protos.parse(PayoutRequest.parser(), acceptance.getBody()));
                        });
        RailFile file = describeFile(state, createdAt.toLocalDate(), layout.getEntryCount());
        rail.lease()
                .appendSegment(
                        RailSegment.newBuilder().setStartedFile(file),
                        current -> current.getStartedFileCount() == state.getStartedFileCount()
                                && current.getQueuedOrdinal() == file.getFirstOrdinal());
        if (state.hasOpenFile()) {
            deleteAbandonedFile(state.getOpenFile());
        }
        try {
            Files.write(temporaryFile, new byte[0]);
            layout.writeFile(file, temporaryFile, rail.log(), rail.lease());
            ByteSource content = rail.lease().renewWhileReading(MoreFiles.asByteSource(temporaryFile));
            if (!rail.archive().createObject(file.getName(), content)) {
                throw new IOException(
                        "The archive already has %s, so its log has lost segments".formatted(file.getName()));
            }
            rail.bank().stageFile(file.getName(), content);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
        rail.lease()
                .appendSegment(
                        RailSegment.newBuilder().setStagedFile(file.getNumber()),
                        current -> current.getOpenFile().equals(file));
        return file;
    }

    private RailFile describeFile(RailState state, LocalDate date, int entryCount) {
        long number = state.getStartedFileCount() + 1;
        RailFile previous = state.getLastStagedFile();
        return RailFile.newBuilder()
                .setNumber(number)
                .setName("%s-%s.ach"
                        .formatted(rail.log().getReferences().getPrefix(), NachaFields.formatNumber(number, 8)))
                .setFirstOrdinal(state.getQueuedOrdinal())
                .setEndOrdinal(state.getQueuedOrdinal() + entryCount)
                .setDate(date.toString())
                .setIndexInDate(previous.getDate().equals(date.toString()) ? previous.getIndexInDate() + 1 : 0)
                .build();
    }

    private void deleteAbandonedFile(RailFile file) {
        try {
            rail.bank().deleteStagedFile(file.getName());
        } catch (IOException e) {
            LOG.warn(
                    "The abandoned file={} may stay in the bank's staging directory, and must not be processed: {}",
                    file.getName(),
                    e.toString());
        }
    }

    /** A staged file that is gone may be at the bank, so it is never uploaded again. Only its acknowledgement can tell. */
    private void releaseFile(RailFile file) throws IOException {
        boolean wasStaged = rail.bank().releaseFile(file.getName());
        rail.lease()
                .appendSegment(
                        RailSegment.newBuilder().setSentFile(file.getNumber()),
                        current -> current.getOpenFile().equals(file));
        LOG.info(
                "{} file={} with entry_count={}",
                wasStaged ? "Sent" : "An earlier attempt has sent",
                file.getName(),
                file.getEndOrdinal() - file.getFirstOrdinal());
    }
}
