package dev.payoutdb.server.gateway;

import dev.payoutdb.core.proto.AnchorReceipt;
import dev.payoutdb.core.proto.BankIdentity;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.protocol.BankIdentities;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the receipts that a gateway proposes as anchors. A candidate becomes one only after the lag bound, and only in a lookup
 * that has also proven the bank, so an anchor never moves to another server's receipt.
 */
final class BankAnchors {
    private static final int MAX_FAILURES = 2;

    private List<AnchorReceipt> candidates = List.of();
    private long candidatesDueAtMs;
    private int failureCount;

    /** The last probe with a candidate has failed, so the next one shows whether the bank rejects the candidate's key. */
    private boolean omitsCandidates;

    /** The newest anchors that the last proof returned. */
    private List<AnchorReceipt> anchors = List.of();

    List<AnchorReceipt> getAnchors() {
        return anchors;
    }

    /** Takes candidates from the end of {@code receipts} if the anchors are few or old. They are due at the monotonic {@code dueAtMs}. */
    void offerReceipts(List<Receipt> receipts, long dueAtMs, long wallClockMs) {
        if (!candidates.isEmpty() || !BankIdentities.needsNewerAnchor(anchors, wallClockMs)) {
            return;
        }
        candidatesDueAtMs = dueAtMs;
        failureCount = 0;
        candidates = receipts.reversed().stream()
                .filter(receipt -> receipt.getInvalidReason().isEmpty()
                        && receipt.getReturnedReceiptId().isEmpty()
                        && !receipt.hasChangeNotice()
                        && anchors.stream().noneMatch(anchor -> isAnchor(receipt, anchor)))
                .limit(BankIdentities.MAX_ANCHORS)
                .map(receipt -> AnchorReceipt.newBuilder()
                        .setIdempotencyKey(receipt.getIdempotencyKey())
                        .setReceiptId(receipt.getReceiptId())
                        .setChosenAtMs(wallClockMs)
                        .build())
                .toList();
    }

    boolean hasDueCandidates(long nowMs) {
        return !omitsCandidates && !candidates.isEmpty() && nowMs >= candidatesDueAtMs;
    }

    /** Returns a key that the bank has accepted, although its receipt may not be visible yet. */
    Optional<String> findCandidateKey() {
        return candidates.stream()
                .filter(_ -> !omitsCandidates)
                .map(AnchorReceipt::getIdempotencyKey)
                .findFirst();
    }

    /** Returns what a proof that begins now looks up. */
    List<AnchorReceipt> listLookedUp(Collection<BankIdentity> identities, long nowMs) {
        return Stream.of(
                        identities.stream().flatMap(identity -> identity.getAnchorsList().stream()),
                        anchors.stream(),
                        candidates.stream().filter(_ -> hasDueCandidates(nowMs)))
                .flatMap(stream -> stream)
                .distinct()
                .toList();
    }

    /** Records that the proven bank has answered the lookup of {@code lookedUp} with {@code receipts}. */
    void recordProof(List<AnchorReceipt> lookedUp, List<Receipt> receipts) {
        anchors = BankIdentities.selectNewest(lookedUp.stream().filter(anchor -> containsAnchor(receipts, anchor)));
        omitsCandidates = false;
        if (lookedUp.containsAll(candidates)) {
            candidates = List.of();
        }
    }

    /** Records that a probe of {@code keys} has failed. A candidate from the log may have a key of another channel's form. */
    void recordFailure(List<String> keys) {
        if (candidates.stream().anyMatch(candidate -> keys.contains(candidate.getIdempotencyKey()))) {
            omitsCandidates = true;
            candidates = ++failureCount < MAX_FAILURES ? candidates : List.of();
        }
    }

    static boolean containsAnchor(List<Receipt> receipts, AnchorReceipt anchor) {
        return receipts.stream().anyMatch(receipt -> isAnchor(receipt, anchor));
    }

    private static boolean isAnchor(Receipt receipt, AnchorReceipt anchor) {
        return receipt.getIdempotencyKey().equals(anchor.getIdempotencyKey())
                && receipt.getReceiptId().equals(anchor.getReceiptId());
    }
}
