package dev.payoutdb.testbed.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/** The traffic of one {@link Load}. Rates are for this process, and arrivals are Poisson. */
public final class LoadProfile {
    /** Which accounts and payouts the reads target. */
    public enum Mix {
        UNIFORM,
        /** Half of the reads target just-paid or very hot accounts. */
        PAYDAY
    }

    public enum ReadKind {
        KEY,
        ACCOUNT,
        LIST,
        LOOKUP
    }

    double payoutsPerSecond;
    Peak peak = Peak.NONE;
    double readsPerSecond;
    double payRunFraction;
    double batchFraction = 0.5;
    int batchSize = 20;
    double replayRatio = 0.01;
    double conflictRatio = 0.005;
    int accountCount = 100_000;
    OptionalInt shard = OptionalInt.empty();
    Mix mix = Mix.PAYDAY;
    Map<ReadKind, Integer> readWeights =
            new EnumMap<>(Map.of(ReadKind.KEY, 50, ReadKind.ACCOUNT, 40, ReadKind.LIST, 9, ReadKind.LOOKUP, 1));
    int lookupSize = 10;
    double tokenFraction = 0.2;
    List<Long> budgetsMs = List.of(0L, 100L, 1_000L, 5_000L, 30_000L, 120_000L);
    double remoteFraction;
    boolean retryAtOnce;
    boolean retryUnansweredReads;
    double abandonFraction;
    Duration duration = Duration.ofMinutes(10);

    private LoadProfile() {}

    public static Builder builder() {
        return new Builder();
    }

    /** Builds one profile. */
    public static final class Builder {
        private final LoadProfile profile = new LoadProfile();

        private Builder() {}

        @CanIgnoreReturnValue
        public Builder payoutsPerSecond(double rate) {
            profile.payoutsPerSecond = checkRange("payoutsPerSecond", rate, 0, 1e7);
            return this;
        }

        @CanIgnoreReturnValue
        public Builder peak(Peak peak) {
            profile.peak = peak;
            return this;
        }

        /** A bulk lookup is one read. */
        @CanIgnoreReturnValue
        public Builder readsPerSecond(double rate) {
            profile.readsPerSecond = checkRange("readsPerSecond", rate, 0, 1e7);
            return this;
        }

        /** Sends {@code fraction} of the payouts in pay runs of uneven sizes. {@link #batches} divides the others. */
        @CanIgnoreReturnValue
        public Builder payRunFraction(double fraction) {
            profile.payRunFraction = checkRange("payRunFraction", fraction, 0, 1);
            return this;
        }

        /** Sends {@code fraction} of the payouts in batches of {@code size}, and the others singly. */
        @CanIgnoreReturnValue
        public Builder batches(double fraction, int size) {
            profile.batchFraction = checkRange("batchFraction", fraction, 0, 1);
            profile.batchSize = (int) checkRange("batchSize", size, 1, 10_000);
            return this;
        }

        /** The number of deliberate replays for each new payout. */
        @CanIgnoreReturnValue
        public Builder replayRatio(double ratio) {
            profile.replayRatio = checkRange("replayRatio", ratio, 0, 1000);
            return this;
        }

        /** The number of deliberate conflicts for each new payout. */
        @CanIgnoreReturnValue
        public Builder conflictRatio(double ratio) {
            profile.conflictRatio = checkRange("conflictRatio", ratio, 0, 1000);
            return this;
        }

        @CanIgnoreReturnValue
        public Builder accountCount(int count) {
            profile.accountCount = (int) checkRange("accountCount", count, 1, Integer.MAX_VALUE);
            return this;
        }

        /** Pays only accounts of this shard. */
        @CanIgnoreReturnValue
        public Builder shard(OptionalInt shard) {
            profile.shard = shard;
            return this;
        }

        @CanIgnoreReturnValue
        public Builder mix(Mix mix) {
            profile.mix = mix;
            return this;
        }

        @CanIgnoreReturnValue
        public Builder readWeights(Map<ReadKind, Integer> weights) {
            checkArgument(
                    weights.values().stream().allMatch(weight -> weight >= 0)
                            && weights.values().stream().anyMatch(weight -> weight > 0),
                    "readWeights must be >= 0 and not all 0, was %s",
                    weights);
            profile.readWeights = new EnumMap<>(weights);
            return this;
        }

        @CanIgnoreReturnValue
        public Builder lookupSize(int size) {
            profile.lookupSize = (int) checkRange("lookupSize", size, 1, 10_000);
            return this;
        }

        /** The fraction of the reads that a session sends with its token. */
        @CanIgnoreReturnValue
        public Builder tokenFraction(double fraction) {
            profile.tokenFraction = checkRange("tokenFraction", fraction, 0, 1);
            return this;
        }

        /** Each read draws its {@code max_staleness_ms} uniformly from {@code budgetsMs}. */
        @CanIgnoreReturnValue
        public Builder budgetsMs(List<Long> budgetsMs) {
            checkArgument(
                    !budgetsMs.isEmpty() && Collections.min(budgetsMs) >= 0,
                    "budgetsMs must be non-empty and >= 0, was %s",
                    budgetsMs);
            profile.budgetsMs = List.copyOf(budgetsMs);
            return this;
        }

        /** The fraction of the requests that go to another router than the preferred one. */
        @CanIgnoreReturnValue
        public Builder remoteFraction(double fraction) {
            profile.remoteFraction = checkRange("remoteFraction", fraction, 0, 1);
            return this;
        }

        /** Retries refused reads, and ignores {@code Retry-After} and backoff. */
        @CanIgnoreReturnValue
        public Builder retryAtOnce(boolean retryAtOnce) {
            profile.retryAtOnce = retryAtOnce;
            return this;
        }

        /** Sends a read once more if its router gave no reply, as the SDK does. Refusals stay final. */
        @CanIgnoreReturnValue
        public Builder retryUnansweredReads(boolean retryUnansweredReads) {
            profile.retryUnansweredReads = retryUnansweredReads;
            return this;
        }

        /** The fraction of {@code not_committed} replies that are not retried, so that the checker can test them. */
        @CanIgnoreReturnValue
        public Builder abandonFraction(double fraction) {
            profile.abandonFraction = checkRange("abandonFraction", fraction, 0, 1);
            return this;
        }

        /** The load ends by itself after this time, and its sample of the reads is spread over it. */
        @CanIgnoreReturnValue
        public Builder duration(Duration duration) {
            checkArgument(duration.isPositive(), "duration must be positive, was %s", duration);
            profile.duration = duration;
            return this;
        }

        public LoadProfile build() {
            return profile;
        }

        private static double checkRange(String name, double value, double minimum, double maximum) {
            checkArgument(
                    value >= minimum && value <= maximum, "%s must be %s to %s, was %s", name, minimum, maximum, value);
            return value;
        }
    }
}
