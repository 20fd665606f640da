package dev.payoutdb.server.node.state.apply;

import dev.payoutdb.core.proto.StateHeaderOrBuilder;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.node.state.RowListener;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Applies a {@link WarmUpLog} to a state of its own, so that the JVM compiles the code of a backlog before a failover needs it.
 * It takes short turns on the event loop. See journal/apply-warm-up.md.
 */
public final class ApplyWarmUp {

    /** Each state has about 5 MiB of rows. */
    private static final int ROUND_PAYOUT_COUNT = 8_000;

    private static final int SLICE_BYTES = 24 << 10;
    private static final int GENERATION_BYTES = 2 << 20;
    private static final long TURN_INTERVAL_MS = 2;
    private static final long PAUSE_MS = 1_000;

    private final EventLoop loop;
    private final Environment environment;
    private final BooleanSupplier isPermitted;
    private final LongConsumer onFinished;
    private final SplittableRandom random = new SplittableRandom(1);
    private long remainingPayoutCount;
    private long answeredCount;

    /** It pauses while {@code isPermitted} is false. {@code onFinished} gets the number of payouts that have a receipt. */
    public ApplyWarmUp(
            Environment environment, long payoutCount, BooleanSupplier isPermitted, LongConsumer onFinished) {
        this.environment = environment;
        this.isPermitted = isPermitted;
        this.onFinished = onFinished;
        loop = environment.loop();
        remainingPayoutCount = payoutCount;
    }

    public void startRound() {
        if (remainingPayoutCount == 0) {
            onFinished.accept(answeredCount);
        } else if (!isPermitted.getAsBoolean()) {
            loop.schedule(PAUSE_MS, this::startRound);
        } else {
            int payoutCount = (int) Math.min(remainingPayoutCount, ROUND_PAYOUT_COUNT);
            remainingPayoutCount -= payoutCount;
            new Round(new WarmUpLog(random, payoutCount)).takeTurn();
        }
    }

    private final class Round {
        private final KeyValueStore store = new WarmUpStore();
        private final ShardState state = new ShardState(store, "warm-up", 0);
        private final WarmUpLog log;
        private final ApplyPipeline pipeline;

        Round(WarmUpLog log) {
            this.log = log;
            pipeline = new ApplyPipeline(environment, state, (_, _) -> log.readChunks(SLICE_BYTES), () -> {});
            // The JVM would discard code that has seen under three classes of listeners when a primary adds its own.
            List.of(new RowListener() {}, new RowListener() {}, new RowListener() {})
                    .forEach(state::addListener);
        }

        void takeTurn() {
            if (log.endsAt(state.getApplied().getPosition())) {
                StateHeaderOrBuilder header = state.getHeader();
                answeredCount += header.getPayoutCount() - header.getPendingCount() - header.getUncertainCount();
                startRound();
            } else if (!isPermitted.getAsBoolean()) {
                loop.schedule(PAUSE_MS, this::takeTurn);
            } else if (state.tables.getDirtyBytes() >= GENERATION_BYTES) {
                Iterable<Mutation> generation = state.freezeGeneration();
                loop.executeBlocking(() -> store.write(generation), () -> {
                    state.tables.dropFrozenGeneration();
                    takeTurn();
                });
            } else {
                if (!pipeline.isWaiting()) {
                    pipeline.applySlice();
                }
                loop.schedule(TURN_INTERVAL_MS, this::takeTurn);
            }
        }
    }
}
