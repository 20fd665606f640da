package dev.payoutdb.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import io.vertx.core.Vertx;
import io.vertx.core.internal.VertxInternal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RouterWarmUpTest {
    /** The run throws if the API refuses one of its requests as invalid. */
    @Test
    void sendsValidRequestsUntilTheyAndTheClientsRequestsReachTheSetting() throws IOException {
        long requestCount = createWarmUp().run(RouterService.createVertx(1, () -> 0));

        assertThat(requestCount).isEqualTo(600);
    }

    /** A timer that fires during the close finds the worker pool shut down, and logs an error. */
    @Test
    void cancelsItsTimerBeforeItClosesVertx() throws IOException {
        Vertx vertx = RouterService.createVertx(1, () -> 0);
        List<Long> timerIds = new ArrayList<>();
        List<Long> activeTimerIds = new ArrayList<>();

        createWarmUp().run(Reflection.newProxy(VertxInternal.class, (_, method, arguments) -> {
            if (method.getName().equals("close")) {
                timerIds.stream().filter(vertx::cancelTimer).forEach(activeTimerIds::add);
            }
            Object result = method.invoke(vertx, arguments);
            if (method.getName().equals("setPeriodic")) {
                timerIds.add((Long) result);
            }
            return result;
        }));

        assertThat(timerIds).isNotEmpty();
        assertThat(activeTimerIds).isEmpty();
    }

    private static RouterWarmUp createWarmUp() {
        List<ProcessSpec> processes = List.of(
                new ProcessSpec("router", ProcessKind.ROUTER, "east", ProcessSpec.NO_SHARD, ""),
                new ProcessSpec("primary", ProcessKind.NODE, "east", 0, ""),
                new ProcessSpec("standby", ProcessKind.NODE, "west", 0, ""));
        Topology topology = new Topology(
                "test", List.of("group"), processes, false, Map.of(Setting.ROUTER_WARM_UP_REQUESTS, 1_000L));
        return new RouterWarmUp(topology, "router", null, () -> 400);
    }
}
