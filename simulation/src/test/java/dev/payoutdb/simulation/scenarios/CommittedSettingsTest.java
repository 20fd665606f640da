package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.protocol.AgreedFields;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.TopologyEdits;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One machine's topology file has a wrong value for something that decides a payment. */
class CommittedSettingsTest extends PayFileScenario {
    private static final long SEED = 1;

    private ShardState getPrimaryState() {
        return cluster.getPrimary(HOME_SHARD).getNode().getState();
    }

    private Topology getCommittedTopology(Topology file) {
        return getPrimaryState().getConfiguration().overrideTopology(file, HOME_SHARD);
    }

    /** The primary's file and one witness's are no majority. */
    private void giveWrongFile(Topology wrong) {
        cluster.getPrimary(HOME_SHARD).setTopology(wrong);
        getWitness(Site.CENTRAL).setTopology(wrong);
        cluster.runFor(OBSERVATION_MS);
    }

    @ParameterizedTest
    @CsvSource({
        "ASSUME_UNUSED_BANK, 0",
        "BANK_LEAD_DAYS, 3",
        "DUPLICATE_WINDOW_MS, 0",
        "MAX_AMOUNT_USD, 900000000",
        "MIN_BANK_OUTAGE_MS, 3600000",
        "RECEIPT_LOG_INTERVAL_MS, 60000",
        "REQUIRE_CONTROL_TOTAL, 1",
        "RETURN_PERIOD_MS, 0",
        "SETTLEMENT_TIMEOUT_MS, 1000"
    })
    void changesASettingOnlyOnceTwoWitnessesHaveIt(Setting setting, long otherValue) {
        startPayroll(SEED, new ClusterConfig().set(Setting.ASSUME_UNUSED_BANK, 1));
        Topology original = cluster.getTopology();
        Topology other = TopologyEdits.setSetting(original, setting, otherValue);

        giveWrongFile(other);
        assertThat(getCommittedTopology(other).getSetting(setting))
                .isEqualTo(original.getSetting(setting))
                .isNotEqualTo(otherValue);

        getWitness(Site.WEST).setTopology(other);
        runUntil("the value is committed", () -> getCommittedTopology(original).getSetting(setting) == otherValue);
        cluster.getMachines().forEach(machine -> machine.setTopology(original));
    }

    @Test
    void usesItsOwnFileWhileOnlyTheEarlierReleaseHasVoted() {
        startPayroll(SEED);
        Topology file = TopologyEdits.declareOtherSystem(
                TopologyEdits.setSetting(cluster.getTopology(), Setting.DUPLICATE_WINDOW_MS, 7), "legacy ");
        Map<String, String> fields = new TreeMap<>(AgreedFields.extractFields(file, HOME_SHARD));
        assertThat(AgreedFields.overrideTopology(cluster.getTopology(), HOME_SHARD, fields)
                        .getProvider()
                        .otherSystemKeyPrefixes())
                .containsExactly("legacy ");
        fields.keySet().removeAll(List.of("settings.duplicate_window_ms", "provider.other_system_key_prefixes"));

        Topology topology = AgreedFields.overrideTopology(file, HOME_SHARD, fields);

        assertThat(topology.getSetting(Setting.DUPLICATE_WINDOW_MS)).isEqualTo(7);
        assertThat(topology.getProvider().otherSystemKeyPrefixes()).containsExactly("legacy ");
    }

    @Test
    void refusesARepeatedFileAlthoughThePrimarysFileHasNoWindow() {
        startPayroll(SEED);
        pay(declareRun("january"), ANN);
        giveWrongFile(TopologyEdits.setSetting(cluster.getTopology(), Setting.DUPLICATE_WINDOW_MS, 0));

        assertError(submitRows("jan", ANN).getFirst(), ErrorCode.PRECONDITION_FAILED);

        assertPaymentCount(1, ANN);
    }

    @Test
    void declaresNoSystemThatOnlyThePrimarysFileNames() {
        startPayroll(SEED);
        Topology wrong = TopologyEdits.declareOtherSystem(cluster.getTopology(), "key");

        giveWrongFile(wrong);
        cluster.runFor(TIMEOUT_MS);
        assertThat(getPrimaryState().getUnexplainedReceipts().belongsToOtherSystem("key-1"))
                .isFalse();

        getWitness(Site.WEST).setTopology(wrong);
        runUntil(
                "the system is declared",
                () -> getPrimaryState().getUnexplainedReceipts().belongsToOtherSystem("key-1"));
    }

    @Test
    void refusesAnAmountThatOnlyTheRoutersFilesPermit() {
        startPayroll(SEED, new ClusterConfig().set(Setting.MAX_AMOUNT_USD, 1_000_000));
        Topology wrong = TopologyEdits.setSetting(cluster.getTopology(), Setting.MAX_AMOUNT_USD, 9_000_000);
        cluster.getMachines(ProcessKind.ROUTER).forEach(router -> router.setTopology(wrong));
        PayoutRequest request =
                createRequest().toBuilder().setAmountMinor(100_000_001).build();

        assertError(tryWrite(createSession(), request), ErrorCode.INVALID_REQUEST);
        assertThat(tryPay(declareRun("january"), ANN, BOB.withAmount(100_000_001))
                        .isAdmitted())
                .isFalse();

        assertPaymentCount(0, ANN, BOB);
    }

    @Test
    void sendsNothingToAnotherAccountThanTheWitnessesFilesName() {
        createCluster(SEED, new ClusterConfig());
        bank.setAccountId("sandbox");
        Topology production = TopologyEdits.setBankAccountId(cluster.getTopology(), "production");
        cluster.getMachines(ProcessKind.WITNESS).forEach(witness -> witness.setTopology(production));
        cluster.healAll();
        cluster.runFor(OBSERVATION_MS);
        PayoutRequest request = createRequest();

        tryWrite(createSession(), request);
        cluster.runFor(TIMEOUT_MS);
        assertThat(bank.getReceipts()).isEmpty();

        bank.setAccountId("production");
        cluster.runFor(TIMEOUT_MS);
        awaitState(write(createSession(), request), PayoutState.PAID);
    }
}
