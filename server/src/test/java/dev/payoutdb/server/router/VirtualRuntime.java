package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.Topology;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** Event loops and a network on one virtual clock. Each process sees that clock with its own offset. */
final class VirtualRuntime {
    private static final long NANOS_PER_MS = 1_000_000;

    record Message(String source, String target, Envelope envelope) {}

    private record Task(long atNanos, long sequence, String process, Runnable action) {}

    final RandomGenerator random;
    final Set<String> pausedProcesses = new HashSet<>();
    final List<Message> sentMessages = new ArrayList<>();
    Predicate<Message> dropFilter = _ -> false;
    /** Above 0, each message gets a random extra delay of up to this, and some are delivered twice. */
    long jitterMs;
    /** Moves one process's clock on, to stand for the time that its work takes. */
    final Map<String, Long> clockOffsetsNanos = new HashMap<>();

    private final Topology topology;
    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::atNanos).thenComparingLong(Task::sequence));
    private final Map<String, Network.Receiver> receivers = new HashMap<>();
    private long nowNanos;
    private long nextSequence;

    VirtualRuntime(Topology topology, long seed) {
        this.topology = topology;
        this.random = new SplittableRandom(seed);
    }

    long getNowMs() {
        return nowNanos / NANOS_PER_MS;
    }

    long getNowNanos() {
        return nowNanos;
    }

    void runFor(long durationMs) {
        long endNanos = nowNanos + durationMs * NANOS_PER_MS;
        while (!tasks.isEmpty() && tasks.peek().atNanos() <= endNanos) {
            Task task = tasks.remove();
            nowNanos = task.atNanos();
            if (pausedProcesses.contains(task.process())) {
                addTask(task.process(), 10 * NANOS_PER_MS, task.action());
            } else {
                task.action().run();
            }
        }
        nowNanos = endNanos;
    }

    long countMessages(Predicate<Message> filter) {
        return sentMessages.stream().filter(filter).count();
    }

    private void addTask(String process, long delayNanos, Runnable action) {
        tasks.add(new Task(nowNanos + delayNanos, nextSequence++, process, action));
    }

    private void sendMessage(Message message) {
        sentMessages.add(message);
        if (dropFilter.test(message)) {
            return;
        }
        boolean sameSite = topology.getProcess(message.source())
                .site()
                .equals(topology.getProcess(message.target()).site());
        for (int copies = jitterMs > 0 && random.nextInt(20) == 0 ? 2 : 1; copies > 0; copies--) {
            long delayNanos =
                    (sameSite ? NANOS_PER_MS / 4 : 35 * NANOS_PER_MS) + random.nextLong(1 + jitterMs * NANOS_PER_MS);
            addTask(
                    message.target(),
                    delayNanos,
                    () -> receivers
                            .getOrDefault(message.target(), (_, _) -> {})
                            .receive(message.source(), message.envelope()));
        }
    }

    Environment createEnvironment(String name) {
        clockOffsetsNanos.put(name, random.nextLong(-900_000, 900_000) * NANOS_PER_MS);
        EventLoop loop = new EventLoop() {
            @Override
            public long nanoTime() {
                return nowNanos + clockOffsetsNanos.get(name);
            }

            @Override
            public long currentTimeMillis() {
                // Processes disagree by days, so that no answer can rely on the wall clock's value.
                return Math.floorDiv(nowNanos - 500 * clockOffsetsNanos.get(name), NANOS_PER_MS);
            }

            @Override
            public void execute(Runnable task) {
                addTask(name, 0, task);
            }

            @Override
            public Cancellable schedule(long delayMs, Runnable task) {
                boolean[] cancelled = {false};
                addTask(name, delayMs * NANOS_PER_MS, () -> {
                    if (!cancelled[0]) {
                        task.run();
                    }
                });
                return () -> cancelled[0] = true;
            }

            @Override
            public void executeBlocking(Runnable work, Runnable onComplete) {
                throw new AssertionError("Routing must not block");
            }
        };
        Network network = new Network() {
            @Override
            public void send(String peer, Envelope envelope) {
                sendMessage(new Message(name, peer, envelope));
            }

            @Override
            public void keepConnected(String peer) {}

            @Override
            public void setReceiver(Receiver receiver) {
                receivers.put(name, receiver);
            }
        };
        return new Environment(name, loop, network, random, () -> topology, new SimpleMeterRegistry());
    }
}
