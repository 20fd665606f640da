package dev.payoutdb.server.gateway;

import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptMark;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/**
 * The IDs of every thousandth receipt that the gateways have got from one bank, in their probable order in its log. They only
 * suggest where a read of the log could begin, so a mark may be missing or out of order.
 */
final class ReceiptMarks {
    static final int RECEIPTS_PER_MARK = 1_000;

    static final Comparator<ReceiptMark> ORDER = Comparator.comparingLong(ReceiptMark::getSentAtMs)
            .thenComparingLong(ReceiptMark::getOrdinal)
            .thenComparing(ReceiptMark::getReceiptId);

    /** Covers two lag bounds of 5 minutes at 120,000 receipts a second. */
    private static final int MAX_MARK_COUNT = 72_000;
    /** A recorder passes on only a gateway's newest probe, so each mark is in several. */
    private static final long SHARING_DURATION_MS = 300;

    private record OwnMark(ReceiptMark mark, long answeredAtMs) {}

    private final NavigableSet<ReceiptMark> marks = new TreeSet<>(ORDER);
    private final Map<String, ReceiptMark> marksByReceiptId = new HashMap<>();
    private final Deque<OwnMark> sharedMarks = new ArrayDeque<>();
    private long receiptCount;

    /** Takes the marks from the {@code receipts} of a request of this gateway. {@code sentAtMs} is on the wall clock. */
    void recordAnswer(List<Receipt> receipts, long sentAtMs, long nowMs) {
        int firstIndex = RECEIPTS_PER_MARK - 1 - (int) (receiptCount % RECEIPTS_PER_MARK);
        for (int index = firstIndex; index < receipts.size(); index += RECEIPTS_PER_MARK) {
            ReceiptMark mark = ReceiptMark.newBuilder()
                    .setReceiptId(receipts.get(index).getReceiptId())
                    .setSentAtMs(sentAtMs)
                    .setOrdinal(receiptCount + index)
                    .build();
            addMark(mark);
            sharedMarks.addLast(new OwnMark(mark, nowMs));
        }
        receiptCount += receipts.size();
    }

    void addMark(ReceiptMark mark) {
        if (marksByReceiptId.putIfAbsent(mark.getReceiptId(), mark) == null) {
            marks.add(mark);
        }
        if (marks.size() > MAX_MARK_COUNT) {
            marksByReceiptId.remove(marks.removeFirst().getReceiptId());
        }
    }

    /** Returns this gateway's newest marks, for the other gateways. */
    List<ReceiptMark> listSharedMarks(long nowMs) {
        while (!sharedMarks.isEmpty() && nowMs - sharedMarks.getFirst().answeredAtMs() > SHARING_DURATION_MS) {
            sharedMarks.removeFirst();
        }
        return sharedMarks.stream().map(OwnMark::mark).toList();
    }

    /** Returns the marks among {@code receipts}, in the order of that list. */
    List<ReceiptMark> findMarks(List<Receipt> receipts) {
        return receipts.stream()
                .map(receipt -> marksByReceiptId.get(receipt.getReceiptId()))
                .filter(Objects::nonNull)
                .toList();
    }

    /** Returns the first {@code maxCount} marks after {@code mark}. */
    List<ReceiptMark> listMarksAfter(ReceiptMark mark, int maxCount) {
        return marks.tailSet(mark, false).stream().limit(maxCount).toList();
    }
}
