package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.ActionListing;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.OperatorActionList;
import dev.payoutdb.core.runtime.Environment;
import java.util.function.Consumer;

/**
 * Actions for a shard's primary. They are not resent, but the preceding read is, so they do not go to a primary that has
 * just died. They carry their arrival time on that primary's clock, by which it orders pauses and resumes.
 */
final class ShardActionRequest extends OrderedRequest<AdminReply> {
    /** An empty listing, whose reply has the primary's position and time. */
    private static final AdminRequest READ_POSITION = AdminRequest.newBuilder()
            .setListActions(ActionListing.newBuilder().setAfterPosition(Long.MAX_VALUE - 1))
            .build();

    ShardActionRequest(
            Environment environment,
            ControlClient control,
            Precondition precondition,
            long timeoutMs,
            Consumer<Result<AdminReply>> callback) {
        super(environment, control, precondition, timeoutMs, callback);
    }

    void send(int shard, AdminRequest request) {
        this.<AdminReply>readThenWrite(
                (timeoutMs, onResult) -> control.sendToPrimary(shard, READ_POSITION, timeoutMs, onResult),
                observed -> sendActions(shard, request.toBuilder(), observed));
    }

    private void sendActions(int shard, AdminRequest.Builder request, AdminReply observed) {
        if (observed.getResult().getCode() != AdminResult.Code.OK) {
            callback.accept(new Result.Success<>(observed));
            return;
        }
        OperatorActionList.Builder actions = request.getActBuilder()
                .setObserved(observed.getApplied())
                .setArrivalTimeMs(observed.getEpochTimeMs() - getAgeMs())
                .setArrivalUncertaintyMs(getUncertaintyMs() + 1);
        precondition.expectedVersion().ifPresent(actions::setExpectedPauseVersion);
        boolean changesOutbox = actions.getActionsList().stream().anyMatch(OperatorAction::hasSetOutboxPaused);
        control.sendToPrimary(
                shard,
                request.build(),
                getRemainingMs(),
                changesOutbox ? continueWith(this::reportSuccessAfterUncertainty) : callback);
    }
}
