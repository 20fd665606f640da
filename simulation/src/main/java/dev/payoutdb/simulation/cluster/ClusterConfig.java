package dev.payoutdb.simulation.cluster;

import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.simulation.external.SimulatedBank;
import dev.payoutdb.simulation.runtime.Scheduler;
import dev.payoutdb.simulation.runtime.SeededRandom;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.runtime.World;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The shape and the settings of a simulated cluster. The defaults are those of production, on one shard. */
public final class ClusterConfig {
    public static final String CLUSTER_ID = "simulation";
    public static final String MAIN_WITNESS_GROUP = "main";
    /** The group in west that a forced failover installs under the one-region layout. */
    public static final String SPARE_WITNESS_GROUP = "spare";

    private static final List<Site> NODE_SITES = List.of(Site.EAST, Site.WEST, Site.EAST, Site.EAST, Site.WEST);
    private static final int WITNESSES_PER_GROUP = 3;

    /** The longest that the simulated bank hides a receipt, unless a test sets both. */
    private static final long RECEIPT_LAG_BOUND_MS = 1_500;

    /** Clients draw amounts up to the largest that the API can express. */
    private final Map<Setting, Long> settings = new EnumMap<>(Map.of(
            Setting.MAX_AMOUNT_USD,
            Setting.MAX_AMOUNT_USD.getMaximum(),
            Setting.RECEIPT_LAG_BOUND_MS,
            RECEIPT_LAG_BOUND_MS,
            Setting.ASSUME_UNUSED_BANK,
            1L));

    private int shardCount = 1;
    private boolean oneRegionWitnesses;
    private boolean manualSignOff;
    private long maxBlockingMs = 2;
    private BankProvider.Limits bankLimits = new BankProvider.Limits(1_000, 0);
    private int bankPageSize = 10_000;
    private double declineProbability;

    /** Draws sizes that are small enough for trimming, snapshots and paging to happen all the time. */
    public static ClusterConfig drawRandom(SeededRandom random) {
        ClusterConfig config = new ClusterConfig()
                .setShardCount(random.drawElement(List.of(1, 1, 1, 2, 2, 3)))
                .setManualSignOff(random.drawChance(0.25))
                .set(Setting.GROUP_COMMIT_INTERVAL_MS, random.drawLogUniform(1, 30))
                .set(Setting.FETCH_INTERVAL_MS, random.drawLogUniform(25, 300))
                .set(Setting.PAGE_BYTES, random.drawLogUniform(200, 20_000))
                .set(Setting.MAX_UNCOMMITTED_RECORDS, random.drawLogUniform(30, 5_000))
                .set(Setting.WITNESS_RETENTION_POSITIONS, random.drawLogUniform(1, 300) - 1)
                .set(Setting.FILE_COPY_MIN_POSITIONS, random.nextBoolean() ? 0 : Integer.MAX_VALUE)
                .set(Setting.PREFETCH_MIN_POSITIONS, random.drawChance(0.25) ? 0 : Integer.MAX_VALUE)
                .set(Setting.NODE_RETENTION_POSITIONS, random.drawLogUniform(1, 500) - 1)
                .set(Setting.LOG_SEGMENT_BYTES, random.drawLogUniform(512, 32_768))
                .set(Setting.RECEIPT_RETENTION_POSITIONS, random.drawLogUniform(16, 5_000))
                .set(Setting.READ_AHEAD_MIN_QUERIES, 2)
                .set(Setting.STATE_GENERATION_BYTES, random.drawLogUniform(1, 200_000))
                .set(Setting.STATE_WRITE_INTERVAL_MS, random.drawLogUniform(20, 2_000))
                .set(Setting.STATE_FLUSH_POSITIONS, random.drawLogUniform(1, 300));
        if (random.drawChance(0.2)) {
            config.set(Setting.LOG_SEGMENT_BYTES, random.drawLogUniform(512, 2_048))
                    .set(Setting.WITNESS_RETENTION_POSITIONS, random.nextLong(10))
                    .set(Setting.WITNESS_CAPACITY_BYTES, random.drawLogUniform(30_000, 100_000));
        }
        config.set(Setting.SLOW_PRIMARY_TIMEOUT_MS, random.nextLong(1, 4_200));
        config.maxBlockingMs = random.drawLogUniform(1, 20);
        config.bankLimits = new BankProvider.Limits(
                (int) random.drawLogUniform(3, 1_000), random.drawChance(0.2) ? random.nextInt(20, 100) : 0);
        config.bankPageSize = (int) random.drawLogUniform(10, 1_000);
        config.declineProbability = random.nextBoolean() ? 0 : 0.1;
        if (random.drawChance(0.3)) {
            config.set(Setting.NODE_MAX_LAG_POSITIONS, random.drawLogUniform(1, 300) - 1);
        }
        config.set(Setting.DELEGATED_CLAIMS_ENABLED, random.drawChance(0.15) ? 0 : 1);
        config.set(Setting.CATCH_UP_RECORDS_PER_SECOND, random.drawLogUniform(10, 3_000));
        config.set(Setting.RETURN_DELAY_MS, random.drawLogUniform(200, 30_000));
        return config.set(Setting.RECEIPT_LOG_INTERVAL_MS, random.drawLogUniform(300, 10_000));
    }

    public ClusterConfig set(Setting setting, long value) {
        settings.put(setting, value);
        return this;
    }

    public ClusterConfig setShardCount(int shardCount) {
        this.shardCount = shardCount;
        return this;
    }

    /** Places all three witnesses in east, and a spare group in west. */
    public ClusterConfig setOneRegionWitnesses() {
        oneRegionWitnesses = true;
        return this;
    }

    public ClusterConfig setManualSignOff(boolean manualSignOff) {
        this.manualSignOff = manualSignOff;
        return this;
    }

    public ClusterConfig setDeclineProbability(double declineProbability) {
        this.declineProbability = declineProbability;
        return this;
    }

    public ClusterConfig setBankPageSize(int bankPageSize) {
        this.bankPageSize = bankPageSize;
        return this;
    }

    public ClusterConfig setBankLimits(int maxPayoutsPerRequest, int maxRequestsPerSecond) {
        bankLimits = new BankProvider.Limits(maxPayoutsPerRequest, maxRequestsPerSecond);
        return this;
    }

    long getMaxBlockingNanos() {
        return maxBlockingMs * Scheduler.NANOS_PER_MS;
    }

    SimulatedBank createBank(World world) {
        return new SimulatedBank(world, bankLimits, bankPageSize, declineProbability);
    }

    Topology createTopology() {
        List<ProcessSpec> processes = new ArrayList<>();
        for (int shard = 0; shard < shardCount; shard++) {
            for (int index = 0; index < NODE_SITES.size(); index++) {
                String site = NODE_SITES.get(index).getName();
                processes.add(new ProcessSpec("node-" + shard + "-" + index, ProcessKind.NODE, site, shard, ""));
            }
        }
        for (Site site : Site.values()) {
            processes.add(createProcess(ProcessKind.COORDINATOR, site, site.getName(), ""));
            processes.add(createProcess(ProcessKind.GATEWAY, site, site.getName(), ""));
            if (site != Site.CENTRAL) {
                processes.add(createProcess(ProcessKind.ROUTER, site, site.getName(), ""));
            }
            if (!oneRegionWitnesses) {
                processes.add(createProcess(ProcessKind.WITNESS, site, site.getName(), MAIN_WITNESS_GROUP));
            }
        }
        for (int index = 0; oneRegionWitnesses && index < WITNESSES_PER_GROUP; index++) {
            processes.add(createProcess(ProcessKind.WITNESS, Site.EAST, "east-" + index, MAIN_WITNESS_GROUP));
            processes.add(createProcess(ProcessKind.WITNESS, Site.WEST, "west-" + index, SPARE_WITNESS_GROUP));
        }
        return new Topology(
                CLUSTER_ID, Collections.nCopies(shardCount, MAIN_WITNESS_GROUP), processes, manualSignOff, settings);
    }

    private static ProcessSpec createProcess(ProcessKind kind, Site site, String suffix, String witnessGroup) {
        String name = kind.name().toLowerCase(Locale.ROOT) + "-" + suffix;
        return new ProcessSpec(name, kind, site.getName(), ProcessSpec.NO_SHARD, witnessGroup);
    }

    @Override
    public String toString() {
        return "shardCount=%d oneRegionWitnesses=%b manualSignOff=%b maxBlockingMs=%d %s bankPageSize=%d %s"
                .formatted(
                        shardCount,
                        oneRegionWitnesses,
                        manualSignOff,
                        maxBlockingMs,
                        bankLimits,
                        bankPageSize,
                        settings);
    }
}
