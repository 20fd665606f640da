package dev.payoutdb.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RouterWarmUpTest {
    /** The run throws if the API refuses one of its requests as invalid. */
    @Test
    void sendsValidRequestsUntilTheyAndTheClientsRequestsReachTheSetting() throws IOException {
        List<ProcessSpec> processes = List.of(
                new ProcessSpec("router", ProcessKind.ROUTER, "east", ProcessSpec.NO_SHARD, ""),
                new ProcessSpec("primary", ProcessKind.NODE, "east", 0, ""),
                new ProcessSpec("standby", ProcessKind.NODE, "west", 0, ""));
        Topology topology = new Topology(
                "test", List.of("group"), processes, false, Map.of(Setting.ROUTER_WARM_UP_REQUESTS, 1_000L));

        long requestCount =
                new RouterWarmUp(topology, "router", null, () -> 400).run(RouterService.createVertx(1, () -> 0));

        assertThat(requestCount).isEqualTo(600);
    }
}
