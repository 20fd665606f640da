package dev.payoutdb.simulation.experiments;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "failure-timeout", description = "Pause a primary, and count the failovers at each failure timeout.")
public final class FailureTimeoutExperiment implements Runnable {
    /** Lets the damping that follows a switchover expire. */
    private static final long DAMPING_EXPIRY_MS = 31_000;

    private static final long OBSERVATION_MS = 1_500;
    private static final int MAX_PAUSES_PER_CLUSTER = 25;

    enum Layout {
        EAST,
        WEST,
        /** Every heartbeat then crosses between the regions. */
        EAST_WITHOUT_THIRD_SITE,
        WEST_WITHOUT_THIRD_SITE
    }

    @Option(names = "--timeouts", split = ",", description = "The values of failure_timeout_ms.")
    List<Long> timeoutsMs = List.of(600L, 800L, 1_000L, 1_200L, 1_400L, 1_600L, 1_800L, 2_000L);

    @Option(names = "--pauses", split = ",", description = "The lengths of the pauses in ms.")
    List<Long> pausesMs = List.of(200L, 400L, 600L, 800L, 999L, 1_200L, 1_500L, 2_000L);

    @Option(names = "--layouts", split = ",", description = "The primary's site: ${COMPLETION-CANDIDATES}.")
    List<Layout> layouts = List.of(Layout.EAST, Layout.WEST);

    @Option(names = "--count", description = "The number of pauses of each length.")
    int pauseCount = 20;

    @Option(names = "--whole-site", description = "Pause every process in the primary's site.")
    boolean pausesSite;

    @Override
    public void run() {
        for (Layout layout : layouts) {
            System.out.printf("%s: failovers in %d pauses of %s ms%n", layout, pauseCount, pausesMs);
            for (long timeoutMs : timeoutsMs) {
                List<Integer> counts = pausesMs.stream()
                        .map(pauseMs -> countFailovers(layout, timeoutMs, pauseMs))
                        .toList();
                System.out.printf("timeout_ms=%d %s%n", timeoutMs, counts);
            }
        }
    }

    /** Uses a new cluster after each failover, so that damping hides none. */
    private int countFailovers(Layout layout, long timeoutMs, long pauseMs) {
        int failoverCount = 0;
        int pauseIndex = 0;
        while (pauseIndex < pauseCount) {
            Trial trial = createTrial(layout, timeoutMs, pauseIndex);
            int endIndex = Math.min(pauseCount, pauseIndex + MAX_PAUSES_PER_CLUSTER);
            while (pauseIndex < endIndex) {
                pauseIndex++;
                if (causesFailover(trial, pauseMs)) {
                    failoverCount++;
                    break;
                }
            }
        }
        return failoverCount;
    }

    private static Trial createTrial(Layout layout, long timeoutMs, long seed) {
        Trial trial = new Trial(new ClusterConfig().set(Setting.FAILURE_TIMEOUT_MS, timeoutMs), seed);
        if (layout == Layout.WEST || layout == Layout.WEST_WITHOUT_THIRD_SITE) {
            trial.switchToWest();
            trial.cluster.runFor(DAMPING_EXPIRY_MS);
        }
        if (layout == Layout.EAST_WITHOUT_THIRD_SITE || layout == Layout.WEST_WITHOUT_THIRD_SITE) {
            trial.cluster.getMachines(Site.CENTRAL).forEach(Machine::destroy);
            trial.cluster.runFor(5_000);
        }
        trial.startLoad(trial.cluster.getPrimary(0).getSite(), 30);
        return trial;
    }

    private boolean causesFailover(Trial trial, long pauseMs) {
        SimulatedCluster cluster = trial.cluster;
        long epoch = cluster.getModel(0).getEpoch();
        Machine primary = cluster.getPrimary(0);
        List<Machine> paused = pausesSite ? cluster.getMachines(primary.getSite()) : List.of(primary);
        cluster.runFor(trial.random.nextLong(200, 400));
        paused.forEach(machine -> machine.getLoop().setPaused(true));
        cluster.runFor(pauseMs);
        paused.forEach(machine -> machine.getLoop().setPaused(false));
        cluster.runFor(OBSERVATION_MS);
        return cluster.getModel(0).getEpoch() > epoch;
    }
}
