package dev.payoutdb.server.node.reconciliation;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.lifecycle.BankResult;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.KeyList;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptLogCursor;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.proto.ReceiptScan;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.outbox.ReplacementGate;
import dev.payoutdb.server.node.shard.ReceiptLag;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.Configuration;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payout.KnownReturn;
import dev.payoutdb.server.node.state.payout.ReceiptConflicts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Asks the bank whether failed payouts have still failed. A lookup shows a changed result. A return counts only while the bank shows
 * it, in that lookup or in its log, and otherwise becomes a conflict. So does a decline. The log names a payout's bank only by its batch,
 * so a receipt that the expected bank lacks is looked up at every other. See journal/deleted-returns.md.
 */
final class FailureCheck implements ReplacementGate.FailureChecker {
    private static final int MAX_LOOKUP_KEYS = 1_000;

    /** A single answer may be from another server, so this many scans of the whole log must lack a return. */
    private static final int WHOLE_SCAN_COUNT = 2;

    private static final int MAX_MOVED_RETURNS = 10_000;

    private final ShardContext context;
    private final ShardState state;
    private final CommitLog commitLog;
    private final ReceiptReader reader;
    private final ReceiptVerifier verifier;

    /** The cursors of the returns that were not at their stored one, oldest first. They keep a repeated check short. */
    private final SequencedMap<KnownReturn, ByteString> movedCursors = new LinkedHashMap<>();

    /** The monotonic time of the first of the successive lookups that have lacked a key's decline. */
    private final Map<String, Long> absentSinceMsByKey = new HashMap<>();

    FailureCheck(ShardContext context, CommitLog commitLog, ReceiptReader reader, ReceiptVerifier verifier) {
        this.context = context;
        state = context.getState();
        this.commitLog = commitLog;
        this.reader = reader;
        this.verifier = verifier;
    }

    @Override
    public void checkFailures(List<String> idempotencyKeys, Consumer<Set<String>> onFinished) {
        Configuration configuration = state.getConfiguration();
        List<String> banks = configuration.listBanksSince(Long.MAX_VALUE);
        Map<String, List<String>> keysByProvider = new TreeMap<>();
        for (String key : idempotencyKeys) {
            keysByProvider
                    .computeIfAbsent(
                            ReceiptLookups.getProvider(state, state.getPayoutView(key)), _ -> new ArrayList<>())
                    .add(key);
        }
        Deque<Search> searches = new ArrayDeque<>();
        keysByProvider.forEach((provider, keys) -> {
            List<String> route = createRoute(banks, configuration.listSameBank(provider));
            // A bank that no topology file names has closed the account, and can no longer change a result.
            boolean requiresReceipt = configuration.listSameBank(provider).contains(route.getLast());
            Lists.partition(keys, MAX_LOOKUP_KEYS)
                    .forEach(part -> searches.add(new Search(route, requiresReceipt, banks, part)));
        });
        runSearches(searches, new HashSet<>(), onFinished);
    }

    /** Returns {@code banks} in the order in which they are asked. If the expected one is listed, it is the first and the last. */
    private static List<String> createRoute(List<String> banks, List<String> expectedBank) {
        List<String> expected = banks.stream().filter(expectedBank::contains).toList();
        List<String> others =
                banks.stream().filter(bank -> !expectedBank.contains(bank)).toList();
        return others.isEmpty()
                ? expected
                : Stream.of(expected, others, expected).flatMap(List::stream).toList();
    }

    private void runSearches(Deque<Search> searches, Set<String> unansweredKeys, Consumer<Set<String>> onFinished) {
        Search search = searches.poll();
        if (search == null) {
            commitLog.awaitAllApplied(() -> onFinished.accept(unansweredKeys));
            return;
        }
        search.start(keys -> {
            unansweredKeys.addAll(keys);
            search.createSuccessor().ifPresent(searches::addFirst);
            runSearches(searches, unansweredKeys, onFinished);
        });
    }

    private ByteString getCursor(KnownReturn known) {
        return movedCursors.getOrDefault(known, known.logCursor());
    }

    private void recordCursor(KnownReturn known, ByteString cursor) {
        if (!cursor.isEmpty() && !cursor.equals(getCursor(known))) {
            movedCursors.putLast(known, cursor);
        }
        if (movedCursors.size() > MAX_MOVED_RETURNS) {
            movedCursors.pollFirstEntry();
        }
    }

    /** Checks the payouts of one lookup. */
    private final class Search {
        private final String provider;
        private final List<String> route;
        private final boolean requiresReceipt;
        private final List<String> banks;
        private final Set<String> keys;

        /** After the lookup, the keys whose receipt it lacks. */
        private final Set<String> absentKeys = new LinkedHashSet<>();

        private final Set<String> undecidedKeys = new HashSet<>();
        private long lagBoundMs;

        /** A payout without a batch may have been paid at any bank, so the absence of a return needs the logs of all. */
        private final Deque<String> unscannedBanks = new ArrayDeque<>();

        /** The returns that no answer has shown yet, in the order of the log. */
        private final Set<KnownReturn> unconfirmedReturns = new LinkedHashSet<>();

        private final ListMultimap<String, KnownReturn> returnsById = ArrayListMultimap.create();
        private final Deque<KnownReturn> returnsWithCursor = new ArrayDeque<>();
        private Consumer<List<String>> onFinished = _ -> {};

        /** Asks the first bank of {@code route}. With {@code requiresReceipt}, a failure that the last one lacks too is a conflict. */
        Search(List<String> route, boolean requiresReceipt, List<String> banks, List<String> keys) {
            provider = route.getFirst();
            this.route = route;
            this.requiresReceipt = requiresReceipt;
            this.banks = banks;
            this.keys = new LinkedHashSet<>(keys);
            for (int count = 0; count < WHOLE_SCAN_COUNT; count++) {
                unscannedBanks.add(provider);
                banks.stream().filter(bank -> !bank.equals(provider)).forEach(unscannedBanks::add);
            }
        }

        /** {@code onFinished} gets the keys for which the bank has not answered, or whose result its adapter cannot confirm. */
        void start(Consumer<List<String>> onFinished) {
            Set<String> foundKeys = new HashSet<>();
            this.onFinished = unansweredKeys -> {
                undecidedKeys.addAll(unansweredKeys);
                onFinished.accept(List.copyOf(undecidedKeys));
            };
            keys.stream()
                    .map(state::getPayoutView)
                    .flatMap(payout -> KnownReturn.listReturns(payout).stream())
                    .sorted(Comparator.comparingLong(known -> Protos.parse(ReceiptLogCursor.parser(), getCursor(known))
                            .getOffset()))
                    .forEach(this::addReturn);
            reader.scanProvider(
                    provider,
                    ReceiptRead.newBuilder()
                            .setLookup(KeyList.newBuilder().addAllIdempotencyKeys(keys))
                            .setIncludeBodies(true)
                            .build(),
                    entries -> {
                        entries.forEach(this::confirmReturn);
                        entries.stream()
                                .filter(this::isOfOwnPayment)
                                .forEach(entry -> foundKeys.add(entry.getIdempotencyKey()));
                        verifier.verifyLogPage(entries);
                    },
                    (page, continueRead) -> {
                        undecidedKeys.addAll(page.getUnconfirmedKeysList());
                        lagBoundMs = ReceiptLag.getBoundMs(context, page);
                        continueRead.run();
                    },
                    isComplete -> {
                        if (isComplete) {
                            foundKeys.forEach(absentSinceMsByKey::remove);
                            absentKeys.addAll(Sets.difference(keys, foundKeys));
                            if (!decidesAbsence()) {
                                unconfirmedReturns.removeIf(known -> absentKeys.contains(known.idempotencyKey()));
                            }
                            scanNextPage();
                        } else {
                            onFinished.accept(List.copyOf(keys));
                        }
                    });
        }

        private boolean isOfOwnPayment(Receipt entry) {
            if (!keys.contains(entry.getIdempotencyKey())) {
                return false;
            }
            String receiptId = state.getPayoutView(entry.getIdempotencyKey()).getReceiptId();
            return receiptId.isEmpty()
                    || receiptId.equals(entry.getReceiptId())
                    || receiptId.equals(entry.getReturnedReceiptId());
        }

        private boolean decidesAbsence() {
            return requiresReceipt && route.size() == 1;
        }

        /** Returns the search of the next bank for the receipts that this one lacks. */
        Optional<Search> createSuccessor() {
            return absentKeys.isEmpty() || route.size() == 1
                    ? Optional.empty()
                    : Optional.of(new Search(
                            route.subList(1, route.size()), requiresReceipt, banks, List.copyOf(absentKeys)));
        }

        /** Returns the conflicts of the declines that no bank shows. One that may still appear leaves its key undecided. */
        private List<ConflictingReceipt> checkAbsentDeclines() {
            List<ConflictingReceipt> conflicts = new ArrayList<>();
            for (String key : absentKeys) {
                StoredPayoutOrBuilder payout = state.getPayoutView(key);
                if (!decidesAbsence() || !(PayoutLifecycle.from(payout).bank() instanceof BankResult.Declined)) {
                    continue;
                }
                ConflictingReceipt conflict = ReceiptConflicts.createDeletedDecline(payout);
                if (ReceiptConflicts.isRecorded(payout, conflict)) {
                    continue;
                }
                long nowMs = context.getMonotonicMs();
                if (nowMs - absentSinceMsByKey.computeIfAbsent(key, _ -> nowMs) > lagBoundMs) {
                    conflicts.add(conflict);
                    absentSinceMsByKey.remove(key);
                }
                undecidedKeys.add(key);
            }
            return conflicts;
        }

        private void addReturn(KnownReturn known) {
            unconfirmedReturns.add(known);
            returnsById.put(known.receiptId(), known);
            if (!getCursor(known).isEmpty()) {
                returnsWithCursor.add(known);
            }
        }

        private void confirmReturn(Receipt entry) {
            for (KnownReturn known : returnsById.get(entry.getReceiptId())) {
                if (known.matchesEntry(entry) && unconfirmedReturns.remove(known)) {
                    recordCursor(known, entry.getLogCursor());
                }
            }
        }

        /** Returns {@code entry} with each key that it concerns. A return may have changed, and its dishonor may be beside it. */
        private Stream<Receipt> attributeEntry(Receipt entry, String bank) {
            if (!entry.getIdempotencyKey().isEmpty()) {
                return Stream.of(entry).filter(_ -> keys.contains(entry.getIdempotencyKey()));
            }
            return Stream.concat(
                            returnsById.get(entry.getReceiptId()).stream().filter(known -> known.matchesEntry(entry)),
                            returnsById.get(entry.getReturnedReceiptId()).stream())
                    // Two banks may use the same receipt ID.
                    .filter(_ -> bank.equals(provider))
                    .map(KnownReturn::idempotencyKey)
                    .distinct()
                    .map(key -> entry.toBuilder().setIdempotencyKey(key).build());
        }

        /** Reads on from the page that had the next return. The cursor is only a hint, so a failure decides nothing. */
        private void scanNextPage() {
            returnsWithCursor.removeIf(known -> !unconfirmedReturns.contains(known));
            KnownReturn next = returnsWithCursor.poll();
            if (next == null) {
                scanNextBank();
                return;
            }
            scanLog(provider, getCursor(next), () -> !unconfirmedReturns.contains(next), _ -> {
                if (unconfirmedReturns.contains(next)) {
                    // The whole log is read next, which includes the pages of the other returns.
                    returnsWithCursor.clear();
                }
                scanNextPage();
            });
        }

        private void scanNextBank() {
            String bank = unscannedBanks.poll();
            if (bank == null || unconfirmedReturns.isEmpty()) {
                reportConflicts();
                onFinished.accept(List.of());
                return;
            }
            scanLog(bank, ByteString.EMPTY, unconfirmedReturns::isEmpty, isComplete -> {
                if (isComplete) {
                    scanNextBank();
                } else {
                    onFinished.accept(unconfirmedReturns.stream()
                            .map(KnownReturn::idempotencyKey)
                            .toList());
                }
            });
        }

        /** Scans until {@code isFound} or the log's end. {@code onScanned} gets false if a read has failed. */
        private void scanLog(String bank, ByteString cursor, BooleanSupplier isFound, Consumer<Boolean> onScanned) {
            reader.scanProvider(
                    bank,
                    ReceiptRead.newBuilder()
                            // With an ID, the scan gets no page that the gateway has cached earlier.
                            .setScan(ReceiptScan.newBuilder()
                                    .setScanId(context.environment().createRandomId()))
                            .setIncludeBodies(true)
                            .setCursor(cursor)
                            .build(),
                    entries -> {
                        entries.forEach(this::confirmReturn);
                        verifier.verifyLogPage(entries.stream()
                                .flatMap(entry -> attributeEntry(entry, bank))
                                .toList());
                    },
                    (_, continueScan) -> {
                        if (isFound.getAsBoolean()) {
                            onScanned.accept(true);
                        } else {
                            continueScan.run();
                        }
                    },
                    onScanned);
        }

        /** A stored result may be from release 0.7.0, which ignored its code, or from a receipt that preceded the payout. */
        private void reportConflicts() {
            BatchOutcome.Builder outcome = BatchOutcome.newBuilder().addAllConflicts(checkAbsentDeclines());
            Stream.concat(
                            unconfirmedReturns.stream().map(ReceiptConflicts::createDeletedReturn),
                            keys.stream()
                                    .flatMap(key ->
                                            ReceiptConflicts.findDisputedResult(state.getPayoutView(key)).stream()))
                    .filter(conflict ->
                            !ReceiptConflicts.isRecorded(state.getPayoutView(conflict.getIdempotencyKey()), conflict))
                    .forEach(outcome::addConflicts);
            if (outcome.getConflictsCount() > 0) {
                commitLog.append(LogRecord.newBuilder().setOutcome(outcome));
            }
        }
    }
}
