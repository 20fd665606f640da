package dev.payoutdb.client.model;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One page of a list. It may be short or empty: only a null {@code nextCursor} ends the list.
 *
 * @param unavailableShards the shards that this page skipped, in a listing that allows it
 */
public record Page<T>(List<T> data, @Nullable String nextCursor, List<Integer> unavailableShards) {
    public Page {
        unavailableShards = Objects.requireNonNullElse(unavailableShards, List.of());
    }

    public Page(List<T> data, @Nullable String nextCursor) {
        this(data, nextCursor, List.of());
    }
}
