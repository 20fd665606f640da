package dev.payoutdb.server.node.reads;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.FreshnessReply;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.runtime.CoalescingTimer;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.node.state.StateView;
import dev.payoutdb.server.node.state.ledger.TokenCheck;
import dev.payoutdb.server.protocol.HiddenPauseClock;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Proves how fresh a node's state is, on the node's own clocks.
 *
 * <p>A follower notes the time, and asks the primary for its commit position. Once that record is applied, the state
 * holds everything that was committed before the noted time. The primary answers, and proves its own freshness, only
 * after the witnesses have confirmed its epoch. A proof stays true across role changes, until the state is reloaded.
 */
final class FreshnessProver {
    private static final long DEMAND_INTERVAL_MS = 20;
    private static final long ACTIVE_INTERVAL_MS = 200;
    private static final long IDLE_INTERVAL_MS = 1_000;
    private static final long IDLE_AFTER_MS = 10_000;
    /** A follower lags when it has not applied a reported commit position after this long. */
    private static final long LAG_THRESHOLD_MS = 300;

    private static final long SILENCE_THRESHOLD_MS = 1_000;
    private static final int REMEMBERED_PROBE_COUNT = 512;
    private static final int MAX_PENDING_PROOFS = 1_024;
    private static final int MAX_UNCONFIRMED_COUNT = 1_024;

    /** Becomes a proof for {@code probeTimestamp} when {@code committed} is applied. */
    private record PendingProof(long probeTimestamp, LogPoint committed, long receivedAtMs) {}

    private final Environment environment;
    private final EventLoop loop;
    private final int shard;
    private final StateView state;
    private final ReadHost host;
    private final ChangeStream changes;
    private final Runnable onProgress;
    private final ProvenTime provenTime;
    private final HiddenPauseClock clock;
    private final long[] probeTimestampsById = new long[REMEMBERED_PROBE_COUNT];
    private final ArrayDeque<PendingProof> pendingProofs = new ArrayDeque<>();
    private final long firstProbeId;
    private long nextProbeId;
    private long lastProbeTimestamp;
    private long lastReadAtMs;
    private final CoalescingTimer demandTimer;
    private OptionalLong unansweredSinceMs = OptionalLong.empty();
    /** Followers' probes since the last confirmation. It is not a count of open calls, because some never complete. */
    private int unconfirmedProbeCount;

    FreshnessProver(
            Environment environment,
            int shard,
            StateView state,
            ReadHost host,
            ChangeStream changes,
            HiddenPauseClock clock,
            Runnable onProgress) {
        this.clock = clock;
        provenTime = new ProvenTime(clock);
        this.environment = environment;
        this.loop = environment.loop();
        demandTimer = new CoalescingTimer(loop::schedule);
        this.shard = shard;
        this.state = state;
        this.host = host;
        this.changes = changes;
        this.onProgress = onProgress;
        this.firstProbeId = environment.createRandomId();
        this.nextProbeId = firstProbeId;
        this.lastProbeTimestamp = clock.readTimestamp() - TimeUnit.MILLISECONDS.toNanos(IDLE_INTERVAL_MS);
        this.lastReadAtMs = loop.monotonicMillis() - IDLE_AFTER_MS;
    }

    void start() {
        loop.schedule(environment.random().nextLong(ACTIVE_INTERVAL_MS), this::probePeriodically);
    }

    private void probePeriodically() {
        boolean idle = loop.monotonicMillis() - lastReadAtMs >= IDLE_AFTER_MS && provenTime.isKnown();
        if (getMsSinceLastProbe() >= (idle ? IDLE_INTERVAL_MS : ACTIVE_INTERVAL_MS) - DEMAND_INTERVAL_MS) {
            sendProbe();
        }
        loop.scheduleTick(ACTIVE_INTERVAL_MS, this::probePeriodically);
    }

    ProvenTime getProvenTime() {
        return provenTime;
    }

    /** Keeps the periodic probes at their faster rate. */
    void recordRead() {
        lastReadAtMs = loop.monotonicMillis();
    }

    /** Returns whether the primary, or on a primary the witnesses, have stopped answering. */
    private boolean isSilent() {
        return unansweredSinceMs.isPresent()
                && loop.monotonicMillis() - unansweredSinceMs.getAsLong() > SILENCE_THRESHOLD_MS;
    }

    /** Returns whether a probe can advance the change filter, which carries nothing across an epoch start. */
    boolean canFollowChanges() {
        PendingProof newest = pendingProofs.peekLast();
        return !isSilent()
                && (newest == null
                        || newest.committed().getEpoch() <= state.getApplied().getEpoch());
    }

    /** Returns whether a short wait is unlikely to bring the state up to date. */
    boolean isLagging() {
        PendingProof oldest = pendingProofs.peekFirst();
        return !canFollowChanges()
                || (oldest != null && loop.monotonicMillis() - oldest.receivedAtMs() > LAG_THRESHOLD_MS);
    }

    /** Returns whether the primary has reported a record that is not applied yet. */
    boolean isAwaitingLog() {
        return !pendingProofs.isEmpty();
    }

    /** Ensures that a probe begins at or after {@code requiredNanos}. All callers share one probe per interval. */
    void requestProbe(long requiredNanos) {
        if (demandTimer.isScheduled()
                || (nextProbeId != firstProbeId && clock.toMonotonicNanos(lastProbeTimestamp) - requiredNanos >= 0)) {
            return;
        }
        demandTimer.schedule(Math.max(0, DEMAND_INTERVAL_MS - getMsSinceLastProbe()), this::sendProbe);
    }

    private long getMsSinceLastProbe() {
        return TimeUnit.NANOSECONDS.toMillis(clock.readTimestamp() - lastProbeTimestamp);
    }

    private void sendProbe() {
        lastProbeTimestamp = clock.readTimestamp();
        long probeId = nextProbeId++;
        probeTimestampsById[Math.floorMod(probeId, REMEMBERED_PROBE_COUNT)] = lastProbeTimestamp;
        if (unansweredSinceMs.isEmpty()) {
            unansweredSinceMs = OptionalLong.of(loop.monotonicMillis());
        }
        if (host.isPrimary()) {
            confirmEpoch(() -> {});
            return;
        }
        Optional<String> primary = host.findPrimary();
        if (primary.isPresent() && !primary.get().equals(environment.processName())) {
            Envelope.Builder probe = Envelope.newBuilder().setShard(shard).setRequestId(probeId);
            environment
                    .network()
                    .send(
                            primary.get(),
                            probe.setFreshnessProbe(changes.createProbe()).build());
        }
    }

    private void confirmEpoch(Runnable onConfirmed) {

        long startTimestamp = clock.readTimestamp();
        host.confirmEpoch(() -> {
            unconfirmedProbeCount = 0;
            unansweredSinceMs = OptionalLong.empty();
            provenTime.advance(startTimestamp);
            onConfirmed.run();
            onProgress.run();
        });
    }

    void answerProbe(String peer, Envelope probe) {
        if (!host.isPrimary() || unconfirmedProbeCount >= MAX_UNCONFIRMED_COUNT) {
            return;
        }
        unconfirmedProbeCount++;
        confirmEpoch(() -> {
            FreshnessReply reply = changes.createReply(probe.getFreshnessProbe());
            environment
                    .network()
                    .send(
                            peer,
                            Protos.createReply(probe).setFreshnessReply(reply).build());
        });
    }

    void receiveReply(long probeId, FreshnessReply reply) {
        if (probeId >= nextProbeId || probeId < Math.max(firstProbeId, nextProbeId - REMEMBERED_PROBE_COUNT)) {
            return;
        }
        unansweredSinceMs = OptionalLong.empty();
        long probeTimestamp = probeTimestampsById[Math.floorMod(probeId, REMEMBERED_PROBE_COUNT)];
        PendingProof newest = pendingProofs.peekLast();
        if (newest == null || probeTimestamp - newest.probeTimestamp() > 0) {
            pendingProofs.addLast(new PendingProof(probeTimestamp, reply.getCommitted(), loop.monotonicMillis()));
            thinPendingProofs();
        }
        if (reply.hasChanges()
                && changes.getFilter().addPage(reply.getChanges(), reply.getCommitted(), probeTimestamp)) {
            requestProbe(loop.nanoTime());
        }
        completeProofs();
        onProgress.run();
    }

    /** Drops every second proof when there are too many, which only makes the proven staleness coarser. */
    private void thinPendingProofs() {
        if (pendingProofs.size() < MAX_PENDING_PROOFS) {
            return;
        }
        for (int index = 0; index < MAX_PENDING_PROOFS; index++) {
            PendingProof proof = pendingProofs.removeFirst();
            if (index % 2 == 0 || index == MAX_PENDING_PROOFS - 1) {
                pendingProofs.addLast(proof);
            }
        }
    }

    /** Completes the proofs whose record is applied. A position alone would not do: it may be of another epoch. */
    void completeProofs() {
        while (!pendingProofs.isEmpty()) {
            PendingProof proof = pendingProofs.getFirst();
            switch (state.checkToken(proof.committed())) {
                case TokenCheck.NotReached _ -> {
                    return;
                }
                case TokenCheck.Reached _ -> provenTime.advance(proof.probeTimestamp());
                case TokenCheck.Lost _, TokenCheck.Invalid _ -> {}
            }
            pendingProofs.removeFirst();
        }
    }

    void onRoleChanged() {
        unconfirmedProbeCount = 0;
        requestProbe(loop.nanoTime());
    }

    void discardProofs() {
        provenTime.clear();
        pendingProofs.clear();
    }
}
