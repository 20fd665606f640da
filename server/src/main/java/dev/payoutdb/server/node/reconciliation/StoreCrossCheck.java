package dev.payoutdb.server.node.reconciliation;

import dev.payoutdb.core.proto.BatchDigest;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.node.outbox.GatewayFence;
import dev.payoutdb.server.node.reconciliation.SettledBatches.SettledBatch;
import dev.payoutdb.server.node.shard.Recovery;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the gap's batches with the bank's receipts in the gateways' stores. One digest for each batch suffices while all are
 * equal. After any difference, and for missing bodies, it reads and verifies every receipt of that gateway.
 */
final class StoreCrossCheck {
    private static final Logger LOG = LoggerFactory.getLogger(StoreCrossCheck.class);

    private record StoreRead(String gateway, long afterPosition, boolean includesBodies) {}

    private final ShardContext context;
    private final Scope scope;
    private final ReceiptReader reader;
    private final ReceiptVerifier verifier;
    private final GapDigests digests;
    private final Predicate<String> isGatewayPulling;

    private final Map<StoreRead, ReceiptReader.Transfer> openedStores = new HashMap<>();

    StoreCrossCheck(
            ShardContext context,
            Scope scope,
            ReceiptReader reader,
            ReceiptVerifier verifier,
            GapDigests digests,
            Predicate<String> isGatewayPulling) {
        this.context = context;
        this.scope = scope;
        this.reader = reader;
        this.verifier = verifier;
        this.digests = digests;
        this.isGatewayPulling = isGatewayPulling;
    }

    /** Begins to read the receipts from which the gap after {@code replayPosition} may have to be reconstructed. */
    void openStoresForBodies(long replayPosition) {
        for (String gateway : context.getProcessNames(ProcessKind.GATEWAY)) {
            StoreRead read = new StoreRead(gateway, replayPosition, true);
            openedStores.put(read, openStore(read));
        }
    }

    private ReceiptReader.Transfer openStore(StoreRead read) {
        return reader.openStore(
                read.gateway(),
                ReceiptRead.newBuilder()
                        .setStoredAfterPosition(read.afterPosition())
                        .setIncludeBodies(read.includesBodies())
                        .build());
    }

    /** Checks the gaps of {@code ledgers}. {@code onFinished} learns, by gateway, whether its whole store was compared. */
    void checkGaps(List<Ledger> ledgers, GatewayFence.Result fence, Consumer<Map<String, Boolean>> onFinished) {
        Consumer<Map<String, Boolean>> finishCheck = results -> {
            digests.discardDigests();
            openedStores.clear();
            onFinished.accept(results);
        };
        OptionalLong afterPosition = ledgers.stream()
                .filter(ledger -> ledger.getStart().getReplayPosition() < ledger.getEndPosition())
                .mapToLong(ledger -> ledger.getStart().getReplayPosition())
                .min();
        List<String> gateways = context.getProcessNames(ProcessKind.GATEWAY);
        if (afterPosition.isEmpty() || gateways.isEmpty()) {
            finishCheck.accept(Map.of());
            return;
        }
        Comparison comparison = new Comparison(ledgers, afterPosition.getAsLong(), fence, gateways, finishCheck);
        digests.setPageListener(comparison::compareGateway);
        gateways.forEach(comparison::compareGateway);
    }

    private final class Comparison {
        private final long afterPosition;
        private final GatewayFence.Result fence;
        private final int gatewayCount;
        private final Consumer<Map<String, Boolean>> onFinished;
        private final boolean needsBodies;

        /** False if batches may be missing from the log or from {@link GapDigests}. */
        private final boolean areDigestsUsable;

        /** By gateway that got a batch of the gap: the digests of those that the fence has not compared by key. */
        private final Map<String, List<BatchDigest>> expectedDigests = new HashMap<>();

        private final Set<String> undecidedGateways;
        private final Map<String, Boolean> results = new TreeMap<>();

        Comparison(
                List<Ledger> ledgers,
                long afterPosition,
                GatewayFence.Result fence,
                List<String> gateways,
                Consumer<Map<String, Boolean>> onFinished) {
            this.afterPosition = afterPosition;
            this.fence = fence;
            this.onFinished = onFinished;
            gatewayCount = gateways.size();
            undecidedGateways = new HashSet<>(gateways);
            needsBodies = ledgers.stream().anyMatch(ledger -> ledger.countUnresolvedSettled() > 0);
            Optional<NavigableMap<Long, SettledBatch>> batches = digests.findSettledAfter(afterPosition);
            areDigestsUsable = batches.isPresent()
                    && ledgers.stream().noneMatch(ledger -> ledger.isForced() || ledger.hasOpenAssumption());
            batches.ifPresent(found -> found.forEach(this::addExpectedDigest));
            context.getState()
                    .getOpenBatches()
                    .tailMap(afterPosition, false)
                    .values()
                    .forEach(open -> expectedDigests.putIfAbsent(open.getBatch().getGateway(), List.of()));
        }

        private void addExpectedDigest(long position, SettledBatch batch) {
            List<BatchDigest> gatewayDigests = expectedDigests.computeIfAbsent(batch.gateway(), _ -> new ArrayList<>());
            if (batch.digest().get().isPresent() && !fence.matchedPositions().contains(position)) {
                gatewayDigests.add(BatchDigest.newBuilder()
                        .setBatchPosition(position)
                        .setDigest(batch.digest().get().getAsLong())
                        .build());
            }
        }

        void compareGateway(String gateway) {
            if (!undecidedGateways.remove(gateway)) {
                return;
            }
            boolean hasBatches = expectedDigests.containsKey(gateway);
            ReceiptPage page = digests.findPage(gateway).orElse(null);
            if (!areDigestsUsable
                    || (needsBodies && hasBatches)
                    || fence.mismatchedGateways().contains(gateway)) {
                verifyReceipts(gateway);
            } else if (page == null) {
                awaitDigests(gateway, hasBatches);
            } else if (matchesExpectedDigests(gateway, page)) {
                recordResult(gateway, true);
            } else {
                LOG.warn(
                        "The receipt digests of gateway={} differ after position={}. Comparing every receipt.",
                        gateway,
                        afterPosition);
                verifyReceipts(gateway);
            }
        }

        private void awaitDigests(String gateway, boolean hasBatches) {
            boolean isAnswerExpected = hasBatches && isGatewayPulling.test(gateway);
            long shortTimeoutMs = hasBatches ? Recovery.SILENT_GATEWAY_TIMEOUT_MS : Recovery.UNUSED_GATEWAY_TIMEOUT_MS;
            long remainingMs = digests.getRequestedAtMs()
                    + (isAnswerExpected ? Recovery.STORE_TIMEOUT_MS : shortTimeoutMs)
                    - context.getMonotonicMs();
            if (remainingMs > 0) {
                undecidedGateways.add(gateway);
                scope.schedule(remainingMs, () -> compareGateway(gateway));
            } else if (isAnswerExpected) {
                verifyReceipts(gateway);
            } else {
                recordResult(gateway, false);
            }
        }

        private boolean matchesExpectedDigests(String gateway, ReceiptPage page) {
            List<BatchDigest> actualDigests = new ArrayList<>(page.getBatchDigestsList());
            actualDigests.removeIf(digest -> digest.getBatchPosition() <= afterPosition
                    || fence.matchedPositions().contains(digest.getBatchPosition()));
            return !page.getFailed()
                    && page.getNextCursor().isEmpty()
                    && actualDigests.equals(expectedDigests.getOrDefault(gateway, List.of()));
        }

        private void verifyReceipts(String gateway) {
            openedStores
                    .computeIfAbsent(
                            new StoreRead(gateway, afterPosition, needsBodies), StoreCrossCheck.this::openStore)
                    .processPages(
                            receipts -> verifier.verify(receipts, gateway),
                            isComplete -> recordResult(gateway, isComplete));
        }

        private void recordResult(String gateway, boolean isComplete) {
            results.put(gateway, isComplete);
            if (results.size() == gatewayCount) {
                onFinished.accept(results);
            }
        }
    }
}
