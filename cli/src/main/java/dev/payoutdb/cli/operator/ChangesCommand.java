package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.PendingFile;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.Listing;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.model.ChangePage;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints the change feed. The cursor is saved after its page is printed, so a crash may repeat a page, and skips none. */
@Command(name = "changes", description = "Print each payout that was created or has changed, as one line of JSON.")
public final class ChangesCommand extends OperatorCommand {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    @Option(
            names = "--cursor-file",
            paramLabel = "F",
            description = "Continue from the cursor in this file, if it exists, and keep it current.")
    private @Nullable Path cursorFile;

    @Option(names = "--from-now", description = "Without a saved cursor, skip all earlier changes.")
    private boolean startsNow;

    @Option(
            names = "--shard",
            paramLabel = "N",
            description = "Only this shard's changes, so that several readers can divide the feed.")
    private @Nullable Integer shard;

    @Option(names = "--watch", description = "Wait for further changes until interrupted.")
    private boolean isWatching;

    @Override
    protected boolean isLongRunning() {
        return true;
    }

    @Override
    protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal)
            throws IOException, InterruptedException {
        String cursor = null;
        if (cursorFile != null && Files.exists(cursorFile)) {
            cursor = Files.readString(cursorFile).strip();
            checkUsage(!cursor.isEmpty(), "--cursor-file is empty. Delete it to start again.");
        } else if (startsNow) {
            cursor = client.openSession().getCurrentChangeCursor(shard);
        }
        List<Integer> unavailableShards = List.of();
        while (true) {
            // The cursor orders the pages. A session's token would end the feed at a forced failover.
            ChangePage page = client.openSession().readChanges(cursor, Listing.MAX_PAGE_SIZE, shard);
            page.data().forEach(terminal::printJson);
            if (terminal.isOutputClosed()) {
                throw new CommandException("Standard output was closed, so the cursor was not advanced");
            }
            cursor = page.nextCursor();
            saveCursor(cursor);
            if (!unavailableShards.containsAll(page.unavailableShards())) {
                terminal.printNote("warning: The changes of the unavailable shards %s follow later."
                        .formatted(page.unavailableShards()));
            }
            unavailableShards = page.unavailableShards();
            if (!page.hasMore()) {
                if (!isWatching) {
                    return unavailableShards.isEmpty() ? ExitCodes.OK : ExitCodes.UNAVAILABLE;
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    private void saveCursor(String cursor) throws IOException {
        if (cursorFile != null) {
            try (PendingFile file = new PendingFile(cursorFile)) {
                file.getOutput().write((cursor + "\n").getBytes(StandardCharsets.US_ASCII));
                file.commit();
            }
        }
    }
}
