package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.core.topology.ShardMap;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangesIT extends AbstractCommandTest {
    @Test
    void dividesTheFeedByShard() throws Exception {
        startCluster(createOptions().setShardCount(2), "east");
        String cursorFile = directory.resolve("cursor").toString();
        runCommand(0, "changes", "--shard=1", "--from-now", "--cursor-file", cursorFile);
        List<String> accountIds =
                IntStream.range(0, 8).mapToObj(index -> "w" + index).toList();
        accountIds.forEach(accountId -> client.openSession()
                .submitPayout(new PayoutRequest("key-" + accountId, accountId, 100, "USD", DESTINATION)));

        String output = runCommand(0, "changes", "--shard=1", "--cursor-file", cursorFile)
                .output();

        assertThat(accountIds)
                .filteredOn(accountId -> output.contains("key-" + accountId))
                .isNotEmpty()
                .isEqualTo(accountIds.stream()
                        .filter(accountId -> new ShardMap(2).getAccountShard(accountId) == 1)
                        .toList());
    }
}
