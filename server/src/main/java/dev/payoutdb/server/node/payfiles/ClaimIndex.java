package dev.payoutdb.server.node.payfiles;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredPayFile.Origin;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.core.proto.WageClaimList;
import dev.payoutdb.core.topology.Setting;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Finds the claims that a row may collide with, in a fixed number of reads. The row of a destination or an account holds its first few
 * claims, so an ordinary worker costs two reads. The further claims are in one short list, a term, for each way to collide.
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
    private final Predicate<StoredPayFile> isExpired;
    private final Predicate<WageClaim> isTentative;

    /**
     * @param isExpired tells whether an admitted file was paid more than {@link #RETENTION_MS} ago
     * @param isTentative tells whether the comparison that added a claim still runs
     */
    ClaimIndex(PayFileBook book, Predicate<StoredPayFile> isExpired, Predicate<WageClaim> isTentative) {
        this.book = book;
        this.isExpired = isExpired;
        this.isTentative = isTentative;
    }

    /** A row of the home table with the claims that still count. */
    record Claims(ByteString key, WageClaimList stored, List<WageClaim> live) {}

    /** The row of a destination or an account, with the terms of one claim if that row is full. */
    record Bucket(Claims inline, boolean isFull, List<Claims> terms, List<Claims> anyAmountTerms) {
        Stream<Claims> streamLists() {
            return Streams.concat(Stream.of(inline), terms.stream(), anyAmountTerms.stream());
        }

        Stream<WageClaim> streamClaims() {
            return streamLists().flatMap(list -> list.live().stream());
        }
    }

    /** The rows that one row of a file reads, and then changes. */
    record Candidates(Bucket destination, Bucket account) {
        /** Returns the distinct claims of all these rows. */
        Collection<WageClaim> listClaims() {
            if (destination.terms().isEmpty() && account.terms().isEmpty()) {
                List<WageClaim> claims = new ArrayList<>(destination.inline().live());
                for (WageClaim claim : account.inline().live()) {
                    if (destination.inline().live().stream().noneMatch(other -> isSameRow(claim, other))) {
                        claims.add(claim);
                    }
                }
                return claims;
            }
            return Stream.concat(destination.streamClaims(), account.streamClaims())
                    .distinct()
                    .toList();
        }
    }

    private static boolean isSameRow(WageClaim claim, WageClaim other) {
        return claim.getFileNumber() == other.getFileNumber() && claim.equals(other);
    }

    /** Reads a list whose admitted claims never expire. */
    Claims readPermanent(ByteString key) {
        return read(key, claim -> book.isAdmitted(claim) || isTentative.test(claim));
    }

    private Claims readExpiring(ByteString key) {
        return read(
                key, claim -> book.isAdmitted(claim) ? !isExpired.test(book.getFile(claim)) : isTentative.test(claim));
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

    /** As {@link #findAdmitted}, among the files of {@code payRunId}, which is empty for those without a run. A rejected claim admits nothing. */
    Optional<WageClaim> findAdmittedInRun(Claims manifest, WageClaim row, String payRunId) {
        return streamRunClaims(manifest, payRunId)
                .filter(claim -> !claim.getIsRejected() && WageClaims.matchesAdmitted(row, claim))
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

    /** Returns the file that first admitted the wage of the chain {@code keys}, which begin with the oldest, or 0. */
    long findWageFileNumber(List<String> keys) {
        return keys.stream()
                .flatMap(key -> readManifest(key).live().stream())
                .filter(book::isAdmitted)
                .findFirst()
                .map(CollisionRules::getWageFileNumber)
                .orElse(0L);
    }

    /** @param claim has its {@code file_number} */
    Candidates readCandidates(WageClaim claim) {
        return new Candidates(readDestination(claim), readAccount(claim));
    }

    Bucket readDestination(WageClaim claim) {
        return readBucket(book.getDestinationKey(claim), () -> createDestinationTerms(claim));
    }

    Bucket readAccount(WageClaim claim) {
        return readBucket(book.getAccountKey(claim), () -> createAccountTerms(claim));
    }

    private Bucket readBucket(ByteString key, Supplier<TermKeys> createTermKeys) {
        Claims inline = readExpiring(key);
        boolean isFull = inline.live().size() >= MAX_INLINE_CLAIMS;
        if (!isFull && !inline.stored().getHasOverflow()) {
            return new Bucket(inline, false, List.of(), List.of());
        }
        TermKeys keys = createTermKeys.get();
        return new Bucket(
                inline,
                isFull,
                keys.exact().stream().map(this::readExpiring).toList(),
                keys.anyAmount().stream().map(this::readExpiring).toList());
    }

    /** Within a term, the claims of one file must all collide with a row, or none. */
    private record TermKeys(List<ByteString> exact, List<ByteString> anyAmount) {}

    private TermKeys createDestinationTerms(WageClaim claim) {
        String destination = HexFormat.of().formatHex(claim.getDestinationHash().toByteArray());
        String wage = destination + claim.getCurrency() + claim.getAmountMinor();
        List<ByteString> exact = Lists.newArrayList(
                book.getTermKey("wage", wage),
                book.getTermKey("run", wage, getGroup(claim), claim.getSplit()),
                book.getTermKey(
                        "file",
                        wage,
                        Long.toString(claim.getFileNumber()),
                        claim.getSplit(),
                        WageClaims.normalizeAccountId(claim)),
                book.getTermKey("spelling", destination, Long.toString(claim.getSpellingHash())));
        if (!claim.getOriginalPayRunId().isEmpty()
                && !claim.getOriginalPayRunId().equals(getGroup(claim))) {
            exact.add(book.getTermKey("run", wage, claim.getOriginalPayRunId(), claim.getSplit()));
        }
        return new TermKeys(exact, List.of(book.getTermKey("any amount", destination)));
    }

    private TermKeys createAccountTerms(WageClaim claim) {
        String account = WageClaims.normalizeAccountId(claim);
        String destination = HexFormat.of().formatHex(claim.getDestinationHash().toByteArray());
        String amount = claim.getCurrency() + claim.getAmountMinor();
        return new TermKeys(
                List.of(
                        book.getTermKey("account split amount", account, claim.getSplit(), amount),
                        book.getTermKey("account destination amount", account, destination, amount)),
                List.of(
                        book.getTermKey("account", account),
                        book.getTermKey("account split", account, claim.getSplit()),
                        book.getTermKey("account destination", account, destination)));
    }

    /** Identifies the claim's run, or its file if that has none. */
    private String getGroup(WageClaim claim) {
        String payRunId = book.getPayRunId(claim);
        return payRunId.isEmpty() ? " " + claim.getFileNumber() : payRunId;
    }

    void addWage(Candidates candidates, WageClaim claim) {
        addToBucket(candidates.destination(), claim);
        addToBucket(candidates.account(), claim);
    }

    void addToBucket(Bucket bucket, WageClaim claim) {
        Claims inline = bucket.inline();
        if (!bucket.isFull()) {
            book.putClaims(inline.key(), rebuildRow(inline).addClaims(claim));
            return;
        }
        if (!inline.stored().getHasOverflow()) {
            book.putClaims(inline.key(), rebuildRow(inline).setHasOverflow(true));
        }
        bucket.terms().forEach(term -> addToTerm(term, claim, this::getTermGroup));
        bucket.anyAmountTerms().forEach(term -> addToTerm(term, claim, this::getAnyAmountGroup));
    }

    /** Any claim of a file stands for its others with the same wage file, and the newest admitted claim of a group for the earlier ones. */
    private void addToTerm(Claims term, WageClaim claim, Function<WageClaim, TermGroup> getTermGroup) {
        if (term.live().stream()
                .anyMatch(other -> other.getFileNumber() == claim.getFileNumber()
                        && other.getWageFileNumber() == claim.getWageFileNumber())) {
            return;
        }
        Set<TermGroup> seenGroups = new HashSet<>();
        List<WageClaim> newestFirst = new ArrayList<>(List.of(claim));
        // Claims that may never be admitted have their own limit, so that they displace no admitted one.
        int tentativeCount = 1;
        for (WageClaim other : term.live().reversed()) {
            if (book.isAdmitted(other)
                    ? seenGroups.size() < MAX_LIST_CLAIMS && seenGroups.add(getTermGroup.apply(other))
                    : tentativeCount++ < MAX_LIST_CLAIMS) {
                newestFirst.add(other);
            }
        }
        book.putClaims(term.key(), WageClaimList.newBuilder().addAllClaims(newestFirst.reversed()));
    }

    private record TermGroup(String group, Origin origin, long wageFileNumber) {}

    private TermGroup getTermGroup(WageClaim claim) {
        return new TermGroup(getGroup(claim), book.getFile(claim).getOrigin(), claim.getWageFileNumber());
    }

    /** Undeclared requests without a period are one group, so that they neither lengthen the list nor displace the declared runs. */
    private TermGroup getAnyAmountGroup(WageClaim claim) {
        StoredPayFile file = book.getFile(claim);
        return file.getOrigin() == Origin.IMPLICIT
                        && !file.getFollowsLoss()
                        && book.findPeriod(claim).isEmpty()
                ? new TermGroup("", Origin.IMPLICIT, 0)
                : getTermGroup(claim);
    }

    /**
     * Returns whether {@code other} may be the wage of the worker of {@code row}, under another account. It is not if the holders differ,
     * if one file has paid their destination for several accounts, or if it is a deduction from a greater deposit.
     */
    boolean mayBeRenamed(WageClaim row, WageClaim other, Candidates candidates) {
        Map<Long, String> accountIdsByFile = new HashMap<>();
        return mayHaveSameHolder(row, other)
                && candidates.destination().inline().live().stream()
                        .filter(claim -> book.isAdmitted(claim) && mayHaveSameHolder(row, claim))
                        .allMatch(claim -> accountIdsByFile
                                .computeIfAbsent(claim.getFileNumber(), _ -> claim.getAccountId())
                                .equals(claim.getAccountId()))
                && readAccount(other).inline().live().stream()
                        .noneMatch(deposit -> deposit.getFileNumber() == other.getFileNumber()
                                && deposit.getAmountMinor() > other.getAmountMinor());
    }

    /** The name in a rebuilt claim may be the bank's. */
    private boolean mayHaveSameHolder(WageClaim row, WageClaim other) {
        return row.getHolderHash() == other.getHolderHash()
                || row.getHolderHash() == 0
                || other.getHolderHash() == 0
                || book.getFile(other).getOrigin() == Origin.REBUILT;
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
        Streams.concat(
                        Stream.of(readManifest(claim.getIdempotencyKey())),
                        candidates.destination().streamLists(),
                        candidates.account().streamLists())
                .filter(list -> list.live().size() < list.stored().getClaimsCount())
                .forEach(list -> book.putClaims(list.key(), rebuildRow(list)));
    }

    private static WageClaimList.Builder rebuildRow(Claims list) {
        return list.stored().toBuilder().clearClaims().addAllClaims(list.live());
    }
}
