package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.runtime.PacketFilter;
import java.util.List;

/** Witnesses that serve several shards regain their space without further writes. */
class WitnessSpaceTest extends Scenario {
    @SeededTest
    void acceptsWritesAgainWhenAnIdleShardsChunksLieInTheOldestSegments(long seed) {
        start(
                seed,
                createEagerTrimming()
                        .setShardCount(2)
                        .set(Setting.WITNESS_RETENTION_POSITIONS, 60)
                        .set(Setting.WITNESS_CAPACITY_BYTES, 100_000));
        for (int i = 0; i < 20; i++) {
            awaitReceipts(List.of(write(createSession(), clients.createRequest(1, 1))));
        }
        PacketFilter stall = stallReplication();
        // A backlog of pending payouts is committed on top of the capacity once the bank is back.
        setBankConnected(false);
        int writeCount = 0;
        while (tryWrite(createSession(), createRequest()) instanceof Result.Success) {
            assertThat(++writeCount).as("writes before the witnesses are full").isLessThan(500);
        }
        setBankConnected(true);
        cluster.runFor(OBSERVATION_MS);
        stall.remove();
        cluster.runFor(OBSERVATION_MS);
        writePayout();
    }
}
