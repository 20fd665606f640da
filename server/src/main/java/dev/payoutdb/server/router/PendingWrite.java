package dev.payoutdb.server.router;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.proto.PayoutRequest;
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
    /** The epoch that committed the key's claim, or 0 while there is none. */
    long claimEpoch;
    /** Why the request may not create a payout. It is then sent without a claim, so that it can only replay a stored one. */
    @Nullable
    RouterError creationRefusal;

    /** How often the payout itself was sent. Once it was, the network may deliver it at any later time. */
    int sendCount;

    boolean finished;

    PendingWrite(BatchWrite owner, int index, PayoutSubmission submission, ShardMap shardMap) {
        this.owner = owner;
        this.index = index;
        this.submission = submission;
        this.request = submission.request();
        this.body = request.toByteString();
        this.claimShard = shardMap.getClaimShard(request.getIdempotencyKey());
        this.accountShard = shardMap.getAccountShard(request.getAccountId());
    }
}
