package dev.payoutdb.server.node.reconciliation;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.Iterators;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import dev.payoutdb.core.proto.KeyList;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.proto.UnexplainedReceipt;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ReadAhead;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Finds the payouts of returns that name no key. No index has receipt IDs, so it reads every payout of the shard. See
 * journal/bugs/return-without-echo.md.
 */
final class ReturnedPayoutSearch {
    private static final int SLICE_PAYOUTS = 500;
    private static final int MAX_LOOKUP_KEYS = 1_000;

    /** A scan collects this many returns without a key for one search, unless it ends sooner. */
    private static final int MAX_KEYLESS_RETURNS = 10_000;

    private final ShardContext context;
    private final Scope scope;
    private final ReceiptReader reader;
    private final String provider;
    private final ShardState state;
    private final List<String> bank;
    private final List<Receipt> returns;
    private final Set<String> returnedIds;
    private final long endPosition;
    private final SetMultimap<String, String> keysByReceiptId = LinkedHashMultimap.create();

    /** The keys that have one of {@link #returnedIds} at an unknown bank. */
    private final Set<String> unconfirmedKeys = new LinkedHashSet<>();

    ReturnedPayoutSearch(
            ShardContext context, Scope scope, ReceiptReader reader, String provider, List<Receipt> returns) {
        this.reader = reader;
        this.provider = provider;
        this.context = context;
        this.scope = scope;
        this.returns = returns;
        state = context.getState();
        bank = state.getConfiguration().listSameBank(provider);
        returnedIds = returns.stream().map(Receipt::getReturnedReceiptId).collect(Collectors.toSet());
        endPosition = state.getApplied().getPosition();
    }

    /** Returns whether a scan that has collected {@code returns} up to {@code page} should search for them now. */
    static boolean isDue(List<Receipt> returns, ReceiptPage page) {
        return !returns.isEmpty() && (page.getNextCursor().isEmpty() || returns.size() >= MAX_KEYLESS_RETURNS);
    }

    /**
     * Gives {@code onFinished} the returns, or nothing if a lookup fails. One whose receipt exactly one key has gets that key, and
     * any other its {@code keyless_provider}.
     */
    void start(Consumer<Optional<List<Receipt>>> onFinished) {
        readSlice(0, onFinished);
    }

    private void readSlice(long afterPosition, Consumer<Optional<List<Receipt>>> onFinished) {
        List<IndexEntry> entries = state.scanPositions(afterPosition, endPosition, SLICE_PAYOUTS);
        if (entries.isEmpty()) {
            readFindings("", onFinished);
            return;
        }
        List<String> keys = Lists.transform(entries, IndexEntry::idempotencyKey);
        ReadAhead.runWithPayouts(context.environment().loop(), state, keys, scope.guard(() -> {
            keys.forEach(key -> recordMatches(state.getPayoutView(key)));
            scope.schedule(1, () -> readSlice(entries.getLast().position(), onFinished));
        }));
    }

    /** The payout of another system's receipt may be submitted later. */
    private void readFindings(String afterKey, Consumer<Optional<List<Receipt>>> onFinished) {
        List<String> keys = state.getUnexplainedReceipts().scanKeys(afterKey, SLICE_PAYOUTS);
        for (String key : keys) {
            for (UnexplainedReceipt finding : state.getUnexplainedReceipts().findByKey(key)) {
                if (finding.getKind() == UnexplainedReceipt.Kind.UNKNOWN_KEY
                        && returnedIds.contains(finding.getReceipt().getReceiptId())) {
                    unconfirmedKeys.add(key);
                }
            }
        }
        if (keys.size() < SLICE_PAYOUTS) {
            confirmKeys(Iterators.partition(unconfirmedKeys.iterator(), MAX_LOOKUP_KEYS), onFinished);
        } else {
            scope.schedule(1, () -> readFindings(keys.getLast(), onFinished));
        }
    }

    /** The state knows a receipt's bank only if it is the result of the payout's own batch. */
    private void recordMatches(StoredPayoutOrBuilder payout) {
        String key = payout.getEvidence().getIdempotencyKey();
        if (returnedIds.contains(payout.getReceiptId())
                || returnedIds.contains(payout.getBankReturn().getReceiptId())) {
            if (payout.getBatchPosition() != 0
                    && payout.getEvidence().getForcedLedgerEpoch() == 0
                    && bank.contains(ReceiptLookups.getProvider(state, payout))) {
                recordReceipt(payout.getReceiptId(), key);
            } else {
                unconfirmedKeys.add(key);
            }
        }
        if (payout.getConflictingReceiptsList().stream()
                .anyMatch(conflict -> returnedIds.contains(conflict.getReceiptId())
                        || returnedIds.contains(conflict.getReversingReturn().getReceiptId()))) {
            unconfirmedKeys.add(key);
        }
    }

    /** The return of a receipt is at the same bank, and a dishonor may return it in turn. */
    private void recordReceipt(String receiptId, String key) {
        keysByReceiptId.put(receiptId, key);
        StoredPayoutOrBuilder payout = state.findPayoutView(key);
        if (payout == null) {
            return;
        }
        if (payout.hasBankReturn() && payout.getReceiptId().equals(receiptId)) {
            keysByReceiptId.put(payout.getBankReturn().getReceiptId(), key);
        }
        payout.getConflictingReceiptsList().stream()
                .filter(conflict ->
                        conflict.hasReversingReturn() && conflict.getReceiptId().equals(receiptId))
                .forEach(conflict ->
                        keysByReceiptId.put(conflict.getReversingReturn().getReceiptId(), key));
    }

    /** A dishonor can be among {@link #returns} together with the return that it names, in either order. */
    private void addKeysOfReturns() {
        ListMultimap<String, Receipt> returnsByReturnedId = Multimaps.index(returns, Receipt::getReturnedReceiptId);
        Deque<Map.Entry<String, String>> queue =
                new ArrayDeque<>(ImmutableSetMultimap.copyOf(keysByReceiptId).entries());
        while (!queue.isEmpty()) {
            Map.Entry<String, String> known = queue.removeFirst();
            for (Receipt returned : returnsByReturnedId.get(known.getKey())) {
                if (keysByReceiptId.put(returned.getReceiptId(), known.getValue())) {
                    queue.addLast(Map.entry(returned.getReceiptId(), known.getValue()));
                }
            }
        }
    }

    /** Two banks may use the same receipt ID, so a key counts only if this bank has that receipt for it. */
    private void confirmKeys(Iterator<List<String>> parts, Consumer<Optional<List<Receipt>>> onFinished) {
        if (!parts.hasNext()) {
            addKeysOfReturns();
            onFinished.accept(Optional.of(returns.stream().map(this::addKey).toList()));
            return;
        }
        reader.readProvider(
                provider,
                ReceiptRead.newBuilder()
                        .setLookup(KeyList.newBuilder().addAllIdempotencyKeys(parts.next()))
                        .build(),
                receipts -> receipts.stream()
                        .filter(receipt -> unconfirmedKeys.contains(receipt.getIdempotencyKey()))
                        .forEach(receipt -> recordReceipt(receipt.getReceiptId(), receipt.getIdempotencyKey())),
                isComplete -> {
                    if (isComplete) {
                        confirmKeys(parts, onFinished);
                    } else {
                        onFinished.accept(Optional.empty());
                    }
                });
    }

    private Receipt addKey(Receipt returned) {
        Set<String> keys = keysByReceiptId.get(returned.getReturnedReceiptId());
        return keys.size() == 1
                ? returned.toBuilder().setIdempotencyKey(keys.iterator().next()).build()
                : returned.toBuilder().setKeylessProvider(provider).build();
    }
}
