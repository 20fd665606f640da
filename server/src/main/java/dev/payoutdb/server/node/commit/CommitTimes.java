package dev.payoutdb.server.node.commit;

/** The total duration of the {@code sampleCount} commits that a primary has timed, each from its flush until it was applied. */
public record CommitTimes(long totalNanos, long sampleCount) {
    public static final CommitTimes NONE = new CommitTimes(0, 0);

    CommitTimes addSample(long nanos) {
        return new CommitTimes(totalNanos + nanos, sampleCount + 1);
    }
}
