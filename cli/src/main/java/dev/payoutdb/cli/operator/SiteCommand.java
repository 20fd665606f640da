package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.Table;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.model.Site;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Lists sites, and declares them lost or restored. */
@Command(
        name = "site",
        description = "List the sites, or declare one lost or restored.",
        subcommands = {
            SiteCommand.ListCommand.class,
            SiteCommand.DeclareLostCommand.class,
            SiteCommand.RestoreCommand.class
        })
public final class SiteCommand {
    private SiteCommand() {}

    private static int printSites(List<Site> sites, Terminal terminal, boolean json) {
        if (json) {
            terminal.printJson(Map.of("sites", sites));
        } else {
            Table table = new Table("SITE", "DECLARED LOST", "BY");
            sites.forEach(site -> table.addRow(
                    site.site(), site.lost() ? "yes" : "no", LedgerView.describeAttribution(site.declaredBy())));
            terminal.printTable(table);
        }
        return ExitCodes.OK;
    }

    @Command(name = "list", description = "List the sites.")
    static final class ListCommand extends OperatorCommand {
        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) {
            return printSites(operator.listSites(), terminal, json);
        }
    }

    @Command(
            name = "declare-lost",
            description =
                    "Let the witnesses discard evidence that only this site lacks, and start without it. Asks first.")
    static final class DeclareLostCommand extends OperatorCommand {
        @Parameters(paramLabel = "SITE")
        String site;

        @Mixin
        ReasonOption reason;

        @Mixin
        ConfirmationOption confirmation;

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) throws IOException {
            long startedAtNanos = getStartedAtNanos();
            terminal.confirm(
                    confirmation.isConfirmed,
                    "Until %s is restored, the remaining sites hold the only copy of new payouts.".formatted(site),
                    "yes");
            return printSites(List.of(operator.declareSiteLost(site, reason.text, startedAtNanos)), terminal, json);
        }
    }

    @Command(name = "restore", description = "Withdraw the declaration that a site is lost.")
    static final class RestoreCommand extends OperatorCommand {
        @Parameters(paramLabel = "SITE")
        String site;

        @Mixin
        ReasonOption reason;

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) {
            return printSites(
                    List.of(operator.declareSiteRestored(site, reason.text, getStartedAtNanos())), terminal, json);
        }
    }
}
