package dev.payoutdb.cli.cluster;

import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

@Command(name = "down", description = "Stops every process in order. 'up' on the same directory resumes with its data.")
final class DownCommand implements Runnable {
    @Spec
    private CommandSpec command;

    @Mixin
    private ClusterDirectoryOption cluster;

    @Override
    public void run() {
        cluster.attachCluster().down();
        command.commandLine().getOut().println("The cluster is down. Its data stays in " + cluster.directory);
    }
}
