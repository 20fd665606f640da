package dev.payoutdb.server.node.outbox;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.BatchOutcome.Disposition;
import dev.payoutdb.core.proto.BatchQuery;
import dev.payoutdb.core.proto.BatchReport;
import dev.payoutdb.core.proto.GrantReport;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.PullStatus;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.StoredBatch;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ReadAhead;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payout.ReceiptConflicts;
import dev.payoutdb.server.node.state.payout.ReceiptMatch;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Commits the outcome of every open batch, from its gateway's report. It asks about late batches, and at a promotion
 * about all that older epochs left open, which is what fences the gateways. It never guesses: silence makes a batch
 * overdue, and only an attestation, of the gateway or of a recorder, returns its payouts to the outbox. A refused batch is
 * left to {@link RefusalVerifier}.
 */
public final class BatchMonitor {
    private static final long QUERY_INTERVAL_MS = 200;
    private static final long OVERDUE_QUERY_INTERVAL_MS = 1_000;

    /** How long after the send deadline a batch without an outcome becomes uncertain. */
    private static final long OVERDUE_DELAY_MS = 2_000;

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final ShardState state;
    private final BatchSizeLimit sizeLimit;
    private final RefusalVerifier refusals;
    private final LongPredicate isWithheld;
    private final RecorderQueries recorders;
    private final Map<Long, Long> firstSeenAtMs = new HashMap<>();

    /** By the position of a batch whose final outcome is not applied yet: the action that releases its accounts. */
    private final Map<Long, Runnable> closingBatches = new HashMap<>();

    private final Set<Long> overduePositions = new HashSet<>();

    /** The batches of older epochs about which no gateway has answered. */
    private final Set<Long> unfencedPositions = new TreeSet<>();

    private final Set<Long> matchedPositions = new HashSet<>();
    private final Set<String> mismatchedGateways = new HashSet<>();
    private boolean mayLeaveUncertain;

    /** The reports so far, until the fence is complete. */
    private @Nullable GatewayFence fence = new GatewayFence();

    /** Set from {@link #start} until the fence is complete. */
    private @Nullable Consumer<GatewayFence.Result> onFenced;

    private long inheritedThroughPosition;
    private long lastOverdueQueryAtMs = ShardContext.NEVER_MS;

    public BatchMonitor(ShardContext context, Scope scope, CommitLog commitLog, Outbox outbox) {
        sizeLimit = outbox.getSizeLimit();
        refusals = outbox.getRefusals();
        isWithheld = outbox::isWithheld;
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        state = context.getState();
        recorders = new RecorderQueries(context);
        scope.onClose(() -> closingBatches.values().forEach(Runnable::run));
    }

    /** Runs {@code onFenced} once no batch of an older epoch can begin to be written. */
    public void start(long sealedAtMs, Consumer<GatewayFence.Result> onFenced) {
        this.onFenced = onFenced;
        inheritedThroughPosition = state.getApplied().getPosition();
        unfencedPositions.addAll(state.getOpenBatches().keySet());
        unfencedPositions.removeIf(refusals::isRefused);
        state.getOpenBatches().forEach((position, batch) -> {
            // The pull was sent before the seal, so its gateway abandons it at most its send deadline after the seal.
            long remainingMs = sealedAtMs + getSendDeadlineMs(batch) - context.getMonotonicMs();
            scope.schedule(Math.max(QUERY_INTERVAL_MS, remainingMs), () -> {
                if (unfencedPositions.remove(position)) {
                    markOverdue(position);
                    reportIfFenced();
                }
            });
        });
        settleReportedBatches();
        scope.repeat(QUERY_INTERVAL_MS, this::queryLateBatches);
        reportIfFenced();
    }

    /**
     * Returns the deadline that the gateway obeys for {@code batch}, whatever this node's setting is. That of an overdue
     * batch has passed, and must not delay every promotion while its gateway is gone.
     */
    private long getSendDeadlineMs(StoredBatch batch) {
        return batch.getOverdue()
                ? context.getSetting(Setting.SEND_DEADLINE_MS)
                : batch.getBatch().getSendDeadlineMs();
    }

    private void settleReportedBatches() {
        state.getOpenBatches()
                .forEach((position, stored) -> requireNonNull(fence)
                        .findFinalStatus(stored.getBatch())
                        .ifPresent(status -> receiveStatus(position, stored.getBatch(), status)));
    }

    private void reportIfFenced() {
        Consumer<GatewayFence.Result> callback = onFenced;
        if (callback != null && unfencedPositions.isEmpty()) {
            onFenced = null;
            fence = null;
            callback.accept(new GatewayFence.Result(matchedPositions, mismatchedGateways, mayLeaveUncertain));
        }
    }

    private void queryLateBatches() {
        long nowMs = context.getMonotonicMs();
        boolean queriesOverdue = nowMs - lastOverdueQueryAtMs >= OVERDUE_QUERY_INTERVAL_MS;
        lastOverdueQueryAtMs = queriesOverdue ? nowMs : lastOverdueQueryAtMs;
        firstSeenAtMs.keySet().retainAll(state.getOpenBatches().keySet());
        overduePositions.retainAll(state.getOpenBatches().keySet());
        Map<String, BatchQuery.Builder> queries = new TreeMap<>();
        Map<Long, OutboxBatch> lateBatches = new TreeMap<>();
        state.getOpenBatches().forEach((position, batch) -> {
            long ageMs = nowMs - firstSeenAtMs.computeIfAbsent(position, _ -> nowMs);
            long deadlineMs = getSendDeadlineMs(batch);
            boolean isLate = position <= inheritedThroughPosition || ageMs >= deadlineMs;
            if (isLate
                    && !refusals.isRefused(position)
                    && !isWithheld.test(position)
                    && !closingBatches.containsKey(position)
                    && (queriesOverdue || !batch.getOverdue())) {
                queries.computeIfAbsent(
                                batch.getBatch().getGateway(),
                                _ -> BatchQuery.newBuilder().setEpoch(commitLog.getEpoch()))
                        .addPulls(batch.getBatch().getPull());
                lateBatches.put(position, batch.getBatch());
            }
            if (refusals.isRefused(position) ? refusals.isOverdue(position) : ageMs >= deadlineMs + OVERDUE_DELAY_MS) {
                markOverdue(position);
            }
        });
        queries.forEach((gateway, query) ->
                context.send(gateway, context.createMessage().setBatchQuery(query)));
        recorders.sendQueries(lateBatches);
        refusals.checkRefusedBatches();
    }

    private void markOverdue(long position) {
        StoredBatch batch = state.getOpenBatches().get(position);
        if (batch != null
                && !batch.getOverdue()
                && !closingBatches.containsKey(position)
                && overduePositions.add(position)) {
            mayLeaveUncertain = true;
            commitLog.append(LogRecord.newBuilder()
                    .setOutcome(
                            BatchOutcome.newBuilder().setBatchPosition(position).setDisposition(Disposition.OVERDUE)));
        }
    }

    public void receiveReport(String gateway, BatchReport report) {
        if (fence != null) {
            fence.addReport(gateway, report);
            if (onFenced == null) {
                return;
            }
            settleReportedBatches();
        }
        for (PullStatus status : report.getStatusesList()) {
            state.getOpenBatches().forEach((position, stored) -> {
                OutboxBatch batch = stored.getBatch();
                if (batch.getPull().equals(status.getPull())
                        && batch.getGateway().equals(gateway)) {
                    receiveStatus(position, batch, status);
                }
            });
        }
        reportIfFenced();
    }

    /** A grant is neither a fence nor an outcome, because the gateway may still write the batch or abandon it. */
    public void receiveGrantReport(String witness, GrantReport report) {
        PullStatus abandoned =
                PullStatus.newBuilder().setState(PullStatus.State.ABANDONED).build();
        recorders
                .receiveReport(witness, report)
                .forEach((position, batch) -> receiveStatus(position, batch, abandoned));
        reportIfFenced();
    }

    private void receiveStatus(long position, OutboxBatch batch, PullStatus status) {
        boolean wasUnfenced = unfencedPositions.remove(position);
        if (refusals.isRefused(position) || isWithheld.test(position) || closingBatches.containsKey(position)) {
            return;
        }
        boolean awaitsRecorder =
                status.getState() == PullStatus.State.NOT_ATTESTED && recorders.mayAttest(position, batch);
        if (status.getState() == PullStatus.State.WRITING || awaitsRecorder) {
            if (wasUnfenced) {
                markOverdue(position);
            }
        } else if (status.getState() == PullStatus.State.REFUSED) {
            refusals.appendRefusal(position, batch, status.getRefusal());
        } else {
            BatchOutcome.Builder outcome = BatchOutcome.newBuilder()
                    .setBatchPosition(position)
                    .setDisposition(
                            status.getState() == PullStatus.State.ABANDONED
                                    ? Disposition.ABANDONED
                                    : Disposition.CLOSED);
            if (status.getState() == PullStatus.State.WRITTEN) {
                sizeLimit.recordRequest(position, status.getReceiptsCount() > 0);
            }
            List<String> accountIds = addReceipts(state, batch, status, outcome);
            if (onFenced != null && outcome.getDisposition() == Disposition.CLOSED) {
                long matchedCount = outcome.getReceiptsList().stream()
                        .map(Receipt::getIdempotencyKey)
                        .distinct()
                        .count();
                recordComparison(position, batch, status.getReceiptsCount(), matchedCount);
            }
            // The accounts of a backlog are no longer in memory, and are read while the outcome commits.
            closingBatches.put(
                    position, ReadAhead.readAccounts(context.environment().loop(), state, accountIds));
            commitLog.awaitApplied(
                    commitLog.append(LogRecord.newBuilder().setOutcome(outcome)),
                    () -> requireNonNull(closingBatches.remove(position)).run());
        }
    }

    /** Adds every receipt of a member of {@code batch} to {@code outcome}, also a second one, and returns their account IDs. */
    public static List<String> addReceipts(
            ShardState state, OutboxBatch batch, PullStatus status, BatchOutcome.Builder outcome) {
        Set<String> members = new HashSet<>(batch.getIdempotencyKeysList());
        List<String> accountIds = new ArrayList<>(status.getReceiptsCount());
        for (Receipt receipt : status.getReceiptsList()) {
            // A return or a notification of change is no arrival. It is recorded when the provider's log is read.
            if (!receipt.getReturnedReceiptId().isEmpty()
                    || receipt.hasChangeNotice()
                    || !members.contains(receipt.getIdempotencyKey())) {
                continue;
            }
            StoredPayoutOrBuilder payout = state.getPayoutView(receipt.getIdempotencyKey());
            accountIds.add(payout.getEvidence().getAccountId());
            switch (ReceiptMatch.classify(payout, receipt)) {
                // An unapplied record may add the first receipt, so the application tells these apart.
                case FIRST, UPDATE, REPETITION, SECOND -> outcome.addReceipts(toEvidence(receipt));
                case OTHER_CONTENT, UNDECIDABLE -> outcome.addConflicts(ReceiptConflicts.createMismatch(receipt));
                case INVALID -> outcome.addConflicts(ReceiptConflicts.createInvalid(receipt));
                case RETURN, INVALID_REPETITION -> {}
            }
            ReceiptConflicts.findDisputedFailure(receipt).ifPresent(outcome::addConflicts);
        }
        return accountIds;
    }

    private void recordComparison(long position, OutboxBatch batch, int reportedCount, long matchedCount) {
        mayLeaveUncertain |= matchedCount < batch.getIdempotencyKeysCount();
        if (matchedCount < reportedCount) {
            mismatchedGateways.add(batch.getGateway());
        } else if (matchedCount > 0) {
            matchedPositions.add(position);
        }
    }

    /** Returns the part of {@code receipt} that goes into the log. */
    public static Receipt toEvidence(Receipt receipt) {
        return receipt.toBuilder()
                .clearRequestHash()
                .clearPaymentHash()
                .clearOrigin()
                .clearIsForeign()
                .clearMaskedEcho()
                .clearBody()
                .build();
    }
}
