package dev.payoutdb.server.gateway;

import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptLogCursor;
import dev.payoutdb.core.proto.ReceiptMark;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import dev.payoutdb.server.protocol.ReceiptPages;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the bank's log ahead of a scan, while the log grows faster than one page in two round trips. Only a page names the next
 * cursor, so each of these reads begins at one of the {@link ReceiptMarks}, a little before the previous page is expected to end.
 *
 * <p>A read counts only if it repeats the last entries of the page before it. Its remaining entries are then what a read at that
 * page's cursor would have returned. So a wrong mark costs a request, and skips no entry. See journal/log-read-ahead.md.
 */
final class LogReadAhead {
    /** The entries that two pages must have in common. A bank may repeat a single ID. */
    static final int OVERLAP_ENTRY_COUNT = 16;

    private static final int MAX_READ_COUNT = 8;
    /** Two reads begin this fraction of a page apart. */
    private static final double STRIDE_FRACTION = 0.8;

    private static final int MIN_MARKS_PER_PAGE = 4;
    private static final long MAX_AGE_MS = ReceiptPages.MAX_CACHED_AGE_MS / 2;
    /** An adapter need not be able to begin at a receipt. It then gets no further read for {@link #PAUSE_MS}. */
    private static final int MAX_CONSECUTIVE_MISSES = 2 * MAX_READ_COUNT;

    private static final long PAUSE_MS = 60_000;

    /** A read that was sent after the arrival of the scanner's read {@code readSequence}. */
    static final class Read {
        final ReceiptMark mark;
        final long readSequence;
        final long requestedAtMs;

        private ReadResult.@Nullable Page page;
        private @Nullable ReadResult provenResult;
        private Consumer<ReadResult> onProvenResult = _ -> {};

        private Read(ReceiptMark mark, long readSequence, long requestedAtMs) {
            this.mark = mark;
            this.readSequence = readSequence;
            this.requestedAtMs = requestedAtMs;
        }

        /** Passes the result of the read's proof to {@code onResult}, at once if it is known. */
        void awaitProof(Consumer<ReadResult> onResult) {
            onProvenResult = onResult;
            if (provenResult != null) {
                onResult.accept(provenResult);
            }
        }
    }

    /** {@code page} has the entries of {@code read} that follow the scan's cursor. */
    record Continuation(Read read, ReadResult.Page page) {}

    /** The page that the scanner has read last. */
    private record Head(ReceiptLogCursor end, List<Receipt> lastEntries, ReceiptMark lastMark, long readAtMs) {}

    private final ProvenBankProvider provider;
    private final RequestLimiter limiter;
    private final ReceiptMarks marks;
    /** In the order of their marks. */
    private final Deque<Read> reads = new ArrayDeque<>();

    private @Nullable Head head;
    /** Where the next read's stride begins. It is null while reading ahead would gain nothing. */
    private @Nullable ReceiptMark lastRequestedMark;

    private int marksPerPage;
    private int consecutiveMissCount;
    private long pausedUntilMs = Long.MIN_VALUE;

    LogReadAhead(ProvenBankProvider provider, RequestLimiter limiter, ReceiptMarks marks) {
        this.provider = provider;
        this.limiter = limiter;
        this.marks = marks;
    }

    /** Follows a page that the scanner has read at a cursor in {@code latencyMs}, and decides from it whether to read ahead. */
    void recordRequestedPage(List<Receipt> receipts, ReceiptLogCursor end, long latencyMs, long nowMs) {
        List<ReceiptMark> pageMarks = marks.findMarks(receipts);
        if (pageMarks.size() < MIN_MARKS_PER_PAGE
                || pageMarks.getLast().getSentAtMs() - pageMarks.getFirst().getSentAtMs() > 2 * latencyMs) {
            stop();
            return;
        }
        marksPerPage = pageMarks.size();
        ReceiptMark lastMark = pageMarks.getLast();
        if (head != null
                && ReceiptMarks.ORDER.compare(lastMark, head.lastMark()) < 0
                && end.getOffset() <= head.end().getOffset()) {
            // A scan that is further behind goes first.
            stop();
        }
        moveHead(receipts, end, lastMark, nowMs);
    }

    /** Follows the page of a {@link Continuation}. */
    void recordContinuedPage(List<Receipt> receipts, ReceiptLogCursor end, long nowMs) {
        List<ReceiptMark> pageMarks = marks.findMarks(receipts);
        if (head != null) {
            moveHead(receipts, end, pageMarks.isEmpty() ? head.lastMark() : pageMarks.getLast(), nowMs);
        }
    }

    private void moveHead(List<Receipt> receipts, ReceiptLogCursor end, ReceiptMark lastMark, long nowMs) {
        head = new Head(
                end,
                List.copyOf(receipts.subList(Math.max(0, receipts.size() - OVERLAP_ENTRY_COUNT), receipts.size())),
                lastMark,
                nowMs);
        if (reads.isEmpty()) {
            // The scanner reads the next page itself.
            lastRequestedMark = lastMark;
        }
    }

    /** Discards all reads, until the scanner's next page. */
    void stop() {
        reads.clear();
        head = null;
        lastRequestedMark = null;
    }

    void checkTimeouts(long nowMs) {
        if (head != null
                && nowMs - Math.min(head.readAtMs(), reads.isEmpty() ? nowMs : reads.getFirst().requestedAtMs)
                        > MAX_AGE_MS) {
            stop();
        }
    }

    boolean isIdle() {
        return head == null;
    }

    /** Returns the mark at which a further read should begin now. A whole page of marks follows it, so that its page is full. */
    Optional<ReceiptMark> findNextMark(long nowMs) {
        if (lastRequestedMark == null
                || nowMs < pausedUntilMs
                || reads.size() >= MAX_READ_COUNT
                || reads.stream()
                        .anyMatch(read ->
                                read.page != null && read.page.nextCursor().isEmpty())) {
            return Optional.empty();
        }
        int stride = (int) (marksPerPage * STRIDE_FRACTION);
        List<ReceiptMark> following = marks.listMarksAfter(lastRequestedMark, stride + marksPerPage + 1);
        return following.size() > stride + marksPerPage ? Optional.of(following.get(stride - 1)) : Optional.empty();
    }

    /** Reads the page after {@code mark}. The caller has checked the permit. */
    void sendRequest(ReceiptMark mark, long readSequence, long nowMs) {
        Read read = new Read(mark, readSequence, nowMs);
        reads.addLast(read);
        lastRequestedMark = mark;
        limiter.takePermit();
        provider.readReceiptLogAfter(mark.getReceiptId(), page -> read.page = page, result -> {
            limiter.recordLogResult(result, false);
            if (!(result instanceof ReadResult.Page)) {
                reads.remove(read);
            }
            if (result instanceof ReadResult.Failed) {
                pausedUntilMs = nowMs + PAUSE_MS;
            }
            read.provenResult = result;
            read.onProvenResult.accept(result);
        });
    }

    /** Returns whether a read that has not ended or is not examined yet may continue a scan at {@code cursor}. */
    boolean mayContinue(ReceiptLogCursor cursor) {
        return head != null
                && head.end().equals(cursor)
                && !reads.isEmpty()
                && ReceiptMarks.ORDER.compare(reads.getFirst().mark, head.lastMark()) <= 0;
    }

    /** Removes the first read that continues a scan at {@code cursor}, and the reads before it that do not. */
    Optional<Continuation> takeContinuation(ReceiptLogCursor cursor, long nowMs) {
        while (head != null && head.end().equals(cursor) && !reads.isEmpty()) {
            Read read = reads.getFirst();
            ReadResult.Page page = read.page;
            if (page == null) {
                break;
            }
            int startIndex = findIndexAfter(page.receipts(), head.lastEntries());
            // The log's last page is left to the scanner, whose scans it may have to end.
            if (startIndex > 0
                    && startIndex < page.receipts().size()
                    && !page.nextCursor().isEmpty()) {
                reads.removeFirst();
                consecutiveMissCount = 0;
                read.page = null;
                return Optional.of(new Continuation(
                        read,
                        new ReadResult.Page(
                                page.receipts()
                                        .subList(startIndex, page.receipts().size()),
                                page.nextCursor())));
            }
            if (!mayContinue(cursor)) {
                break;
            }
            reads.removeFirst();
            if (++consecutiveMissCount >= MAX_CONSECUTIVE_MISSES) {
                pausedUntilMs = nowMs + PAUSE_MS;
            }
        }
        return Optional.empty();
    }

    /** Returns the index after the first occurrence of {@code entries} in {@code receipts}, or 0 if they are too few or absent. */
    private static int findIndexAfter(List<Receipt> receipts, List<Receipt> entries) {
        if (entries.size() < OVERLAP_ENTRY_COUNT) {
            return 0;
        }
        String lastId = entries.getLast().getReceiptId();
        for (int endIndex = entries.size(); !lastId.isEmpty() && endIndex <= receipts.size(); endIndex++) {
            if (receipts.get(endIndex - 1).getReceiptId().equals(lastId)
                    && receipts.subList(endIndex - entries.size(), endIndex).equals(entries)) {
                return endIndex;
            }
        }
        return 0;
    }
}
