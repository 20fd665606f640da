package dev.payoutdb.cli.operator;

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
import dev.payoutdb.client.model.OperatorAction;
import dev.payoutdb.client.model.Shard;
import java.io.IOException;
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
        if (json) {
            terminal.printJson(Map.of("actions", actions, "unavailable_shards", missing.getShards()));
            return missing.reportShards(terminal, "actions", ExitCodes.OK);
        }
        Table table = new Table("TIME", ">SHARD", "ACTION", "TARGET", "BY", "REASON");
        for (OperatorAction action : actions) {
            table.addRow(
                    Text.formatTime(action.recordedAt()),
                    action.shard(),
                    action.action(),
                    describeTarget(action),
                    action.actor(),
                    action.reason());
        }
        terminal.printTable(table);
        return missing.reportShards(terminal, "actions", ExitCodes.OK);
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
