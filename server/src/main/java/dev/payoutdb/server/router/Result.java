package dev.payoutdb.server.router;

/** A value or an error. */
public sealed interface Result<T> {
    record Success<T>(T value) implements Result<T> {}

    record Failure<T>(RouterError error) implements Result<T> {}
}
