package dev.payoutdb.server.gateway.nacha;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.config.TestTopologies;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import dev.payoutdb.server.gateway.BankProvider.SubmitResult;
import dev.payoutdb.server.gateway.BankProviderConfig;
import dev.payoutdb.server.transport.NettyEventLoop;
import io.netty.channel.DefaultEventLoop;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.sshd.common.config.keys.KeyUtils;
import org.apache.sshd.common.config.keys.PublicKeyEntry;
import org.apache.sshd.common.keyprovider.KeyPairProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whole adapters on archives in directories. No cut-off passes, and no SFTP server listens. */
class NachaProviderTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @TempDir
    Path directory;

    private final DefaultEventLoop thread = new DefaultEventLoop();
    private final EventLoop loop = new NettyEventLoop(thread, Thread::startVirtualThread, Throwable::printStackTrace);
    private final URI url =
            URI.create("sftp://127.0.0.1:" + TestTopologies.allocateAddress().port());
    private final List<BankProvider> adapters = new ArrayList<>();

    @AfterEach
    void closeAdapters() {
        adapters.forEach(BankProvider::close);
        var _ = thread.shutdownGracefully();
    }

    private void closeAdapter(BankProvider adapter) {
        adapters.remove(adapter);
        adapter.close();
    }

    private BankProvider openAdapter(String gatewayName, String archiveName, String previousArchive)
            throws GeneralSecurityException {
        Map<String, String> options = new HashMap<>(RailFixture.OPTIONS);
        options.put("archive", directory.resolve(archiveName).toString());
        options.put("previous_archive", previousArchive);
        options.values().removeIf(String::isEmpty);
        options.put(
                "cut_offs",
                LocalTime.now(ZoneId.of("America/New_York")).plusHours(12).toString());
        options.put("user", "payroll");
        options.put(
                "host_key",
                PublicKeyEntry.toString(KeyUtils.generateKeyPair(KeyPairProvider.SSH_ED25519, 256)
                        .getPublic()));
        adapters.add(new NachaProvider.Factory()
                .createProvider(
                        new BankProviderConfig(
                                "nacha",
                                url,
                                "password",
                                new BankProvider.Limits(1_000, 0),
                                Set.of(),
                                false,
                                BankProviderConfig.Connection.DIRECT,
                                false,
                                options,
                                directory.resolve(gatewayName)),
                        loop));
        return adapters.getLast();
    }

    private BankProvider openReadyAdapter(String gatewayName, String archiveName) throws GeneralSecurityException {
        BankProvider adapter = openAdapter(gatewayName, archiveName, "");
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(adapter.getUnreadyReason()).isEmpty());
        return adapter;
    }

    private static void awaitUnready(BankProvider adapter, String expectedReason) {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(adapter.getUnreadyReason()).contains(expectedReason));
    }

    private SubmitResult submitPayout(BankProvider adapter, String key) {
        CompletableFuture<SubmitResult> result = new CompletableFuture<>();
        loop.execute(() -> adapter.submit(
                List.of(RailFixture.createPayout("default", key, 100).build().toByteString()),
                loop.nanoTime() + TIMEOUT.toNanos(),
                result::complete));
        return result.join();
    }

    private ReadResult readLog(BankProvider adapter) {
        CompletableFuture<ReadResult> result = new CompletableFuture<>();
        loop.execute(() -> adapter.readReceiptLog("", result::complete));
        return result.join();
    }

    private void copyArchive(String sourceName, String targetName) throws IOException {
        Path target = Files.createDirectory(directory.resolve(targetName));
        try (Stream<Path> paths = Files.list(directory.resolve(sourceName))) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(path.getFileName()));
            }
        }
    }

    private void assertKeys(BankProvider adapter, String... expectedKeys) {
        assertThat(readLog(adapter))
                .isInstanceOfSatisfying(
                        ReadResult.Page.class,
                        page -> assertThat(page.receipts())
                                .extracting(Receipt::getIdempotencyKey)
                                .containsExactly(expectedKeys));
    }

    @Test
    void goesOnInOnlyOneCopyOfAnArchive() throws IOException, GeneralSecurityException {
        BankProvider east = openReadyAdapter("east", "old");
        BankProvider west = openReadyAdapter("west", "old");
        assertThat(submitPayout(east, "before-copy")).isInstanceOf(SubmitResult.Answered.class);
        copyArchive("old", "new");
        assertThat(submitPayout(east, "after-copy")).isInstanceOf(SubmitResult.Answered.class);

        closeAdapter(east);
        east = openReadyAdapter("east", "new");

        assertThat(submitPayout(west, "stale")).isInstanceOf(SubmitResult.NotWritten.class);
        assertThat(readLog(west)).isInstanceOf(ReadResult.Failed.class);
        awaitUnready(openAdapter("central", "old", ""), "has moved to " + directory.resolve("new"));
        assertThat(submitPayout(east, "after-move")).isInstanceOf(SubmitResult.Answered.class);
        closeAdapter(west);
        assertKeys(openReadyAdapter("west", "new"), "before-copy", "after-copy", "after-move");
    }

    @Test
    void goesOnInARenamedArchive() throws IOException, GeneralSecurityException {
        BankProvider east = openReadyAdapter("east", "old");
        assertThat(submitPayout(east, "first")).isInstanceOf(SubmitResult.Answered.class);
        closeAdapter(east);

        Files.move(directory.resolve("old"), directory.resolve("new"));

        assertKeys(openReadyAdapter("east", "new"), "first");
    }

    @Test
    void usesTheCopyOfAnUnusableArchiveOnlyIfAnOperatorSaysSo() throws IOException, GeneralSecurityException {
        BankProvider east = openReadyAdapter("east", "old");
        assertThat(submitPayout(east, "first")).isInstanceOf(SubmitResult.Answered.class);
        closeAdapter(east);
        copyArchive("old", "new");
        Files.writeString(directory.resolve("old/log-000000000001"), "damaged");

        east = openAdapter("east", "new", "");
        awaitUnready(east, "set options.previous_archive");
        assertThat(readLog(east)).isInstanceOf(ReadResult.Failed.class);
        closeAdapter(east);

        east = openAdapter("east", "new", directory.resolve("old").toString());
        await().atMost(TIMEOUT).until(east::isReady);
        assertKeys(east, "first");
    }

    @Test
    void buildsADamagedIndexAgainAndLeavesNoPayoutUncertain() throws IOException, GeneralSecurityException {
        BankProvider earlier = openReadyAdapter("east", "archive");
        assertThat(submitPayout(earlier, "first")).isInstanceOf(SubmitResult.Answered.class);
        closeAdapter(earlier);
        try (Stream<Path> paths = Files.walk(directory.resolve("east"))) {
            Path table = paths.filter(path -> path.toString().endsWith(".sst"))
                    .max(Comparator.naturalOrder())
                    .orElseThrow();
            byte[] bytes = Files.readAllBytes(table);
            bytes[8] ^= 1;
            Files.write(table, bytes);
        }

        BankProvider later = openAdapter("east", "archive", "");

        await().atMost(TIMEOUT).until(() -> {
            SubmitResult result = submitPayout(later, "second");
            assertThat(result).isNotInstanceOf(SubmitResult.Unknown.class);
            return result instanceof SubmitResult.Answered;
        });
        assertKeys(later, "first", "second");
    }
}
