package dev.payoutdb.server.node.reads;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.ReadReply;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.node.state.RowListener;
import dev.payoutdb.server.node.state.StateView;
import dev.payoutdb.server.protocol.HiddenPauseClock;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/** A node's side of reading: it answers routers' queries, and proves the freshness of its state. */
public final class ReadService implements RowListener {
    private final EventLoop loop;
    private final StateView state;
    private final ChangeStream changes;
    private final HiddenPauseClock clock;
    private final FreshnessProver prover;
    private final ReadScheduler scheduler;

    public ReadService(Environment environment, int shard, StateView state, ReadHost host) {
        this.loop = environment.loop();
        this.state = state;
        this.clock = new HiddenPauseClock(loop);
        this.changes = new ChangeStream(environment, state, host, clock);
        this.prover = new FreshnessProver(environment, shard, state, host, changes, clock, this::wakeReads);
        this.scheduler = new ReadScheduler(
                environment,
                host,
                new ReadEvaluator(state, host, prover, changes.getFilter()),
                new ReplyBuffer(environment.network(), shard, this::writeRoutingHints),
                new QueryReadAhead(environment, state, host),
                new DiskReadQueue(environment, state));
    }

    public void start() {
        prover.start();
    }

    /** Handles a ReadRequest, a FreshnessProbe or a FreshnessReply. */
    public void receive(String peer, Envelope envelope) {
        switch (envelope.getMessageCase()) {
            case READ_REQUEST -> {
                // Every proof must have aged before a read is compared with it.
                clock.pollHiddenNanos(loop.nanoTime());
                prover.recordRead();
                scheduler.receiveRequest(peer, envelope.getRequestId(), envelope.getReadRequest());
            }
            case FRESHNESS_PROBE -> prover.answerProbe(peer, envelope);
            case FRESHNESS_REPLY -> prover.receiveReply(envelope.getRequestId(), envelope.getFreshnessReply());
            default -> throw new IllegalArgumentException("Not a read message: " + envelope.getMessageCase());
        }
    }

    /** Must be called when {@link ReadHost#isPrimary} or {@link ReadHost#findPrimary} has changed. */
    public void onRoleChanged() {
        changes.synchronize();
        prover.onRoleChanged();
        wakeReads();
    }

    /** Returns the proven upper bound of the state's staleness, or empty if nothing is proven. */
    public OptionalLong getStalenessMs() {
        return prover.getProvenTime().getStaleness(loop.nanoTime(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void onClaimAdded(String idempotencyKey, String accountId, long position) {
        changes.recordClaim(idempotencyKey, position);
    }

    @Override
    public void onPayoutChanged(StoredPayoutOrBuilder payout, long position) {
        changes.recordPayout(payout, position);
    }

    @Override
    public void onApplied() {
        changes.synchronize();
        prover.completeProofs();
        wakeReads();
    }

    @Override
    public void onReload() {
        changes.clear();
        prover.discardProofs();
        wakeReads();
    }

    private void wakeReads() {
        scheduler.wakeReads();
    }

    private void writeRoutingHints(ReadReply.Builder reply) {
        reply.setApplied(state.getApplied())
                .setLagging(prover.isLagging())
                .setFollowsChanges(
                        prover.canFollowChanges() && changes.getFilter().isLive(loop.nanoTime()));
        getStalenessMs().ifPresent(reply::setStalenessMs);
    }
}
