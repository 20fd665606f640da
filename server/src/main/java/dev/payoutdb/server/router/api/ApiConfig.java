package dev.payoutdb.server.router.api;

import static com.google.common.base.Preconditions.checkArgument;

import dev.payoutdb.server.config.Address;
import dev.payoutdb.server.security.CredentialFile;
import io.vertx.core.net.KeyCertOptions;
import org.jspecify.annotations.Nullable;

/**
 * Where a router serves the HTTP API.
 *
 * @param port 0 selects a free one
 * @param tls the server's key and certificate, or null for plain HTTP, which is allowed on loopback only
 */
public record ApiConfig(String host, int port, @Nullable KeyCertOptions tls, CredentialFile credentialFile) {
    public ApiConfig {
        checkArgument(port >= 0 && port <= 65_535, "port must be 0 to 65535, was %s", port);
        checkArgument(
                tls != null || new Address(host, Math.max(port, 1)).isLoopback(),
                "The API needs TLS, because host=%s is not a loopback address. Configure a certificate and a key.",
                host);
    }
}
