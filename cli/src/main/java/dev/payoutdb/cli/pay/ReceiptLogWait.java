package dev.payoutdb.cli.pay;

import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.model.Problem;
import dev.payoutdb.core.payout.Blockers;
import dev.payoutdb.core.proto.Blocker;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/** Waits while a new or restarted shard reads the bank's log or earlier payouts, which takes longer than the default retry timeout. Thread-safe. */
final class ReceiptLogWait {
    static final Duration DEFAULT_TIMEOUT = Duration.ofMinutes(30);

    private static final List<Blocker> BLOCKERS =
            List.of(Blocker.RESTORE_CHECK_PENDING, Blocker.FIRST_READ_PENDING, Blocker.FILE_REBUILD_PENDING);

    private final Terminal terminal;
    private final long deadlineNanos;
    private final AtomicBoolean hasPrintedNote = new AtomicBoolean();

    ReceiptLogWait(Terminal terminal, Duration timeout) {
        this.terminal = terminal;
        deadlineNanos = System.nanoTime() + timeout.toNanos();
    }

    /** Returns whether {@code error} has that cause, and so does not count toward the retry timeout. */
    boolean extendsTimeout(Problem error) {
        Optional<Blocker> cause = BLOCKERS.stream()
                .filter(blocker -> blocker.name().equalsIgnoreCase(error.blocker()))
                .findFirst();
        if (cause.isEmpty() || System.nanoTime() - deadlineNanos >= 0) {
            return false;
        }
        if (!hasPrintedNote.getAndSet(true)) {
            terminal.printNote("Waiting. " + Blockers.describeBlocker(cause.get()));
        }
        return true;
    }
}
