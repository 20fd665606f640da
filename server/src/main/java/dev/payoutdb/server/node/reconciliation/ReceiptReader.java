package dev.payoutdb.server.node.reconciliation;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.EvictingQueue;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.proto.ScanFingerprints;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.Recovery;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.BankState;
import dev.payoutdb.server.node.state.ReadAhead;
import dev.payoutdb.server.protocol.AdaptiveTimeout;
import dev.payoutdb.server.protocol.ReceiptPages;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads receipts through the gateways, page by page. */
final class ReceiptReader {
    private static final long PROBE_INTERVAL_MS = 500;
    private static final long PROBE_TIMEOUT_MS = 1_500;
    private static final long RETRY_DELAY_MS = 200;
    private static final int MAX_ATTEMPTS_PER_PAGE = 3;
    private static final int SLICE_RECEIPTS = 4_000;

    /** After this long without a failed read, a shard returns to the first gateway, which the other shards use. */
    private static final long GATEWAY_RESET_DELAY_MS = 2_000;

    /** A scan stays at a throttled gateway for this many further answers without a page. */
    private static final int MAX_THROTTLED_RETRIES = 12;

    private static final long PERIODIC_SCAN_DELAY_MS = 8_000;
    private static final long THROTTLED_GATEWAY_MS = 60_000;

    /** Exceeds the time within which a throttled gateway answers. */
    private static final long THROTTLED_SCAN_MS = 12_000;

    /** The unprocessed pages of a store, compressed. Reading ahead keeps the round trips from adding to the processing time. */
    private static final int MAX_QUEUED_STORE_BYTES = 8 << 20;

    private static final int MAX_UNCOMMITTED_STORE_PAGES = 4;
    /** Scans run beside payouts, whose acknowledgements wait for each slice. */
    private static final int SCAN_SLICE_RECEIPTS = 500;

    /** Passes over the receipts of a scan that can have no consequence. */
    interface ScanFilter {
        /** Returns whether the receipts that a page omits are all of that kind. */
        boolean confirmFingerprints(ScanFingerprints fingerprints);

        List<Receipt> selectUnconfirmed(List<Receipt> receipts);
    }

    private static final ScanFilter NO_FILTER = new ScanFilter() {
        @Override
        public boolean confirmFingerprints(ScanFingerprints fingerprints) {
            return false;
        }

        @Override
        public List<Receipt> selectUnconfirmed(List<Receipt> receipts) {
            return receipts;
        }
    };

    /** {@code receipts} parses the page once, on any thread. */
    private record QueuedPage(ReceiptPage page, Supplier<List<Receipt>> receipts) {
        void parseReceipts() {
            var _ = receipts.get();
        }
    }

    private final ShardContext context;
    private final AdaptiveTimeout providerTimeout = new AdaptiveTimeout(Recovery.PROVIDER_TIMEOUT_MS);
    private final Scope scope;
    private final CommitLog commitLog;
    private final Predicate<String> isPulling;
    private final Predicate<String> isSending;
    private int failureCount;

    /** The gateway whose last answer to a scan was throttled. Further scans go there too, so that they share its pages. */
    private @Nullable String throttledGateway;

    private long scanThrottledAtMs = ShardContext.NEVER_MS;
    private long lastFailureAtMs = ShardContext.NEVER_MS;

    /** The last record that the processing of receipts has appended. */
    private long appendedPosition;

    /** The value of {@link #appendedPosition} before each of the last pages. */
    private final Queue<Long> recentPagePositions = EvictingQueue.create(MAX_UNCOMMITTED_STORE_PAGES);

    ReceiptReader(
            ShardContext context,
            Scope scope,
            CommitLog commitLog,
            Predicate<String> isPulling,
            Predicate<String> isSending) {
        this.isSending = isSending;
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        this.isPulling = isPulling;
    }

    /** Hands the receipts of {@code page} to {@code onPage}, and runs {@code onDone} when there is room for more. */
    private void processPage(QueuedPage queued, ScanFilter filter, Consumer<List<Receipt>> onPage, Runnable onDone) {
        ReceiptPage page = queued.page();
        recentPagePositions.add(appendedPosition);
        // A scan runs beside payouts, so only its current page may be uncommitted.
        long previousPosition = page.getCompressedPages().isEmpty() ? appendedPosition : recentPagePositions.element();
        Runnable next = () -> commitLog.awaitApplied(previousPosition, onDone);
        context.environment()
                .loop()
                .executeBlocking(
                        queued::parseReceipts,
                        scope.guard(() ->
                                processSlices(queued.receipts().get(), page.hasLogCursor(), filter, 0, onPage, next)));
    }

    private void processSlices(
            List<Receipt> receipts,
            boolean isScan,
            ScanFilter filter,
            int startIndex,
            Consumer<List<Receipt>> onPage,
            Runnable onDone) {
        int endIndex = Math.min(receipts.size(), startIndex + (isScan ? SCAN_SLICE_RECEIPTS : SLICE_RECEIPTS));
        List<Receipt> slice = filter.selectUnconfirmed(receipts.subList(startIndex, endIndex));
        Runnable process = () -> {
            long endPosition = commitLog.getEndPosition();
            onPage.accept(slice);
            appendedPosition = commitLog.getEndPosition() > endPosition ? commitLog.getEndPosition() : appendedPosition;
            if (endIndex == receipts.size()) {
                onDone.run();
            } else {
                scope.schedule(0, () -> processSlices(receipts, isScan, filter, endIndex, onPage, onDone));
            }
        };
        List<String> keys = Lists.transform(slice, Receipt::getIdempotencyKey);
        ReadAhead.runWithRows(
                context.environment().loop(),
                context.getState(),
                isScan ? keys.stream().filter(this::isClaimShard).toList() : List.of(),
                keys,
                scope.guard(process));
    }

    private boolean isClaimShard(String key) {
        return context.getTopology().getShardMap().getClaimShard(key) == context.shard();
    }

    /** Begins to read the store of {@code gateway}. The pages wait, up to a limit, for {@link Transfer#processPages}. */
    Transfer openStore(String gateway, ReceiptRead read) {
        Transfer transfer = new Transfer(() -> gateway, NO_FILTER, (_, next) -> next.run());
        transfer.requestPage(read, 1);
        return transfer;
    }

    /** Reads from the provider in effect. {@code onFinished} learns whether every page was read. */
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
        scanProvider(provider, read, NO_FILTER, onPage, onPageEnd, onFinished);
    }

    /** As the other form. {@code onPage} gets only the receipts that {@code filter} does not confirm. */
    void scanProvider(
            String provider,
            ReceiptRead read,
            ScanFilter filter,
            Consumer<List<Receipt>> onPage,
            BiConsumer<ReceiptPage, Runnable> onPageEnd,
            Consumer<Boolean> onFinished) {
        UnprefixedLookup lookup = new UnprefixedLookup(context.getState(), read);
        ReceiptRead addressedRead = lookup.getBankRead().toBuilder()
                .addAllProviders(context.getState().getConfiguration().listSameBank(provider))
                .setBankIdentity(BankState.getIdentity(context.getState(), provider))
                .build();
        Transfer transfer = new Transfer(this::selectGateway, filter, onPageEnd);
        transfer.processPages(receipts -> onPage.accept(lookup.convertAnswer(receipts)), onFinished);
        transfer.acceptsFingerprints = read.getScan().getAcceptsFingerprints();
        // The submissions that have waited for a throttled scan need the quota next.
        long delayMs = scanThrottledAtMs + PERIODIC_SCAN_DELAY_MS - context.getMonotonicMs();
        if (read.getScan().getPeriodic() && delayMs > 0) {
            scope.schedule(delayMs, () -> transfer.requestPage(addressedRead, 1));
        } else {
            transfer.requestPage(addressedRead, 1);
        }
    }

    /** Returns whether a scan that sending waits for competes for the bank's quota, which other reads should then leave to it. */
    boolean isScanThrottled() {
        return context.getMonotonicMs() - scanThrottledAtMs < THROTTLED_SCAN_MS;
    }

    /** All shards choose the same gateway while it works, so that their scans share the provider's pages. */
    private String selectGateway() {
        List<String> gateways = context.getProcessNames(ProcessKind.GATEWAY);
        List<String> pulling = gateways.stream().filter(isPulling).toList();
        List<String> candidates = pulling.isEmpty() ? gateways : pulling;
        return candidates.get(failureCount % candidates.size());
    }

    /** The pages of one read. */
    final class Transfer {
        private final Supplier<String> gatewaySelector;
        private final ScanFilter filter;
        private final BiConsumer<ReceiptPage, Runnable> onPageEnd;
        private @Nullable Consumer<List<Receipt>> onPage;
        private Consumer<Boolean> onFinished = _ -> {};
        private long queuedBytes;
        private int throttledRetryCount;

        /** That of the first read. A page that is read again with its receipts does not change it. */
        private boolean acceptsFingerprints;

        /** The first is being processed. */
        private final Deque<QueuedPage> queuedPages = new ArrayDeque<>();

        /** The next request, or the end of the transfer, which waits for the queue. */
        private @Nullable Runnable deferredAction;

        private Transfer(
                Supplier<String> gatewaySelector, ScanFilter filter, BiConsumer<ReceiptPage, Runnable> onPageEnd) {
            this.filter = filter;
            this.gatewaySelector = gatewaySelector;
            this.onPageEnd = onPageEnd;
        }

        /** Hands the receipts to {@code onPage}. {@code onFinished} learns whether every page was read. */
        void processPages(Consumer<List<Receipt>> onPage, Consumer<Boolean> onFinished) {
            this.onPage = onPage;
            this.onFinished = onFinished;
            advanceQueue();
        }

        private void requestPage(ReceiptRead read, int attempt) {
            // Such a scan can end at a receipt of the gateway's own request, although other shards lengthen the log.
            boolean prefersSender = read.getScan().getScanId() != 0 && attempt == 1;
            String gateway = findThrottledGateway(read, attempt)
                    .or(() -> context.getProcessNames(ProcessKind.GATEWAY).stream()
                            .filter(name -> prefersSender && isSending.test(name))
                            .findFirst())
                    .orElseGet(gatewaySelector);
            boolean isKnownAlive = isPulling.test(gateway) || !read.getCursor().isEmpty();
            long timeoutMs = read.hasStoredAfterPosition() ? Recovery.STORE_TIMEOUT_MS : providerTimeout.getTimeoutMs();
            long sentAtMs = context.getMonotonicMs();
            Scope exchange = context.createScope();
            Runnable onFailed = scope.guard(() -> {
                exchange.close();
                retryPage(gateway, read, attempt);
            });
            exchange.request(
                    gateway,
                    context.createMessage().setReceiptRead(read),
                    isKnownAlive ? timeoutMs : Recovery.SILENT_GATEWAY_TIMEOUT_MS,
                    reply -> {
                        exchange.close();
                        throttledGateway = reply.getReceiptPage().getIsThrottled() ? gateway : throttledGateway;
                        scope.guard(() -> receivePage(read, reply.getReceiptPage(), attempt))
                                .run();
                    },
                    onFailed);
            if (!read.hasStoredAfterPosition()) {
                exchange.onClose(() -> providerTimeout.recordDuration(context.getMonotonicMs() - sentAtMs));
                scheduleProbe(exchange, gateway, onFailed);
            }
        }

        private Optional<String> findThrottledGateway(ReceiptRead read, int attempt) {
            return Optional.ofNullable(throttledGateway)
                    .filter(_ -> read.hasScan()
                            && attempt == 1
                            && context.getMonotonicMs() - scanThrottledAtMs < THROTTLED_GATEWAY_MS);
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
            scanThrottledAtMs = page.getIsThrottled() ? context.getMonotonicMs() : scanThrottledAtMs;
            throttledRetryCount = page.getFailed() ? throttledRetryCount + 1 : 0;
            if (page.getFailed() && page.getIsThrottled() && throttledRetryCount <= MAX_THROTTLED_RETRIES) {
                scope.schedule(RETRY_DELAY_MS, () -> requestPage(read, attempt));
                return;
            }
            if (page.getFailed()) {
                scope.schedule(RETRY_DELAY_MS, () -> retryPage(gatewaySelector.get(), read, attempt));
                return;
            }
            if (context.getMonotonicMs() - lastFailureAtMs >= GATEWAY_RESET_DELAY_MS) {
                failureCount = 0;
            }
            if (page.hasFingerprints() && !filter.confirmFingerprints(page.getFingerprints())) {
                requestPage(setAcceptsFingerprints(read, false), attempt);
                return;
            }
            queuedPages.addLast(new QueuedPage(page, Suppliers.memoize(() -> ReceiptPages.readReceipts(page))));
            queuedBytes += page.getSerializedSize();
            if (queuedPages.size() == 1) {
                processFirstPage();
            }
            boolean isStoreRead = read.hasStoredAfterPosition();
            if (page.getNextCursor().isEmpty()) {
                deferUntil(
                        this::isDrained,
                        () -> commitLog.awaitApplied(
                                isStoreRead ? appendedPosition : commitLog.getEndPosition(),
                                () -> onFinished.accept(true)));
            } else {
                deferUntil(
                        isStoreRead ? () -> queuedBytes < MAX_QUEUED_STORE_BYTES : this::isDrained,
                        () -> requestPage(
                                setAcceptsFingerprints(read, acceptsFingerprints).toBuilder()
                                        .setCursor(page.getNextCursor())
                                        .build(),
                                1));
            }
        }

        private static ReceiptRead setAcceptsFingerprints(ReceiptRead read, boolean accepts) {
            return read.getScan().getAcceptsFingerprints() == accepts
                    ? read
                    : read.toBuilder()
                            .setScan(read.getScan().toBuilder().setAcceptsFingerprints(accepts))
                            .build();
        }

        private boolean isDrained() {
            return onPage != null && queuedPages.isEmpty();
        }

        private void deferUntil(BooleanSupplier condition, Runnable action) {
            if (condition.getAsBoolean()) {
                deferredAction = null;
                action.run();
            } else {
                deferredAction = () -> deferUntil(condition, action);
            }
        }

        private void advanceQueue() {
            processFirstPage();
            if (deferredAction != null) {
                deferredAction.run();
            }
        }

        private void processFirstPage() {
            if (onPage == null || queuedPages.isEmpty()) {
                return;
            }
            QueuedPage first = queuedPages.getFirst();
            processPage(
                    first,
                    filter,
                    onPage,
                    () -> onPageEnd.accept(first.page(), () -> {
                        queuedBytes -= queuedPages.removeFirst().page().getSerializedSize();
                        advanceQueue();
                    }));
            if (queuedPages.size() > 1) {
                context.environment()
                        .loop()
                        .executeBlocking(requireNonNull(Iterables.get(queuedPages, 1))::parseReceipts, () -> {});
            }
        }

        private void retryPage(String gateway, ReceiptRead read, int attempt) {
            boolean isStoreRead = read.hasStoredAfterPosition();
            throttledGateway = read.hasScan() && !read.getScan().getPeriodic() ? null : throttledGateway;
            if (!isStoreRead) {
                failureCount++;
                lastFailureAtMs = context.getMonotonicMs();
            }
            if (attempt < MAX_ATTEMPTS_PER_PAGE && (!isStoreRead || isPulling.test(gateway))) {
                requestPage(read, attempt + 1);
            } else {
                deferUntil(this::isDrained, () -> onFinished.accept(false));
            }
        }
    }
}
