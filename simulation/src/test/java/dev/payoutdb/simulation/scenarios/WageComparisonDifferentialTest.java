package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.PayFileFinding;
import dev.payoutdb.core.proto.PayFileFinding.Kind;
import dev.payoutdb.core.proto.PayPeriod;
import dev.payoutdb.core.proto.PayPeriod.RunType;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.workload.PayFileClient.Outcome;
import dev.payoutdb.simulation.workload.WageAudit;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random files against an exhaustive comparison by the table in docs/pay-runs.md, and against what each worker nets. */
class WageComparisonDifferentialTest extends RepeatedWageScenario {
    private static final int FILE_COUNT = 50;
    private static final int STEP_COUNT = 50;
    private static final int WINDOW_DAYS = 4;
    private static final int RETENTION_DAYS = 35;

    /** No multiple of it is the window or the retention, which the simulation's own time would exceed. */
    private static final int STEP_DAYS = 3;

    private record Row(Wage wage, int fileIndex, PayFileDeclaration declaration, int day) {}

    /** One worker's wage of one period, with the key of its newest payment. */
    private static final class Debt {
        final Wage wage;
        final int week;
        final String reference;
        String key;

        Debt(Wage wage, int week) {
            this.wage = wage;
            this.week = week;
            key = wage.deriveKey("week" + week);
            reference = WageAudit.createReference(key);
        }

        PayoutSubmission createRow(Wage changed, String payRunId, String rowKey) {
            return changeRequest(changed.createRow(payRunId, rowKey), request -> request.setReference(reference));
        }
    }

    private SplittableRandom random;
    private int keyCount;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("simulation.comparison-seeds", 3));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void findsWhatAnExhaustiveComparisonFinds(long seed) {
        startPayroll(seed);
        random = new SplittableRandom(seed);
        List<Row> admitted = new ArrayList<>();
        int day = 0;
        int cleanRowCount = 0;
        int repeatedRowCount = 0;
        for (int fileIndex = 0; fileIndex < FILE_COUNT; fileIndex++) {
            if (random.nextInt(3) == 0) {
                day += STEP_DAYS;
                advanceClocks(STEP_DAYS * DAY_MS);
            }
            PayFileDeclaration declaration = drawDeclaration(fileIndex, admitted);
            List<Row> earlierRows = new ArrayList<>(admitted);
            List<PayoutSubmission> rows = new ArrayList<>();
            List<Integer> requiredIndexes = new ArrayList<>();
            List<Integer> permittedIndexes = new ArrayList<>();
            for (int count = random.nextInt(1, 25); rows.size() < count; ) {
                Row row = new Row(drawWage(), fileIndex, declaration, day);
                if (earlierRows.stream().anyMatch(other -> isRepeated(row, other, false))) {
                    requiredIndexes.add(rows.size());
                }
                if (earlierRows.stream().anyMatch(other -> isRepeated(row, other, true))) {
                    permittedIndexes.add(rows.size());
                }
                earlierRows.add(row);
                rows.add(row.wage().createRow(declaration.getPayRunId(), "key" + keyCount++));
            }

            Outcome outcome =
                    runClient(createClient(declaration.toBuilder(), rows).killAfterRows(0));

            assertThat(outcome.reply().getFindingsList().stream().map(PayFileFinding::getRowIndex))
                    .as("findings of fileIndex=%d", fileIndex)
                    .containsAll(requiredIndexes)
                    .allMatch(permittedIndexes::contains);
            repeatedRowCount += requiredIndexes.size();
            cleanRowCount += rows.size() - permittedIndexes.size();
            if (outcome.isAdmitted()
                    || (random.nextInt(4) > 0
                            && runClient(createClient(declaration.toBuilder(), rows)
                                            .setConfirmation(outcome.getConfirmation())
                                            .killAfterRows(0))
                                    .isAdmitted())) {
                admitted = earlierRows;
            }
        }
        assertThat(List.of(cleanRowCount, repeatedRowCount)).allMatch(count -> count > 50);
    }

    private PayFileDeclaration drawDeclaration(int fileIndex, List<Row> admitted) {
        if (!admitted.isEmpty() && random.nextInt(4) == 0) {
            return admitted.get(random.nextInt(admitted.size())).declaration().toBuilder()
                    .setAddRows(true)
                    .build();
        }
        int startDay = 7 * random.nextInt(8);
        return (random.nextInt(4) == 0
                        ? declareRun("run" + fileIndex)
                        : declareRun(
                                "run" + fileIndex,
                                startDay,
                                startDay + (random.nextBoolean() ? 6 : 13),
                                random.nextInt(3) == 0 ? RunType.BONUS : RunType.REGULAR))
                .build();
    }

    /** A few accounts and destinations are so frequent that their claims overflow into the index's terms. */
    private Wage drawWage() {
        int account = random.nextInt(4) == 0 ? random.nextInt(2) : random.nextInt(40);
        int destination =
                random.nextInt(3) == 0 ? 900 + random.nextInt(2) : random.nextBoolean() ? account : random.nextInt(60);
        return new Wage(
                (random.nextInt(10) == 0 ? "00" : "") + (100 + account),
                random.nextBoolean() ? "" : "split" + random.nextInt(6),
                1_000 + random.nextInt(20),
                Integer.toString(5_550_000 + destination));
    }

    /** @param mayBeRenamed whether another account with the destination may be the same worker, which depends on further rows */
    private static boolean isRepeated(Row row, Row other, boolean mayBeRenamed) {
        boolean hasAccount = Integer.parseInt(row.wage().accountId())
                == Integer.parseInt(other.wage().accountId());
        boolean hasDestination = row.wage().accountNumber().equals(other.wage().accountNumber());
        boolean hasSplit = row.wage().split().equals(other.wage().split());
        boolean isEqual =
                row.wage().amountMinor() == other.wage().amountMinor() && (hasDestination || (hasAccount && hasSplit));
        int ageDays = row.day() - other.day();
        if (ageDays > RETENTION_DAYS) {
            return false;
        }
        if (row.fileIndex() == other.fileIndex()) {
            return hasAccount && hasDestination && hasSplit && isEqual;
        }
        if (row.declaration().getPayRunId().equals(other.declaration().getPayRunId())) {
            return hasAccount ? hasSplit || isEqual : hasDestination && hasSplit && (isEqual || mayBeRenamed);
        }
        if (!row.declaration().hasPeriod()) {
            return isEqual || (hasAccount && ageDays < WINDOW_DAYS);
        }
        if (!other.declaration().hasPeriod()) {
            return isEqual && ageDays < WINDOW_DAYS;
        }
        PayPeriod period = row.declaration().getPeriod();
        PayPeriod otherPeriod = other.declaration().getPeriod();
        return period.getRunType() == otherPeriod.getRunType()
                && Math.max(period.getStartDay(), otherPeriod.getStartDay())
                        <= Math.min(period.getEndDay(), otherPeriod.getEndDay())
                && (isEqual
                        || (period.getRunType() == RunType.REGULAR
                                && ((hasAccount && (hasSplit || hasDestination))
                                        || (hasDestination && period.equals(otherPeriod)))));
    }

    /** The clerks repeat wages in every way, and confirm a finding only for a wage that is owed. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void paysEachWageOnce(long seed) {
        startPayroll(seed);
        random = new SplittableRandom(seed);
        WageAudit audit = new WageAudit(cluster);
        List<Debt> debts = new ArrayList<>();
        for (int week = 0; week < 3; week++) {
            List<Debt> weekDebts = createDebts(week);
            payRows(
                    declareWeek("week" + week, week),
                    weekDebts.stream()
                            .map(debt -> debt.createRow(debt.wage, "week" + debt.week, debt.key))
                            .toArray(PayoutSubmission[]::new));
            debts.addAll(weekDebts);
            advanceClocks(7 * DAY_MS);
        }
        List<Debt> touchedDebts = IntStream.range(0, 10)
                .mapToObj(_ -> debts.get(random.nextInt(debts.size())))
                .toList();
        List<List<String>> returnedKeysByDebt =
                debts.stream().<List<String>>map(_ -> new ArrayList<>()).toList();
        for (int step = 0; step < STEP_COUNT; step++) {
            Debt debt = touchedDebts.get(random.nextInt(touchedDebts.size()));
            List<String> returnedKeys = returnedKeysByDebt.get(debts.indexOf(debt));
            if (random.nextInt(3) == 0) {
                returnPayment(debt.key);
                returnedKeys.add(debt.key);
                debt.key = payAgain(debt, debt.key, true);
            } else {
                payAgain(
                        debt,
                        returnedKeys.isEmpty() ? debt.key : returnedKeys.get(random.nextInt(returnedKeys.size())),
                        false);
            }
        }

        debts.forEach(debt -> awaitState(debt.key, PayoutState.PAID));
        cluster.runFor(10_000);
        assertThat(debts)
                .allSatisfy(debt ->
                        assertThat(audit.listNetPayments(debt.reference)).containsExactly(debt.key));
    }

    private static PayFileDeclaration.Builder declareWeek(String payRunId, int week) {
        return declareRun(payRunId, 7 * week, 7 * week + 6, RunType.REGULAR);
    }

    /** Returns each worker's deposit, and an equal garnishment to one agency. */
    private static List<Debt> createDebts(int week) {
        return createWages("w", 15).stream()
                .flatMap(wage -> List.of(wage, new Wage(wage.accountId(), "garnishment", 5_000, "5550900")).stream())
                .map(wage -> new Debt(wage, week))
                .toList();
    }

    /** Sends the wage as a reissue, a replacement of {@code failedKey}, an added row or a new run, and returns that key. */
    private String payAgain(Debt debt, String failedKey, boolean isOwed) {
        if (random.nextInt(4) == 0 && tryReissue(failedKey) instanceof Result.Success) {
            return Reissues.deriveKey(failedKey);
        }
        String key = "key" + keyCount++;
        Wage changed = random.nextBoolean() ? debt.wage : debt.wage.withAmount(debt.wage.amountMinor() + keyCount);
        changed = random.nextBoolean() ? changed : changed.withAccountNumber("556" + keyCount);
        boolean isReplacement = random.nextBoolean();
        PayFileDeclaration.Builder declaration = random.nextBoolean()
                ? declareRun("week" + debt.week).setAddRows(true)
                : isReplacement && random.nextBoolean() ? declareRun("") : declareWeek(key, debt.week);
        PayoutSubmission row = debt.createRow(changed, declaration.getPayRunId(), key);
        List<PayoutSubmission> rows = List.of(isReplacement ? row.withReplaces(failedKey) : row);
        if (isOwed) {
            payAndConfirm(declaration, rows);
        } else {
            assertThat(runClient(createClient(declaration, rows)).listKinds()).doesNotContain(Kind.CHANGED_RUN);
        }
        return key;
    }
}
