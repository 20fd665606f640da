package dev.payoutdb.simulation.cluster;

import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.simulation.runtime.Trace;
import dev.payoutdb.storage.log.LogStore;

/** Runs verification passes over one open journal on request, in place of a real process's daily schedule. */
final class JournalVerification {
    private static final int STEP_BYTES = 16 << 10;

    private final LogStore journal;
    private final EventLoop loop;
    private final Trace trace;
    private int remainingPassCount;

    JournalVerification(LogStore journal, EventLoop loop, Trace trace) {
        this.journal = journal;
        this.loop = loop;
        this.trace = trace;
    }

    void requestPass() {
        if (remainingPassCount++ == 0) {
            loop.execute(this::runStep);
        }
    }

    boolean isIntact() {
        return remainingPassCount == 0 && journal.getDamagedFiles().isEmpty();
    }

    private void runStep() {
        journal.verifyNext(STEP_BYTES, step -> {
            if (step.passComplete()) {
                remainingPassCount--;
                if (journal.getDamageCount() > 0) {
                    trace.countPath("fault.corruption-detected");
                }
            }
            if (remainingPassCount > 0) {
                runStep();
            }
        });
    }
}
