package dev.payoutdb.server.node.payfiles;

import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.PayPeriod;
import dev.payoutdb.core.proto.PayPeriod.RunType;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredPayFile.Origin;
import dev.payoutdb.core.proto.WageClaim;

/** Decides whether two rows with one destination and different keys may be the same wage. */
final class CollisionRules {
    /** How long after a loss of records a client may still submit the rows of a file that was admitted before it. */
    private static final long MAX_RESUBMISSION_MS = 3_600_000;

    private CollisionRules() {}

    static boolean isRespelled(WageClaim row, WageClaim earlier) {
        return row.getSpellingHash() == earlier.getSpellingHash();
    }

    /** @param isInWindow whether the two pay times are closer than {@code duplicate_window_ms} */
    static boolean isRepeatedWage(PayFileBook book, WageClaim row, WageClaim earlier, boolean isInWindow) {
        StoredPayFile file = book.getFile(row);
        StoredPayFile earlierFile = book.getFile(earlier);
        boolean hasEqualAmount = WageClaims.hasEqualAmount(row, earlier);
        boolean isEqualWithinRun = hasEqualAmount && row.getSplit().equals(earlier.getSplit());
        if (file.getId().equals(earlierFile.getId())) {
            return isEqualWithinRun && row.getAccountId().equals(earlier.getAccountId());
        }
        PayFileDeclaration declared = file.getDeclaration();
        PayFileDeclaration earlierDeclared = earlierFile.getDeclaration();
        PayPeriod period = book.findPeriod(row).orElse(null);
        PayPeriod earlierPeriod =
                period == null ? null : book.findPeriod(earlier).orElse(null);
        if (!declared.getPayRunId().isEmpty() && declared.getPayRunId().equals(earlierDeclared.getPayRunId())) {
            return isEqualWithinRun && (earlierPeriod != null || isInWindow);
        }
        // The rest of a rebuilt claim's file may be lost, and with it every row that would show a repetition.
        if (earlierFile.getOrigin() == Origin.REBUILT && isInWindow) {
            return true;
        }
        if (period == null || earlierPeriod == null) {
            return hasEqualAmount && isInWindow;
        }

        // A weekly and a monthly run may pay one agency for different workers.
        boolean mayBeChanged =
                period.equals(earlierPeriod) || row.getAccountId().equals(earlier.getAccountId());
        return period.getRunType() == earlierPeriod.getRunType()
                && period.getStartDay() <= earlierPeriod.getEndDay()
                && earlierPeriod.getStartDay() <= period.getEndDay()
                && (hasEqualAmount || (period.getRunType() == RunType.REGULAR && mayBeChanged));
    }

    /**
     * A client that outlives a loss submits the rows of its lost file as implicit files, which may lack every row that would show a
     * repetition. So they collide at any amount with other runs' files that are sealed after {@code lossAtMs}. Earlier ones were compared with the whole file.
     */
    static boolean mayRepeatLostFile(StoredPayFile file, StoredPayFile otherFile, long lossAtMs) {
        return (otherFile.getState() != StoredPayFile.State.ADMITTED || otherFile.getReleasedAtMs() >= lossAtMs)
                && file.getOrigin() != Origin.REBUILT
                && otherFile.getOrigin() != Origin.REBUILT
                && !file.getDeclaration()
                        .getPayRunId()
                        .equals(otherFile.getDeclaration().getPayRunId())
                && (mayBePartOfLostFile(file, lossAtMs) || mayBePartOfLostFile(otherFile, lossAtMs));
    }

    private static boolean mayBePartOfLostFile(StoredPayFile file, long lossAtMs) {
        return file.getOrigin() == Origin.IMPLICIT
                && !file.getDeclaration().getPayRunId().isEmpty()
                && !file.getDeclaration().hasPeriod()
                && file.getCreatedAtMs() >= lossAtMs
                && file.getCreatedAtMs() - lossAtMs < MAX_RESUBMISSION_MS;
    }

    static boolean mayCollideAtAnyAmount(PayFileBook book, WageClaim claim) {
        return book.getFile(claim).getOrigin() == Origin.REBUILT
                || book.findPeriod(claim)
                        .filter(period -> period.getRunType() == RunType.REGULAR)
                        .isPresent();
    }
}
