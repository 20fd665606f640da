package dev.payoutdb.server.router;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The writes of one client request whose order matters in one stage: the claims of one key, or the payouts of one
 * account. They go out in runs. A run stays in one message, which the primary handles in order, and the next run waits
 * for its reply, so that no resend can reorder them.
 */
final class WriteSequence {
    static final int MAX_RUN_SIZE = 250;

    /** Consecutive writes of a sequence. */
    record Run(WriteSequence sequence, List<PendingWrite> writes) {
        boolean isFinished() {
            for (PendingWrite write : writes) {
                if (!sequence.channel.getStage().isDone(write)) {
                    return false;
                }
            }
            return true;
        }

        /** Returns the shards on which the primary must claim keys before it can handle this run. */
        Set<Integer> getDelegatedShards() {
            Set<Integer> shards = Set.of();
            for (PendingWrite write : writes) {
                if (write.delegatedClaim != null) {
                    shards = shards.isEmpty() ? new TreeSet<>() : shards;
                    shards.add(write.claimShard);
                }
            }
            return shards;
        }
    }

    private final WriteChannel channel;
    private final ArrayDeque<PendingWrite> waiting = new ArrayDeque<>(1);
    private boolean runInFlight;

    WriteSequence(WriteChannel channel) {
        this.channel = channel;
    }

    void append(PendingWrite write) {
        waiting.addLast(write);
    }

    /** Submits the writes at the front that are ready, unless a run is in flight or the next write is about to be ready. */
    void submitRun() {
        if (runInFlight) {
            return;
        }
        WriteStage stage = channel.getStage();
        List<PendingWrite> writes = new ArrayList<>(1);
        int takenCount = 0;
        for (PendingWrite write : waiting) {
            if (writes.size() == MAX_RUN_SIZE) {
                break;
            }
            if (!stage.isReady(write)) {
                if (write.owner.isGatheringClaims()) {
                    return;
                }
                break;
            }
            if (!stage.isDone(write)) {
                writes.add(write);
            }
            takenCount++;
        }
        for (; takenCount > 0; takenCount--) {
            waiting.removeFirst();
        }
        if (!writes.isEmpty()) {
            runInFlight = true;
            channel.submit(new Run(this, writes));
        }
    }

    /** Ends {@code run}. Its payouts that need a new claim or another check return to the front. */
    void finishRun(Run run) {
        for (PendingWrite write : run.writes().reversed()) {
            if (!channel.getStage().isReady(write) || write.isCheckDeferred) {
                write.isCheckDeferred = false;
                waiting.addFirst(write);
            }
        }
        runInFlight = false;
        submitRun();
    }
}
