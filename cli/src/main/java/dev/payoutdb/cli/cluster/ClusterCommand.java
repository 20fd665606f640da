package dev.payoutdb.cli.cluster;

import picocli.CommandLine.Command;

/** Groups the commands of the local cluster. */
@Command(
        name = "cluster",
        description = "Starts, stops and breaks a whole deployment on this machine.",
        subcommands = {UpCommand.class, DownCommand.class, FaultCommand.class})
public final class ClusterCommand {}
