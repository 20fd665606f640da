package dev.payoutdb.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ProcessConditionsTest {
    private static final Instant EXPIRY = Instant.parse("2030-06-30T00:00:00Z");

    private final Conditions conditions = new Conditions();
    private Instant now = EXPIRY.minus(Duration.ofDays(22));
    private long usableBytes;

    @Test
    void escalatesAsACertificateExpires() {
        conditions.addSource(new CertificateExpiry("router", "https", EXPIRY, () -> now));
        assertThat(conditions.collect()).isEmpty();

        now = EXPIRY.minus(Duration.ofDays(20));
        assertThat(conditions.collect()).extracting(Condition::getSeverity).containsExactly(Severity.WARNING);

        now = EXPIRY.plusSeconds(1);
        assertThat(conditions.collect()).extracting(Condition::getSeverity).containsExactly(Severity.CRITICAL);
        assertThat(conditions.collect().getFirst().getMessage()).contains("https certificate expired on 2030-06-30");
    }

    @Test
    void reportsALowDiskUntilSpaceIsFreed() {
        DiskSpaceMonitor monitor = new DiskSpaceMonitor("node", () -> usableBytes, conditions);
        monitor.checkSpace();
        assertThat(conditions.collect()).extracting(Condition::getCode).containsExactly("disk_low");

        usableBytes = 2L << 30;
        monitor.checkSpace();
        assertThat(conditions.collect()).isEmpty();
    }

    @Test
    void reportsADiskWhoseFsyncDoesNotReturn() {
        List<String> codesDuringFsync = new ArrayList<>();
        DiskLatencyMonitor monitor = new DiskLatencyMonitor(
                "node",
                () -> {
                    now = now.plusSeconds(10);
                    conditions.collect().forEach(condition -> codesDuringFsync.add(condition.getCode()));
                },
                () -> now.toEpochMilli());
        conditions.addSource(monitor);
        monitor.takeSample();
        assertThat(codesDuringFsync).containsExactly("disk_stalled");

        // A pause of the process between two probes says nothing about the disk.
        now = now.plusSeconds(60);
        assertThat(conditions.collect()).isEmpty();
    }

    @Test
    void reportsADiskWhoseFsyncsFailUntilOneSucceeds() {
        AtomicBoolean isFailing = new AtomicBoolean(true);
        DiskLatencyMonitor monitor = new DiskLatencyMonitor(
                "node",
                () -> {
                    if (isFailing.get()) {
                        throw new IOException("Input/output error");
                    }
                },
                () -> now.toEpochMilli());
        conditions.addSource(monitor);
        for (int second = 0; second < 10; second++) {
            assertThat(conditions.collect()).isEmpty();
            monitor.takeSample();
            now = now.plusSeconds(1);
        }
        assertThat(conditions.collect()).extracting(Condition::getCode).containsExactly("disk_stalled");

        isFailing.set(false);
        monitor.takeSample();
        assertThat(conditions.collect()).isEmpty();
    }
}
