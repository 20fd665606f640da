package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.history.LedgerModel;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A primary dies while it gives empty witnesses their first records, after each number of appends. */
class InterruptedEpochStartTest extends ForcedScenario {
    private static final long SEED = 2;

    static IntStream listAppendCounts() {
        return IntStream.rangeClosed(6, 21);
    }

    /** Crashes the next primary once it has sent {@code appendCount} appends, and returns it. */
    private Machine crashAfterAppends(int appendCount) {
        List<Packet> appends = new ArrayList<>();
        PacketFilter filter = network.dropPackets(packet -> {
            if (!packet.hasKind(MessageCase.WITNESS_APPEND) || appends.contains(packet)) {
                return false;
            }
            return appends.size() == appendCount || !appends.add(packet);
        });
        awaitMatch(filter);
        // The appends that have passed the filter arrive meanwhile.
        cluster.runFor(100);
        Machine primary = getMachine(appends.getLast().source());
        primary.crash();
        filter.remove();
        return primary;
    }

    /** Starts all processes on a backup, and returns the key of its one payout, which is unsent. */
    private String startRestore() {
        start(SEED);
        setBankConnected(false);
        cluster.runFor(1_000);
        String key = writePayout();
        cluster.runFor(3_000);
        ShardBackup.restoreCluster(cluster, List.of(ShardBackup.create(westReplica)));
        cluster.healAll();
        return key;
    }

    /** Each attempt whose epoch start has survived has its own ledger. */
    private void signOffAllLedgers() {
        List<LedgerModel> ledgers = getModel().getLedgers().values().stream()
                .filter(ledger -> !ledger.isSignedOff())
                .toList();
        ledgers.forEach(ledger -> operator.confirmFence(0, ledger.getEpoch()));
        for (LedgerModel ledger : ledgers) {
            runUntil("nothing blocks the sign-off", () -> ledger.isSignedOff() || ledger.isReadyForSignOff());
            operator.signOff(0, ledger.getEpoch());
        }
        awaitSignOff();
        resumeOutbox(0);
    }

    private void finishRestore(String key) {
        runUntil("the restored shard has an epoch", () -> getModel().getEpoch() > 1);
        cluster.runFor(OBSERVATION_MS);
        assertThat(bank.getReceipts()).as("receipts before the sign-off").isEmpty();
        signOffAllLedgers();
        awaitState(key, PayoutState.PAID);
    }

    @ParameterizedTest
    @MethodSource("listAppendCounts")
    void restoresAfterTheFirstPrimaryRestarts(int appendCount) {
        String key = startRestore();
        crashAfterAppends(appendCount).start();
        finishRestore(key);
    }

    @ParameterizedTest
    @MethodSource("listAppendCounts")
    void restoresWithoutTheFirstPrimary(int appendCount) {
        String key = startRestore();
        crashAfterAppends(appendCount);
        finishRestore(key);
    }

    @ParameterizedTest
    @MethodSource("listAppendCounts")
    void restoresAfterTwoInterruptions(int appendCount) {
        String key = startRestore();
        crashAfterAppends(appendCount).start();
        crashAfterAppends(appendCount).start();
        finishRestore(key);
    }

    @ParameterizedTest
    @MethodSource("listAppendCounts")
    void restoresAfterAllProcessesRestart(int appendCount) {
        String key = startRestore();
        crashAfterAppends(appendCount);
        cluster.getMachines().forEach(Machine::crash);
        cluster.healAll();
        finishRestore(key);
    }

    @ParameterizedTest
    @MethodSource("listAppendCounts")
    void startsANewClusterAfterTheFirstPrimaryRestarts(int appendCount) {
        createCluster(SEED, new ClusterConfig());
        cluster.healAll();
        crashAfterAppends(appendCount).start();
        cluster.runFor(OBSERVATION_MS);
        awaitState(writePayout(), PayoutState.PAID);
    }

    @ParameterizedTest
    @MethodSource("listAppendCounts")
    void finishesAForcedFailoverThatTheOperatorRepeats(int appendCount) {
        startWithOneRegion(SEED, 1);
        String key = writeReplicatedUnsentPayout();
        loseEast();
        cluster.runFor(1_000);
        operator.forceFailover(standby, ClusterConfig.SPARE_WITNESS_GROUP);
        crashAfterAppends(appendCount).start();
        cluster.runFor(OBSERVATION_MS);
        if (getModel().getEpoch() == 1) {
            forceFailover();
        }
        signOffAllLedgers();
        awaitState(key, PayoutState.PAID);
    }
}
