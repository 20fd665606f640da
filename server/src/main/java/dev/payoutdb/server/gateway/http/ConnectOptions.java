package dev.payoutdb.server.gateway.http;

import static com.google.common.base.Preconditions.checkArgument;

import dev.payoutdb.server.gateway.BankProviderConfig;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.ClientSSLOptions;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import io.vertx.core.net.ProxyOptions;
import io.vertx.core.net.ProxyType;
import java.net.URI;

/** Translates a provider's URL, certificates and proxy for Vert.x. */
final class ConnectOptions {
    private static final long CONNECT_TIMEOUT_MS = 2_000;

    private ConnectOptions() {}

    /** Throws {@link IllegalArgumentException} for an unreadable certificate, key or proxy credential. */
    static HttpConnectOptions createOptions(Vertx vertx, BankProviderConfig config) {
        URI url = config.url();
        boolean tls = url.getScheme().equals("https");
        HttpConnectOptions options = new HttpConnectOptions()
                .setProtocolVersion(HttpVersion.HTTP_1_1)
                .setHost(url.getHost())
                .setPort(url.getPort() >= 0 ? url.getPort() : tls ? 443 : 80)
                .setSsl(tls)
                .setConnectTimeout(CONNECT_TIMEOUT_MS);
        if (tls) {
            options.setSslOptions(createTlsOptions(vertx, config.connection()));
        }
        URI proxyUrl = config.connection().proxyUrl();
        if (proxyUrl != null) {
            options.setProxyOptions(
                    createProxyOptions(proxyUrl, config.connection().proxyCredential()));
        }
        return options;
    }

    private static ClientSSLOptions createTlsOptions(Vertx vertx, BankProviderConfig.Connection connection) {
        ClientSSLOptions options = new ClientSSLOptions().setHostnameVerificationAlgorithm("HTTPS");
        try {
            if (!connection.authoritiesPem().isEmpty()) {
                PemTrustOptions authorities =
                        new PemTrustOptions().addCertValue(Buffer.buffer(connection.authoritiesPem()));
                authorities.loadKeyStore(vertx);
                options.setTrustOptions(authorities);
            }
            if (!connection.clientCertificatePem().isEmpty()) {
                PemKeyCertOptions identity = new PemKeyCertOptions()
                        .setCertValue(Buffer.buffer(connection.clientCertificatePem()))
                        .setKeyValue(Buffer.buffer(connection.clientKeyPem()));
                identity.loadKeyStore(vertx);
                options.setKeyCertOptions(identity);
            }
        } catch (Exception e) {
            throw new IllegalArgumentException(
                    "ca_file, client_certificate_file or client_key_file is not valid PEM: " + e.getMessage(), e);
        }
        return options;
    }

    private static ProxyOptions createProxyOptions(URI proxyUrl, String credential) {
        ProxyOptions options = new ProxyOptions()
                .setType(ProxyType.HTTP)
                .setHost(proxyUrl.getHost())
                .setPort(proxyUrl.getPort());
        if (!credential.isEmpty()) {
            int separatorIndex = credential.indexOf(':');
            checkArgument(separatorIndex > 0, "proxy_credential_file must hold USER:PASSWORD");
            options.setUsername(credential.substring(0, separatorIndex))
                    .setPassword(credential.substring(separatorIndex + 1));
        }
        return options;
    }
}
