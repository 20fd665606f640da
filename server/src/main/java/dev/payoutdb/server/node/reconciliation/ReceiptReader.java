package dev.payoutdb.server.node.reconciliation;

import com.google.common.collect.Lists;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ReadAhead;
import dev.payoutdb.server.protocol.AdaptiveTimeout;
import dev.payoutdb.server.protocol.ReceiptPages;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Reads receipts through the gateways, page by page. */
final class ReceiptReader {
    /** For a gateway that is not pulling, and so is probably dead. */
    private static final long SILENT_GATEWAY_TIMEOUT_MS = 700;

    private static final long STORE_TIMEOUT_MS = 2_000;
    private static final long PROVIDER_TIMEOUT_MS = 15_000;
    private static final long PROBE_INTERVAL_MS = 500;
    private static final long PROBE_TIMEOUT_MS = 1_500;
    private static final long RETRY_DELAY_MS = 200;
    private static final int MAX_ATTEMPTS_PER_PAGE = 3;
    private static final int SLICE_RECEIPTS = 4_000;
    /** Scans run beside payouts, whose acknowledgements wait for each slice. */
    private static final int SCAN_SLICE_RECEIPTS = 500;

    private final ShardContext context;
    private final AdaptiveTimeout providerTimeout = new AdaptiveTimeout(PROVIDER_TIMEOUT_MS);
    private final Scope scope;
    private final CommitLog commitLog;
    private final Predicate<String> isPulling;
    private int failureCount;

    /** The last record that the processing of receipts has appended. */
    private long appendedPosition;

    ReceiptReader(ShardContext context, Scope scope, CommitLog commitLog, Predicate<String> isPulling) {
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        this.isPulling = isPulling;
    }

    /** Returns the read of a gateway's receipts for the batches after {@code afterPosition}. */
    static ReceiptRead createStoreRead(long afterPosition, boolean includeBodies) {
        return ReceiptRead.newBuilder()
                .setStoredAfterPosition(afterPosition)
                .setIncludeBodies(includeBodies)
                .build();
    }

    /** Runs {@code callback} once all that the receipts so far have proven is applied. */
    void awaitResults(Runnable callback) {
        commitLog.awaitApplied(appendedPosition, callback);
    }

    /** Hands the receipts of {@code pages} to {@code onPage}, and runs {@code onDone} when there is room for more. */
    void processPages(List<ReceiptPage> pages, Consumer<List<Receipt>> onPage, Runnable onDone) {
        if (pages.isEmpty()) {
            onDone.run();
            return;
        }
        long previousPosition = appendedPosition;
        List<Receipt> receipts = new ArrayList<>();
        Runnable parse = () -> receipts.addAll(ReceiptPages.readReceipts(pages.getFirst()));
        // One page may be uncommitted while the next is processed.
        Runnable next = () -> commitLog.awaitApplied(
                previousPosition, () -> processPages(pages.subList(1, pages.size()), onPage, onDone));
        context.environment()
                .loop()
                .executeBlocking(
                        parse,
                        scope.guard(
                                () -> processSlices(receipts, pages.getFirst().hasLogCursor(), 0, onPage, next)));
    }

    private void processSlices(
            List<Receipt> receipts, boolean isScan, int startIndex, Consumer<List<Receipt>> onPage, Runnable onDone) {
        int endIndex = Math.min(receipts.size(), startIndex + (isScan ? SCAN_SLICE_RECEIPTS : SLICE_RECEIPTS));
        List<Receipt> slice = receipts.subList(startIndex, endIndex);
        Runnable process = () -> {
            long endPosition = commitLog.getEndPosition();
            onPage.accept(slice);
            appendedPosition = commitLog.getEndPosition() > endPosition ? commitLog.getEndPosition() : appendedPosition;
            if (endIndex == receipts.size()) {
                onDone.run();
            } else {
                scope.schedule(0, () -> processSlices(receipts, isScan, endIndex, onPage, onDone));
            }
        };
        List<String> keys = Lists.transform(slice, Receipt::getIdempotencyKey);
        ReadAhead.runWithRows(
                context.environment().loop(),
                context.getState(),
                isScan ? keys : List.of(),
                keys,
                scope.guard(process));
    }

    /** Reads the store of {@code gateway}. {@code onFinished} learns whether it was read to its end. */
    void readStore(String gateway, ReceiptRead read, Consumer<List<Receipt>> onPage, Consumer<Boolean> onFinished) {
        new Transfer(() -> gateway, onPage, (_, next) -> next.run(), onFinished).requestPage(read, 1);
    }

    /** Reads from the provider in force. {@code onFinished} learns whether every page was read. */
    void readProvider(ReceiptRead read, Consumer<List<Receipt>> onPage, Consumer<Boolean> onFinished) {
        readProvider(context.getState().getConfiguration().getProvider(), read, onPage, onFinished);
    }

    /** Reads from the bank of {@code provider}, through any gateway that has it. No other bank answers in its place. */
    void readProvider(String provider, ReceiptRead read, Consumer<List<Receipt>> onPage, Consumer<Boolean> onFinished) {
        scanProvider(provider, read, onPage, (_, next) -> next.run(), onFinished);
    }

    /** As {@link #readProvider}. After each page's receipts, {@code onPageEnd} gets the page and the action that continues. */
    void scanProvider(
            String provider,
            ReceiptRead read,
            Consumer<List<Receipt>> onPage,
            BiConsumer<ReceiptPage, Runnable> onPageEnd,
            Consumer<Boolean> onFinished) {
        ReceiptRead addressedRead = read.toBuilder()
                .addAllProviders(context.getState().getConfiguration().listSameBank(provider))
                .build();
        new Transfer(this::selectGateway, onPage, onPageEnd, onFinished).requestPage(addressedRead, 1);
    }

    /** All shards choose the same gateway while it works, so that their scans share the provider's pages. */
    private String selectGateway() {
        List<String> gateways = context.getProcessNames(ProcessKind.GATEWAY);
        List<String> pulling = gateways.stream().filter(isPulling).toList();
        List<String> candidates = pulling.isEmpty() ? gateways : pulling;
        return candidates.get(failureCount % candidates.size());
    }

    private final class Transfer {
        private final Supplier<String> gatewaySelector;

        private final Consumer<List<Receipt>> onPage;
        private final BiConsumer<ReceiptPage, Runnable> onPageEnd;
        private final Consumer<Boolean> onFinished;

        Transfer(
                Supplier<String> gatewaySelector,
                Consumer<List<Receipt>> onPage,
                BiConsumer<ReceiptPage, Runnable> onPageEnd,
                Consumer<Boolean> onFinished) {
            this.onPageEnd = onPageEnd;
            this.gatewaySelector = gatewaySelector;

            this.onPage = onPage;
            this.onFinished = onFinished;
        }

        void requestPage(ReceiptRead read, int attempt) {
            String gateway = gatewaySelector.get();
            boolean isKnownAlive = isPulling.test(gateway) || !read.getCursor().isEmpty();
            long timeoutMs = read.hasStoredAfterPosition() ? STORE_TIMEOUT_MS : providerTimeout.getTimeoutMs();
            long sentAtMs = context.getMonotonicMs();
            Scope exchange = context.createScope();
            Runnable onFailed = scope.guard(() -> {
                exchange.close();
                retryPage(gateway, read, attempt);
            });
            exchange.request(
                    gateway,
                    context.createMessage().setReceiptRead(read),
                    isKnownAlive ? timeoutMs : SILENT_GATEWAY_TIMEOUT_MS,
                    reply -> {
                        exchange.close();
                        scope.guard(() -> receivePage(read, reply.getReceiptPage(), attempt))
                                .run();
                    },
                    onFailed);
            if (!read.hasStoredAfterPosition()) {
                exchange.onClose(() -> providerTimeout.recordDuration(context.getMonotonicMs() - sentAtMs));
                scheduleProbe(exchange, gateway, onFailed);
            }
        }

        /** Tells a silent gateway from a slow provider. A gateway answers a read without a source at once. */
        private void scheduleProbe(Scope exchange, String gateway, Runnable onSilent) {
            Runnable scheduleNext = () -> scheduleProbe(exchange, gateway, onSilent);
            exchange.schedule(
                    PROBE_INTERVAL_MS,
                    scope.guard(() -> exchange.request(
                            gateway,
                            context.createMessage().setReceiptRead(ReceiptRead.getDefaultInstance()),
                            PROBE_TIMEOUT_MS,
                            _ -> scheduleNext.run(),
                            () -> (isPulling.test(gateway) ? scheduleNext : onSilent).run())));
        }

        private void receivePage(ReceiptRead read, ReceiptPage page, int attempt) {
            if (page.getFailed()) {
                scope.schedule(RETRY_DELAY_MS, () -> retryPage(gatewaySelector.get(), read, attempt));
                return;
            }
            Runnable next = () -> {
                if (page.getNextCursor().isEmpty()) {
                    commitLog.awaitApplied(
                            read.hasStoredAfterPosition() ? appendedPosition : commitLog.getEndPosition(),
                            () -> onFinished.accept(true));
                } else {
                    requestPage(read.toBuilder().setCursor(page.getNextCursor()).build(), 1);
                }
            };
            processPages(List.of(page), onPage, () -> onPageEnd.accept(page, next));
        }

        private void retryPage(String gateway, ReceiptRead read, int attempt) {
            boolean isStoreRead = read.hasStoredAfterPosition();
            failureCount += isStoreRead ? 0 : 1;
            if (attempt < MAX_ATTEMPTS_PER_PAGE && (!isStoreRead || isPulling.test(gateway))) {
                requestPage(read, attempt + 1);
            } else {
                onFinished.accept(false);
            }
        }
    }
}
