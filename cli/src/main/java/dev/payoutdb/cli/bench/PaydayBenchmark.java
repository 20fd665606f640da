package dev.payoutdb.cli.bench;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.Tasks;
import dev.payoutdb.client.ClientOptions;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.model.EmployerSettings;
import dev.payoutdb.client.model.Shard;
import dev.payoutdb.testbed.cluster.ClusterApi;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.cluster.Polling;
import dev.payoutdb.testbed.history.ClusterEndpoints;
import dev.payoutdb.testbed.history.HistoryChecker;
import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Loads runs that are due at one instant, and times their delivery.
 *
 * @param destroysPrimary whether shard 0 stops replicating for the last tenth of the load, and loses its primary when half is delivered
 */
record PaydayBenchmark(PaydayRuns runs, int employerCount, Duration lead, boolean destroysPrimary) {
    private static final int BATCH_SIZE = 1_000;
    private static final int LOAD_THREAD_COUNT = 8;
    private static final Duration DELIVERY_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    /** @param wrongCount the workers who did not net exactly their wage, or got it before the release time */
    record Report(Map<String, Double> figures, long wrongCount) {
        boolean isPassed() {
            return wrongCount == 0;
        }

        String format() {
            StringBuilder text = new StringBuilder();
            figures.forEach((name, value) -> text.append("%-32s %,12.1f%n".formatted(name, value)));
            return text
                    + (isPassed()
                            ? "Every worker has netted one wage, and none early.%n".formatted()
                            : "FAILED: %,d workers were paid wrongly or early.%n".formatted(wrongCount));
        }
    }

    /** Whole runs of one employer, which one call submits. */
    private record Batch(String employer, List<PaydayRuns.Run> runs) {}

    Report runOn(LocalCluster cluster) throws IOException {
        ClusterEndpoints endpoints = ClusterEndpoints.readClusterDirectory(cluster.getDirectory());
        ClusterApi provider = cluster.createProviderApi();
        Map<String, Double> figures = new LinkedHashMap<>();
        try (PayoutdbClient client =
                new PayoutdbClient(new ClientOptions(endpoints.apiUrls(), endpoints.operatorToken()))) {
            IntStream.range(0, employerCount)
                    .forEach(index -> client.createEmployerClient()
                            .addEmployer(formatEmployer(index), EmployerSettings.DEFAULTS));
            Instant releaseAt = Instant.now().plus(lead).truncatedTo(ChronoUnit.MILLIS);
            loadRuns(client, cluster, releaseAt, figures);
            if (Instant.now().isAfter(releaseAt)) {
                throw new CommandException(
                        "The load took longer than --lead %d. Raise it.".formatted(lead.toSeconds()));
            }
            Output.logProgress("Waiting for the release at " + releaseAt);
            Uninterruptibles.sleepUninterruptibly(Duration.between(Instant.now(), releaseAt));
            figures.put("release_to_first_receipt_ms", awaitReceipts(provider, 1, releaseAt));
            figures.put("release_to_half_ms", awaitReceipts(provider, runs.getPayoutCount() / 2, releaseAt));
            if (destroysPrimary) {
                Shard shard = client.createOperatorClient().listShards().getFirst();
                figures.put("gap_at_death", (double) requireNonNull(shard.payoutsAtRisk()));
                cluster.destroy(Death.SILENT, requireNonNull(shard.primary()));
                cluster.resumeReplication(ReplicationScope.ofShard(0));
            }
            double lastMs = awaitReceipts(provider, runs.getPayoutCount(), releaseAt);
            figures.put("release_to_last_receipt_ms", lastMs);
            figures.put(
                    "payouts_per_second_per_shard",
                    runs.getPayoutCount()
                            * 1e3
                            / lastMs
                            / client.createOperatorClient().listShards().stream()
                                    .count());
            return new Report(figures, countWrongWages(endpoints, provider, releaseAt));
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The load was interrupted");
        }
    }

    private static String formatEmployer(int index) {
        return "employer-" + index;
    }

    private List<Batch> createBatches() {
        List<Batch> batches = new ArrayList<>();
        int rowCount = 0;
        for (PaydayRuns.Run run : runs.getRuns()) {
            if (batches.isEmpty() || rowCount + run.rowCount() > BATCH_SIZE) {
                batches.add(new Batch(formatEmployer(batches.size() % employerCount), new ArrayList<>()));
                rowCount = 0;
            }
            batches.getLast().runs().add(run);
            rowCount += run.rowCount();
        }
        return batches;
    }

    private void loadRuns(PayoutdbClient client, LocalCluster cluster, Instant releaseAt, Map<String, Double> figures)
            throws IOException, InterruptedException {
        Output.logProgress("Loading %,d payouts in %,d runs"
                .formatted(runs.getPayoutCount(), runs.getRuns().size()));
        long startNanos = System.nanoTime();
        List<Batch> batches = createBatches();
        int stallIndex = batches.size() * 9 / 10;
        submitBatches(client, batches.subList(0, stallIndex), releaseAt);
        if (destroysPrimary) {
            cluster.stallReplication(ReplicationScope.ofShard(0));
        }
        submitBatches(client, batches.subList(stallIndex, batches.size()), releaseAt);
        figures.put("runs", (double) runs.getRuns().size());
        figures.put("loaded_per_second", runs.getPayoutCount() * 1e9 / (System.nanoTime() - startNanos));
    }

    private static void submitBatches(PayoutdbClient client, List<Batch> batches, Instant releaseAt)
            throws IOException, InterruptedException {
        Tasks.runAll(batches, LOAD_THREAD_COUNT, batch -> {
            client.forEmployer(batch.employer())
                    .openSession()
                    .submitPayouts(batch.runs().stream()
                            .flatMap(run -> PaydayRuns.streamRequests(run, releaseAt))
                            .toList())
                    .forEach(Result::getOrThrow);
            return batch;
        });
    }

    /** Returns the milliseconds from {@code releaseAt} until the provider has {@code count} receipts. */
    private static double awaitReceipts(ClusterApi provider, long count, Instant releaseAt) {
        Polling.waitUntil(
                "%,d receipts".formatted(count),
                DELIVERY_TIMEOUT,
                POLL_INTERVAL,
                () -> provider.get("/v1/stats")
                                .requireSuccess()
                                .required("receipt_count")
                                .asLong()
                        >= count);
        return Duration.between(releaseAt, Instant.now()).toNanos() / 1e6;
    }

    private long countWrongWages(ClusterEndpoints endpoints, ClusterApi provider, Instant releaseAt) {
        // A repeated send could still follow the last expected receipt.
        checkState(
                new HistoryChecker(endpoints).waitUntilSettled(DELIVERY_TIMEOUT),
                "The payouts did not settle within %s",
                DELIVERY_TIMEOUT);
        long[] netAmounts = new long[runs.getPayoutCount()];
        BitSet earlyWorkers = new BitSet();
        provider.forEachItem("/v1/receipts", receipt -> {
            int worker = PaydayRuns.parseWorker(receipt.required("account_id").asText());
            netAmounts[worker] += receipt.required("amount_minor").asLong();
            if (Instant.parse(receipt.required("received_at").asText()).isBefore(releaseAt)) {
                earlyWorkers.set(worker);
            }
        });
        return IntStream.range(0, netAmounts.length)
                .filter(worker -> earlyWorkers.get(worker) || netAmounts[worker] != PaydayRuns.getAmountMinor(worker))
                .count();
    }
}
