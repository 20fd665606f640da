package dev.payoutdb.server.health;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Decides from latency samples whether something is slow for long enough to tell an operator. One pause is not. */
public final class SlownessWindow {
    private static final long WINDOW_MS = 5_000;
    private static final long MIN_SLOW_SPAN_MS = 2_500;
    private static final int MIN_SLOW_COUNT = 3;

    private record Sample(long takenAtMs, boolean slow) {}

    private final Deque<Sample> samples = new ArrayDeque<>();
    private boolean slow;

    /** The verdict begins when half of the window's samples are slow, and ends when under a quarter are. */
    public void addSample(long nowMs, boolean sampleIsSlow) {
        samples.addLast(new Sample(nowMs, sampleIsSlow));
        while (samples.size() > MIN_SLOW_COUNT && nowMs - samples.getFirst().takenAtMs() > WINDOW_MS) {
            samples.removeFirst();
        }
        if (!slow && !sampleIsSlow) {
            return;
        }
        List<Sample> slowSamples = samples.stream().filter(Sample::slow).toList();
        slow = slow
                ? 4 * slowSamples.size() >= samples.size()
                : 2 * slowSamples.size() >= samples.size()
                        && slowSamples.size() >= MIN_SLOW_COUNT
                        && nowMs - slowSamples.getFirst().takenAtMs() >= MIN_SLOW_SPAN_MS;
    }

    public boolean isSlow() {
        return slow;
    }

    /** Returns whether the last sample was slow, and more are needed for a verdict. */
    public boolean isUndecided() {
        return !slow && !samples.isEmpty() && samples.getLast().slow();
    }
}
