package dev.payoutdb.cli.bench;

import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.PayoutRequest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The runs of a payday. Worker {@code i} has one wage, and each run has consecutive workers. */
final class PaydayRuns {
    private static final double MEDIAN_ROWS = 5;
    private static final double LOG_STANDARD_DEVIATION = 2.23;
    private static final int LARGEST_RUN_DIVISOR = 20;

    record Run(int index, int firstWorker, int rowCount) {}

    private final List<Run> runs = new ArrayList<>();
    private final int payoutCount;

    /** Without a {@code runSize}, the sizes are log-normal, and the first run is the largest. */
    PaydayRuns(int payoutCount, @Nullable Integer runSize, long seed) {
        this.payoutCount = payoutCount;
        RandomGenerator random = new SplittableRandom(seed);
        int largestSize = payoutCount / LARGEST_RUN_DIVISOR;
        for (int worker = 0; worker < payoutCount; worker += runs.getLast().rowCount()) {
            int drawnSize = worker == 0
                    ? largestSize
                    : Math.clamp(
                            Math.round(MEDIAN_ROWS * Math.exp(LOG_STANDARD_DEVIATION * random.nextGaussian())),
                            1,
                            largestSize);
            runs.add(new Run(
                    runs.size(), worker, Math.min(payoutCount - worker, runSize != null ? runSize : drawnSize)));
        }
    }

    List<Run> getRuns() {
        return runs;
    }

    int getPayoutCount() {
        return payoutCount;
    }

    static long getAmountMinor(int worker) {
        return 100_000L + worker % 99_991;
    }

    /** Returns the worker of an account ID, with or without its employer's prefix. */
    static int parseWorker(String accountId) {
        return Integer.parseInt(accountId.substring(accountId.lastIndexOf('w') + 1));
    }

    static Stream<PayoutRequest> streamRequests(Run run, Instant releaseAt) {
        return IntStream.range(run.firstWorker(), run.firstWorker() + run.rowCount())
                .mapToObj(worker -> new PayoutRequest(
                                UUID.randomUUID().toString(),
                                "w" + worker,
                                getAmountMinor(worker),
                                "USD",
                                new Destination("011000015", Long.toString(1_000_000_000L + worker), "Pat Example"))
                        .withPayRunId("run-" + run.index())
                        .withReleaseAt(releaseAt));
    }
}
