package dev.payoutdb.server.node.reconciliation;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.KeyList;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptLogCursor;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.proto.ReceiptScan;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.outbox.ReplacementGate;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.Configuration;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payout.ReceiptConflicts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Asks the bank whether failed payouts have still failed. A lookup shows a changed result. A return counts only while the bank shows
 * it, in that lookup or in its log, and otherwise becomes a conflict. See journal/deleted-returns.md.
 */
final class FailureCheck implements ReplacementGate.FailureChecker {
    private static final int MAX_LOOKUP_KEYS = 1_000;

    /** A single answer may be from another server, so this many scans of the whole log must lack a return. */
    private static final int WHOLE_SCAN_COUNT = 2;

    private final ShardContext context;
    private final ShardState state;
    private final CommitLog commitLog;
    private final ReceiptReader reader;
    private final ReceiptVerifier verifier;

    FailureCheck(ShardContext context, CommitLog commitLog, ReceiptReader reader, ReceiptVerifier verifier) {
        this.context = context;
        state = context.getState();
        this.commitLog = commitLog;
        this.reader = reader;
        this.verifier = verifier;
    }

    /** Returns whether {@code payout} has a return whose deletion is not recorded. */
    static boolean reliesOnReturn(StoredPayoutOrBuilder payout) {
        return payout.hasBankReturn()
                && !ReceiptConflicts.isRecorded(payout, ReceiptConflicts.createDeletedReturn(payout));
    }

    /** Returns whether {@code entry} is the return that {@code payout} has. An unreadable copy opens its own conflict. */
    static boolean isReturnOf(Receipt entry, StoredPayoutOrBuilder payout) {
        return entry.getReceiptId().equals(payout.getBankReturn().getReceiptId())
                && (entry.getReturnedReceiptId().isEmpty()
                        ? entry.getMayBeReturn()
                        : entry.getReturnedReceiptId().equals(payout.getReceiptId()));
    }

    @Override
    public void checkFailures(List<String> idempotencyKeys, Consumer<Set<String>> onFinished) {
        Configuration configuration = state.getConfiguration();
        List<String> banks = configuration.listBanksSince(Long.MAX_VALUE);
        Map<String, List<String>> keysByProvider = new TreeMap<>();
        for (String key : idempotencyKeys) {
            List<String> bank = configuration.listSameBank(ReceiptLookups.getProvider(state, state.getPayoutView(key)));
            // A bank that no topology file names has closed the account, and can no longer change a result.
            banks.stream()
                    .filter(bank::contains)
                    .forEach(provider -> keysByProvider
                            .computeIfAbsent(provider, _ -> new ArrayList<>())
                            .add(key));
        }
        Deque<Search> searches = new ArrayDeque<>();
        keysByProvider.forEach((provider, keys) -> Lists.partition(keys, MAX_LOOKUP_KEYS)
                .forEach(part -> searches.add(new Search(provider, banks, part))));
        runSearches(searches, new HashSet<>(), onFinished);
    }

    private void runSearches(Deque<Search> searches, Set<String> unansweredKeys, Consumer<Set<String>> onFinished) {
        Search search = searches.poll();
        if (search == null) {
            commitLog.awaitAllApplied(() -> onFinished.accept(unansweredKeys));
            return;
        }
        search.start(keys -> {
            unansweredKeys.addAll(keys);
            runSearches(searches, unansweredKeys, onFinished);
        });
    }

    /** Checks the payouts of one lookup. */
    private final class Search {
        private final String provider;
        private final List<String> keys;

        /** A payout without a batch may have been paid at any bank, so the absence of a return needs the logs of all. */
        private final Deque<String> unscannedBanks = new ArrayDeque<>();

        /** The payouts whose return no answer has shown yet, in the order of the log. */
        private final Set<String> unconfirmedKeys = new LinkedHashSet<>();

        private final Map<String, List<String>> keysByReturnId = new HashMap<>();
        private final Deque<String> keysWithCursor = new ArrayDeque<>();
        private Consumer<List<String>> onFinished = _ -> {};

        Search(String provider, List<String> banks, List<String> keys) {
            this.provider = provider;
            this.keys = keys;
            for (int count = 0; count < WHOLE_SCAN_COUNT; count++) {
                unscannedBanks.add(provider);
                banks.stream().filter(bank -> !bank.equals(provider)).forEach(unscannedBanks::add);
            }
        }

        /** {@code onFinished} gets the keys for which the bank has not answered, or whose result its adapter cannot confirm. */
        void start(Consumer<List<String>> onFinished) {
            Set<String> undecidedKeys = new HashSet<>();
            this.onFinished = unansweredKeys -> {
                undecidedKeys.addAll(unansweredKeys);
                onFinished.accept(List.copyOf(undecidedKeys));
            };
            keys.stream()
                    .map(state::getPayoutView)
                    .filter(FailureCheck::reliesOnReturn)
                    .sorted(Comparator.comparingLong(payout -> Protos.parse(
                                    ReceiptLogCursor.parser(),
                                    payout.getBankReturn().getLogCursor())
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
                        verifier.verifyLogPage(entries);
                    },
                    (page, continueRead) -> {
                        undecidedKeys.addAll(page.getUnconfirmedKeysList());
                        continueRead.run();
                    },
                    isComplete -> {
                        if (isComplete) {
                            scanNextPage();
                        } else {
                            onFinished.accept(keys);
                        }
                    });
        }

        private void addReturn(StoredPayoutOrBuilder payout) {
            String key = payout.getEvidence().getIdempotencyKey();
            unconfirmedKeys.add(key);
            keysByReturnId
                    .computeIfAbsent(payout.getBankReturn().getReceiptId(), _ -> new ArrayList<>())
                    .add(key);
            if (!payout.getBankReturn().getLogCursor().isEmpty()) {
                keysWithCursor.add(key);
            }
        }

        /** Returns whether {@code entry} is one of the unconfirmed returns, which it then confirms. */
        @CanIgnoreReturnValue
        private boolean confirmReturn(Receipt entry) {
            boolean isConfirmed = false;
            for (String key : keysByReturnId.getOrDefault(entry.getReceiptId(), List.of())) {
                isConfirmed |= (entry.getIdempotencyKey().isEmpty()
                                || entry.getIdempotencyKey().equals(key))
                        && isReturnOf(entry, state.getPayoutView(key))
                        && unconfirmedKeys.remove(key);
            }
            return isConfirmed;
        }

        /** Reads on from the page that had the next return. The cursor is only a hint, so a failure decides nothing. */
        private void scanNextPage() {
            keysWithCursor.removeIf(key -> !unconfirmedKeys.contains(key));
            String key = keysWithCursor.poll();
            if (key == null) {
                scanNextBank();
                return;
            }
            scanLog(
                    provider,
                    state.getPayoutView(key).getBankReturn().getLogCursor(),
                    () -> !unconfirmedKeys.contains(key),
                    _ -> {
                        if (unconfirmedKeys.contains(key)) {
                            // The whole log is read next, which includes the pages of the other returns.
                            keysWithCursor.clear();
                        }
                        scanNextPage();
                    });
        }

        private void scanNextBank() {
            String bank = unscannedBanks.poll();
            if (bank == null || unconfirmedKeys.isEmpty()) {
                reportDeletedReturns();
                onFinished.accept(List.of());
                return;
            }
            scanLog(bank, ByteString.EMPTY, unconfirmedKeys::isEmpty, isComplete -> {
                if (isComplete) {
                    scanNextBank();
                } else {
                    onFinished.accept(List.copyOf(unconfirmedKeys));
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
                        for (Receipt entry : entries) {
                            // The return's amount may have changed.
                            if (confirmReturn(entry)
                                    && !entry.getIdempotencyKey().isEmpty()) {
                                verifier.verifyLogPage(List.of(entry));
                            }
                        }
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

        private void reportDeletedReturns() {
            BatchOutcome.Builder outcome = BatchOutcome.newBuilder();
            unconfirmedKeys.stream()
                    .map(state::getPayoutView)
                    .filter(FailureCheck::reliesOnReturn)
                    .forEach(payout -> outcome.addConflicts(ReceiptConflicts.createDeletedReturn(payout)));
            if (outcome.getConflictsCount() > 0) {
                commitLog.append(LogRecord.newBuilder().setOutcome(outcome));
            }
        }
    }
}
