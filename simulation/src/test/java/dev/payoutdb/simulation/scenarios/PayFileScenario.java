package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.PayRunKeys;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.PayFileFinding.Kind;
import dev.payoutdb.core.proto.PayPeriod;
import dev.payoutdb.core.proto.PayPeriod.RunType;
import dev.payoutdb.core.proto.PayRunClosure;
import dev.payoutdb.core.proto.PayRunRequest;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.workload.Cancellations;
import dev.payoutdb.simulation.workload.PayFileClient;
import dev.payoutdb.simulation.workload.PayFileClient.Outcome;
import dev.payoutdb.simulation.workload.PayFileClient.PayFile;
import dev.payoutdb.simulation.workload.WageAudit;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The steps of a payroll on two shards. Ann's account is on the home shard, and Bob's and Cyd's are on the other. */
abstract class PayFileScenario extends ForcedScenario {
    static final ShardMap SHARD_MAP = new ShardMap(2);
    static final int HOME_SHARD = SHARD_MAP.getHomeShard(Employers.DEFAULT);
    static final int OTHER_SHARD = 1 - HOME_SHARD;
    static final long DAY_MS = 86_400_000;
    static final Wage ANN = new Wage(findAccountId("ann", HOME_SHARD), "", 215_075, "5550101");
    static final Wage BOB = new Wage(findAccountId("bob", OTHER_SHARD), "", 148_000, "5550102");
    static final Wage CYD = new Wage(findAccountId("cyd", OTHER_SHARD), "", 325_710, "5550103");

    record Wage(String accountId, String split, long amountMinor, String accountNumber) {
        Wage withAmount(long newAmountMinor) {
            return new Wage(accountId, split, newAmountMinor, accountNumber);
        }

        Wage withAccountId(String newAccountId) {
            return new Wage(newAccountId, split, amountMinor, accountNumber);
        }

        Wage withSplit(String newSplit) {
            return new Wage(accountId, newSplit, amountMinor, accountNumber);
        }

        Wage withAccountNumber(String newAccountNumber) {
            return new Wage(accountId, split, amountMinor, newAccountNumber);
        }

        String deriveKey(String payRunId) {
            return PayRunKeys.deriveKey(payRunId, accountId, split);
        }

        PayoutSubmission createRow(String payRunId, String key) {
            PayoutRequest request = PayoutRequest.newBuilder()
                    .setIdempotencyKey(key)
                    .setAccountId(accountId)
                    .setAmountMinor(amountMinor)
                    .setCurrency("USD")
                    .setDestination(Destination.newBuilder()
                            .setRoutingNumber("011000015")
                            .setAccountNumber(accountNumber)
                            .setHolderName("Holder"))
                    .setReference(WageAudit.createReference(accountNumber))
                    .build();
            return new PayoutSubmission(request, payRunId, "", split);
        }
    }

    Cancellations cancellations;
    private WageAudit wageAudit;

    private static String findAccountId(String name, int shard) {
        return IntStream.iterate(1, number -> number + 1)
                .mapToObj(number -> name + number)
                .filter(accountId -> SHARD_MAP.getAccountShard(accountId) == shard)
                .findFirst()
                .orElseThrow();
    }

    void startPayroll(long seed) {
        startPayroll(seed, new ClusterConfig());
    }

    void startPayroll(long seed, ClusterConfig config) {
        start(seed, config.setShardCount(SHARD_MAP.shardCount()));
        cancellations = new Cancellations(cluster, operator);
        wageAudit = new WageAudit(cluster);
    }

    static PayFileDeclaration.Builder declareRun(String payRunId) {
        return PayFileDeclaration.newBuilder().setPayRunId(payRunId);
    }

    static PayFileDeclaration.Builder declareRun(String payRunId, int startDay, int endDay, RunType runType) {
        return declareRun(payRunId)
                .setPeriod(PayPeriod.newBuilder()
                        .setStartDay(startDay)
                        .setEndDay(endDay)
                        .setRunType(runType));
    }

    static PayFileDeclaration.Builder declareCorrection(String payRunId, String correctedId) {
        return declareRun(payRunId).addCorrects(correctedId);
    }

    /** Returns {@code count} wages with a destination each, which fill several pages. */
    static List<Wage> createWages(String prefix, int count) {
        return IntStream.range(0, count)
                .mapToObj(index ->
                        new Wage(prefix + index, "", 100_000 + index, "7" + (prefix.hashCode() & 0xffff) + "0" + index))
                .toList();
    }

    static List<PayoutSubmission> createRows(String payRunId, List<Wage> wages) {
        return wages.stream()
                .map(wage -> wage.createRow(payRunId, wage.deriveKey(payRunId)))
                .toList();
    }

    PayFileClient createClient(PayFileDeclaration.Builder declaration, Wage... wages) {
        return createClient(declaration, createRows(declaration.getPayRunId(), List.of(wages)));
    }

    PayFileClient createClient(PayFileDeclaration.Builder declaration, List<PayoutSubmission> rows) {
        return new PayFileClient(clients, operator, new PayFile(declaration.build(), rows));
    }

    Outcome runClient(PayFileClient client) {
        return awaitResult(client::payFile);
    }

    Outcome tryPay(PayFileDeclaration.Builder declaration, Wage... wages) {
        return runClient(createClient(declaration, wages));
    }

    /** Pays a file, all of whose rows must be committed. */
    void pay(PayFileDeclaration.Builder declaration, Wage... wages) {
        Outcome outcome = tryPay(declaration, wages);
        assertThat(outcome.countCommittedRows())
                .as("committed rows of %s", outcome)
                .isEqualTo(wages.length);
    }

    /** Has a file admitted, and kills its client before the first payout. */
    void admit(PayFileDeclaration.Builder declaration, Wage... wages) {
        Outcome outcome = runClient(createClient(declaration, wages).killAfterRows(0));
        assertThat(outcome.isAdmitted()).as("admission of %s", outcome).isTrue();
    }

    static void assertFindings(Outcome outcome, Kind... kinds) {
        assertThat(outcome.listKinds()).as("findings of %s", outcome).containsExactly(kinds);
        assertThat(outcome.isAdmitted()).isFalse();
    }

    /** Submits payouts of a run without declaring a file. */
    List<Result<WrittenPayout>> submitRows(String payRunId, Wage... wages) {
        return awaitResult(
                onResults -> createSession().submitFileRows(createRows(payRunId, List.of(wages)), false, onResults));
    }

    void cancelRun(String payRunId) {
        cluster.getShards().forEach(shard -> cancelRun(payRunId, shard));
    }

    void cancelRun(String payRunId, int shard) {
        assertThat(this.<Optional<StoredPayRun>>awaitResult(
                        onResult -> cancellations.cancelPayRun(shard, payRunId, onResult)))
                .isPresent();
    }

    void closeRun(String payRunId, String correctedBy) {
        AdminRequest.Builder request = AdminRequest.newBuilder()
                .setPayRun(PayRunRequest.newBuilder()
                        .setPayRunId(payRunId)
                        .setClose(PayRunClosure.newBuilder().setCorrectedBy(correctedBy)));
        for (int shard : cluster.getShards()) {
            assertThat(this.<Result<AdminReply>>awaitResult(
                            onResult -> operator.sendToPrimary(shard, request, onResult)))
                    .isInstanceOf(Result.Success.class);
        }
    }

    /** Cancels the run once {@code paidWage} is paid, and while {@code stoppedWages} are unsent. */
    void cancelPartlyPaidRun(String payRunId, Wage paidWage, Wage... stoppedWages) {
        Wage[] wages = ObjectArrays.concat(paidWage, stoppedWages);
        runClient(createClient(declareRun(payRunId), wages).killAfterRows(1));
        awaitState(paidWage.deriveKey(payRunId), PayoutState.PAID);
        setOutboxesPaused(true);
        pay(declareRun(payRunId), wages);
        cancelRun(payRunId);
        setOutboxesPaused(false);
    }

    void setOutboxesPaused(boolean isPaused) {
        cluster.getShards().forEach(shard -> operator.setOutboxPaused(shard, isPaused));
        cluster.runFor(1_000);
    }

    /** Lets time pass on the clocks by which wages age. */
    void advanceClocks(long stepMs) {
        stepNodeClocks(stepMs);
        cluster.findMachines(machine -> machine.getSpec().kind() == ProcessKind.WITNESS && machine.isRunning())
                .forEach(witness -> witness.getLoop().stepWallClock(stepMs));
        cluster.runFor(500);
    }

    /** Makes the nodes' clocks wrong. */
    void stepNodeClocks(long stepMs) {
        cluster.findMachines(machine -> machine.getSpec().kind() == ProcessKind.NODE)
                .forEach(node -> node.getLoop().stepWallClock(stepMs));
    }

    /** Asserts how often the bank has paid the destination of each of {@code wages}. */
    void assertPaymentCount(int expectedCount, Wage... wages) {
        cluster.runFor(3_000);
        for (Wage wage : wages) {
            assertThat(wageAudit.listNetPayments(WageAudit.createReference(wage.accountNumber())))
                    .as("payments of %s", wage)
                    .hasSize(expectedCount);
        }
    }

    void restoreCluster(List<ShardBackup> backups) {
        ShardBackup.restoreCluster(cluster, backups);
        cluster.healAll();
        finishRestore();
    }

    void finishRestore() {
        runUntil(
                "every shard is restored",
                () -> cluster.getShards().stream()
                        .allMatch(shard -> cluster.getModel(shard)
                                .getLedgers()
                                .lastEntry()
                                .getValue()
                                .isForced()));
        confirmAndSignOff();
    }

    void startLosingHomeRecords(long seed) {
        startLosingRecords(seed, HOME_SHARD);
    }

    void recoverHomeShard() {
        recoverShard(HOME_SHARD);
    }

    /** From now on, only the primary of {@code shard} and the witnesses get that shard's records. */
    void startLosingRecords(long seed, int shard) {
        startPayroll(seed, new ClusterConfig().setOneRegionWitnesses());
        network.dropPackets(
                packet -> packet.isReplication() && packet.envelope().getShard() == shard);
    }

    /** Forces a failover of {@code shard} alone, to witnesses that lack its last records. */
    void recoverShard(int shard) {
        cluster.runFor(1_000);
        Machine target = cluster.getNodes(shard).get(1);
        network.dropPackets(packet -> packet.envelope().getShard() == shard
                && Stream.of(packet.source(), packet.destination())
                        .anyMatch(name ->
                                getMachine(name).getSpec().witnessGroup().equals(ClusterConfig.MAIN_WITNESS_GROUP)
                                        && getMachine(name).getSpec().kind() == ProcessKind.WITNESS));
        cluster.getPrimary(shard).destroy();
        cluster.runFor(3_000);
        operator.forceFailover(target, ClusterConfig.SPARE_WITNESS_GROUP);
        runUntil("the forced epoch starts", () -> cluster.getModel(shard).getEpoch() > 1);
        runUntil("the bank holds no request", bank::isSettled);
        confirmAndSignOff(shard);
    }
}
