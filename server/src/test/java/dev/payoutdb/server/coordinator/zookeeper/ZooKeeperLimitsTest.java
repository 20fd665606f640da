package dev.payoutdb.server.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.DeclareSite;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZooKeeperLimitsTest {
    @Test
    void readsLargeSiteHistoriesAndReportsTheirDamage(@TempDir Path directory) throws Exception {
        try (TestEnsemble ensemble = new TestEnsemble(directory)) {
            ensemble.startMembers(TestEnsemble.EAST, TestEnsemble.CENTRAL);
            ZooKeeperStore store = ensemble.getStore(TestEnsemble.EAST);
            AtomicInteger siteCount = new AtomicInteger();
            await().atMost(TestEnsemble.TIMEOUT)
                    .pollInterval(Duration.ofSeconds(1))
                    .until(() -> {
                        for (String site : List.of("east", "west", "central")) {
                            store.declareSite(
                                    DeclareSite.newBuilder()
                                            .setSite(site)
                                            .setVersion(1)
                                            .setAttribution(
                                                    Attribution.newBuilder().setReason("x".repeat(450_000)))
                                            .build(),
                                    () -> {});
                        }
                        store.readCluster(
                                true, reply -> siteCount.accumulateAndGet(reply.getSiteRecordsCount(), Math::max));
                        return siteCount.get() == 3;
                    });
            store.close();

            try (Stream<Path> files = Files.list(
                    ensemble.getConfig(TestEnsemble.EAST).dataDirectory().resolve("version-2"))) {
                for (Path log : files.filter(
                                file -> file.getFileName().toString().startsWith("log."))
                        .toList()) {
                    byte[] content = Files.readAllBytes(log);
                    content[100_000] ^= 1;
                    Files.write(log, content);
                }
            }
            assertThatThrownBy(() -> ensemble.startMembers(TestEnsemble.EAST))
                    .isInstanceOf(DamagedDatabaseException.class);
        }
    }
}
