package dev.payoutdb.simulation.workload;

import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.history.ReadChecker;
import dev.payoutdb.simulation.runtime.SeededRandom;
import dev.payoutdb.simulation.runtime.Site;

/** Creates client sessions and their requests. All sessions share one write history and one read checker. */
public final class Clients {
    private static final long MAX_AMOUNT_MINOR = (1L << 53) - 1;

    final SimulatedCluster cluster;
    final WriteHistory writes;
    final ReadChecker readChecker;
    private final SeededRandom random;
    private int nextKeyIndex;

    public Clients(SimulatedCluster cluster) {
        this.cluster = cluster;
        writes = new WriteHistory(cluster);
        readChecker =
                new ReadChecker(cluster.getMonitor(), cluster.getTopology().getShardMap());
        random = cluster.getWorld().random().split();
    }

    public WriteHistory getWrites() {
        return writes;
    }

    public Session createSession(Site site) {
        return new Session(this, cluster.getMachine("router-" + site.getName()));
    }

    /** Returns a request with a new key. */
    public PayoutRequest createRequest(String accountId) {
        return PayoutRequest.newBuilder()
                .setIdempotencyKey("k" + nextKeyIndex++)
                .setAccountId(accountId)
                .setAmountMinor(random.drawLogUniform(1, MAX_AMOUNT_MINOR))
                .setCurrency(random.drawChance(0.8) ? "USD" : "EUR")
                .setDestination(Destination.newBuilder()
                        .setRoutingNumber("011000015")
                        .setAccountNumber(Integer.toString(random.nextInt(1_000_000, 10_000_000)))
                        .setHolderName("Holder"))
                .build();
    }

    /** Returns a request whose account is on {@code accountShard}, and whose key is claimed on {@code claimShard}. */
    public PayoutRequest createRequest(int accountShard, int claimShard) {
        ShardMap shardMap = cluster.getTopology().getShardMap();
        while (true) {
            PayoutRequest request = createRequest("a" + random.nextInt(100));
            if (shardMap.getAccountShard(request.getAccountId()) == accountShard
                    && shardMap.getClaimShard(request.getIdempotencyKey()) == claimShard) {
                return request;
            }
        }
    }

    public ReadChecker getReadChecker() {
        return readChecker;
    }
}
