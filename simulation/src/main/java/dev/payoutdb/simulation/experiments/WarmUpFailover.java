package dev.payoutdb.simulation.experiments;

import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.process.FailoverSimulator;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** The failover with which a real standby warms up. It has a gap, open batches, held writes and held reads. */
public final class WarmUpFailover implements FailoverSimulator {
    private static final int PAYOUTS_PER_SECOND = 100;
    private static final int BATCH_SIZE = 100;
    private static final int GAP_BATCH_COUNT = 6;
    private static final int READ_COUNT = 20;

    /** The simulated files are on the heap, and a journal preallocates its segments. */
    private static final int LOG_SEGMENT_BYTES = 64 << 10;

    /** Even values of {@code index} crash the primary, and odd ones silence it. */
    @Override
    public void simulateFailover(int index) {
        Trial trial = new Trial(new ClusterConfig().set(Setting.LOG_SEGMENT_BYTES, LOG_SEGMENT_BYTES), index);
        trial.startLoad(Site.EAST, PAYOUTS_PER_SECOND);
        trial.cluster.getNetwork().dropPackets(Packet::isReplication);
        for (int batchIndex = 0; batchIndex < GAP_BATCH_COUNT; batchIndex++) {
            submitBatch(trial, batchIndex);
            trial.cluster.runFor(60);
        }
        Machine primary = trial.cluster.getPrimary(0);
        if (index % 2 == 0) {
            primary.crash();
        } else {
            primary.crashSilently();
        }
        submitBatch(trial, 0);
        submitBatch(trial, GAP_BATCH_COUNT);
        trial.clients.getWrites().getAcknowledgedRequests().stream()
                .limit(READ_COUNT)
                .forEach(request -> trial.clients
                        .createSession(Site.WEST)
                        .readPayout(request.getIdempotencyKey(), null, OptionalLong.of(0), _ -> {}));
        trial.awaitEpoch(2);
        trial.cluster.getNetwork().removeAllFilters();
        trial.cluster.runFor(500);
    }

    /** Batches with the same {@code batchIndex} pay the same accounts. */
    private static void submitBatch(Trial trial, int batchIndex) {
        List<PayoutRequest> requests = IntStream.range(batchIndex * BATCH_SIZE, (batchIndex + 1) * BATCH_SIZE)
                .mapToObj(accountIndex -> trial.clients.createRequest("a" + accountIndex))
                .toList();
        requests.forEach(trial::recordRequest);
        trial.clients.createSession(Site.EAST).writePayouts(requests, _ -> {});
    }
}
