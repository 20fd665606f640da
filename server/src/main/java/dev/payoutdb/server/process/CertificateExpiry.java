package dev.payoutdb.server.process;

import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.server.config.ConfigurationException;
import dev.payoutdb.server.security.Pem;
import dev.payoutdb.server.security.ProcessSecrets;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reports the expiry of a certificate that a process has loaded, as a gauge and as a condition. */
record CertificateExpiry(String processName, String purpose, Instant expiry, InstantSource clock)
        implements Conditions.Source {
    private static final Duration WARNING_PERIOD = Duration.ofDays(21);
    private static final Duration CRITICAL_PERIOD = Duration.ofDays(3);

    /** Covers the transport certificate, its authority, and a served HTTPS certificate. */
    static void registerAll(ProcessContext context) {
        ProcessSecrets secrets = context.secrets();
        register(context, "transport", context.identity()::getCertificateExpiry);
        register(context, "authority", context.identity()::getAuthorityExpiry);
        if (Stream.of(context.config().apiAddress(), context.config().monitoringAddress())
                .anyMatch(address -> address != null && !address.isLoopback())) {
            Instant httpsExpiry = readExpiry(secrets.getHttpsCertificate());
            register(context, "https", () -> httpsExpiry);
        }
    }

    /** While {@code expiry} gives null, there is no such certificate, and the gauge is NaN. */
    static void register(ProcessContext context, String purpose, Supplier<@Nullable Instant> expiry) {
        Gauge.builder(
                        "payoutdb.certificate.expiry.time.seconds",
                        () -> Optional.ofNullable(expiry.get())
                                .map(time -> (double) time.getEpochSecond())
                                .orElse(Double.NaN))
                .description("When a certificate that the process has loaded expires, in Unix time.")
                .tag("purpose", purpose)
                .register(context.metrics());
        context.conditions()
                .addSource(sink -> Optional.ofNullable(expiry.get())
                        .ifPresent(time -> new CertificateExpiry(
                                        context.config().name(), purpose, time, InstantSource.system())
                                .reportConditions(sink)));
    }

    static Instant readExpiry(Path file) {
        try {
            return Pem.findEarliestExpiry(Files.readString(file, StandardCharsets.ISO_8859_1))
                    .orElseThrow(() -> new GeneralSecurityException(file + " has no certificate"));
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new ConfigurationException("Cannot read the certificate %s: %s".formatted(file, e), e);
        }
    }

    @Override
    public void reportConditions(Conditions.Sink sink) {
        Duration remaining = Duration.between(clock.instant(), expiry);
        if (remaining.compareTo(WARNING_PERIOD) < 0) {
            sink.add(
                    purpose + "_certificate_expiry",
                    remaining.compareTo(CRITICAL_PERIOD) < 0 ? Severity.CRITICAL : Severity.WARNING,
                    processName,
                    (remaining.isNegative()
                                    ? "Its %s certificate expired on %s, so new connections fail."
                                    : "Its %s certificate expires on %s.")
                            .formatted(purpose, LocalDate.ofInstant(expiry, ZoneOffset.UTC)),
                    "Renew the certificate, and restart the process.");
        }
    }
}
