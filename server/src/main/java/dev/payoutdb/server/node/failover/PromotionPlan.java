package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.PromotionTrigger;

/**
 * Why a node starts a candidacy.
 *
 * @param witnessGroup for a forced failover, the group to install, or empty for the present one
 */
public record PromotionPlan(
        PromotionCause cause, PromotionTrigger trigger, Attribution attribution, String witnessGroup) {
    /** Creates the plan for an operator's request. */
    public PromotionPlan(PromotionCause cause, Attribution attribution, String witnessGroup) {
        this(cause, PromotionTrigger.OPERATOR_REQUEST, attribution, witnessGroup);
    }

    public static PromotionPlan createAutomatic(PromotionCause cause) {
        return new PromotionPlan(cause, PromotionTrigger.NO_TRIGGER, Attribution.getDefaultInstance(), "");
    }

    boolean isForced() {
        return cause == PromotionCause.FORCED_FAILOVER;
    }
}
