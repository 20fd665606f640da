package dev.payoutdb.simulation.scenarios;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;

/** The base of the scripted tests in which the witness in the primary's site may have the last copy of a body. */
abstract class EvidenceOnlyScenario extends Scenario {
    @Override
    void start(long seed, ClusterConfig config) {
        super.start(seed, config.set(Setting.REMOTE_BODIES_ENABLED, 0));
    }
}
