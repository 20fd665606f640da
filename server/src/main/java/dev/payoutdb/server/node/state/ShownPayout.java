package dev.payoutdb.server.node.state;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;

/**
 * A payout as clients see it, ready for a reply.
 *
 * @param fields valid until the next record is applied
 * @param bytes their serialization
 */
public record ShownPayout(StoredPayoutOrBuilder fields, ByteString bytes) {
    public static ShownPayout encode(StoredPayout payout) {
        return new ShownPayout(payout, payout.toByteString());
    }

    /** Returns whether its allowed actions depend on its chain, its run or its shard, which change without its version. */
    public boolean dependsOnOtherRows() {
        return switch (fields.getState()) {
            case PAID -> false;
            case PENDING, SUBMITTED -> fields.getShardActionsCount() > 0;
            default -> true;
        };
    }
}
