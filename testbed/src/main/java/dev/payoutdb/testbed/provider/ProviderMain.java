package dev.payoutdb.testbed.provider;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the simulated provider in the foreground, on its own or as {@code payoutdb provider}. */
@Command(name = "provider", description = "Runs the simulated bank in the foreground.")
public final class ProviderMain implements Callable<Integer> {
    @Option(
            names = "--data-directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Holds the receipt log and the settings. It is created if it is missing.")
    private Path dataDirectory;

    @Option(
            names = "--host",
            defaultValue = "127.0.0.1",
            description = "The address to bind. Default: ${DEFAULT-VALUE}.")
    private String host;

    @Option(names = "--port", required = true, description = "The TCP port, or 0 for a free one.")
    private int port;

    @Option(
            names = "--token-file",
            required = true,
            paramLabel = "FILE",
            description = "Holds the bearer token that callers must present.")
    private Path tokenFile;

    @Option(
            names = "--settings",
            defaultValue = "{}",
            paramLabel = "JSON",
            description = "Changes the stored settings, as in '{\"latency_ms\": 10}'.")
    private String settingChanges;

    @ArgGroup(exclusive = false, heading = "To take NACHA files over SFTP:%n")
    private @Nullable AchOptions ach;

    static final class AchOptions {
        @Option(
                names = "--sftp-port",
                required = true,
                description = "The TCP port of the SFTP server. Its password is the token.")
        int sftpPort;

        @Option(
                names = "--archive",
                required = true,
                paramLabel = "DIRECTORY",
                description = "The adapter's archive, from which the arrivals get their keys.")
        Path archive;
    }

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ProviderMain()).execute(arguments));
    }

    /** Serves until the process is signalled. Every confirmed receipt is already durable, so no cleanup is needed. */
    @Override
    public Integer call() throws IOException, InterruptedException {
        String token = Files.readString(tokenFile).strip();
        try (ProviderServer server = ProviderServer.start(
                dataDirectory,
                host,
                port,
                token,
                settingChanges,
                ach == null
                        ? null
                        : new AchBank.Options(
                                URI.create("sftp://%s:%d/".formatted(host, ach.sftpPort)),
                                ach.archive.toAbsolutePath()))) {
            System.out.printf(
                    "The simulated provider listens on http://%s:%d with %d receipts%n",
                    host, server.getPort(), server.getReceiptCount());
            new CountDownLatch(1).await();
        }
        return 0;
    }
}
