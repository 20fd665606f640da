package dev.payoutdb.cli.operator;

import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.model.Payout;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Records that failed payouts are no longer owed. */
@Command(
        name = "write-off",
        description =
                "Record that declined or cancelled payouts need no replacement, such as after a payment by cheque.")
public final class WriteOffCommand extends KeyActionCommand {
    @Mixin
    private ReasonOption reason;

    @Override
    String getQuestionFormat() {
        return "Record that %s payouts are no longer owed?";
    }

    @Override
    boolean stopsPayouts() {
        return true;
    }

    @Override
    List<Result> performAction(PayoutdbClient client, List<String> idempotencyKeys) {
        return client.createOperatorClient().writeOffPayouts(idempotencyKeys, reason.text);
    }

    @Override
    KeyResult describeSuccess(String idempotencyKey, Payout payout) {
        return new KeyResult(idempotencyKey, "written_off", "");
    }
}
