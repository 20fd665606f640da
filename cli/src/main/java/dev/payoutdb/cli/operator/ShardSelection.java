package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.model.Shard;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The shards that an action applies to. */
final class ShardSelection {
    @Option(names = "--shard", required = true, split = ",", paramLabel = "N", description = "These shards.")
    private List<Integer> numbers = new ArrayList<>();

    @Option(names = "--all", required = true, description = "Every shard.")
    private boolean all;

    List<Shard> selectShards(OperatorClient operator) {
        List<Shard> shards = operator.listShards();
        for (int number : numbers) {
            if (number < 0 || number >= shards.size()) {
                throw new CommandException(
                        ExitCodes.NOT_FOUND,
                        "--shard=%d does not exist. The shards are 0 to %d.".formatted(number, shards.size() - 1));
            }
        }
        return shards.stream()
                .filter(shard -> all || numbers.contains(shard.shard()))
                .toList();
    }
}
