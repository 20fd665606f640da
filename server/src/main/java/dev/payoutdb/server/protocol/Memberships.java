package dev.payoutdb.server.protocol;

import dev.payoutdb.core.proto.MembershipVersion;
import dev.payoutdb.core.proto.WitnessMember;
import dev.payoutdb.core.proto.WitnessMembership;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Operations on a {@link WitnessMembership}. See journal/witness-membership.md. */
public final class Memberships {
    private static final Comparator<MembershipVersion> VERSION_ORDER =
            Comparator.comparingLong(MembershipVersion::getEpoch).thenComparingLong(MembershipVersion::getSequence);

    private Memberships() {}

    public static boolean isNewer(MembershipVersion version, MembershipVersion other) {
        return VERSION_ORDER.compare(version, other) > 0;
    }

    public static boolean isNewer(WitnessMembership membership, WitnessMembership other) {
        return isNewer(membership.getVersion(), other.getVersion());
    }

    public static WitnessMembership selectNewer(WitnessMembership first, WitnessMembership second) {
        return isNewer(second, first) ? second : first;
    }

    /** Returns whether the store of {@code member} is the one with {@code storeId}, or an original of it. */
    public static boolean hasStore(WitnessMember member, long storeId, List<Long> earlierStoreIds) {
        return member.getStoreId() == storeId || earlierStoreIds.contains(member.getStoreId());
    }

    public static Optional<WitnessMember> findMember(WitnessMembership membership, long incarnation) {
        return membership.getMembersList().stream()
                .filter(member -> member.getIncarnation() == incarnation)
                .findFirst();
    }
}
