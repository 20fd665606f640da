package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.Table;
import dev.payoutdb.cli.support.Tasks;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.model.ReceiptStatus;
import dev.payoutdb.client.model.UnexplainedReceipt;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Reviews the receipts at the bank that no batch explains. */
@Command(
        name = "receipts",
        description = "Review the bank's receipts that this cluster did not cause, and those that its log lacks.",
        subcommands = {
            ReceiptsCommand.ListCommand.class,
            ReceiptsCommand.AcceptCommand.class,
            ReceiptsCommand.DeclareOtherSystemsCommand.class
        })
public final class ReceiptsCommand {
    private static final int THREAD_COUNT = 16;

    private ReceiptsCommand() {}

    private static List<ReceiptStatus> readStatuses(OperatorClient operator) throws IOException, InterruptedException {
        return Tasks.runAll(operator.listShards(), THREAD_COUNT, shard -> operator.getReceiptStatus(shard.shard()));
    }

    private static long countUnexplained(List<ReceiptStatus> statuses) {
        return statuses.stream().mapToLong(ReceiptStatus::unexplainedCount).sum();
    }

    @Command(
            name = "list",
            description = "List the first 100 unexplained receipts, or with --json all, one on each line.")
    static final class ListCommand extends OperatorCommand {
        private static final int MAX_TABLE_ROWS = 100;

        @Option(names = "--include-accepted", description = "Also list those that an operator has accepted.")
        boolean includeAccepted;

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal)
                throws IOException, InterruptedException {
            MissingShards missing = new MissingShards();
            Stream<UnexplainedReceipt> receipts =
                    missing.streamAvailable(operator.listUnexplainedReceipts(includeAccepted));
            if (json) {
                receipts.takeWhile(_ -> !terminal.isOutputClosed()).forEach(terminal::printJson);
                return missing.reportShards(terminal, "receipts", ExitCodes.OK);
            }
            Table table = new Table("FOUND", "KIND", "KEY", "ACCOUNT", ">AMOUNT", "RESULT", "RECEIPT");
            receipts.limit(MAX_TABLE_ROWS)
                    .forEach(receipt -> table.addRow(
                            Text.formatTime(receipt.foundAt()),
                            receipt.kind(),
                            receipt.idempotencyKey(),
                            receipt.accountId(),
                            formatAmount(receipt),
                            receipt.result() == null ? receipt.invalidReason() : receipt.result(),
                            receipt.receiptId()));
            terminal.printTable(table);
            if (!missing.getShards().isEmpty()) {
                return missing.reportShards(terminal, "receipts", ExitCodes.OK);
            }
            List<ReceiptStatus> statuses = readStatuses(operator);
            terminal.printLine("Unexplained receipts to accept: " + Text.formatCount(countUnexplained(statuses)));
            statuses.stream()
                    .flatMap(status -> status.otherSystemKeyPrefixes().stream())
                    .distinct()
                    .forEach(prefix -> terminal.printLine("Another system uses the key prefix '" + prefix + "'."));
            return ExitCodes.OK;
        }

        private static @Nullable String formatAmount(UnexplainedReceipt receipt) {
            return receipt.amountMinor() == null || receipt.currency() == null
                    ? null
                    : Text.formatAmount(receipt.amountMinor(), receipt.currency()) + " " + receipt.currency();
        }
    }

    @Command(
            name = "accept",
            description =
                    "End the alarm for the unexplained receipts found so far. Their keys stay unsendable. Asks first.")
    static final class AcceptCommand extends OperatorCommand {
        @Mixin
        ReasonOption reason;

        @Mixin
        ConfirmationOption confirmation;

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal)
                throws IOException, InterruptedException {
            List<ReceiptStatus> statuses = readStatuses(operator).stream()
                    .filter(status -> status.unexplainedCount() > 0)
                    .toList();
            if (statuses.isEmpty()) {
                terminal.printNote("No unexplained receipt is left to accept.");
            } else {
                terminal.confirm(
                        confirmation.isConfirmed,
                        "You state that you know the cause of %s unexplained or missing receipts."
                                .formatted(Text.formatCount(countUnexplained(statuses))),
                        "yes");
            }
            return BulkAction.run(
                    terminal,
                    json,
                    statuses,
                    status -> "shard " + status.shard(),
                    status -> operator.acceptReceipts(status.shard(), status.lastSequence(), reason.text),
                    status -> "accepted, %s left".formatted(Text.formatCount(status.unexplainedCount())));
        }
    }

    @Command(
            name = "declare-other-systems",
            description = {
                "Name the key prefixes of all other systems that pay through the same bank account.",
                "Their receipts raise no alarm and start no restore. Their keys stay unsendable."
            })
    static final class DeclareOtherSystemsCommand extends OperatorCommand {
        @Option(
                names = "--key-prefix",
                paramLabel = "TEXT",
                description = "Repeat it for each prefix. '' matches every key.")
        List<String> keyPrefixes = new ArrayList<>();

        @Option(names = "--none", description = "State that no other system pays any more.")
        boolean none;

        @Mixin
        ReasonOption reason;

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal)
                throws IOException, InterruptedException {
            checkUsage(none == keyPrefixes.isEmpty(), "Give either --key-prefix or --none");
            return BulkAction.run(
                    terminal,
                    json,
                    operator.listShards(),
                    shard -> "shard " + shard.shard(),
                    shard -> operator.declareOtherSystems(shard.shard(), keyPrefixes, reason.text),
                    status -> "other systems use the key prefixes " + Text.formatJson(status.otherSystemKeyPrefixes()));
        }
    }
}
