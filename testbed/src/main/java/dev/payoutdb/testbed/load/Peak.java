package dev.payoutdb.testbed.load;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * An interval in which the rate of writes is {@code factor} times the profile's.
 *
 * @param start counted from the start of the load
 */
public record Peak(Duration start, Duration duration, double factor) {
    public static final Peak NONE = new Peak(Duration.ZERO, Duration.ZERO, 1);

    public Peak {
        checkArgument(
                !start.isNegative() && !duration.isNegative(),
                "The peak's start=%s and duration=%s must be >= 0",
                start,
                duration);
        checkArgument(factor >= 1 && factor <= 1000, "The peak's factor must be 1 to 1000, was %s", factor);
    }

    /** Returns the offset at which the load has offered as much as a load without the peak at {@code steadyMicros}. */
    double computeOffsetMicros(double steadyMicros) {
        double peakMicros = Math.clamp((steadyMicros - start.toNanos() / 1e3) / factor, 0, duration.toNanos() / 1e3);
        return steadyMicros - peakMicros * (factor - 1);
    }
}
