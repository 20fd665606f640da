package dev.payoutdb.cli.operator;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.Table;
import dev.payoutdb.cli.support.Tasks;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.Listing;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.model.OperatorAction;
import dev.payoutdb.client.model.Shard;
import dev.payoutdb.client.model.Site;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Lists the operator actions. */
@Command(name = "actions", description = "List the newest operator actions, with who and why.")
public final class ActionsCommand extends OperatorCommand {
    private static final int MAX_LISTED_NAME_COUNT = 3;

    @Option(names = "--shard", paramLabel = "N", description = "Only this shard.")
    private @Nullable Integer shard;

    @Option(
            names = "--limit",
            paramLabel = "N",
            defaultValue = "100",
            description = "The most actions to show. Default: ${DEFAULT-VALUE}.")
    private int limit;

    @Override
    protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal)
            throws IOException, InterruptedException {
        checkUsage(limit >= 1, "--limit must be at least 1");
        MissingShards missing = new MissingShards();
        // A promotion is recorded in its ledger, and not among the shard's actions.
        Stream<OperatorAction> promotions = missing.streamAvailable(operator.openLedgerListing(shard))
                .flatMap(ledger -> ledger.requestedBy() == null || ledger.promotedAt() == null
                        ? Stream.empty()
                        : Stream.of(new OperatorAction(
                                ledger.shard(),
                                ledger.endPosition(),
                                ledger.promotedAt(),
                                ledger.cause(),
                                ledger.requestedBy().actor(),
                                ledger.requestedBy().reason(),
                                ledger.id(),
                                null,
                                null,
                                null,
                                null,
                                null,
                                null)));
        List<Integer> shards = shard != null
                ? List.of(shard)
                : operator.listShards().stream().map(Shard::shard).toList();
        List<List<OperatorAction>> shardActions = Tasks.runAll(
                shards,
                16,
                listedShard -> selectNewest(missing.streamAvailable(listCandidates(operator, listedShard))));
        List<OperatorAction> actions = selectNewest(
                        Stream.concat(promotions, shardActions.stream().flatMap(List::stream)))
                .reversed();
        List<Site> sites = List.of();
        int exitCode = ExitCodes.OK;
        try {
            sites = shard == null ? operator.listSites() : sites;
        } catch (PayoutdbException e) {
            terminal.printNote("warning: The declarations of sites are missing. " + e.getMessage());
            exitCode = ExitCodes.UNAVAILABLE;
        }
        if (json) {
            terminal.printJson(Map.of("actions", actions, "sites", sites, "unavailable_shards", missing.getShards()));
        } else {
            terminal.printTable(createTable(actions, sites));
        }
        return missing.reportShards(terminal, "actions", exitCode);
    }

    /** A declaration of a site has no shard, and one from before release 0.3.0 has no time. */
    private record Row(
            @Nullable Instant time,
            @Nullable Integer shard,
            String action,
            @Nullable String target,
            String actor,
            String reason) {}

    private Table createTable(List<OperatorAction> actions, List<Site> sites) {
        List<Row> rows = new ArrayList<>();
        for (Site site : sites) {
            for (Site.Declaration entry : site.declarations().reversed()) {
                rows.add(new Row(
                        entry.recordedAt(),
                        null,
                        entry.action(),
                        "site " + site.site(),
                        entry.actor(),
                        entry.reason()));
            }
        }
        for (OperatorAction action : actions) {
            rows.add(new Row(
                    action.recordedAt(),
                    action.shard(),
                    action.action(),
                    describeTarget(action),
                    action.actor(),
                    action.reason()));
        }
        rows.sort(Comparator.comparing(row -> requireNonNullElse(row.time(), Instant.EPOCH)));
        Table table = new Table("TIME", ">SHARD", "ACTION", "TARGET", "BY", "REASON");
        for (Row row : rows.subList(Math.max(0, rows.size() - limit), rows.size())) {
            table.addRow(
                    Text.formatTime(row.time()), row.shard(), row.action(), row.target(), row.actor(), row.reason());
        }
        return table;
    }

    private static @Nullable String describeTarget(OperatorAction action) {
        if (action.idempotencyKey() != null) {
            return action.idempotencyKey()
                    + (action.state() == null ? "" : " as " + action.state())
                    + (action.bankConfirmation() == null ? "" : " (%s)".formatted(action.bankConfirmation()));
        }
        if (action.ledgerId() == null) {
            return action.payRunId();
        }
        return action.ledgerId()
                + describeNames("withheld keys", action.withholdKeys())
                + describeNames("released accounts", action.releaseAccounts());
    }

    private static String describeNames(String label, @Nullable List<String> names) {
        if (names == null) {
            return "";
        }
        return names.size() <= MAX_LISTED_NAME_COUNT
                ? ", %s %s".formatted(label, names)
                : ", %d %s (see --json)".formatted(names.size(), label);
    }

    private Listing<OperatorAction> listCandidates(OperatorClient operator, int listedShard) {
        return limit <= OperatorClient.MAX_NEWEST_ACTION_COUNT
                ? operator.listNewestOperatorActions(listedShard, limit)
                : operator.listOperatorActions(listedShard);
    }

    private List<OperatorAction> selectNewest(Stream<OperatorAction> actions) {
        return actions.collect(Comparators.greatest(
                limit, Comparator.comparing(OperatorAction::recordedAt).thenComparingLong(OperatorAction::position)));
    }
}
