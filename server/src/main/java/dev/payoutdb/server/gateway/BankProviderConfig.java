package dev.payoutdb.server.gateway;

import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects and configures a bank adapter.
 *
 * @param adapter the name of a {@link BankProviderFactory}
 * @param limits the most that this gateway sends; an adapter may learn lower limits from the bank
 * @param notProcessedStatuses the HTTP statuses, beside 429, with which the bank refuses a whole request
 * @param includesDetails whether receipts should have their {@code details}, which only an audit reads
 * @param options the topology's {@code provider.options}. An option {@code NAME_file} arrives as {@code NAME}, with the file's content.
 * @param stateDirectory where a gateway's adapter may keep files that it can rebuild, or null in any other process
 */
public record BankProviderConfig(
        String adapter,
        URI url,
        String token,
        BankProvider.Limits limits,
        Set<Integer> notProcessedStatuses,
        boolean sendsMetadata,
        Connection connection,
        boolean includesDetails,
        Map<String, String> options,
        @Nullable Path stateDirectory) {
    public static final String DEFAULT_ADAPTER = "http";

    public BankProviderConfig(String adapter, URI url, String token, BankProvider.Limits limits) {
        this(adapter, url, token, limits, Set.of(), false, Connection.DIRECT);
    }

    /** Creates a configuration without details, options or a state directory. */
    public BankProviderConfig(
            String adapter,
            URI url,
            String token,
            BankProvider.Limits limits,
            Set<Integer> notProcessedStatuses,
            boolean sendsMetadata,
            Connection connection) {
        this(adapter, url, token, limits, notProcessedStatuses, sendsMetadata, connection, false, Map.of(), null);
    }

    /**
     * How to connect to the bank. Each string is empty if it is not configured.
     *
     * @param authoritiesPem the certificates to trust instead of the JDK's
     * @param proxyUrl an HTTP proxy, through which connections are tunnelled with {@code CONNECT}
     * @param proxyCredential {@code USER:PASSWORD}
     */
    public record Connection(
            String clientCertificatePem,
            String clientKeyPem,
            String authoritiesPem,
            @Nullable URI proxyUrl,
            String proxyCredential) {
        public static final Connection DIRECT = new Connection("", "", "", null, "");

        /** Omits the secrets. */
        @Override
        public String toString() {
            return "Connection[proxyUrl=%s]".formatted(proxyUrl);
        }
    }

    /** Omits the secrets. */
    @Override
    public String toString() {
        return "BankProviderConfig[adapter=%s, url=%s, limits=%s]".formatted(adapter, url, limits);
    }
}
