package dev.payoutdb.testbed.proxy;

import dev.payoutdb.testbed.json.JsonFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;

/** The client of {@link ProxyControlServer}. */
public record ProxyControlClient(String baseUrl, String token) {
    private static final int TIMEOUT_MS = 30_000;

    /** Replaces the proxy's faults, and returns when they apply to every connection. */
    public void putFaults(NetworkFaults faults) throws IOException {
        HttpURLConnection connection = (HttpURLConnection)
                URI.create(baseUrl + ProxyControlServer.FAULTS_PATH).toURL().openConnection(Proxy.NO_PROXY);
        try {
            connection.setRequestMethod("PUT");
            connection.setRequestProperty("Authorization", "Bearer " + token);
            connection.setConnectTimeout(TIMEOUT_MS);
            connection.setReadTimeout(TIMEOUT_MS);
            connection.setDoOutput(true);
            try (OutputStream body = connection.getOutputStream()) {
                JsonFiles.MAPPER.writeValue(body, faults);
            }
            if (connection.getResponseCode() != HttpURLConnection.HTTP_NO_CONTENT) {
                throw new IOException("The proxy answered with status=" + connection.getResponseCode());
            }
        } finally {
            connection.disconnect();
        }
    }
}
