package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.payoutdb.testbed.cluster.ClusterDirectory;
import dev.payoutdb.testbed.cluster.ClusterProcess;
import org.junit.jupiter.api.Test;

/** Starts a cluster whose witnesses are formatted by a restore, and whose nodes are still empty. */
class InterruptedRestoreIT extends AbstractCommandTest {
    @Test
    void startsNoNewHistoryAndCompletesTheRestoreLater() throws Exception {
        startCluster(createOptions(), "east");
        String backup = directory.resolve("backup").toString();
        runCommand(0, "backup", "create", backup);
        String[] nodes = cluster.getClusterFile()
                .getProcessNames(process -> process.kind().equals(ClusterProcess.NODE))
                .toArray(String[]::new);
        cluster.destroy("east", "west", "central");
        runCommand(0, "restore", backup);

        cluster.destroy(nodes);
        cluster.start("east", "west", "central");

        awaitReplyText("/v1/health", "no node holds the backup");

        cluster.destroy(nodes);
        ClusterDirectory paths = new ClusterDirectory(cluster.getDirectory());
        for (String node : nodes) {
            CommandRun.run(
                            "restore",
                            backup,
                            "--topology=" + paths.getTopologyFile(),
                            "--name=" + node,
                            "--data-directory=" + paths.getDataDirectory(node))
                    .expectExit(0);
        }
        cluster.start(nodes);

        awaitReplyText("/v1/gap-ledgers", "\"cause\":\"restore\"");
    }

    private void awaitReplyText(String path, String expectedText) {
        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(() -> assertThat(cluster.createOperatorApi("east")
                                .get(path)
                                .requireSuccess()
                                .toString())
                        .contains(expectedText));
    }
}
