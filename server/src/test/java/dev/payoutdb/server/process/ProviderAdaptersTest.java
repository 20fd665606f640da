package dev.payoutdb.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.server.config.ProviderConfig;
import dev.payoutdb.server.config.TestTopologies;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.server.config.TopologySource;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.ManualLoop;
import dev.payoutdb.server.security.DeploymentSecrets;
import dev.payoutdb.server.security.ProcessSecrets;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.sshd.common.config.keys.KeyUtils;
import org.apache.sshd.common.config.keys.PublicKeyEntry;
import org.apache.sshd.common.keyprovider.KeyPairProvider;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProviderAdaptersTest {
    private final TopologyFile base = TestTopologies.createTopology(1);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsRetryAfterOnlyForANewUrlOfTheSameBank(boolean isSameBank, @TempDir Path directory) throws IOException {
        HttpServer bank = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        bank.createContext("/", exchange -> {
            boolean isThrottled = exchange.getRequestURI().getPath().startsWith("/old/");
            exchange.getResponseHeaders().add(isThrottled ? "Retry-After" : "Max-Payouts-Per-Request", "3600");
            exchange.sendResponseHeaders(isThrottled ? 429 : 200, -1);
            exchange.close();
        });
        bank.start();
        String url = "http://127.0.0.1:" + bank.getAddress().getPort();
        TopologySource source = new TopologySource(createTopology(url + "/old", List.of()));
        DeploymentSecrets.generate(source.getFile(), directory.resolve("secrets"), "token");
        ProviderAdapters adapters = openAdapters(source, directory);
        try {
            BankProvider previous = adapters.getProviders().get(url + "/old");
            await().until(previous::isReady);
            previous.probeBank(List.of(), _ -> {});
            await().until(() -> previous.getUnreadyReason().contains("Retry-After"));

            source.update(createTopology(url + "/new", isSameBank ? List.of(url + "/old") : List.of()));
            adapters.reload();

            BankProvider successor = adapters.getProviders().get(url + "/new");
            assertThat(successor.getUnreadyReason().contains("Retry-After")).isEqualTo(isSameBank);
            assertThat(adapters.isSameBank(url + "/old", url + "/new")).isEqualTo(isSameBank);
        } finally {
            adapters.getProviders().values().forEach(BankProvider::close);
            bank.stop(0);
        }
    }

    @ParameterizedTest(name = "currentTokenFile={0}, retiredTokenFile={1}")
    @CsvSource({
        ",, false",
        "bank-token,, false",
        ", bank-token, false",
        "second-token,, true",
        ", second-token, true",
        "bank-token, bank-token, true"
    })
    void sharesATokenFileOnlyBetweenBanksThatBothNameIt(
            String currentTokenFile, String retiredTokenFile, boolean isAccepted, @TempDir Path directory)
            throws IOException {
        HttpServer bank = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        bank.start();
        String url = "http://127.0.0.1:" + bank.getAddress().getPort();
        for (String tokenFile : List.of("bank-token", "second-token")) {
            DeploymentSecrets.generate(
                    createTopology(createProvider(url, tokenFile, null)), directory.resolve("secrets"), tokenFile);
        }
        ProviderConfig retired = createProvider(url + "/old", retiredTokenFile, null);
        TopologySource source = new TopologySource(createTopology(retired));
        ProviderAdapters adapters = openAdapters(source, directory);
        try {
            source.update(createTopology(createProvider(url + "/new", currentTokenFile, List.of(retired))));
            adapters.reload();

            assertThat(adapters.getProviders().containsKey(url + "/new")).isEqualTo(isAccepted);
            assertThat(adapters.getProviders()).containsKey(url + "/old");
        } finally {
            adapters.getProviders().values().forEach(BankProvider::close);
            bank.stop(0);
        }
    }

    /** The adapter {@code nacha} would go on sending files, and would keep its index locked. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void dropsAnAdapterThatDeliversInTheBackgroundAtItsRemoval(boolean wasRetired, @TempDir Path directory)
            throws IOException, GeneralSecurityException {
        String url = "://127.0.0.1:" + TestTopologies.allocateAddress().port();
        Map<String, String> options = new HashMap<>(Map.of(
                "destination",
                "021000021",
                "destination_name",
                "Bank",
                "origin",
                "1234567890",
                "origin_name",
                "Payroll",
                "company_id",
                "1",
                "cut_offs",
                LocalTime.now(ZoneId.of("America/New_York")).plusHours(12).toString(),
                "user",
                "payroll"));
        options.put("archive", directory.resolve("archive").toString());
        options.put(
                "host_key",
                PublicKeyEntry.toString(KeyUtils.generateKeyPair(KeyPairProvider.SSH_ED25519, 256)
                        .getPublic()));
        ProviderConfig earlier =
                createProvider("sftp" + url, "bank-token", null).withAdapter("nacha", options);
        TopologySource source = new TopologySource(
                createTopology(wasRetired ? createProvider("http" + url, "bank-token", List.of(earlier)) : earlier));
        DeploymentSecrets.generate(source.getFile(), directory.resolve("secrets"), "token");
        ProviderAdapters adapters = openAdapters(source, directory);
        BankProvider removed = adapters.getProviders().get(earlier.formatId());
        try {
            await().atMost(Duration.ofMinutes(1)).until(removed::isReady);
            removed.submit(
                    List.of(PayoutRequest.newBuilder()
                            .setIdempotencyKey("k")
                            .setAmountMinor(1)
                            .setCurrency("USD")
                            .setDestination(Destination.newBuilder()
                                    .setRoutingNumber("011000015")
                                    .setAccountNumber("1"))
                            .build()
                            .toByteString()),
                    Duration.ofMinutes(1).toNanos(),
                    _ -> {});
            await().atMost(Duration.ofMinutes(1))
                    .until(() -> Files.exists(directory.resolve("archive/log-000000000001")));

            source.update(createTopology(createProvider("http" + url, "bank-token", null)));
            adapters.reload();

            assertThat(adapters.getProviders()).containsOnlyKeys("http" + url);
        } finally {
            adapters.getProviders().values().forEach(BankProvider::close);
            removed.close();
        }
        Path hold = directory.resolve("archive/log-000000000002");
        assertThat(Files.exists(hold)
                        && Files.readString(hold, StandardCharsets.ISO_8859_1).contains("was removed"))
                .isEqualTo(wasRetired);
    }

    private static ProviderConfig createProvider(
            String url, @Nullable String tokenFile, @Nullable List<ProviderConfig> retired) {
        return new ProviderConfig(
                url, 1_000, 0, null, null, tokenFile, null, retired, null, null, null, null, null, null, null, null,
                null, null);
    }

    private ProviderAdapters openAdapters(TopologySource source, Path directory) {
        return new ProviderAdapters(
                new ProcessContext(
                        base.getProcess("gateway"),
                        source,
                        ProcessSecrets.locate(directory.resolve("secrets"), "gateway"),
                        null,
                        null,
                        new SimpleMeterRegistry(),
                        new Conditions(),
                        null,
                        Throwable::printStackTrace),
                new ManualLoop(),
                directory.resolve("adapters"));
    }

    private TopologyFile createTopology(String url, List<String> sameBankUrls) {
        return createTopology(new ProviderConfig(url, 1_000, 0, sameBankUrls));
    }

    private TopologyFile createTopology(ProviderConfig provider) {
        return new TopologyFile(
                base.clusterId(),
                base.signOff(),
                base.shardWitnessGroups(),
                base.settings(),
                provider,
                base.secretsDirectory(),
                base.revokedCertificates(),
                base.certificateGenerations(),
                base.processes());
    }
}
