package dev.payoutdb.server.router;

import dev.payoutdb.core.runtime.Environment;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * An operator's request that must not undo one that was sent after it arrived. It reads the present state with a time
 * from its owner's monotonic clock, and then writes. That time is uncertain by the delay of the read's reply, and a
 * request is refused in doubt. See journal/delayed-operator-requests.md.
 */
abstract class OrderedRequest<T> {
    /**
     * A read that takes longer is repeated once, and a success is reported this much later. So a request that follows a
     * success, through any router, is not in doubt.
     */
    private static final long MAX_UNCERTAINTY_MS = 200;

    final Environment environment;
    final ControlClient control;
    final Precondition precondition;
    final Consumer<Result<T>> callback;

    private final long receivedAtMs;
    private final long timeoutMs;
    private long heldBeforeReadMs;

    OrderedRequest(
            Environment environment,
            ControlClient control,
            Precondition precondition,
            long timeoutMs,
            Consumer<Result<T>> callback) {
        this.environment = environment;
        this.control = control;
        this.precondition = precondition;
        this.timeoutMs = timeoutMs;
        this.callback = callback;
        receivedAtMs = environment.loop().monotonicMillis();
    }

    private long getHeldMs() {
        return environment.loop().monotonicMillis() - receivedAtMs;
    }

    /** Returns an upper bound of the time since the request began. The 1 ms covers the rounding. */
    long getAgeMs() {
        return precondition.elapsedMs() + getHeldMs() + 1;
    }

    long getRemainingMs() {
        return Math.max(1, timeoutMs - getHeldMs());
    }

    /** Returns how long the last read took, which bounds the delay of its reply. */
    long getUncertaintyMs() {
        return getHeldMs() - heldBeforeReadMs + 1;
    }

    /** Runs {@code read}, which takes a timeout, and then {@code write} with its value. */
    <V> void readThenWrite(BiConsumer<Long, Consumer<Result<V>>> read, Consumer<V> write) {
        read.accept(getRemainingMs(), continueWith(value -> {
            if (getUncertaintyMs() > MAX_UNCERTAINTY_MS) {
                heldBeforeReadMs = getHeldMs();
                read.accept(getRemainingMs(), continueWith(write));
            } else {
                write.accept(value);
            }
        }));
    }

    /** Returns a callback that ends the request after a failure, and otherwise runs {@code next}. */
    <V> Consumer<Result<V>> continueWith(Consumer<V> next) {
        return result -> {
            switch (result) {
                case Result.Success<V>(V value) -> next.accept(value);
                case Result.Failure<V>(RouterError error) -> callback.accept(new Result.Failure<>(error));
            }
        };
    }

    void reportSuccessAfterUncertainty(T value) {
        environment.loop().schedule(MAX_UNCERTAINTY_MS, () -> callback.accept(new Result.Success<>(value)));
    }
}
