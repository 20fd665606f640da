package dev.payoutdb.server.node.admin;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.Blockers;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.AdminResult.Code;
import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.LedgerView;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.PromotionRequest;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.ledger.TokenCheck;
import java.util.Optional;

/** Builds the answers to operators' requests. */
public final class AdminResults {
    private AdminResults() {}

    public static AdminResult.Builder create(Code code, String message) {
        return AdminResult.newBuilder().setCode(code).setMessage(message);
    }

    /** Returns the refusal of {@code operation}, if {@code state} does not permit it. The client may repeat the request. */
    public static Optional<AdminResult.Builder> findRefusal(ShardState state, ShardOperation operation) {
        return state.findBlocker(operation)
                .map(blocker -> create(Code.NOT_PRIMARY, describeRefusal(state, operation, blocker))
                        .setBlocker(blocker));
    }

    private static String describeRefusal(ShardState state, ShardOperation operation, Blocker blocker) {
        String cause = Blockers.describeBlocker(blocker);
        String unknownSends = "The shard cannot tell yet which payouts were sent. ";
        return switch (operation) {
            case READ_ROWS -> "The shard is reconciling. " + cause;
            case TRUST_ROWS ->
                // The first blocker of the ledger is the next step toward the rebuild.
                "After a restore or a forced failover, the shard cannot tell yet which payouts were sent. "
                        + Blockers.describeBlocker(
                                state.findBlocker(ShardOperation.PROVE_UNSENT).orElse(blocker));
            case PROVE_ABSENCE, PROVE_UNSENT -> unknownSends + cause;
            case CANCEL -> unknownSends + cause + " To cancel before it sends again, pause the outbox.";
            case WRITE_NEW_KEY -> "The shard refuses new payouts. " + cause;
            case SEND -> "The shard sends no payouts. " + cause;
        };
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

    /** Returns the refusal of {@code request} if the applied log lacks an entry of its session token. */
    public static Optional<AdminResult.Builder> findTokenRefusal(ShardState state, AdminRequest request) {
        for (LogPoint point : request.getTokenList()) {
            AdminResult.Builder result = AdminResult.newBuilder();
            result.setCode(
                    switch (state.checkToken(point)) {
                        case TokenCheck.Reached _ -> Code.OK;
                        case TokenCheck.NotReached _ -> Code.TOKEN_NOT_REACHED;
                        case TokenCheck.Invalid _ -> Code.TOKEN_INVALID;
                        case TokenCheck.Lost lost -> {
                            result.setLedgerEpoch(lost.ledgerEpoch());
                            yield Code.TOKEN_LOST;
                        }
                    });
            if (result.getCode() != Code.OK) {
                return Optional.of(result);
            }
        }
        return Optional.empty();
    }

    static LedgerView createView(ShardState state, Ledger ledger) {
        LedgerView.Builder view = LedgerView.newBuilder()
                .setLedger(ledger.toStored())
                .addAllSignOffBlockers(ledger.describeSignOffBlockers())
                .addAllSignOffBlockerCodes(ledger.getSignOffBlockers());
        if (ledger.isForced() && !ledger.isFenceConfirmed()) {
            // Only the operator can know of a bank that the unknown range alone has used.
            view.addSignOffBlockerCodes(Blocker.BANK_LIST_UNCONFIRMED)
                    .addSignOffBlockers(
                            "The confirmation also states that the lost payouts went to no bank but %s. Add any other to provider.retired first."
                                    .formatted(String.join(
                                            " and ",
                                            state.getConfiguration().listBanksSince(ledger.getEndPosition()))));
        }
        return view.build();
    }

    static AdminResult.Builder createLedgerNotFound(long epoch) {
        return create(Code.NOT_FOUND, "The shard has no gap ledger for epoch=%d.".formatted(epoch));
    }
}
