package dev.payoutdb.server.node.state.payrun;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.HoldPart;
import dev.payoutdb.core.proto.PayRunClosure;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PositionIndexPage;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.proto.StoredPayRunOrBuilder;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.payout.PayoutRow;
import dev.payoutdb.server.node.state.payout.PayoutSummary;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.node.state.store.IndexPage;
import dev.payoutdb.server.node.state.store.RowTable;
import dev.payoutdb.server.node.state.store.RowWriter;
import dev.payoutdb.server.node.state.store.TotalSet;
import dev.payoutdb.server.node.state.store.WriteBackTable;
import dev.payoutdb.storage.kv.KeyValueStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** This shard's part of each pay run: its totals, its cancellation, and its payouts in log order, in numbered pages. */
public final class PayRunTable {
    private static final int PAGE_ENTRY_COUNT = 128;
    private static final int MAX_CLOSURE_COUNT = 100;
    // Estimates of the heap that a changed row takes.
    private static final int RUN_BYTES = 500;
    private static final int ENTRY_BYTES = 16;

    /** The mutable form of a {@link StoredPayRun}. */
    private static final class PayRun implements RowWriter.Encodable {
        final StoredPayRun.Builder row;
        final IndexPage openPage;
        final TotalSet totals;
        final TotalSet owedTotals;
        final UnpaidTotals unpaidTotals;

        PayRun(StoredPayRun stored) {
            row = stored.toBuilder().clearTotals().clearOwedTotals().clearOpenPage();
            UnpaidTotals.clearTotals(row);
            openPage = new IndexPage(stored.getOpenPage());
            totals = new TotalSet(stored.getTotalsList());
            owedTotals = new TotalSet(stored.getOwedTotalsList());
            unpaidTotals = new UnpaidTotals(stored);
        }

        /** Protobuf reads fields in any order, so the row's other fields simply follow those that are kept apart. */
        @Override
        public void writeRow(RowWriter writer) {
            totals.writeTotals(StoredPayRun.TOTALS_FIELD_NUMBER, writer);
            owedTotals.writeTotals(StoredPayRun.OWED_TOTALS_FIELD_NUMBER, writer);
            unpaidTotals.writeTotals(writer);
            writer.beginNestedField(StoredPayRun.OPEN_PAGE_FIELD_NUMBER, openPage.getEncodedBytes());
            openPage.writeRow(writer);
            writer.writeRawBytes(row.build().toByteArray());
        }

        StoredPayRun toStored() {
            return unpaidTotals
                    .writeTotals(row.clone())
                    .setOpenPage(openPage.toMessage())
                    .addAllTotals(totals.toTotals())
                    .addAllOwedTotals(owedTotals.toTotals())
                    .build();
        }
    }

    private final RowTable<PayRun, StoredPayRun> runs;
    private final RowTable<byte[], byte[]> pages;

    /** The payouts that joined their run late, by run and commit position. Everything is in the row's key. */
    private final RowTable<Boolean, Boolean> adoptions;

    public PayRunTable(KeyValueStore store, char runPrefix, char pagePrefix, char adoptionPrefix) {
        runs = new RowTable<>(
                store,
                runPrefix,
                new RowTable.Codec<>(
                        PayRun::toStored,
                        PayRun::new,
                        StoredPayRun::toByteArray,
                        bytes -> Protos.parse(StoredPayRun.parser(), bytes),
                        run -> RUN_BYTES + 2 * run.openPage.getEncodedBytes()));
        pages = new RowTable<>(
                store,
                pagePrefix,
                new RowTable.Codec<>(
                        Function.identity(),
                        Function.identity(),
                        Function.identity(),
                        Function.identity(),
                        page -> page.length));
        adoptions = new RowTable<>(
                store,
                adoptionPrefix,
                new RowTable.Codec<>(Function.identity(), Function.identity(), _ -> new byte[] {1}, _ -> true, _ -> 0));
    }

    public List<WriteBackTable> getTables() {
        return List.of(runs, pages, adoptions);
    }

    public RowTable<?, ?>.Prefetch createPrefetch() {
        return runs.createPrefetch();
    }

    private PayRun openForUpdate(String payRunId) {
        PayRun run = runs.findForUpdate(payRunId);
        return run != null ? run : runs.add(payRunId, new PayRun(StoredPayRun.getDefaultInstance()));
    }

    /** Records that {@code payout} was created or has changed. */
    public void movePayout(PayoutRow payout, PayoutSummary before, PayoutSummary after) {
        PayoutEvidence evidence = payout.getEvidence();
        if (evidence.getPayRunId().isEmpty()) {
            return;
        }
        PayRun run = openForUpdate(evidence.getPayRunId());
        if (before.state() == PayoutState.PAYOUT_STATE_UNSPECIFIED) {
            appendEntry(run, payout);
        } else {
            run.totals.add(evidence, before.state(), GapStatus.GAP_STATUS_UNSPECIFIED, -1);
        }
        addToTotals(run, evidence, before, after);
    }

    /** Encodes the row of a small run that has no pending payout, so that the garbage collector need not copy it. */
    public void packIfFinished(String payRunId) {
        PayRun run = payRunId.isEmpty() ? null : runs.findDirty(payRunId);
        if (run != null
                && run.row.getPayoutCount() < PAGE_ENTRY_COUNT
                && run.totals.count((state, _) -> state == PayoutState.PENDING) == 0) {
            runs.pack(payRunId);
        }
    }

    /** Adds an existing payout, whose evidence has just been given its run. */
    public void adoptPayout(StoredPayoutOrBuilder payout) {
        PayoutEvidence evidence = payout.getEvidence();
        PayRun run = openForUpdate(evidence.getPayRunId());
        run.row.setPayoutCount(run.row.getPayoutCount() + 1).setAdoptedCount(run.row.getAdoptedCount() + 1);
        addKeyHash(run.row, evidence);
        String rowKey =
                formatAdoptionPrefix(evidence.getPayRunId(), payout.getCommitPosition()) + evidence.getIdempotencyKey();
        adoptions.add(rowKey, true);
        adoptions.pack(rowKey);
        addToTotals(run, evidence, PayoutSummary.ABSENT, PayoutSummary.create(payout));
    }

    private static String formatAdoptionPrefix(String payRunId, long position) {
        return payRunId + '\0' + HexFormat.of().toHexDigits(position);
    }

    private static void addToTotals(PayRun run, PayoutEvidence evidence, PayoutSummary before, PayoutSummary after) {
        run.totals.add(evidence, after.state(), GapStatus.GAP_STATUS_UNSPECIFIED, 1);
        before.addIfOwed(run.owedTotals, evidence, -1);
        after.addIfOwed(run.owedTotals, evidence, 1);
        run.unpaidTotals.addPayout(evidence, before, -1);
        run.unpaidTotals.addPayout(evidence, after, 1);
        StoredPayRun.Builder row = run.row;
        row.setConflictCount(row.getConflictCount() + after.computeChange(before, PayoutSummary::hasOpenConflict));
        row.setReplacedCount(row.getReplacedCount() + after.computeChange(before, PayoutSummary::isReplaced));
        row.setWithdrawnCount(row.getWithdrawnCount() + after.computeChange(before, PayoutSummary::isWithdrawn));
        row.setStoppedCount(row.getStoppedCount() + after.computeChange(before, PayoutSummary::isStopped));
        row.setCancelledEarlierCount(
                row.getCancelledEarlierCount() + after.computeChange(before, PayoutSummary::isCancelledEarlier));
    }

    private void appendEntry(PayRun run, PayoutRow row) {
        PayoutEvidence payout = row.getEvidence();
        long entryIndex = run.row.getPayoutCount() - run.row.getAdoptedCount();
        run.row.setPayoutCount(run.row.getPayoutCount() + 1);
        addKeyHash(run.row, payout);
        run.openPage.addEntry(row.getCommitPosition(), row.getKeyBytes());
        runs.addDirtyBytes(ENTRY_BYTES);
        if (run.openPage.getEntryCount() == PAGE_ENTRY_COUNT) {
            String pageKey = formatPageKey(payout.getPayRunId(), entryIndex / PAGE_ENTRY_COUNT);
            pages.addPacked(pageKey, run.openPage.encodeRow());
            run.openPage.clear();
        }
    }

    public static void addKeyHash(StoredPayRun.Builder run, PayoutEvidence payout) {
        long hash = ManifestTable.hashKey(payout.getIdempotencyKey());
        if (payout.getReplaces().isEmpty()) {
            run.setOriginalKeyHashSum(run.getOriginalKeyHashSum() + hash);
        } else {
            run.setReplacementKeyHashSum(run.getReplacementKeyHashSum() + hash);
        }
    }

    /** A pay run's ID has no control character. */
    private static String formatPageKey(String payRunId, long pageIndex) {
        return payRunId + '\0' + pageIndex;
    }

    public void recordReplacement(PayoutEvidence original, PayoutEvidence replacement) {
        if (!original.getPayRunId().isEmpty() && original.getPayRunId().equals(replacement.getPayRunId())) {
            StoredPayRun.Builder row = openForUpdate(original.getPayRunId()).row;
            row.setReplacementCount(row.getReplacementCount() + 1);
        }
    }

    public void addDuplicatePayments(String payRunId, int change) {
        StoredPayRun.Builder row = openForUpdate(payRunId).row;
        row.setDuplicatePaymentCount(row.getDuplicatePaymentCount() + change);
    }

    public void cancelPayRun(String payRunId, Attribution requester) {
        StoredPayRun.Builder row = openForUpdate(payRunId).row;
        if (!row.hasCancelledBy()) {
            row.setCancelledBy(requester);
        }
    }

    /** Keeps the {@code position} of the run's first cancellation. */
    public void recordCancellationPosition(String payRunId, long position) {
        StoredPayRun.Builder row = openForUpdate(payRunId).row;
        if (row.getCancellationPosition() == 0) {
            row.setCancellationPosition(position);
        }
    }

    public void applyClosure(PayRunClosure closure) {
        StoredPayRun stored = runs.find(closure.getPayRunId());
        if (stored == null || !stored.hasCancelledBy()) {
            return;
        }
        StoredPayRun.Builder row = openForUpdate(closure.getPayRunId()).row.clearClosures();
        stored.getClosuresList().stream()
                .filter(earlier -> !earlier.getCorrectedBy().equals(closure.getCorrectedBy()))
                .forEach(row::addClosures);
        if (row.addClosures(closure).getClosuresCount() > MAX_CLOSURE_COUNT) {
            row.removeClosures(0);
        }
    }

    /** Returns who cancelled the pay run of {@code payout}. Only the application of a record may call this. */
    @Nullable
    public Attribution findCancellation(PayoutEvidence payout) {
        // The row is about to change, and its mutable form is read without decoding.
        PayRun run = payout.getPayRunId().isEmpty() ? null : openForUpdate(payout.getPayRunId());
        return run != null && run.row.hasCancelledBy() ? run.row.getCancelledBy() : null;
    }

    /** Returns this shard's part of a hold, which has no payout and no release if the run lacks it. */
    public HoldPart getHoldPart(String payRunId, long holdId) {
        PayRun dirty = runs.findDirty(payRunId);
        StoredPayRunOrBuilder row = dirty != null ? dirty.row : runs.findClean(payRunId);
        for (int index = 0; row != null && index < row.getHoldsCount(); index++) {
            if (row.getHolds(index).getHoldId() == holdId) {
                return row.getHolds(index);
            }
        }
        return HoldPart.newBuilder().setHoldId(holdId).build();
    }

    public void putHoldPart(String payRunId, HoldPart part) {
        StoredPayRun.Builder row = openForUpdate(payRunId).row;
        for (int index = 0; index < row.getHoldsCount(); index++) {
            if (row.getHolds(index).getHoldId() == part.getHoldId()) {
                row.setHolds(index, part);
                return;
            }
        }
        row.addHolds(part);
    }

    public @Nullable StoredPayRun findPayRun(String payRunId) {
        return runs.find(payRunId);
    }

    /** Returns the next IDs in the order of their bytes, and none only at the end. */
    public List<String> scanPayRunIds(String prefix, String afterPayRunId, int limit) {
        return runs.scanKeys(prefix, afterPayRunId, limit);
    }

    /** Returns the run's next payouts by commit position: at most {@code limit}, and none only at the end. */
    public List<IndexEntry> scanPayouts(String payRunId, long afterPosition, int limit) {
        StoredPayRun run = runs.find(payRunId);
        if (run == null) {
            return List.of();
        }
        List<IndexEntry> paged = scanPages(payRunId, run, afterPosition, limit);
        return run.getAdoptedCount() == 0
                ? paged
                : Stream.concat(paged.stream(), scanAdoptions(payRunId, afterPosition, limit))
                        .sorted(Comparator.comparingLong(IndexEntry::position))
                        .limit(limit)
                        .toList();
    }

    private Stream<IndexEntry> scanAdoptions(String payRunId, long afterPosition, int limit) {
        String startKey = formatAdoptionPrefix(payRunId, afterPosition + 1);
        return adoptions.scanKeys(payRunId + '\0', startKey, limit).stream()
                .map(rowKey -> new IndexEntry(
                        HexFormat.fromHexDigitsToLong(rowKey, payRunId.length() + 1, startKey.length()),
                        rowKey.substring(startKey.length())));
    }

    private List<IndexEntry> scanPages(String payRunId, StoredPayRun run, long afterPosition, int limit) {
        long openPageIndex = (run.getPayoutCount() - run.getAdoptedCount()) / PAGE_ENTRY_COUNT;
        LongFunction<PositionIndexPage> pageReader = pageIndex -> pageIndex == openPageIndex
                ? run.getOpenPage()
                : Protos.parse(
                        PositionIndexPage.parser(),
                        requireNonNull(pages.find(formatPageKey(payRunId, pageIndex)), "A pay run lacks a page"));
        List<IndexEntry> entries = new ArrayList<>();
        long pageIndex = findFirstPageAfter(afterPosition, openPageIndex, pageReader);
        while (pageIndex <= openPageIndex && entries.size() < limit) {
            PositionIndexPage page = pageReader.apply(pageIndex++);
            for (int index = 0; index < page.getPositionsCount() && entries.size() < limit; index++) {
                if (page.getPositions(index) > afterPosition) {
                    entries.add(new IndexEntry(page.getPositions(index), page.getIdempotencyKeys(index)));
                }
            }
        }
        return entries;
    }

    private static long findFirstPageAfter(
            long position, long openPageIndex, LongFunction<PositionIndexPage> pageReader) {
        long lowIndex = 0;
        long highIndex = openPageIndex;
        while (lowIndex < highIndex) {
            long middleIndex = (lowIndex + highIndex) >>> 1;
            if (pageReader.apply(middleIndex).getPositions(PAGE_ENTRY_COUNT - 1) > position) {
                highIndex = middleIndex;
            } else {
                lowIndex = middleIndex + 1;
            }
        }
        return lowIndex;
    }
}
