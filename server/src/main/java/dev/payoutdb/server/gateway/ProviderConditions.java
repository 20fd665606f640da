package dev.payoutdb.server.gateway;

import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.server.protocol.BankIdentities;
import java.util.Optional;

/** Tells operators why one gateway sends little or nothing to one provider. */
final class ProviderConditions {
    private static final String SUBJECT = "bank";
    /** Shorter interruptions are ordinary, such as a reconnection. */
    private static final long REPORT_DELAY_MS = 5_000;

    private final String gatewayName;
    private final String providerId;
    private final BankProvider provider;
    private final BankProof proof;
    private final RequestLimiter limiter;
    private final BatchSender sender;
    private long nowMs;
    private long lastReadyAtMs;

    ProviderConditions(
            String gatewayName,
            String providerId,
            BankProvider provider,
            BankProof proof,
            RequestLimiter limiter,
            BatchSender sender,
            long nowMs) {
        this.gatewayName = gatewayName;
        this.providerId = providerId;
        this.provider = provider;
        this.proof = proof;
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
        if (sender.getBreaker().isFailing()) {
            sink.add(
                    "bank_circuit_open",
                    stopSeverity,
                    SUBJECT,
                    "Submissions of %s fail, so it sends only single payouts as probes. The last error: %s"
                            .formatted(gatewayName, sender.getBreaker().getLastError()),
                    "Ask the bank about the error. Sending resumes by itself.");
        }
        Optional<String> defect = provider.getCapabilities().findDefect();
        if (defect.isPresent()) {
            sink.add(
                    "bank_unsupported",
                    stopSeverity,
                    SUBJECT,
                    "%s sends nothing to %s. %s.".formatted(gatewayName, providerId, defect.get()),
                    "Use an interface of the bank that has this evidence, and test it with payoutdb check-adapter. See 'What a bank must offer' in docs/bank-provider.md.");
        } else if (proof.isMismatch()) {
            sink.add(
                    "bank_identity_mismatch",
                    stopSeverity,
                    SUBJECT,
                    "The server at %s is not the known bank account, so %s sends it nothing. %s."
                            .formatted(providerId, gatewayName, proof.getFailure()),
                    "Correct the route, provider.url or the bank credential: they may lead to a sandbox. Only if the bank confirms that this server is your account, and has dropped its old receipts or renamed the account, run: payoutdb configuration confirm '%s=%s' --all"
                            .formatted(BankIdentities.CONFIRMATION_FIELD, providerId));
        } else if (limiter.getThrottledDurationMs() >= REPORT_DELAY_MS) {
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
        provider.listProblems()
                .forEach(problem ->
                        sink.add(problem.code(), problem.severity(), SUBJECT, problem.message(), problem.remedy()));
        reportSlowRequests(sink);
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
