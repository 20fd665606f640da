package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.PayFileFinding.Kind;
import dev.payoutdb.core.proto.PayPeriod.RunType;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.ShardBackup;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A client outlives the loss of its admitted file and submits one row, and another version of the payroll has changed that row's amount. */
class LostFilePartTest extends HoldScenario {
    private static final long HOUR_MS = 3_600_000;

    private void loseFile(PayFileDeclaration.Builder declaration) {
        List<ShardBackup> backups = createBackups();
        admit(declaration, BOB, ANN);
        restoreCluster(backups);
    }

    private void loseFileOfJanuary() {
        startPayroll(1);
        loseFile(declareRun("january"));
    }

    private void restoreAgain() {
        Map<Integer, Long> epochsByShard =
                Maps.toMap(cluster.getShards(), shard -> cluster.getModel(shard).getEpoch());
        ShardBackup.restoreCluster(cluster, createBackups());
        cluster.healAll();
        epochsByShard.forEach((shard, epoch) -> runUntil(
                "the second restore starts an epoch",
                () -> cluster.getModel(shard).getEpoch() > epoch));
        finishRestore();
    }

    private void submitPart() {
        assertThat(submitRows("january", BOB)).allMatch(Result.Success.class::isInstance);
    }

    private void assertPartIsRefused() {
        assertThat(submitRows("january", BOB).getFirst())
                .isInstanceOfSatisfying(
                        Result.Failure.class,
                        failure -> assertThat(failure.error().message()).contains("may repeat the wage"));
    }

    private void payOtherVersion() {
        pay(declareRun("retry"), BOB.withAmount(1), ANN);
    }

    /** Under another account ID, only the rule for lost files refuses the row, and not the rule for periods. */
    private void assertOtherVersionIsRefused() {
        assertFindings(tryPay(declareRun("retry"), BOB.withAccountId("other").withAmount(1), ANN), Kind.REPEATED_WAGE);
        assertFindings(tryPay(declareRun("retry"), BOB.withAmount(1), ANN), Kind.REPEATED_WAGE);
    }

    @Test
    void refusesTheOtherVersionAfterThePart() {
        loseFileOfJanuary();
        submitPart();

        assertOtherVersionIsRefused();
    }

    @Test
    void refusesThePartAfterTheOtherVersion() {
        loseFileOfJanuary();
        payOtherVersion();

        assertPartIsRefused();
    }

    @Test
    void refusesTheOtherVersionAfterAPartThatIsHoursLate() {
        loseFileOfJanuary();
        advanceClocks(2 * HOUR_MS);
        submitPart();

        assertOtherVersionIsRefused();
    }

    @Test
    void refusesAPartThatIsDaysLate() {
        loseFileOfJanuary();
        advanceClocks(3 * DAY_MS);
        payOtherVersion();
        advanceClocks(3 * DAY_MS);

        assertPartIsRefused();
    }

    @Test
    void refusesThePartByAClockThatIsBehindTheLoss() {
        loseFileOfJanuary();
        stepNodeClocks(-HOUR_MS);
        payOtherVersion();

        assertPartIsRefused();
    }

    @Test
    void paysAnotherAmountOnceTheWindowOfTheLossHasEnded() {
        loseFileOfJanuary();
        advanceClocks(5 * DAY_MS);
        payOtherVersion();

        submitPart();
    }

    /** Fills the row of Bob's destination, so that later claims are indexed by their amount. */
    private void loseFileOfSharedDestination() {
        startPayroll(1);
        pay(
                declareRun("december"),
                createWages("w", 20).stream()
                        .map(wage -> wage.withAccountNumber(BOB.accountNumber()))
                        .toArray(Wage[]::new));
        loseFile(declareRun("january"));
    }

    @Test
    void refusesTheOtherVersionAtASharedDestination() {
        loseFileOfSharedDestination();
        submitPart();

        assertOtherVersionIsRefused();
    }

    @Test
    void refusesThePartAtASharedDestination() {
        loseFileOfSharedDestination();
        payOtherVersion();

        assertPartIsRefused();
    }

    @Test
    void refusesTheOtherVersionAfterASecondLoss() {
        loseFileOfJanuary();
        submitPart();
        restoreAgain();

        assertOtherVersionIsRefused();
    }

    @Test
    void refusesThePartAfterASecondLoss() {
        loseFileOfJanuary();
        payOtherVersion();
        restoreAgain();

        assertPartIsRefused();
    }

    /** The part inherits the period of its run's surviving file. */
    private void loseAddedRowsOfJanuary() {
        startPayroll(1);
        pay(declareRun("january", 1, 31, RunType.REGULAR), CYD);
        loseFile(declareRun("january").setAddRows(true));
    }

    @Test
    void refusesTheOtherVersionAfterAPartThatHasAPeriod() {
        loseAddedRowsOfJanuary();
        submitPart();

        assertOtherVersionIsRefused();
    }

    @Test
    void paysTheNextPeriodAfterAPartThatHasAPeriod() {
        loseAddedRowsOfJanuary();
        submitPart();

        pay(declareRun("february", 32, 59, RunType.REGULAR), BOB.withAmount(1), ANN);
    }
}
