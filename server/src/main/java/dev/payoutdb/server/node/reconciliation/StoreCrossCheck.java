package dev.payoutdb.server.node.reconciliation;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.Ledger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Verifies the gateways' stored receipts for the gap's batches, including those of payouts that the standby did receive. */
final class StoreCrossCheck {
    private final ShardContext context;

    private final ReceiptReader reader;
    private final ReceiptVerifier verifier;
    private final SourcePrefetch prefetch;
    private final Predicate<String> isGatewayPulling;

    /** By gateway: whether its store was read to its end. */
    private final Map<String, Boolean> results = new TreeMap<>();

    /** The position before the oldest batch that was open at the promotion. Its request may have ended after the prefetch. */
    private OptionalLong beforeOpenBatches = OptionalLong.empty();

    StoreCrossCheck(
            ShardContext context,
            ReceiptReader reader,
            ReceiptVerifier verifier,
            SourcePrefetch prefetch,
            Predicate<String> isGatewayPulling) {
        this.context = context;

        this.reader = reader;
        this.verifier = verifier;
        this.prefetch = prefetch;
        this.isGatewayPulling = isGatewayPulling;
    }

    Map<String, Boolean> getResults() {
        return results;
    }

    /** Reads the receipts without their bodies, unless the prefetch has them with bodies for {@link #reconstruct}. */
    void start(List<Ledger> ledgers, Runnable onRead) {
        beforeOpenBatches = context.getState().getOpenBatches().keySet().stream()
                .mapToLong(position -> position - 1)
                .min();
        if (ledgers.size() > 1) {
            // The prefetch covers only the newest ledger's range.
            prefetch.cancel();
        }
        if (prefetch.hasReceiptBodies()) {
            onRead.run();
        } else {
            readStores(ledgers, false, onRead);
        }
    }

    /** Reads the receipts with their bodies, if an entry needs one or they have not been read at all. */
    void reconstruct(List<Ledger> ledgers, Runnable onRead) {
        if (prefetch.hasReceiptBodies() || ledgers.stream().anyMatch(ledger -> ledger.countUnresolvedSettled() > 0)) {
            readStores(ledgers, true, onRead);
        } else {
            onRead.run();
        }
    }

    private void readStores(List<Ledger> ledgers, boolean includeBodies, Runnable onRead) {
        OptionalLong afterPosition = ledgers.stream()
                .filter(ledger -> ledger.getStart().getReplayPosition() < ledger.getEndPosition())
                .mapToLong(ledger -> ledger.getStart().getReplayPosition())
                .min();
        Set<String> remaining =
                new TreeSet<>(afterPosition.isPresent() ? context.getProcessNames(ProcessKind.GATEWAY) : List.of());
        remaining.removeIf(gateway -> !results.getOrDefault(gateway, true));
        if (remaining.isEmpty()) {
            prefetch.cancel();
            onRead.run();
            return;
        }
        ReceiptRead read = ReceiptReader.createStoreRead(afterPosition.orElseThrow(), includeBodies);
        for (String gateway : List.copyOf(remaining)) {
            readStore(gateway, read, isComplete -> {
                results.put(gateway, isComplete);
                remaining.remove(gateway);
                if (remaining.isEmpty()) {
                    onRead.run();
                }
            });
        }
    }

    private void readStore(String gateway, ReceiptRead read, Consumer<Boolean> onFinished) {
        Consumer<List<Receipt>> verify = receipts -> verifier.verify(receipts, gateway);
        Optional<List<ReceiptPage>> prefetched = prefetch.takeReceipts(gateway);
        List<ReceiptPage> pages = prefetched.orElse(List.of());
        if (pages.isEmpty()) {
            // With bodies, this read follows the wait for sources, in which a live gateway would have shown itself.
            if (prefetched.isPresent() && read.getIncludeBodies() && !isGatewayPulling.test(gateway)) {
                onFinished.accept(false);
            } else {
                reader.readStore(gateway, read, verify, onFinished);
            }
            return;
        }
        // The rest is in transit while the prefetched pages are verified.
        List<Boolean> parts = new ArrayList<>(2);
        Consumer<Boolean> onPartFinished = isComplete -> {
            parts.add(isComplete);
            if (parts.size() == 2) {
                reader.awaitResults(() -> onFinished.accept(!parts.contains(false)));
            }
        };
        findRemainingRead(read, pages.getLast().getNextCursor())
                .ifPresentOrElse(
                        remaining -> reader.readStore(gateway, remaining, verify, onPartFinished),
                        () -> onPartFinished.accept(true));
        reader.processPages(pages, verify, () -> onPartFinished.accept(true));
    }

    /** Returns what {@code read} has beyond a prefetch that ended with {@code cursor}. */
    private Optional<ReceiptRead> findRemainingRead(ReceiptRead read, ByteString cursor) {
        if (!cursor.isEmpty()) {
            return Optional.of(read.toBuilder().setCursor(cursor).build());
        }
        return beforeOpenBatches.stream()
                .mapToObj(position -> read.toBuilder()
                        .setStoredAfterPosition(Math.max(read.getStoredAfterPosition(), position))
                        .build())
                .findFirst();
    }
}
