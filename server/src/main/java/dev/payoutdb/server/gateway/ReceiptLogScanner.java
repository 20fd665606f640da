package dev.payoutdb.server.gateway;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.OriginTag;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptLogCursor;
import dev.payoutdb.core.proto.ReceiptMark;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.proto.ScanFingerprints;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import dev.payoutdb.server.protocol.ReceiptPages;
import java.io.ByteArrayOutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves scans of the provider's receipt log, so that shards that scan at about the same time share each page.
 *
 * <p>It fetches the earliest page that a scan needs, and caches the last few. The next fetch overlaps the page's proof, and even
 * its request if an earlier scan has shown where the page ends, or {@link LogReadAhead} can guess it. A scan that is ahead waits for those behind it, so that they merge. The end of a scan tells when the next round of periodic scans begins, so
 * that all shards start theirs together.
 *
 * <p>The last page serves only periodic reads, and those that arrived before it was requested. So the end of any other
 * scan proves that the log had no more receipts when its last read arrived. Once a shard has proven the log's order, a
 * scan with an ID also ends at the receipt of a request that was sent after its first read, because other shards can
 * lengthen the log faster than it is read.
 */
final class ReceiptLogScanner {
    private static final Logger LOG = LoggerFactory.getLogger(ReceiptLogScanner.class);
    private static final int CACHED_PAGE_COUNT = 16;

    /** No page is fetched further than this ahead of the slowest scan. */
    private static final int MAX_FETCH_COUNT = CACHED_PAGE_COUNT / 2;

    /** Covers three lag bounds of 5 minutes at 120,000 receipts a second. */
    private static final int MAX_KNOWN_PAGE_ENDS = 12_000;
    /** A scan without a read for this long delays no other, and pages unused for this long are dropped. */
    private static final long IDLE_TIMEOUT_MS = 2_000;
    /** The longest wait of one read for the scans behind it. */
    private static final long MAX_YIELD_MS = 1_000;

    /** With a scarce quota, an awaited read is answered within this time, which is below the primary's timeout. */
    private static final long THROTTLED_READ_TIMEOUT_MS = 10_000;

    private static final long MIN_RESTART_INTERVAL_MS = 2_000;

    private static final int MAX_WAITING_READS = 1_024;

    /** {@code sequence} counts the reads in the order of their arrival. No page that was requested before the read {@code minSequence} serves it. */
    private record WaitingRead(
            int shard,
            ReceiptRead read,
            ReceiptLogCursor cursor,
            Consumer<ReceiptPage> onPage,
            long sequence,
            long minSequence,
            long arrivedAtMs) {
        /** Sending waits for every scan that is not periodic. */
        boolean isAwaited() {
            return !read.getScan().getPeriodic();
        }
    }

    private record Progress(long offset, long updatedAtMs) {}

    /** {@code endReceipt} follows every receipt that the log had at {@code startedAtMs}. */
    private record IdentifiedScan(long scanId, long firstSequence, long startedAtMs, Optional<Receipt> endReceipt) {}

    /** A page that was requested after the arrival of the read {@code readSequence}. */
    private record CachedPage(ReceiptLogPage page, long readSequence, long requestedAtMs, long receivedAtMs) {}

    /** A page from its request until it is cached. */
    private static final class Fetch {
        final ReceiptLogCursor cursor;
        final long readSequence;
        final long requestedAtMs;

        @Nullable
        ReceiptLogPage page;

        boolean isProven;

        /** Where the page is expected to end, if the next one may be requested before it arrives. */
        @Nullable
        ReceiptLogCursor predictedEnd;

        Fetch(ReceiptLogCursor cursor, long readSequence, long requestedAtMs) {
            this.cursor = cursor;
            this.readSequence = readSequence;
            this.requestedAtMs = requestedAtMs;
        }

        boolean continuesScan(ReceiptLogCursor scanCursor) {
            return page == null
                    ? cursor.equals(scanCursor)
                    : page.findStartIndex(scanCursor).isPresent();
        }
    }

    private final Environment environment;
    private final ProvenBankProvider provider;
    private final RequestLimiter limiter;
    private final BatchSender sender;
    private final LogReadAhead readAhead;
    private final Map<Integer, IdentifiedScan> scansByShard = new TreeMap<>();
    private final Map<Integer, Long> restartTimesMsByShard = new TreeMap<>();
    private final Set<Integer> shardsWithProvenOrder = new TreeSet<>();
    private final List<WaitingRead> waitingReads = new ArrayList<>();
    /** Newest first. */
    private final Deque<CachedPage> cachedPages = new ArrayDeque<>();

    private final Map<Integer, Progress> progressByShard = new TreeMap<>();
    /** The page after the one last served, fetched while that reply and the next read travel. */
    private @Nullable ReceiptLogCursor prefetchCursor;

    private long readCount;
    private long lastServedAtMs;

    /** Oldest first. Each cursor may have come from the previous page, so a page counts only after those before it. */
    private final List<Fetch> fetches = new ArrayList<>();

    /** The ends of the full pages that were read, by the provider's cursor of their start. They are only predictions. */
    private final SequencedMap<String, ReceiptLogCursor> knownPageEnds = new LinkedHashMap<>();

    ReceiptLogScanner(
            Environment environment, ProvenBankProvider provider, RequestLimiter limiter, BatchSender sender) {
        this.sender = sender;
        readAhead = new LogReadAhead(provider, limiter, sender.getMarks());
        this.environment = environment;
        this.provider = provider;
        this.limiter = limiter;
    }

    void enqueue(int shard, ReceiptRead read, long nowMs, Consumer<ReceiptPage> onPage) {
        readCount++;
        recordScan(shard, read.getScan().getScanId(), nowMs);
        IdentifiedScan scan = read.getScan().getScanId() == 0 ? null : scansByShard.get(shard);
        ReceiptLogCursor cursor = Protos.parse(ReceiptLogCursor.parser(), read.getCursor());
        WaitingRead waiting =
                new WaitingRead(shard, read, cursor, onPage, readCount, scan == null ? 0 : scan.firstSequence(), nowMs);
        if (findPage(waiting, cursor).isPresent()) {
            servePages(waiting);
        } else if (waitingReads.size() >= MAX_WAITING_READS) {
            onPage.accept(ReceiptLookupQueue.FAILED_PAGE);
        } else {
            progressByShard.put(shard, new Progress(cursor.getOffset(), nowMs));
            waitingReads.add(waiting);
        }
    }

    void recordOrderProof(int shard, boolean isProven) {
        if (isProven) {
            shardsWithProvenOrder.add(shard);
        } else {
            shardsWithProvenOrder.remove(shard);
        }
    }

    private void recordScan(int shard, long scanId, long nowMs) {
        IdentifiedScan scan = scansByShard.get(shard);
        if (scan != null && scan.scanId() == scanId) {
            scansByShard.put(
                    shard,
                    new IdentifiedScan(
                            scanId,
                            scan.firstSequence(),
                            scan.startedAtMs(),
                            scan.endReceipt().or(() -> sender.findReceiptSentAfter(scan.startedAtMs()))));
        } else if (scanId != 0) {
            scansByShard.put(shard, new IdentifiedScan(scanId, readCount, nowMs, Optional.empty()));
        }
    }

    private boolean hasEndReceipt(ReceiptLogPage page, WaitingRead waiting) {
        IdentifiedScan scan = scansByShard.get(waiting.shard());
        return scan != null
                && !shardsWithProvenOrder.isEmpty()
                && scan.scanId() == waiting.read().getScan().getScanId()
                && scan.endReceipt().filter(page::containsReceipt).isPresent();
    }

    void checkTimeouts(long nowMs) {
        readAhead.checkTimeouts(nowMs);
        continueFromReadAhead(nowMs);
        failReads(read -> isThrottled(read)
                ? nowMs - read.arrivedAtMs() >= THROTTLED_READ_TIMEOUT_MS
                : fetches.isEmpty() && nowMs - read.arrivedAtMs() >= ReceiptLookupQueue.QUEUE_TIMEOUT_MS);
        progressByShard.values().removeIf(progress -> nowMs - progress.updatedAtMs() >= IDLE_TIMEOUT_MS);
        if (progressByShard.isEmpty() && !hasThrottledRead() && nowMs - lastServedAtMs >= IDLE_TIMEOUT_MS) {
            cachedPages.clear();
            prefetchCursor = null;
        }
    }

    private boolean isThrottled(WaitingRead waiting) {
        return waiting.isAwaited() && limiter.isQuotaScarce();
    }

    /** Returns whether a read that sending waits for competes for a scarce quota. */
    boolean hasThrottledRead() {
        return limiter.isQuotaScarce() && waitingReads.stream().anyMatch(WaitingRead::isAwaited);
    }

    boolean isIdle() {
        return waitingReads.isEmpty() && prefetchCursor == null && readAhead.isIdle();
    }

    /** Returns whether {@link #sendRequest} has something to send. */
    boolean hasRequest(long nowMs) {
        return findNextRequest(nowMs).isPresent() || findNextMark(nowMs).isPresent();
    }

    /** Reads one page. The caller has checked the permit, and {@link #hasRequest}. */
    void sendRequest(long nowMs) {
        environment.metrics().counter("payoutdb.gateway.scan.pages").increment();
        findNextRequest(nowMs)
                .ifPresentOrElse(
                        this::fetchPage,
                        () -> readAhead.sendRequest(findNextMark(nowMs).orElseThrow(), readCount, nowMs));
    }

    private Optional<ReceiptLogCursor> findNextRequest(long nowMs) {
        return findNextFetch(nowMs).filter(cursor -> !readAhead.mayContinue(cursor));
    }

    private Optional<ReceiptMark> findNextMark(long nowMs) {
        return limiter.isLogPaused() || hasThrottledRead() ? Optional.empty() : readAhead.findNextMark(nowMs);
    }

    private void continueFromReadAhead(long nowMs) {
        if (readAhead.isIdle()) {
            return;
        }
        findNextFetch(nowMs)
                .ifPresent(cursor -> readAhead.takeContinuation(cursor, nowMs).ifPresent(continuation -> {
                    LogReadAhead.Read read = continuation.read();
                    Fetch fetch = addFetch(cursor, read.readSequence, read.requestedAtMs);
                    routePage(fetch, continuation.page(), true);
                    read.awaitProof(result -> handleResult(fetch, result));
                }));
    }

    /** Returns the cursor to fetch at now, if any. */
    private Optional<ReceiptLogCursor> findNextFetch(long nowMs) {
        if (!mayFetch() || limiter.isLogPaused() || (waitingReads.isEmpty() && prefetchCursor == null)) {
            return Optional.empty();
        }
        if (hasThrottledRead()) {
            return findThrottledFetch();
        }
        long slowestOffset = progressByShard.values().stream()
                .mapToLong(Progress::offset)
                .min()
                .orElse(0);
        long pageReceiptCount = cachedPages.stream()
                .mapToLong(cached -> cached.page().getReceiptCount())
                .max()
                .orElse(0);
        long maxOffset = slowestOffset + pageReceiptCount * MAX_FETCH_COUNT;
        Optional<ReceiptLogCursor> overdue = waitingReads.stream()
                .filter(read -> nowMs - read.arrivedAtMs() >= MAX_YIELD_MS)
                .map(WaitingRead::cursor)
                .filter(this::needsFetch)
                .findFirst();
        return overdue.or(
                () -> Stream.concat(waitingReads.stream().map(WaitingRead::cursor), Stream.ofNullable(prefetchCursor))
                        .filter(cursor -> cursor.getOffset() <= maxOffset && needsFetch(cursor))
                        .min(Comparator.comparingLong(ReceiptLogCursor::getOffset)));
    }

    /** Serves only the awaited scan that is furthest behind, so that the others merge with it, and each page is read once. */
    private Optional<ReceiptLogCursor> findThrottledFetch() {
        ReceiptLogCursor cursor = waitingReads.stream()
                .filter(WaitingRead::isAwaited)
                .map(WaitingRead::cursor)
                .min(Comparator.comparingLong(ReceiptLogCursor::getOffset))
                .orElseThrow();
        for (Fetch fetch : fetches) {
            if (fetch.continuesScan(cursor)) {
                if (fetch.page == null || fetch.page.isLast()) {
                    return Optional.empty();
                }
                cursor = fetch.page.getEnd();
            }
        }
        long offset = cursor.getOffset();
        // A scan that was just served returns with its next read, and must not be overtaken meanwhile.
        boolean awaitsSlowerScan = progressByShard.entrySet().stream()
                .anyMatch(entry -> entry.getValue().offset() < offset
                        && waitingReads.stream().noneMatch(read -> read.shard() == entry.getKey()));
        return awaitsSlowerScan && fetches.isEmpty()
                ? Optional.empty()
                : Optional.of(cursor).filter(this::needsFetch);
    }

    private boolean mayFetch() {
        return fetches.isEmpty()
                || (fetches.size() < MAX_FETCH_COUNT
                        && (fetches.getLast().page != null || fetches.getLast().predictedEnd != null));
    }

    private boolean needsFetch(ReceiptLogCursor cursor) {
        return fetches.stream().noneMatch(fetch -> fetch.continuesScan(cursor));
    }

    private Fetch addFetch(ReceiptLogCursor cursor, long readSequence, long requestedAtMs) {
        prefetchCursor = cursor.equals(prefetchCursor) ? null : prefetchCursor;
        fetches.add(new Fetch(cursor, readSequence, requestedAtMs));
        return fetches.getLast();
    }

    private void fetchPage(ReceiptLogCursor cursor) {
        Fetch fetch = addFetch(cursor, readCount, environment.loop().monotonicMillis());
        fetch.predictedEnd = knownPageEnds.get(cursor.getProviderCursor());
        prefetchCursor = fetch.predictedEnd == null ? prefetchCursor : fetch.predictedEnd;
        limiter.takePermit();
        provider.readReceiptLog(cursor.getProviderCursor(), page -> routePage(fetch, page, false), result -> {
            limiter.recordLogResult(result, waitingReads.stream().anyMatch(WaitingRead::isAwaited));
            handleResult(fetch, result);
        });
    }

    private void handleResult(Fetch fetch, ReadResult result) {
        ReceiptLogCursor cursor = fetch.cursor;
        if (!fetches.contains(fetch)) {
            return;
        }
        switch (result) {
            case ReadResult.Page _ -> {
                fetch.isProven = true;
                cacheProvenPages();
            }
            case ReadResult.Throttled _ -> cancelFetches(fetch);
            case ReadResult.Failed(String reason) -> {
                cancelFetches(fetch);
                LOG.warn("A read of the provider's receipt log failed: {}", reason);
                Predicate<WaitingRead> isAffected = read -> read.sequence() <= fetch.readSequence
                        && read.cursor().getProviderCursor().equals(cursor.getProviderCursor());
                if (result.equals(ReadResult.Failed.CURSOR_REJECTED)
                        && !cursor.getProviderCursor().isEmpty()) {
                    removeReads(isAffected).forEach(this::restartScan);
                } else {
                    failReads(isAffected);
                }
            }
        }
    }

    /** Discards {@code failed}, and everything that may have its cursor from that page. */
    private void cancelFetches(Fetch failed) {
        readAhead.stop();
        fetches.subList(fetches.indexOf(failed), fetches.size()).clear();
        prefetchCursor = failed.page == null && failed.predictedEnd == null ? prefetchCursor : null;
    }

    private void routePage(Fetch fetch, ReadResult.Page unproven, boolean isPartial) {
        long latencyMs = environment.loop().monotonicMillis() - fetch.requestedAtMs;
        ShardMap shardMap = environment.getTopology().getShardMap();
        String clusterId = environment.getTopology().getClusterId();
        boolean echoesOrigins = provider.echoesOrigins();
        boolean isLast = unproven.nextCursor().isEmpty();
        List<ReceiptLogPage> routed = new ArrayList<>(1);
        environment
                .loop()
                .executeBlocking(
                        () -> routed.add(new ReceiptLogPage(
                                shardMap,
                                fetch.cursor,
                                echoesOrigins
                                        ? markForeignReceipts(unproven.receipts(), clusterId)
                                        : unproven.receipts(),
                                isLast ? fetch.cursor.getProviderCursor() : unproven.nextCursor(),
                                isLast,
                                isPartial)),
                        () -> {
                            ReceiptLogPage page = routed.getFirst();
                            fetch.page = page;
                            if (!fetches.contains(fetch)) {
                                return;
                            }
                            if (fetch.predictedEnd != null
                                    && (page.isLast() || !fetch.predictedEnd.equals(page.getEnd()))) {
                                // The later fetches have cursors and offsets that no scan reaches now.
                                fetches.subList(fetches.indexOf(fetch) + 1, fetches.size())
                                        .clear();
                                prefetchCursor = null;
                                knownPageEnds.clear();
                            }
                            if (!page.isLast()
                                    && !(fetch.isProven && fetches.size() == 1)
                                    && needsFetch(page.getEnd())) {
                                prefetchCursor = page.getEnd();
                            }
                            advanceReadAhead(page, unproven.receipts(), latencyMs);
                            cacheProvenPages();
                            continueFromReadAhead(environment.loop().monotonicMillis());
                        });
    }

    private void advanceReadAhead(ReceiptLogPage page, List<Receipt> receipts, long latencyMs) {
        long nowMs = environment.loop().monotonicMillis();
        if (page.isPartial()) {
            readAhead.recordContinuedPage(receipts, page.getEnd(), nowMs);
        } else if (page.isLast() || knownPageEnds.containsKey(page.getEnd().getProviderCursor())) {
            readAhead.stop();
        } else {
            readAhead.recordRequestedPage(receipts, page.getEnd(), latencyMs, nowMs);
        }
    }

    private void cacheProvenPages() {
        while (!fetches.isEmpty() && fetches.getFirst().isProven && fetches.getFirst().page != null) {
            Fetch fetch = fetches.removeFirst();
            ReceiptLogPage page = requireNonNull(fetch.page);
            if (!page.isLast() && !page.isPartial()) {
                knownPageEnds.putLast(fetch.cursor.getProviderCursor(), page.getEnd());
            }
            if (knownPageEnds.size() > MAX_KNOWN_PAGE_ENDS) {
                knownPageEnds.pollFirstEntry();
            }
            completeFetch(page, fetch.readSequence, fetch.requestedAtMs);
        }
    }

    private static List<Receipt> markForeignReceipts(List<Receipt> receipts, String clusterId) {
        return receipts.stream()
                .map(receipt -> receipt.getInvalidReason().isEmpty()
                                && !receipt.hasChangeNotice()
                                && OriginTag.excludesCluster(receipt.getOrigin(), clusterId)
                        ? receipt.toBuilder().setIsForeign(true).build()
                        : receipt)
                .toList();
    }

    /** A provider that rejects every cursor would otherwise have its first page read without pause, and report nothing. */
    private void restartScan(WaitingRead waiting) {
        long nowMs = environment.loop().monotonicMillis();
        Long restartedAtMs = restartTimesMsByShard.get(waiting.shard());
        if (restartedAtMs != null && nowMs - restartedAtMs < MIN_RESTART_INTERVAL_MS) {
            waiting.onPage().accept(ReceiptLookupQueue.FAILED_PAGE);
            return;
        }
        restartTimesMsByShard.put(waiting.shard(), nowMs);
        enqueue(
                waiting.shard(),
                // A repetition of the read would be rejected again.
                waiting.read().toBuilder()
                        .clearCursor()
                        .setScan(waiting.read().getScan().toBuilder().clearAcceptsFingerprints())
                        .build(),
                nowMs,
                page -> waiting.onPage()
                        .accept(page.toBuilder().setRestarted(true).build()));
    }

    private void completeFetch(ReceiptLogPage page, long readSequence, long requestedAtMs) {
        cachedPages.addFirst(new CachedPage(
                page, readSequence, requestedAtMs, environment.loop().monotonicMillis()));
        if (cachedPages.size() > CACHED_PAGE_COUNT) {
            cachedPages.removeLast();
        }
        if (prefetchCursor != null && page.findStartIndex(prefetchCursor).isPresent()) {
            prefetchCursor = null;
        }
        removeReads(read -> findPage(read, read.cursor()).isPresent()).forEach(this::servePages);
    }

    private Optional<ReceiptLogPage> findPage(WaitingRead waiting, ReceiptLogCursor cursor) {
        return cachedPages.stream()
                .filter(cached -> isFresh(cached, waiting))
                .filter(cached -> !cached.page().isLast() || mayEndScan(cached, waiting))
                .map(CachedPage::page)
                .filter(page -> page.findStartIndex(cursor).isPresent())
                .findFirst();
    }

    /** A receipt can appear before visible ones, so any page can become incomplete, not only the last. */
    private static boolean isFresh(CachedPage cached, WaitingRead waiting) {
        return cached.readSequence() >= waiting.minSequence()
                && waiting.arrivedAtMs() - cached.requestedAtMs() < ReceiptPages.MAX_CACHED_AGE_MS;
    }

    private boolean mayEndScan(CachedPage lastPage, WaitingRead waiting) {
        long maxAgeMs = Math.min(IDLE_TIMEOUT_MS, environment.getSetting(Setting.RECEIPT_LOG_INTERVAL_MS) / 2);
        return waiting.sequence() <= lastPage.readSequence()
                || (waiting.read().getScan().getPeriodic()
                        && waiting.arrivedAtMs() - lastPage.receivedAtMs() < maxAgeMs);
    }

    /** Answers with the cached pages that continue the scan, up to the page size. */
    private void servePages(WaitingRead waiting) {
        lastServedAtMs = environment.loop().monotonicMillis();
        ReceiptPage.Builder reply = ReceiptPage.newBuilder()
                .setIsThrottled(isThrottled(waiting))
                .setEchoesOrigins(provider.echoesOrigins())
                .setHasChangingEntries(
                        provider.getCapabilities().receiptList() == BankCapabilities.ReceiptList.CHANGING);
        ByteArrayOutputStream receipts = new ByteArrayOutputStream();
        ScanFingerprints.Builder fingerprints = ScanFingerprints.newBuilder();
        long maxBytes = environment.getSetting(Setting.PAGE_BYTES);
        ReceiptLogCursor cursor = waiting.cursor();
        Optional<ReceiptLogPage> nextPage = findPage(waiting, cursor);
        reply.setHasMovedEntries(nextPage.orElseThrow().hasMovedEntries(cursor));
        boolean isEnd = false;
        boolean isLastPage = false;
        // The count ends the loop if a provider's cursors form a cycle.
        for (int count = 0; count < CACHED_PAGE_COUNT && nextPage.isPresent() && receipts.size() < maxBytes; count++) {
            ReceiptLogPage page = nextPage.orElseThrow();
            receipts.writeBytes(page.encodeReceipts(
                    page.findStartIndex(cursor).orElseThrow(), waiting.shard(), waiting.read(), fingerprints));
            cursor = page.getEnd();
            reply.setKeylessCount(page.getKeylessCount())
                    .setKeylessEndOffset(Math.max(reply.getKeylessEndOffset(), page.getKeylessEndOffset()));
            isLastPage = page.isLast();
            isEnd = isLastPage || hasEndReceipt(page, waiting);
            nextPage = isEnd ? Optional.empty() : findPage(waiting, cursor);
        }
        if (fingerprints.getPaymentsCount() > 0 || fingerprints.getClaimsCount() > 0) {
            reply.setFingerprints(fingerprints);
        }
        if (isEnd) {
            long intervalMs = environment.getSetting(Setting.RECEIPT_LOG_INTERVAL_MS);
            reply.setNextRoundDelayMs(!isLastPage ? 0 : intervalMs - Math.floorMod(lastServedAtMs, intervalMs));
            progressByShard.remove(waiting.shard());
        } else {
            reply.setNextCursor(cursor.toByteString());
            progressByShard.put(waiting.shard(), new Progress(cursor.getOffset(), lastServedAtMs));
            prefetchCursor = nextPage.isEmpty() && needsFetch(cursor) ? cursor : prefetchCursor;
        }
        waiting.onPage()
                .accept(reply.setCompressedPages(ReceiptPages.compress(receipts.toByteArray()))
                        .setLogCursor(cursor)
                        .build());
    }

    private void failReads(Predicate<WaitingRead> condition) {
        removeReads(condition)
                .forEach(read -> read.onPage()
                        .accept(ReceiptLookupQueue.FAILED_PAGE.toBuilder()
                                .setIsThrottled(isThrottled(read))
                                .build()));
    }

    private List<WaitingRead> removeReads(Predicate<WaitingRead> condition) {
        if (waitingReads.isEmpty()) {
            return List.of();
        }
        List<WaitingRead> removed = waitingReads.stream().filter(condition).toList();
        waitingReads.removeIf(condition);
        return removed;
    }
}
