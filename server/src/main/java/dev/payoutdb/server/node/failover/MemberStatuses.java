package dev.payoutdb.server.node.failover;

import com.google.common.collect.Maps;
import dev.payoutdb.core.proto.WitnessMember;
import dev.payoutdb.core.proto.WitnessMembership;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.server.protocol.Memberships;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The statuses of the processes that answer under the witnesses' names, judged by the newest known membership. A process
 * that was replaced knows nothing of that, and still calls itself readmitted.
 */
final class MemberStatuses {
    private final Map<String, WitnessStatus> reported;
    private final WitnessMembership membership;

    /** {@code recorded} is the coordinators' membership. A witness has a newer one if they are behind or have lost data. */
    MemberStatuses(WitnessMembership recorded, Map<String, WitnessStatus> reported) {
        this.reported = reported;
        membership =
                reported.values().stream().map(WitnessStatus::getMembership).reduce(recorded, Memberships::selectNewer);
    }

    WitnessMembership getMembership() {
        return membership;
    }

    /** Returns the statuses in their order. Only a member is readmitted, and a process without a member's store is empty. */
    Map<String, WitnessStatus> getStatuses() {
        return new LinkedHashMap<>(Maps.transformValues(
                reported,
                status -> status.toBuilder()
                        .setReadmitted(status.getReadmitted() && isMember(status))
                        .setEmptySinceReadmission(status.getEmptySinceReadmission() || isReplaced(status))
                        .build()));
    }

    /** Returns the names under which a process answers that was once in use, and has been replaced. */
    List<String> listReplaced() {
        return List.copyOf(
                Maps.filterValues(reported, status -> !status.getEmptySinceReadmission() && isReplaced(status))
                        .keySet());
    }

    /** Returns whether the witness runs on a member's store, and not on an earlier copy of it. */
    boolean hasRegisteredStore(WitnessStatus status) {
        return !status.getReplaced() && findStoreMember(status).isPresent() && !isOutdated(status);
    }

    private boolean isMember(WitnessStatus status) {
        return Memberships.findMember(status.getMembership(), status.getIncarnation())
                .filter(membership.getMembersList()::contains)
                .isPresent();
    }

    private boolean isReplaced(WitnessStatus status) {
        // The stores of an earlier release, and those of a newly formatted cluster, are in no membership.
        if (!membership.hasVersion() || reported.values().stream().allMatch(MemberStatuses::isUnused)) {
            return false;
        }
        // A readmitted process has not restarted since it was a member, so its successor runs on a copy of its store.
        return (status.getReadmitted() || status.getReplaced())
                ? Memberships.findMember(membership, status.getIncarnation()).isEmpty()
                : findStoreMember(status).isEmpty() || (isOutdated(status) && hasTwoOutdatedStores());
    }

    /**
     * A seal tolerates one store that lacks commits. Three are rolled-back disks of the whole group, which the bank's log reveals. Beside
     * a current one, two may be the originals of clones that still have the commits.
     */
    private boolean hasTwoOutdatedStores() {
        return reported.values().stream().filter(this::isOutdated).count() == 2;
    }

    /** Returns whether the witness has a copy of a member's store from before that member started. */
    private boolean isOutdated(WitnessStatus status) {
        return findStoreMember(status)
                .filter(member -> !status.getStoreIncarnationsList().contains(member.getIncarnation()))
                .isPresent();
    }

    private Optional<WitnessMember> findStoreMember(WitnessStatus status) {
        return membership.getMembersList().stream()
                .filter(member -> Memberships.hasStore(member, status.getStoreId(), status.getEarlierStoreIdsList()))
                .findFirst();
    }

    private static boolean isUnused(WitnessStatus status) {
        return status.getLog().getEndPosition() == 0;
    }
}
