package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.SnapshotPage;
import dev.payoutdb.core.proto.SnapshotRead;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.workload.Results;

/** Backups through one router read their own snapshots of a follower. */
class ConcurrentBackupTest extends Scenario {
    @SeededTest
    void keepsTheSnapshotOfARunningBackupAndClosesAbandonedOnes(long seed) {
        start(seed);
        writePayout();
        cluster.runFor(OBSERVATION_MS);
        SnapshotPage running = readPage(SnapshotRead.newBuilder().setSnapshotId(1));
        SnapshotPage abandoned = readPage(SnapshotRead.newBuilder().setSnapshotId(2));

        for (int loadId = 3; loadId < 10; loadId++) {
            assertThat(continueSnapshot(running).getExpired()).isFalse();
            readPage(SnapshotRead.newBuilder().setSnapshotId(loadId));
        }

        assertThat(continueSnapshot(abandoned).getExpired()).isTrue();
    }

    private SnapshotPage continueSnapshot(SnapshotPage firstPage) {
        return readPage(SnapshotRead.newBuilder()
                .setSnapshotId(firstPage.getSnapshotId())
                .setStartKey(firstPage.getKeys(0)));
    }

    private SnapshotPage readPage(SnapshotRead.Builder read) {
        Machine router = cluster.getMachines(ProcessKind.ROUTER).getFirst();
        Result<SnapshotPage> result = awaitResult(onResult -> router.getLoop()
                .execute(() ->
                        router.getRouter().readSnapshot(westReplica.getName(), read.build(), TIMEOUT_MS, onResult)));
        return Results.findValue(result).orElseThrow();
    }
}
