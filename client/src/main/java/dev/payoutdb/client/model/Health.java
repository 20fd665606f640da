package dev.payoutdb.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The health of the cluster as one router sees it.
 *
 * @param status {@code ok}, {@code warning} or {@code critical}
 * @param conditions the most severe first
 */
public record Health(
        String status,
        String router,
        List<Condition> conditions,
        Owed owed,
        List<ProcessStatus> processes,
        List<Shard> shards) {
    /**
     * Something that an operator must know.
     *
     * @param severity {@code info}, {@code warning} or {@code critical}
     * @param title the subjects as one phrase
     */
    public record Condition(
            String code, String severity, List<String> subjects, String title, String message, String remedy) {}

    /**
     * The payouts that are neither paid nor replaced.
     *
     * @param count null if a shard is unavailable
     * @param totals by state and currency, without the unavailable shards
     */
    public record Owed(@Nullable Long count, String summary, List<Total> totals, List<Integer> unavailableShards) {}

    /**
     * One process of the topology.
     *
     * @param version its release, or null if it is unreachable
     * @param url a router's API, if it is known
     */
    public record ProcessStatus(
            String name,
            String kind,
            String site,
            boolean reachable,
            @Nullable String version,
            @Nullable String url) {}
}
