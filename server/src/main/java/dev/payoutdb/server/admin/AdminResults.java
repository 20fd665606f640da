package dev.payoutdb.server.admin;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.AdminResult.Code;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.LedgerView;
import dev.payoutdb.core.proto.PromotionRequest;
import dev.payoutdb.server.shard.ShardContext;
import dev.payoutdb.server.state.Ledger;

/** Builds the answers to operators' requests. */
public final class AdminResults {
    private AdminResults() {}

    public static AdminResult.Builder create(Code code, String message) {
        return AdminResult.newBuilder().setCode(code).setMessage(message);
    }

    public static void reply(ShardContext context, String router, Envelope request, Code code, String message) {
        context.send(
                router,
                Protos.createReply(request)
                        .setAdminReply(AdminReply.newBuilder().setResult(create(code, message))));
    }

    /** Answers a promotion request whose {@code expected_epoch} is not {@code epoch}, and returns whether it was one. */
    public static boolean refuseOtherEpoch(
            ShardContext context, String router, Envelope request, PromotionRequest promotion, long epoch) {
        if (promotion.getExpectedEpoch() != epoch) {
            reply(
                    context,
                    router,
                    request,
                    Code.VERSION_CONFLICT,
                    "expected_epoch=%d, but shard=%d has epoch=%d."
                            .formatted(promotion.getExpectedEpoch(), context.shard(), epoch));
        }
        return promotion.getExpectedEpoch() != epoch;
    }

    static LedgerView createView(Ledger ledger) {
        return LedgerView.newBuilder()
                .setLedger(ledger.toStored())
                .addAllSignOffBlockers(ledger.getSignOffBlockers())
                .build();
    }

    static AdminResult.Builder createLedgerNotFound(long epoch) {
        return create(Code.NOT_FOUND, "The shard has no gap ledger for epoch=%d.".formatted(epoch));
    }
}
