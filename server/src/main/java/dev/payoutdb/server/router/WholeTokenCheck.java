package dev.payoutdb.server.router;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Collects the verdicts of several shards on one session token. The first error is the verdict of all. */
final class WholeTokenCheck {
    private final List<Consumer<Optional<RouterError>>> waiters = new ArrayList<>();
    private Optional<RouterError> error = Optional.empty();
    private int openShardCount;

    /** Returns the receiver of one more shard's result. Call it before {@link #awaitVerdict}. */
    Consumer<Result<?>> addShard() {
        openShardCount++;
        return result -> {
            openShardCount--;
            if (error.isEmpty() && result instanceof Result.Failure<?> failure) {
                error = Optional.of(failure.error());
            }
            notifyWaiters();
        };
    }

    void awaitVerdict(Consumer<Optional<RouterError>> callback) {
        waiters.add(callback);
        notifyWaiters();
    }

    private void notifyWaiters() {
        if (openShardCount == 0 || error.isPresent()) {
            List<Consumer<Optional<RouterError>>> readyWaiters = List.copyOf(waiters);
            waiters.clear();
            readyWaiters.forEach(waiter -> waiter.accept(error));
        }
    }
}
