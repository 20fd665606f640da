package dev.payoutdb.client;

import dev.payoutdb.client.model.Outcome;
import dev.payoutdb.client.model.Problem;
import org.jspecify.annotations.Nullable;

/** A request that failed after its retries. For a write, {@link #getOutcome} covers every attempt. */
public abstract sealed class PayoutdbException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final Problem problem;

    private PayoutdbException(Problem problem) {
        super(problem.code() + ": " + problem.detail()
                + (problem.outcome() == Outcome.UNKNOWN ? " (outcome=unknown)" : ""));
        this.problem = problem;
    }

    /** Returns the exception of the class that matches {@code problem}. */
    public static PayoutdbException create(Problem problem) {
        if (problem.isTransient()) {
            return new UnavailableException(problem);
        }
        return switch (problem.code()) {
            case "not_found" -> new NotFoundException(problem);
            case "idempotency_conflict" -> new IdempotencyConflictException(problem);
            case "token_lost" -> new TokenLostException(problem);
            case "version_conflict", "precondition_failed" -> new PreconditionException(problem);
            default ->
                problem.status() == 401 || problem.status() == 403
                        ? new AuthorizationException(problem)
                        : new InvalidRequestException(problem);
        };
    }

    /** Returns this failure of a call whose earlier request may have committed. */
    PayoutdbException withEarlierUnknownAttempt() {
        return create(problem.withEarlierUnknownAttempt());
    }

    public Problem getProblem() {
        return problem;
    }

    /** Returns what a failed write did, or null for a read. */
    public @Nullable Outcome getOutcome() {
        return problem.outcome();
    }

    /** The request, its URL or its session token is malformed. */
    public static final class InvalidRequestException extends PayoutdbException {
        private static final long serialVersionUID = 1;

        private InvalidRequestException(Problem problem) {
            super(problem);
        }
    }

    /** The bearer token is unknown, or its role may not make this request. */
    public static final class AuthorizationException extends PayoutdbException {
        private static final long serialVersionUID = 1;

        private AuthorizationException(Problem problem) {
            super(problem);
        }
    }

    /** The payout, account, ledger, shard or site does not exist. */
    public static final class NotFoundException extends PayoutdbException {
        private static final long serialVersionUID = 1;

        private NotFoundException(Problem problem) {
            super(problem);
        }
    }

    /** The key has a payout with other content. */
    public static final class IdempotencyConflictException extends PayoutdbException {
        private static final long serialVersionUID = 1;

        private IdempotencyConflictException(Problem problem) {
            super(problem);
        }
    }

    /** The expected version or epoch is out of date, or the present state forbids the action. */
    public static final class PreconditionException extends PayoutdbException {
        private static final long serialVersionUID = 1;

        private PreconditionException(Problem problem) {
            super(problem);
        }
    }

    /** A forced failover discarded something that the session saw. Open a new session, and submit its payouts again. */
    public static final class TokenLostException extends PayoutdbException {
        private static final long serialVersionUID = 1;

        private TokenLostException(Problem problem) {
            super(problem);
        }
    }

    /** No router answered, or the request was refused, until the retry timeout or the retry budget ran out. */
    public static final class UnavailableException extends PayoutdbException {
        private static final long serialVersionUID = 1;

        private UnavailableException(Problem problem) {
            super(problem);
        }
    }
}
