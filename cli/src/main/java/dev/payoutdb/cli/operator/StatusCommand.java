package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.Table;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.model.Health;
import dev.payoutdb.client.model.Shard;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shows what needs attention, and then every shard. */
@Command(
        name = "status",
        description = "Show what needs attention, and every shard. Exits with 4 if there is a problem.")
public final class StatusCommand extends OperatorCommand {
    @Option(
            names = {"-w", "--watch"},
            description = "Refresh until interrupted.")
    private boolean watch;

    @Option(
            names = "--interval",
            paramLabel = "S",
            defaultValue = "1",
            description = "Seconds between refreshes. Default: ${DEFAULT-VALUE}.")
    private int intervalSeconds;

    @Option(names = "--nodes", description = "List every node too.")
    private boolean showNodes;

    @Option(names = "--processes", description = "List every process and its version too.")
    private boolean showProcesses;

    @Option(names = "--strict", description = "Exit with 4 for a warning too.")
    private boolean strict;

    @Override
    protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) throws InterruptedException {
        checkUsage(intervalSeconds >= 1, "--interval must be at least 1");
        if (!watch) {
            Health health = operator.getHealth();
            printHealth(health, terminal);
            boolean acceptable =
                    health.status().equals("ok") || (health.status().equals("warning") && !strict);
            return acceptable ? ExitCodes.OK : ExitCodes.ATTENTION;
        }
        while (!terminal.isOutputClosed()) {
            Health health = readHealthOrFailure(operator);
            if (!json) {
                if (Terminal.isInteractive()) {
                    terminal.clearScreen();
                }
                terminal.printLine(Text.formatTime(Instant.now()));
            }
            printHealth(health, terminal);
            Thread.sleep(Duration.ofSeconds(intervalSeconds));
        }
        return ExitCodes.OK;
    }

    private static Health readHealthOrFailure(OperatorClient operator) {
        try {
            return operator.getHealth();
        } catch (PayoutdbException.UnavailableException error) {
            Health.Condition failure = new Health.Condition(
                    "no_router", "critical", List.of(), "No router answers", String.valueOf(error.getMessage()), "");
            return new Health(
                    "critical",
                    "",
                    List.of(failure),
                    new Health.Owed(null, "Unknown.", List.of(), List.of()),
                    List.of(),
                    List.of());
        }
    }

    private void printHealth(Health health, Terminal terminal) {
        StatusReport report = StatusReport.create(health);
        if (json) {
            terminal.printJson(report);
            return;
        }
        report.problems().forEach(problem -> terminal.printLine("PROBLEM  " + problem));
        report.warnings().forEach(warning -> terminal.printLine("WARNING  " + warning));
        if (health.status().equals("ok")) {
            terminal.printLine("OK       Every shard is serving and paying.");
        }
        report.notes().forEach(note -> terminal.printLine("NOTE     " + note));
        terminal.printLine("OWED     " + health.owed().summary());
        printShards(health.shards(), terminal);
        if (showProcesses) {
            Table processes = new Table("PROCESS", "KIND", "SITE", "VERSION");
            health.processes()
                    .forEach(process -> processes.addRow(
                            process.name(),
                            process.kind(),
                            process.site(),
                            process.reachable() ? process.version() : "unreachable"));
            terminal.printLine("");
            terminal.printTable(processes);
        }
    }

    private void printShards(List<Shard> shardList, Terminal terminal) {
        Table shards = new Table(
                ">SHARD",
                "STATE",
                ">EPOCH",
                "PRIMARY",
                "STANDBY",
                ">LAG MS",
                ">AT RISK",
                ">PAYOUTS",
                ">PENDING",
                ">UNCERTAIN",
                ">UNRESOLVED");
        Table nodes = new Table(">SHARD", "NODE", "SITE", "ROLE", ">EPOCH", ">POSITION", ">STALENESS MS");
        for (Shard shard : shardList) {
            shards.addRow(
                    shard.shard(),
                    shard.state() + (Boolean.TRUE.equals(shard.outboxPaused()) ? ", paused" : ""),
                    shard.epoch(),
                    describeNode(shard, shard.primary()),
                    describeNode(shard, shard.standby()),
                    Text.formatCount(shard.findNode(shard.standby())
                            .map(Shard.Node::stalenessMs)
                            .orElse(null)),
                    Text.formatCount(shard.payoutsAtRisk()),
                    Text.formatCount(shard.payoutCount()),
                    Text.formatCount(shard.pendingCount()),
                    Text.formatCount(shard.uncertainCount()),
                    Text.formatCount(shard.unresolvedCount()));
            shard.nodes()
                    .forEach(node -> nodes.addRow(
                            shard.shard(),
                            node.name(),
                            node.site(),
                            node.candidate() ? "candidate" : node.role(),
                            node.epoch(),
                            Text.formatCount(node.appliedPosition()),
                            Text.formatCount(node.stalenessMs())));
        }
        terminal.printLine("");
        terminal.printTable(shards);
        if (showNodes) {
            terminal.printLine("");
            terminal.printTable(nodes);
        }
    }

    static String describeNode(Shard shard, @Nullable String name) {
        return shard.findNode(name)
                .map(node -> node.name() + " (" + node.site() + ")")
                .orElse("-");
    }
}
