package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.Table;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.PayoutdbException;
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

    @Override
    protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) throws InterruptedException {
        checkUsage(intervalSeconds >= 1, "--interval must be at least 1");
        if (!watch) {
            StatusReport report = StatusReport.create(operator.listShards());
            printReport(report, terminal);
            return report.problems().isEmpty() ? ExitCodes.OK : ExitCodes.ATTENTION;
        }
        while (!terminal.isOutputClosed()) {
            StatusReport report;
            try {
                report = StatusReport.create(operator.listShards());
            } catch (PayoutdbException.UnavailableException error) {
                report = new StatusReport(List.of("No router answers: " + error.getMessage()), List.of(), List.of());
            }
            if (!json) {
                if (Terminal.isInteractive()) {
                    terminal.clearScreen();
                }
                terminal.printLine(Text.formatTime(Instant.now()));
            }
            printReport(report, terminal);
            Thread.sleep(Duration.ofSeconds(intervalSeconds));
        }
        return ExitCodes.OK;
    }

    private void printReport(StatusReport report, Terminal terminal) {
        if (json) {
            terminal.printJson(report);
            return;
        }
        report.problems().forEach(problem -> terminal.printLine("PROBLEM  " + problem));
        report.warnings().forEach(warning -> terminal.printLine("WARNING  " + warning));
        if (report.problems().isEmpty()) {
            terminal.printLine("OK       Every shard is serving and paying.");
        }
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
        for (Shard shard : report.shards()) {
            shards.addRow(
                    shard.shard(),
                    shard.state() + (Boolean.TRUE.equals(shard.outboxPaused()) ? ", paused" : ""),
                    shard.epoch(),
                    describeNode(shard, shard.primary()),
                    describeNode(shard, shard.standby()),
                    Text.formatCount(StatusReport.getStandbyLagMs(shard)),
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
