package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.proto.SealAssumption;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.server.protocol.LogSummaries;
import java.util.Collection;
import java.util.List;

/** Decides whether the answers of some witnesses are sure to include every committed record. */
final class SealQuorum {
    static final int WITNESS_COUNT = 3;

    private SealQuorum() {}

    /**
     * Returns whether {@code statuses} suffice: two readmitted witnesses, or all three, of which at most one has been
     * empty since it was last readmitted. A witness whose log predates {@code forcedEpoch} counts as empty.
     */
    static boolean isSufficient(Collection<WitnessStatus> statuses, long forcedEpoch) {
        List<WitnessStatus> current = statuses.stream()
                .filter(status -> isCurrent(status, forcedEpoch))
                .toList();
        return hasTwoReadmitted(current)
                || (statuses.size() == WITNESS_COUNT
                        && current.stream()
                                        .filter(status -> !status.getEmptySinceReadmission())
                                        .count()
                                >= 2);
    }

    /** Returns what a seal of {@code statuses}, which must be sufficient, assumes without proof. */
    static SealAssumption findAssumption(Collection<WitnessStatus> statuses, long forcedEpoch) {
        List<WitnessStatus> current = statuses.stream()
                .filter(status -> isCurrent(status, forcedEpoch))
                .toList();
        if (current.stream().allMatch(status -> status.getLog().getEndPosition() == 0)) {
            return SealAssumption.NEW_HISTORY;
        }
        if (hasTwoReadmitted(current)) {
            return SealAssumption.NO_ASSUMPTION;
        }
        return current.size() < WITNESS_COUNT || current.stream().anyMatch(WitnessStatus::getEmptySinceReadmission)
                ? SealAssumption.EMPTY_WITNESS
                : SealAssumption.RESTARTED_WITNESSES;
    }

    private static boolean hasTwoReadmitted(List<WitnessStatus> statuses) {
        return statuses.stream().filter(WitnessStatus::getReadmitted).count() >= 2;
    }

    /** Returns whether the witness's log belongs to the history that the last forced failover chose. */
    static boolean isCurrent(WitnessStatus status, long forcedEpoch) {
        return status.getForcedEpoch() >= forcedEpoch;
    }

    /**
     * Returns the evidence with the highest (epoch, position) among {@code statuses}, which must be sufficient. Two readmitted witnesses have every committed record, so a third that may have returned with an abandoned history is not ranked. It reaches as far back as any of their logs, because witnesses trim at different positions.
     */
    static LogSummary selectEvidence(Collection<WitnessStatus> statuses, long forcedEpoch) {
        List<WitnessStatus> current = statuses.stream()
                .filter(status -> isCurrent(status, forcedEpoch))
                .toList();
        boolean ranksAll = !hasTwoReadmitted(current);
        LogSummary selected = current.stream()
                .filter(status -> ranksAll || status.getReadmitted())
                .map(WitnessStatus::getLog)
                .max(LogSummaries.BY_END)
                .orElseThrow();
        return LogSummaries.extendBackward(
                selected, current.stream().map(WitnessStatus::getLog).toList());
    }
}
