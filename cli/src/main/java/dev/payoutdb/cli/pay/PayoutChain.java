package dev.payoutdb.cli.pay;

import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.Session;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One wage: a payout and its successive replacements, oldest first. They all have one account. */
record PayoutChain(List<Payout> payouts) {
    /** Reads the replacements of {@code first}. It throws if the account's shard does not answer. */
    static PayoutChain readChain(PayoutdbClient client, Payout first) {
        Session session = client.openSession().withMaxStaleness(Duration.ZERO);
        return followReplacements(first, key -> session.findPayout(key, first.accountId()));
    }

    /** Groups an account's {@code history} into chains, in the order of their first payouts. */
    static List<PayoutChain> groupPayouts(List<Payout> history) {
        Map<String, Payout> payoutsByKey = new HashMap<>();
        Set<String> replacementKeys = new HashSet<>();
        for (Payout payout : history) {
            payoutsByKey.put(payout.idempotencyKey(), payout);
            Optional.ofNullable(payout.replacedBy()).ifPresent(replacementKeys::add);
        }
        return history.stream()
                .filter(payout -> !replacementKeys.contains(payout.idempotencyKey()))
                .map(first -> followReplacements(first, key -> Optional.ofNullable(payoutsByKey.get(key))))
                .toList();
    }

    private static PayoutChain followReplacements(Payout first, Function<String, Optional<Payout>> lookup) {
        List<Payout> payouts = new ArrayList<>();
        Optional<Payout> next = Optional.of(first);
        while (next.isPresent() && !payouts.contains(next.get())) {
            payouts.add(next.get());
            next = next.map(Payout::replacedBy).flatMap(lookup);
        }
        return new PayoutChain(payouts);
    }

    boolean hasPayout(Predicate<Payout> condition) {
        return payouts.stream().anyMatch(condition);
    }

    boolean mayPayWorker() {
        return streamEffectivePayouts().anyMatch(EarlierPayments::mayPayWorker);
    }

    /** Returns the payouts that decide the wage's outcome: the last one, and each replaced one that may have paid it after all. */
    Stream<Payout> streamEffectivePayouts() {
        return Stream.concat(
                payouts.stream().limit(payouts.size() - 1L).filter(payout -> !isUnpaid(payout)),
                Stream.of(payouts.getLast()));
    }

    private static boolean isUnpaid(Payout payout) {
        return (payout.state() == PayoutState.DECLINED || payout.state() == PayoutState.CANCELLED)
                && payout.writeOff() == null
                && (payout.conflictingReceipts() == null
                        || payout.conflictingReceipts().stream()
                                .allMatch(receipt -> receipt.declined() || receipt.reversed()));
    }
}
