package dev.payoutdb.server.config;

import com.google.common.base.Strings;
import dev.payoutdb.core.topology.ProviderSpec;
import java.net.URI;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The bank's endpoint, and the limits that each gateway keeps to.
 *
 * @param maxRequestsPerSecond 0 for no limit
 * @param adapter the name of a bank adapter on the class path, or null for the HTTP adapter
 * @param allowPlainHttp permits an {@code http} URL off loopback, which sends the bank credential and account numbers
 *     unencrypted. It is meant for the simulated provider on a test network.
 * @param tokenFile the name of the credential's file in each gateway's secrets directory, or null for {@code bank-token}
 * @param sameBankUrls other URLs that an operator declares to be this bank, with the same receipt log
 * @param retired other banks that got batches earlier, and whose receipts the gateways must still read
 * @param notProcessedStatuses the HTTP statuses, beside 429, with which the bank refuses a whole request
 * @param sendMetadata whether the bank gets each payout's metadata
 * @param clientCertificateFile like the other files, a name in each gateway's secrets directory
 * @param caFile the certificates to trust instead of the JDK's
 * @param proxyUrl an HTTP proxy that permits {@code CONNECT} to the bank
 * @param bankAccountId the account that each of the bank's replies must name
 * @param otherSystemKeyPrefixes begin the keys of other systems that pay through this bank account
 * @param options are passed to the adapter. The value of a name that ends in {@code _file} names a file, like {@code tokenFile}.
 */
public record ProviderConfig(
        String url,
        int maxPayoutsPerRequest,
        int maxRequestsPerSecond,
        @Nullable String adapter,
        @Nullable Boolean allowPlainHttp,
        @Nullable String tokenFile,
        @Nullable List<String> sameBankUrls,
        @Nullable List<ProviderConfig> retired,
        @Nullable List<Integer> notProcessedStatuses,
        @Nullable Boolean sendMetadata,
        @Nullable String clientCertificateFile,
        @Nullable String clientKeyFile,
        @Nullable String caFile,
        @Nullable String proxyUrl,
        @Nullable String proxyCredentialFile,
        @Nullable String bankAccountId,
        @Nullable List<String> otherSystemKeyPrefixes,
        @Nullable Map<String, String> options) {
    public static final String FILE_OPTION_SUFFIX = "_file";
    public static final String DEFAULT_TOKEN_FILE = "bank-token";

    public ProviderConfig(String url, int maxPayoutsPerRequest, int maxRequestsPerSecond) {
        this(url, maxPayoutsPerRequest, maxRequestsPerSecond, null);
    }

    public ProviderConfig(
            String url, int maxPayoutsPerRequest, int maxRequestsPerSecond, @Nullable List<String> sameBankUrls) {
        this(
                url,
                maxPayoutsPerRequest,
                maxRequestsPerSecond,
                null,
                null,
                null,
                sameBankUrls,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null,
                null);
    }

    public ProviderConfig withAdapter(String newAdapter, Map<String, String> newOptions) {
        return new ProviderConfig(
                url,
                maxPayoutsPerRequest,
                maxRequestsPerSecond,
                newAdapter,
                allowPlainHttp,
                tokenFile,
                sameBankUrls,
                retired,
                notProcessedStatuses,
                sendMetadata,
                clientCertificateFile,
                clientKeyFile,
                caFile,
                proxyUrl,
                proxyCredentialFile,
                bankAccountId,
                otherSystemKeyPrefixes,
                newOptions);
    }

    /** Returns the ID by which pulls, batches and receipt reads name this provider. */
    public String formatId() {
        return formatId(url);
    }

    private String formatId(String bankUrl) {
        URI uri = URI.create(bankUrl);
        int defaultPort = uri.getScheme().equals("https") ? 443 : 80;
        return (adapter == null || adapter.equals("http") ? "" : adapter.replaceAll("\\s", "_") + "+")
                + uri.getScheme() + "://" + uri.getHost().toLowerCase(Locale.ROOT)
                + (uri.getPort() == -1 || uri.getPort() == defaultPort ? "" : ":" + uri.getPort())
                + uri.getRawPath().replaceFirst("/+$", "") + (uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery());
    }

    /** Returns this provider, and then the retired ones. */
    public List<ProviderConfig> listWithRetired() {
        return Stream.concat(Stream.of(this), Stream.ofNullable(retired).flatMap(List::stream))
                .toList();
    }

    /**
     * Throws a {@link ConfigurationException} if the default of {@code token_file} would give one bank the credential of
     * another. It is no rule of the topology file, because a gateway that kept its previous file would still reload the token.
     */
    public void checkTokenFiles() {
        List<ProviderConfig> providers = listWithRetired();
        List<String> urls = providers.stream()
                .filter(provider -> provider.tokenFile == null || provider.tokenFile.equals(DEFAULT_TOKEN_FILE))
                .map(ProviderConfig::url)
                .toList();
        if (urls.size() > 1 && providers.stream().anyMatch(provider -> provider.tokenFile == null)) {
            throw new ConfigurationException(
                    "provider: The banks %s would all get the credential in %s. Give each its own token_file, or set token_file for all of them if they share a credential."
                            .formatted(urls, DEFAULT_TOKEN_FILE));
        }
    }

    List<String> listSameBankIds() {
        return Stream.concat(Stream.of(url), Stream.ofNullable(sameBankUrls).flatMap(List::stream))
                .map(this::formatId)
                .distinct()
                .toList();
    }

    ProviderSpec toSpec() {
        return new ProviderSpec(
                formatId(),
                listWithRetired().stream()
                        .map(ProviderConfig::listSameBankIds)
                        .filter(ids -> ids.size() > 1)
                        .toList(),
                listWithRetired().stream().skip(1).map(ProviderConfig::formatId).toList(),
                listWithRetired().stream()
                        .flatMap(provider -> Stream.ofNullable(provider.notProcessedStatuses()))
                        .flatMap(List::stream)
                        .toList(),
                listWithRetired().stream()
                        .flatMap(provider -> Stream.ofNullable(provider.otherSystemKeyPrefixes()))
                        .flatMap(List::stream)
                        .toList(),
                Strings.nullToEmpty(bankAccountId));
    }
}
