package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.StoredPayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Reads many payouts, a window at a time, so that one request does not fill the nodes' queues. */
final class BulkLookup {
    private static final int WINDOW_SIZE = 1_000;
    private static final Result<StoredPayout> NO_HEAP = new Result.Failure<>(new RouterError(
            ErrorCode.OVERLOADED,
            "The router has no buffer space for this payout now. Retry later.",
            false,
            1_000,
            "",
            ""));

    private final ClientRead read;
    private final List<String> keys;
    private final Predicate<StoredPayout> reserveHeap;
    private final Consumer<BatchResponse<StoredPayout>> callback;
    private final List<Result<StoredPayout>> results;
    private int startedCount;
    private int finishedCount;
    private boolean starting;

    BulkLookup(
            ClientRead read,
            List<String> keys,
            Predicate<StoredPayout> reserveHeap,
            Consumer<BatchResponse<StoredPayout>> callback) {
        this.reserveHeap = reserveHeap;
        this.read = read;
        this.keys = keys;
        this.callback = callback;
        this.results = new ArrayList<>(Collections.nCopies(keys.size(), null));
    }

    /** Fills the window. It loops and does not recurse, because a read may finish before its call returns. */
    void startReads() {
        starting = true;
        while (startedCount < keys.size() && startedCount - finishedCount < WINDOW_SIZE) {
            int index = startedCount++;
            read.readPayout(keys.get(index), null, result -> {
                results.set(
                        index,
                        result instanceof Result.Success<StoredPayout>(StoredPayout payout) && !reserveHeap.test(payout)
                                ? NO_HEAP
                                : result);
                finishedCount++;
                if (!starting) {
                    startReads();
                }
            });
        }
        starting = false;
        if (finishedCount == keys.size()) {
            callback.accept(read.createBatchResponse(results));
        }
    }
}
