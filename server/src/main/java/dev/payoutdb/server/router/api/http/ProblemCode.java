package dev.payoutdb.server.router.api.http;

/** The stable error codes. The name in lower case is the {@code code} of a problem. */
public enum ProblemCode {
    INVALID_REQUEST(400),
    INVALID_TOKEN(400),
    UNAUTHENTICATED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    /** Differs from {@link #NOT_FOUND}, which is the answer that a payout does not exist. */
    UNKNOWN_PATH(404),
    METHOD_NOT_ALLOWED(405),
    REQUEST_TIMEOUT(408),
    IDEMPOTENCY_CONFLICT(409),
    TOKEN_LOST(409),
    VERSION_CONFLICT(409),
    PRECONDITION_FAILED(409),
    REQUEST_TOO_LARGE(413),
    HEADERS_TOO_LARGE(431),
    INTERNAL_ERROR(500),
    STALENESS_BUDGET_EXCEEDED(503),
    TOKEN_NOT_REACHED(503),
    OVERLOADED(503),
    CREDENTIALS_UNAVAILABLE(503),
    SHARD_UNAVAILABLE(503);

    private final int status;

    ProblemCode(int status) {
        this.status = status;
    }

    int getStatus() {
        return status;
    }
}
