package dev.payoutdb.cli.operator;

import com.google.common.collect.Lists;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.PayoutLookup;
import dev.payoutdb.cli.support.Progress;
import dev.payoutdb.cli.support.SpillFile;
import dev.payoutdb.cli.support.Sum;
import dev.payoutdb.cli.support.Tasks;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.model.GapLedger;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutAction;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.client.model.Problem;
import dev.payoutdb.client.model.Resolution;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Closes payouts with the bank's answers. It compares the whole file with the stored payouts before it changes one. */
@Command(
        name = "resolve",
        description = {
            "Close uncertain or unresolved payouts with the bank's answer. Asks first.",
            "FILE is an exported CSV file, or any with the column idempotency_key, such as the bank's own. The columns resolve_as and bank_confirmation, or else the options, give the answer. Rows without an answer are skipped."
        })
final class ResolveCommand extends OperatorCommand {
    private static final int BATCH_SIZE = 1_000;
    private static final int CONCURRENCY = 8;

    @Mixin
    ResolutionFile file;

    @Option(names = "--dry-run", description = "Show what would be closed, and change nothing.")
    boolean isDryRun;

    @Mixin
    ConfirmationOption confirmation;

    @Option(
            names = "--reason",
            paramLabel = "TEXT",
            description = "Why. It is recorded with each payout, and required except in a dry run.")
    String reason = "";

    /** The payouts to close, by their new state and then by currency. */
    private final Map<PayoutState, Map<String, Sum>> plannedSums = new TreeMap<>();

    private final Map<Integer, Boolean> awaitsLostActionsByShard = new TreeMap<>();

    private long answerCount;
    private long failedCount;
    private int exitCode = ExitCodes.OK;

    record Report(long resolvedCount, long failedCount, long skippedCount, boolean dryRun) {}

    @Override
    protected boolean isLongRunning() {
        return true;
    }

    @Override
    protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal)
            throws IOException, InterruptedException {
        checkUsage(isDryRun || !reason.isBlank(), "Missing required option: '--reason=TEXT'");
        try (SpillFile<BankAnswer> answers = new SpillFile<>(BankAnswer.CODEC);
                SpillFile<Resolution> changes = new SpillFile<>(ResolutionFile.CODEC)) {
            long skippedCount = file.readResolutions(answer -> {
                answers.append(answer);
                answerCount++;
            });
            processBatches(
                    answers,
                    terminal,
                    "Checking",
                    batch -> planChanges(
                            batch,
                            findPayouts(client, Lists.transform(batch, BankAnswer::resolution)),
                            changes,
                            operator,
                            terminal));
            if (isDryRun) {
                terminal.printNote("Dry run: nothing was changed. It would close: " + describePlan());
            } else if (!plannedSums.isEmpty()) {
                terminal.confirm(confirmation.isConfirmed, "This permanently closes: " + describePlan(), "yes");
                processBatches(
                        changes, terminal, "Resolving", batch -> resolveBatch(batch, client, operator, terminal));
            }
            if (json) {
                terminal.printJson(new Report(answerCount - failedCount, failedCount, skippedCount, isDryRun));
            } else {
                terminal.printLine("%s %s, %s %s, %s without an answer"
                        .formatted(
                                Text.formatCount(answerCount - failedCount),
                                isDryRun ? "would be resolved" : "resolved",
                                Text.formatCount(failedCount),
                                isDryRun ? "would fail" : "failed",
                                Text.formatCount(skippedCount)));
            }
            return exitCode;
        }
    }

    private <T> void processBatches(SpillFile<T> source, Terminal terminal, String label, Consumer<List<T>> processor)
            throws IOException, InterruptedException {
        try (Progress progress = terminal.startProgress(label, answerCount)) {
            Tasks.processBatches(() -> source.readNext(BATCH_SIZE), CONCURRENCY, batch -> {
                processor.accept(batch);
                progress.advance(batch.size());
            });
        }
    }

    /** A payout that has the requested state already is no failure, so the command can be run again. */
    private synchronized void planChanges(
            List<BankAnswer> answers,
            Map<String, Payout> payouts,
            SpillFile<Resolution> changes,
            OperatorClient operator,
            Terminal terminal) {
        for (BankAnswer bankAnswer : answers) {
            Resolution answer = bankAnswer.resolution();
            Payout payout = payouts.get(answer.idempotencyKey());
            if (payout == null) {
                recordFailure(answer, "No payout has this key.", ExitCodes.ATTENTION, terminal);
                continue;
            }
            Optional<String> mismatch = bankAnswer.findMismatch(payout);
            if (mismatch.isPresent()) {
                recordFailure(answer, mismatch.get(), ExitCodes.ATTENTION, terminal);
            } else if (payout.state() != answer.state() || isAllowed(answer, payout)) {
                String refusal = findRefusal(answer, payout, operator);
                if (refusal.isEmpty()) {
                    // Only the shard can tell whether the file's version is from its lost records.
                    long version = answer.expectedVersion() == ResolutionFile.CURRENT_VERSION
                            ? payout.version()
                            : answer.expectedVersion();
                    changes.append(new Resolution(
                            answer.idempotencyKey(), answer.state(), version, answer.bankConfirmation()));
                    plannedSums
                            .computeIfAbsent(answer.state(), _ -> new TreeMap<>())
                            .computeIfAbsent(payout.currency(), _ -> new Sum())
                            .add(payout.amountMinor());
                } else {
                    recordFailure(answer, refusal, ExitCodes.ATTENTION, terminal);
                }
            }
        }
    }

    private synchronized boolean awaitsLostActions(OperatorClient operator, int shard) {
        return awaitsLostActionsByShard.computeIfAbsent(
                shard, _ -> operator.listLedgers(shard).stream().anyMatch(GapLedger::awaitsResume));
    }

    private static boolean isAllowed(Resolution answer, Payout payout) {
        return switch (answer.state()) {
            case PAID -> payout.allowedActions().contains(PayoutAction.RESOLVE_AS_PAID);
            case DECLINED -> payout.allowedActions().contains(PayoutAction.RESOLVE_AS_DECLINED);
            case CANCELLED -> payout.allowedActions().contains(PayoutAction.RESOLVE_AS_CANCELLED);
            case PENDING, UNCERTAIN, SUBMITTED -> false;
        };
    }

    /** Returns why the shard would refuse {@code answer}, or an empty string. */
    private String findRefusal(Resolution answer, Payout payout, OperatorClient operator) {
        if (!isAllowed(answer, payout)) {
            return payout.allowedActions().contains(PayoutAction.RESOLVE_AS_PAID)
                    ? "The bank may have paid this key: see conflicting_receipts. If the bank confirms that they moved no money, settle the conflict with receipts_reversed first."
                    : "The payout is %s. Only an uncertain, overdue or unresolved one can be resolved."
                            .formatted(payout.state());
        }
        return answer.expectedVersion() == ResolutionFile.CURRENT_VERSION
                        || answer.expectedVersion() == payout.version()
                        || (payout.state() != PayoutState.UNCERTAIN
                                && !payout.overdue()
                                && awaitsLostActions(operator, payout.commit().shard()))
                ? ""
                : "The payout has changed since the export. Export it again, and check the bank's answer.";
    }

    private String describePlan() {
        return plannedSums.isEmpty()
                ? "nothing."
                : plannedSums.entrySet().stream()
                        .flatMap(state -> state.getValue().entrySet().stream()
                                .map(sum -> "%s as %s (%s %s)"
                                        .formatted(
                                                Text.formatCount(sum.getValue().getCount()), state.getKey(),
                                                Text.formatAmount(sum.getValue().getAmountMinor(), sum.getKey()),
                                                        sum.getKey())))
                        .collect(Collectors.joining(", ", "", "."));
    }

    private void resolveBatch(
            List<Resolution> batch, PayoutdbClient client, OperatorClient operator, Terminal terminal) {
        List<Result> results = operator.resolvePayouts(batch, reason);
        Map<Resolution, Problem> conflicts = new LinkedHashMap<>();
        for (int index = 0; index < batch.size(); index++) {
            Problem problem = results.get(index).error();
            if (problem == null) {
                continue;
            }
            if (problem.status() == 401 || problem.status() == 403) {
                throw PayoutdbException.create(problem);
            }
            if (problem.status() == 409) {
                conflicts.put(batch.get(index), problem);
            } else {
                recordFailure(
                        batch.get(index),
                        problem.detail(),
                        problem.isTransient() ? ExitCodes.UNAVAILABLE : ExitCodes.ATTENTION,
                        terminal);
            }
        }
        // A retry conflicts with its own first attempt.
        Map<String, Payout> payouts = findPayouts(client, List.copyOf(conflicts.keySet()));
        conflicts.forEach((resolution, problem) -> {
            Payout payout = payouts.get(resolution.idempotencyKey());
            if (payout == null || payout.state() != resolution.state() || isAllowed(resolution, payout)) {
                recordFailure(resolution, problem.detail(), ExitCodes.ATTENTION, terminal);
            }
        });
    }

    private static Map<String, Payout> findPayouts(PayoutdbClient client, List<Resolution> resolutions) {
        return PayoutLookup.findPayouts(
                client, resolutions.stream().map(Resolution::idempotencyKey).toList());
    }

    private synchronized void recordFailure(
            Resolution resolution, String cause, int failureExitCode, Terminal terminal) {
        terminal.printNote("error: %s: %s".formatted(resolution.idempotencyKey(), cause));
        failedCount++;
        exitCode = Math.max(exitCode, failureExitCode);
    }
}
