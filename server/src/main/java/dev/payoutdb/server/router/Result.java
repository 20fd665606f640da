package dev.payoutdb.server.router;

import java.util.function.Consumer;
import java.util.function.Function;

/** A value or an error. */
public sealed interface Result<T> {
    record Success<T>(T value) implements Result<T> {}

    record Failure<T>(RouterError error) implements Result<T> {}

    default <R> Result<R> mapValue(Function<T, R> mapper) {
        return switch (this) {
            case Success<T>(T value) -> new Success<>(mapper.apply(value));
            case Failure<T>(RouterError error) -> new Failure<>(error);
        };
    }

    /** Returns a callback that passes a value to {@code next}, and ends the request with a failure through {@code callback}. */
    static <V, T> Consumer<Result<V>> continueOnSuccess(Consumer<V> next, Consumer<Result<T>> callback) {
        return result -> {
            switch (result) {
                case Success<V>(V value) -> next.accept(value);
                case Failure<V>(RouterError error) -> callback.accept(new Failure<>(error));
            }
        };
    }
}
