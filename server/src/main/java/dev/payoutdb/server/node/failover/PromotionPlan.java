package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.PromotionCause;

/**
 * Why a node starts a candidacy.
 *
 * @param witnessGroup for a forced failover, the group to install, or empty for the present one
 */
public record PromotionPlan(PromotionCause cause, Attribution attribution, String witnessGroup) {

    public static PromotionPlan createAutomatic(PromotionCause cause) {
        return new PromotionPlan(cause, Attribution.getDefaultInstance(), "");
    }

    boolean isForced() {
        return cause == PromotionCause.FORCED_FAILOVER;
    }
}
