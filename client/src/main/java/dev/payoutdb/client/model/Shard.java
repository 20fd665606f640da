package dev.payoutdb.client.model;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A shard as a router last heard of it. The counts are null while the shard is unavailable.
 *
 * @param payoutsAtRisk the size of the gap ledger if the primary died now
 */
public record Shard(
        int shard,
        long epoch,
        String state,
        @Nullable String primary,
        @Nullable String standby,
        @Nullable Long payoutsAtRisk,
        @Nullable Long payoutCount,
        @Nullable Long pendingCount,
        @Nullable Long heldCount,
        @Nullable Long uncertainCount,
        @Nullable Long overdueCount,
        @Nullable Long unresolvedCount,
        @Nullable Long lateReceiptCount,
        @Nullable Boolean outboxPaused,
        @Nullable Placement placement,
        List<Node> nodes,
        List<Witness> witnesses,
        List<Gateway> gateways) {
    public Optional<Node> findNode(@Nullable String name) {
        return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
    }

    /**
     * Where the primary belongs.
     *
     * @param returnBlocker why a primary in another site has not returned to {@code preferredSite}
     */
    public record Placement(
            String preferredSite,
            @Nullable Attribution pinnedBy,
            @Nullable String returnBlocker) {}

    /**
     * A copy of the shard.
     *
     * @param epoch the newest epoch that it has heard of
     * @param appliedEpoch the epoch of the record at {@code appliedPosition}
     */
    public record Node(
            String name,
            String role,
            boolean candidate,
            String site,
            @Nullable Long epoch,
            @Nullable Long appliedPosition,
            @Nullable Long payoutCount,
            @Nullable Long stalenessMs,
            @Nullable Long appliedEpoch) {}

    /** A witness as the primary sees it. */
    public record Witness(
            String name,
            @Nullable String site,
            boolean reachable,
            boolean readmitted,
            long matchedPosition,
            int usedCapacityPercent) {}

    /** A gateway as the primary sees it. */
    public record Gateway(String name, @Nullable String site, boolean reachable) {}
}
