package dev.payoutdb.server.process;

import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.server.config.ProcessConfig;
import dev.payoutdb.server.config.TopologySource;
import dev.payoutdb.server.security.ProcessSecrets;
import dev.payoutdb.server.transport.TlsIdentity;
import dev.payoutdb.server.transport.VersionGuard;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.ExecutorService;
import java.util.function.Consumer;

/** What the event loops of one process share. */
record ProcessContext(
        ProcessConfig config,
        TopologySource topologySource,
        ProcessSecrets secrets,
        TlsIdentity identity,
        VersionGuard versionGuard,
        MeterRegistry metrics,
        Conditions conditions,
        ExecutorService blockingExecutor,
        Consumer<Throwable> fatalErrorHandler) {}
