package dev.payoutdb.server.node.outbox;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.server.node.state.store.IndexEntry;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Orders a bounded number of payouts in turns: among employers, and then among each one's runs. A new run has the next turn, so a small
 * one waits for no backlog. An employer's payouts without a run count as one run. See journal/fair-outbox.md.
 */
final class FairQueue {
    /** The payouts of one turn. */
    static final int TURN_SIZE = 100;

    private static final class Employer {
        final String name;
        final SequencedMap<String, Run> runs = new LinkedHashMap<>();
        int servedCount;

        Employer(String name) {
            this.name = name;
        }
    }

    private static final class Run {
        final Employer employer;
        final String payRunId;
        final Deque<IndexEntry> entries = new ArrayDeque<>(4);
        int servedCount;
        /** The last position that {@link #collectUnreadKeys} has returned. */
        long readPosition;

        Run(Employer employer, String payRunId) {
            this.employer = employer;
            this.payRunId = payRunId;
        }
    }

    private final int capacity;
    private final LongConsumer onEvicted;
    private final SequencedMap<String, Employer> employers = new LinkedHashMap<>();
    /** The runs with more than one turn of entries. */
    private final Set<Run> largeRuns = new LinkedHashSet<>();

    private @Nullable Run lastAddedRun;
    private int size;
    private int runCount;

    /** @param onEvicted gets the position of each entry that is dropped for lack of space */
    FairQueue(int capacity, LongConsumer onEvicted) {
        this.capacity = capacity;
        this.onEvicted = onEvicted;
    }

    boolean isEmpty() {
        return size == 0;
    }

    boolean isFull() {
        return size >= capacity;
    }

    boolean hasSeveralRuns() {
        return runCount > 1;
    }

    void addPayout(IndexEntry entry, String payRunId) {
        appendEntry(openRun(entry, payRunId, true), entry);
        if (size > capacity) {
            evictEntries();
        }
    }

    /** Adds a payout from a backlog behind the present runs, unless the queue is full. */
    void offerOldPayout(IndexEntry entry, String payRunId) {
        if (!isFull()) {
            appendEntry(openRun(entry, payRunId, false), entry);
        }
    }

    private Run openRun(IndexEntry entry, String payRunId, boolean isNext) {
        String name = Employers.parseEmployer(entry.idempotencyKey());
        Run last = lastAddedRun;
        if (last != null && last.payRunId.equals(payRunId) && last.employer.name.equals(name)) {
            return last;
        }
        Employer employer = employers.computeIfAbsent(name, Employer::new);
        Run run = employer.runs.get(payRunId);
        if (run == null) {
            run = new Run(employer, payRunId);
            runCount++;
            if (isNext) {
                employer.runs.putFirst(payRunId, run);
            } else {
                employer.runs.putLast(payRunId, run);
            }
            // An employer that is being served keeps its position, or a stream of its small runs would take every turn.
            if (isNext && employer.servedCount == 0) {
                employers.putFirst(name, employer);
            }
        }
        lastAddedRun = run;
        return run;
    }

    private void appendEntry(Run run, IndexEntry entry) {
        run.entries.add(entry);
        size++;
        if (run.entries.size() == TURN_SIZE + 1) {
            largeRuns.add(run);
        }
    }

    /** Drops the oldest entries of the largest run, or else the run whose turn is last. */
    private void evictEntries() {
        Run run = largeRuns.isEmpty()
                ? employers.lastEntry().getValue().runs.lastEntry().getValue()
                : Collections.max(largeRuns, Comparator.comparingInt(large -> large.entries.size()));
        for (int count = Math.min(TURN_SIZE, run.entries.size()); count > 0; count--) {
            onEvicted.accept(removeEntry(run).position());
        }
    }

    /** Removes and returns the key of the next payout. The queue must not be empty. */
    String takeKey() {
        Employer employer = employers.firstEntry().getValue();
        Run run = employer.runs.firstEntry().getValue();
        if (++run.servedCount % TURN_SIZE == 0) {
            employer.runs.putLast(run.payRunId, run);
        }
        if (++employer.servedCount % TURN_SIZE == 0) {
            employers.putLast(employer.name, employer);
        }
        return removeEntry(run).idempotencyKey();
    }

    private IndexEntry removeEntry(Run run) {
        IndexEntry entry = run.entries.removeFirst();
        size--;
        if (run.entries.size() == TURN_SIZE) {
            largeRuns.remove(run);
        } else if (run.entries.isEmpty()) {
            runCount--;
            lastAddedRun = null;
            run.employer.runs.remove(run.payRunId);
            if (run.employer.runs.isEmpty()) {
                employers.remove(run.employer.name);
            }
        }
        return entry;
    }

    /** Adds to {@code keys} those of about the next {@code count} payouts that no earlier call has added. */
    void collectUnreadKeys(int count, List<String> keys) {
        int countPerRun = Math.max(TURN_SIZE, count / Math.max(1, runCount));
        int remainingCount = count;
        for (Run run : listRuns()) {
            if (remainingCount <= 0) {
                return;
            }
            for (IndexEntry entry : Iterables.limit(run.entries, Math.min(countPerRun, remainingCount))) {
                remainingCount--;
                if (entry.position() > run.readPosition) {
                    run.readPosition = entry.position();
                    keys.add(entry.idempotencyKey());
                }
            }
        }
    }

    /** Returns the lowest position at the head of a run. The queue must not be empty. */
    long findOldestPosition() {
        long position = Long.MAX_VALUE;
        for (Run run : listRuns()) {
            position =
                    Math.min(position, requireNonNull(run.entries.peekFirst()).position());
        }
        return position;
    }

    private Iterable<Run> listRuns() {
        return Iterables.concat(Iterables.transform(employers.values(), employer -> employer.runs.values()));
    }

    void clear() {
        employers.clear();
        largeRuns.clear();
        lastAddedRun = null;
        size = 0;
        runCount = 0;
    }
}
