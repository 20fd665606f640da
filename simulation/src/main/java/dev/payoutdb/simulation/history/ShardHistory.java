package dev.payoutdb.simulation.history;

import static dev.payoutdb.simulation.runtime.Violation.verify;

import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.simulation.runtime.Trace;
import dev.payoutdb.simulation.runtime.Violation;
import dev.payoutdb.simulation.runtime.World;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Every chunk that any node of a shard has appended. They form a tree, in which one path is the committed log. Only a forced
 * failover or a rollback of the disks leaves that path, and the records on the branch that it leaves are then discarded or rolled back.
 * Any other two committed records at one position are a violation.
 *
 * <p>A point without an epoch ID, such as the version of a row, stands for the records with its epoch number on every branch.
 */
public final class ShardHistory {
    private final World world;
    private final int shard;
    private final boolean manualSignOff;
    private final Map<Epoch, NavigableMap<Long, KnownChunk>> chunksByEpoch = new LinkedHashMap<>();

    /** The epochs that began after the copy of disks that were put back. */
    private final Set<Epoch> rolledBackEpochs = new HashSet<>();

    private final List<CommittedRecord> committed = new ArrayList<>();
    private final Set<LogPoint> discardedPoints = new HashSet<>();
    private final Set<LogPoint> rolledBackPoints = new HashSet<>();
    private final Set<String> discardedKeys = new HashSet<>();
    private final List<Consumer<CommittedRecord>> commitObservers = new ArrayList<>();
    private final List<LostPayout> lostPayouts = new ArrayList<>();
    private final Map<KnownChunk.DiskId, Long> witnessTrimPositions = new HashMap<>();
    private LogModel model;

    /** A committed payout that a forced failover or a rollback has lost, and the disks that had its body then. */
    public record LostPayout(PayoutEvidence evidence, List<KnownChunk.DiskId> holders) {}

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
        if (point.getPosition() == 0 || point.getPosition() > committed.size()) {
            return point.getPosition() == 0;
        }
        Epoch epoch = Epoch.of(getRecord(point.getPosition()).chunk().getChunk());
        return epoch.number() == point.getEpoch()
                && (point.getEpochId() == Epoch.NO_ID || point.getEpochId() == epoch.id());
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
                .anyMatch(entry -> entry.getKey().number() > chunk.getEpoch()
                        && !rolledBackEpochs.contains(entry.getKey())
                        && entry.getValue().firstKey() <= chunk.getFirstPosition());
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

    public List<LostPayout> getLostPayouts() {
        return Collections.unmodifiableList(lostPayouts);
    }

    void recordWitnessTrim(KnownChunk.DiskId disk, long position) {
        witnessTrimPositions.merge(disk, position, Math::max);
    }

    private void recordLostPayouts(long afterPosition) {
        committed.stream()
                .skip(afterPosition)
                .filter(record -> record.content().hasPayout())
                .forEach(record -> lostPayouts.add(new LostPayout(
                        record.content().getPayout(),
                        record.chunk().getBodyHolders().stream()
                                .filter(disk -> witnessTrimPositions.getOrDefault(disk, 0L) < record.position())
                                .toList())));
    }

    public void addCommitObserver(Consumer<CommittedRecord> observer) {
        commitObservers.add(observer);
    }

    boolean isKnown(LogChunk chunk) {
        return chunksByEpoch
                .getOrDefault(Epoch.of(chunk), Collections.emptyNavigableMap())
                .containsKey(chunk.getFirstPosition());
    }

    KnownChunk getChunk(LogPoint point) {
        Map.Entry<Long, KnownChunk> entry = chunksByEpoch
                .getOrDefault(Epoch.of(point), Collections.emptyNavigableMap())
                .floorEntry(point.getPosition());
        if (entry == null || Protos.getLastPosition(entry.getValue().getChunk()) < point.getPosition()) {
            throw new Violation("unknown-record", "No node of shard=%d appended %s".formatted(shard, point));
        }
        return entry.getValue();
    }

    /** Registers {@code chunk}, which {@code processName} stored after {@code previous}. */
    KnownChunk recordAppend(String processName, LogPoint previous, LogChunk chunk) {
        KnownChunk known = chunksByEpoch
                .computeIfAbsent(Epoch.of(chunk), _ -> new TreeMap<>())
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
        if (isCommitted(point) || isDiscarded(point) || isRolledBack(point)) {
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
            recordLostPayouts(forkPoint.getPosition());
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
        rolledBackEpochs.remove(Epoch.of(chunk.getChunk()));
        rolledBackPoints.remove(Epoch.of(chunk.getChunk()).createPoint(record.position()));
        model.applyRecord(record);
        commitObservers.forEach(observer -> observer.accept(record));
    }

    /** Ends the committed log at {@code position}, where it ended at {@code timeNanos}. Nodes may still have the later branch. */
    void rollBack(long position, long timeNanos) {
        recordLostPayouts(position);
        discardAfter(position, rolledBackPoints);
        chunksByEpoch.forEach((epoch, chunks) -> {
            if (chunks.firstEntry().getValue().getCreatedAtNanos() > timeNanos) {
                rolledBackEpochs.add(epoch);
            }
        });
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
            removedPoints.add(Epoch.of(record.chunk().getChunk()).createPoint(record.position()));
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
