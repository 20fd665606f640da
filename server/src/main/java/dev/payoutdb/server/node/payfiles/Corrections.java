package dev.payoutdb.server.node.payfiles;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.payout.PayRunKeys;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.core.proto.WageClaimList;
import dev.payoutdb.server.node.payfiles.ClaimIndex.Claims;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Matches the rows of a corrected file with those of cancelled runs, by account and split. */
final class Corrections {
    private static final int MAX_CANDIDATES = 16;

    /**
     * A row of a cancelled run.
     *
     * @param original as it was admitted, which has the {@code replaces} that the home shard chose
     * @param isAmbiguous the corrected row could as well mean another, or an earlier row of its file means this one
     * @param isGuessed no file lists it, and only its key is known, which is the one that {@code pay} derives
     */
    record Match(WageClaim original, String payRunId, boolean isAmbiguous, boolean isGuessed) {
        /** Returns a key in the wage's chain of replacements. A correction that was never submitted has no payout of its own. */
        String getChainKey() {
            return original.getReplaces().isEmpty() || original.getIsRejected()
                    ? original.getIdempotencyKey()
                    : original.getReplaces();
        }
    }

    private final PayFileBook book;
    private final ClaimIndex index;

    Corrections(PayFileBook book, ClaimIndex index) {
        this.book = book;
        this.index = index;
    }

    /** Makes {@code claim}, whose run is cancelled, available for matching. A replacement within the run is found by its original. */
    void addOriginal(WageClaim claim) {
        String payRunId = book.getPayRunId(claim);
        if (!claim.getReplaces().isEmpty()
                && index.streamRunClaims(index.readManifest(claim.getReplaces()), payRunId)
                        .findAny()
                        .isPresent()) {
            return;
        }
        for (ByteString key : List.of(getAccountKey(payRunId, claim), getAmountKey(payRunId, claim))) {
            WageClaimList originals = book.getClaims(key);
            if (originals.getClaimsCount() < MAX_CANDIDATES
                    && originals.getClaimsList().stream()
                            .noneMatch(other -> other.getIdempotencyKey().equals(claim.getIdempotencyKey()))) {
                book.putClaims(key, originals.toBuilder().addClaims(claim));
            }
        }
    }

    /** Returns whether {@code claim}, if its file corrects a run, was admitted without a stopped wage. */
    static boolean isUnmatched(WageClaim claim) {
        return claim.getWageKey().isEmpty() && claim.getReplaces().isEmpty();
    }

    private ByteString getAccountKey(String payRunId, WageClaim row) {
        return book.getTermKey("original", payRunId, row.getAccountId(), row.getSplit());
    }

    private ByteString getAmountKey(String payRunId, WageClaim row) {
        return book.getTermKey(
                "original", payRunId, row.getAccountId(), row.getSplit(), row.getCurrency() + row.getAmountMinor());
    }

    /**
     * Returns the row that {@code claim} corrects in the first of {@code payRunIds} that has its account and split, and reserves it
     * against the later rows of the same file. Among several, the destination decides, and then the amount.
     */
    Optional<Match> reserveMatch(WageClaim claim, List<String> payRunIds) {
        for (String payRunId : payRunIds) {
            List<WageClaim> originals =
                    book.getClaims(getAccountKey(payRunId, claim)).getClaimsList();
            if (!originals.isEmpty()) {
                return reserveFirst(claim, selectCandidates(claim, payRunId, originals), payRunId, false)
                        .or(() -> Optional.of(new Match(originals.getFirst(), payRunId, true, false)));
            }
        }
        if (Homes.readShardRow(book.getRows()).getRebuiltEpoch() == 0) {
            return Optional.empty();
        }
        // A payout that was rebuilt from a receipt joins its run only through its derived key.
        String derivedKey = PayRunKeys.deriveKey(payRunIds.getFirst(), claim.getAccountId(), claim.getSplit());
        return reserveFirst(
                claim,
                List.of(WageClaim.newBuilder().setIdempotencyKey(derivedKey).build()),
                payRunIds.getFirst(),
                true);
    }

    /**
     * Returns the rows with the account and split of {@code claim} in the other runs of {@code payRunIds}, apart from the wages that
     * the run of {@code match} has too. Each may be another version of the wage, so {@code claim} counts as its correction.
     */
    List<Match> reserveOtherVersions(WageClaim claim, Match match, List<String> payRunIds) {
        List<Match> versions = new ArrayList<>(0);
        if (payRunIds.size() == 1) {
            return versions;
        }
        Set<String> wageKeys = new HashSet<>();
        book.getClaims(getAccountKey(match.payRunId(), claim))
                .getClaimsList()
                .forEach(original -> wageKeys.add(getWageKey(original.getIdempotencyKey())));
        for (String payRunId : payRunIds) {
            for (WageClaim other :
                    book.getClaims(getAccountKey(payRunId, claim)).getClaimsList()) {
                if (wageKeys.add(getWageKey(other.getIdempotencyKey()))) {
                    versions.add(reserveOriginal(claim, other, payRunId, false));
                }
            }
        }
        return versions;
    }

    private Match reserveOriginal(WageClaim claim, WageClaim candidate, String payRunId, boolean isGuessed) {
        index.addPermanent(readCorrectors(candidate.getIdempotencyKey()), claim);
        WageClaim original = index.findAdmitted(index.readManifest(candidate.getIdempotencyKey()), candidate)
                .orElse(candidate);
        return new Match(original, payRunId, false, isGuessed);
    }

    /** Returns those of the account's {@code originals} that {@code claim} certainly means, which cannot be told apart. */
    private List<WageClaim> selectCandidates(WageClaim claim, String payRunId, List<WageClaim> originals) {
        if (originals.size() == 1) {
            return originals;
        }
        Predicate<WageClaim> hasDestination =
                original -> original.getDestinationHash().equals(claim.getDestinationHash());
        List<WageClaim> withAmount =
                book.getClaims(getAmountKey(payRunId, claim)).getClaimsList();
        List<WageClaim> withBoth = withAmount.stream().filter(hasDestination).toList();
        if (!withBoth.isEmpty() || originals.size() == MAX_CANDIDATES) {
            return withBoth;
        }
        List<WageClaim> withDestination =
                originals.stream().filter(hasDestination).toList();
        List<WageClaim> candidates = withDestination.isEmpty() ? withAmount : withDestination;
        return candidates.size() == 1 ? candidates : List.of();
    }

    private Optional<Match> reserveFirst(
            WageClaim claim, List<WageClaim> candidates, String payRunId, boolean isGuessed) {
        for (WageClaim candidate : candidates) {
            if (readCorrectors(candidate.getIdempotencyKey()).live().stream()
                    .noneMatch(other -> other.getFileNumber() == claim.getFileNumber()
                            && !other.getIdempotencyKey().equals(claim.getIdempotencyKey()))) {
                return Optional.of(reserveOriginal(claim, candidate, payRunId, isGuessed));
            }
        }
        return Optional.empty();
    }

    /** Returns the key under which the wage of {@code idempotencyKey} was first admitted. */
    String getWageKey(String idempotencyKey) {
        return index.readManifest(idempotencyKey).live().stream()
                .filter(book::isAdmitted)
                .map(WageClaim::getWageKey)
                .filter(key -> !key.isEmpty())
                .findFirst()
                .orElse(idempotencyKey);
    }

    private Claims readCorrectors(String idempotencyKey) {
        return index.readPermanent(book.getTermKey("corrector", getWageKey(idempotencyKey)));
    }

    /** Returns the claims that correct the wage of {@code idempotencyKey}. The admitted ones have the {@code replaces} that they got. */
    Stream<WageClaim> streamCorrectors(String idempotencyKey) {
        return readCorrectors(idempotencyKey).live().stream()
                .map(corrector -> index.readManifest(corrector.getIdempotencyKey()).live().stream()
                        .filter(claim -> claim.getFileNumber() == corrector.getFileNumber())
                        .findFirst()
                        .orElse(corrector));
    }
}
