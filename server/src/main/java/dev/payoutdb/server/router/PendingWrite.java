package dev.payoutdb.server.router;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.proto.ClaimTarget;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.WriteAdmission;
import dev.payoutdb.core.topology.ShardMap;
import org.jspecify.annotations.Nullable;

/** One payout of a client's request, on its way through the claim and the write. */
final class PendingWrite {
    final BatchWrite owner;
    final int index;
    final PayoutSubmission submission;
    final PayoutRequest request;
    final ByteString body;
    final int claimShard;
    final int accountShard;
    final @Nullable WriteAdmission admission;
    /** The epoch that committed the key's claim, or 0 while there is none. */
    long claimEpoch;

    /** Where the account's primary is asked to claim the key, or null while that is this router's task. */
    @Nullable
    ClaimTarget delegatedClaim;

    /** The epoch in {@link #delegatedClaim}. It stays after a failure, because a copy of that message may still arrive. */
    long delegatedClaimEpoch;

    /** Another write of the request has the same key, so this router must keep their claims in order. */
    boolean sharesKey;
    /** Why the request may not create a payout. It is then sent without a claim, so that it can only replay a stored one. */
    final @Nullable RouterError creationRefusal;

    /** The write is sent without a claim until the primary has checked {@code replaces}, because a claim is permanent. */
    boolean checksReplacement;

    /** The last reply asks for another check after the account's earlier writes. */
    boolean isCheckDeferred;

    /** How often the payout itself was sent. Once it was, the network may deliver it at any later time. An answered check of a replacement does not count, because no copy of it can create a payout. */
    int sendCount;

    /** Stored with the payout that this write creates. It is 0 until the payout is first sent. */
    long submissionId;

    boolean finished;

    PendingWrite(BatchWrite owner, int index, PayoutAdmission.Verdict verdict, ShardMap shardMap) {
        this.owner = owner;
        this.index = index;
        this.submission = verdict.submission();
        this.admission = verdict.admission();
        this.creationRefusal = verdict.refusal();
        this.request = submission.request();
        this.body = request.toByteString();
        this.claimShard = shardMap.getClaimShard(request.getIdempotencyKey());
        this.accountShard = shardMap.getAccountShard(request.getAccountId());
    }

    /** Returns whether this router has yet to claim the key. */
    boolean needsClaim() {
        return !finished && claimEpoch == 0 && delegatedClaim == null && creationRefusal == null && !checksReplacement;
    }
}
