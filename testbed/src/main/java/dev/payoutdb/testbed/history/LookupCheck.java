package dev.payoutdb.testbed.history;

import dev.payoutdb.testbed.history.ApiModel.Payout;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** P1 by key: looks up every payout of a history, and compares it with what the client sent and was told. */
final class LookupCheck {
    static final int KEYS_PER_LOOKUP = 2000;

    private final CheckContext context;
    private final LedgerCheck ledgerCheck;
    private final StoredPayouts store;
    private final History history;
    private final Map<Integer, Observation> newestObservations;

    LookupCheck(CheckContext context, LedgerCheck ledgerCheck, StoredPayouts store) {
        this.context = context;
        this.ledgerCheck = ledgerCheck;
        this.store = store;
        this.history = store.getHistory();
        this.newestObservations = history.getObservations().stream()
                .filter(observation -> !observation.showsAccount() && observation.version() != Observation.ABSENT)
                .collect(Collectors.toMap(
                        Observation::subject,
                        Function.identity(),
                        (first, second) -> first.version() > second.version() ? first : second));
    }

    /** Checks up to {@link #KEYS_PER_LOOKUP} payouts from {@code firstIndex}. */
    void checkPayouts(int firstIndex, ClusterView view) {
        List<String> keys = IntStream.range(firstIndex, Math.min(store.getSize(), firstIndex + KEYS_PER_LOOKUP))
                .mapToObj(history.getKeySpace()::formatKey)
                .toList();
        List<Optional<Payout>> results = view.lookUpPayouts(keys);
        for (int offset = 0; offset < keys.size(); offset++) {
            int index = firstIndex + offset;
            Payout payout = results.get(offset).orElse(null);
            countRequest(index);
            ledgerCheck.checkLocation(new CheckContext.Reference(store, index), payout);
            if (payout != null) {
                checkStoredPayout(index, payout);
            } else if (history.isAcknowledged(index)) {
                context.report(
                        Promise.P1,
                        "an acknowledged payout is missing",
                        keys.get(offset) + " at " + history.getPayouts().getCommit(index));
            } else if (newestObservations.containsKey(index)) {
                context.report(
                        Promise.P1,
                        "a payout that a read showed is missing",
                        keys.get(offset) + ": " + newestObservations.get(index));
            }
        }
    }

    private void countRequest(int index) {
        if (history.getPayouts().getFirstSentMicros(index) != PayoutTable.NEVER) {
            context.addCount(Tally.SENT, 1);
            if (history.isAcknowledged(index)) {
                context.addCount(Tally.ACKNOWLEDGED, 1);
            } else if (!history.getPayouts().hasOpenAttempt(index)) {
                context.addCount(Tally.NOT_COMMITTED, 1);
            }
        }
    }

    private void checkStoredPayout(int index, Payout payout) {
        store.put(index, payout);
        history.verifyContent(index, payout, context.getViolations());
        PayoutTable payouts = history.getPayouts();
        if (history.isAcknowledged(index)) {
            if (!payouts.getCommit(index).equals(payout.commit())) {
                context.report(
                        Promise.P1,
                        "a payout's commit differs from its acknowledgement",
                        payouts.getCommit(index) + " became " + payout);
            }
        } else if (payouts.getFirstSentMicros(index) == PayoutTable.NEVER) {
            context.report(Promise.P1, "a key is listed that no client sent", payout);
        } else if (!payouts.hasOpenAttempt(index)) {
            context.report(Promise.API, "a payout exists whose every attempt was not_committed", payout);
        }
        Observation newest = newestObservations.get(index);
        if (newest != null
                && (payout.version() < newest.version()
                        || !ApiModel.mayFollow(newest.state(), payout.getBankState()))) {
            context.report(
                    Promise.P3, "a payout's final state is older than a read showed", newest + " became " + payout);
        }
        context.addCount(Tally.STORED, 1);
        if (!(payout.isUnresolved() && payout.state().equals("pending"))) {
            context.addCount(Tally.valueOf(payout.state().toUpperCase(Locale.ROOT)), 1);
        }
        if (payout.gap() != null) {
            context.addCount(Tally.valueOf(payout.gap().status().toUpperCase(Locale.ROOT)), 1);
        }
    }
}
