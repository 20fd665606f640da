package dev.payoutdb.server.gateway.http;

import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import dev.payoutdb.server.gateway.BankCapabilities;
import dev.payoutdb.server.gateway.BankProvider.Limits;
import dev.payoutdb.server.gateway.http.ProviderExchange.Reply;
import java.util.OptionalLong;

/** The lowest of the configured limits, those that the provider states, and those that its refusals imply. Thread-safe. */
final class ProviderLimits {
    private final Limits configured;
    private volatile Limits limits;
    /** The size that the provider last stated. Guarded by this. */
    private int statedRequestSize = Integer.MAX_VALUE;
    /** Half of a size that got a 413 although it was within the stated one, as under a byte limit. Guarded by this. */
    private int inferredRequestSize = Integer.MAX_VALUE;

    /** The rate that the provider last stated, or 0. Guarded by this. */
    private int statedRate;

    /** What the last reply with status 200 stated. */
    private volatile OptionalLong receiptLagBoundMs = OptionalLong.empty();

    private volatile BankCapabilities capabilities = BankCapabilities.FULL;

    ProviderLimits(Limits configured) {
        this.configured = configured;
        this.limits = configured;
    }

    Limits getLimits() {
        return limits;
    }

    BankCapabilities getCapabilities() {
        return capabilities;
    }

    OptionalLong findReceiptLagBoundMs() {
        return receiptLagBoundMs;
    }

    /** Adopts the limits in the headers of {@code reply}. {@code rejectedSize} is the size that got a 413, or 0. */
    synchronized void updateLimits(Reply reply, int rejectedSize) {
        if (reply.status() == ProviderExchange.STATUS_OK) {
            capabilities = CapabilityHeaders.readCapabilities(reply.headers(), capabilities);
            Integer boundMs = Ints.tryParse(Strings.nullToEmpty(reply.headers().get("Max-Receipt-Lag-Ms")));
            receiptLagBoundMs = boundMs == null || boundMs < 0 ? OptionalLong.empty() : OptionalLong.of(boundMs);
        }
        int headerSize = reply.getIntHeader("Max-Payouts-Per-Request");
        statedRequestSize = headerSize > 0 ? headerSize : statedRequestSize;
        if (rejectedSize > 0 && rejectedSize <= statedRequestSize) {
            inferredRequestSize = Math.clamp(rejectedSize / 2, 1, inferredRequestSize);
        }
        if (reply.headers().contains("Max-Requests-Per-Second")) {
            statedRate = reply.getIntHeader("Max-Requests-Per-Second");
        }
        combineLimits();
    }

    /** Reverts one halving after a 413, and returns whether the size is still below the configured one. */
    synchronized boolean doubleInferredRequestSize() {
        inferredRequestSize = Ints.saturatedCast(2L * inferredRequestSize);
        combineLimits();
        return inferredRequestSize < configured.maxPayoutsPerRequest();
    }

    private void combineLimits() {
        int configuredRate = configured.maxRequestsPerSecond();
        limits = new Limits(
                Math.min(configured.maxPayoutsPerRequest(), Math.min(statedRequestSize, inferredRequestSize)),
                statedRate == 0 || configuredRate == 0
                        ? Math.max(statedRate, configuredRate)
                        : Math.min(statedRate, configuredRate));
    }
}
