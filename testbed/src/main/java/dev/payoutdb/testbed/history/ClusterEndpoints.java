package dev.payoutdb.testbed.history;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a client reaches a cluster.
 *
 * @param apiUrls the routers, in order of preference
 * @param caFile the PEM certificates that sign the servers' certificates, or null for the JDK's trust store
 */
public record ClusterEndpoints(
        List<URI> apiUrls,
        String clientToken,
        String operatorToken,
        URI providerUrl,
        String providerToken,
        @Nullable Path caFile) {
    public ClusterEndpoints {
        apiUrls = List.copyOf(apiUrls);
        checkArgument(!apiUrls.isEmpty(), "apiUrls is empty");
    }

    /** Reads the {@code cluster.json} of a local cluster, and prefers the router in {@code east}. */
    public static ClusterEndpoints readClusterDirectory(Path directory) throws IOException {
        JsonNode cluster =
                ApiModel.JSON.readTree(directory.resolve("cluster.json").toFile());
        List<URI> urls = cluster.required("api_urls")
                .propertyStream()
                .sorted(Comparator.comparing(entry -> !entry.getKey().equals("east")))
                .map(entry -> URI.create(entry.getValue().asText()))
                .toList();
        return new ClusterEndpoints(
                urls,
                cluster.required("client_token").asText(),
                cluster.required("operator_token").asText(),
                URI.create(cluster.required("provider_url").asText()),
                cluster.required("provider_token").asText(),
                null);
    }

    public ClusterEndpoints withApiUrls(List<URI> urls) {
        return new ClusterEndpoints(urls, clientToken, operatorToken, providerUrl, providerToken, caFile);
    }

    @Override
    public String toString() {
        return "ClusterEndpoints[apiUrls=%s, providerUrl=%s]".formatted(apiUrls, providerUrl);
    }
}
