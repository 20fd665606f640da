package dev.payoutdb.cli.support;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.PrintWriter;
import java.util.concurrent.atomic.AtomicLong;

/** Shows the progress of long work on standard error: a bar on a terminal, and otherwise a line every 10 s. It is thread-safe. */
public final class Progress implements AutoCloseable {
    private static final int BAR_WIDTH = 24;
    private static final String CLEAR_LINE = "\r\033[K";

    private final PrintWriter output;
    private final boolean isInteractive;
    private final String label;
    private final long totalCount;
    private final long startedAtNanos = System.nanoTime();
    private final AtomicLong doneCount = new AtomicLong();
    private final Thread thread;

    Progress(PrintWriter output, boolean isInteractive, String label, long totalCount) {
        this.output = output;
        this.isInteractive = isInteractive;
        this.label = label;
        this.totalCount = totalCount;
        thread = Thread.ofPlatform().daemon().name("progress").start(this::drawUntilInterrupted);
    }

    public void advance(long count) {
        doneCount.addAndGet(count);
    }

    private void drawUntilInterrupted() {
        try {
            while (true) {
                Thread.sleep(isInteractive ? 250 : 10_000);
                output.print(isInteractive ? CLEAR_LINE + formatLine() : formatLine() + System.lineSeparator());
                output.flush();
            }
        } catch (InterruptedException _) {
            output.print(isInteractive ? CLEAR_LINE : "");
            output.flush();
        }
    }

    private String formatLine() {
        long count = doneCount.get();
        String rate = Text.formatCount((long) (count * 1e9 / (System.nanoTime() - startedAtNanos))) + "/s";
        if (totalCount == 0 && count == 0) {
            return "%s, %d s".formatted(label, (System.nanoTime() - startedAtNanos) / 1_000_000_000);
        }
        if (totalCount == 0) {
            return "%s %s  %s".formatted(label, Text.formatCount(count), rate);
        }
        int filledWidth = (int) Math.min(BAR_WIDTH, count * BAR_WIDTH / totalCount);
        return "%s [%s%s] %s of %s  %s"
                .formatted(
                        label,
                        "#".repeat(filledWidth),
                        " ".repeat(BAR_WIDTH - filledWidth),
                        Text.formatCount(count),
                        Text.formatCount(totalCount),
                        rate);
    }

    @Override
    public void close() {
        thread.interrupt();
        Uninterruptibles.joinUninterruptibly(thread);
    }
}
