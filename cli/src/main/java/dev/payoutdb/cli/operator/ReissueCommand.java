package dev.payoutdb.cli.operator;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.payoutdb.cli.support.PayoutLookup;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.client.model.Problem;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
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
        return "Reissue %s payouts? Some may be refused, as after the closure of the account: --dry-run lists those.";
    }

    @Override
    List<Result> performAction(PayoutdbClient client, List<String> idempotencyKeys) {
        return checkReplays(client, client.openSession().reissuePayouts(idempotencyKeys));
    }

    /** A replay sends nothing. So it becomes an error if the last payout of its chain has failed, or cannot be read. */
    private static List<Result> checkReplays(PayoutdbClient client, List<Result> reissueResults) {
        List<Result> results = new ArrayList<>(reissueResults);
        List<Integer> indexes = IntStream.range(0, results.size())
                .filter(index -> results.get(index).error() == null
                        && results.get(index).getOrThrow().replayed())
                .boxed()
                .toList();
        List<Result> replacements = indexes.stream().map(results::get).toList();
        SetMultimap<Integer, String> visitedKeysByIndex = HashMultimap.create();
        while (!indexes.isEmpty()) {
            Map<Integer, String> nextKeysByIndex = new LinkedHashMap<>();
            Iterator<Result> remaining = replacements.iterator();
            for (int index : indexes) {
                Result replacement = remaining.next();
                Payout payout = replacement.payout();
                if (payout == null) {
                    results.set(index, replacement);
                } else if (payout.replacedBy() == null) {
                    findFailure(payout).ifPresent(problem -> results.set(index, new Result(null, problem)));
                } else if (visitedKeysByIndex.put(index, payout.replacedBy())) {
                    nextKeysByIndex.put(index, payout.replacedBy());
                }
            }
            indexes = List.copyOf(nextKeysByIndex.keySet());
            replacements = PayoutLookup.lookUpPayouts(client, List.copyOf(nextKeysByIndex.values()));
        }
        return results;
    }

    private static Optional<Problem> findFailure(Payout lastReplacement) {
        String advice = switch (lastReplacement.wageStatus()) {
            case FAILED, DISPUTED -> " and still owed. Reissue, replace or write off that one";
            case CANCELLED, CANCELLED_DISPUTED -> " on request";
            case PENDING, UNCERTAIN, SUBMITTED, PAID, PAID_EARLIER, REPLACED, WRITTEN_OFF, UNKNOWN -> null;
        };
        if (advice == null) {
            return Optional.empty();
        }
        String detail = "The payout was reissued before, so nothing was sent. Its last replacement, %s, is %s%s."
                .formatted(lastReplacement.idempotencyKey(), lastReplacement.state(), advice);
        return Optional.of(new Problem(409, "precondition_failed", detail, null, null, null));
    }

    @Override
    Optional<Function<List<String>, List<Result>>> findDryRunCheck(PayoutdbClient client) {
        return Optional.of(keys -> client.openSession().checkReissues(keys));
    }

    @Override
    KeyResult describeSuccess(String idempotencyKey, Payout payout) {
        return new KeyResult(
                idempotencyKey,
                payout.replayed() ? "already_reissued" : "reissued",
                "as %s, which is %s%s"
                        .formatted(
                                payout.idempotencyKey(),
                                payout.state(),
                                payout.replacedBy() == null ? "" : " and replaced by " + payout.replacedBy()));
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
