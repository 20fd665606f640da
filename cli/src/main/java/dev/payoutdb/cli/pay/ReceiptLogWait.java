package dev.payoutdb.cli.pay;

import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.model.Problem;
import dev.payoutdb.server.node.state.Ledger;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;

/** Waits while a restarted shard reads the bank's log, which takes longer than the default retry timeout. Thread-safe. */
final class ReceiptLogWait {
    static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(30);

    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

    private final Terminal terminal;
    private final long deadlineNanos;
    private final AtomicBoolean hasPrintedNote = new AtomicBoolean();

    ReceiptLogWait(Terminal terminal, Duration timeout) {
        this.terminal = terminal;
        deadlineNanos = System.nanoTime() + timeout.toNanos();
    }

    /** Returns whether {@code error} has that cause, and so does not count toward the retry timeout. */
    boolean extendsTimeout(Problem error) {
        if (error.detail() == null
                || !error.detail().contains(Ledger.POSSIBLE_RESTORE_CAUSE)
                || System.nanoTime() - deadlineNanos >= 0) {
            return false;
        }
        if (!hasPrintedNote.getAndSet(true)) {
            terminal.printNote("Waiting. " + Ledger.POSSIBLE_RESTORE_CAUSE);
        }
        return true;
    }

    /** Repeats {@code probe} until it succeeds or fails for another cause, which the request after it then meets. */
    void awaitProbe(Runnable probe) throws InterruptedException {
        while (true) {
            try {
                probe.run();
                return;
            } catch (PayoutdbException error) {
                if (!extendsTimeout(error.getProblem())) {
                    return;
                }
            }
            Thread.sleep(RETRY_DELAY);
        }
    }
}
