package dev.payoutdb.simulation.history;

import static dev.payoutdb.simulation.runtime.Violation.verify;

import dev.payoutdb.core.topology.ProcessSpec;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** How far each region has had one shard's log, which bounds what its witnesses may discard. */
final class RegionProgress {
    private final Map<String, Long> positionsBySite = new TreeMap<>();

    RegionProgress(List<ProcessSpec> nodes) {
        nodes.forEach(node -> positionsBySite.put(node.site(), 0L));
    }

    void recordFsynced(String site, long position) {
        positionsBySite.computeIfPresent(site, (_, known) -> Math.max(known, position));
    }

    /** Ends the bound for {@code site}, which an operator has declared lost. */
    void exemptSite(String site) {
        positionsBySite.remove(site);
    }

    /** Ends the bound, because a forced failover gives up the evidence of its unknown range. */
    void exemptAllSites() {
        positionsBySite.clear();
    }

    void verifyDiscard(String witnessName, int shard, long basePosition) {
        verify(
                positionsBySite.values().stream().allMatch(position -> position >= basePosition),
                "evidence-discarded-early",
                "%s has no evidence of shard=%s up to position=%s, although the regions have only %s",
                witnessName,
                shard,
                basePosition,
                positionsBySite);
    }
}
