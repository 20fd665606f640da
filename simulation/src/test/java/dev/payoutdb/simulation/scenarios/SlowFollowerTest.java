package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.runtime.Site;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A slow follower delays few reads. */
class SlowFollowerTest extends DegradationScenario {
    /** Routers prefer one of the two replicas in east, so each is slowed in turn. */
    @ParameterizedTest
    @CsvSource({"node-0-2, 93, 10", "node-0-3, 93, 10", "node-0-2, 600, 100", "node-0-3, 600, 100"})
    void readsAvoidFollowerThatIsShortOfCpu(String follower, long pauseMs, long runMs) {
        start(1, new ClusterConfig().set(Setting.READ_CACHE_ENABLED, 0));
        PayoutRequest request = createRequest();
        write(createSession(), request);
        getMachine(follower).getLoop().pausePeriodically(pauseMs, runMs);
        List<Long> latenciesMs = new ArrayList<>();
        for (int index = 0; index < 8_000; index++) {
            long sentAtMs = getNowMs();
            clients.createSession(Site.EAST)
                    .readAccount(
                            request.getAccountId(),
                            index % 4 == 0 ? ZERO_BUDGET : HOUR_BUDGET,
                            _ -> latenciesMs.add(getNowMs() - sentAtMs));
            cluster.runFor(1);
        }
        runUntil("all reads are answered", () -> latenciesMs.size() == 8_000);
        assertThat(latenciesMs.stream()
                        .skip(2_000)
                        .filter(latencyMs -> latencyMs > 40)
                        .count())
                .isLessThan(60);
    }
}
