package dev.payoutdb.testbed.history;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.testbed.history.ApiModel.Commit;
import dev.payoutdb.testbed.history.ApiModel.Ledger;
import dev.payoutdb.testbed.history.ApiModel.Receipt;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** P4: an old epoch commits nothing after a promotion, and the shard sends nothing until the sign-off. */
final class FenceCheck {
    /** The longest time from a gateway's first byte to the provider's {@code received_at}, without injected faults. */
    static final long IN_FLIGHT_MICROS = 500_000;

    private final CheckContext context;
    private final Map<Integer, List<Fence>> fencesByShard;
    private final List<History.DeliveryFault> deliveryFaults;

    /** A missing time is {@link PayoutTable#NEVER}. */
    private record Fence(String ledgerId, int shard, long newEpoch, long promotedMicros, long signedOffMicros) {}

    FenceCheck(CheckContext context, List<Ledger> ledgers) {
        this.context = context;
        this.fencesByShard = ledgers.stream()
                .map(ledger -> new Fence(
                        ledger.id(),
                        ledger.shard(),
                        ledger.newEpoch(),
                        parseTime(ledger.promotedAt()),
                        parseTime(ledger.signedOffAt())))
                .collect(Collectors.groupingBy(Fence::shard));
        this.deliveryFaults = context.getStores().stream()
                .flatMap(store -> store.getHistory().getDeliveryFaults().stream())
                .toList();
    }

    /** The client sees a promotion in a ledger, or in the first acknowledgement under the new epoch. */
    void checkCommits(StoredPayouts store) {
        History history = store.getHistory();
        PayoutTable payouts = history.getPayouts();
        Map<Integer, NavigableMap<Long, Long>> seenMicrosByEpoch = new HashMap<>();
        for (History.Promotion promotion : history.getPromotions()) {
            seenMicrosByEpoch
                    .computeIfAbsent(promotion.shard(), _ -> new TreeMap<>())
                    .merge(promotion.epoch(), promotion.seenMicros(), Math::min);
        }
        for (int index = 0; index < store.getSize(); index++) {
            if (history.isAcknowledged(index)) {
                Commit commit = payouts.getCommit(index);
                seenMicrosByEpoch
                        .computeIfAbsent(commit.shard(), _ -> new TreeMap<>())
                        .merge(commit.epoch(), payouts.getAcknowledgedMicros(index), Math::min);
            }
        }
        for (NavigableMap<Long, Long> seenMicros : seenMicrosByEpoch.values()) {
            // Seeing an epoch implies that all lower ones have ended.
            long earliestMicros = PayoutTable.NEVER;
            for (Map.Entry<Long, Long> entry : seenMicros.descendingMap().entrySet()) {
                earliestMicros = Math.min(earliestMicros, entry.getValue());
                entry.setValue(earliestMicros);
            }
        }
        for (int index = 0; index < store.getSize(); index++) {
            if (history.isAcknowledged(index)) {
                Commit commit = payouts.getCommit(index);
                Map.Entry<Long, Long> successor =
                        requireNonNull(seenMicrosByEpoch.get(commit.shard())).higherEntry(commit.epoch());
                if (successor != null && payouts.getFirstSentMicros(index) > successor.getValue()) {
                    context.report(
                            Promise.P4,
                            "an old epoch acknowledged a request sent after the promotion",
                            "%s at %s was first sent %d us after a later epoch was seen"
                                    .formatted(
                                            history.getKeySpace().formatKey(index),
                                            commit,
                                            payouts.getFirstSentMicros(index) - successor.getValue()));
                }
            }
        }
    }

    void checkArrival(StoredPayouts store, int index, Receipt receipt, long receivedMicros) {
        long toleranceMicros = context.getOptions().clockTolerance().toNanos() / 1000;
        for (Fence fence : fencesByShard.getOrDefault(store.getShard(index), List.of())) {
            if (receivedMicros + toleranceMicros >= fence.signedOffMicros()) {
                continue;
            }
            if (store.getEpoch(index) >= fence.newEpoch()) {
                reportArrival("a payout of the new epoch arrived before the sign-off", fence, receipt);
            } else if (receivedMicros - toleranceMicros > fence.promotedMicros()) {
                if (couldBeInFlight(fence.promotedMicros() + toleranceMicros, receivedMicros)) {
                    context.addCount(Tally.IN_FLIGHT_ARRIVALS, 1);
                } else {
                    reportArrival("a payout was sent between the promotion and the sign-off", fence, receipt);
                }
            }
        }
    }

    /** Returns whether a request begun by {@code promotedMicros} can arrive at {@code receivedMicros}. */
    private boolean couldBeInFlight(long promotedMicros, long receivedMicros) {
        long latestMicros = promotedMicros + IN_FLIGHT_MICROS;
        for (History.DeliveryFault fault : deliveryFaults.stream()
                .sorted(Comparator.comparingLong(History.DeliveryFault::startMicros))
                .toList()) {
            if (fault.startMicros() <= latestMicros) {
                latestMicros = Math.max(latestMicros, fault.endMicros() + IN_FLIGHT_MICROS);
            }
        }
        return receivedMicros <= latestMicros;
    }

    private void reportArrival(String rule, Fence fence, Receipt receipt) {
        context.report(
                Promise.P4,
                rule,
                "%s arrived at %s (%d us), %s"
                        .formatted(
                                receipt.idempotencyKey(),
                                receipt.receivedAt(),
                                ApiModel.parseMicros(receipt.receivedAt()),
                                fence));
    }

    private static long parseTime(@Nullable String time) {
        return time == null ? PayoutTable.NEVER : ApiModel.parseMicros(time);
    }
}
