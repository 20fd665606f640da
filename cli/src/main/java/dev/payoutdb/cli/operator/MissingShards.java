package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.Listing;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;

/** The unavailable shards that a command's lists have skipped. The command shows the rest, names these, and fails. */
final class MissingShards {
    private final Set<Integer> shards = new ConcurrentSkipListSet<>();

    <T> Stream<T> streamAvailable(Listing<T> listing) {
        return listing.skipUnavailableShards(shards::add).stream();
    }

    List<Integer> getShards() {
        return List.copyOf(shards);
    }

    /** Returns {@code exitCode} if no shard is missing. Otherwise it names them, and returns {@link ExitCodes#UNAVAILABLE}. */
    int reportShards(Terminal terminal, String itemName, int exitCode) {
        if (shards.isEmpty()) {
            return exitCode;
        }
        terminal.printNote("warning: The %s of the unavailable shards %s are missing.".formatted(itemName, shards));
        return ExitCodes.UNAVAILABLE;
    }
}
