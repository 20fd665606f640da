package dev.payoutdb.server.node.payfiles;

import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.PayPeriod;
import dev.payoutdb.core.proto.PayPeriod.RunType;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredPayFile.Origin;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.core.proto.WageReply.Wage;
import dev.payoutdb.core.topology.Setting;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a row and another claim with its account or its destination may be one wage. docs/pay-runs.md states the rules,
 * and {@link ClaimIndex} must have a term for each.
 */
final class CollisionRules {
    /** What a claim has in common with the row. */
    private record Overlap(boolean account, boolean destination, boolean split, boolean amount) {
        boolean isEqualWage() {
            return amount && (destination || (account && split));
        }
    }

    private final PayFileBook book;
    private final long duplicateWindowMs;
    private final WageClaim row;
    private final String accountForm;
    private final Predicate<WageClaim> isInWindow;
    private final Predicate<WageClaim> mayBeRenamed;

    /**
     * @param isInWindow whether a claim's pay time is closer to the row's than {@code duplicate_window_ms}
     * @param mayBeRenamed whether a claim with the row's destination may be the row's worker under another account
     */
    CollisionRules(Home home, WageClaim row, Predicate<WageClaim> isInWindow, Predicate<WageClaim> mayBeRenamed) {
        book = home.book();
        duplicateWindowMs = home.context().getSetting(Setting.DUPLICATE_WINDOW_MS);
        this.row = row;
        this.isInWindow = isInWindow;
        this.mayBeRenamed = mayBeRenamed;
        accountForm = WageClaims.normalizeAccountId(row);
    }

    /** Returns whether {@code other} is {@code row}, is among its {@code chainKeys}, or replaces one of these. At most one of them can pay. */
    static boolean isInChain(WageClaim row, Collection<String> chainKeys, WageClaim other) {
        return other.getIdempotencyKey().equals(row.getIdempotencyKey())
                || chainKeys.contains(other.getIdempotencyKey())
                || chainKeys.contains(other.getReplaces())
                || other.getReplaces().equals(row.getIdempotencyKey());
    }

    boolean hasAccount(WageClaim other) {
        return row.getAccountId().equals(other.getAccountId())
                || accountForm.equals(WageClaims.normalizeAccountId(other));
    }

    /** A rebuilt claim without a destination may have any. */
    boolean hasDestination(WageClaim other) {
        return row.getDestinationHash().equals(other.getDestinationHash())
                || (book.getFile(other).getOrigin() == Origin.REBUILT
                        && WageClaims.locateByAccount(row).getDestinationHash().equals(other.getDestinationHash()));
    }

    boolean isRespelled(WageClaim other) {
        return row.getSpellingHash() == other.getSpellingHash() && hasDestination(other);
    }

    boolean isRepeatedWage(WageClaim other) {
        Overlap same = compareFields(other);
        if (row.getFileNumber() == other.getFileNumber() || getWageFileNumber(row) == getWageFileNumber(other)) {
            return same.account() && same.destination() && same.split() && same.amount();
        }
        if (sharesRun(other)) {
            return isRepeatedWithinRun(other, same);
        }
        // The rest of a rebuilt claim's file may be lost, and with it every row that would show a repetition.
        if (book.getFile(other).getOrigin() == Origin.REBUILT
                && same.destination()
                && (same.account() || !Reissues.isReissue(row.getIdempotencyKey(), row.getReplaces()))
                && isInWindow.test(other)) {
            return true;
        }
        // A replacement is a payment of its file's period, and a wage of its original's.
        return isRepeatedAcrossRuns(other, same, findPeriod(row), findPeriod(other))
                || ((!row.getReplaces().isEmpty() || !other.getReplaces().isEmpty())
                        && isRepeatedAcrossRuns(other, same, findWagePeriod(row), findWagePeriod(other)));
    }

    private Overlap compareFields(WageClaim other) {
        return new Overlap(
                hasAccount(other),
                hasDestination(other),
                row.getSplit().equals(other.getSplit()),
                WageClaims.hasEqualAmount(row, other));
    }

    /** A replacement counts as a row of its original's run too. */
    boolean sharesRun(WageClaim other) {
        return isInRun(other, book.getPayRunId(row)) || isInRun(other, row.getOriginalPayRunId());
    }

    private boolean isInRun(WageClaim claim, String payRunId) {
        return !payRunId.isEmpty()
                && (payRunId.equals(book.getPayRunId(claim)) || payRunId.equals(claim.getOriginalPayRunId()));
    }

    private boolean isRepeatedWithinRun(WageClaim other, Overlap same) {
        if (same.split() && same.isEqualWage()) {
            return true;
        }
        // Undeclared requests and rebuilt files are arbitrary parts of one file, which may pay an account several
        // times.
        boolean isSeparateFile = book.getFile(row).getDeclaration().getAddRows()
                || (book.getFile(other).getOrigin() == Origin.DECLARED
                        && (book.getFile(row).getOrigin() == Origin.DECLARED || row.getWageFileNumber() != 0));
        return isSeparateFile
                && (same.account()
                        ? same.split() || same.isEqualWage()
                        : same.split() && same.destination() && mayBeRenamed.test(other));
    }

    private boolean isRepeatedAcrossRuns(
            WageClaim other, Overlap same, @Nullable PayPeriod period, @Nullable PayPeriod otherPeriod) {
        if (period != null && otherPeriod != null) {
            // A weekly and a monthly run may pay one agency for different workers.
            boolean mayBeChanged = same.account()
                    ? same.split() || same.destination()
                    : same.destination() && period.equals(otherPeriod);
            return overlaps(period, otherPeriod)
                    && (same.isEqualWage() || (period.getRunType() == RunType.REGULAR && mayBeChanged));
        }
        if (row.getWageFileNumber() != 0 && !precedesOriginal(other) && mayRepeatOriginal(other, same, otherPeriod)) {
            return true;
        }
        if (period == null && isAmbiguous(row) && !precedesOriginal(other)) {
            return same.isEqualWage() || (same.account() && isInWindow.test(other));
        }
        return (same.isEqualWage() && isInWindow.test(other))
                || (period == null && same.account() && same.split() && hasSameDate(other));
    }

    /** Returns whether {@code other}, which is later than the row's wage, had a finding about it for lack of a period. */
    private boolean mayRepeatOriginal(WageClaim other, Overlap same, @Nullable PayPeriod otherPeriod) {
        boolean isNearOriginal = Math.abs(FileHold.getPlannedTimeMs(book.getFile(other))
                        - FileHold.getPlannedTimeMs(book.getFile(row.getWageFileNumber())))
                < duplicateWindowMs;
        return (otherPeriod == null && isAmbiguous(other))
                ? same.isEqualWage() || (same.account() && (isNearOriginal || isInWindow.test(other)))
                : same.isEqualWage() && isNearOriginal;
    }

    /** Returns whether the wage was declared without a date. An undeclared request can state no period, so it is not ambiguous. */
    private boolean isAmbiguous(WageClaim claim) {
        StoredPayFile wageFile = book.getFile(getWageFileNumber(claim));
        return wageFile.getOrigin() == Origin.DECLARED
                && wageFile.getReleaseAtMs() == 0
                && !wageFile.getDeclaration().getSalvaged()
                && (claim.getReplaces().isEmpty() || claim.getWageFileNumber() != 0);
    }

    private boolean hasSameDate(WageClaim other) {
        long releaseAtMs = book.getFile(row).getReleaseAtMs();
        return releaseAtMs != 0 && releaseAtMs == book.getFile(other).getReleaseAtMs();
    }

    /** Returns the sentences that say why the row may repeat {@code other}. */
    String describeRepetition(WageClaim other) {
        String cause = hasDestination(other) ? "Both have the same destination." : "Both have the same account.";
        boolean lacksPeriod = book.getFile(row).getOrigin() == Origin.DECLARED
                && row.getFileNumber() != other.getFileNumber()
                && !sharesRun(other)
                && findPeriod(row) == null;
        return lacksPeriod ? cause + " This file states no period, so pass --period if its wages are new." : cause;
    }

    /** Returns whether the row repeats a payment of its {@code chain} that was admitted with or after the wage of {@code other}. */
    boolean wasAdmittedBeside(WageClaim other, List<WageClaim> chain) {
        return precedesOriginal(other)
                && chain.stream()
                        .anyMatch(member -> member.getDestinationHash().equals(row.getDestinationHash())
                                && WageClaims.hasEqualAmount(member, row));
    }

    /** A rebuilt file tells neither which rows were compared with each other, nor their order. */
    private boolean precedesOriginal(WageClaim other) {
        if (row.getWageFileNumber() == 0) {
            return false;
        }
        StoredPayFile wageFile = book.getFile(row.getWageFileNumber());
        StoredPayFile otherFile = book.getFile(other);
        return wageFile.getOrigin() != Origin.REBUILT
                && otherFile.getState() == StoredPayFile.State.ADMITTED
                && (row.getWageFileNumber() == getWageFileNumber(other)
                        || otherFile.getReleasedAtMs() < wageFile.getReleasedAtMs());
    }

    /** Returns the first run of {@code chain} that is not cancelled. A cancelled one may have had a wrong period. */
    static Optional<String> findWageRunId(PayFileBook book, List<Wage> chain) {
        return chain.stream()
                .map(Wage::getPayRunId)
                .dropWhile(payRunId -> book.getRun(payRunId).hasCancelledBy())
                .findFirst()
                .filter(payRunId -> !payRunId.isEmpty());
    }

    static long getWageFileNumber(WageClaim claim) {
        return claim.getWageFileNumber() != 0 ? claim.getWageFileNumber() : claim.getFileNumber();
    }

    private @Nullable PayPeriod findPeriod(WageClaim claim) {
        return book.findPeriod(claim).orElse(null);
    }

    private @Nullable PayPeriod findWagePeriod(WageClaim claim) {
        return book.findWagePeriod(claim).orElseGet(() -> findPeriod(claim));
    }

    private static boolean overlaps(PayPeriod period, PayPeriod otherPeriod) {
        return period.getRunType() == otherPeriod.getRunType()
                && period.getStartDay() <= otherPeriod.getEndDay()
                && otherPeriod.getStartDay() <= period.getEndDay();
    }

    /**
     * A client that outlives a loss submits the rows of its lost file as implicit files, which may lack every row that would show a
     * repetition. So an implicit file and another run's file collide at any amount, if the earlier of the two follows a loss.
     */
    static boolean mayRepeatLostFile(StoredPayFile file, StoredPayFile earlierFile) {
        PayFileDeclaration declared = file.getDeclaration();
        PayFileDeclaration earlierDeclared = earlierFile.getDeclaration();
        return earlierFile.getFollowsLoss()
                && (file.getOrigin() == Origin.IMPLICIT || earlierFile.getOrigin() == Origin.IMPLICIT)
                && !declared.getPayRunId().equals(earlierDeclared.getPayRunId())
                && (!declared.hasPeriod()
                        || !earlierDeclared.hasPeriod()
                        || overlaps(declared.getPeriod(), earlierDeclared.getPeriod()));
    }
}
