package dev.payoutdb.testbed.load;

import java.util.UUID;
import java.util.random.RandomGenerator;

/** Draws the pay runs of uneven employers, one after another, and divides each into requests. */
final class PayRunSequence {
    static final int MAX_REQUEST_ROWS = 1000;

    /** Log-normal sizes with a mean of 60, as when 500,000 employers pay 30 million workers. */
    private static final double MEDIAN_ROWS = 5;

    private static final double LOG_STANDARD_DEVIATION = 2.23;
    private static final int MAX_RUN_ROWS = 1_500_000;

    private final RandomGenerator random;
    private String payRunId = "";
    private int remainingRowCount;

    /** The rows of one request. */
    record Part(String payRunId, int rowCount) {}

    PayRunSequence(RandomGenerator random) {
        this.random = random;
    }

    Part drawPart() {
        if (remainingRowCount == 0) {
            payRunId = new UUID(random.nextLong(), random.nextLong()).toString();
            remainingRowCount = Math.clamp(
                    Math.round(MEDIAN_ROWS * Math.exp(LOG_STANDARD_DEVIATION * random.nextGaussian())),
                    1,
                    MAX_RUN_ROWS);
        }
        int rowCount = Math.min(remainingRowCount, MAX_REQUEST_ROWS);
        remainingRowCount -= rowCount;
        return new Part(payRunId, rowCount);
    }
}
