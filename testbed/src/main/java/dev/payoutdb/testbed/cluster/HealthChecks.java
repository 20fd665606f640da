package dev.payoutdb.testbed.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** Queries the monitoring endpoints of a process. */
final class HealthChecks {
    private static final int TIMEOUT_MS = 3_000;

    private HealthChecks() {}

    /** Returns whether the process has opened its disk and listens. It may still lack a quorum. */
    static boolean hasStarted(ClusterProcess process) {
        String path = process.kind().equals(ClusterProcess.PROVIDER) ? "/health" : "/healthz";
        return fetchBody(process.monitoringUrl() + path)
                .filter(body -> !body.startsWith("starting"))
                .isPresent();
    }

    static boolean isReady(ClusterProcess process) {
        return fetchBody(process.monitoringUrl() + "/readyz").isPresent();
    }

    /** Returns the body of a 2xx reply. */
    private static Optional<String> fetchBody(String url) {
        try {
            HttpURLConnection connection =
                    (HttpURLConnection) URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
            connection.setConnectTimeout(TIMEOUT_MS);
            connection.setReadTimeout(TIMEOUT_MS);
            try (InputStream body = connection.getInputStream()) {
                return Optional.of(new String(body.readAllBytes(), StandardCharsets.UTF_8));
            } finally {
                connection.disconnect();
            }
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
