package dev.payoutdb.server.router;

import static com.google.common.base.Preconditions.checkState;

import dev.payoutdb.core.session.SessionToken;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Gathers the results of a batch, and the versions that they show. */
final class BatchCollector<T> {
    private final List<Result<T>> results;
    private final Consumer<BatchResponse<T>> callback;
    private int missingCount;
    private SessionToken token;
    private String servedBy = "";

    BatchCollector(int itemCount, SessionToken token, Consumer<BatchResponse<T>> callback) {
        this.results = new ArrayList<>(Collections.nCopies(itemCount, null));
        this.missingCount = itemCount;
        this.token = token;
        this.callback = callback;
    }

    /** Records that {@code nodeName} accepted the token, and showed the record {@code (epoch, position)}. */
    void recordAnswer(int shard, long epoch, long position, String nodeName) {
        token = token.advance(shard, epoch, position);
        servedBy = nodeName;
    }

    /** Sets the result of an item, once. The last one completes the batch. */
    void setResult(int index, Result<T> result) {
        checkState(results.set(index, result) == null, "index=%s already has a result", index);
        if (--missingCount == 0) {
            callback.accept(new BatchResponse<>(Collections.unmodifiableList(results), token, servedBy));
        }
    }
}
