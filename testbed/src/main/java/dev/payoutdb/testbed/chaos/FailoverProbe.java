package dev.payoutdb.testbed.chaos;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.testbed.cluster.Polling;
import dev.payoutdb.testbed.history.ApiClient;
import dev.payoutdb.testbed.history.ApiModel;
import dev.payoutdb.testbed.history.ApiModel.Commit;
import dev.payoutdb.testbed.history.ApiModel.Ledger;
import dev.payoutdb.testbed.history.ApiModel.Shard;
import dev.payoutdb.testbed.history.History;
import dev.payoutdb.testbed.load.Load;
import dev.payoutdb.testbed.load.LoadGenerator;
import dev.payoutdb.testbed.load.LoadProfile;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Times a failover from the ledger's timeline and the provider's log. It compares the clocks of this process, the
 * nodes and the provider, so it is exact only on one machine.
 */
public final class FailoverProbe {
    private static final int PROBE_PAYOUTS_PER_SECOND = 50;
    private static final List<String> TIMELINE_STEPS =
            List.of("last_heartbeat", "detected", "epoch_taken", "sealed", "gap_copied");

    private final History history;
    private final ApiClient api;
    private final Map<Integer, Long> oldEpochs;
    private final Load load;
    private final int firstNewIndex;
    private final long deathMicros;
    private Map<Integer, Ledger> paidLedgers = Map.of();

    /** Must be called just before the primary of {@code shard} is killed. */
    public static FailoverProbe start(LoadGenerator generator, int shard) {
        return new FailoverProbe(generator, OptionalInt.of(shard));
    }

    /** Must be called just before the primaries of all shards are killed. */
    public static FailoverProbe startForAllShards(LoadGenerator generator) {
        return new FailoverProbe(generator, OptionalInt.empty());
    }

    private FailoverProbe(LoadGenerator generator, OptionalInt shard) {
        this.history = generator.getHistory();
        this.api = new ApiClient(generator.getEndpoints());
        this.oldEpochs = api.listShards().stream()
                .filter(candidate -> shard.orElse(candidate.shard()) == candidate.shard())
                .collect(Collectors.toMap(Shard::shard, Shard::epoch));
        this.load = generator.start(LoadProfile.builder()
                .payoutsPerSecond(PROBE_PAYOUTS_PER_SECOND * oldEpochs.size())
                .batches(0, 1)
                .shard(shard)
                .build());
        this.firstNewIndex = history.getPayoutCount();
        this.deathMicros = history.getTimeMicros();
    }

    /** Returns the timing of the shard that was the last to pay again. */
    public FailoverTiming await(Duration timeout) {
        return Collections.max(awaitAll(timeout), Comparator.comparingLong(FailoverTiming::getPayingAgainMs));
    }

    /** Waits for the ledgers alone, after which another failover may begin. Reading a large receipt log takes seconds. */
    public void awaitLedgers(Duration timeout) {
        if (paidLedgers.isEmpty()) {
            paidLedgers = Polling.waitFor(
                    "signed-off ledgers without payable entries",
                    timeout,
                    Duration.ofMillis(250),
                    this::findPaidLedgers);
        }
    }

    /** Waits until each shard has signed off, sent every gap payout that it can, and paid a new payout. */
    public List<FailoverTiming> awaitAll(Duration timeout) {
        try {
            awaitLedgers(timeout);
            return Polling.waitFor(
                    "a receipt for a new payout on each shard",
                    timeout,
                    Duration.ofMillis(250),
                    () -> readTimings(paidLedgers));
        } finally {
            load.stop();
        }
    }

    /** Returns each shard's ledger with the most entries, which is the first unless the failover was repeated. */
    private Optional<Map<Integer, Ledger>> findPaidLedgers() {
        List<Ledger> ledgers = (oldEpochs.size() == 1
                        ? api.listLedgers(oldEpochs.keySet().iterator().next())
                        : api.listLedgers())
                .stream()
                        .filter(ledger -> ledger.newEpoch() > oldEpochs.getOrDefault(ledger.shard(), Long.MAX_VALUE))
                        .toList();
        Map<Integer, Ledger> byShard = ledgers.stream()
                .collect(Collectors.toMap(
                        Ledger::shard,
                        Function.identity(),
                        (first, second) -> first.getEntryCount() >= second.getEntryCount() ? first : second));
        boolean paid =
                ledgers.stream().allMatch(ledger -> ledger.signedOff() && countEntries(ledger, "pending", false) == 0);
        return paid && byShard.size() == oldEpochs.size() ? Optional.of(byShard) : Optional.empty();
    }

    private Optional<List<FailoverTiming>> readTimings(Map<Integer, Ledger> ledgers) {
        Map<Integer, Long> firstNewReceipts = new HashMap<>();
        Map<Integer, Long> firstAcknowledgements = new HashMap<>();
        Map<Integer, Long> lastGapReceipts = new HashMap<>();
        api.forEachReceipt(receipt -> {
            int index = history.findIndex(receipt.idempotencyKey());
            Commit commit = index < 0 ? null : history.getCommit(index).orElse(null);
            Ledger ledger = commit == null ? null : ledgers.get(commit.shard());
            if (commit == null || ledger == null) {
                return;
            }
            if (ledger.containsPosition(commit.position())) {
                lastGapReceipts.merge(commit.shard(), computeOffsetMs(receipt.receivedAt()), Math::max);
            } else if (index >= firstNewIndex && commit.epoch() >= ledger.newEpoch()) {
                firstAcknowledgements.merge(
                        commit.shard(), (history.getAcknowledgedMicros(index) - deathMicros) / 1000, Math::min);
                firstNewReceipts.merge(commit.shard(), computeOffsetMs(receipt.receivedAt()), Math::min);
            }
        });
        if (firstNewReceipts.size() < ledgers.size()) {
            return Optional.empty();
        }
        return Optional.of(ledgers.values().stream()
                .map(ledger -> new FailoverTiming(
                        ledger.id(),
                        ledger.counts(),
                        countEntries(ledger, "uncertain", true),
                        computePhases(ledger, requireNonNull(firstAcknowledgements.get(ledger.shard()))),
                        computeOffsetMs(requireNonNull(ledger.signedOffAt())),
                        requireNonNull(firstNewReceipts.get(ledger.shard())),
                        Math.max(0, lastGapReceipts.getOrDefault(ledger.shard(), 0L))))
                .toList());
    }

    private Map<String, Long> computePhases(Ledger ledger, long firstAcknowledgementMs) {
        Map<String, @Nullable String> times = new LinkedHashMap<>();
        TIMELINE_STEPS.forEach(
                step -> times.put(step, ledger.timeline().path(step + "_at").textValue()));
        times.put("promoted", ledger.promotedAt());
        times.put("reconciled", ledger.reconciledAt());
        times.put("signed_off", ledger.signedOffAt());
        Map<String, Long> phases = new LinkedHashMap<>();
        times.forEach((step, time) -> {
            if (time != null) {
                phases.put(step, computeOffsetMs(time));
            }
        });
        phases.put("first_acknowledgement", firstAcknowledgementMs);
        return phases;
    }

    private long computeOffsetMs(String time) {
        return (ApiModel.parseMicros(time) - deathMicros) / 1000;
    }

    private static long countEntries(Ledger ledger, String state, boolean includeUnresolved) {
        return ledger.totals()
                .valueStream()
                .filter(total -> total.path("state").asText().equals(state)
                        && (includeUnresolved || !total.path("status").asText().equals("unresolved")))
                .mapToLong(total -> total.path("count").asLong())
                .sum();
    }
}
