package dev.payoutdb.testbed.bench.state;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.StateListener;
import dev.payoutdb.server.node.state.StateStores;
import dev.payoutdb.server.node.state.apply.StateMachine;
import dev.payoutdb.server.transport.NettyEventLoop;
import dev.payoutdb.storage.disk.FileDisk;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.log.JournalLogStore;
import dev.payoutdb.storage.log.LogStore;
import dev.payoutdb.storage.log.ShardLog;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.DefaultEventLoop;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The store of a stopped node or witness, on an event loop of its own and without a network. */
final class OfflineStore implements AutoCloseable {
    private static final int SHARD = 0;

    private static final class AbsentNetwork implements Network {
        @Override
        public void send(String peer, Envelope envelope) {}

        @Override
        public void keepConnected(String peer) {}

        @Override
        public void setReceiver(Receiver receiver) {}
    }

    private final DefaultEventLoop nettyLoop =
            new DefaultEventLoop(Thread.ofPlatform().daemon().name("event-loop").factory());
    private final ExecutorService blockingExecutor = Executors.newCachedThreadPool(
            Thread.ofPlatform().daemon().name("blocking").factory());
    private final CompletableFuture<Boolean> failure = new CompletableFuture<>();
    private final NettyEventLoop loop = new NettyEventLoop(nettyLoop, blockingExecutor, failure::completeExceptionally);
    private final Path directory;
    private final Environment environment;
    private final FileDisk disk;
    private final LogStore logStore;

    private @Nullable KeyValueStore rows;
    private @Nullable StateMachine stateMachine;

    OfflineStore(Path dataDirectory, Topology topology) {
        directory = dataDirectory;
        environment = new Environment(
                "offline",
                loop,
                new AbsentNetwork(),
                new SplittableRandom(0),
                () -> topology,
                new SimpleMeterRegistry());
        disk = new FileDisk(dataDirectory.resolve("store/log"));
        logStore = call(() -> JournalLogStore.open(disk, loop, topology.getSetting(Setting.LOG_SEGMENT_BYTES)));
    }

    static Path getStatePath(Path dataDirectory) {
        return dataDirectory.resolve("store/state");
    }

    /** Opens a node's state, and applies its committed log. */
    void openState() {
        Path path = getStatePath(directory);
        KeyValueStore opened = StateStores.addCaches(
                StateStores.openStore(path, environment.getTopology()), path, environment.getTopology());
        rows = opened;
        stateMachine = call(() -> new StateMachine(environment, SHARD, logStore.getLog(SHARD), opened));
        applyChunks(List.of());
    }

    LogPoint getLogEnd() {
        return call(() -> logStore.getLog(SHARD).getEnd());
    }

    /** Appends {@code chunks}, and returns when the whole log is applied, on a follower's path. */
    void applyChunks(List<LogChunk> chunks) {
        StateMachine machine = requireNonNull(stateMachine);
        CompletableFuture<Boolean> applied = new CompletableFuture<>();
        StateListener listener = new StateListener() {
            @Override
            public void onApplied() {
                if (machine.getState()
                        .getApplied()
                        .equals(logStore.getLog(SHARD).getEnd())) {
                    machine.getState().removeListener(this);
                    applied.complete(true);
                }
            }
        };
        loop.execute(() -> {
            ShardLog log = logStore.getLog(SHARD);
            machine.trimLog(log.getEnd().getPosition());
            chunks.forEach(log::append);
            logStore.sync(() -> {});
            machine.getState().addListener(listener);
            machine.commitThrough(log.getEnd().getPosition());
            listener.onApplied();
        });
        awaitResult(applied);
    }

    /** Empties the log, and makes it continue after {@code end}. */
    void resetLog(LogPoint end) {
        CompletableFuture<Boolean> durable = new CompletableFuture<>();
        loop.execute(() -> {
            logStore.getLog(SHARD).reset(end);
            logStore.getLog(SHARD).markCommitted(end.getPosition());
            logStore.sync(() -> durable.complete(true));
        });
        awaitResult(durable);
    }

    /** Returns when the key-value store has every applied row. */
    void writeState() {
        StateMachine machine = requireNonNull(stateMachine);
        while (call(() -> {
            machine.writeIfDue();
            return machine.getWrittenPosition()
                    < machine.getState().getApplied().getPosition();
        })) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
        }
    }

    <T> T readState(Function<ShardState, T> reader) {
        return call(() -> reader.apply(requireNonNull(stateMachine).getState()));
    }

    long getLoopCpuNanos() {
        return call(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
    }

    private <T> T call(Supplier<T> task) {
        return awaitResult(CompletableFuture.supplyAsync(task, nettyLoop));
    }

    private <T> T awaitResult(CompletableFuture<T> result) {
        CompletableFuture.anyOf(result, failure).join();
        return result.join();
    }

    @Override
    public void close() {
        loop.stop();
        nettyLoop.submit(logStore::close).syncUninterruptibly();
        blockingExecutor.close();
        disk.close();
        if (rows != null) {
            rows.close();
        }
        var _ = nettyLoop.shutdownGracefully();
    }
}
