package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.ActionListing;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.AdminResult;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Actions for a shard's primary. They are not resent, but the preceding read of its position is, so they do not go to a
 * primary that has just died. That position also lets the primary refuse a delayed copy of a pause.
 */
final class ShardActionRequest {
    /** An empty listing, whose reply has the primary's position. */
    private static final AdminRequest READ_POSITION = AdminRequest.newBuilder()
            .setListActions(ActionListing.newBuilder().setAfterPosition(Long.MAX_VALUE - 1))
            .build();

    /** A pause that takes longer than this to be refused was delayed, and the resume may be a later decision. */
    private static final long MAX_CONCURRENT_DELAY_MS = 500;

    private final ControlClient control;
    private final int shard;
    private final AdminRequest request;
    private final LongSupplier remainingMs;
    private final Consumer<Result<AdminReply>> callback;

    ShardActionRequest(
            ControlClient control,
            int shard,
            AdminRequest request,
            long timeoutMs,
            Consumer<Result<AdminReply>> callback) {
        this.control = control;
        this.shard = shard;
        this.request = request;
        this.callback = callback;
        remainingMs = control.startTimeout(timeoutMs);
    }

    void sendRequest() {
        control.sendToPrimary(
                shard, READ_POSITION, remainingMs.getAsLong(), Result.continueOnSuccess(this::sendActions, callback));
    }

    private void sendActions(AdminReply observed) {
        if (observed.getResult().getCode() != AdminResult.Code.OK) {
            callback.accept(new Result.Success<>(observed));
            return;
        }
        AdminRequest.Builder ordered = request.toBuilder();
        ordered.getActBuilder().setObserved(observed.getApplied());
        long timeoutMs = remainingMs.getAsLong();
        control.sendToPrimary(shard, ordered.build(), timeoutMs, result -> {
            boolean isPrompt = timeoutMs - remainingMs.getAsLong() <= MAX_CONCURRENT_DELAY_MS;
            if (isPrompt && result instanceof Result.Success<AdminReply>(AdminReply reply) && isOvertakenPause(reply)) {
                sendRequest();
            } else {
                callback.accept(result);
            }
        });
    }

    /** Paused is the safe state, so a pause wins against a concurrent resume. */
    private boolean isOvertakenPause(AdminReply reply) {
        return reply.getActionResultsCount() == 1
                && request.getAct().getActions(0).getSetOutboxPaused()
                && reply.getActionResults(0).getCode() == AdminResult.Code.VERSION_CONFLICT;
    }
}
