package dev.payoutdb.server.protocol;

import dev.payoutdb.core.proto.AnchorReceipt;
import dev.payoutdb.core.proto.BankIdentity;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The rules by which gateways and primaries extend a {@link BankIdentity}. See journal/bank-identity.md. */
public final class BankIdentities {
    /** The field of {@code configuration confirm} that accepts the server at a provider's URL as its bank. */
    public static final String CONFIRMATION_FIELD = "bank_identity";

    /** Any one anchor proves the bank, so that one receipt which it loses or damages stops no payment. */
    public static final int MAX_ANCHORS = 3;

    /** A bank may drop old receipts from its lookups, so the anchors follow the payments. */
    private static final long ANCHOR_RENEWAL_MS = 3_600_000;

    private BankIdentities() {}

    /** Returns whether a receipt that is chosen at {@code wallClockMs} should join {@code anchors}, which are newest first. */
    public static boolean needsNewerAnchor(List<AnchorReceipt> anchors, long wallClockMs) {
        return anchors.size() < MAX_ANCHORS || wallClockMs - anchors.getLast().getChosenAtMs() >= ANCHOR_RENEWAL_MS;
    }

    /** Returns the newest of {@code anchors} with distinct keys, newest first. */
    public static List<AnchorReceipt> selectNewest(Stream<AnchorReceipt> anchors) {
        Set<String> keys = new HashSet<>();
        return anchors.sorted(Comparator.comparingLong(AnchorReceipt::getChosenAtMs)
                        .thenComparing(AnchorReceipt::getIdempotencyKey)
                        .reversed())
                .filter(anchor -> keys.add(anchor.getIdempotencyKey()))
                .limit(MAX_ANCHORS)
                .toList();
    }

    /** Returns {@code stored} with what it lacks of {@code proposal}, which comes from a server that has proven {@code stored}. */
    public static BankIdentity mergeProposal(BankIdentity stored, BankIdentity proposal) {
        BankIdentity.Builder merged = stored.toBuilder();
        if (stored.getBankAccountId().isEmpty()) {
            merged.setBankAccountId(proposal.getBankAccountId());
        }
        if (proposal.getAnchorsCount() > 0
                && needsNewerAnchor(
                        stored.getAnchorsList(), proposal.getAnchors(0).getChosenAtMs())) {
            merged.clearAnchors()
                    .addAllAnchors(selectNewest(
                            Stream.concat(stored.getAnchorsList().stream(), proposal.getAnchorsList().stream())));
        }
        return merged.build();
    }
}
