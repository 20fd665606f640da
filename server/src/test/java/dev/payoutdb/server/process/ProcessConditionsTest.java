package dev.payoutdb.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import java.time.Duration;
import java.time.Instant;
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
}
