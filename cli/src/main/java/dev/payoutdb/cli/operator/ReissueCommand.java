package dev.payoutdb.cli.operator;

import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutState;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Pays failed payouts again. */
@Command(
        name = "reissue",
        description = {
            "Pay cancelled, declined or returned payouts again, with the same amount and destination. Running it again is safe.",
            "To correct a destination, use pay with the column replaces."
        })
public final class ReissueCommand extends KeyActionCommand {
    @Option(
            names = "--pay-run",
            paramLabel = "ID",
            description = "This pay run's payouts that an operator resolved as cancelled.")
    private @Nullable String payRunId;

    @Option(
            names = "--all",
            description = "All payouts that an operator resolved as cancelled, and that are still owed.")
    private boolean selectsAll;

    @Option(
            names = "--include-declined",
            description = "With --pay-run or --all, also the declined and returned payouts.")
    private boolean includesDeclined;

    @Override
    String getQuestionFormat() {
        return "Reissue %s payouts? Those that may be paid, are written off or are in a cancelled run are refused.";
    }

    @Override
    List<Result> performAction(PayoutdbClient client, List<String> idempotencyKeys) {
        return client.openSession().reissuePayouts(idempotencyKeys);
    }

    @Override
    KeyResult describeSuccess(String idempotencyKey, Payout payout) {
        return new KeyResult(
                idempotencyKey,
                payout.replayed() ? "already_reissued" : "reissued",
                "as %s, which is %s".formatted(payout.idempotencyKey(), payout.state()));
    }

    @Override
    boolean refusesStaleRows() {
        return true;
    }

    @Override
    Optional<String> findStaleRowRefusal(Payout payout) {
        return payout.cancellation() != null && payout.replacedBy() == null
                ? Optional.of("The payout was cancelled on request, and has changed since it was exported or selected.")
                : Optional.empty();
    }

    @Override
    Optional<Stream<Payout>> selectPayouts(PayoutdbClient client) {
        checkUsage(payRunId == null || !selectsAll, "--pay-run and --all exclude each other");
        if (payRunId == null && !selectsAll) {
            checkUsage(!includesDeclined, "--include-declined needs --pay-run or --all");
            return Optional.empty();
        }
        List<PayoutState> states = includesDeclined
                ? List.of(PayoutState.CANCELLED, PayoutState.DECLINED)
                : List.of(PayoutState.CANCELLED);
        if (payRunId == null) {
            return Optional.of(
                    states.stream().flatMap(state -> client.createOperatorClient().listOwedPayouts(state).stream()));
        }
        return Optional.of(PayRunCommand.openExistingPayRun(client, payRunId).listOwedPayouts().stream()
                .filter(payout -> states.contains(payout.state())));
    }
}
