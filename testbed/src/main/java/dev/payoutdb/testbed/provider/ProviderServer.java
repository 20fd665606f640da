package dev.payoutdb.testbed.provider;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Suppliers;
import dev.payoutdb.storage.disk.Directories;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The simulated bank. It logs every arrival, never deduplicates, and knows no epochs. */
public final class ProviderServer implements AutoCloseable {
    private static final int WORKER_THREAD_COUNT = 8;

    private final Vertx vertx;
    private final ReceiptLog log;
    private final SandboxLog sandboxLog;
    private final SettingsFile settingsFile;
    private final int port;
    /** Gives the accepted payouts their results. */
    private final Closeable settlement;

    private ProviderServer(
            Vertx vertx,
            ReceiptLog log,
            SandboxLog sandboxLog,
            SettingsFile settingsFile,
            int port,
            Closeable settlement) {
        this.vertx = vertx;
        this.log = log;
        this.sandboxLog = sandboxLog;
        this.settingsFile = settingsFile;
        this.port = port;
        this.settlement = settlement;
    }

    /**
     * Recovers the receipt log in {@code dataDirectory}, and returns once the server listens.
     *
     * @param port the TCP port, or 0 for a free one
     */
    public static ProviderServer start(Path dataDirectory, String host, int port, String token) throws IOException {
        return start(dataDirectory, host, port, token, "{}");
    }

    /** Also applies {@code settingChanges}, a JSON object, before the first request. */
    public static ProviderServer start(Path dataDirectory, String host, int port, String token, String settingChanges)
            throws IOException {
        return start(dataDirectory, host, port, token, settingChanges, null);
    }

    /** With {@code ach}, the bank also takes NACHA files. */
    public static ProviderServer start(
            Path dataDirectory,
            String host,
            int port,
            String token,
            String settingChanges,
            AchBank.@Nullable Options ach)
            throws IOException {
        checkArgument(!token.isBlank(), "The provider's token must not be empty");
        // An existing directory may be a shared one, such as /tmp, so only the log in it is restricted.
        if (!Files.exists(dataDirectory)) {
            Directories.createPrivateDirectory(dataDirectory);
        }
        SettingsFile settingsFile = new SettingsFile(dataDirectory);
        ReceiptLog log = ReceiptLog.open(dataDirectory);
        Vertx vertx = Vertx.vertx(new VertxOptions()
                .setEventLoopPoolSize(1)
                .setWorkerPoolSize(WORKER_THREAD_COUNT)
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
        Closeable settlement = () -> {};
        try {
            settingsFile.updateSettings(settingChanges);
            ProviderApi bank = new ProviderApi(vertx, log, "", settingsFile, token);
            SandboxLog sandboxLog = new SandboxLog(dataDirectory.resolve("sandbox"));
            Supplier<ProviderApi> sandbox =
                    Suppliers.memoize(() -> new ProviderApi(vertx, sandboxLog.open(), "-sandbox", settingsFile, token));
            // The HTTP server answers health checks, so it starts last.
            settlement = ach == null
                    ? new Settler(log, settingsFile)
                    : new AchBank(dataDirectory, ach, token, log, settingsFile);
            HttpServer server = waitFor(vertx.createHttpServer(new HttpServerOptions()
                            .setHttp2ClearTextEnabled(false)
                            .setHandle100ContinueAutomatically(true))
                    .requestHandler(
                            request -> (settingsFile.getSettings().servesSandbox() && ProviderApi.isBankApi(request)
                                            ? sandbox.get()
                                            : bank)
                                    .handleRequest(request))
                    .listen(port, host));
            return new ProviderServer(vertx, log, sandboxLog, settingsFile, server.actualPort(), settlement);
        } catch (IOException | RuntimeException e) {
            waitFor(vertx.close());
            settlement.close();
            log.close();
            if (e instanceof CompletionException) {
                throw new IOException("Cannot listen on %s:%d".formatted(host, port), e.getCause());
            }
            throw e;
        }
    }

    public int getPort() {
        return port;
    }

    /** Replaces the settings that the JSON object {@code changes} names. */
    public void updateSettings(String changes) {
        settingsFile.updateSettings(changes);
    }

    public int getReceiptCount() {
        return log.countReceiptsWithoutEvents();
    }

    /** Returns the number of arrivals of a key that had arrived before. */
    public long getDuplicateCount() {
        return log.getDuplicateCount();
    }

    @Override
    public void close() {
        waitFor(vertx.close());
        try {
            settlement.close();
            sandboxLog.close();
            log.close();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot close the receipt log", e);
        }
    }

    private static <T> T waitFor(Future<T> future) {
        return future.toCompletionStage().toCompletableFuture().join();
    }

    /** The sandbox's receipts. Its directory exists only once the sandbox has got a request. */
    private static final class SandboxLog {
        private final Path directory;
        private volatile @Nullable ReceiptLog log;

        SandboxLog(Path directory) {
            this.directory = directory;
        }

        ReceiptLog open() {
            try {
                Directories.createPrivateDirectory(directory);
                ReceiptLog opened = ReceiptLog.open(directory);
                log = opened;
                return opened;
            } catch (IOException e) {
                throw new UncheckedIOException("Cannot open the sandbox's receipt log in " + directory, e);
            }
        }

        void close() throws IOException {
            ReceiptLog opened = log;
            if (opened != null) {
                opened.close();
            }
        }
    }
}
