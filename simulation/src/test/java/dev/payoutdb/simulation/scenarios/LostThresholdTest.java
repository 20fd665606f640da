package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.EmployerSettings;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.proto.PayoutListing;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.RunHoldView;
import dev.payoutdb.core.proto.SalvageStatus;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.PayFileClient.Outcome;
import dev.payoutdb.simulation.workload.Results;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A loss of records has taken a threshold, and the operator repeats the files before it. */
class LostThresholdTest extends HoldScenario {
    private static final EmployerSettings SETTINGS = EmployerSettings.newBuilder()
            .setApprovalThresholds(
                    EmployerSettings.ApprovalThresholds.newBuilder().putAmountsByCurrency("USD", 1_000))
            .build();

    private void setSettings(EmployerSettings settings, int expectedVersion) {
        AdminRequest.Builder request = AdminRequest.newBuilder()
                .setPayFile(PayFileRequest.newBuilder()
                        .setEmployer(Employers.DEFAULT)
                        .setPutEmployer(PayFileRequest.EmployerUpdate.newBuilder()
                                .setSettings(settings)
                                .setExpectedVersion(expectedVersion)));
        assertThat(Results.findValue(this.<Result<AdminReply>>awaitResult(
                                onResult -> operator.sendToPrimary(HOME_SHARD, request, onResult)))
                        .orElseThrow()
                        .getPayFile()
                        .getEmployersList())
                .hasSize(1);
    }

    private void restoreWithoutResume(List<ShardBackup> backups) {
        ShardBackup.restoreCluster(cluster, backups);
        cluster.healAll();
        runUntil(
                "every shard is restored",
                () -> cluster.getShards().stream()
                        .allMatch(shard -> cluster.getModel(shard)
                                .getLedgers()
                                .lastEntry()
                                .getValue()
                                .isForced()));
        runUntil("the bank holds no request", bank::isSettled);
        cluster.getShards().forEach(this::signOffWithoutResume);
        cluster.runFor(3_000);
    }

    @SeededTest
    void holdsAFileThatIsRepeatedBeforeItsThreshold(long seed) {
        startPayroll(seed);
        List<ShardBackup> backups = createBackups();
        setSettings(SETTINGS, 0);
        payRows(createRows("large", List.of(ANN, BOB)));
        restoreWithoutResume(backups);

        payRows(createRows("large", List.of(ANN, BOB)));
        resumeOutbox(OTHER_SHARD);
        cluster.runFor(3_000);
        setSettings(SETTINGS, 0);

        PayFileReply unapproved = awaitResult(onReply -> approver.listUnapprovedRuns(Employers.DEFAULT, onReply));
        resumeOutbox(HOME_SHARD);
        cluster.runFor(OBSERVATION_MS);
        assertPaymentCount(0, ANN, BOB);
        assertThat(unapproved.getHoldsList())
                .extracting(RunHoldView::getState)
                .containsExactly(RunHoldView.State.AWAITING_APPROVAL);
        approveRun("large");
        awaitReceipts(List.of(ANN.deriveKey("large"), BOB.deriveKey("large")));
        setSettings(EmployerSettings.getDefaultInstance(), 1);
    }

    @SeededTest
    void paysARepeatedFileWithoutAThresholdAtTheResume(long seed) {
        startPayroll(seed);
        restoreWithoutResume(createBackups());
        payRows(createRows("small", List.of(ANN, BOB, CYD)));
        operator.cancelPayout(OTHER_SHARD, CYD.deriveKey("small"));
        String reissueKey = write(
                createSession(), Reissues.createRequest(awaitState(CYD.deriveKey("small"), PayoutState.CANCELLED)));
        restart(cluster.getPrimary(HOME_SHARD));
        cluster.runFor(OBSERVATION_MS);

        cluster.getShards().forEach(this::resumeOutbox);

        awaitReceipts(List.of(ANN.deriveKey("small"), BOB.deriveKey("small"), reissueKey));
    }

    @Test
    void repeatsAPaidReplacementAfterARestore() {
        startPayroll(1);
        setSettings(SETTINGS, 0);
        String key = BOB.deriveKey("january");
        payRows(createRows("january", List.of(BOB)));
        approveRun("january");
        awaitState(key, PayoutState.PAID);
        List<ShardBackup> backups = createBackups();
        bank.returnPayout(key, "R01");
        awaitState(key, PayoutState.DECLINED);
        List<PayoutSubmission> replacement =
                List.of(BOB.createRow("january", "corrected").withReplaces(key));
        payRows(replacement);
        approveRun("january");
        awaitState("corrected", PayoutState.PAID);
        restoreWithoutResume(backups);

        Outcome repetition = runClient(createClient(replacement));

        cluster.getShards().forEach(this::resumeOutbox);
        setSettings(EmployerSettings.getDefaultInstance(), 1);
        assertThat(repetition.countCommittedRows())
                .as("committed rows of %s", repetition)
                .isEqualTo(1);
        assertThat(readPayout("corrected").getEvidence().getPayRunId()).isEqualTo("january");
    }

    @Test
    void listsASalvagedHeldPayoutForReview() {
        startWithOneRegion(1, 1);
        stallReplication();
        payAt("friday", createSchedule(DAY_MS), ANN);
        Machine witness = cluster.getMachines(Site.EAST).stream()
                .filter(machine -> machine.getSpec().witnessGroup().equals(ClusterConfig.MAIN_WITNESS_GROUP)
                        && machine.getName().startsWith("witness"))
                .findFirst()
                .orElseThrow();
        Machine.DiskImage volume = witness.copyDisk();
        loseEast();
        forceFailover();
        confirmAndSignOff();

        witness.restoreDisk(volume);
        witness.start();
        cluster.runFor(2 * OBSERVATION_MS);

        Result<AdminReply> listing = awaitResult(onResult -> operator.listPayouts(
                0,
                PayoutListing.newBuilder()
                        .setLedgerEpoch(getNewestLedger().getEpoch())
                        .setSalvaged(true)
                        .setLimit(10),
                onResult));
        assertThat(Results.findValue(listing).orElseThrow().getPayoutsList())
                .extracting(StoredPayout::getSalvageStatus)
                .containsExactly(SalvageStatus.NEEDS_REVIEW);
    }
}
