package dev.payoutdb.server.node.replication;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ShardContext;
import java.util.Map;
import java.util.TreeMap;

/** Keeps the log for each node that loads a snapshot, until it has caught up from there. */
final class SnapshotRetention {
    // These bound the log's disk space and the heap of its index. A slower reader then loads what has changed.
    private static final long MAX_POSITIONS = 30_000_000;
    private static final long MAX_POSITIONS_OF_LARGE_INDEX = 3_000_000;
    private static final long LARGE_INDEX_ENTRY_COUNT = 500_000;

    private record Reader(long position, long lastContactAtMs) {}

    private final ShardContext context;
    private final Map<String, Reader> readers = new TreeMap<>();

    SnapshotRetention(ShardContext context) {
        this.context = context;
    }

    void retainAfter(String reader, long position) {
        readers.put(reader, new Reader(position, context.getMonotonicMs()));
    }

    void recordContact(String reader) {
        readers.computeIfPresent(reader, (_, known) -> new Reader(known.position(), context.getMonotonicMs()));
    }

    void observeFetch(String follower, long position) {
        Reader reader = readers.get(follower);
        if (reader == null || position < reader.position()) {
            return;
        }
        if (context.getLog().getCommittedPosition() - position
                <= context.getSetting(Setting.NODE_RETENTION_POSITIONS)) {
            readers.remove(follower);
        } else {
            retainAfter(follower, position);
        }
    }

    void removeReadersSilentFor(long timeoutMs) {
        readers.values().removeIf(reader -> context.getMonotonicMs() - reader.lastContactAtMs() > timeoutMs);
    }

    long getRetainedPosition() {
        long maxPositions = context.logStore().getIndexEntryCount() < LARGE_INDEX_ENTRY_COUNT
                ? MAX_POSITIONS
                : MAX_POSITIONS_OF_LARGE_INDEX;
        return Math.max(
                readers.values().stream().mapToLong(Reader::position).min().orElse(Long.MAX_VALUE),
                context.getLog().getCommittedPosition() - maxPositions);
    }
}
