package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.Session;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.testbed.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every directory but one node's is put back while the outbox is paused, so the shard takes an epoch number a second time. */
class RolledBackDisksIT extends AbstractCommandTest {
    private static final String FORKED_NODE = "node-0-4";
    private static final String[] SITES = {"east", "west", "central"};

    @Test
    void keepsTheNewHistoryWhenTheStoppedNodeReturns() throws IOException {
        startCluster(createOptions(), "west");
        runCommand(0, "outbox", "pause", "--all", "--reason", "No receipt may reveal the rollback");
        List<String> rolledBack = cluster.resolveTargets(SITES).stream()
                .filter(name -> !name.equals(FORKED_NODE))
                .toList();
        cluster.kill(SITES);
        Path data = new ClusterDirectory(cluster.getDirectory())
                .getDataDirectory(FORKED_NODE)
                .getParent();
        Path copy = directory.resolve("copy");
        copyTree(data, copy);
        cluster.start(SITES);
        Session lostSession = client.openSession();
        List<String> lostKeys = submitPayouts(lostSession, "lost", 20);
        awaitEqualPositions();
        cluster.kill(SITES);
        for (String name : rolledBack) {
            if (Files.exists(copy.resolve(name))) {
                MoreFiles.deleteRecursively(data.resolve(name), RecursiveDeleteOption.ALLOW_INSECURE);
                Files.move(copy.resolve(name), data.resolve(name));
            }
        }
        cluster.start(rolledBack.toArray(String[]::new));
        List<String> newKeys = submitPayouts(client.openSession(), "new", 50);

        assertThatThrownBy(() -> lostSession.findPayout(lostKeys.getFirst()))
                .isInstanceOf(PayoutdbException.TokenLostException.class);

        String[] currentNodes =
                rolledBack.stream().filter(name -> name.startsWith("node")).toArray(String[]::new);
        cluster.kill(currentNodes);
        cluster.start(FORKED_NODE);
        await().atMost(TIMEOUT).until(() -> runCommand("status").output().contains("abandoned history"));
        cluster.start(currentNodes);
        await().atMost(TIMEOUT)
                .until(() -> client.createOperatorClient().getHealth().conditions().stream()
                        .anyMatch(condition -> condition.code().equals("abandoned_history")));
        awaitEqualPositions();
        assertThat(client.openSession().lookUpPayouts(newKeys)).allMatch(result -> result.error() == null);
    }

    private static List<String> submitPayouts(Session session, String keyPrefix, int payoutCount) {
        List<String> keys = IntStream.range(0, payoutCount)
                .mapToObj(index -> keyPrefix + index)
                .toList();
        List<PayoutRequest> requests = keys.stream()
                .map(key -> new PayoutRequest(key, key, 100, "USD", DESTINATION))
                .toList();
        await().atMost(TIMEOUT)
                .ignoreExceptionsInstanceOf(PayoutdbException.UnavailableException.class)
                .until(() -> session.submitPayouts(requests).stream().allMatch(result -> result.error() == null));
        return keys;
    }

    private void awaitEqualPositions() {
        awaitShard(shard -> shard.nodes().stream()
                        .map(node -> node.appliedPosition())
                        .distinct()
                        .count()
                == 1);
    }

    private static void copyTree(Path source, Path target) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
            }
        }
    }
}
