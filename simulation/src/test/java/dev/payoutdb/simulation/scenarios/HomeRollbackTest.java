package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.PayFileFinding.Kind;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.simulation.cluster.ClusterImage;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.Packet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The home shard starts from disks that may be old, and the bank's log has no receipt of its own keys or accounts. */
class HomeRollbackTest extends PayFileScenario {
    private static final String RUN_ID = IntStream.iterate(0, number -> number + 1)
            .mapToObj(number -> "january-" + number)
            .filter(runId -> SHARD_MAP.getClaimShard(BOB.deriveKey(runId)) == OTHER_SHARD)
            .findFirst()
            .orElseThrow();

    @ParameterizedTest(name = "seed={0} isOtherShardLate={1}")
    @CsvSource({"1,true", "2,true", "3,true", "1,false", "2,false", "3,false"})
    void refusesARepetitionOfAFileThatOnlyAnotherShardHasRestored(long seed, boolean isOtherShardLate) {
        startPayroll(seed);
        cluster.runFor(3_000);
        ClusterImage image = new ClusterImage(cluster, cluster.getMachines());
        startAllMachines();
        pay(declareRun(RUN_ID), BOB);
        awaitState(BOB.deriveKey(RUN_ID), PayoutState.PAID);

        image.restoreDisks();
        startAndSignOff(isOtherShardLate);

        List<Kind> kinds = tryPay(declareRun("retry"), BOB).listKinds();
        assertPaymentCount(1, BOB);
        assertThat(kinds).containsExactly(Kind.REPEATED_WAGE);
        pay(declareRun(RUN_ID), BOB);
        assertPaymentCount(1, BOB);
    }

    @ParameterizedTest(name = "seed={0} isOtherShardLate={1}")
    @CsvSource({"1,true", "2,true", "3,true", "1,false", "2,false", "3,false"})
    void refusesAnotherAmountAfterAPartOfAFileThatTheDisksLack(long seed, boolean isOtherShardLate) {
        startPayroll(seed);
        cluster.runFor(3_000);
        ClusterImage image = new ClusterImage(cluster, cluster.getMachines());
        startAllMachines();
        pay(declareRun(RUN_ID), BOB);
        awaitState(BOB.deriveKey(RUN_ID), PayoutState.PAID);
        admit(declareRun("bonus"), CYD, ANN);
        image.restoreDisks();
        startAndSignOff(isOtherShardLate);

        submitRows("bonus", CYD);

        assertFindings(tryPay(declareRun("retry"), CYD.withAccountId("other").withAmount(1), ANN), Kind.REPEATED_WAGE);
        assertFindings(tryPay(declareRun("retry"), CYD.withAmount(1), ANN), Kind.REPEATED_WAGE);
        assertPaymentCount(1, CYD);
    }

    @SeededTest
    void rebuildsNothingAfterAPowerCut(long seed) {
        startPayroll(seed);
        pay(declareRun(RUN_ID), BOB);
        awaitState(BOB.deriveKey(RUN_ID), PayoutState.PAID);
        List<Packet> queries = recordPackets(packet -> packet.hasKind(MessageCase.WAGE_QUERY));

        cluster.getMachines().forEach(Machine::cutPower);
        startAllMachines();

        assertThat(queries)
                .isNotEmpty()
                .noneMatch(query -> query.envelope().getWageQuery().hasScanRuns());
        pay(declareRun("february"), ANN);
    }

    private void startAndSignOff(boolean isOtherShardLate) {
        if (isOtherShardLate) {
            startOtherShardLate();
        } else {
            startAllMachines();
        }
        assertThat(isNewestLedgerForced(OTHER_SHARD)).isTrue();
        assertThat(isNewestLedgerForced(HOME_SHARD)).isEqualTo(!isOtherShardLate);
        if (isOtherShardLate) {
            confirmAndSignOff(OTHER_SHARD);
        } else {
            confirmAndSignOff();
        }
        cluster.runFor(3_000);
    }

    private void startAllMachines() {
        cluster.getMachines().forEach(Machine::start);
        cluster.runFor(TIMEOUT_MS);
    }

    /** The home shard gives up its wait for the other shard's check, and so starts no restore. */
    private void startOtherShardLate() {
        cluster.getOtherMachines(cluster.getNodes(OTHER_SHARD)).forEach(Machine::start);
        cluster.runFor(75_000);
        cluster.getNodes(OTHER_SHARD).forEach(Machine::start);
        cluster.runFor(TIMEOUT_MS);
    }

    private boolean isNewestLedgerForced(int shard) {
        return cluster.getModel(shard).getLedgers().lastEntry().getValue().isForced();
    }
}
