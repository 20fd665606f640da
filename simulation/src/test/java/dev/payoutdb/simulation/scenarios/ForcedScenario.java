package dev.payoutdb.simulation.scenarios;

import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.history.LedgerModel;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.Results;
import java.util.Optional;

/** The steps of a forced failover, on a cluster with all witnesses in east. */
abstract class ForcedScenario extends Scenario {
    void startWithOneRegion(long seed, int shardCount) {
        start(seed, new ClusterConfig().setOneRegionWitnesses().setShardCount(shardCount));
    }

    /** Lets west receive a payout, and then stalls replication before the payout is batched. */
    String writeReplicatedUnsentPayout() {
        setBankConnected(false);
        cluster.runFor(1_000);
        String key = writePayout();
        cluster.runFor(1_000);
        stallReplication();
        setBankConnected(true);
        return key;
    }

    void loseEast() {
        cluster.getMachines(Site.EAST).forEach(Machine::destroy);
        network.removeAllFilters();
    }

    void forceFailover() {
        for (int shard : cluster.getShards()) {
            operator.forceFailover(cluster.getNodes(shard).get(1), ClusterConfig.SPARE_WITNESS_GROUP);
            runUntil("the forced epoch starts", () -> cluster.getModel(shard).getEpoch() > 1);
        }
    }

    /** Returns the reconciled primary's row of {@code key}, whose read must be refused until the bank's log is read. */
    StoredPayout awaitUnreadablePayout(String key) {
        runUntil(
                "the primary is reconciled",
                () -> cluster.getModel(0).getPromotedEpoch()
                                == cluster.getModel(0).getEpoch()
                        && cluster.getPrimary(0).getNode().getState().permits(ShardOperation.READ_ROWS));
        Result<StoredPayout> result = tryRead(createSession(), key, ZERO_BUDGET);
        if (Results.findErrorCode(result).equals(Optional.of(ErrorCode.STALENESS_BUDGET_EXCEEDED))) {
            // The router did not know the new primary yet.
            result = tryRead(createSession(), key, ZERO_BUDGET);
        }
        assertError(result, ErrorCode.SHARD_UNAVAILABLE);
        return cluster.getPrimary(0).getNode().getState().getPayout(key);
    }

    void confirmAndSignOff() {
        runUntil("the bank holds no request", bank::isSettled);
        cluster.getShards().forEach(this::confirmAndSignOff);
    }

    /** Also resumes the outbox, as an operator does who has no lost operator action to repeat. */
    void confirmAndSignOff(int shard) {
        signOffWithoutResume(shard);
        resumeOutbox(shard);
    }

    void resumeOutbox(int shard) {
        operator.setOutboxPaused(shard, false);
        runUntil("the outbox is resumed", () -> !cluster.getModel(shard).awaitsLostActions());
    }

    void signOffWithoutResume(int shard) {
        LedgerModel ledger = cluster.getModel(shard).getLedgers().lastEntry().getValue();
        operator.confirmFence(shard, ledger.getEpoch());
        runUntil("nothing blocks the sign-off", ledger::isReadyForSignOff);
        operator.signOff(shard, ledger.getEpoch());
        runUntil("the ledger is signed off", ledger::isSignedOff);
    }
}
