package dev.payoutdb.cli.deployment;

import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.process.ServerProcess;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one process of a topology in the foreground. */
@Command(footer = "%nIt logs JSON lines to standard output, and stops in order on SIGTERM.")
public abstract class ProcessCommand implements Callable<Integer> {
    private final ProcessKind kind;

    @Mixin
    private TopologyOption topology;

    @Option(names = "--name", required = true, paramLabel = "NAME", description = "The process's name in the topology.")
    private String name;

    @Option(
            names = "--data-directory",
            paramLabel = "DIRECTORY",
            description = "Where it keeps its data. A router needs none.")
    private @Nullable Path dataDirectory;

    private ProcessCommand(ProcessKind kind) {
        this.kind = kind;
    }

    @Override
    public Integer call() throws InterruptedException {
        ServerProcess.run(topology.getPath(), name, dataDirectory, kind);
        return 0;
    }

    @Command(name = "node", description = "Run a node: one copy of one shard.")
    public static final class NodeCommand extends ProcessCommand {
        public NodeCommand() {
            super(ProcessKind.NODE);
        }
    }

    @Command(name = "witness", description = "Run a witness, which keeps the evidence of recent commits.")
    public static final class WitnessCommand extends ProcessCommand {
        public WitnessCommand() {
            super(ProcessKind.WITNESS);
        }
    }

    @Command(name = "gateway", description = "Run a gateway, which sends payouts to the bank.")
    public static final class GatewayCommand extends ProcessCommand {
        public GatewayCommand() {
            super(ProcessKind.GATEWAY);
        }
    }

    @Command(name = "router", description = "Run a router, which serves the HTTP API.")
    public static final class RouterCommand extends ProcessCommand {
        public RouterCommand() {
            super(ProcessKind.ROUTER);
        }
    }

    @Command(name = "coordinator", description = "Run a coordinator, which embeds one ZooKeeper member.")
    public static final class CoordinatorCommand extends ProcessCommand {
        public CoordinatorCommand() {
            super(ProcessKind.COORDINATOR);
        }
    }
}
