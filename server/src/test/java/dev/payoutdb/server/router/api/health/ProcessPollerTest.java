package dev.payoutdb.server.router.api.health;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.health.HealthResponder;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.vertx.core.Future;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two routers poll 200 nodes and a gateway, each with 1,500 properties. */
class ProcessPollerTest {
    private final List<ProcessSpec> specs = new ArrayList<>();
    private final Map<String, Conditions> conditions = new HashMap<>();
    private final Map<String, Network.Receiver> receivers = new HashMap<>();
    private final Map<String, ProcessPoller> pollers = new HashMap<>();
    private final TimerLoop loop = new TimerLoop();
    private long sentBytes;

    ProcessPollerTest() {
        IntStream.range(0, 200)
                .forEach(index -> specs.add(new ProcessSpec("node-" + index, ProcessKind.NODE, "east", 0, "")));
        specs.add(new ProcessSpec("gateway", ProcessKind.GATEWAY, "east", ProcessSpec.NO_SHARD, ""));
        Stream.of("east", "west")
                .forEach(site -> specs.add(new ProcessSpec(site, ProcessKind.ROUTER, site, ProcessSpec.NO_SHARD, "")));
        Topology topology = new Topology("test", List.of("group"), specs, false, Map.of());
        Map<String, String> properties =
                IntStream.range(0, 1_500).boxed().collect(Collectors.toMap(index -> "field-" + index, _ -> "value"));
        for (ProcessSpec spec : specs) {
            Environment environment = new Environment(
                    spec.name(),
                    loop,
                    new DirectNetwork(spec.name()),
                    new Random(1),
                    () -> topology,
                    new SimpleMeterRegistry());
            environment.conditions().setProperties(properties);
            conditions.put(spec.name(), environment.conditions());
            if (spec.kind() == ProcessKind.ROUTER) {
                pollers.put(spec.name(), new ProcessPoller(environment, ""));
                environment.network().setReceiver(pollers.get(spec.name())::receiveReport);
            } else {
                environment.network().setReceiver(new HealthResponder(environment, ""));
            }
        }
    }

    @Test
    void exchangesNoPropertiesWhileAllAgree() {
        Stream.of("east", "west", "east", "west").forEach(this::pollProcesses);
        sentBytes = 0;

        assertThat(pollProcesses("east").values())
                .allMatch(view -> view.properties().size() == 1_500);
        assertThat(sentBytes).isLessThan(100L * specs.size());
    }

    @Test
    void learnsChangedPropertiesAndConditionsOfANodeAndOfTheOtherRouter() {
        Stream.of("east", "west").forEach(this::pollProcesses);
        for (String name : List.of("node-7", "west")) {
            conditions.get(name).setProperties(Map.of("field", name));
            conditions.get(name).raise("fault", Severity.WARNING, name, "", "");
            pollProcesses("west");

            ProcessView view = pollProcesses("east").get(name);

            assertThat(view.properties()).isEqualTo(Map.of("field", name));
            assertThat(view.hasCondition("fault")).isTrue();
        }
    }

    @Test
    void dropsTheReportsOfSilentProcessesAndRouters() {
        Stream.of("west", "east").forEach(this::pollProcesses);
        receivers.put("node-7", (_, _) -> {});
        assertThat(Maps.filterValues(pollProcesses("east"), view -> !view.isReachable()))
                .containsOnlyKeys("node-7");

        loop.nowMs += 7_000;
        assertThat(Maps.filterValues(pollProcesses("east"), view -> !view.isReachable()))
                .containsOnlyKeys("node-7", "west");
    }

    @Test
    void keepsTheOwnReportOfARouterThatWasPausedDuringARound() {
        receivers.keySet().forEach(name -> receivers.put(name, (_, _) -> {}));
        Future<List<ProcessView>> views = pollers.get("east").pollProcesses();

        loop.nowMs += 8_000;
        loop.tasks.values().forEach(tasks -> tasks.forEach(Runnable::run));

        assertThat(views.result())
                .filteredOn(ProcessView::isReachable)
                .extracting(ProcessView::getName)
                .containsExactly("east");
    }

    @CanIgnoreReturnValue
    private Map<String, ProcessView> pollProcesses(String router) {
        Future<List<ProcessView>> views = pollers.get(router).pollProcesses();
        while (!loop.tasks.isEmpty()) {
            loop.nowMs = loop.tasks.firstKey();
            loop.tasks.pollFirstEntry().getValue().forEach(Runnable::run);
        }
        return Maps.uniqueIndex(views.result(), ProcessView::getName);
    }

    private final class DirectNetwork implements Network {
        private final String name;

        DirectNetwork(String name) {
            this.name = name;
        }

        @Override
        public void send(String peer, Envelope envelope) {
            sentBytes += envelope.getSerializedSize();
            loop.schedule(1, () -> receivers.get(peer).receive(name, envelope));
        }

        @Override
        public void keepConnected(String peer) {}

        @Override
        public void setReceiver(Receiver receiver) {
            receivers.put(name, receiver);
        }
    }

    private static final class TimerLoop implements EventLoop {
        final NavigableMap<Long, List<Runnable>> tasks = new TreeMap<>();
        long nowMs;

        @Override
        public long nanoTime() {
            return nowMs * 1_000_000;
        }

        @Override
        public long currentTimeMillis() {
            return nowMs;
        }

        @Override
        public void execute(Runnable task) {
            schedule(0, task);
        }

        @Override
        public Cancellable schedule(long delayMs, Runnable task) {
            List<Runnable> due = tasks.computeIfAbsent(nowMs + delayMs, _ -> new ArrayList<>());
            due.add(task);
            return () -> due.remove(task);
        }

        @Override
        public void executeBlocking(Runnable work, Runnable onComplete) {
            throw new UnsupportedOperationException("Polling does no blocking work");
        }
    }
}
