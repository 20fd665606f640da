package dev.payoutdb.server.node;

import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.ReissueCheck;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.admin.AdminResults;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.writes.PayoutAppender;
import java.util.Optional;

/** Answers the dry run of a reissue, with the function that checks the write itself. */
final class ReissueChecker {
    private ReissueChecker() {}

    /** Returns what a write of each reissue of {@code check} would find. */
    static AdminReply.Builder checkReissues(ShardState state, PayoutAppender appender, ReissueCheck check) {
        AdminReply.Builder reply = AdminReply.newBuilder();
        Optional<AdminResult.Builder> blocker = AdminResults.findRefusal(state, ShardOperation.READ_ROWS)
                .or(() -> AdminResults.findRefusal(state, ShardOperation.PROVE_ABSENCE));
        if (blocker.isPresent()) {
            return reply.setResult(blocker.get());
        }
        for (String key : check.getIdempotencyKeysList()) {
            StoredPayoutOrBuilder original = state.findPayoutView(key);
            PayoutRequest reissue = PayoutRequest.newBuilder()
                    .setIdempotencyKey(Reissues.deriveKey(key))
                    .setAccountId(original == null ? "" : original.getEvidence().getAccountId())
                    .setReplaces(key)
                    .build();
            reply.addActionResults(appender.findReplacementRefusal(PayoutSubmission.createUnlabelled(reissue))
                    .map(refusal -> AdminResults.create(AdminResult.Code.PRECONDITION_FAILED, refusal))
                    .orElseGet(AdminResult::newBuilder));
        }
        return reply.setResult(AdminResult.getDefaultInstance()).setApplied(state.getApplied());
    }
}
