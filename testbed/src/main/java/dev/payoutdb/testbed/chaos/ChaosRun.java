package dev.payoutdb.testbed.chaos;

import com.google.common.collect.Sets;
import dev.payoutdb.server.security.Role;
import dev.payoutdb.testbed.cluster.ClusterException;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.cluster.Polling;
import dev.payoutdb.testbed.cluster.Rail;
import dev.payoutdb.testbed.history.ApiClient;
import dev.payoutdb.testbed.history.ApiModel;
import dev.payoutdb.testbed.history.ApiModel.Ledger;
import dev.payoutdb.testbed.history.ApiModel.Payout;
import dev.payoutdb.testbed.history.ApiModel.Shard;
import dev.payoutdb.testbed.history.ClusterEndpoints;
import dev.payoutdb.testbed.history.History;
import dev.payoutdb.testbed.history.HistoryChecker;
import dev.payoutdb.testbed.history.HoldRecorder;
import dev.payoutdb.testbed.history.KeySpace;
import dev.payoutdb.testbed.history.PayRunRecorder;
import dev.payoutdb.testbed.history.Verdict;
import dev.payoutdb.testbed.load.Load;
import dev.payoutdb.testbed.load.LoadGenerator;
import dev.payoutdb.testbed.load.LoadProfile;
import dev.payoutdb.testbed.load.LoadResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Injects seeded random faults into a new local cluster under load, one at a time, and then checks the history. */
public final class ChaosRun {
    private static final int PAYOUTS_PER_SHARD_SECOND = 100;
    private static final int READS_PER_SHARD_SECOND = 400;

    private final LocalCluster cluster;
    private final Options options;
    private final Consumer<String> log;
    private final ClusterEndpoints endpoints;
    private final ApiClient api;
    private final ChaosOperator operator;
    private final List<Episode> episodes = new ArrayList<>();
    private final List<String> findings = new ArrayList<>();
    private final Map<String, Fault> faultsByLedgerId = new HashMap<>();
    private int failoverCount;

    /**
     * What to inject.
     *
     * @param seed fixes the sequence of faults and their parameters; the timing of real processes still varies
     * @param failoverCount the run ends after this many failovers
     * @param maxDuration the run starts no fault after this time
     */
    public record Options(
            long seed, int failoverCount, Duration maxDuration, List<Fault> faults, boolean hasLargePayouts) {}

    private record Episode(Fault fault, long startMicros, long endMicros) {}

    public ChaosRun(LocalCluster cluster, Options options, Consumer<String> log) throws IOException {
        this.cluster = cluster;
        this.options = options;
        this.log = log;
        this.endpoints = ClusterEndpoints.readClusterDirectory(cluster.getDirectory());
        this.api = new ApiClient(endpoints);
        this.operator = new ChaosOperator(endpoints);
    }

    /** Leaves the history in {@code history.bin} in the cluster's directory. */
    public ChaosReport run() throws IOException {
        api.updateProviderSettings(Map.of("decline_probability", 0.02));
        String holdToken = cluster.addCredential("chaos-clerk", Role.CLIENT, List.of(HoldRecorder.EMPLOYER));
        try (LoadGenerator generator = new LoadGenerator(
                        endpoints,
                        new History(new KeySpace(
                                options.seed(), 0, options.hasLargePayouts(), cluster.getRail() == Rail.NACHA)),
                        LoadGenerator.Options.DEFAULT);
                PayRunRecorder payRuns = new PayRunRecorder(endpoints);
                HoldRecorder holds = new HoldRecorder(endpoints, holdToken)) {
            if (cluster.getRail() == Rail.NACHA) {
                generator.getHistory().recordFileDelivery();
            }
            Load load = generator.start(createProfile(generator.getShardMap().shardCount()));
            try {
                injectFaults(generator);
            } catch (Polling.PollingTimeoutException | ClusterException | UncheckedIOException e) {
                addFinding("stall: %s; shards=%s".formatted(e.getMessage(), operator.getLastShards()));
            }
            LoadResult.Summary summary = load.stop().summarize();
            generator.getHistory().write(cluster.getDirectory().resolve("history.bin"));
            Map<Fault, ChaosReport.Row> rows = new EnumMap<>(Fault.class);
            episodes.forEach(episode ->
                    rows.merge(episode.fault(), new ChaosReport.Row(1, 0, 0, 0, 0, 0), ChaosReport.Row::add));
            Verdict verdict = null;
            try {
                payRuns.stopTraffic();
                holds.stopTraffic();
                log.accept("Checking " + payRuns.describeTraffic());
                verdict = holds.extendVerdict(payRuns.extendVerdict(
                        new HistoryChecker(api, Sets.union(payRuns.getSubmittedKeys(), holds.getSubmittedKeys()))
                                .check(generator.getHistory())));
                countLedgers(rows);
                countUncertainPayouts(rows);
            } catch (UncheckedIOException | CompletionException e) {
                addFinding("the checker could not read the cluster: " + e.getMessage());
            }
            return new ChaosReport(options.seed(), rows, findings, summary, verdict);
        }
    }

    private LoadProfile createProfile(int shardCount) {
        return LoadProfile.builder()
                .payoutsPerSecond(PAYOUTS_PER_SHARD_SECOND * shardCount)
                .readsPerSecond(READS_PER_SHARD_SECOND * shardCount)
                .accountCount(20_000 * shardCount)
                .replayRatio(0.1)
                .conflictRatio(0.05)
                .tokenFraction(0.6)
                .remoteFraction(0.3)
                .abandonFraction(0.2)
                .duration(options.maxDuration().plusMinutes(2))
                .build();
    }

    private void injectFaults(LoadGenerator generator) {
        SplittableRandom random = new SplittableRandom(options.seed());
        List<Fault> remainingFaults = new ArrayList<>();
        long deadlineNanos = System.nanoTime() + options.maxDuration().toNanos();
        List<Shard> shards = operator.waitForRedundancy();
        while (failoverCount < options.failoverCount() && System.nanoTime() - deadlineNanos < 0) {
            if (remainingFaults.isEmpty()) {
                // Drawing without replacement makes every fault occur in a run of moderate length.
                options.faults()
                        .forEach(fault -> remainingFaults.addAll(Collections.nCopies(fault.getWeight(), fault)));
                Collections.shuffle(remainingFaults, random);
            }
            Fault fault = remainingFaults.removeLast();
            log.accept("#%d %s after %d failovers; primaries %s"
                    .formatted(episodes.size() + 1, fault, failoverCount, Injection.getPrimaries(shards)));
            shards = runEpisode(
                    fault,
                    new Injection(
                            cluster, generator, operator, shards, random.split(), step -> log.accept("    " + step)),
                    generator.getHistory());
        }
    }

    private List<Shard> runEpisode(Fault fault, Injection injection, History history) {
        // An earlier failover's return must not count as the effect of a fault that may have none.
        boolean pinned = fault.getEffect() == Fault.Effect.NONE;
        if (pinned) {
            injection.setPrimariesPinned(true);
        }
        if (!episodes.isEmpty()) {
            attributeLedgers(episodes.getLast().fault());
        }
        if (!pinned) {
            injection.setPrimariesPinned(false);
        }
        long startMicros = history.getTimeMicros();
        try {
            try {
                fault.inject(injection);
            } catch (Polling.PollingTimeoutException e) {
                addFinding("stall in %s: %s; shards=%s".formatted(fault, e.getMessage(), operator.getLastShards()));
            }
            injection.repair();
            restartCrashedProcesses(fault, injection);
            List<Shard> shards = injection.waitForRedundancy();
            attributeLedgers(fault);
            return shards;
        } finally {
            episodes.add(new Episode(fault, startMicros, history.getTimeMicros()));
            restartCrashedProcesses(fault, injection);
        }
    }

    private void restartCrashedProcesses(Fault fault, Injection injection) {
        for (String name : injection.findCrashedProcesses()) {
            addFinding("%s exited by itself in %s; see %s"
                    .formatted(
                            name,
                            fault,
                            cluster.getClusterFile().getProcess(name).logFile()));
            cluster.start(name);
        }
    }

    private void attributeLedgers(Fault fault) {
        for (Ledger ledger : api.listLedgers()) {
            if (!ledger.cause().equals("new_cluster") && faultsByLedgerId.putIfAbsent(ledger.id(), fault) == null) {
                failoverCount += isFailover(ledger) ? 1 : 0;
                log.accept("    %s %s %s".formatted(ledger.id(), ledger.cause(), ledger.counts()));
                if (fault.getEffect() == Fault.Effect.NONE) {
                    addFinding("%s caused the promotion %s".formatted(fault, ledger.id()));
                }
            }
        }
    }

    private void countLedgers(Map<Fault, ChaosReport.Row> rows) {
        for (Ledger ledger : api.listLedgers()) {
            Fault fault = faultsByLedgerId.get(ledger.id());
            if (fault != null) {
                int failovers = isFailover(ledger) ? 1 : 0;
                rows.merge(
                        fault,
                        new ChaosReport.Row(
                                0, failovers, 1 - failovers, ledger.getEntryCount(), ledger.getCount("unresolved"), 0),
                        ChaosReport.Row::add);
            }
        }
    }

    /** Attributes each uncertain payout to a fault, between its creation and its last update, that can lose a send. */
    private void countUncertainPayouts(Map<Fault, ChaosReport.Row> rows) {
        List<Payout> unexplained = new ArrayList<>();
        api.streamPayouts("uncertain")
                .forEach(payout -> episodes.stream()
                        .filter(episode -> episode.fault().getEffect() == Fault.Effect.UNCERTAIN_PAYOUTS
                                && episode.startMicros() <= ApiModel.parseMicros(payout.updatedAt())
                                && episode.endMicros() >= ApiModel.parseMicros(payout.createdAt()))
                        .findFirst()
                        .ifPresentOrElse(
                                episode -> rows.merge(
                                        episode.fault(), new ChaosReport.Row(0, 0, 0, 0, 0, 1), ChaosReport.Row::add),
                                () -> unexplained.add(payout)));
        if (!unexplained.isEmpty()) {
            addFinding("%d payouts are uncertain without a gateway or provider fault; the first is %s"
                    .formatted(unexplained.size(), unexplained.getFirst()));
        }
    }

    private static boolean isFailover(Ledger ledger) {
        return ledger.cause().endsWith("_failover");
    }

    private void addFinding(String finding) {
        log.accept("FINDING " + finding);
        findings.add(finding);
    }
}
