package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.ClaimRequest;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.KeyClaim;
import dev.payoutdb.core.proto.PayoutWrite;
import dev.payoutdb.core.proto.WriteRequest;
import java.util.List;

/** The two commits that a payout needs, in order. */
enum WriteStage {
    CLAIM,
    PAYOUT;

    int getShard(PendingWrite write) {
        return this == CLAIM ? write.claimShard : write.accountShard;
    }

    boolean isReady(PendingWrite write) {
        return this == CLAIM || !write.needsClaim();
    }

    boolean isDone(PendingWrite write) {
        return this == CLAIM ? !write.needsClaim() : write.finished;
    }

    Envelope.Builder createRequest(List<PendingWrite> writes) {
        return switch (this) {
            case CLAIM -> {
                ClaimRequest.Builder request = ClaimRequest.newBuilder();
                for (PendingWrite write : writes) {
                    request.addClaims(KeyClaim.newBuilder()
                            .setIdempotencyKey(write.request.getIdempotencyKey())
                            .setAccountId(write.request.getAccountId()));
                }
                yield Envelope.newBuilder().setClaimRequest(request);
            }
            case PAYOUT -> {
                WriteRequest.Builder request = WriteRequest.newBuilder();
                for (PendingWrite write : writes) {
                    PayoutWrite.Builder payout = PayoutWrite.newBuilder()
                            .setBody(write.body)
                            .setClaimEpoch(write.claimEpoch)
                            .setCheckReplacement(write.checksReplacement)
                            .setPayRunId(write.submission.payRunId())
                            .setSplit(write.submission.split())
                            .setSubmittedBy(write.submission.submittedBy())
                            .setSubmissionId(write.submissionId)
                            .addAllToken(write.owner.getTokenPoints(write.accountShard));
                    if (write.admission != null) {
                        payout.setAdmission(write.admission);
                    }
                    if (write.delegatedClaim != null) {
                        payout.setDelegatedClaim(write.delegatedClaim);
                    }
                    request.addWrites(payout);
                }
                yield Envelope.newBuilder().setWriteRequest(request);
            }
        };
    }
}
