package dev.payoutdb.cli.operator;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.HoldTexts;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.Table;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.EmployerClient;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.model.ControlTotal;
import dev.payoutdb.client.model.Employer;
import dev.payoutdb.client.model.EmployerSettings;
import dev.payoutdb.core.payout.PayoutValidator;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Manages the employers. */
@Command(
        name = "employer",
        description = "Add, update or list the employers. Each has its own keys, accounts and pay runs.",
        subcommands = {
            EmployerCommand.AddCommand.class,
            EmployerCommand.UpdateCommand.class,
            EmployerCommand.ListCommand.class
        })
public final class EmployerCommand {
    private EmployerCommand() {}

    private static Table createTable(List<Employer> employers) {
        Table table =
                new Table("EMPLOYER", "NAME", "TIME ZONE", "CALENDAR", "CLOSED DAYS", "APPROVAL ABOVE", "UPDATED BY");
        employers.forEach(employer -> table.addRow(
                employer.employer(),
                Strings.nullToEmpty(employer.displayName()),
                employer.timeZone(),
                employer.bankingCalendar(),
                employer.closedDayPolicy(),
                formatThresholds(employer.approvalThresholds()),
                Strings.nullToEmpty(employer.updatedBy())));
        return table;
    }

    private static String formatThresholds(@Nullable List<ControlTotal.Amount> thresholds) {
        return thresholds == null ? "none" : thresholds.isEmpty() ? "0" : HoldTexts.formatAmounts(thresholds);
    }

    abstract static class ChangeCommand extends OperatorCommand {
        @Parameters(paramLabel = "ID", description = "1 to 15 lower-case letters, digits or hyphens. It is permanent.")
        String employerId;

        @Option(names = "--name", paramLabel = "TEXT", description = "The employer's name for people.")
        private @Nullable String displayName;

        @Option(
                names = "--time-zone",
                paramLabel = "ZONE",
                description = "The IANA zone of its pay dates and local times. Default: UTC.")
        private @Nullable String timeZone;

        @Option(
                names = "--banking-calendar",
                paramLabel = "ID",
                description =
                        "The days on which its banks are closed, such as EUTA or GBLO. Default: NYFD, the Federal Reserve's.")
        private @Nullable String bankingCalendar;

        @Option(
                names = "--closed-day",
                paramLabel = "POLICY",
                description = "What happens to a pay date on such a day: ${COMPLETION-CANDIDATES}. Default: refuse.")
        private EmployerSettings.@Nullable ClosedDayPolicy closedDayPolicy;

        @Option(
                names = "--approval-threshold",
                paramLabel = "CUR=AMOUNT|none",
                description =
                        "What it may pay in 24 hours without an approval, in major units. Repeat it for each currency, because any other has 0. Required by add.")
        List<String> thresholds = new ArrayList<>();

        private ControlTotal.Amount parseThreshold(String text) {
            List<String> parts = Splitter.on('=').limit(2).splitToList(text);
            checkUsage(
                    text.matches("[A-Z]{3}=\\d{1,13}(\\.\\d+)?"),
                    "--approval-threshold must be none, or a currency and an amount, as in USD=50000");
            BigDecimal amountMinor =
                    new BigDecimal(parts.getLast()).movePointRight(PayoutValidator.getFractionDigits(parts.getFirst()));
            checkUsage(
                    amountMinor.scale() <= 0,
                    "--approval-threshold %s has more decimals than its currency".formatted(text));
            return new ControlTotal.Amount(parts.getFirst(), amountMinor.longValueExact());
        }

        /** Returns {@code settings} with the given options. */
        final EmployerSettings applyOptions(EmployerSettings settings) {
            EmployerSettings changed = (displayName == null
                            ? settings
                            : settings.withDisplayName(Strings.emptyToNull(displayName)))
                    .withCalendar(
                            Objects.requireNonNullElse(timeZone, settings.timeZone()),
                            Objects.requireNonNullElse(bankingCalendar, settings.bankingCalendar()),
                            Objects.requireNonNullElse(closedDayPolicy, settings.closedDayPolicy()));
            return thresholds.isEmpty()
                    ? changed
                    : changed.withApprovalThresholds(
                            thresholds.equals(List.of("none"))
                                    ? null
                                    : thresholds.stream()
                                            .map(this::parseThreshold)
                                            .toList());
        }

        abstract Employer changeEmployer(EmployerClient employers);

        @Override
        protected final int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) {
            Employer changed = changeEmployer(client.createEmployerClient());
            if (json) {
                terminal.printJson(changed);
            } else {
                terminal.printTable(createTable(List.of(changed)));
            }
            return ExitCodes.OK;
        }
    }

    @Command(name = "add", description = "Add an employer. It is safe to repeat.")
    static final class AddCommand extends ChangeCommand {
        @Override
        Employer changeEmployer(EmployerClient employers) {
            checkUsage(
                    !thresholds.isEmpty(),
                    "--approval-threshold is required. Give an amount, as in USD=50000, or none.");
            return employers.addEmployer(employerId, applyOptions(EmployerSettings.DEFAULTS));
        }
    }

    @Command(name = "update", description = "Change the given settings of an employer, and keep the others.")
    static final class UpdateCommand extends ChangeCommand {
        @Override
        Employer changeEmployer(EmployerClient employers) {
            Employer stored = employers.getEmployer(employerId);
            return employers.updateEmployer(employerId, stored.version(), applyOptions(stored.getSettings()));
        }
    }

    @Command(name = "list", description = "List the employers that were added, in the order of their IDs.")
    static final class ListCommand extends OperatorCommand {
        @Option(
                names = "--limit",
                paramLabel = "N",
                defaultValue = "100",
                description = "The most employers to show. Default: ${DEFAULT-VALUE}.")
        private int limit;

        record EmployerList(List<Employer> employers, boolean truncated, List<Integer> unavailableShards) {}

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) {
            checkUsage(limit >= 1, "--limit must be at least 1");
            MissingShards missing = new MissingShards();
            List<Employer> found = missing.streamAvailable(
                            client.createEmployerClient().listEmployers())
                    .limit(limit + 1L)
                    .toList();
            List<Employer> shown = found.subList(0, Math.min(limit, found.size()));
            if (json) {
                terminal.printJson(new EmployerList(shown, found.size() > limit, missing.getShards()));
            } else if (found.isEmpty()) {
                terminal.printLine("No employer was added, so all payouts are of the employer default.");
            } else {
                terminal.printTable(createTable(shown));
                if (found.size() > limit) {
                    terminal.printLine("There are more. Raise --limit.");
                }
            }
            return missing.reportShards(terminal, "employers", ExitCodes.OK);
        }
    }
}
