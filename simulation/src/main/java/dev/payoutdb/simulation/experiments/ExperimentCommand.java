package dev.payoutdb.simulation.experiments;

import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

@Command(
        name = "experiment",
        description = "Measure a trade-off in virtual time. Distributions are printed as median/p99/maximum.",
        subcommands = {
            WitnessPlacementExperiment.class,
            ClaimOverlapExperiment.class,
            RemoteWriteExperiment.class,
            ReplayExperiment.class,
            SendTimingExperiment.class,
            FailureTimeoutExperiment.class,
            SlowPrimaryExperiment.class,
            ShardCountExperiment.class,
            ClaimRebuildExperiment.class
        },
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        scope = ScopeType.INHERIT)
public final class ExperimentCommand {}
