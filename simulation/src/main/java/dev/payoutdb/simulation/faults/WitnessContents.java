package dev.payoutdb.simulation.faults;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.SeededRandom;
import java.util.List;
import java.util.Locale;

/** What the witnesses outside the primary's site receive during one run. */
public enum WitnessContents {
    WHOLE_RECORDS,
    EVIDENCE_ONLY,
    /** The setting changes at random times, so that logs hold both kinds of chunk. */
    MIXED;

    private static final long MAX_SWITCH_INTERVAL_MS = 8_000;

    /** Draws the contents, and sets their initial value in {@code config}. */
    public static WitnessContents drawContents(SeededRandom random, ClusterConfig config) {
        WitnessContents contents =
                random.drawElement(List.of(WHOLE_RECORDS, WHOLE_RECORDS, EVIDENCE_ONLY, EVIDENCE_ONLY, MIXED));
        config.set(Setting.REMOTE_BODIES_ENABLED, contents == WHOLE_RECORDS ? 1 : 0);
        return contents;
    }

    /** Applies these contents to {@code cluster}, which was created from {@code config}, until the run ends. */
    public void applyTo(SimulatedCluster cluster, ClusterConfig config) {
        cluster.getWorld()
                .trace()
                .countPath("contents." + name().toLowerCase(Locale.ROOT).replace('_', '-'));
        if (this == MIXED) {
            scheduleSwitch(cluster, config, cluster.getWorld().random().split(), 1);
        }
    }

    private static void scheduleSwitch(SimulatedCluster cluster, ClusterConfig config, SeededRandom random, int value) {
        cluster.getWorld().scheduler().schedule(random.drawLogUniform(20, MAX_SWITCH_INTERVAL_MS), () -> {
            cluster.reloadTopology(config.set(Setting.REMOTE_BODIES_ENABLED, value));
            scheduleSwitch(cluster, config, random, 1 - value);
        });
    }
}
