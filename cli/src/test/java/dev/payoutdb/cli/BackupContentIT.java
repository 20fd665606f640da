package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.core.topology.Setting;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Backs up followers whose stores are far behind their state in memory, and damages the manifest. */
class BackupContentIT extends AbstractCommandTest {
    private static final ObjectMapper JSON = new ObjectMapper();

    @Test
    void copiesTheAppliedStateUnderAVerifiedManifest() throws Exception {
        startCluster(createOptions().putSetting(Setting.STATE_WRITE_INTERVAL_MS, 3_600_000), "east");
        client.openSession().submitPayout(new PayoutRequest("recent", "w1", 100, "USD", DESTINATION));

        // The first backups may come from a follower that has not applied the payout yet.
        AtomicInteger backupCount = new AtomicInteger();
        await().atMost(TIMEOUT).untilAsserted(() -> {
            Path attempt = directory.resolve("backup-" + backupCount.incrementAndGet());
            assertThat(runCommand(0, "backup", "create", attempt.toString()).output())
                    .contains("with 1 payouts");
        });

        Path backup = directory.resolve("backup-" + backupCount.get());
        Path file = backup.resolve("manifest.json");
        ObjectNode intact = (ObjectNode) JSON.readTree(file.toFile());
        for (Consumer<ObjectNode> damage : List.<Consumer<ObjectNode>>of(
                manifest -> manifest.put("created_at_ms", 1),
                manifest -> manifest.withArrayProperty("shards").removeAll(),
                manifest -> manifest.remove("manifest_sha256"))) {
            ObjectNode damaged = intact.deepCopy();
            damage.accept(damaged);
            Files.writeString(file, damaged.toString());
            CommandRun.run("backup", "verify", backup.toString()).expectExit(ExitCodes.INVALID_INPUT);
        }

        assertThat(intact.required("format_version").asInt()).isEqualTo(4);
        for (int formatVersion : List.of(2, 3, 5)) {
            ObjectNode other =
                    intact.deepCopy().put("format_version", formatVersion).without("manifest_sha256");
            other.put(
                    "manifest_sha256",
                    Hashing.sha256()
                            .hashString(other.toString(), StandardCharsets.UTF_8)
                            .toString());
            Files.writeString(file, other.toString());
            CommandRun.run("backup", "verify", backup.toString())
                    .expectExit(formatVersion < 4 ? 0 : ExitCodes.INVALID_INPUT);
        }

        ObjectNode firstVersion = intact.put("format_version", 1)
                .remove(List.of("manifest_sha256", "revoked_token_sha256", "max_staleness_ms"));
        Files.writeString(file, firstVersion.toString());
        CommandRun.run("backup", "verify", backup.toString()).expectExit(0);
    }
}
