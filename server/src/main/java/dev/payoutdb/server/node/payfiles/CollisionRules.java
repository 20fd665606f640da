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
        return overlaps(period, earlierPeriod)
                && (hasEqualAmount || (period.getRunType() == RunType.REGULAR && mayBeChanged));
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

    static boolean mayCollideAtAnyAmount(PayFileBook book, WageClaim claim) {
        return book.getFile(claim).getOrigin() == Origin.REBUILT
                || book.getFile(claim).getFollowsLoss()
                || book.findPeriod(claim)
                        .filter(period -> period.getRunType() == RunType.REGULAR)
                        .isPresent();
    }
}
