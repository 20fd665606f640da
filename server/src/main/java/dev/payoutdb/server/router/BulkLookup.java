package dev.payoutdb.server.router;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Makes one read for each of many keys, a window at a time, so that one request does not fill the nodes' queues. */
final class BulkLookup<T> {
    private static final int WINDOW_SIZE = 1_000;

    private final ClientRead read;
    private final List<String> keys;
    private final BiConsumer<String, Consumer<Result<T>>> keyReader;
    private final Consumer<BatchResponse<T>> callback;
    private final List<Result<T>> results;
    private int startedCount;
    private int finishedCount;
    private boolean starting;

    /** {@code keyReader} reads one key through {@code read}. */
    BulkLookup(
            ClientRead read,
            List<String> keys,
            BiConsumer<String, Consumer<Result<T>>> keyReader,
            Consumer<BatchResponse<T>> callback) {
        this.keyReader = keyReader;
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
            keyReader.accept(keys.get(index), result -> {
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
