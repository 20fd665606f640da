package dev.payoutdb.simulation.workload;

import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import java.util.Optional;

/** Accessors for the router's {@link Result}. */
public final class Results {
    private Results() {}

    public static <T> Optional<T> findValue(Result<T> result) {
        return result instanceof Result.Success<T>(T value) ? Optional.of(value) : Optional.empty();
    }

    public static Optional<ErrorCode> findErrorCode(Result<?> result) {
        return result instanceof Result.Failure<?> failure
                ? Optional.of(failure.error().code())
                : Optional.empty();
    }

    public static boolean hasErrorCode(Result<?> result, ErrorCode code) {
        return findErrorCode(result).equals(Optional.of(code));
    }
}
