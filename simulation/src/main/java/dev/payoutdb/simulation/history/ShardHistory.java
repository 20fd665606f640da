package dev.payoutdb.simulation.history;

import static dev.payoutdb.simulation.runtime.Violation.verify;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.simulation.runtime.Trace;
import dev.payoutdb.simulation.runtime.Violation;
import dev.payoutdb.simulation.runtime.World;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Every chunk that any node of a shard has appended, and the one committed log among them. Two nodes that treat
 * different records as committed at one position are a violation, unless a forced failover lies between.
 */
public final class ShardHistory {
    private final World world;
    private final int shard;
    private final boolean manualSignOff;
    private final Map<Long, NavigableMap<Long, KnownChunk>> chunksByEpoch = new HashMap<>();
    private final List<CommittedRecord> committed = new ArrayList<>();
    private final Set<LogPoint> discardedPoints = new HashSet<>();
    private final Set<LogPoint> rolledBackPoints = new HashSet<>();
    private final Set<String> discardedKeys = new HashSet<>();
    private final List<Consumer<CommittedRecord>> commitObservers = new ArrayList<>();
    private LogModel model;

    ShardHistory(World world, int shard, boolean manualSignOff) {
        this.world = world;
        this.shard = shard;
        this.manualSignOff = manualSignOff;
        this.model = new LogModel(shard, manualSignOff);
    }

    public LogModel getModel() {
        return model;
    }

    public long getCommittedPosition() {
        return committed.size();
    }

    public CommittedRecord getRecord(long position) {
        return committed.get(Math.toIntExact(position - 1));
    }

    public List<CommittedRecord> getRecords() {
        return Collections.unmodifiableList(committed);
    }

    /** Returns the row changes that nodes have made for the committed records, in log order. */
    public List<PayoutChange> listPayoutChanges() {
        return committed.stream()
                .flatMap(record -> record.chunk().getPayoutChanges(record.position()).stream())
                .toList();
    }

    public boolean isCommitted(LogPoint point) {
        return point.getPosition() == 0
                || (point.getPosition() <= committed.size()
                        && getRecord(point.getPosition()).getEpoch() == point.getEpoch());
    }

    /** Returns whether {@code point} was committed, and then discarded by a forced failover. */
    public boolean isDiscarded(LogPoint point) {
        return discardedPoints.contains(point);
    }

    /** Returns whether a forced failover discarded the payout record of {@code idempotencyKey}. */
    public boolean isDiscarded(String idempotencyKey) {
        return discardedKeys.contains(idempotencyKey);
    }

    /** Returns whether a later epoch started at or before the position of {@code known}, so that its evidence lacked that chunk. */
    public boolean wasOmittedByLaterEpoch(KnownChunk known) {
        LogChunk chunk = known.getChunk();
        return chunksByEpoch.entrySet().stream()
                .anyMatch(entry ->
                        entry.getKey() > chunk.getEpoch() && entry.getValue().firstKey() <= chunk.getFirstPosition());
    }

    /** Returns the last position that was committed at {@code timeNanos}. */
    public long findPositionAt(long timeNanos) {
        int low = 0;
        int high = committed.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (committed.get(middle).committedAtNanos() <= timeNanos) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    public void addCommitObserver(Consumer<CommittedRecord> observer) {
        commitObservers.add(observer);
    }

    boolean isKnown(LogChunk chunk) {
        return chunksByEpoch
                .getOrDefault(chunk.getEpoch(), Collections.emptyNavigableMap())
                .containsKey(chunk.getFirstPosition());
    }

    KnownChunk getChunk(LogPoint point) {
        Map.Entry<Long, KnownChunk> entry = chunksByEpoch
                .getOrDefault(point.getEpoch(), Collections.emptyNavigableMap())
                .floorEntry(point.getPosition());
        if (entry == null || Protos.getLastPosition(entry.getValue().getChunk()) < point.getPosition()) {
            throw new Violation("unknown-record", "No node of shard=%d appended %s".formatted(shard, point));
        }
        return entry.getValue();
    }

    /** Registers {@code chunk}, which {@code processName} stored after {@code previous}. */
    KnownChunk recordAppend(String processName, LogPoint previous, LogChunk chunk) {
        KnownChunk known = chunksByEpoch
                .computeIfAbsent(chunk.getEpoch(), _ -> new TreeMap<>())
                .computeIfAbsent(
                        chunk.getFirstPosition(),
                        _ -> new KnownChunk(chunk, previous, world.scheduler().getNowNanos()));
        LogChunk original = known.getChunk();
        verify(
                known.getPrevious().equals(previous)
                        && original.getEvidence().equals(chunk.getEvidence())
                        && (chunk.getBodiesMissing() || original.getBodies().equals(chunk.getBodies())),
                "position-reused",
                "%s stored other data at epoch=%s position=%s of shard=%s, after %s",
                processName,
                chunk.getEpoch(),
                chunk.getFirstPosition(),
                shard,
                previous);
        return known;
    }

    /** Registers that {@code processName} treats {@code point} as committed, and returns whether that is new. */
    boolean recordCommit(String processName, LogPoint point) {
        if (isCommitted(point) || isDiscarded(point)) {
            return false;
        }
        Deque<KnownChunk> chain = new ArrayDeque<>();
        LogPoint forkPoint = point;
        while (!isCommitted(forkPoint)) {
            chain.addFirst(getChunk(forkPoint));
            forkPoint = chain.getFirst().getPrevious();
        }
        if (forkPoint.getPosition() < committed.size()) {
            verify(
                    chain.stream().anyMatch(KnownChunk::startsForcedEpoch),
                    "committed-logs-diverge",
                    "%s commits %s of shard=%s, which replaces the committed records after %s",
                    processName,
                    point,
                    shard,
                    forkPoint);
            discardAfter(forkPoint.getPosition(), discardedPoints);
        }
        chain.forEach(chunk -> chunk.getRecords().forEach(content -> appendCommitted(chunk, content)));
        return true;
    }

    private void appendCommitted(KnownChunk chunk, LogRecord content) {
        CommittedRecord record = new CommittedRecord(
                committed.size() + 1L, content, chunk, world.scheduler().getNowNanos());
        world.trace()
                .write(Trace.Level.MESSAGES, "committed shard", shard, record.getEpoch(), record.position(), content);
        committed.add(record);
        model.applyRecord(record);
        commitObservers.forEach(observer -> observer.accept(record));
    }

    /** Forgets all that happened after {@code timeNanos}, when {@code position} was committed. Its epochs may be used again. */
    void rollBack(long position, long timeNanos) {
        discardAfter(position, rolledBackPoints);
        chunksByEpoch
                .values()
                .forEach(chunks -> chunks.values().removeIf(chunk -> chunk.getCreatedAtNanos() > timeNanos));
        chunksByEpoch.values().removeIf(Map::isEmpty);
    }

    /** Returns whether {@code point} was committed, and then lost by an undeclared restore. */
    public boolean isRolledBack(LogPoint point) {
        return rolledBackPoints.contains(point);
    }

    /** Returns whether an undeclared restore lost {@code point}, or the cluster cannot rule that out for its epoch. */
    boolean mayBeRolledBack(LogPoint point) {
        return isRolledBack(point)
                || (!rolledBackPoints.isEmpty()
                        && model.getLedgers().headMap(point.getEpoch(), true).reversed().values().stream()
                                .takeWhile(ledger -> !ledger.isForced())
                                .anyMatch(LedgerModel::isAssumptionSuperseded));
    }

    private void discardAfter(long position, Set<LogPoint> removedPoints) {
        List<CommittedRecord> tail = committed.subList(Math.toIntExact(position), committed.size());
        world.trace().recordEvent("forced.records-discarded", shard, position, tail.size());
        for (CommittedRecord record : tail) {
            removedPoints.add(Protos.createPoint(record.getEpoch(), record.position()));
            if (record.content().hasPayout()) {
                discardedKeys.add(record.content().getPayout().getIdempotencyKey());
            }
        }
        tail.clear();
        model = new LogModel(shard, manualSignOff);
        committed.forEach(model::applyRecord);
    }
}
