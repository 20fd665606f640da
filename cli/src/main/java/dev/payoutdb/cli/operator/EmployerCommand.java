package dev.payoutdb.cli.operator;

import com.google.common.base.Strings;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.Table;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.EmployerClient;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.model.Employer;
import dev.payoutdb.client.model.EmployerSettings;
import java.util.List;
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
        Table table = new Table("EMPLOYER", "NAME", "UPDATED BY");
        employers.forEach(employer -> table.addRow(
                employer.employer(),
                Strings.nullToEmpty(employer.displayName()),
                Strings.nullToEmpty(employer.updatedBy())));
        return table;
    }

    abstract static class ChangeCommand extends OperatorCommand {
        @Parameters(paramLabel = "ID", description = "1 to 15 lower-case letters, digits or hyphens. It is permanent.")
        String employerId;

        @Option(names = "--name", paramLabel = "TEXT", description = "The employer's name for people.")
        private @Nullable String displayName;

        /** Returns {@code settings} with the given options. */
        final EmployerSettings applyOptions(EmployerSettings settings) {
            return displayName == null ? settings : settings.withDisplayName(Strings.emptyToNull(displayName));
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
