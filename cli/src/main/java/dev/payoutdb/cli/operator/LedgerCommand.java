package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.Table;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.Listing;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.model.GapLedger;
import dev.payoutdb.client.model.GapStatus;
import dev.payoutdb.client.model.PayRunCount;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.client.model.Total;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Reads, exports and signs off gap ledgers, singly or for a whole incident. */
@Command(
        name = "ledger",
        description = "List, show, export and sign off gap ledgers.",
        subcommands = {
            LedgerCommand.ListCommand.class,
            LedgerCommand.ShowCommand.class,
            LedgerCommand.ExportCommand.class,
            LedgerCommand.PayRunsCommand.class,
            LedgerCommand.SignOffCommand.class,
            LedgerCommand.SettleContradictionsCommand.class,
            LedgerCommand.ConfirmFenceCommand.class,
            WaiveBankCommand.class,
            SalvageCommand.class
        })
public final class LedgerCommand {
    private static final Pattern LEDGER_ID = Pattern.compile("s\\d+-e\\d+");

    private LedgerCommand() {}

    /** The ledgers of the available shards, oldest first. */
    record LedgerList(List<GapLedger> ledgers, List<Integer> unavailableShards) {
        static LedgerList read(OperatorClient operator, Terminal terminal) {
            MissingShards missing = new MissingShards();
            List<GapLedger> ledgers =
                    missing.streamAvailable(operator.openLedgerListing(null)).toList();
            int _ = missing.reportShards(terminal, "ledgers", ExitCodes.OK);
            return new LedgerList(LatestIncident.sortOldestFirst(ledgers), missing.getShards());
        }

        int getExitCode() {
            return unavailableShards.isEmpty() ? ExitCodes.OK : ExitCodes.UNAVAILABLE;
        }
    }

    /** A command on one ledger or on the ledgers of one incident. */
    abstract static class SelectionCommand extends OperatorCommand {
        @Parameters(
                paramLabel = "ID",
                description = "A ledger's ID, an incident's ID, or 'latest' for the newest incident.")
        String id;

        abstract int runOnLedgers(List<GapLedger> ledgers, OperatorClient operator, Terminal terminal)
                throws IOException, InterruptedException;

        /** Returns whether a partial incident is an error, and not only a warning. */
        boolean needsAllShards() {
            return false;
        }

        boolean isAction() {
            return true;
        }

        /** Returns the ledgers among which {@code latest} is chosen. */
        List<GapLedger> filterLatestCandidates(List<GapLedger> ledgers) {
            return ledgers;
        }

        private String resolveLatest(LatestIncident latest, Terminal terminal) {
            List<String> alternatives =
                    isAction() ? latest.listActionAlternatives() : latest.listClockAlternatives(Instant.now());
            if (!alternatives.isEmpty()) {
                throw new CommandException(
                        ExitCodes.REFUSED,
                        "'latest' may mean %s or %s. Name one of them. See payoutdb ledger list."
                                .formatted(latest.id(), String.join(" or ", alternatives)));
            }
            if (!latest.unordered().isEmpty()) {
                terminal.printNote("'latest' is %s, by the primaries' clocks. Other shards have %s."
                        .formatted(latest.id(), String.join(", ", latest.unordered())));
            }
            return latest.id();
        }

        @Override
        protected final int run(PayoutdbClient client, OperatorClient operator, Terminal terminal)
                throws IOException, InterruptedException {
            if (LEDGER_ID.matcher(id).matches()) {
                return runOnLedgers(List.of(operator.getLedger(id)), operator, terminal);
            }
            LedgerList list = LedgerList.read(operator, terminal);
            if ((needsAllShards() || (isAction() && id.equals("latest")))
                    && !list.unavailableShards().isEmpty()) {
                throw new CommandException(
                        ExitCodes.UNAVAILABLE,
                        "The incident may include unavailable shards. Wait for them, or name single ledgers.");
            }
            if (id.equals("latest") && !list.ledgers().isEmpty()) {
                id = resolveLatest(LatestIncident.find(filterLatestCandidates(list.ledgers())), terminal);
            }
            List<GapLedger> ledgers = list.ledgers().stream()
                    .filter(ledger -> ledger.incidentId().equals(id))
                    .sorted(Comparator.comparingInt(GapLedger::shard))
                    .toList();
            if (ledgers.isEmpty()) {
                throw new CommandException(
                        ExitCodes.NOT_FOUND,
                        "No ledger or incident has the ID %s. See payoutdb ledger list.".formatted(id));
            }
            int exitCode = runOnLedgers(ledgers, operator, terminal);
            return exitCode == ExitCodes.OK ? list.getExitCode() : exitCode;
        }
    }

    static final class EntryFilter {
        @Option(
                names = "--status",
                paramLabel = "S",
                description = "Only entries with this status: ${COMPLETION-CANDIDATES}.")
        @Nullable
        GapStatus status;

        @Option(
                names = "--state",
                paramLabel = "S",
                description = "Only entries in this state: ${COMPLETION-CANDIDATES}.")
        @Nullable
        PayoutState state;

        Listing<Payout> listEntries(OperatorClient operator, GapLedger ledger) {
            return operator.listLedgerEntries(ledger.id(), status, state);
        }

        long countEntries(GapLedger ledger) {
            return ledger.totals().stream()
                    .filter(total ->
                            (status == null || total.status() == status) && (state == null || total.state() == state))
                    .mapToLong(Total::count)
                    .sum();
        }
    }

    @Command(name = "list", description = "List the ledgers, oldest first. Each promotion has one.")
    static final class ListCommand extends OperatorCommand {
        @Option(
                names = "--open",
                description =
                        "Only ledgers that need an operator: not signed off, awaiting a resume, or with unresolved, uncertain or salvaged payouts, contradictions or withheld accounts.")
        boolean onlyOpen;

        @Option(names = "--shard", paramLabel = "N", description = "Only this shard.")
        @Nullable
        Integer shard;

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal)
                throws IOException, InterruptedException {
            LedgerList list = shard == null
                    ? LedgerList.read(operator, terminal)
                    : new LedgerList(operator.listLedgers(shard), List.of());
            List<GapLedger> ledgers = list.ledgers().stream()
                    .filter(ledger -> !onlyOpen || LedgerView.needsOperator(ledger))
                    .toList();
            if (json) {
                terminal.printJson(new LedgerList(ledgers, list.unavailableShards()));
            } else {
                terminal.printTable(LedgerView.createTable(ledgers));
            }
            return list.getExitCode();
        }
    }

    @Command(name = "show", description = "Show totals, blockers, next steps and the first entries.")
    static final class ShowCommand extends SelectionCommand {
        @Mixin
        EntryFilter filter;

        @Option(
                names = "--limit",
                paramLabel = "N",
                defaultValue = "10",
                description = "The most entries to show. Default: ${DEFAULT-VALUE}.")
        int limit;

        record Incident(List<GapLedger> ledgers, List<Total> totals, List<Payout> entries) {}

        @Override
        boolean isAction() {
            return false;
        }

        @Override
        int runOnLedgers(List<GapLedger> ledgers, OperatorClient operator, Terminal terminal) {
            checkUsage(limit >= 0, "--limit must be at least 0");
            List<Payout> entries = ledgers.stream()
                    .filter(ledger -> filter.countEntries(ledger) > 0)
                    .flatMap(ledger -> filter.listEntries(operator, ledger).stream())
                    .limit(limit)
                    .toList();
            if (json) {
                terminal.printJson(new Incident(ledgers, LedgerView.sumTotals(ledgers), entries));
                return ExitCodes.OK;
            }
            LedgerView.printIncident(id, ledgers, terminal);
            if (!entries.isEmpty()) {
                terminal.printLine("");
                terminal.printLine("The first %d of %s entries:"
                        .formatted(
                                entries.size(),
                                Text.formatCount(ledgers.stream()
                                        .mapToLong(filter::countEntries)
                                        .sum())));
                terminal.printTable(PayoutCommand.createTable(entries));
            }
            return ExitCodes.OK;
        }
    }

    @Command(name = "pay-runs", description = "List the pay runs that the incident touched.")
    static final class PayRunsCommand extends SelectionCommand {
        @Override
        boolean isAction() {
            return false;
        }

        @Override
        protected boolean isLongRunning() {
            return true;
        }

        @Override
        int runOnLedgers(List<GapLedger> ledgers, OperatorClient operator, Terminal terminal) {
            List<PayRunCount> runs = operator
                    .listIncidentPayRuns(ledgers.getFirst().incidentId())
                    .stream()
                    .toList();
            if (json) {
                terminal.printJson(Map.of("pay_runs", runs));
            } else {
                Table table = new Table("PAY RUN", ">PAYOUTS IN THE INCIDENT");
                runs.forEach(run -> table.addRow(run.payRunId(), Text.formatCount(run.payoutCount())));
                terminal.printTable(table);
            }
            return ExitCodes.OK;
        }
    }

    @Command(name = "export", description = "Write the entries as CSV or JSON Lines, with totals and a SHA-256 digest.")
    static final class ExportCommand extends SelectionCommand {
        @Mixin
        EntryFilter filter;

        @Mixin
        ExportOptions export;

        @Override
        boolean isAction() {
            return false;
        }

        @Override
        protected boolean isLongRunning() {
            return true;
        }

        @Override
        boolean needsAllShards() {
            return true;
        }

        @Override
        int runOnLedgers(List<GapLedger> ledgers, OperatorClient operator, Terminal terminal)
                throws IOException, InterruptedException {
            export.saveExport(
                    LEDGER_ID.matcher(id).matches()
                            ? operator.exportLedger(id, filter.status, filter.state)
                            : operator.exportIncident(id, filter.status, filter.state),
                    ledgers.stream().mapToLong(filter::countEntries).sum(),
                    terminal,
                    json);
            return ExitCodes.OK;
        }
    }

    @Command(
            name = "sign-off",
            description =
                    "Sign off, so that the shards pay again. Unresolved entries do not block it. After a restore or a forced failover, it pauses the outbox.")
    static final class SignOffCommand extends SelectionCommand {
        @Mixin
        ReasonOption reason;

        @Override
        int runOnLedgers(List<GapLedger> ledgers, OperatorClient operator, Terminal terminal)
                throws IOException, InterruptedException {
            int exitCode = BulkAction.run(
                    terminal,
                    json,
                    ledgers,
                    GapLedger::id,
                    ledger -> operator.signOffLedger(ledger.id(), reason.text),
                    ledger -> "%s, with %s entries"
                            .formatted(LedgerView.describeSignOff(ledger), Text.formatCount(ledger.countEntries())));
            if (exitCode == ExitCodes.OK
                    && ledgers.stream().anyMatch(ledger -> !ledger.complete() && !ledger.signedOff())) {
                terminal.printNote(LedgerView.LOST_ACTIONS_STEP);
            }
            return exitCode;
        }
    }

    @Command(
            name = "settle-contradictions",
            description = "Accept the present contradictions, so that they do not block the sign-off. Asks first.")
    static final class SettleContradictionsCommand extends SelectionCommand {
        @Mixin
        ReasonOption reason;

        @Mixin
        ConfirmationOption confirmation;

        @Option(
                names = "--withhold-key",
                paramLabel = "KEY",
                description =
                        "After a forced failover, never send a payout with this key. Repeat it for all such keys.")
        List<String> withholdKeys = new ArrayList<>();

        @Option(
                names = "--withhold-none",
                description = "State that the invalid receipts concern no payout beyond the keys that they name.")
        boolean withholdsNone;

        @Option(
                names = "--release-account",
                paramLabel = "ID",
                description = "Send the later payouts of this withheld account again. Repeatable.")
        List<String> releaseAccounts = new ArrayList<>();

        /** Any shard may have the payout of a withheld key. */
        @Override
        boolean needsAllShards() {
            return !withholdKeys.isEmpty();
        }

        private @Nullable List<String> getWithholdKeys(GapLedger ledger) {
            return ledger.forced() != null && (withholdsNone || !withholdKeys.isEmpty()) ? withholdKeys : null;
        }

        private List<String> getReleaseAccounts(GapLedger ledger) {
            return releaseAccounts.stream()
                    .filter(LedgerView.getWithheldAccounts(ledger)::contains)
                    .toList();
        }

        private void checkOptions(List<GapLedger> ledgers) {
            checkUsage(!withholdsNone || withholdKeys.isEmpty(), "--withhold-none excludes --withhold-key");
            checkUsage(
                    (!withholdsNone && withholdKeys.isEmpty())
                            || ledgers.stream().anyMatch(ledger -> ledger.forced() != null),
                    "--withhold-key and --withhold-none need the ledger of a forced failover, and %s has none"
                            .formatted(id));
            for (String account : releaseAccounts) {
                checkUsage(
                        ledgers.stream()
                                .anyMatch(ledger -> getReleaseAccounts(ledger).contains(account)),
                        "%s does not withhold the account %s".formatted(id, account));
            }
        }

        @Override
        int runOnLedgers(List<GapLedger> ledgers, OperatorClient operator, Terminal terminal)
                throws IOException, InterruptedException {
            checkOptions(ledgers);
            List<GapLedger> targets = ledgers.stream()
                    .filter(ledger -> ledger.contradictionCount() > ledger.settledContradictionCount()
                            || getWithholdKeys(ledger) != null
                            || !getReleaseAccounts(ledger).isEmpty())
                    .toList();
            long count = targets.stream()
                    .mapToLong(ledger -> ledger.contradictionCount() - ledger.settledContradictionCount())
                    .sum();
            if (targets.isEmpty()) {
                terminal.printNote(id + " has no unsettled contradictions.");
            } else {
                terminal.confirm(
                        confirmation.isConfirmed,
                        "This accepts %d contradictions, which payoutdb ledger show %s lists, withholds %d keys and releases %d accounts."
                                .formatted(count, id, withholdKeys.size(), releaseAccounts.size()),
                        "yes");
            }
            return BulkAction.run(
                    terminal,
                    json,
                    targets,
                    GapLedger::id,
                    ledger -> operator.settleContradictions(
                            ledger.id(),
                            ledger.contradictionCount(),
                            reason.text,
                            getWithholdKeys(ledger),
                            getReleaseAccounts(ledger)),
                    ledger -> "%d of %d contradictions are settled"
                            .formatted(ledger.settledContradictionCount(), ledger.contradictionCount()));
        }
    }

    @Command(
            name = "confirm-fence",
            description = "After a forced failover, state that the old gateways can pay nothing more. Asks first.")
    static final class ConfirmFenceCommand extends SelectionCommand {
        @Mixin
        ReasonOption reason;

        @Mixin
        ConfirmationOption confirmation;

        @Override
        int runOnLedgers(List<GapLedger> ledgers, OperatorClient operator, Terminal terminal)
                throws IOException, InterruptedException {
            terminal.printNote(
                    "You state that the old gateways are stopped or their bank credentials revoked (with ACH files, those of the archive), and that the bank holds no unprocessed request of theirs.");
            ledgers.stream()
                    .flatMap(ledger -> ledger.signOffBlockers().stream())
                    .filter(blocker -> blocker.contains("provider.retired"))
                    .distinct()
                    .forEach(terminal::printNote);
            terminal.confirm(confirmation.isConfirmed, "A false statement can cause a double payment.", "yes");
            return BulkAction.run(
                    terminal,
                    json,
                    ledgers,
                    GapLedger::id,
                    ledger -> operator.confirmFence(ledger.id(), reason.text),
                    _ -> "fence confirmed");
        }
    }
}
