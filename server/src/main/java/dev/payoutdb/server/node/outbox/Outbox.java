package dev.payoutdb.server.node.outbox;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.OriginTag;
import dev.payoutdb.core.payout.PaySchedules;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Handover;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.Pull;
import dev.payoutdb.core.proto.PullId;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.StoredBatch;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.runtime.CoalescingTimer;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.commit.UnappliedPayout;
import dev.payoutdb.server.node.outbox.Puller.HeldPull;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.BankState;
import dev.payoutdb.server.node.state.OriginRules;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.StateListener;
import dev.payoutdb.server.node.state.payout.PayoutRow;
import dev.payoutdb.server.protocol.Scope;
import java.util.List;
import java.util.function.Supplier;

/**
 * Answers the gateways' pulls. It commits a batch that names the pull, and only then hands the bodies over. That
 * commit is the permission to send, so a sealed primary can give none.
 */
public final class Outbox implements StateListener {
    private static final long EXPIRY_INTERVAL_MS = 50;
    private static final int MAX_HELD_PULLS = 64;
    private static final long AGE_INTERVAL_MS = 1_000;

    /** A round of {@link #starved} payouts is collected for this long, because each further batch postpones its read. */
    private static final long WITHHOLDING_MS = 10_000;

    /** Is below the lifetime of the confirmation that the previous scan has requested for a replacement. */
    private static final long HELD_SCAN_INTERVAL_MS = 5_000;

    private final ShardContext context;
    private final BatchSizeLimit sizeLimit;
    private final OutageGuard outageGuard;
    private final Scope scope;
    private final CommitLog commitLog;
    private final ShardState state;
    private final SendQueue queue;
    private final ReplacementGate replacements;
    private final Supplier<String> providerInEffect;

    private final Pullers pullers;
    private final RefusalVerifier refusals;

    private final RejectionPolicy rejections;
    private final WithheldBatches trial;

    /** The payouts that recurring outages would hold without end. */
    private final WithheldBatches starved;

    private long nextHeldScanAtMs = Long.MIN_VALUE;
    private long withholdUntilMs = Long.MIN_VALUE;
    private long oldestDueAgeMs;
    private boolean draining;
    private boolean wasPaused;
    private boolean started;
    private boolean wasLastBatchIsolated;
    private final CoalescingTimer scanTimer;

    public Outbox(
            ShardContext context,
            Scope scope,
            CommitLog commitLog,
            Supplier<String> providerInEffect,
            OutageGuard outageGuard) {
        this.outageGuard = outageGuard;
        sizeLimit = new BatchSizeLimit();
        rejections = new RejectionPolicy(context.getTopology().getShardCount());
        this.providerInEffect = providerInEffect;
        this.context = context;
        this.scope = scope;
        scanTimer = new CoalescingTimer(scope::schedule);
        this.commitLog = commitLog;
        state = context.getState();
        pullers = new Pullers(context, this::recordAcceptance);
        refusals = new RefusalVerifier(context, scope, commitLog, pullers, sizeLimit, rejections, outageGuard);
        replacements = new ReplacementGate(state, scope, context::getMonotonicMs, this::sendReplacements);
        SendGate gate = new SendGate(state, outageGuard, replacements);
        trial = new WithheldBatches(context, commitLog, outageGuard, gate);
        starved = new WithheldBatches(context, commitLog, outageGuard, gate);
        queue = new SendQueue(state, context.environment().loop(), scope, gate, context::getWallClockMs);
    }

    RefusalVerifier getRefusals() {
        return refusals;
    }

    boolean isWithheld(long batchPosition) {
        return trial.isWithheld(batchPosition) || starved.isWithheld(batchPosition);
    }

    BatchSizeLimit getSizeLimit() {
        return sizeLimit;
    }

    /** Begins to hold pulls, so that the first batch need not wait for one. None gets a batch before {@link #start}. */
    public void acceptPulls() {
        scope.repeat(EXPIRY_INTERVAL_MS, this::expirePulls);
    }

    public void start(OutageGuard.LogReader logReader, ReplacementGate.FailureChecker failureChecker) {
        replacements.setChecker(failureChecker);
        outageGuard.start(scope, logReader);
        if (outageGuard.areSubmissionsFailing()) {
            sizeLimit.startFailing();
        }
        started = true;
        wasPaused = state.getHeader().getOutboxPaused();
        if (wasPaused) {
            outageGuard.recordPause();
        }
        context.listen(scope, queue);
        scope.repeat(AGE_INTERVAL_MS, () -> {
            long nowMs = context.getWallClockMs();
            oldestDueAgeMs = Math.max(0, nowMs - queue.findOldestDueTimeMs().orElse(nowMs));
        });
        context.listen(scope, this);
        scope.onClose(context.environment().conditions().addSource(this::reportConditions)::cancel);
    }

    /** Stops or resumes new batches, around a switchover. */
    public void setDraining(boolean draining) {
        this.draining = draining;
    }

    public boolean isPulling(String gateway) {
        return pullers.listPullingGateways().contains(gateway);
    }

    public boolean isSending(String gateway) {
        return pullers.isSending(gateway);
    }

    /** Holds a pull that is addressed to this epoch. */
    public void receivePull(String gateway, Envelope request) {
        Puller puller = pullers.recordPull(gateway, request.getPull());
        if (puller == null) {
            return;
        }
        if (request.getPull().hasBankAvailability()
                && request.getPull().getProvider().equals(providerInEffect.get())
                && request.getPull()
                        .getProvider()
                        .equals(state.getConfiguration().getProvider())) {
            outageGuard.recordAvailability(gateway, request.getPull().getBankAvailability());
            outageGuard.recordPull();
        }
        if (started) {
            refusals.exchangeFalseRefusalVersion(gateway, request.getPull().getFalseRefusalVersion());
        }
        puller.held.add(new HeldPull(request, context.getMonotonicMs()));
        if (puller.held.size() > MAX_HELD_PULLS || Pullers.isProbe(request.getPull())) {
            handOver(puller, puller.held.removeFirst(), 0, List.of());
        }
        servePulls();
    }

    @Override
    public void onApplied() {
        boolean isPaused = state.getHeader().getOutboxPaused();
        if (wasPaused && !isPaused) {
            // An operator may have paid by other means, or corrected the cause of rejections.
            outageGuard.recordResume();
            queue.endBackoffs();
        } else if (isPaused && !wasPaused) {
            outageGuard.recordPause();
        }
        wasPaused = isPaused;
        servePulls();
    }

    @Override
    public void onBatchClosed(OutboxBatch batch, BatchOutcome outcome, List<PayoutRow> answered, long position) {
        outageGuard.recordSubmissions(sizeLimit.isFailing());
        if (outcome.getReceiptsCount() > 0) {
            recordAcceptance(context.refusalTimes().getAcceptedSentAtMs());
            if (isIsolated(batch.getIdempotencyKeysList())) {
                rejections.recordAcceptedIsolatedBatch();
            }
        }
    }

    private void recordAcceptance(long sentAtMs) {
        refusals.recordAcceptance(sentAtMs);
        rejections.recordAcceptance();
        outageGuard.recordAcceptance(sentAtMs);
    }

    private boolean isIsolated(List<String> members) {
        return !members.isEmpty() && state.getPayoutView(members.getFirst()).hasIsolation();
    }

    /** Returns for how long the first pending payout has been due, or 0 without one. */
    public long getOldestDueAgeMs() {
        return oldestDueAgeMs;
    }

    /** Counts the refused payouts whose wait is no stall, or has its own condition. */
    public int countDelayedPayouts() {
        return Ints.saturatedCast(
                refusals.countDelayedPayouts(false) + state.getHeader().getRejectedCount());
    }

    /** Counts the refused payouts that are shown as uncertain only until their wait ends. */
    public int countDelayedUncertainPayouts() {
        return refusals.countDelayedPayouts(true);
    }

    private void reportConditions(Conditions.Sink sink) {
        refusals.reportConditions(sink);
        int replacementCount = replacements.countDelayedPayouts();
        if (replacementCount > 0) {
            sink.add(
                    "replacements_unconfirmed",
                    Severity.WARNING,
                    "shard " + context.shard(),
                    "%d replacements stay pending, because the bank has not confirmed that the payouts which they replace have failed."
                            .formatted(replacementCount),
                    "Correct the bank's other conditions. With ACH files, every report must be imported, and the replaced payout needs the bank's rejection or return. Then they are sent by themselves.");
        }
        long rejectedCount = state.getHeader().getRejectedCount();
        if (rejectedCount > 0) {
            sink.add(
                    "rejected_payouts",
                    Severity.CRITICAL,
                    "shard " + context.shard(),
                    "The bank has rejected the requests of %d payouts. They stay pending, and are sent again within an hour."
                            .formatted(rejectedCount),
                    "Read the bank's errors with 'payoutdb rejected list'. Correct a cause at the bank, such as a lack of funds, and then pause and resume the outbox to send them after one lag bound. Cancel and replace a bad payout.");
        }
    }

    /** Lets batches share the commit of the sign-off, which the log has just before them, and that of {@code heldPayouts}. */
    public void servePullsBehindSignOff(List<UnappliedPayout> heldPayouts) {
        if (!state.getHeader().getOutboxPaused()) {
            queue.offerUnapplied(heldPayouts, this::appendBatches);
        }
    }

    private void sendReplacements(List<String> confirmedKeys) {
        queue.addConfirmedReplacements(confirmedKeys);
        servePulls();
    }

    private void servePulls() {
        if (started && state.permits(ShardOperation.SEND)) {
            appendBatches();
        }
    }

    private void appendBatches() {
        if (!(hasDuePayouts() || !trial.isEmpty() || outageGuard.isHoldStarved())
                || draining
                || !commitLog.acceptsBatches()) {
            return;
        }
        // A new provider may have receipts of an earlier system.
        if (!state.hasReadReceiptLog(providerInEffect.get()) || !outageGuard.permitsBatch()) {
            return;
        }
        updateHeldPosition();
        Puller puller = pullers.findNextSender(providerInEffect.get());
        if (outageGuard.areSubmissionsDown()) {
            if (puller != null) {
                appendTrialBatch(puller);
            }
            return;
        }
        boolean isFull = refusals.isFull();
        if (puller != null && !isFull && outageGuard.isHoldStarved()) {
            appendStarvedBatch(puller);
            puller = pullers.findNextSender(providerInEffect.get());
        }
        while (puller != null
                && hasDuePayouts()
                && (!isFull || refusals.takeProbePermit())
                && sizeLimit.takePermit(context.getMonotonicMs())) {
            Pull pull = puller.held.getFirst().request().getPull();
            List<String> keys =
                    reserveBatch(isFull ? 1 : Math.clamp(pull.getMaxPayouts(), 1, sizeLimit.getMaxPayouts()));
            if (keys.isEmpty()) {
                continueScanLater();
                return;
            }
            commitBatch(puller, keys, false);
            puller = pullers.findNextSender(providerInEffect.get());
        }
    }

    private void updateHeldPosition() {
        queue.setHeldPosition(outageGuard.getHeldPosition(), outageGuard.getReleaseCount());
    }

    private void appendTrialBatch(Puller puller) {
        if (trial.isEmpty()) {
            List<String> keys = reserveBatch(1);
            if (!keys.isEmpty()) {
                trial.withholdBatch(commitBatch(puller, keys, true), keys.size());
            }
        } else if (trial.isReady() && refusals.takeProbePermit()) {
            sendWithheldBatch(puller, trial, 1);
        }
    }

    /** Withholds a round of up to {@code max_in_flight_payouts}, and sends them after the read that follows. */
    private void appendStarvedBatch(Puller puller) {
        int limit =
                Math.clamp(puller.held.getFirst().request().getPull().getMaxPayouts(), 1, sizeLimit.getMaxPayouts());
        long nowMs = context.getMonotonicMs();
        if (starved.isReady()) {
            sendWithheldBatch(puller, starved, limit);
            return;
        }
        withholdUntilMs = starved.isEmpty() ? nowMs + WITHHOLDING_MS : withholdUntilMs;
        if (starved.isEmpty() && nowMs >= nextHeldScanAtMs) {
            nextHeldScanAtMs = nowMs + HELD_SCAN_INTERVAL_MS;
            queue.restartHeldScan();
        }
        long freeCount = context.getSetting(Setting.MAX_IN_FLIGHT_PAYOUTS) - starved.getPayoutCount();
        List<String> keys = nowMs < withholdUntilMs && freeCount > 0
                ? queue.reserveHeld((int) Math.min(limit, freeCount))
                : List.of();
        if (!keys.isEmpty()) {
            starved.withholdBatch(commitBatch(puller, keys, true), keys.size());
        }
    }

    private void sendWithheldBatch(Puller puller, WithheldBatches batches, int limit) {
        List<String> keys = batches.takeKeys(limit);
        if (!keys.isEmpty()) {
            queue.reserveKeys(keys);
            commitBatch(puller, keys, false);
        }
    }

    private boolean hasDuePayouts() {
        return !queue.isEmpty() || isIsolatedBatchDue();
    }

    private boolean isIsolatedBatchDue() {
        return queue.hasIsolatedPayouts() && rejections.isBatchDue(context.getMonotonicMs());
    }

    /** Isolated batches and others take turns, so that neither kind starves. */
    private List<String> reserveBatch(int limit) {
        List<String> keys = wasLastBatchIsolated ? queue.reserve(limit) : List.of();
        if (keys.isEmpty() && isIsolatedBatchDue()) {
            keys = queue.reserveIsolated(limit, rejections::getMaxBatchSize);
            if (!keys.isEmpty()) {
                wasLastBatchIsolated = true;
                rejections.recordIsolatedBatch(context.getMonotonicMs());
                return keys;
            }
        }
        wasLastBatchIsolated = false;
        return keys.isEmpty() ? queue.reserve(limit) : keys;
    }

    /** Goes on with a backlog that has a long run of payouts that cannot be sent. */
    private void continueScanLater() {
        if (!queue.isEmpty()) {
            scanTimer.schedule(1, this::servePulls);
        }
    }

    private long commitBatch(Puller puller, List<String> keys, boolean withholds) {
        HeldPull held = puller.held.removeFirst();
        Envelope request = held.request();
        PullId pull = request.getPull().getPull();
        puller.unappliedSequences.add(pull.getSequence());
        long position = commitLog.append(LogRecord.newBuilder()
                .setBatch(OutboxBatch.newBuilder()
                        .setGateway(puller.gateway)
                        .setProvider(request.getPull().getProvider())
                        .setPull(pull)
                        .addAllRecorders(request.getPull().getRecordersList())
                        .setSendDeadlineMs(request.getPull().getSendDeadlineMs())
                        .addAllIdempotencyKeys(keys)));
        commitLog.awaitApplied(position, () -> {
            puller.unappliedSequences.remove(pull.getSequence());
            StoredBatch batch = state.getOpenBatches().get(position);
            List<String> members = batch == null ? List.of() : batch.getBatch().getIdempotencyKeysList();
            queue.release(keys, members.size());
            handOver(puller, held, position, withholds ? List.of() : members);
        });
        return position;
    }

    private void handOver(Puller puller, HeldPull held, long batchPosition, List<String> members) {
        Envelope request = held.request();
        Handover.Builder handover = Handover.newBuilder()
                .setPull(request.getPull().getPull())
                .setBatchPosition(batchPosition)
                .setIsolated(isIsolated(members))
                .setHeldMs(context.getMonotonicMs() - held.receivedAtMs())
                .setFloorSequence(computeFloor(puller, true))
                .setReportedFloorSequence(Pullers.isProbe(request.getPull()) ? computeFloor(puller, false) : 0)
                .setBacklog(!members.isEmpty()
                        && members.size() >= Math.min(request.getPull().getMaxPayouts(), sizeLimit.getMaxPayouts()));
        if (!members.isEmpty()) {
            handover.setBankIdentity(
                    BankState.getIdentity(state, request.getPull().getProvider()));
        }
        long bodyBytes = 0;
        boolean sendsOrigins = !members.isEmpty()
                && OriginRules.sendsOrigins(state, request.getPull().getProvider());
        for (String key : members) {
            StoredPayoutOrBuilder payout = state.getPayoutView(key);
            ByteString body = payout.getBody();
            checkState(!body.isEmpty(), "A member of the batch at position=%s has no body", batchPosition);
            body = PaySchedules.applyMovedDate(body, payout.getEvidence().getHold());
            handover.addBodies(
                    sendsOrigins
                            ? OriginTag.create(context.getTopology().getClusterId(), payout.getEvidence())
                                    .appendTo(body)
                            : body);
            bodyBytes += body.size();
        }
        handover.setBacklog(handover.getBacklog()
                || bodyBytes >= SendQueue.MAX_BATCH_BYTES
                || (handover.getIsolated() && hasDuePayouts()));
        context.send(puller.gateway, Protos.createReply(request).setHandover(handover));
    }

    /** Returns the lowest sequence that an open batch names, or that a future one may. */
    private long computeFloor(Puller puller, boolean includesRefused) {
        if (!started) {
            // The unapplied tail may have batches of any earlier pull.
            return 0;
        }
        long floor = puller.held.isEmpty()
                ? puller.getHighestSequence() + 1
                : puller.held.getFirst().request().getPull().getPull().getSequence();
        if (!puller.unappliedSequences.isEmpty()) {
            floor = Math.min(floor, puller.unappliedSequences.first());
        }
        for (StoredBatch batch : state.getOpenBatches().values()) {
            PullId pull = batch.getBatch().getPull();
            if (pull.getGatewayIncarnation() == puller.incarnation && (includesRefused || !batch.hasRefusal())) {
                floor = Math.min(floor, pull.getSequence());
            }
        }
        return floor;
    }

    private void expirePulls() {
        boolean isStopped = draining || state.getHeader().getOutboxPaused();
        if (isStopped || !outageGuard.areSubmissionsDown()) {
            trial.releaseAll();
        }
        if (isStopped || !outageGuard.isHoldStarved()) {
            starved.releaseAll();
        }
        updateHeldPosition();
        queue.releaseDuePayouts();
        long oldestMs = context.getMonotonicMs() - context.getSetting(Setting.PULL_HOLD_MS);
        for (Puller puller : pullers.getAll()) {
            while (!puller.held.isEmpty() && puller.held.getFirst().receivedAtMs() <= oldestMs) {
                handOver(puller, puller.held.removeFirst(), 0, List.of());
            }
        }
        servePulls();
    }
}
