package dev.payoutdb.testbed.history;

import com.google.common.base.Suppliers;
import com.google.common.hash.Hashing;
import dev.payoutdb.testbed.history.ApiModel.Receipt;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** P2, and the agreement of the stored states with the provider's log. The log is read after the lookups. */
final class ReceiptCheck {
    private static final int PARALLEL_LOOKUPS = 3;
    private static final int KEYS_PER_LOOKUP = 10_000;

    /** How far a client's clock may be behind the provider's, in addition to {@link CheckOptions#clockTolerance}. */
    private static final long CLIENT_CLOCK_TOLERANCE_MICROS = 500_000;

    private final CheckContext context;
    private final FenceCheck fenceCheck;
    private final Map<StoredPayouts, BitSet> arrivals = new HashMap<>();
    private final Map<StoredPayouts, Map<Integer, Observation>> firstFinalObservations = new HashMap<>();
    /** By payout index, the IDs of the arrivals that the provider has accepted first. Their results are later entries. */
    private final Map<StoredPayouts, Map<Integer, String>> acceptedIds = new HashMap<>();

    /** The payouts whose stored state needs a later entry of the log than their arrival, which has not been read yet. */
    private final Map<StoredPayouts, BitSet> unconfirmedResults = new HashMap<>();

    private final Set<String> acceptedForeignIds = new HashSet<>();
    private final LongSet foreignKeyHashes = new LongOpenHashSet();
    private final Histogram latencyMicros = new Histogram(3);

    /** It is asked only at a masked number, because a bank that masks none need not have settings. */
    private Supplier<Boolean> masksAccountNumbers = () -> false;

    ReceiptCheck(CheckContext context, FenceCheck fenceCheck) {
        this.context = context;
        this.fenceCheck = fenceCheck;
    }

    LatencySummary checkReceipts(ClusterView view) {
        masksAccountNumbers = Suppliers.memoize(view::masksAccountNumbers);
        if (context.getOptions().receiptsByKey()) {
            context.getStores().forEach(store -> lookUpReceipts(store.getHistory(), view));
        } else {
            view.forEachReceipt(this::checkReceipt);
        }
        for (StoredPayouts store : context.getStores()) {
            getUnconfirmedResults(store).stream()
                    .forEach(index -> context.report(
                            Promise.API, "a payout has a result that the provider's log lacks", store.describe(index)));
            BitSet arrived = getArrivals(store);
            for (int index = arrived.nextClearBit(0);
                    index < store.getSize();
                    index = arrived.nextClearBit(index + 1)) {
                if (ApiModel.isFinalState(store.getState(index))
                        || store.getState(index).equals("submitted")
                        || store.isReconstructed(index)) {
                    context.report(
                            Promise.API,
                            "a paid, declined or reconstructed payout has no receipt",
                            store.describe(index));
                }
            }
        }
        // The simulated provider keeps the lag bound that it states.
        for (String key : view.listMissingReceiptKeys()) {
            context.resolveKey(key, "the missing receipts")
                    .filter(reference -> getArrivals(reference.store()).get(reference.index()))
                    .ifPresent(_ -> context.report(Promise.API, "a receipt of the log is reported as missing", key));
        }
        return LatencySummary.fromMicros(latencyMicros);
    }

    private void lookUpReceipts(History history, ClusterView view) {
        IntStream.range(0, history.getPayoutCount())
                .mapToObj(history.getKeySpace()::formatKey)
                .gather(Gatherers.windowFixed(KEYS_PER_LOOKUP))
                .gather(Gatherers.mapConcurrent(PARALLEL_LOOKUPS, view::lookUpReceipts))
                .forEach(receipts -> receipts.forEach(this::checkReceipt));
    }

    private void checkReceipt(Receipt receipt) {
        if (receipt.result().equals("corrected")) {
            return;
        }
        boolean isReturn = receipt.result().equals("returned");
        CheckContext.Reference reference = context.resolveKey(receipt.idempotencyKey(), "the provider's log")
                .orElse(null);
        if (reference == null) {
            if (isReturn || acceptedForeignIds.contains(receipt.receiptId())) {
                return;
            }
            if (receipt.result().equals("submitted")) {
                acceptedForeignIds.add(receipt.receiptId());
            }
            context.addCount(Tally.RECEIPTS, 1);
            if (!foreignKeyHashes.add(Hashing.murmur3_128()
                    .hashString(receipt.idempotencyKey(), StandardCharsets.UTF_8)
                    .asLong())) {
                context.report(Promise.P2, "a key arrived at the provider again", receipt);
            }
            return;
        }
        StoredPayouts store = reference.store();
        int index = reference.index();
        if (receipt.destination() == null
                || !KeySpace.matchesContent(
                        store.getHistory().getRequest(index),
                        receipt,
                        receipt.destination().accountNumber().startsWith("*") && masksAccountNumbers.get())) {
            context.report(
                    Promise.P1,
                    "a receipt differs from its request",
                    "expected " + store.getHistory().getRequest(index) + ", was " + receipt);
        }
        Map<Integer, String> idsByIndex = acceptedIds.computeIfAbsent(store, _ -> new HashMap<>());
        if (isReturn || receipt.receiptId().equals(idsByIndex.get(index))) {
            compareResult(store, index, receipt);
            return;
        }
        context.addCount(Tally.RECEIPTS, 1);
        if (getArrivals(store).get(index)) {
            context.report(Promise.P2, "a key arrived at the provider again", store.describe(index) + ": " + receipt);
            return;
        }
        getArrivals(store).set(index);
        if (receipt.result().equals("submitted")) {
            idsByIndex.put(index, receipt.receiptId());
        }
        if (!store.isStored(index)) {
            context.report(Promise.P1, "a receipt has no payout", receipt);
            return;
        }
        compareState(store, index, receipt);
        long receivedMicros = ApiModel.parseMicros(receipt.receivedAt());
        fenceCheck.checkArrival(store, index, receipt, receivedMicros);
        checkFirstFinalObservation(store, index, receipt, receivedMicros);
        long sentMicros = store.getHistory().getPayouts().getFirstSentMicros(index);
        if (sentMicros >= context.getOptions().latencyStartMicros()) {
            latencyMicros.recordValue(Math.max(0, receivedMicros - sentMicros));
        }
    }

    /** Only another server, such as a sandbox, can have settled a payout that the provider had not received yet. */
    private void checkFirstFinalObservation(StoredPayouts store, int index, Receipt receipt, long receivedMicros) {
        Observation observation = firstFinalObservations
                .computeIfAbsent(store, _ -> findFirstFinalObservations(store.getHistory()))
                .get(index);
        long toleranceMicros = CLIENT_CLOCK_TOLERANCE_MICROS
                + context.getOptions().clockTolerance().toNanos() / 1000;
        if (observation != null && observation.exchange().receivedMicros() + toleranceMicros < receivedMicros) {
            context.report(
                    Promise.API,
                    "a payout was paid or declined before the provider received it",
                    observation + " before " + receipt);
        }
    }

    /** Returns, by payout index, the earliest observation of the state {@code paid} or {@code declined}. */
    private static Map<Integer, Observation> findFirstFinalObservations(History history) {
        return history.getObservations().stream()
                .filter(observation -> ApiModel.isFinalState(observation.state()))
                .collect(Collectors.toMap(
                        Observation::subject,
                        Function.identity(),
                        BinaryOperator.minBy(Comparator.comparingLong(
                                observation -> observation.exchange().receivedMicros()))));
    }

    private BitSet getUnconfirmedResults(StoredPayouts store) {
        return unconfirmedResults.computeIfAbsent(store, _ -> new BitSet());
    }

    /** Compares {@code event}, a later entry about an arrival, with the stored state. */
    private void compareResult(StoredPayouts store, int index, Receipt event) {
        String state = store.getState(index);
        if (state.equals(event.result())) {
            getUnconfirmedResults(store).clear(index);
        } else if (ApiModel.mayFollow(state, event.result())) {
            context.addCount(Tally.UNSETTLED_WITH_RECEIPT, 1);
        } else if (!ApiModel.mayFollow(event.result(), state)) {
            context.report(
                    Promise.API,
                    "a payout's state or receipt_id differs from its receipt",
                    store.describe(index) + ": " + event);
        }
    }

    private BitSet getArrivals(StoredPayouts store) {
        return arrivals.computeIfAbsent(store, _ -> new BitSet());
    }

    private void compareState(StoredPayouts store, int index, Receipt receipt) {
        String state = store.getState(index);
        boolean hasReceipt = ApiModel.isFinalState(state) || state.equals("submitted");
        boolean isAhead = !state.equals(receipt.result()) && ApiModel.mayFollow(receipt.result(), state);
        boolean isBehind = state.equals("submitted") && !state.equals(receipt.result());
        getUnconfirmedResults(store).set(index, hasReceipt && isAhead);
        if (hasReceipt
                && !((isAhead || isBehind || state.equals(receipt.result()))
                        && store.matchesReceiptId(index, receipt.receiptId()))) {
            context.report(
                    Promise.API,
                    "a payout's state or receipt_id differs from its receipt",
                    store.describe(index) + ": " + receipt);
        } else if (!hasReceipt || isBehind || store.isUnresolved(index)) {
            context.addCount(Tally.UNSETTLED_WITH_RECEIPT, 1);
        }
    }
}
