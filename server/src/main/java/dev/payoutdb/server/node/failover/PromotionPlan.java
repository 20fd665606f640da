package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.PromotionRequest;
import dev.payoutdb.core.proto.PromotionTrigger;
import dev.payoutdb.core.proto.ShardRecord;
import java.util.List;

/**
 * Why a node starts a candidacy.
 *
 * @param witnessGroup for a forced failover, the group to install, or empty for the present one
 * @param lostWitnesses the witnesses without which a forced failover goes on, if they cannot be verified or copied
 */
public record PromotionPlan(
        PromotionCause cause,
        PromotionTrigger trigger,
        Attribution attribution,
        String witnessGroup,
        List<String> lostWitnesses) {
    public PromotionPlan(PromotionCause cause, PromotionTrigger trigger, Attribution attribution, String witnessGroup) {
        this(cause, trigger, attribution, witnessGroup, List.of());
    }

    /** Creates the plan for an operator's request. */
    public static PromotionPlan createFailover(PromotionRequest request) {
        return new PromotionPlan(
                request.getForce() ? PromotionCause.FORCED_FAILOVER : PromotionCause.OPERATOR_FAILOVER,
                PromotionTrigger.OPERATOR_REQUEST,
                request.getAttribution(),
                request.getForce() ? request.getWitnessGroup() : "",
                request.getLostWitnessesList());
    }

    public static PromotionPlan createAutomatic(PromotionCause cause) {
        return new PromotionPlan(cause, PromotionTrigger.NO_TRIGGER, Attribution.getDefaultInstance(), "");
    }

    String selectWitnessGroup(ShardRecord previous) {
        return witnessGroup.isEmpty() ? previous.getWitnessGroup() : witnessGroup;
    }

    boolean isForced() {
        return cause == PromotionCause.FORCED_FAILOVER;
    }
}
