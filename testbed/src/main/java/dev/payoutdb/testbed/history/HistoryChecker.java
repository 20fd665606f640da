package dev.payoutdb.testbed.history;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.payoutdb.testbed.history.ApiModel.Ledger;
import dev.payoutdb.testbed.history.ApiModel.Payout;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the promises against the clients' histories, the public API and the provider's log, and nothing else. The
 * load must have stopped, and the faults must have ended.
 */
public final class HistoryChecker {
    private static final Logger LOGGER = LoggerFactory.getLogger(HistoryChecker.class);
    private static final int PARALLEL_REQUESTS = 32;
    private static final int MAX_PASSES = 3;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private final ClusterView view;
    private final Set<String> otherClientKeys;

    public HistoryChecker(ClusterEndpoints endpoints) {
        this(new ApiClient(endpoints));
    }

    public HistoryChecker(ClusterView view) {
        this(view, Set.of());
    }

    /** Creates a checker that also expects {@code otherClientKeys}, which a client without a {@link History} has sent. */
    public HistoryChecker(ClusterView view, Set<String> otherClientKeys) {
        this.view = view;
        this.otherClientKeys = otherClientKeys;
    }

    public Verdict check(History history) {
        return check(List.of(history), CheckOptions.DEFAULT);
    }

    /** Checks the histories of one run. The times of different histories are never compared. */
    public Verdict check(List<History> histories, CheckOptions options) {
        for (int pass = 1; pass <= MAX_PASSES; pass++) {
            waitUntilSettled(options.settleTimeout());
            List<Ledger> ledgers = view.listLedgers();
            Verdict verdict = checkOnce(new CheckContext(histories, options, otherClientKeys), ledgers);
            if (getSignOffs(view.listLedgers()).equals(getSignOffs(ledgers))) {
                return verdict;
            }
            LOGGER.warn(
                    "A ledger was opened or signed off during pass {} of the check, which gave:\n{}",
                    pass,
                    verdict.format());
        }
        throw new IllegalStateException(
                "the set of ledgers changed during each of %d passes of the check".formatted(MAX_PASSES));
    }

    /** Returns whether, within {@code timeout}, all shards serve and no payout remains to be sent or settled. */
    public boolean waitUntilSettled(Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!isSettled()) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                return false;
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
        return true;
    }

    private boolean isSettled() {
        if (!view.listShards().stream().allMatch(shard -> shard.state().equals("serving"))
                || view.streamPayouts("submitted").findAny().isPresent()
                || !view.streamPayouts("pending").allMatch(Payout::isUnresolved)) {
            return false;
        }
        List<String> uncertainKeys =
                view.streamPayouts("uncertain").map(Payout::idempotencyKey).toList();
        return Lists.partition(uncertainKeys, 1000).stream()
                .allMatch(keys -> view.lookUpReceipts(keys).isEmpty());
    }

    private Verdict checkOnce(CheckContext context, List<Ledger> ledgers) {
        LedgerCheck ledgerCheck = new LedgerCheck(context, ledgers);
        runInParallel(ledgers, ledger -> ledgerCheck.checkEntries(ledger, view));
        FenceCheck fenceCheck = new FenceCheck(context, ledgers);
        for (StoredPayouts store : context.getStores()) {
            store.getHistory().getViolations().forEach(context.getViolations()::add);
            LookupCheck lookupCheck = new LookupCheck(context, ledgerCheck, store);
            runInParallel(
                    Stream.iterate(0, index -> index < store.getSize(), index -> index + LookupCheck.KEYS_PER_LOOKUP)
                            .toList(),
                    firstIndex -> lookupCheck.checkPayouts(firstIndex, view));
            new ReadCheck(store.getHistory(), context.getViolations()).checkReads();
            context.addCount(Tally.CHECKED_READS, store.getHistory().countRecordedReads());
            context.addCount(Tally.DROPPED_OBSERVATIONS, store.getHistory().getDroppedObservationCount());
            fenceCheck.checkCommits(store);
        }
        EpochCheck.checkEpochs(context);
        AccountCheck accountCheck = new AccountCheck(context);
        runInParallel(
                accountCheck.sampleAccounts().entrySet(),
                entry -> accountCheck.checkAccount(entry.getKey(), entry.getValue(), view));
        LatencySummary receiptLatency = new ReceiptCheck(context, fenceCheck).checkReceipts(view);
        return new Verdict(context.getViolations().toList(), context.getCounts(), receiptLatency);
    }

    private static Map<String, Boolean> getSignOffs(List<Ledger> ledgers) {
        return ledgers.stream().collect(Collectors.toMap(Ledger::id, Ledger::signedOff));
    }

    private static <T> void runInParallel(Collection<T> items, Consumer<T> action) {
        try (ExecutorService executor = Executors.newFixedThreadPool(PARALLEL_REQUESTS)) {
            try {
                items.stream()
                        .map(item -> CompletableFuture.runAsync(() -> action.accept(item), executor))
                        .toList()
                        .forEach(CompletableFuture::join);
            } finally {
                executor.shutdownNow();
            }
        }
    }
}
