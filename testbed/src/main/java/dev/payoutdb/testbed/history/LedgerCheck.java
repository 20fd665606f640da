package dev.payoutdb.testbed.history;

import dev.payoutdb.testbed.history.ApiModel.Gap;
import dev.payoutdb.testbed.history.ApiModel.Ledger;
import dev.payoutdb.testbed.history.ApiModel.Payout;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** P1: each ledger's entries agree with its range, its totals, and the location that a lookup by key shows. */
final class LedgerCheck {
    private static final List<String> STATUSES = List.of("recovered", "reconstructed", "unresolved");

    private final CheckContext context;
    private final Map<Integer, List<Ledger>> ledgersByShard;
    private final Map<CheckContext.Reference, List<String>> listingLedgerIds = new ConcurrentHashMap<>();

    LedgerCheck(CheckContext context, List<Ledger> ledgers) {
        this.context = context;
        this.ledgersByShard = ledgers.stream().collect(Collectors.groupingBy(Ledger::shard));
    }

    /** Reads the entries of {@code ledger}. Must be called for every ledger before {@link #checkLocation}. */
    void checkEntries(Ledger ledger, ClusterView view) {
        context.addCount(Tally.LEDGERS, 1);
        context.addCount(Tally.UNSIGNED_LEDGERS, ledger.signedOff() ? 0 : 1);
        if (ledger.contradictionCount() > 0) {
            context.report(Promise.P1, "the sources of a ledger contradict each other", ledger.id());
        }
        if (!context.getOptions().readsLedgerEntries().test(ledger.shard())) {
            return;
        }
        Totals totals = new Totals();
        AtomicLong lastPosition = new AtomicLong();
        view.forEachLedgerEntry(ledger.id(), entry -> {
            context.verifyListedPayout(entry, ledger.id())
                    .ifPresent(reference -> listingLedgerIds.merge(
                            reference,
                            List.of(ledger.id()),
                            (first, second) -> Stream.concat(first.stream(), second.stream())
                                    .toList()));
            Gap gap = entry.gap();
            if (gap == null
                    || !STATUSES.contains(gap.status())
                    || !gap.ledgerIds().contains(ledger.id())) {
                context.report(
                        Promise.P1, "a ledger entry lacks its status or its ledger's ID", ledger.id() + ": " + entry);
                return;
            }
            totals.add(entry, gap.status());
            long position = entry.commit().position();
            if (entry.commit().shard() != ledger.shard()
                    || entry.commit().epoch() >= ledger.newEpoch()
                    || !isInRange(entry, ledger)) {
                context.report(
                        Promise.P1,
                        "a ledger entry is outside the ledger's range",
                        describeLedger(ledger) + ": " + entry);
            } else if (ledger.containsPosition(position) && lastPosition.getAndSet(position) > position) {
                context.report(Promise.API, "ledger entries are not in log order", ledger.id() + ": " + entry);
            }
        });
        if (!matchesTotals(ledger, totals)) {
            // The totals are live, so they are evidence only if they did not change while the entries were read.
            boolean unchanged = view.listLedgers().contains(ledger);
            if (unchanged) {
                context.report(
                        Promise.P1,
                        "a ledger's totals differ from its entries",
                        "%s: counts=%s, totals=%s, entries=%s"
                                .formatted(ledger.id(), ledger.counts(), ledger.totals(), totals));
            }
        }
    }

    private static boolean matchesTotals(Ledger ledger, Totals totals) {
        return STATUSES.stream().allMatch(status -> ledger.getCount(status) == totals.getCount(status))
                && totals.equals(Totals.parse(ledger.totals()));
    }

    /** An entry may precede the range if an earlier ledger holds it, because its recovered body can be lost again. */
    private boolean isInRange(Payout entry, Ledger ledger) {
        long position = entry.commit().position();
        return !ledger.complete()
                || ledger.containsPosition(position)
                || (position <= ledger.replayPosition()
                        && getLedgers(entry)
                                .anyMatch(earlier ->
                                        earlier.newEpoch() < ledger.newEpoch() && earlier.containsPosition(position)));
    }

    /** Checks the result of a lookup by key, which is null for a 404. */
    void checkLocation(CheckContext.Reference reference, @Nullable Payout payout) {
        List<String> listing = listingLedgerIds.getOrDefault(reference, List.of());
        if (payout == null) {
            if (!listing.isEmpty()) {
                context.report(
                        Promise.P1,
                        "a ledger entry is not found by its key",
                        reference.store().describe(reference.index()) + " in " + listing);
            }
            return;
        }
        List<String> named = payout.gap() == null ? List.of() : payout.gap().ledgerIds();
        if (!context.getOptions().readsLedgerEntries().test(payout.commit().shard())) {
            listing = getLedgers(payout).map(Ledger::id).filter(named::contains).toList();
        }
        checkListing(payout, named, listing);
    }

    private void checkListing(Payout payout, List<String> named, List<String> listing) {
        if (!payout.location().equals(named.isEmpty() ? "primary" : "gap_ledger")
                || named.size() != listing.size()
                || !listing.containsAll(named)) {
            context.report(
                    Promise.P1,
                    "a payout's location differs from the ledgers that list it",
                    payout + " is listed in " + listing);
        }
        getLedgers(payout)
                .filter(ledger -> ledger.complete()
                        && ledger.containsPosition(payout.commit().position())
                        && !listing.contains(ledger.id()))
                .forEach(ledger -> context.report(
                        Promise.P1,
                        "a payout in a ledger's range is not in the ledger",
                        describeLedger(ledger) + ": " + payout));
    }

    private Stream<Ledger> getLedgers(Payout payout) {
        return ledgersByShard.getOrDefault(payout.commit().shard(), List.of()).stream();
    }

    private static String describeLedger(Ledger ledger) {
        return "%s (%d, %d]".formatted(ledger.id(), ledger.replayPosition(), ledger.endPosition());
    }
}
