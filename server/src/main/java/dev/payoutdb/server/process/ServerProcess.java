package dev.payoutdb.server.process;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.Release;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.version.ClusterVersion;
import dev.payoutdb.core.version.VersionRange;
import dev.payoutdb.server.config.ConfigurationException;
import dev.payoutdb.server.config.ProcessConfig;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.server.config.TopologySource;
import dev.payoutdb.server.logging.LogConfigurator;
import dev.payoutdb.server.security.ProcessSecrets;
import dev.payoutdb.server.transport.TlsIdentity;
import dev.payoutdb.server.transport.VersionGuard;
import dev.payoutdb.storage.log.UnsupportedFormatException;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one process of the topology in this JVM, until SIGTERM or a fatal error ends the JVM. */
public final class ServerProcess {
    /** The exit code after a defect or a disk failure. A supervisor should restart the process. */
    public static final int FATAL_ERROR_EXIT_CODE = 70;

    private static final Logger LOG = LoggerFactory.getLogger(ServerProcess.class);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration FAILURE_REPORT_TIMEOUT = Duration.ofSeconds(3);

    private final ProcessConfig config;
    private final @Nullable DataDirectory directory;
    private final Conditions conditions = new Conditions();
    private volatile boolean failed;

    private ServerProcess(ProcessConfig config, @Nullable DataDirectory directory) {
        this.config = config;
        this.directory = directory;
    }

    /**
     * Runs the process {@code name}. It returns only by throwing, for a process that cannot start.
     *
     * @param dataDirectory is unused by a router, and required by the other kinds
     * @param expectedKind the kind that the process must have, or null for any
     */
    public static void run(
            Path topologyPath, String name, @Nullable Path dataDirectory, @Nullable ProcessKind expectedKind)
            throws InterruptedException {
        LogConfigurator.configureServer(name);
        TopologyFile file = TopologyFile.read(topologyPath);
        ProcessConfig config = file.getProcess(name);
        if (expectedKind != null && config.kind() != expectedKind) {
            throw new ConfigurationException("%s has kind=%s in the topology. Start it with 'payoutdb %2$s'."
                    .formatted(name, config.kind().name().toLowerCase(Locale.ROOT)));
        }
        TopologySource topologySource = new TopologySource(file);
        ProcessSecrets secrets = ProcessSecrets.locate(file.resolveSecretsDirectory(topologyPath), name);
        PrometheusMeterRegistry metrics = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        metrics.config().meterFilter(new MetricDescriptions());
        X509Certificate certificate = secrets.verify(topologySource.getTopology(), name);
        if (topologySource.isRevoked(certificate)) {
            throw new ConfigurationException(
                    "%s is in revoked_certificates, or below certificate_generations. Install the secrets that 'payoutdb revoke' issued for %s."
                            .formatted(secrets.getCertificate(), name));
        }
        ProcessMetrics.register(metrics);
        ServerProcess process = new ServerProcess(config, openDataDirectory(dataDirectory, file, config));
        TopologyReloader reloader =
                new TopologyReloader(topologyPath, topologySource, config, process.conditions, metrics);
        TlsIdentity identity = new TlsIdentity(secrets);
        SecretsReloader secretsReloader =
                new SecretsReloader(config, secrets, topologySource, identity, process.conditions);
        Service service = process.startProcess(topologySource, secrets, identity, metrics);
        process.conditions.addSource(topologySource.getResolver()::reportConditions);
        try {
            reloader.run(() -> {
                topologySource.refreshHosts();
                secretsReloader.reloadIfChanged();
                service.reload();
            });
        } catch (RuntimeException | Error e) {
            // The shutdown hook would end the process with exit code 0.
            process.haltOnError(e);
        }
    }

    private static @Nullable DataDirectory openDataDirectory(
            @Nullable Path path, TopologyFile file, ProcessConfig config) {
        if (config.kind() == ProcessKind.ROUTER) {
            return null;
        }
        if (path == null) {
            throw new ConfigurationException(config.name() + " needs --data-directory");
        }
        return DataDirectory.open(path, file, config);
    }

    private Service startProcess(
            TopologySource topologySource,
            ProcessSecrets secrets,
            TlsIdentity identity,
            PrometheusMeterRegistry metrics) {
        Thread.setDefaultUncaughtExceptionHandler((_, error) -> haltOnError(error));
        MonitoringServer monitoring = new MonitoringServer(metrics);
        if (config.monitoringAddress() != null) {
            monitoring.listen(config.monitoringAddress(), secrets);
        }
        if (directory != null) {
            ProcessMetrics.register(metrics, directory);
            new DiskSpaceMonitor(config.name(), directory::getUsableBytes, conditions).start();
            DiskLatencyMonitor.start(config.name(), directory.getLatencyProbePath(), conditions);
        }
        ExecutorService blockingExecutor = Executors.newCachedThreadPool(
                Thread.ofPlatform().name("blocking-", 0).daemon().factory());
        VersionGuard versionGuard = new VersionGuard(createClusterVersion(), this::exitForVersion);
        conditions.addSource(versionGuard::reportRefusals);
        ProcessContext context = new ProcessContext(
                config,
                topologySource,
                secrets,
                identity,
                versionGuard,
                metrics,
                conditions,
                blockingExecutor,
                this::haltOnError);
        CertificateExpiry.registerAll(context);
        Service service;
        try {
            service = startService(context);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> stopProcess(service, monitoring), "shutdown"));
            monitoring.setService(service);
            if (directory != null) {
                new DirectoryWatchdog(directory.listPermanentPaths()).start(this::haltOnError);
                new StoreVerifier(context, directory, service.getStoreChecks()).start();
            }
        } catch (UnsupportedFormatException e) {
            throw new ConfigurationException(String.valueOf(e.getMessage()), e);
        } catch (ConfigurationException e) {
            throw e;
        } catch (RuntimeException | Error e) {
            haltOnError(e);
            throw e;
        }
        LOG.info(
                "Started: version={} cluster_id={} site={} pid={}",
                Release.VERSION,
                topologySource.getFile().clusterId(),
                config.site(),
                ProcessHandle.current().pid());
        return service;
    }

    private ClusterVersion createClusterVersion() {
        return new ClusterVersion(
                VersionRange.SUPPORTED, directory == null ? 0 : directory.getFinalizedVersion(), version -> {
                    if (directory != null) {
                        storeFinalizedVersion(directory, version);
                    }
                    LOG.info("Using the finalized cluster_version={}", version);
                });
    }

    private void storeFinalizedVersion(DataDirectory dataDirectory, int version) {
        try {
            dataDirectory.storeFinalizedVersion(version);
        } catch (IOException e) {
            haltOnError(e);
        }
    }

    private void exitForVersion(String message) {
        try {
            if (directory != null) {
                directory.removeAssumedVersion();
            }
        } catch (IOException e) {
            LOG.warn("Cannot remove the assumed cluster_version from the data directory", e);
        }
        exitWithError(message);
    }

    /** Ends a process that has found, after its start, that it cannot join the cluster. */
    private static void exitWithError(String message) {
        System.err.println("error: " + message);
        exitProcess(1);
    }

    private Service startService(ProcessContext context) {
        return switch (config.kind()) {
            case NODE -> new NodeService(context, requireNonNull(directory));
            case WITNESS -> new WitnessService(context, requireNonNull(directory));
            case GATEWAY -> new GatewayService(context, requireNonNull(directory));
            case COORDINATOR -> new CoordinatorHost(context, requireNonNull(directory));
            case ROUTER -> new RouterService(context);
        };
    }

    private void stopProcess(Service service, MonitoringServer monitoring) {
        LOG.info("Stopping");
        monitoring.markStopping();
        runAfter(
                STOP_TIMEOUT,
                () -> haltOnError(new TimeoutException("The stop took over %d s".formatted(STOP_TIMEOUT.toSeconds()))));
        service.stop();
        LOG.info("Stopped");
        exitProcess(failed ? FATAL_ERROR_EXIT_CODE : 0);
    }

    /** Ends the process without an orderly stop, which would write state that the error has made doubtful. */
    private void haltOnError(Throwable error) {
        failed = true;
        try {
            // The report can block on the disk that has just failed.
            runAfter(FAILURE_REPORT_TIMEOUT, () -> Runtime.getRuntime().halt(FATAL_ERROR_EXIT_CODE));
            LOG.error("Halting after a fatal error", error);

        } finally {
            exitProcess(FATAL_ERROR_EXIT_CODE);
        }
    }

    private static void exitProcess(int exitCode) {
        try {
            LogConfigurator.stopLogging();
        } finally {
            Runtime.getRuntime().halt(exitCode);
        }
    }

    private static void runAfter(Duration delay, Runnable task) {
        CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
                .execute(task);
    }
}
