package dev.payoutdb.server.gateway.nacha;

import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.RailFile;
import dev.payoutdb.core.proto.RailSegment;
import dev.payoutdb.core.proto.RailState;
import dev.payoutdb.core.proto.Receipt;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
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

    /** What the sender needs of the bank's reports. */
    interface Reports {
        /** Records every report that the bank has now. */
        void listReports() throws IOException;

        /** Also imports them, and keeps the lease. Returns whether none is unusable. */
        boolean importReports() throws IOException;
    }

    private final Rail rail;
    private final Settings settings;
    private final Path temporaryFile;
    private final DeliveryHolds holds;

    /** The oldest unsent entry, and the wall-clock time at which this worker first saw it as such. */
    private long observedOrdinal = -1;

    private long observedAtMs;

    FileSender(Rail rail, Settings settings, IgnoredReports dismissals, Path temporaryFile) {
        this.rail = rail;
        this.settings = settings;
        this.temporaryFile = temporaryFile;
        holds = new DeliveryHolds(rail, dismissals);
    }

    /** Returns the wall-clock time from which a file should be sent, or nothing without an unsent entry. */
    OptionalLong findDueTimeMs(RailState state) {
        long firstUnsentOrdinal =
                state.getIsOpenFileStaged() ? state.getOpenFile().getFirstOrdinal() : state.getQueuedOrdinal();
        if (firstUnsentOrdinal == state.getNextOrdinal()) {
            return OptionalLong.empty();
        }
        if (firstUnsentOrdinal != observedOrdinal) {
            observedOrdinal = firstUnsentOrdinal;
            observedAtMs = rail.environment().getWallClockMs();
        }
        // The clock of the gateway that queued the entry may have been ahead.
        long queuedAtMs =
                rail.log().getIndex().getSubmission(firstUnsentOrdinal).createdAtMs();
        return OptionalLong.of(settings.cutOffs().getNextMs(Math.min(queuedAtMs, observedAtMs)));
    }

    boolean isFileDue(RailState state) {
        return state.hasOpenFile()
                || findDueTimeMs(state).orElse(Long.MAX_VALUE)
                        <= rail.environment().getWallClockMs();
    }

    /** Sends every file that is due. The caller holds the lease. */
    void sendDueFiles(Reports reports) throws IOException {
        for (RailState state = rail.log().catchUp();
                isFileDue(state);
                state = rail.log().catchUp()) {
            holds.endHoldOrThrow(state);
            RailFile file = state.getIsOpenFileStaged() ? state.getOpenFile() : stageFile(state, reports);
            // A report that is older than a file's release must be recorded as such.
            reports.listReports();
            releaseFile(file);
        }
    }

    private RailFile stageFile(RailState state, Reports reports) throws IOException {
        ZonedDateTime createdAt =
                Instant.ofEpochMilli(rail.environment().getWallClockMs()).atZone(settings.zone());
        long firstOrdinal = state.getQueuedOrdinal();
        ReplacementCheck replacements = new ReplacementCheck(rail);
        FileLayout layout = createLayout(
                createdAt,
                firstOrdinal,
                Math.min(state.getNextOrdinal(), firstOrdinal + settings.maxFileEntries()),
                Set.of(),
                replacements::addEntry);
        long endOrdinal = firstOrdinal + layout.getEntryCount();
        boolean hasUnusableReport = replacements.hasEntries() && !reports.importReports();
        // Only the holder of the lease imports, so this is still true at each append below.
        Map<Long, Receipt> withdrawals = replacements.createWithdrawals(hasUnusableReport);
        if (!withdrawals.isEmpty()) {
            layout = createLayout(createdAt, firstOrdinal, endOrdinal, withdrawals.keySet(), (_, _) -> {});
        }
        RailFile file = describeFile(state, createdAt.toLocalDate(), endOrdinal)
                .setIsEmpty(layout.getEntryCount() == 0)
                .build();
        rail.lease()
                .appendSegment(
                        RailSegment.newBuilder().setStartedFile(file),
                        current -> current.getStartedFileCount() == state.getStartedFileCount()
                                && current.getQueuedOrdinal() == file.getFirstOrdinal());
        if (state.hasOpenFile()) {
            deleteAbandonedFile(state.getOpenFile());
        }
        if (!file.getIsEmpty()) {
            uploadFile(file, layout, withdrawals.keySet());
        }
        rail.lease()
                .appendSegment(
                        RailSegment.newBuilder().setStagedFile(file.getNumber()).addAllReceipts(withdrawals.values()),
                        current -> current.getOpenFile().equals(file));
        return file;
    }

    /** Adds entries until {@code endOrdinal} or a limit of the file, and passes each to {@code onAdded}. */
    private FileLayout createLayout(
            ZonedDateTime createdAt,
            long firstOrdinal,
            long endOrdinal,
            Set<Long> omittedOrdinals,
            BiConsumer<Long, PayoutRequest> onAdded)
            throws IOException {
        FileLayout layout = new FileLayout(settings.format(), createdAt);
        rail.log().visitPayouts(firstOrdinal, endOrdinal, (ordinal, payout) -> {
            rail.lease().renewIfDue();
            if (omittedOrdinals.contains(ordinal)) {
                return true;
            }
            if (!layout.addPayout(payout)) {
                return false;
            }
            onAdded.accept(ordinal, payout);
            return true;
        });
        return layout;
    }

    private void uploadFile(RailFile file, FileLayout layout, Set<Long> omittedOrdinals) throws IOException {
        try {
            Files.write(temporaryFile, new byte[0]);
            layout.writeFile(file, omittedOrdinals, temporaryFile, rail.log(), rail.lease());
            ByteSource content = rail.lease().renewWhileReading(MoreFiles.asByteSource(temporaryFile));
            if (!rail.archive().createObject(file.getName(), content)) {
                throw new IOException(
                        "The archive already has %s, so its log has lost segments".formatted(file.getName()));
            }
            rail.bank().stageFile(file.getName(), content);
        } finally {
            Files.deleteIfExists(temporaryFile);
        }
    }

    private RailFile.Builder describeFile(RailState state, LocalDate date, long endOrdinal) {
        long number = state.getStartedFileCount() + 1;
        RailFile previous = state.getLastStagedFile();
        return rail.bank()
                .setStagingLocation(RailFile.newBuilder())
                .setNumber(number)
                .setName(rail.log().getReferences().formatFileName(number))
                .setFirstOrdinal(state.getQueuedOrdinal())
                .setEndOrdinal(endOrdinal)
                .setDate(date.toString())
                .setIndexInDate(previous.getDate().equals(date.toString()) ? previous.getIndexInDate() + 1 : 0);
    }

    private void deleteAbandonedFile(RailFile file) {
        try {
            rail.bank().deleteStagedFile(file);
        } catch (IOException e) {
            LOG.warn(
                    "The abandoned file={} may stay in the bank's staging directory, and must not be processed: {}",
                    file.getName(),
                    e.toString());
        }
    }

    private void releaseFile(RailFile file) throws IOException {
        String problem = file.getIsEmpty() ? "" : renameFile(file);
        rail.lease()
                .appendSegment(
                        RailSegment.newBuilder().setSentFile(file.getNumber()).setSentFileProblem(problem),
                        current -> current.getOpenFile().equals(file));
    }

    /**
     * Returns why the bank may not have {@code file}, or an empty string. A staged file that is gone may be at the bank, so it is never
     * uploaded again. Only its acknowledgement can tell.
     */
    private String renameFile(RailFile file) throws IOException {
        boolean wasRenameBegun = rail.log().getIndex().getState().getReleasingFile() == file.getNumber();
        rail.lease()
                .appendSegment(
                        RailSegment.newBuilder().setReleasingFile(file.getNumber()),
                        current -> current.getOpenFile().equals(file) && !current.hasHold());
        try {
            if (rail.bank().releaseFile(file)) {
                LOG.info(
                        "Sent file={} with ordinal_count={}",
                        file.getName(),
                        file.getEndOrdinal() - file.getFirstOrdinal());
                return "";
            }
        } catch (BankServer.UncertainReleaseException e) {
            holds.holdUncertainFile(file, e);
            throw e;
        }
        LOG.info("The staging directory no longer has file={}, so it counts as sent", file.getName());
        String server = rail.bank().setStagingLocation(RailFile.newBuilder()).getServer();
        if (!file.getServer().isEmpty() && !file.getServer().equals(server)) {
            return "it was staged by %s, and %s does not have it, so the bank may never get it"
                    .formatted(file.getServer(), server);
        }
        return wasRenameBegun ? "" : "it has left the staging directory without a rename, so the bank may never get it";
    }
}
