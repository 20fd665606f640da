package dev.payoutdb.cli.operator;

import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.model.Payout;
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
        return client.openSession().cancelPayouts(idempotencyKeys, reason.text);
    }

    @Override
    KeyResult describeSuccess(String idempotencyKey, Payout payout) {
        return new KeyResult(
                idempotencyKey,
                "cancelled",
                payout.replacedBy() == null ? "" : "Its wage has the replacement %s.".formatted(payout.replacedBy()));
    }
}
