package dev.payoutdb.server.gateway;

import java.util.function.Consumer;

/**
 * The permission to write one submission. If the gateway dies between the permission and the end of the write, the
 * submission's payouts become uncertain. Both methods are called on the gateway's event loop.
 */
public interface WriteGate {
    /** The reason of the {@code NotWritten} result after a denied permission. */
    String DENIAL_REASON = "The request got no write grant, or one of its batches was abandoned";

    /** Permits every write at once. */
    WriteGate OPEN = new WriteGate() {
        @Override
        public void requestPermission(Consumer<Boolean> onDecision) {
            onDecision.accept(true);
        }

        @Override
        public void reportWritten() {}
    };

    /**
     * Asks once, when the request is ready to be written. {@code onDecision} runs at most once on the loop, possibly
     * before this returns, and is omitted only if the submission already has a result. No byte of a payout may be
     * written unless it gets true.
     */
    void requestPermission(Consumer<Boolean> onDecision);

    /** Reports that the operating system has the whole request, so that the next one can get its permission. */
    void reportWritten();
}
