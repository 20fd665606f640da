package dev.payoutdb.server.router;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * The writes of one client request whose order matters in one stage: the claims of one key, or the payouts of one
 * account. They go out in runs. A run stays in one message, which the primary handles in order, and the next run waits
 * for its reply, so that no resend can reorder them.
 */
final class WriteSequence {
    private static final int MAX_RUN_SIZE = 250;

    /** Consecutive writes of a sequence. */
    record Run(WriteSequence sequence, List<PendingWrite> writes) {
        boolean isFinished() {
            for (PendingWrite write : writes) {
                if (!write.finished) {
                    return false;
                }
            }
            return true;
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

    /** Submits the writes at the front that are ready, unless a run is in flight. */
    void submitRun() {
        if (runInFlight) {
            return;
        }
        List<PendingWrite> writes = new ArrayList<>(1);
        while (!waiting.isEmpty() && writes.size() < MAX_RUN_SIZE) {
            PendingWrite write = waiting.getFirst();
            if (!write.finished) {
                if (!channel.getStage().isReady(write)) {
                    break;
                }
                writes.add(write);
            }
            waiting.removeFirst();
        }
        if (!writes.isEmpty()) {
            runInFlight = true;
            channel.submit(new Run(this, writes));
        }
    }

    void finishRun() {
        runInFlight = false;
        submitRun();
    }
}
