package dev.payoutdb.server.gateway;

import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** Tells operators why one gateway sends little or nothing to one provider. */
final class ProviderConditions {
    private static final String SUBJECT = "bank";
    /** Shorter interruptions are ordinary, such as a reconnection. */
    private static final long REPORT_DELAY_MS = 5_000;

    private static final int MAX_REPORTED_KEYS = 3;

    private final String gatewayName;
    private final BankProvider provider;
    private final RequestLimiter limiter;
    private final BatchSender sender;
    private long nowMs;
    private long lastReadyAtMs;

    ProviderConditions(
            String gatewayName, BankProvider provider, RequestLimiter limiter, BatchSender sender, long nowMs) {
        this.gatewayName = gatewayName;
        this.provider = provider;
        this.limiter = limiter;
        this.sender = sender;
        this.nowMs = nowMs;
        this.lastReadyAtMs = nowMs;
    }

    void advanceTo(long timeMs) {
        nowMs = timeMs;
        lastReadyAtMs = provider.isReady() ? timeMs : lastReadyAtMs;
    }

    /** Adds the conditions. Those that stop payments get {@code stopSeverity}. */
    void reportConditions(Conditions.Sink sink, Severity stopSeverity) {
        describeFailure()
                .ifPresent(message -> sink.add("bank_circuit_open", stopSeverity, SUBJECT, message, describeRemedy()));
        if (limiter.getThrottledDurationMs() >= REPORT_DELAY_MS) {
            sink.add(
                    "bank_throttling",
                    stopSeverity,
                    SUBJECT,
                    "It throttles every request of %s (HTTP 429). The next attempt is within %d min."
                            .formatted(gatewayName, 1 + limiter.getWaitMs() / 60_000),
                    "Ask the bank for a higher quota. Sending resumes by itself.");
        } else if (nowMs - lastReadyAtMs >= REPORT_DELAY_MS) {
            sink.add(
                    "bank_unavailable",
                    stopSeverity,
                    SUBJECT,
                    "It is unavailable to %s: %s".formatted(gatewayName, provider.getUnreadyReason()),
                    "Check the bank, the network path to it, provider.url and the bank credential.");
        }
        reportSlowRequests(sink);
    }

    private Optional<String> describeFailure() {
        return sender.getBreaker().isFailing()
                ? Optional.of("Submissions of %s fail, so it sends only single payouts as probes. The last error: %s"
                        .formatted(gatewayName, sender.getBreaker().getLastError()))
                : sender.findPersistentRejection(nowMs)
                        .map(reason ->
                                "It rejects every submission of %s, so rejected payouts are sent again slowly. The last error: %s"
                                        .formatted(gatewayName, reason))
                        .or(this::describeUnfundedPayouts);
    }

    /** Their rejections are not counted, so they never raise {@code uncertain_payouts}. */
    private Optional<String> describeUnfundedPayouts() {
        List<String> keys = sender.listUnfundedKeys(nowMs);
        if (keys.isEmpty()) {
            return Optional.empty();
        }
        String reportedKeys = keys.stream().sorted().limit(MAX_REPORTED_KEYS).collect(Collectors.joining(", "));
        return Optional.of(
                "It has rejected %d or more payouts of %s, such as %s, and has since paid no amount as large. The last error: %s"
                        .formatted(keys.size(), gatewayName, reportedKeys, sender.getLastRejectionReason()));
    }

    private String describeRemedy() {
        return sender.getBreaker().isFailing()
                ? "Ask the bank about the error. Sending resumes by itself."
                : "Ask the bank about the error. Sending resumes by itself once its cause, such as a lack of funds, ends. If the error is in the payouts, they stay pending, and the gateway logs their keys: pause the outbox for %d s, cancel them, and resume. This condition then ends within %d min."
                        .formatted(
                                Math.ceilDiv(sender.getMaxResendDelayMs(), 1_000),
                                Math.ceilDiv(sender.getRejectionRetentionMs(), 60_000));
    }

    void reportSlowRequests(Conditions.Sink sink) {
        if (sender.getOldestRequestAgeMs(nowMs) >= REPORT_DELAY_MS) {
            sink.add(
                    "bank_slow",
                    Severity.WARNING,
                    SUBJECT,
                    "It takes more than %d s to answer %s, which limits the sending rate."
                            .formatted(REPORT_DELAY_MS / 1_000, gatewayName),
                    "Wait. Unanswered payouts show as uncertain until the answer arrives.");
        }
    }
}
