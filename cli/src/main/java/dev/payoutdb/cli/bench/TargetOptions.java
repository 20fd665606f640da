package dev.payoutdb.cli.bench;

import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.testbed.history.CheckOptions;
import dev.payoutdb.testbed.history.ClusterEndpoints;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Names a running cluster, and says how to check it. */
final class TargetOptions {
    @Option(names = "--dir", paramLabel = "D", description = "Use the running local cluster in this directory.")
    @Nullable
    Path directory;

    @Option(
            names = "--url",
            paramLabel = "U",
            description = {
                "Use this router. Repeat it for failover, nearest first. Needs --provider-url and the environment variables",
                "PAYOUTDB_CLIENT_TOKEN, PAYOUTDB_OPERATOR_TOKEN and PAYOUTDB_PROVIDER_TOKEN."
            })
    List<URI> urls = new ArrayList<>();

    @Option(
            names = "--provider-url",
            paramLabel = "U",
            description = "The simulated provider, whose log the checker reads.")
    @Nullable
    URI providerUrl;

    @Option(
            names = "--ca-file",
            paramLabel = "F",
            description = "The PEM certificate that signs the routers' certificates.")
    @Nullable
    Path caFile;

    @Option(
            names = "--exclusive",
            description = "The running cluster has had no other clients, so any other key is a violation.")
    boolean exclusive;

    @Option(
            names = "--receipts-by-key",
            description = "Look up this history's receipts, instead of reading the provider's whole log.")
    boolean receiptsByKey;

    @Option(
            names = "--settle-timeout",
            paramLabel = "S",
            defaultValue = "120",
            description = "Seconds to wait for the outboxes to drain. Default: ${DEFAULT-VALUE}.")
    int settleSeconds;

    @Option(
            names = "--clock-tolerance-ms",
            paramLabel = "MS",
            defaultValue = "2",
            description =
                    "The largest offset between the clocks of the nodes and the provider. Default: ${DEFAULT-VALUE}.")
    int clockToleranceMs;

    boolean namesCluster() {
        if (directory != null && !urls.isEmpty()) {
            throw new CommandException("--dir and --url exclude each other");
        }
        return directory != null || !urls.isEmpty();
    }

    ClusterEndpoints readEndpoints() throws IOException {
        if (!namesCluster()) {
            throw new CommandException("--dir or --url is required");
        }
        if (directory != null) {
            return ClusterEndpoints.readClusterDirectory(directory);
        }
        if (providerUrl == null) {
            throw new CommandException("--url needs --provider-url, because the checker reads the provider's log");
        }
        return new ClusterEndpoints(
                urls,
                readToken("PAYOUTDB_CLIENT_TOKEN"),
                readToken("PAYOUTDB_OPERATOR_TOKEN"),
                providerUrl,
                readToken("PAYOUTDB_PROVIDER_TOKEN"),
                caFile);
    }

    CheckOptions createCheckOptions() {
        return new CheckOptions(
                exclusive || !namesCluster(),
                Duration.ofSeconds(settleSeconds),
                Duration.ofMillis(clockToleranceMs),
                0,
                receiptsByKey,
                _ -> true);
    }

    private static String readToken(String variable) {
        String token = System.getenv(variable);
        if (token == null || token.isBlank()) {
            throw new CommandException("--url needs the environment variable " + variable);
        }
        return token.strip();
    }
}
