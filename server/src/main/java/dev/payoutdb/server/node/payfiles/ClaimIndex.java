package dev.payoutdb.server.node.payfiles;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.StoredPayFile.Origin;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.core.proto.WageClaimList;
import dev.payoutdb.core.topology.Setting;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the claims that a row may collide with, in a fixed number of reads. A destination's row holds its first few claims, so
 * an ordinary worker costs one read. The further claims of a shared destination are in one short list for each way to collide.
 *
 * <p>A comparison adds its claims as it goes. Each change of a list drops the claims of comparisons that admitted nothing.
 */
final class ClaimIndex {
    /** How long after its file's release a claim can collide, unless its run is cancelled. */
    static final long RETENTION_MS = Setting.DUPLICATE_WINDOW_MS.getMaximum();

    private static final int MAX_INLINE_CLAIMS = 12;

    /** A list keeps about one claim for each run, so this covers daily runs for the whole retention. */
    private static final int MAX_LIST_CLAIMS = 64;

    private final PayFileBook book;
    private final LongSupplier wallClockMs;
    private final Predicate<WageClaim> isTentative;

    /** @param isTentative tells whether the comparison that added a claim still runs */
    ClaimIndex(PayFileBook book, LongSupplier wallClockMs, Predicate<WageClaim> isTentative) {
        this.book = book;
        this.wallClockMs = wallClockMs;
        this.isTentative = isTentative;
    }

    /** A row of the home table with the claims that still count. */
    record Claims(ByteString key, WageClaimList stored, List<WageClaim> live) {}

    /** The rows that one row of a file reads, and then changes. */
    record Candidates(Claims destination, List<Claims> terms) {
        /** Returns the distinct claims of all these rows. */
        Collection<WageClaim> listClaims() {
            if (terms.isEmpty()) {
                return destination.live();
            }
            Set<WageClaim> claims = new LinkedHashSet<>(destination.live());
            terms.forEach(term -> claims.addAll(term.live()));
            return claims;
        }
    }

    /** Reads a list whose admitted claims never expire. */
    Claims readPermanent(ByteString key) {
        return read(key, claim -> book.isAdmitted(claim) || isTentative.test(claim));
    }

    private Claims readExpiring(ByteString key) {
        return read(
                key,
                claim -> book.isAdmitted(claim)
                        ? wallClockMs.getAsLong() - FileHold.getPlannedTimeMs(book.getFile(claim)) <= RETENTION_MS
                        : isTentative.test(claim));
    }

    private Claims read(ByteString key, Predicate<WageClaim> isLive) {
        WageClaimList stored = book.getClaims(key);
        return new Claims(
                key,
                stored,
                stored.getClaimsCount() == 0
                        ? List.of()
                        : stored.getClaimsList().stream().filter(isLive).toList());
    }

    Claims readManifest(String idempotencyKey) {
        return readPermanent(book.getManifestKey(idempotencyKey));
    }

    /** Returns the newest admitted claim that requests the same payment as {@code row}. */
    Optional<WageClaim> findAdmitted(Claims manifest, WageClaim row) {
        return manifest.live().reversed().stream()
                .filter(claim -> book.isAdmitted(claim) && WageClaims.matchesAdmitted(row, claim))
                .findFirst();
    }

    /** As {@link #findAdmitted}, among the files of {@code payRunId}, which is empty for those without a run. */
    Optional<WageClaim> findAdmittedInRun(Claims manifest, WageClaim row, String payRunId) {
        return streamRunClaims(manifest, payRunId)
                .filter(claim -> WageClaims.matchesAdmitted(row, claim))
                .reduce((_, newer) -> newer);
    }

    /** Returns the admitted claims of {@code manifest} in the files of {@code payRunId}. */
    Stream<WageClaim> streamRunClaims(Claims manifest, String payRunId) {
        return manifest.live().stream()
                .filter(claim ->
                        book.isAdmitted(claim) && book.getPayRunId(claim).equals(payRunId));
    }

    boolean isDeclared(Claims manifest, String payRunId) {
        return streamRunClaims(manifest, payRunId)
                .anyMatch(claim -> !claim.getIsRejected() && book.getFile(claim).getOrigin() == Origin.DECLARED);
    }

    /** Adds {@code claim} to a list. A full one keeps its first claim, which is the one that most likely has the payout. */
    void addPermanent(Claims list, WageClaim claim) {
        WageClaimList.Builder changed =
                WageClaimList.newBuilder().addAllClaims(list.live()).addClaims(claim);
        book.putClaims(list.key(), changed.getClaimsCount() > MAX_LIST_CLAIMS ? changed.removeClaims(1) : changed);
    }

    /** @param claim has its {@code file_number} */
    Candidates readCandidates(WageClaim claim) {
        Claims destination = readExpiring(book.getDestinationKey(claim));
        boolean usesTerms =
                destination.stored().getHasOverflow() || destination.live().size() >= MAX_INLINE_CLAIMS;
        return new Candidates(
                destination,
                usesTerms ? listTermKeys(claim).map(this::readExpiring).toList() : List.of());
    }

    /** The last key is that of the claims which collide at any amount. */
    private Stream<ByteString> listTermKeys(WageClaim claim) {
        String destination = HexFormat.of().formatHex(claim.getDestinationHash().toByteArray());
        String wage = destination + claim.getCurrency() + claim.getAmountMinor();
        return Stream.of(
                book.getTermKey("wage", wage),
                book.getTermKey("run", wage, getGroup(claim), claim.getSplit()),
                book.getTermKey(
                        "file", wage, Long.toString(claim.getFileNumber()), claim.getSplit(), claim.getAccountId()),
                book.getTermKey("spelling", destination, Long.toString(claim.getSpellingHash())),
                book.getTermKey("any amount", destination));
    }

    /** Identifies the claim's run, or its file if that has none. */
    private String getGroup(WageClaim claim) {
        String payRunId = book.getPayRunId(claim);
        return payRunId.isEmpty() ? " " + claim.getFileNumber() : payRunId;
    }

    void addWage(Candidates candidates, WageClaim claim) {
        Claims destination = candidates.destination();
        if (destination.live().size() < MAX_INLINE_CLAIMS) {
            book.putClaims(destination.key(), rebuildRow(destination).addClaims(claim));
            return;
        }
        if (!destination.stored().getHasOverflow()) {
            book.putClaims(destination.key(), rebuildRow(destination).setHasOverflow(true));
        }
        List<Claims> terms = candidates.terms();
        boolean collidesAtAnyAmount = CollisionRules.mayCollideAtAnyAmount(book, claim);
        terms.subList(0, terms.size() - (collidesAtAnyAmount ? 0 : 1)).forEach(term -> addToTerm(term, claim));
    }

    /** Any claim of a file stands for the others in a term, and the newest admitted file of a run for its earlier ones. */
    private void addToTerm(Claims term, WageClaim claim) {
        if (term.live().stream().anyMatch(other -> other.getFileNumber() == claim.getFileNumber())) {
            return;
        }
        Set<String> seenGroups = new HashSet<>();
        List<WageClaim> newestFirst = new ArrayList<>(List.of(claim));
        for (WageClaim other : term.live().reversed()) {
            if (newestFirst.size() < MAX_LIST_CLAIMS && (!book.isAdmitted(other) || seenGroups.add(getGroup(other)))) {
                newestFirst.add(other);
            }
        }
        book.putClaims(term.key(), WageClaimList.newBuilder().addAllClaims(newestFirst.reversed()));
    }

    /** Records that the cancelled run of {@code claim} has its destination. Returns the destination's claims. */
    List<WageClaim> addCancelled(WageClaim claim) {
        Claims destination = readExpiring(book.getDestinationKey(claim));
        List<WageClaim> cancelled = destination.stored().getCancelledClaimsList();
        if (cancelled.stream().noneMatch(other -> book.getPayRunId(other).equals(book.getPayRunId(claim)))) {
            book.putClaims(
                    destination.key(),
                    rebuildRow(destination)
                            .clearCancelledClaims()
                            .addAllCancelledClaims(cancelled.stream()
                                    .filter(other -> cancelled.size() < MAX_LIST_CLAIMS
                                            || book.isOpenCancelled(book.getPayRunId(other)))
                                    .toList())
                            .addCancelledClaims(claim));
        }
        return destination.live();
    }

    /** Removes what no longer counts from the rows that {@code claim} may be in. */
    void pruneRows(WageClaim claim) {
        Candidates candidates = readCandidates(claim);
        Stream.concat(
                        Stream.of(candidates.destination(), readManifest(claim.getIdempotencyKey())),
                        candidates.terms().stream())
                .filter(list -> list.live().size() < list.stored().getClaimsCount())
                .forEach(list -> book.putClaims(list.key(), rebuildRow(list)));
    }

    private static WageClaimList.Builder rebuildRow(Claims list) {
        return list.stored().toBuilder().clearClaims().addAllClaims(list.live());
    }
}
