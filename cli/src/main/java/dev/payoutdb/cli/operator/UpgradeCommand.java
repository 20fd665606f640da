package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.Table;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.model.Upgrade;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Shows and finalizes a rolling upgrade. */
@Command(
        name = "upgrade",
        description = "Show the cluster version, or finalize a rolling upgrade.",
        subcommands = {UpgradeCommand.StatusCommand.class, UpgradeCommand.FinalizeCommand.class})
public final class UpgradeCommand {
    private static final String FINALIZING = "finalizing";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(300);
    private static final Duration FINALIZATION_TIMEOUT = Duration.ofSeconds(30);

    private UpgradeCommand() {}

    private static void printUpgrade(Upgrade upgrade, Terminal terminal, boolean json) {
        if (json) {
            terminal.printJson(upgrade);
            return;
        }
        Table table = new Table("PROCESS", "RELEASE", "SUPPORTS", "CLUSTER VERSION");
        upgrade.processes()
                .forEach(process -> table.addRow(
                        process.name(),
                        process.reachable() ? process.release() : "unreachable",
                        Objects.equals(process.oldestVersion(), process.newestVersion())
                                ? process.newestVersion()
                                : process.oldestVersion() + " to " + process.newestVersion(),
                        process.clusterVersion()));
        terminal.printTable(table);
        terminal.printLine("");
        terminal.printLine(describeState(upgrade));
        List<Integer> unconfirmedShards = listUnconfirmedShards(upgrade);
        if (!unconfirmedShards.isEmpty()) {
            terminal.printLine("These shards are unavailable, or do not have the rules of version %d yet: %s"
                    .formatted(upgrade.clusterVersion(), unconfirmedShards));
        }
    }

    private static List<Integer> listUnconfirmedShards(Upgrade upgrade) {
        return upgrade.shards().stream()
                .filter(shard -> !Objects.equals(shard.rulesVersion(), upgrade.clusterVersion()))
                .map(Upgrade.ShardVersion::shard)
                .toList();
    }

    private static String describeState(Upgrade upgrade) {
        String summary = "The cluster version is %d. ".formatted(upgrade.clusterVersion());
        return summary
                + switch (upgrade.state()) {
                    case "installing" -> describeBlockers(upgrade);
                    case "ready_to_finalize" ->
                        "Every process supports version %d. Roll back, or run: payoutdb upgrade finalize"
                                .formatted(upgrade.newestVersion());
                    case FINALIZING ->
                        "It is finalized, and has not reached every process and shard yet. Do not roll back.";
                    default -> "No running process supports a newer one.";
                };
    }

    private static String describeBlockers(Upgrade upgrade) {
        return "Version %d cannot be finalized until these processes run a release that supports it: %s"
                .formatted(upgrade.newestVersion(), String.join(", ", upgrade.blockers()));
    }

    @Command(name = "status", description = "Show each process's release, and the cluster versions that it supports.")
    static final class StatusCommand extends OperatorCommand {
        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) {
            printUpgrade(operator.getUpgrade(), terminal, json);
            return ExitCodes.OK;
        }
    }

    @Command(
            name = "finalize",
            description = "Put the newest cluster version in force. It cannot be undone. Asks first.")
    static final class FinalizeCommand extends OperatorCommand {
        @Mixin
        ReasonOption reason;

        @Mixin
        ConfirmationOption confirmation;

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal)
                throws IOException, InterruptedException {
            Upgrade upgrade = operator.getUpgrade();
            int version = upgrade.newestVersion();
            if (version > upgrade.clusterVersion()) {
                if (!upgrade.blockers().isEmpty()) {
                    throw new CommandException(ExitCodes.REFUSED, describeBlockers(upgrade));
                }
                terminal.confirm(
                        confirmation.isConfirmed,
                        "After the change from cluster version %d to %d, the earlier release can no longer start."
                                .formatted(upgrade.clusterVersion(), version),
                        "yes");
            }
            upgrade = operator.finalizeUpgrade(version, reason.text);
            long deadlineNanos = System.nanoTime() + FINALIZATION_TIMEOUT.toNanos();
            while (upgrade.state().equals(FINALIZING) && System.nanoTime() - deadlineNanos < 0) {
                Thread.sleep(POLL_INTERVAL);
                upgrade = operator.getUpgrade();
            }
            printUpgrade(upgrade, terminal, json);
            boolean isComplete = !upgrade.state().equals(FINALIZING)
                    && upgrade.blockers().isEmpty()
                    && listUnconfirmedShards(upgrade).isEmpty();
            return isComplete ? ExitCodes.OK : ExitCodes.ATTENTION;
        }
    }
}
