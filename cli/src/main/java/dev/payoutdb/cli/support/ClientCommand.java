package dev.payoutdb.cli.support;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Splitter;
import dev.payoutdb.client.ClientOptions;
import dev.payoutdb.client.model.Problem;
import dev.payoutdb.core.payout.Employers;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The base of the commands that call the HTTP API: their connection options, and their output. */
public abstract class ClientCommand implements Callable<Integer> {
    private static final String TOKEN_VARIABLE = "PAYOUTDB_TOKEN";
    private static final int SHORT_RETRY_TIMEOUT_SECONDS = 10;
    private static final Set<String> EMPLOYER_COMMANDS = Set.of(
            "pay",
            "pay-run",
            "payout",
            "cancel",
            "reissue",
            "write-off",
            "changes",
            "export",
            "uncertain",
            "conflict",
            "rejected");

    @Option(names = "--json", description = "Print JSON instead of tables.")
    protected boolean json;

    @Option(
            names = "--dir",
            paramLabel = "D",
            description = "Use the local cluster in this directory. Default: $PAYOUTDB_DIR.")
    private @Nullable Path directory;

    @Option(
            names = "--url",
            paramLabel = "U",
            split = ",",
            description =
                    "Use these routers, nearest first. The token is $PAYOUTDB_TOKEN or --token-file. Default: $PAYOUTDB_URL.")
    private List<URI> urls = new ArrayList<>();

    @Option(
            names = "--employer",
            paramLabel = "ID",
            description =
                    "Act for this employer, with its keys, accounts and pay runs. Default: the credential's employer.")
    private @Nullable String employer;

    @Option(names = "--token-file", paramLabel = "F", description = "Read the bearer token from this file.")
    private @Nullable Path tokenFile;

    @Option(
            names = "--ca-file",
            paramLabel = "F",
            defaultValue = "${env:PAYOUTDB_CA_FILE}",
            description = "The PEM certificate that signs the routers' certificates. Default: $PAYOUTDB_CA_FILE.")
    private @Nullable Path caFile;

    @Option(
            names = "--retry-timeout",
            paramLabel = "S",
            description =
                    "Seconds for which a failed request is retried. Default: 120 for pay, audit and exports, otherwise 10.")
    private @Nullable Integer retryTimeoutSeconds;

    @Spec
    private CommandSpec spec;

    protected final Terminal getTerminal() {
        return new Terminal(spec.commandLine());
    }

    /** Returns when the user started this command, on the scale of {@link System#nanoTime}. Call it before any request. */
    protected final long getStartedAtNanos() {
        return spec.root().userObject() instanceof StartTimeSource source
                ? source.getStartedAtNanos()
                : System.nanoTime();
    }

    /** Throws a usage error unless {@code condition} holds. */
    protected final void checkUsage(boolean condition, String message) {
        if (!condition) {
            throw new ParameterException(spec.commandLine(), message);
        }
    }

    protected final List<String> listGivenOptions() {
        return spec.commandLine().getParseResult().matchedOptions().stream()
                .map(OptionSpec::longestName)
                .toList();
    }

    /** Returns whether the command is long work that should outlast a failover. */
    protected boolean isLongRunning() {
        return false;
    }

    protected final boolean hasRetryTimeoutOption() {
        return retryTimeoutSeconds != null;
    }

    protected final Duration getRetryTimeout() {
        return Duration.ofSeconds(
                retryTimeoutSeconds != null
                        ? retryTimeoutSeconds
                        : isLongRunning() ? 120 : SHORT_RETRY_TIMEOUT_SECONDS);
    }

    /** Returns whether an option or an environment variable names a cluster. */
    protected final boolean hasConnection() {
        return directory != null
                || !urls.isEmpty()
                || System.getenv("PAYOUTDB_DIR") != null
                || System.getenv("PAYOUTDB_URL") != null;
    }

    /** Returns the local cluster's file, or null if the command uses URLs. */
    protected final @Nullable LocalClusterAccess readClusterFile() throws IOException {
        checkUsage(directory == null || urls.isEmpty(), "--dir and --url exclude each other");
        if (directory != null) {
            return LocalClusterAccess.read(directory);
        }
        if (!urls.isEmpty()) {
            return null;
        }
        String defaultDirectory = System.getenv("PAYOUTDB_DIR");
        checkUsage(
                (defaultDirectory == null) != (System.getenv("PAYOUTDB_URL") == null),
                "Give --dir or --url, or set exactly one of PAYOUTDB_DIR and PAYOUTDB_URL");
        return defaultDirectory == null ? null : LocalClusterAccess.read(Path.of(defaultDirectory));
    }

    /** Returns the client's options. {@code localToken} selects the credential of a local cluster. */
    protected final ClientOptions createClientOptions(Function<LocalClusterAccess, String> localToken)
            throws IOException {
        String commandName = Splitter.on(' ').splitToList(spec.qualifiedName()).get(1);
        checkUsage(
                employer == null || EMPLOYER_COMMANDS.contains(commandName),
                "--employer does not apply to %s, which concerns all employers".formatted(commandName));
        checkUsage(employer == null || Employers.isValidName(employer), "--employer " + Employers.NAME_RULE);
        LocalClusterAccess cluster = readClusterFile();
        List<URI> routerUrls = urls;
        if (cluster != null) {
            routerUrls = new TreeMap<>(cluster.apiUrls())
                    .values().stream().map(URI::create).toList();
        } else if (urls.isEmpty()) {
            routerUrls = Splitter.on(',')
                    .trimResults()
                    .splitToStream(requireNonNull(System.getenv("PAYOUTDB_URL")))
                    .map(URI::create)
                    .toList();
        }
        String token = cluster != null && tokenFile == null
                ? (employer == null ? localToken.apply(cluster) : cluster.operatorToken())
                : readToken(tokenFile, "--token-file", TOKEN_VARIABLE);
        return configureRetries(new ClientOptions(routerUrls, token))
                .setCaFile(caFile)
                .setEmployer(employer)
                .setRequestTimeout(Duration.ofSeconds(isLongRunning() ? 30 : 8));
    }

    /** Gives {@code options} the retry timeout. A command that may wait for long prints the cause meanwhile. */
    protected final ClientOptions configureRetries(ClientOptions options) {
        return options.setFailureListener(createFailureListener()).setRetryTimeout(getRetryTimeout());
    }

    protected final BiConsumer<Problem, Duration> createFailureListener() {
        return getRetryTimeout().toSeconds() > SHORT_RETRY_TIMEOUT_SECONDS
                ? new RetryNotes(getTerminal())
                : (_, _) -> {};
    }

    protected final String readToken(@Nullable Path file, String option, String variable) throws IOException {
        String token = file != null ? Files.readString(file) : requireNonNullElse(System.getenv(variable), "");
        checkUsage(
                !token.isBlank(),
                "A token is required in the environment variable %s, or in the file that %s names"
                        .formatted(variable, option));
        return token.strip();
    }
}
