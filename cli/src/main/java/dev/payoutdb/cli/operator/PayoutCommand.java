package dev.payoutdb.cli.operator;

import static java.util.Objects.requireNonNullElse;

import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.Table;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.Session;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Finds payouts by key or account. */
@Command(name = "payout", description = "Show payouts by key, or the newest of an account, with their ledger evidence.")
public final class PayoutCommand extends OperatorCommand {
    @Parameters(paramLabel = "KEY", description = "Idempotency keys.")
    private List<String> keys = new ArrayList<>();

    @Option(names = "--account", paramLabel = "ID", description = "Show this account's payouts instead.")
    private @Nullable String accountId;

    @Option(
            names = "--limit",
            paramLabel = "N",
            defaultValue = "100",
            description = "The most payouts of an account to show. Default: ${DEFAULT-VALUE}.")
    private int limit;

    @Option(names = "--history", description = "Show the events of one KEY, with their times and actors.")
    private boolean showsHistory;

    @Override
    protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) {
        checkUsage(keys.isEmpty() == (accountId != null), "Give either KEY or --account");
        checkUsage(limit >= 1, "--limit must be at least 1");
        Session session = client.openSession().withMaxStaleness(Duration.ZERO);
        if (showsHistory) {
            checkUsage(keys.size() == 1, "--history takes one KEY");
            printHistory(session.getPayoutHistory(keys.getFirst()), terminal);
            return ExitCodes.OK;
        }
        List<Payout> payouts = new ArrayList<>();
        if (accountId != null) {
            session.listAccountPayouts(accountId).stream().limit(limit).forEach(payouts::add);
        }
        for (String key : keys) {
            session.findPayout(key)
                    .ifPresentOrElse(payouts::add, () -> terminal.printNote("error: No payout has the key " + key));
        }
        if (json) {
            terminal.printJson(Map.of("payouts", payouts));
        } else if (!payouts.isEmpty()) {
            terminal.printTable(createTable(payouts));
        }
        return payouts.size() < keys.size() ? ExitCodes.NOT_FOUND : ExitCodes.OK;
    }

    private void printHistory(List<PayoutEvent> events, Terminal terminal) {
        if (json) {
            terminal.printJson(Map.of("events", events));
            return;
        }
        Table table = new Table("TIME", "EVENT", "ACTOR", "REASON", "DETAIL");
        events.forEach(
                event -> table.addRow(event.time(), event.event(), event.actor(), event.reason(), event.detail()));
        terminal.printTable(table);
    }

    static Table createTable(List<Payout> payouts) {
        Table table = new Table(
                "KEY",
                "ACCOUNT",
                ">AMOUNT",
                "CURRENCY",
                "STATE",
                "RECEIPT",
                ">VERSION",
                "LEDGER",
                "STATUS",
                "FOUND IN",
                "NOTE");
        for (Payout payout : payouts) {
            Payout.Gap gap = payout.gap();
            table.addRow(
                    payout.idempotencyKey(),
                    payout.accountId(),
                    Text.formatAmount(payout.amountMinor(), payout.currency()),
                    payout.currency(),
                    payout.state()
                            + (payout.overdue() ? ", overdue" : "")
                            + (payout.lateReceipt() ? ", late receipt" : ""),
                    payout.receiptId(),
                    payout.version(),
                    gap == null ? null : String.join(",", gap.ledgerIds()),
                    gap == null ? null : gap.status(),
                    gap == null ? null : String.join(",", gap.sources()),
                    describeHistory(payout));
        }
        return table;
    }

    private static @Nullable String describeHistory(Payout payout) {
        List<String> notes = new ArrayList<>();
        Payout.BankReturn bankReturn = payout.bankReturn();
        if (bankReturn != null) {
            notes.add("returned with code " + requireNonNullElse(bankReturn.code(), "unknown"));
        }
        Optional.ofNullable(payout.declineCode()).ifPresent(code -> notes.add("declined with code " + code));
        Optional.ofNullable(payout.traceNumber()).ifPresent(number -> notes.add("trace number " + number));
        Optional.ofNullable(payout.settlementDate()).ifPresent(date -> notes.add("settlement date " + date));
        Stream.ofNullable(payout.changeNotices())
                .flatMap(List::stream)
                .forEach(notice -> notes.add("notification of change %s (%s)"
                        .formatted(
                                requireNonNullElse(notice.code(), "without a code"),
                                requireNonNullElse(notice.correctedData(), "no data"))));
        Optional.ofNullable(payout.rejection())
                .ifPresent(rejection -> notes.add("rejected %s (count=%d, next_attempt_at=%s): %s"
                        .formatted(
                                rejection.alone() ? "alone" : "with other payouts",
                                rejection.count(),
                                requireNonNullElse(rejection.nextAttemptAt(), "none"),
                                rejection.error())));
        Stream.ofNullable(payout.conflictingReceipts())
                .flatMap(List::stream)
                .forEach(receipt -> notes.add("contradicted by receipt %s (%s)"
                        .formatted(
                                receipt.receiptId(),
                                receipt.reversed() ? "reversed" : receipt.declined() ? "declined" : "may be paid")));
        Optional.ofNullable(payout.cancellation()).ifPresent(request -> notes.add("cancelled by " + request.actor()));
        Optional.ofNullable(payout.writeOff()).ifPresent(request -> notes.add("written off by " + request.actor()));
        Optional.ofNullable(payout.replaces()).ifPresent(key -> notes.add("replaces " + key));
        Optional.ofNullable(payout.replacedBy()).ifPresent(key -> notes.add("replaced by " + key));
        return notes.isEmpty() ? null : String.join("; ", notes);
    }
}
