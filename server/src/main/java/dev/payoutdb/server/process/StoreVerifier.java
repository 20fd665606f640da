package dev.payoutdb.server.process;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.protocol.DamageConditions;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies all files of a process on a thread of its own, at a bounded rate. See journal/store-verification.md. */
final class StoreVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(StoreVerifier.class);

    /** A small store is verified more often than the interval requires: for one part in this many of the time. */
    private static final int PERIOD_PER_PASS_DURATION = 100;

    private static final Duration MIN_PERIOD = Duration.ofSeconds(30);
    private static final Duration MIN_REPORTED_DURATION = Duration.ofMinutes(10);
    private static final Duration SETTING_POLL_INTERVAL = Duration.ofSeconds(1);

    private final ProcessContext context;
    private final DataDirectory directory;
    private final List<StoreCheck> checks;
    private final Counter verifiedBytes;
    private final Counter passCount;
    private final Stopwatch passTimer = Stopwatch.createStarted();
    private long passBytes;

    StoreVerifier(ProcessContext context, DataDirectory directory, List<StoreCheck> checks) {
        this.directory = directory;
        this.context = context;
        this.checks = checks;
        verifiedBytes = Counter.builder("payoutdb.verification.bytes")
                .description("Bytes of this process's files whose checksums were verified")
                .register(context.metrics());
        passCount = Counter.builder("payoutdb.verification.passes")
                .description("Completed verification passes over all files of this process")
                .register(context.metrics());
    }

    void start() {
        Thread.ofPlatform().name("store-verifier").daemon().start(this::runPasses);
    }

    private void runPasses() {
        Duration period = MIN_PERIOD;
        while (true) {
            while (passTimer.elapsed().compareTo(Comparators.min(period, getInterval())) < 0) {
                reportStoresSetAside();
                Uninterruptibles.sleepUninterruptibly(Comparators.min(SETTING_POLL_INTERVAL, getInterval()));
                period = checks.stream().anyMatch(StoreCheck::needsRepair) ? MIN_PERIOD : period;
            }
            runPass();
            period = Comparators.max(MIN_PERIOD, passTimer.elapsed().multipliedBy(PERIOD_PER_PASS_DURATION));
        }
    }

    private void runPass() {
        passTimer.reset().start();
        passBytes = 0;
        reportStoresSetAside();
        String name = context.config().name();
        try {
            directory
                    .repairIdentityFile()
                    .ifPresent(damage -> DamageConditions.reportRepaired(context.conditions()::raise, name, damage));
            checks.forEach(check -> check.verifyFiles(this::recordStep));
            passCount.increment();
            context.conditions().clear("verification_failed", name);
        } catch (RuntimeException e) {
            LOG.warn("The verification pass failed", e);
            context.conditions()
                    .raise(
                            "verification_failed",
                            Severity.WARNING,
                            name,
                            "It cannot verify its files: %s.".formatted(e.getMessage()),
                            "Check its disk and its log.");
        }
        context.conditions().clear("verification_running", name);
    }

    private void reportStoresSetAside() {
        if (directory.countCorruptStores() == 0) {
            context.conditions().clear("store_set_aside", context.config().name());
        } else {
            context.conditions()
                    .raise(
                            "store_set_aside",
                            Severity.WARNING,
                            context.config().name(),
                            "It could not open a damaged store, and has moved it to corrupt-<n> in its data directory.",
                            "Check the machine's disk. Delete that directory once the process has caught up.");
        }
    }

    private void recordStep(long byteCount) {
        verifiedBytes.increment((double) byteCount);
        passBytes += byteCount;
        if (passTimer.elapsed().compareTo(MIN_REPORTED_DURATION) > 0) {
            boolean isOverdue = passTimer.elapsed().compareTo(getInterval()) > 0;
            context.conditions()
                    .raise(
                            "verification_running",
                            isOverdue ? Severity.WARNING : Severity.INFO,
                            context.config().name(),
                            "It has verified %d MiB of its files in %d minutes."
                                    .formatted(
                                            passBytes >> 20, passTimer.elapsed().toMinutes()),
                            "If a pass takes longer than verification_interval_ms, raise verification_bytes_per_second.");
        }
        Uninterruptibles.sleepUninterruptibly(
                Duration.ofSeconds(byteCount).dividedBy(getSetting(Setting.VERIFICATION_BYTES_PER_SECOND)));
    }

    private Duration getInterval() {
        return Duration.ofMillis(getSetting(Setting.VERIFICATION_INTERVAL_MS));
    }

    private long getSetting(Setting setting) {
        return context.topologySource().getTopology().getSetting(setting);
    }
}
