package dev.payoutdb.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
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
import java.nio.file.Path;
import java.util.List;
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
