package dev.payoutdb.server.router;

/** Why a request failed. The name in lower case is the {@code code} of the HTTP API. */
public enum ErrorCode {
    NOT_FOUND,
    /** {@code replaces} or a cursor names no suitable payout. */
    INVALID_REQUEST,
    INVALID_TOKEN,
    IDEMPOTENCY_CONFLICT,
    /** A later request of an operator may have overtaken this one. */
    VERSION_CONFLICT,
    /** The file of a payout of a pay run has findings. */
    PRECONDITION_FAILED,
    TOKEN_LOST,
    STALENESS_BUDGET_EXCEEDED,
    TOKEN_NOT_REACHED,
    OVERLOADED,
    SHARD_UNAVAILABLE
}
