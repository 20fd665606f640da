package dev.payoutdb.server.gateway;

import dev.payoutdb.core.proto.BatchReport;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Handover;
import dev.payoutdb.core.proto.Pull;
import dev.payoutdb.core.proto.PullId;
import dev.payoutdb.core.proto.PullStatus;
import dev.payoutdb.core.proto.StatusQuery;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Setting;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Tracks one shard's primary, sends it pulls, and decides when the next one is due. */
final class ShardPuller {
    /** The least time between two pulls, so that batches are not tiny. */
    private static final long PULL_INTERVAL_MS = 25;

    /** The same after a batch of fewer than {@link #MIN_LARGE_BATCH_PAYOUTS}, whose messages cost more than its payouts. */
    private static final long SMALL_BATCH_PULL_INTERVAL_MS = 75;

    private static final int MIN_LARGE_BATCH_PAYOUTS = 100;

    /** Payouts that a promotion has delayed arrive during this time, and get the shorter interval. */
    private static final long NEW_EPOCH_MS = 3_000;

    private static final long BACKLOG_PULL_INTERVAL_MS = 5;
    /** The allowance for a pull's round trip and commit, beyond the primary's hold time. */
    private static final long ANSWER_ALLOWANCE_MS = 300;

    private static final long STATUS_QUERY_INTERVAL_MS = 250;
    private static final long REPORT_PROBE_INTERVAL_MS = 100;

    /** A handover is slow if its pull's round trip took longer than this, without the time at the primary. */
    private static final long MAX_TRANSIT_MS = 250;

    /** The link to the primary is impaired if 3 of the last 8 handovers were slow. */
    private static final int MIN_SLOW_HANDOVERS = 3;

    private static final int RECENT_HANDOVER_MASK = 0xff;

    /** The send deadline is extended after this many successive batches whose commit took most of it. */
    private static final int MIN_SLOW_COMMITS = 3;

    private static final int MAX_DEADLINE_FACTOR = 16;

    private final Environment environment;
    private final int shard;
    private final long incarnation;
    private final long requestIdBase;
    private final RecorderDirectory recorders;
    private final PullTable table = new PullTable();
    private final PipelineDepth pipelineDepth = new PipelineDepth();
    /** The pulls that await a handover, by sequence. */
    private final NavigableMap<Long, IssuedPull> openPulls = new TreeMap<>();

    private long epoch;
    private String primary = "";
    private String providerId = "";
    private boolean backlog;

    /** The latest handovers, with a 1 for a slow or missing one and the newest in the lowest bit. */
    private int slowHandoverBits;

    private long lastSlowHandoverAtNanos;

    /** Whether the last pull went unanswered. Pulls then ask for no payouts, because their handovers may be lost too. */
    private boolean probing;

    private int slowCommitCount;

    /** The slow commit of an earlier pull may have the same cause as the last one that was counted. */
    private long minCountedSequence;

    /** How long the primary held the pull of the last slow commit. */
    private long slowCommitMs;

    private long lastPullSequence;
    private long nextPullAtMs;
    private long epochObservedAtMs;
    private long nextStatusQueryAtMs;

    /** The highest sequence of a handed-over batch that was refused or abandoned. No receipt can settle such a batch. */
    private long lastUnsentSequence;

    /** A primary has committed the report of every batch below this sequence. */
    private long reportedFloorSequence = 1;

    ShardPuller(Environment environment, int shard, long incarnation, RecorderDirectory recorders) {
        this.environment = environment;
        this.shard = shard;
        this.incarnation = incarnation;
        this.recorders = recorders;
        this.requestIdBase = environment.createRandomId();
        this.nextPullAtMs = environment.loop().monotonicMillis();
        this.nextStatusQueryAtMs = nextPullAtMs;
        this.lastSlowHandoverAtNanos = environment.loop().nanoTime();
    }

    PullTable getTable() {
        return table;
    }

    long getEpoch() {
        return epoch;
    }

    /** Adopts a newer epoch, and abandons every unwritten pull, since all were addressed to an older one. */
    void observePrimary(long observedEpoch, String observedPrimary) {
        if (observedEpoch <= epoch || observedPrimary.isEmpty()) {
            return;
        }
        epoch = observedEpoch;
        primary = observedPrimary;
        epochObservedAtMs = environment.loop().monotonicMillis();
        abandonAllUnwritten();
        pipelineDepth.reset();
        backlog = false;
        probing = false;
        slowHandoverBits = 0;
        slowCommitCount = 0;
        nextPullAtMs = environment.loop().monotonicMillis();
    }

    String getProviderId() {
        return providerId;
    }

    /** Sets the provider of later pulls. A batch goes only to the provider that its pull named, so a change abandons the unwritten ones. */
    void setProviderId(String nextProviderId) {
        if (!nextProviderId.equals(providerId)) {
            providerId = nextProviderId;
            abandonAllUnwritten();
        }
    }

    void abandonAllUnwritten() {
        table.abandonAllUnwritten();
        openPulls.clear();
    }

    /** Returns whether the primary may still answer a pull with a batch. */
    boolean isAwaitingHandover() {
        return !openPulls.isEmpty() && !openPulls.lastEntry().getValue().isExpired(environment.loop());
    }

    /** Reports a batch that was refused or abandoned. */
    void reportUnsentBatch(PullId pull) {
        lastUnsentSequence = Math.max(lastUnsentSequence, pull.getSequence());
        reportPull(pull);
    }

    /** Returns whether the payouts of a refused or abandoned batch would stay uncertain without this process. */
    boolean hasUncommittedReport() {
        return lastUnsentSequence >= reportedFloorSequence;
    }

    /** Asks, with a pull that cannot get a batch, which reports the primary has committed. */
    void probeReportsIfDue(long nowMs) {
        if (hasUncommittedReport() && nowMs >= nextPullAtMs) {
            nextPullAtMs = nowMs + REPORT_PROBE_INTERVAL_MS;
            long sequence = table.issueSequence();
            table.abandon(sequence);
            Pull.Builder probe = Pull.newBuilder()
                    .setEpoch(epoch)
                    .setPull(PullId.newBuilder()
                            .setGatewayIncarnation(incarnation)
                            .setSequence(sequence))
                    .setProvider(providerId);
            sendEnvelope(
                    primary,
                    Envelope.newBuilder().setRequestId(requestIdBase + sequence).setPull(probe));
        }
    }

    /** Abandons the open pulls whose send deadline has passed, and looks for the primary if it does not answer. */
    void checkTimeouts(long nowMs) {
        long nowNanos = environment.loop().nanoTime();
        boolean unanswered = primary.isEmpty();
        while (!openPulls.isEmpty() && openPulls.firstEntry().getValue().isExpired(environment.loop())) {
            recordHandover(openPulls.firstEntry().getValue(), true);
            // If only the handover was lost, the primary's query would be lost too.
            reportPull(openPulls.firstEntry().getValue().id());
            probing = openPulls.isEmpty();
            pipelineDepth.reset();
            backlog = false;
            unanswered = true;
        }
        if (!openPulls.isEmpty()) {
            long ageMs = TimeUnit.NANOSECONDS.toMillis(
                    nowNanos - openPulls.firstEntry().getValue().sentAtNanos());
            unanswered |= ageMs > environment.getSetting(Setting.PULL_HOLD_MS) + ANSWER_ALLOWANCE_MS;
        }
        if (unanswered) {
            queryStatus(nowMs);
        }
    }

    /**
     * A pull occupies the pipeline until its batch is in a request, so the gateway holds only what was pulled
     * within one cycle. For a quiet shard that is one batch. See journal/send-timing.md.
     */
    boolean isPullDue(long nowMs) {
        return !primary.isEmpty() && nowMs >= nextPullAtMs && table.getUnselectedCount() < pipelineDepth.get();
    }

    /** Returns whether the shard has recently had more payouts than one pull could take. */
    boolean isBusy() {
        return pipelineDepth.get() > 1;
    }

    /** One pause of the primary delays all open pulls, which count as one. */
    private void recordHandover(IssuedPull pull, boolean isSlow) {
        if (pull.sentAtNanos() - lastSlowHandoverAtNanos < 0) {
            return;
        }
        lastSlowHandoverAtNanos = isSlow ? environment.loop().nanoTime() : lastSlowHandoverAtNanos;
        slowHandoverBits = ((slowHandoverBits << 1) | (isSlow ? 1 : 0)) & RECENT_HANDOVER_MASK;
    }

    boolean isProbing() {
        return probing;
    }

    /** {@code template} has the fields that describe the whole gateway. */
    void sendPull(Pull template, int maxPayouts, int prepaidCount, long nowMs) {
        long nowNanos = environment.loop().nanoTime();
        int deadlineMs = Math.toIntExact(getSendDeadlineMs());
        long deadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(deadlineMs);
        long sequence = table.issueSequence();
        lastPullSequence = sequence;
        PullId id = PullId.newBuilder()
                .setGatewayIncarnation(incarnation)
                .setSequence(sequence)
                .build();
        openPulls.put(
                sequence,
                new IssuedPull(
                        shard,
                        id,
                        epoch,
                        primary,
                        maxPayouts,
                        prepaidCount,
                        openPulls.size() + 1,
                        nowNanos,
                        deadlineNanos,
                        // The wall clock is rounded down, and must not end the pull before the monotonic one does.
                        environment.loop().currentTimeMillis() + deadlineMs + 1,
                        recorders.getSelected()));
        nextPullAtMs = nowMs + (backlog ? BACKLOG_PULL_INTERVAL_MS : PULL_INTERVAL_MS);
        Pull.Builder pull = template.toBuilder()
                .setImpaired(template.getImpaired()
                        || recorders.getSelected().isEmpty()
                        || Integer.bitCount(slowHandoverBits) >= MIN_SLOW_HANDOVERS)
                .setSaturated(template.getSaturated() && isBusy())
                .setEpoch(epoch)
                .setPull(id)
                .setMaxPayouts(maxPayouts)
                .addAllRecorders(recorders.getSelected())
                .setProvider(providerId)
                .addAllNotProcessedStatuses(
                        environment.getTopology().getProvider().notProcessedStatuses())
                .setSendDeadlineMs(deadlineMs);
        sendEnvelope(
                primary,
                Envelope.newBuilder().setRequestId(requestIdBase + sequence).setPull(pull));
    }

    /** A batch records its deadline, so a promotion waits for an extended one. */
    private long getSendDeadlineMs() {
        long deadlineMs = environment.getSetting(Setting.SEND_DEADLINE_MS);
        return slowCommitCount < MIN_SLOW_COMMITS
                ? deadlineMs
                : Math.clamp(deadlineMs + 2 * slowCommitMs, deadlineMs, MAX_DEADLINE_FACTOR * deadlineMs);
    }

    /** Considers a handover with a batch, also one that came after its deadline. */
    private void recordCommit(Handover handover) {
        if (handover.getHeldMs() < environment.getSetting(Setting.SEND_DEADLINE_MS) * 3 / 4) {
            slowCommitCount = 0;
        } else if (handover.getPull().getSequence() >= minCountedSequence) {
            slowCommitCount++;
            slowCommitMs = handover.getHeldMs();
            minCountedSequence = lastPullSequence + 1;
        }
    }

    /** Ends the open pull that {@code handover} answers, if there is one, and adapts the pipeline depth. */
    Optional<IssuedPull> closePull(String peer, Handover handover) {
        if (handover.getBodiesCount() > 0 && peer.equals(primary)) {
            recordCommit(handover);
        }
        IssuedPull pull = openPulls.get(handover.getPull().getSequence());
        if (pull == null || !pull.primary().equals(peer)) {
            return Optional.empty();
        }
        openPulls.remove(pull.getSequence());
        long roundTripNanos = environment.loop().nanoTime() - pull.sentAtNanos();
        recordHandover(pull, TimeUnit.NANOSECONDS.toMillis(roundTripNanos) - handover.getHeldMs() > MAX_TRANSIT_MS);
        probing = false;
        backlog = handover.getBacklog();
        if (backlog) {
            pipelineDepth.recordFullHandover(pull.openPullCount(), roundTripNanos);
        } else if (handover.getBodiesCount() * 2 <= pull.maxPayouts()) {
            pipelineDepth.recordSparseHandover();
        }
        long sentAtMs = environment.loop().monotonicMillis() - TimeUnit.NANOSECONDS.toMillis(roundTripNanos);
        if (!isBusy()
                && handover.getBodiesCount() > 0
                && handover.getBodiesCount() < MIN_LARGE_BATCH_PAYOUTS
                && sentAtMs - epochObservedAtMs > NEW_EPOCH_MS) {
            nextPullAtMs = sentAtMs + SMALL_BATCH_PULL_INTERVAL_MS;
        }
        return Optional.of(pull);
    }

    /** An open pull below the floor was lost or overtaken, and no handover will answer it. */
    void raiseFloor(Handover handover) {
        long sequence = handover.getFloorSequence();
        reportedFloorSequence =
                Math.max(reportedFloorSequence, Math.max(sequence, handover.getReportedFloorSequence()));
        table.raiseFloor(sequence);
        openPulls.headMap(sequence).clear();
    }

    /** Abandons the pull, if any, that a node answered with its status because it is not that epoch's primary. */
    void handleRefusal(long requestId) {
        IssuedPull pull = openPulls.remove(requestId - requestIdBase);
        if (pull != null) {
            table.abandon(pull.getSequence());
            queryStatus(environment.loop().monotonicMillis());
        }
    }

    /** Abandons the pull unless its write has begun, and returns its state. */
    PullStatus.State attest(long sequence) {
        openPulls.remove(sequence);
        return table.attest(sequence);
    }

    /** Abandons the pull unless its write has begun, and reports its state. */
    void reportPull(PullId pull) {
        PullStatus.Builder status = PullStatus.newBuilder().setPull(pull).setState(attest(pull.getSequence()));
        table.findRefusal(pull.getSequence()).ifPresent(status::setRefusal);
        sendReport(status.build());
    }

    /** Reports to the newest known primary. If the report is lost, the primary asks. */
    void sendReport(PullStatus status) {
        if (!primary.isEmpty()) {
            sendEnvelope(
                    primary,
                    Envelope.newBuilder()
                            .setBatchReport(BatchReport.newBuilder().addStatuses(status)));
        }
    }

    private void queryStatus(long nowMs) {
        if (nowMs < nextStatusQueryAtMs) {
            return;
        }
        nextStatusQueryAtMs = nowMs + STATUS_QUERY_INTERVAL_MS;
        for (ProcessSpec node : environment.getTopology().getNodes(shard)) {
            // Sequences start at 1, so the reply cannot be taken for the refusal of a pull.
            sendEnvelope(
                    node.name(),
                    Envelope.newBuilder().setRequestId(requestIdBase).setStatusQuery(StatusQuery.getDefaultInstance()));
        }
    }

    private void sendEnvelope(String peer, Envelope.Builder envelope) {
        environment.network().send(peer, envelope.setShard(shard).build());
    }
}
