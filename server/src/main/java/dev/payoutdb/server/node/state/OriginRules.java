package dev.payoutdb.server.node.state;

import dev.payoutdb.core.proto.OriginEcho;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptLogProgress;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import java.util.stream.Stream;

/** Decides when a shard sends origin tags, and when a receipt without its tag is another sender's. See journal/origin-tags.md. */
public final class OriginRules {
    private static final int FIRST_TAGGING_RULES_VERSION = 6;

    private OriginRules() {}

    public static boolean sendsOrigins(ShardState state, String provider) {
        return getEcho(state, provider) == OriginEcho.ECHO_STATED;
    }

    /**
     * Returns whether every payout that this shard may have lost was sent with its tag, if {@code provider} now states that it echoes
     * them. A shard reads a bank's log before it sends, so that also holds for a bank that only the lost records knew.
     */
    public static boolean trustsOrigins(ShardState state, String provider) {
        OriginEcho echo = getEcho(state, provider);
        return (echo == OriginEcho.ECHO_STATED || echo == OriginEcho.ECHO_UNKNOWN)
                && state.getLedgers().getAll().stream()
                        .anyMatch(ledger -> ledger.getStart().getRulesVersion() >= FIRST_TAGGING_RULES_VERSION
                                && ledger.isSignedOff()
                                && ledger.getSupersedingEpoch() == 0);
    }

    /** Returns whether {@code receipt}, which lacks the cluster's tag, is the receipt of a payout that was sent with one. */
    public static boolean disprovesEcho(ShardState state, String provider, Receipt receipt) {
        ReceiptLogProgress progress = state.getUnexplainedReceipts().getProgress(provider);
        StoredPayoutOrBuilder payout = state.findPayoutView(receipt.getIdempotencyKey());
        return progress.getOriginEcho() == OriginEcho.ECHO_STATED
                && payout != null
                && payout.getBatchPosition() > progress.getOriginEchoPosition()
                && payout.getReceiptId().equals(receipt.getReceiptId());
    }

    /** Updates {@code progress}, which is about to be appended after {@code endPosition}, with what a page of the log showed. */
    public static void updateEcho(
            ShardState state,
            ReceiptLogProgress.Builder progress,
            boolean isStated,
            boolean isDisproven,
            long endPosition) {
        OriginEcho previous = progress.getOriginEcho();
        if (!isStated) {
            progress.setOriginEcho(OriginEcho.ECHO_NOT_STATED);
        } else if (isDisproven) {
            progress.setOriginEcho(OriginEcho.ECHO_DISPROVEN);
        } else if (previous == OriginEcho.ECHO_UNKNOWN
                // The records that an open ledger may have lost sent no tags.
                || (previous == OriginEcho.ECHO_NOT_STATED && state.getLedgers().areAllSignedOff())) {
            progress.setOriginEcho(OriginEcho.ECHO_STATED).setOriginEchoPosition(endPosition);
        }
    }

    /** Until a new URL of a bank has been read, its earlier ones stand for it. */
    private static OriginEcho getEcho(ShardState state, String provider) {
        return Stream.concat(Stream.of(provider), state.getConfiguration().listSameBank(provider).stream())
                .map(id -> state.getUnexplainedReceipts().getProgress(id).getOriginEcho())
                .filter(echo -> echo != OriginEcho.ECHO_UNKNOWN)
                .findFirst()
                .orElse(OriginEcho.ECHO_UNKNOWN);
    }
}
