package dev.payoutdb.server.process;

import com.google.common.collect.Maps;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.config.ConfigurationException;
import dev.payoutdb.server.config.ProviderConfig;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProviderConfig;
import dev.payoutdb.server.gateway.BankProviderFactory;
import dev.payoutdb.server.gateway.ProviderSource;
import dev.payoutdb.server.gateway.http.HttpBankProvider;
import dev.payoutdb.server.security.Pem;
import dev.payoutdb.server.security.ProcessSecrets;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an adapter open for each provider of a gateway's topology file, and opens it anew when its options or its
 * credential change. A provider that the file no longer names stays open for as long as a shard uses it, unless
 * its adapter would go on delivering.
 */
final class ProviderAdapters implements ProviderSource {
    private static final Logger LOG = LoggerFactory.getLogger(ProviderAdapters.class);
    private static final long UNUSED_TIMEOUT_MS = 600_000;

    /** {@code settings} has the contents of the secret files, so that it shows their changes. */
    private record Adapter(BankProviderConfig settings, BankProvider provider) {}

    private final ProcessContext context;
    private final EventLoop loop;
    private final Path stateDirectory;

    private final Map<String, Long> lastUsedAtMs = new ConcurrentHashMap<>();
    private final Map<String, String> bankAccountIds = new ConcurrentHashMap<>();
    private Map<String, Adapter> adapters = Map.of();
    private volatile SequencedMap<String, BankProvider> providers = new LinkedHashMap<>();

    private volatile @Nullable Instant clientCertificateExpiry;

    /** Opens the adapters, or throws a {@link ConfigurationException}. */
    ProviderAdapters(ProcessContext context, EventLoop loop, Path stateDirectory) {
        this.stateDirectory = stateDirectory;
        this.context = context;
        this.loop = loop;

        openAdapters();
        CertificateExpiry.register(context, "provider_client", () -> clientCertificateExpiry);
    }

    @Override
    public SequencedMap<String, BankProvider> getProviders() {
        return providers;
    }

    @Override
    public boolean isSameBank(String firstId, String secondId) {
        return firstId.equals(secondId)
                || context.topologySource().getTopology().getProvider().sameBankGroups().stream()
                        .anyMatch(ids -> ids.contains(firstId) && ids.contains(secondId));
    }

    @Override
    public Optional<String> findBankAccountId(String providerId) {
        return Optional.ofNullable(bankAccountIds.get(providerId));
    }

    @Override
    public void recordUse(String providerId) {
        lastUsedAtMs.replace(providerId, loop.monotonicMillis());
    }

    @Override
    public void releaseProvider(BankProvider provider) {
        loop.executeBlocking(provider::close, () -> {});
    }

    /** Applies the present topology and credentials. If an adapter cannot be opened, all stay as they are. */
    void reload() {
        try {
            openAdapters();
            context.conditions().clear("provider_rejected", context.config().name());
        } catch (ConfigurationException e) {
            LOG.warn("Kept the previous providers: {}", e.getMessage());
            context.conditions()
                    .raise(
                            "provider_rejected",
                            Severity.WARNING,
                            context.config().name(),
                            "It cannot open a provider of its topology file, and keeps its previous ones: "
                                    + e.getMessage(),
                            "Correct the topology file, or install the bank credential.");
        }
    }

    private void openAdapters() {
        ProviderConfig current = context.topologySource().getFile().provider();
        current.checkTokenFiles();
        Map<String, Adapter> next = new LinkedHashMap<>();
        try {
            for (ProviderConfig config : current.listWithRetired()) {
                next.put(config.formatId(), openIfChanged(config));
                lastUsedAtMs.put(config.formatId(), loop.monotonicMillis());
            }
        } catch (ConfigurationException e) {
            next.values().stream()
                    .filter(adapter -> !adapters.containsValue(adapter))
                    .forEach(adapter -> adapter.provider().close());
            throw e;
        }
        clientCertificateExpiry = findClientCertificateExpiry(next.values());
        lastUsedAtMs.values().removeIf(usedAtMs -> loop.monotonicMillis() - usedAtMs > UNUSED_TIMEOUT_MS);
        Set<String> namedIds = Set.copyOf(next.keySet());
        Maps.filterKeys(adapters, id -> !namedIds.contains(id)).forEach((id, adapter) -> {
            if (!adapter.provider().deliversInBackground()) {
                if (lastUsedAtMs.containsKey(id)) {
                    next.put(id, adapter);
                }
            } else if (!id.equals(providers.firstEntry().getKey())
                    && namedIds.stream().noneMatch(other -> isSameBank(id, other))) {
                // One wrong file can lack the current bank, and must not stop the other gateways' deliveries.
                adapter.provider().reportBankRemoved();
            }
        });
        current.listWithRetired()
                .forEach(config -> bankAccountIds.compute(config.formatId(), (_, _) -> config.bankAccountId()));
        adapters = next;
        providers = new LinkedHashMap<>(Maps.transformValues(next, Adapter::provider));
    }

    private Adapter openIfChanged(ProviderConfig config) {
        BankProviderConfig settings = readSettings(config);
        Adapter adapter = adapters.get(config.formatId());
        if (adapter != null && adapter.settings().equals(settings)) {
            return adapter;
        }
        LOG.info("Opening an adapter for provider={}", config.formatId());
        try {
            // The IDs of one bank have the same adapter name, so a built-in adapter is followed by another.
            List<HttpBankProvider> predecessors =
                    Maps.filterKeys(providers, id -> isSameBank(id, config.formatId())).values().stream()
                            .filter(HttpBankProvider.class::isInstance)
                            .map(HttpBankProvider.class::cast)
                            .toList();
            if (!predecessors.isEmpty()) {
                return new Adapter(settings, new HttpBankProvider(settings, loop, predecessors));
            }
            return new Adapter(settings, BankProviderFactory.openProvider(settings, loop));
        } catch (IllegalArgumentException e) {
            throw new ConfigurationException("provider: " + e.getMessage(), e);
        }
    }

    private BankProviderConfig readSettings(ProviderConfig config) {
        ProcessSecrets secrets = context.secrets();
        return new BankProviderConfig(
                Objects.requireNonNullElse(config.adapter(), BankProviderConfig.DEFAULT_ADAPTER),
                URI.create(config.url()),
                secrets.readBankToken(config.tokenFile()),
                new BankProvider.Limits(config.maxPayoutsPerRequest(), config.maxRequestsPerSecond()),
                Set.copyOf(Objects.requireNonNullElse(config.notProcessedStatuses(), List.of())),
                Objects.equals(config.sendMetadata(), true),
                new BankProviderConfig.Connection(
                        secrets.readProviderFile(config.clientCertificateFile(), false),
                        secrets.readProviderFile(config.clientKeyFile(), true),
                        secrets.readProviderFile(config.caFile(), false),
                        config.proxyUrl() == null ? null : URI.create(config.proxyUrl()),
                        secrets.readProviderFile(config.proxyCredentialFile(), true)),
                false,
                readOptions(config),
                stateDirectory);
    }

    private Map<String, String> readOptions(ProviderConfig config) {
        Map<String, String> options = new HashMap<>();
        Objects.requireNonNullElse(config.options(), Map.<String, String>of()).forEach((name, value) -> {
            if (name.endsWith(ProviderConfig.FILE_OPTION_SUFFIX)) {
                options.put(
                        name.substring(0, name.length() - ProviderConfig.FILE_OPTION_SUFFIX.length()),
                        context.secrets().readProviderFile(value, true));
            } else {
                options.putIfAbsent(name, value);
            }
        });
        return options;
    }

    private static @Nullable Instant findClientCertificateExpiry(Collection<Adapter> configured) {
        try {
            return Pem.findEarliestExpiry(configured.stream()
                            .map(adapter -> adapter.settings().connection().clientCertificatePem())
                            .collect(Collectors.joining("\n")))
                    .orElse(null);
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            // A third party's adapter may read another format.
            LOG.warn("The expiry of provider.client_certificate_file is unknown: {}", e.toString());
            return null;
        }
    }
}
