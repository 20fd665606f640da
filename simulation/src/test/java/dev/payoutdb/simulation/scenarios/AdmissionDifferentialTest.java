package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.proto.PaySchedule;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayFile.State;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.runtime.SeededRandom;
import dev.payoutdb.simulation.workload.PayFileClient;
import dev.payoutdb.simulation.workload.PayFileClient.Outcome;
import dev.payoutdb.simulation.workload.PayFileClient.PayFile;
import dev.payoutdb.simulation.workload.WageAudit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sends random files, some with one row that cannot be paid, through a dry run, a seal and their submission. The three must agree with each
 * other and with a model. Clients are killed, and resend their files or requests. In the end each wage must have exactly the expected payment.
 */
class AdmissionDifferentialTest extends HoldScenario {
    private static final int FILE_COUNT = 40;

    private static final List<String> EMPLOYERS = List.of(Employers.DEFAULT, "acme", "bolt");

    private enum Defect {
        NONE,
        INVALID_ROUTING_NUMBER,
        ABSENT_ORIGINAL,
        STALE_ORIGINAL,
        SECOND_REPLACEMENT,
        CHANGED_KEY,
        OTHER_EMPLOYER
    }

    /** One wage in the model. Its rows have their IDs as the employer writes them. */
    private static final class ExpectedWage {
        final String employer;
        final PayoutSubmission firstRow;
        PayoutSubmission lastRow;
        boolean isReturned;
        /** An amendment of {@code lastRow} was admitted, and never submitted. */
        boolean hasAbandonedAmendment;

        ExpectedWage(String employer, PayoutSubmission row) {
            this.employer = employer;
            firstRow = row;
            lastRow = row;
        }

        String getStoredKey() {
            return Employers.toStoredId(employer, lastRow.request().getIdempotencyKey());
        }
    }

    /** A file's employer, run and date. Each employer has one held run, and a new run for each other file. */
    private record Target(String employer, String payRunId, boolean isHeld) {}

    private final Map<String, ExpectedWage> wagesByReference = new LinkedHashMap<>();
    private SeededRandom random;
    private PaySchedule schedule;
    private int keyCount;

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void paysExactlyTheRowsOfTheAdmittedFiles(long seed) {
        startPayroll(seed);
        random = cluster.getWorld().random().split();
        schedule = createSchedule(DAY_MS);
        WageAudit audit = new WageAudit(cluster);

        for (int index = 0; index < FILE_COUNT; index++) {
            boolean isHeld = random.nextBoolean();
            sendRandomFile(new Target(random.drawElement(EMPLOYERS), isHeld ? "held" : "run" + index, isHeld));
            if (random.drawChance(0.3)) {
                returnRandomWage();
            }
        }
        advanceAllClocks(DAY_MS);
        cluster.runFor(OBSERVATION_MS);

        wagesByReference.forEach((reference, wage) -> assertThat(audit.listNetPayments(reference))
                .as("net payments of %s", reference)
                .isEqualTo(wage.isReturned ? List.of() : List.of(wage.getStoredKey())));
    }

    private void sendRandomFile(Target target) {
        List<PayoutSubmission> newRows = Stream.generate(() -> createNewRow(target))
                .limit(random.nextInt(1, 4))
                .toList();
        Optional<ExpectedWage> replaced = drawWage(wage -> isReplaceable(wage, target));
        List<PayoutSubmission> rows = new ArrayList<>(newRows);
        replaced.ifPresent(wage -> rows.add(createReplacement(target, wage.lastRow)));
        Optional<PayoutSubmission> badRow = createBadRow(target, replaced);
        badRow.ifPresent(rows::add);
        PayFile file = createFile(target, rows);

        Outcome dryRun = runClient(new PayFileClient(clients, operator, file).setDryRun());
        int submittedRowCount = random.nextInt(newRows.size(), rows.size() + 1);
        Outcome seal = runClient(
                new PayFileClient(clients, operator, file).killAfterRows(random.nextBoolean() ? submittedRowCount : 0));

        assertThat(dryRun.reply().getError()).isEqualTo(seal.reply().getError());
        assertThat(dryRun.reply().getFile().getState() == State.PASSED)
                .as("verdict of the dry run of %s", file)
                .isEqualTo(seal.isAdmitted());
        assertThat(seal.isAdmitted()).as("admission of %s, with %s", file, seal).isEqualTo(badRow.isEmpty());
        if (badRow.isPresent()) {
            assertThat(seal.reply().getError().getMessage() + seal.reply().getFindingsList())
                    .contains(badRow.get().request().getIdempotencyKey());
            // The refused file has claimed nothing, so any employer can pay its new rows.
            Target other = new Target(random.drawElement(EMPLOYERS), target.payRunId(), target.isHeld());
            resendRows(other, newRows, true);
            return;
        }
        assertThat(seal.countCommittedRows()).isEqualTo(seal.results().size());
        if (replaced.isPresent()
                && !replaced.get().isReturned
                && seal.results().size() < rows.size()
                && random.nextBoolean()) {
            replaced.get().hasAbandonedAmendment = true;
            resendRows(target, newRows, random.nextBoolean());
        } else {
            resendRows(target, rows, random.nextBoolean());
        }
    }

    /** Sends {@code rows} as a file or as one request. Each must then have a payout. */
    private void resendRows(Target target, List<PayoutSubmission> rows, boolean isDeclared) {
        PayFile file = createFile(target, rows);
        List<Result<WrittenPayout>> results = isDeclared
                ? runClient(new PayFileClient(clients, operator, file)).results()
                : awaitResult(onResults -> createSession().submitFileRows(file.rows(), false, onResults));
        assertThat(results).as("results of %s", file).hasSize(rows.size()).allMatch(Result.Success.class::isInstance);
        for (PayoutSubmission row : rows) {
            ExpectedWage wage = wagesByReference.computeIfAbsent(
                    row.request().getReference(), _ -> new ExpectedWage(target.employer(), row));
            wage.lastRow = row;
            wage.isReturned = false;
        }
    }

    private static PayFile createFile(Target target, List<PayoutSubmission> rows) {
        return new PayFile(declareRun(target.payRunId()).setAddRows(true).build(), rows)
                .moveToEmployer(target.employer());
    }

    private PayoutSubmission moveRow(Target target, PayoutRequest.Builder request) {
        return new PayoutSubmission(
                (target.isHeld() ? request.setSchedule(schedule) : request.clearSchedule()).build(),
                target.payRunId(),
                "");
    }

    private String createKey() {
        return "k%04d".formatted(++keyCount);
    }

    private PayoutSubmission createNewRow(Target target) {
        String key = createKey();
        return moveRow(
                target,
                new Wage("w" + key, "", 100_000 + keyCount, "77" + (1_000 + keyCount))
                        .createRow("", key).request().toBuilder());
    }

    private PayoutSubmission createReplacement(Target target, PayoutSubmission original) {
        return moveRow(
                target,
                original.request().toBuilder()
                        .setReplaces(original.request().getIdempotencyKey())
                        .setIdempotencyKey(createKey())
                        .setAmountMinor(200_000 + keyCount));
    }

    private static boolean isReplaceable(ExpectedWage wage, Target target) {
        return wage.employer.equals(target.employer())
                && !wage.hasAbandonedAmendment
                && (wage.isReturned
                        || (target.isHeld() && wage.lastRow.request().hasSchedule()));
    }

    private Optional<ExpectedWage> drawWage(Predicate<ExpectedWage> filter) {
        List<ExpectedWage> candidates =
                wagesByReference.values().stream().filter(filter).toList();
        return candidates.isEmpty() ? Optional.empty() : Optional.of(random.drawElement(candidates));
    }

    /** @param replaced the wage that an earlier row of the file replaces */
    private Optional<PayoutSubmission> createBadRow(Target target, Optional<ExpectedWage> replaced) {
        Predicate<ExpectedWage> isOwn =
                wage -> wage.employer.equals(target.employer()) && !replaced.equals(Optional.of(wage));
        return switch (random.nextBoolean() ? Defect.NONE : random.drawElement(List.of(Defect.values()))) {
            case NONE -> Optional.empty();
            case INVALID_ROUTING_NUMBER -> Optional.of(mistypeRoutingNumber(createNewRow(target)));
            case ABSENT_ORIGINAL -> Optional.of(createNewRow(target).withReplaces("absent"));
            case STALE_ORIGINAL ->
                drawWage(isOwn.and(wage -> !wage.firstRow.equals(wage.lastRow)))
                        .map(wage -> createReplacement(target, wage.firstRow));
            case SECOND_REPLACEMENT -> replaced.map(wage -> createReplacement(target, wage.lastRow));
            case CHANGED_KEY ->
                drawWage(isOwn)
                        .map(wage -> moveRow(
                                target, wage.firstRow.request().toBuilder().setAmountMinor(7)));
            // A file of default that is not held asks no other shard, so that it is paid while one is down.
            case OTHER_EMPLOYER ->
                drawWage(wage -> !wage.employer.equals(target.employer())
                                && (target.isHeld() || !target.employer().equals(Employers.DEFAULT)))
                        .map(wage -> moveRow(target, wage.firstRow.request().toBuilder()));
        };
    }

    private void returnRandomWage() {
        drawWage(wage -> !wage.isReturned && !wage.lastRow.request().hasSchedule())
                .ifPresent(wage -> {
                    awaitState(wage.getStoredKey(), PayoutState.PAID);
                    bank.returnPayout(wage.getStoredKey(), "R01");
                    awaitState(wage.getStoredKey(), PayoutState.DECLINED);
                    wage.isReturned = true;
                });
    }
}
