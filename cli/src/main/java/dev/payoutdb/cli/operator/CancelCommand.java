package dev.payoutdb.cli.operator;

import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.Session;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.client.model.Problem;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Stops unsent payouts. */
@Command(name = "cancel", description = "Stop payouts that are not sent yet. Exits with 4 unless all are stopped.")
public final class CancelCommand extends KeyActionCommand {
    @Mixin
    private ReasonOption reason;

    @Override
    String getQuestionFormat() {
        return "Cancel %s payouts? Their keys can never be paid afterwards.";
    }

    @Override
    boolean stopsPayouts() {
        return true;
    }

    @Override
    List<Result> performAction(PayoutdbClient client, List<String> idempotencyKeys) {
        Session session = client.openSession();
        return session.cancelPayouts(idempotencyKeys, reason.text).stream()
                .map(result -> checkReplacement(session, result))
                .toList();
    }

    /** The repetition of a cancellation succeeds, also if the wage has been paid again since. */
    private static Result checkReplacement(Session session, Result result) {
        Payout last = result.payout();
        if (last == null || last.replacedBy() == null) {
            return result;
        }
        for (String key = last.replacedBy(); key != null; key = last.replacedBy()) {
            Result lookup = session.withMaxStaleness(Duration.ZERO)
                    .lookUpPayouts(List.of(key))
                    .getFirst();
            if (lookup.error() != null) {
                return lookup;
            }
            last = lookup.getOrThrow();
        }
        if (last.state() == PayoutState.CANCELLED || last.state() == PayoutState.DECLINED) {
            return result;
        }
        String detail = "The payout is cancelled, but its wage has the replacement %s with state=%s."
                .formatted(last.idempotencyKey(), last.state());
        return new Result(null, new Problem(409, "precondition_failed", detail, null, null, null));
    }

    @Override
    KeyResult describeSuccess(String idempotencyKey, Payout payout) {
        return new KeyResult(idempotencyKey, "cancelled", "");
    }
}
