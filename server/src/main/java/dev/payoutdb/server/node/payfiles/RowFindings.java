package dev.payoutdb.server.node.payfiles;

import dev.payoutdb.core.proto.PayFileFinding;
import dev.payoutdb.core.proto.PayFileFinding.Kind;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.core.proto.WageQuery.Lookup;
import dev.payoutdb.core.proto.WageQuery.Lookup.Subject;
import dev.payoutdb.core.proto.WageReply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** The findings of one row of a file, at most one of each kind. */
final class RowFindings {
    /** A finding, with every claim that causes it. */
    record Collision(PayFileFinding finding, List<WageClaim> claims) {}

    private final PayFileBook book;
    private final RowCheck.Attempt attempt;
    private final int rowIndex;
    private final WageClaim row;
    private final List<Collision> collisions = new ArrayList<>(0);

    RowFindings(PayFileBook book, RowCheck.Attempt attempt, int rowIndex, WageClaim row) {
        this.book = book;
        this.attempt = attempt;
        this.rowIndex = rowIndex;
        this.row = row;
    }

    boolean isOwn(WageClaim other) {
        return other.getFileNumber() == attempt.getFile().getId().getNumber();
    }

    /** Returns the claims of this file and of admitted ones, and reports the others. */
    List<WageClaim> selectCounted(Stream<WageClaim> claims) {
        List<WageClaim> counted = new ArrayList<>(0);
        claims.forEach(other -> {
            if (isOwn(other) || book.isAdmitted(other)) {
                counted.add(other);
            } else {
                attempt.reportOverlap(other);
            }
        });
        return counted;
    }

    private PayFileFinding.Builder createFinding(Kind kind) {
        return PayFileFinding.newBuilder()
                .setKind(kind)
                .setRowIndex(rowIndex)
                .setIdempotencyKey(row.getIdempotencyKey())
                .setAccountId(row.getAccountId());
    }

    boolean hasFinding(Kind kind) {
        return collisions.stream().anyMatch(other -> other.finding().getKind() == kind);
    }

    void addCollision(Kind kind, List<WageClaim> claims) {
        addCollision(kind, claims, "");
    }

    static WageClaim findNewest(List<WageClaim> claims) {
        return Collections.max(claims, Comparator.comparingLong(WageClaim::getFileNumber));
    }

    void addCollision(Kind kind, List<WageClaim> claims, String cause) {
        if (claims.isEmpty() || hasFinding(kind)) {
            return;
        }
        WageClaim newest = findNewest(claims);
        collisions.add(new Collision(
                createFinding(kind)
                        .setEarlier(newest)
                        .setEarlierPayRunId(book.getPayRunId(newest))
                        .setIsSameFile(isOwn(newest))
                        .setCause(cause)
                        .build(),
                claims));
    }

    void addFinding(Kind kind, WageClaim earlier, String payRunId, String cause) {
        if (hasFinding(kind)) {
            return;
        }
        collisions.add(new Collision(
                createFinding(kind)
                        .setEarlier(earlier)
                        .setEarlierPayRunId(payRunId)
                        .setCause(cause)
                        .build(),
                List.of(earlier)));
    }

    /** Adds a finding that no earlier row causes. */
    void addUnexpectedRow(Kind kind, String earlierPayRunId) {
        collisions.add(new Collision(
                createFinding(kind).setEarlierPayRunId(earlierPayRunId).build(), List.of()));
    }

    /** A too-late row must be removed, so it keeps no finding whose advice is to confirm it. */
    void dropConfirmableIfTooLate() {
        if (!collisions.isEmpty() && hasFinding(Kind.TOO_LATE)) {
            collisions.removeIf(collision -> collision.finding().getKind() == Kind.REPEATED_WAGE
                    || collision.finding().getKind() == Kind.CANCELLED_RUN);
        }
    }

    void clear() {
        collisions.clear();
    }

    List<Collision> getCollisions() {
        return collisions;
    }

    /** Returns the questions that may clear the row's findings, because the home shard does not know every key. */
    Stream<Lookup> streamKeyLookups() {
        Lookup.Builder lookup = Lookup.newBuilder()
                .setIdempotencyKey(row.getIdempotencyKey())
                .setAccountId(row.getAccountId())
                .setPayRunId(attempt.getFile().getDeclaration().getPayRunId());
        Stream.Builder<Lookup> lookups = Stream.builder();
        if (!collisions.isEmpty()) {
            lookups.add(lookup.setSubject(Subject.PAYOUT).build());
        }
        if (collisions.stream().anyMatch(RowFindings::isChangedRun)) {
            lookups.add(lookup.setSubject(Subject.MANIFEST_KEY).build());
        }
        return lookups.build();
    }

    /** A key that has a payout cannot pay again, and a key in the run's manifest is not new to it. Neither frees a key of another run. */
    void receiveKeyResult(Lookup lookup, WageReply.Result result) {
        if (result.getFound()) {
            collisions.removeIf(collision -> isChangedRun(collision)
                    ? !collision.finding().hasEarlier()
                    : lookup.getSubject() == Subject.PAYOUT);
        }
    }

    static boolean isChangedRun(Collision collision) {
        return collision.finding().getKind() == Kind.CHANGED_RUN;
    }
}
