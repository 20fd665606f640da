package dev.payoutdb.cli.bench;

import dev.payoutdb.testbed.load.LoadProfile;
import dev.payoutdb.testbed.load.Peak;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the load. Rates are for each shard, summed over all generators. */
final class TrafficOptions {
    @Option(
            names = "--payouts-per-shard",
            paramLabel = "N",
            defaultValue = "300",
            description = "New payouts a second. Default: ${DEFAULT-VALUE}.")
    double payoutsPerShard;

    @Option(
            names = "--peak-factor",
            paramLabel = "X",
            defaultValue = "1",
            description = "Multiplies the rate of writes during the peak. Default: no peak.")
    double peakFactor;

    @Option(
            names = "--peak-at",
            paramLabel = "S",
            description = "The second at which the peak starts, counted from the start of the warm-up. Default: 0.")
    long peakStartSeconds;

    @Option(
            names = "--peak-for",
            paramLabel = "S",
            defaultValue = "60",
            description = "Seconds of the peak. Default: ${DEFAULT-VALUE}.")
    long peakSeconds;

    @Option(
            names = "--reads-per-shard",
            paramLabel = "N",
            defaultValue = "5000",
            description = "Reads a second. Default: ${DEFAULT-VALUE}.")
    double readsPerShard;

    @Option(
            names = "--accounts-per-shard",
            paramLabel = "N",
            defaultValue = "750000",
            description = "Default: ${DEFAULT-VALUE}.")
    int accountsPerShard;

    @Option(
            names = "--hot-shard",
            paramLabel = "SHARD",
            description = "Send payouts to this shard only, at --payouts-per-shard.")
    @Nullable
    Integer hotShard;

    @Option(
            names = "--pay-run-fraction",
            paramLabel = "X",
            description =
                    "The fraction of payouts sent in pay runs, with a median of 5 rows and a mean of 60. Default: 0.")
    double payRunFraction;

    @Option(
            names = "--batch-fraction",
            paramLabel = "X",
            defaultValue = "0.5",
            description = "The fraction of the other payouts sent in batches. Default: ${DEFAULT-VALUE}.")
    double batchFraction;

    @Option(names = "--batch-size", paramLabel = "N", defaultValue = "20", description = "Default: ${DEFAULT-VALUE}.")
    int batchSize;

    @Option(
            names = "--replay-ratio",
            paramLabel = "X",
            defaultValue = "0.01",
            description = "Replays for each new payout. Default: ${DEFAULT-VALUE}.")
    double replayRatio;

    @Option(
            names = "--conflict-ratio",
            paramLabel = "X",
            defaultValue = "0.005",
            description = "Conflicts for each new payout. Default: ${DEFAULT-VALUE}.")
    double conflictRatio;

    @Option(
            names = "--mix",
            defaultValue = "payday",
            description =
                    "uniform, or payday, in which half the reads target just-paid or hot accounts. Default: ${DEFAULT-VALUE}.")
    LoadProfile.Mix mix;

    @Option(
            names = "--read-weights",
            paramLabel = "KIND=N",
            split = ",",
            defaultValue = "key=50,account=40,list=9,lookup=1",
            description = "Default: ${DEFAULT-VALUE}.")
    Map<LoadProfile.ReadKind, Integer> readWeights;

    @Option(
            names = "--lookup-size",
            paramLabel = "N",
            defaultValue = "10",
            description = "Keys of a bulk lookup. Default: ${DEFAULT-VALUE}.")
    int lookupSize;

    @Option(
            names = "--token-fraction",
            paramLabel = "X",
            defaultValue = "0.2",
            description = "The fraction of reads with a session token. Default: ${DEFAULT-VALUE}.")
    double tokenFraction;

    @Option(
            names = "--budgets-ms",
            paramLabel = "MS",
            split = ",",
            defaultValue = "0,100,1000,5000,30000,120000",
            description = "The staleness budgets to draw from. Default: ${DEFAULT-VALUE}.")
    List<Long> budgetsMs;

    @Option(
            names = "--remote-fraction",
            paramLabel = "X",
            description = "The fraction of requests sent to the second router. Default: 0.")
    double remoteFraction;

    @Option(names = "--retry-at-once", description = "Retry refusals without a delay, up to 10 times for a read.")
    boolean retryAtOnce;

    /** Set by a benchmark that destroys a router, with the reads that it holds. */
    boolean retryUnansweredReads;

    LoadProfile createProfile(int shardCount, int generatorCount, Duration duration) {
        return LoadProfile.builder()
                .payoutsPerSecond(payoutsPerShard * (hotShard == null ? shardCount : 1) / generatorCount)
                .peak(new Peak(Duration.ofSeconds(peakStartSeconds), Duration.ofSeconds(peakSeconds), peakFactor))
                .readsPerSecond(readsPerShard * shardCount / generatorCount)
                .accountCount(getAccountCount(shardCount))
                .shard(hotShard == null ? OptionalInt.empty() : OptionalInt.of(hotShard))
                .payRunFraction(payRunFraction)
                .batches(batchFraction, batchSize)
                .replayRatio(replayRatio)
                .conflictRatio(conflictRatio)
                .mix(mix)
                .readWeights(readWeights)
                .lookupSize(lookupSize)
                .tokenFraction(tokenFraction)
                .budgetsMs(budgetsMs)
                .remoteFraction(remoteFraction)
                .retryAtOnce(retryAtOnce)
                .retryUnansweredReads(retryUnansweredReads)
                .duration(duration)
                .build();
    }

    int getAccountCount(int shardCount) {
        return Math.multiplyExact(accountsPerShard, shardCount);
    }
}
