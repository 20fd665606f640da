package dev.payoutdb.testbed.scenario;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.FormatMethod;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.cluster.Polling;
import dev.payoutdb.testbed.cluster.Rail;
import dev.payoutdb.testbed.history.ApiClient;
import dev.payoutdb.testbed.history.ApiModel.Ledger;
import dev.payoutdb.testbed.history.ApiModel.Payout;
import dev.payoutdb.testbed.history.ApiModel.Shard;
import dev.payoutdb.testbed.history.ClusterEndpoints;
import dev.payoutdb.testbed.history.History;
import dev.payoutdb.testbed.history.HistoryChecker;
import dev.payoutdb.testbed.history.KeySpace;
import dev.payoutdb.testbed.history.Verdict;
import dev.payoutdb.testbed.load.Load;
import dev.payoutdb.testbed.load.LoadGenerator;
import dev.payoutdb.testbed.load.LoadProfile;
import dev.payoutdb.testbed.load.Payroll;
import dev.payoutdb.testbed.load.PayrollResult;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The client's side of a scripted fault on a new local cluster: recorded traffic, and waits on the public API. */
public final class Scenario implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofSeconds(90);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final LocalCluster cluster;
    private final LoadGenerator generator;
    private final ApiClient client;

    public Scenario(LocalCluster cluster, long seed) throws IOException {
        this(cluster, new KeySpace(seed, 0, false, cluster.getRail() == Rail.NACHA));
    }

    public Scenario(LocalCluster cluster, KeySpace keySpace) throws IOException {
        this.cluster = cluster;
        ClusterEndpoints endpoints = ClusterEndpoints.readClusterDirectory(cluster.getDirectory());
        generator = new LoadGenerator(endpoints, new History(keySpace), LoadGenerator.Options.DEFAULT);
        client = new ApiClient(endpoints);
        if (cluster.getRail() == Rail.NACHA) {
            generator.getHistory().recordFileDelivery();
        }
    }

    /** Throws an {@link UnmetExpectationException} unless {@code condition} holds. */
    @FormatMethod
    public static void checkExpectation(boolean condition, String format, Object... arguments) {
        if (!condition) {
            throw new UnmetExpectationException(String.format(Locale.ROOT, format, arguments));
        }
    }

    /** Waits for {@code condition}, and throws an {@link UnmetExpectationException} after the timeout. */
    public static void waitUntil(String expectation, BooleanSupplier condition) {
        checkExpectation(
                Polling.pollCondition(TIMEOUT, POLL_INTERVAL, condition),
                "%s within %d s",
                expectation,
                TIMEOUT.toSeconds());
    }

    public LoadGenerator getGenerator() {
        return generator;
    }

    public ApiClient getClient() {
        return client;
    }

    public Load startLoad(int payoutsPerSecond, int readsPerSecond) {
        return generator.start(LoadProfile.builder()
                .payoutsPerSecond(payoutsPerSecond)
                .readsPerSecond(readsPerSecond)
                .build());
    }

    /** Submits a new payroll whose accounts are all on {@code shard}, and expects every payout to be acknowledged. */
    @CanIgnoreReturnValue
    public Payroll submitNewPayroll(int payoutCount, int shard) {
        Payroll payroll = generator.createPayroll(payoutCount, OptionalInt.of(shard));
        submitPayroll(payroll);
        return payroll;
    }

    @CanIgnoreReturnValue
    public PayrollResult submitPayroll(Payroll payroll) {
        PayrollResult result = generator.submitPayroll(payroll);
        checkExpectation(
                result.failedCount() == 0, "every payout is acknowledged, but %d failed", result.failedCount());
        return result;
    }

    public List<String> getKeys(Payroll payroll) {
        return IntStream.range(payroll.firstIndex(), payroll.firstIndex() + payroll.payoutCount())
                .mapToObj(generator.getHistory().getKeySpace()::formatKey)
                .toList();
    }

    /** Returns the stored payouts of {@code payroll}, and expects that none is missing. */
    public List<Payout> lookUpPayouts(Payroll payroll) {
        List<Payout> payouts = Lists.partition(getKeys(payroll), 10_000).stream()
                .flatMap(keys -> client.lookUpPayouts(keys).stream())
                .flatMap(Optional::stream)
                .toList();
        checkExpectation(
                payouts.size() == payroll.payoutCount(),
                "all %d acknowledged payouts are found, but %d were",
                payroll.payoutCount(),
                payouts.size());
        return payouts;
    }

    /** Returns the key of each arrival of a payout of {@code payroll} at the provider. */
    public List<String> listArrivals(Payroll payroll) {
        return Lists.partition(getKeys(payroll), 1_000).stream()
                .flatMap(keys -> client.lookUpReceipts(keys).stream())
                .filter(receipt -> !List.of("returned", "corrected").contains(receipt.result()))
                // An acceptance and its result have one ID.
                .map(receipt -> Map.entry(receipt.idempotencyKey(), receipt.receiptId()))
                .distinct()
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Waits until every payout of {@code payroll} is paid, and expects one arrival at the provider for each. */
    public void awaitPaidOnce(Payroll payroll) {
        waitUntil(
                "all %d payouts are paid".formatted(payroll.payoutCount()),
                () -> lookUpPayouts(payroll).stream()
                        .allMatch(payout -> payout.state().equals("paid")));
        List<String> arrivals = listArrivals(payroll);
        checkExpectation(
                arrivals.size() == payroll.payoutCount() && Set.copyOf(arrivals).size() == arrivals.size(),
                "each of %d payouts reaches the provider once, but it has %d arrivals",
                payroll.payoutCount(),
                arrivals.size());
    }

    public Shard getShard(int shard) {
        return client.listShards().get(shard);
    }

    public String getPrimary(int shard) {
        return getShard(shard).nodes().stream()
                .filter(node -> node.role().equals("primary"))
                .findFirst()
                .orElseThrow(() -> new UnmetExpectationException("shard %d has a primary".formatted(shard)))
                .name();
    }

    public void awaitRole(int shard, String nodeName, String role) {
        waitUntil(
                "%s has role=%s".formatted(nodeName, role),
                () -> getShard(shard).nodes().stream()
                        .anyMatch(node ->
                                node.name().equals(nodeName) && node.role().equals(role)));
    }

    /** Waits until every reachable node of {@code shard} has applied what its primary has applied now. */
    public void awaitReplication(int shard) {
        long position = getShard(shard).nodes().stream()
                .mapToLong(node -> Objects.requireNonNullElse(node.appliedPosition(), 0L))
                .max()
                .orElse(0);
        waitUntil(
                "the running nodes of shard %d reach position=%d".formatted(shard, position),
                () -> getShard(shard).nodes().stream()
                        .filter(node -> cluster.isRunning(node.name()))
                        .allMatch(node -> Objects.requireNonNullElse(node.appliedPosition(), -1L) >= position));
    }

    /** Waits for the first ledger of {@code shard} after {@code oldEpoch} to satisfy {@code condition}. */
    @CanIgnoreReturnValue
    public Ledger awaitLedger(int shard, long oldEpoch, String expectation, Predicate<Ledger> condition) {
        waitUntil(
                "the ledger that ends epoch %d of shard %d %s".formatted(oldEpoch, shard, expectation),
                () -> findLedger(shard, oldEpoch).filter(condition).isPresent());
        return findLedger(shard, oldEpoch).orElseThrow();
    }

    @CanIgnoreReturnValue
    public Ledger awaitSignedOffLedger(int shard, long oldEpoch) {
        return awaitLedger(shard, oldEpoch, "is signed off", Ledger::signedOff);
    }

    /** Returns the entries of {@code ledger} by key. */
    public Map<String, Payout> readEntries(Ledger ledger) {
        Map<String, Payout> entries = new HashMap<>();
        client.forEachLedgerEntry(ledger.id(), entry -> entries.put(entry.idempotencyKey(), entry));
        return entries;
    }

    /** Counts the acknowledgements that clients received for commits of {@code epoch} after {@code position}. */
    public long countAcknowledgementsAfter(int shard, long epoch, long position) {
        History history = generator.getHistory();
        return IntStream.range(0, history.getPayoutCount())
                .mapToObj(history::getCommit)
                .flatMap(Optional::stream)
                .filter(commit -> commit.shard() == shard && commit.epoch() == epoch && commit.position() > position)
                .count();
    }

    public long countDuplicateArrivals() {
        return cluster.createProviderApi()
                .get("/v1/stats")
                .requireSuccess()
                .required("duplicate_count")
                .asLong();
    }

    /** While throttled, the provider answers every submission with 429, so payouts stay in the outboxes. */
    public void setProviderThrottled(boolean throttled) {
        cluster.createProviderApi()
                .put("/v1/settings", Map.of("throttle_probability", throttled ? 1.0 : 0.0))
                .requireSuccess();
    }

    /** Checks the record of all traffic against the promises. Every load must have stopped. */
    public Verdict checkHistory() {
        return new HistoryChecker(client).check(generator.getHistory());
    }

    @Override
    public void close() {
        generator.close();
    }

    private Optional<Ledger> findLedger(int shard, long oldEpoch) {
        return client.listLedgers(shard).stream()
                .filter(ledger -> ledger.newEpoch() > oldEpoch)
                .min(Comparator.comparingLong(Ledger::newEpoch));
    }
}
