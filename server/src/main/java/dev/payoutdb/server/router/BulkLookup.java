package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.StoredPayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Reads many payouts, a window at a time, so that one request does not fill the nodes' queues. */
final class BulkLookup {
    private static final int WINDOW_SIZE = 1_000;

    private final ClientRead read;
    private final List<String> keys;
    private final Consumer<BatchResponse<StoredPayout>> callback;
    private final List<Result<StoredPayout>> results;
    private int startedCount;
    private int finishedCount;
    private boolean starting;

    BulkLookup(ClientRead read, List<String> keys, Consumer<BatchResponse<StoredPayout>> callback) {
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
                results.set(index, result);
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
