package dev.payoutdb.core.payout;

import dev.payoutdb.core.proto.EpochStartOrBuilder;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.SealAssumption;
import dev.payoutdb.core.proto.StoredLedger;

/** What an epoch start proves about the log before it. */
public final class EpochStarts {
    private EpochStarts() {}

    /** Returns whether committed records may be missing before {@code start}. Its ledger is then a forced ledger. */
    public static boolean hasUnknownRange(EpochStartOrBuilder start) {
        return start.getCause() == PromotionCause.FORCED_FAILOVER || start.getCause() == PromotionCause.RESTORE;
    }

    /** Returns the end of the part of the gap that the primary of {@code start} had with its bodies. */
    public static long getWholeThroughPosition(EpochStartOrBuilder start) {
        return start.hasWholeThroughPosition() ? start.getWholeThroughPosition() : start.getReplayPosition();
    }

    /** Returns whether {@code start} needs no seal quorum, and so voids the older logs of all witnesses. */
    public static boolean skipsSealQuorum(EpochStartOrBuilder start) {
        return start.getCause() == PromotionCause.FORCED_FAILOVER
                || start.getRestore().hasBackup();
    }

    /** Returns whether {@code ledger} is known to list every acknowledged payout that its primary lacked. */
    public static boolean isComplete(StoredLedger ledger) {
        return ledger.getWaivedProvidersCount() == 0
                && switch (ledger.getStart().getAssumption()) {
                    case NO_ASSUMPTION, NEW_HISTORY -> !hasUnknownRange(ledger.getStart());
                    case RESTARTED_WITNESSES -> ledger.getReceiptsRead();
                    case EMPTY_WITNESS, UNRECOGNIZED -> false;
                };
    }

    /** Returns whether the seal of {@code start} relied on witnesses that may have had rolled-back disks. */
    public static boolean assumesCurrentWitnesses(EpochStartOrBuilder start) {
        return start.getAssumption() == SealAssumption.RESTARTED_WITNESSES
                || start.getAssumption() == SealAssumption.EMPTY_WITNESS;
    }
}
