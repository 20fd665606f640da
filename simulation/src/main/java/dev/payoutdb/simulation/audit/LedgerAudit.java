package dev.payoutdb.simulation.audit;

import static dev.payoutdb.simulation.runtime.Violation.verify;
import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.payout.Totals;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LedgerMembership;
import dev.payoutdb.core.proto.StoredLedger;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.simulation.history.LedgerModel;
import dev.payoutdb.simulation.history.LogModel;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;

/** Compares a quiescent shard's ledgers with the ranges that the committed log names. */
final class LedgerAudit {
    private LedgerAudit() {}

    /** A ledger may list {@code foreignKeys}, which were paid outside the cluster, as contradictions. */
    static void verifyLedgers(LogModel model, ShardListing listing, Set<String> foreignKeys) {
        List<Long> listedEpochs = listing.ledgers().stream()
                .map(StoredLedger::getNewEpoch)
                .sorted()
                .toList();
        verify(
                listedEpochs.equals(List.copyOf(model.getLedgers().keySet())),
                "ledger-missing",
                "Listed the ledgers of epochs=%s, and the log has %s",
                listedEpochs,
                model.getLedgers().keySet());
        for (StoredLedger ledger : listing.ledgers()) {
            List<StoredPayout> entries = requireNonNull(listing.entries().get(ledger.getNewEpoch()));
            verifyLedger(model, ledger, entries, foreignKeys);
        }
        for (StoredPayout payout : listing.payouts()) {
            String key = payout.getEvidence().getIdempotencyKey();
            List<Long> expectedEpochs = model.getLedgers().values().stream()
                    .filter(ledger -> ledger.getKeys().contains(key))
                    .map(LedgerModel::getEpoch)
                    .toList();
            verify(
                    payout.getLedgersList().stream()
                                    .map(LedgerMembership::getLedgerEpoch)
                                    .sorted()
                                    .toList()
                                    .equals(expectedEpochs)
                            && expectedEpochs.isEmpty() == (payout.getGapStatus() == GapStatus.GAP_STATUS_UNSPECIFIED),
                    "wrong-location",
                    "Expected the ledgers of epochs=%s for %s",
                    expectedEpochs,
                    payout);
        }
    }

    private static void verifyLedger(
            LogModel model, StoredLedger ledger, List<StoredPayout> entries, Set<String> foreignKeys) {
        LedgerModel expected = requireNonNull(model.getLedgers().get(ledger.getNewEpoch()));
        List<String> keys = entries.stream()
                .map(entry -> entry.getEvidence().getIdempotencyKey())
                .toList();
        verify(
                keys.equals(List.copyOf(expected.getKeys())) && ledger.getEndPosition() == expected.getEndPosition(),
                "ledger-inexact",
                "Expected keys=%s and got %s in %s",
                expected.getKeys(),
                keys,
                ledger);
        verify(ledger.getSignedOffAtMs() != 0, "ledger-not-signed-off", "%s", ledger);
        verify(ledger.hasComparison() || keys.isEmpty(), "ledger-not-compared", "%s", ledger);
        verify(
                (ledger.getContradictionsList().stream()
                                        .allMatch(found -> foreignKeys.contains(found.getIdempotencyKey()))
                                && Math.max(
                                                ledger.getContradictionCount(),
                                                ledger.getComparison().getMismatchCount())
                                        <= foreignKeys.size())
                        || model.getLedgers().values().stream().anyMatch(LedgerModel::isForced),
                "false-contradiction",
                "%s",
                ledger);
        verify(
                ledger.getContradictionCount() >= expected.getContradictions().size()
                        && (ledger.getContradictionCount() > ledger.getContradictionsCount()
                                || ledger.getContradictionsList().containsAll(expected.getContradictions())),
                "contradiction-not-listed",
                "Expected %s in %s",
                expected.getContradictions(),
                ledger);
        verifyTotals(ledger.getTotalsList(), entries, StoredPayout::getGapStatus);
    }

    /** Verifies that {@code totals} has one row with the right count and sum for each group of {@code payouts}. */
    static void verifyTotals(
            List<Total> totals, List<StoredPayout> payouts, Function<StoredPayout, GapStatus> statusOfGroup) {
        Map<String, BigInteger> expected = new TreeMap<>();
        for (StoredPayout payout : payouts) {
            String group =
                    payout.getEvidence().getCurrency() + " " + payout.getState() + " " + statusOfGroup.apply(payout);
            expected.merge(group + " count", BigInteger.ONE, BigInteger::add);
            expected.merge(
                    group + " amount", BigInteger.valueOf(payout.getEvidence().getAmountMinor()), BigInteger::add);
        }
        Map<String, BigInteger> actual = new TreeMap<>();
        for (Total total : totals) {
            String group = total.getCurrency() + " " + total.getState() + " " + total.getGapStatus();
            actual.merge(group + " count", BigInteger.valueOf(total.getCount()), BigInteger::add);
            actual.merge(group + " amount", Totals.getAmount(total), BigInteger::add);
        }
        verify(actual.equals(expected), "wrong-totals", "Expected %s, got %s", expected, actual);
    }
}
