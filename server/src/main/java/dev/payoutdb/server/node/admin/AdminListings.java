package dev.payoutdb.server.node.admin;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.ListingPlan;
import dev.payoutdb.core.proto.ActionListing;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.AdminResult.Code;
import dev.payoutdb.core.proto.ChangeListing;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutListing;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.ReceiptLogStateOrBuilder;
import dev.payoutdb.core.proto.ReceiptLogStatus;
import dev.payoutdb.core.proto.StoredOperatorAction;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredUnexplainedReceipt;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.core.proto.UnexplainedReceiptListing;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.UnexplainedReceipts;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import dev.payoutdb.server.node.state.store.ChangeIndex;
import dev.payoutdb.server.node.state.store.CreationTimeIndex.PositionRange;
import dev.payoutdb.server.node.state.store.IndexEntry;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists a primary's ledgers, payouts and operator actions. One page does a bounded amount of work. */
public final class AdminListings {
    private static final int MAX_PAGE_ROWS = 2_000;
    private static final int MAX_PAGE_BYTES = Network.MAX_MESSAGE_BYTES / 4;

    private final ShardState state;

    public AdminListings(ShardState state) {
        this.state = state;
    }

    public AdminReply.Builder list(AdminRequest request) {
        AdminReply.Builder reply = AdminReply.newBuilder()
                .setResult(AdminResult.getDefaultInstance())
                .setApplied(state.getApplied());
        switch (request.getOperationCase()) {
            case LIST_LEDGERS ->
                state.getLedgers().getAll().forEach(ledger -> reply.addLedgers(AdminResults.createView(state, ledger)));
            case LIST_PAYOUTS -> listPayouts(request.getListPayouts(), reply);
            case LIST_CHANGES -> listChanges(request.getListChanges(), reply);
            case LIST_UNEXPLAINED_RECEIPTS -> listUnexplainedReceipts(request.getListUnexplainedReceipts(), reply);
            case LIST_PAY_RUNS -> PayRunLister.listPayRuns(state, request.getListPayRuns(), reply);
            case LIST_ACTIONS -> listActions(request.getListActions(), reply);
            default ->
                reply.setResult(
                        AdminResults.create(Code.PRECONDITION_FAILED, "This release does not know the operation."));
        }
        return reply;
    }

    /** Returns the keys of the payouts that {@link #list} would now read for a listing of payouts or changes. */
    public List<String> listCandidateKeys(AdminRequest request) {
        if (!state.permits(ShardOperation.READ_ROWS)) {
            return List.of();
        }
        PayoutListing payouts = request.getListPayouts();
        ChangeListing changes = request.getListChanges();
        List<IndexEntry> entries = List.of();
        if (request.hasListPayouts()) {
            entries = scanCandidates(
                    payouts,
                    state.getLedgers().find(payouts.getLedgerEpoch()),
                    payouts.getAfterPosition(),
                    getCandidateCount(payouts.getLimit()));
        } else if (changes.getLimit() > 0) {
            entries =
                    state.getChanges().scanChanges(findSurvivingIndex(changes), getCandidateCount(changes.getLimit()));
        }
        String employer = request.hasListPayouts() ? payouts.getEmployer() : changes.getEmployer();
        return entries.stream()
                .map(IndexEntry::idempotencyKey)
                .filter(key -> Employers.matchesFilter(key, employer))
                .toList();
    }

    private void listUnexplainedReceipts(UnexplainedReceiptListing listing, AdminReply.Builder reply) {
        UnexplainedReceipts receipts = state.getUnexplainedReceipts();
        ReceiptLogStateOrBuilder log = receipts.getState();
        List<StoredUnexplainedReceipt> findings = receipts.scanFindings(
                Math.max(listing.getAfterSequence(), listing.getIncludeAccepted() ? 0 : log.getAcceptedSequence()),
                Math.clamp(listing.getLimit(), 1, MAX_PAGE_ROWS));
        reply.addAllUnexplainedReceipts(findings.stream()
                        .filter(stored -> !UnexplainedReceipts.isMatchedReturn(stored.getFinding()))
                        .toList())
                .setReceiptLog(ReceiptLogStatus.newBuilder()
                        .setUnexplainedCount(receipts.countUnaccepted())
                        .setLastSequence(log.getLastSequence())
                        .setAcceptedSequence(log.getAcceptedSequence())
                        .setOtherSystems(log.getOtherSystems()));
        if (!findings.isEmpty() && findings.getLast().getSequence() < log.getLastSequence()) {
            reply.setNextPosition(findings.getLast().getSequence());
        }
    }

    private void listActions(ActionListing listing, AdminReply.Builder reply) {
        long afterPosition = listing.getAfterPosition();
        if (listing.getNewestCount() > 0) {
            afterPosition = Math.max(
                    afterPosition, state.findStartOfNewestActions(Math.min(listing.getNewestCount(), MAX_PAGE_ROWS)));
        }
        List<StoredOperatorAction> actions =
                state.scanActions(afterPosition, Math.clamp(listing.getLimit(), 1, MAX_PAGE_ROWS));
        actions.stream()
                .filter(stored -> listing.getIdempotencyKey().isEmpty() || namesPayout(stored.getAction(), listing))
                .forEach(reply::addActions);
        if (!actions.isEmpty()
                && !state.scanActions(actions.getLast().getPosition(), 1).isEmpty()) {
            reply.setNextPosition(actions.getLast().getPosition());
        }
    }

    private static boolean namesPayout(OperatorAction action, ActionListing listing) {
        return action.hasCancelPayRunId()
                ? action.getCancelPayRunId().equals(listing.getPayRunId())
                : Stream.of(
                                action.getCancelIdempotencyKey(),
                                action.getWriteOffIdempotencyKey(),
                                action.getResolve().getIdempotencyKey(),
                                action.getSettleConflict().getIdempotencyKey())
                        .anyMatch(listing.getIdempotencyKey()::equals);
    }

    private void listPayouts(PayoutListing listing, AdminReply.Builder reply) {
        Ledger ledger = state.getLedgers().find(listing.getLedgerEpoch());
        if (listing.getLedgerEpoch() != 0 && ledger == null) {
            reply.setResult(AdminResults.createLedgerNotFound(listing.getLedgerEpoch()));
            return;
        }
        Optional<AdminResult.Builder> refusal = AdminResults.findRefusal(state, ShardOperation.READ_ROWS)
                .or(() -> AdminResults.findRefusal(state, ShardOperation.TRUST_ROWS)
                        .filter(_ -> !ListingPlan.isNeededForRecovery(listing)));
        if (refusal.isPresent()) {
            reply.setResult(refusal.get());
            return;
        }
        StoredPayRun run =
                listing.getPayRunId().isEmpty() ? null : state.getPayRuns().findPayRun(listing.getPayRunId());
        boolean isCancelledRun = run != null && run.hasCancelledBy();
        long position = listing.getAfterPosition();
        int limit = Math.clamp(listing.getLimit(), 1, MAX_PAGE_ROWS);
        long byteCount = 0;
        for (IndexEntry entry : scanCandidates(listing, ledger, position, getCandidateCount(limit))) {
            position = entry.position();
            if (!Employers.matchesFilter(entry.idempotencyKey(), listing.getEmployer())) {
                continue;
            }
            StoredPayout payout = state.getPayout(entry.idempotencyKey());
            long listedPosition = ledger == null
                    ? payout.getCommitPosition()
                    : PayoutRules.getEntryPosition(payout, ledger.getEpoch());
            if (listedPosition == position && ListingPlan.matches(listing, payout)) {
                if (listing.getCountPayRuns()) {
                    countPayRun(listing, payout, reply);
                    continue;
                }
                reply.addPayouts(
                                isCancelledRun
                                        ? payout.toBuilder()
                                                .setPayRunCancelled(true)
                                                .build()
                                        : payout)
                        .addPayoutPositions(position);
                byteCount += payout.getSerializedSize();
                if (reply.getPayoutsCount() == limit || byteCount >= MAX_PAGE_BYTES) {
                    break;
                }
            }
        }
        if (!scanCandidates(listing, ledger, position, 1).isEmpty()) {
            reply.setNextPosition(position);
        }
    }

    /** A small page still reads enough rows that a filter with few matches needs few requests. */
    private static int getCandidateCount(int limit) {
        return Math.clamp(limit, MAX_PAGE_ROWS / 4, MAX_PAGE_ROWS);
    }

    /** Returns the next index entries that may match {@code listing}, and none only at the end. */
    private List<IndexEntry> scanCandidates(
            PayoutListing listing, @Nullable Ledger ledger, long afterPosition, int limit) {
        ListingPlan plan =
                ledger == null ? createShardPlan(listing) : ListingPlan.createForLedger(listing, ledger.toStored());
        long throughPosition = listing.hasThroughPosition() ? listing.getThroughPosition() : Long.MAX_VALUE;
        long position = afterPosition;
        if (ledger != null) {
            position = Math.max(position, ledger.getStart().getReplayPosition());
            throughPosition = Math.min(
                    throughPosition, ledger.isForced() ? ledger.getLastBodyPosition() : ledger.getEndPosition());
        } else if (listing.hasCreatedSinceMs() || listing.hasCreatedBeforeMs()) {
            Optional<PositionRange> range = state.getHistoryIndexes()
                    .getCreationTimes()
                    .narrowRange(
                            new PositionRange(position, throughPosition),
                            listing.getCreatedSinceMs(),
                            ListingPlan.getCreatedBeforeMs(listing));
            if (range.isEmpty()) {
                return List.of();
            }
            position = range.get().afterPosition();
            throughPosition = range.get().throughPosition();
        }
        return scanIndexes(listing, plan, position, throughPosition, limit);
    }

    private static void countPayRun(PayoutListing listing, StoredPayout payout, AdminReply.Builder reply) {
        if (listing.getCountedLedgerEpochsList().stream()
                .allMatch(epoch -> PayoutRules.getEntryPosition(payout, epoch) == 0)) {
            String payRunId = payout.getEvidence().getPayRunId();
            reply.putPayRunCounts(payRunId, reply.getPayRunCountsOrDefault(payRunId, 0) + 1);
        }
    }

    private ListingPlan createShardPlan(PayoutListing listing) {
        if (listing.getPayRunId().isEmpty()) {
            return ListingPlan.createForShard(listing);
        }
        return ListingPlan.createForPayRun(
                listing,
                requireNonNullElse(
                        state.getPayRuns().findPayRun(listing.getPayRunId()), StoredPayRun.getDefaultInstance()),
                state.getOwedTotals().stream().mapToLong(Total::getCount).sum());
    }

    private void listChanges(ChangeListing listing, AdminReply.Builder reply) {
        Optional<AdminResult.Builder> refusal = AdminResults.findRefusal(state, ShardOperation.READ_ROWS);
        if (refusal.isPresent()) {
            reply.setResult(refusal.get());
            return;
        }
        long endIndex = ChangeIndex.getEndIndex(state.getApplied().getPosition());
        long index = listing.getLimit() == 0 ? endIndex : Math.min(findSurvivingIndex(listing), endIndex);
        long byteCount = 0;
        for (IndexEntry entry : state.getChanges().scanChanges(index, getCandidateCount(listing.getLimit()))) {
            index = entry.position();
            if (!Employers.matchesFilter(entry.idempotencyKey(), listing.getEmployer())) {
                continue;
            }
            StoredPayout payout = state.getPayout(entry.idempotencyKey());
            if (ChangeIndex.isCurrent(entry, payout)) {
                reply.addPayouts(payout).addPayoutPositions(index);
                byteCount += payout.getSerializedSize();
                if (reply.getPayoutsCount() >= listing.getLimit() || byteCount >= MAX_PAGE_BYTES) {
                    break;
                }
            }
        }
        reply.setNextPosition(index)
                .setMoreChanges(!state.getChanges().scanChanges(index, 1).isEmpty());
    }

    /** Moves a cursor back to where this log diverges from the one that it was read from, after a forced failover or a rollback. */
    private long findSurvivingIndex(ChangeListing listing) {
        Ledger origin = state.getLedgers().find(listing.getEpoch());
        // After an undeclared restore, the lost history may have used the same epoch.
        boolean isEpochUnknown =
                origin == null || (listing.getEpochId() != Epoch.NO_ID && listing.getEpochId() != origin.getEpochId());
        boolean isEpochLost = isEpochUnknown || requireNonNull(origin).getSupersedingEpoch() != 0;
        long sharedPosition = isEpochLost ? 0 : state.getApplied().getPosition();
        boolean mayHaveLostRecords = isEpochLost;
        for (Ledger ledger : state.getLedgers().getAll()) {
            if (ledger.getEpoch() > listing.getEpoch()) {
                mayHaveLostRecords |= ledger.isForced()
                        || (ledger.mayFollowLostRecords()
                                && listing.getAfterIndex() > ChangeIndex.getEndIndex(ledger.getEndPosition()));
                sharedPosition = Math.min(sharedPosition, ledger.getEndPosition());
            } else if (isEpochLost && ledger.getSupersedingEpoch() == 0) {
                // The lost epoch may have begun anywhere in the last epoch before it.
                sharedPosition = ledger.getEndPosition();
            }
        }
        if (isEpochUnknown && !state.getLedgers().hasForcedLedgerAfter(listing.getEpoch())) {
            // The rollback was not detected, so it may precede any epoch that assumed current disks.
            sharedPosition = state.getLedgers().getAll().stream()
                    .filter(Ledger::mayFollowLostRecords)
                    .mapToLong(Ledger::getEndPosition)
                    .reduce(sharedPosition, Math::min);
        }
        if (mayHaveLostRecords) {
            // A lost change makes a payout owed again, or a cancelled one unreplaced. The reader may have skipped its
            // earlier entries.
            sharedPosition = Stream.of(
                            state.scanPendingOrHeld(0, 1),
                            state.scanAwaitingReceipt(0, 1),
                            state.scanSubmitted(0, 1),
                            state.scanFailed(0, 1),
                            state.getHistoryIndexes().scanState(PayoutState.CANCELLED, 0, 1))
                    .flatMap(List::stream)
                    .mapToLong(oldest -> oldest.position() - 1)
                    .reduce(sharedPosition, Math::min);
        }
        return Math.clamp(listing.getAfterIndex(), 0, ChangeIndex.getEndIndex(sharedPosition));
    }

    /** Returns the next entries of the plan's indexes, merged: at most {@code limit}, and none only at the end. */
    private List<IndexEntry> scanIndexes(
            PayoutListing listing, ListingPlan plan, long afterPosition, long throughPosition, int limit) {
        List<List<IndexEntry>> pages = plan.indexes().stream()
                .map(index -> switch (index) {
                    case POSITIONS -> state.scanPositions(afterPosition, throughPosition, limit);
                    case PENDING -> state.scanPendingOrHeld(afterPosition, limit);
                    case AWAITING_RECEIPT -> state.scanAwaitingReceipt(afterPosition, limit);
                    case SUBMITTED -> state.scanSubmitted(afterPosition, limit);
                    case FAILED -> state.scanFailed(afterPosition, limit);
                    case CONFLICTS -> state.scanConflicts(afterPosition, limit);
                    case CANCELLED -> state.getHistoryIndexes().scanState(PayoutState.CANCELLED, afterPosition, limit);
                    case DECLINED -> state.getHistoryIndexes().scanState(PayoutState.DECLINED, afterPosition, limit);
                    case PAY_RUN -> state.getPayRuns().scanPayouts(listing.getPayRunId(), afterPosition, limit);
                })
                .toList();
        return IndexEntry.mergePages(pages, throughPosition, limit);
    }
}
