package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.proto.ReadResult;
import dev.payoutdb.core.proto.StoredPayFile;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A failed request.
 *
 * @param message may be shown to the client
 * @param outcomeUnknown a write or an operator action may have been committed; otherwise it certainly was not
 * @param retryAfterMs the jittered delay before a retry; positive for refusals, and 0 where a retry cannot help
 * @param field the request field at fault, or empty
 * @param ledgerId for {@link ErrorCode#TOKEN_LOST}, the ledger of the epoch that started without the record; otherwise empty
 * @param blocker why the shard's state does not permit the request, if that is the cause
 * @param payFile the file whose findings are the cause
 */
public record RouterError(
        ErrorCode code,
        String message,
        boolean outcomeUnknown,
        long retryAfterMs,
        String field,
        String ledgerId,
        Blocker blocker,
        @Nullable StoredPayFile payFile) {
    private static final long MIN_RETRY_AFTER_MS = 1_000;
    private static final long MAX_RETRY_AFTER_MS = 3_000;

    static RouterError create(ErrorCode code, String message, String field) {
        return new RouterError(code, message, false, 0, field, "", Blocker.NO_BLOCKER, null);
    }

    static RouterError createRefusal(ErrorCode code, String message, boolean outcomeUnknown, RandomGenerator random) {
        return new RouterError(
                code,
                message,
                outcomeUnknown,
                random.nextLong(MIN_RETRY_AFTER_MS, MAX_RETRY_AFTER_MS),
                "",
                "",
                Blocker.NO_BLOCKER,
                null);
    }

    static RouterError createReadRefusal(int shard, ReadResult.Status status, RandomGenerator random) {
        return switch (status) {
            case TOO_STALE ->
                createRefusal(
                        ErrorCode.STALENESS_BUDGET_EXCEEDED,
                        "No node of shard " + shard
                                + " can prove that it is fresh enough. Retry, or raise max_staleness_ms.",
                        false,
                        random);
            case TOKEN_NOT_REACHED ->
                createRefusal(
                        ErrorCode.TOKEN_NOT_REACHED,
                        "No available node of shard " + shard + " has reached the session token.",
                        false,
                        random);
            case OVERLOADED ->
                createRefusal(
                        ErrorCode.OVERLOADED,
                        "Shard " + shard + " has too many reads. Retry, or raise max_staleness_ms.",
                        false,
                        random);
            default ->
                createRefusal(ErrorCode.SHARD_UNAVAILABLE, "Shard " + shard + " cannot be read now.", false, random);
        };
    }

    RouterError withUnknownOutcome() {
        return new RouterError(code, message, true, retryAfterMs, field, ledgerId, blocker, payFile);
    }

    RouterError withBlocker(Blocker newBlocker) {
        return new RouterError(code, message, outcomeUnknown, retryAfterMs, field, ledgerId, newBlocker, payFile);
    }

    static RouterError createFileRefusal(StoredPayFile file, String message) {
        return new RouterError(
                ErrorCode.PRECONDITION_FAILED,
                message,
                false,
                0,
                "",
                "",
                Blocker.NO_BLOCKER,
                file.hasId() ? file.toBuilder().clearConfirmation().build() : null);
    }

    static RouterError createTokenLost(int shard, long ledgerEpoch) {
        String ledgerId = "s" + shard + "-e" + ledgerEpoch;
        String message =
                "A forced failover or a start from old disks discarded a record that this session has seen. See gap ledger "
                        + ledgerId + ", and continue without the token.";
        return new RouterError(ErrorCode.TOKEN_LOST, message, false, 0, "", ledgerId, Blocker.NO_BLOCKER, null);
    }

    static RouterError createInvalidToken(int shard) {
        return create(
                ErrorCode.INVALID_TOKEN,
                "The session token names a record that shard " + shard + " never committed.",
                "");
    }
}
