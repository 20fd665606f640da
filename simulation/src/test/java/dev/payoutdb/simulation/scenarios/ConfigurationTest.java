package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.ConfigurationConfirmation;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.OperatorActionList;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProviderSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.TopologyEdits;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;
import java.util.Map;

/** Topology files that differ between machines. */
class ConfigurationTest extends ForcedScenario {
    private static final ProviderSpec SECOND_BANK = new ProviderSpec("second", List.of(), List.of("bank"));
    private static final ProviderSpec THIRD_BANK = new ProviderSpec("third", List.of(), List.of("second"));

    @SeededTest
    void losesNothingWhenThePrimarysFileMovesAReplicaToTheOtherRegion(long seed) {
        start(seed, createEagerTrimming());
        firstPrimary.setTopology(TopologyEdits.setSite(cluster.getTopology(), eastReplica.getName(), Site.WEST));
        verifyGapSurvivesEast();
    }

    @SeededTest
    void trimsNothingOnTheWordOfAFollowerThatDisputesItsSite(long seed) {
        start(seed, createEagerTrimming());
        editFiles(
                cluster.getMachines(ProcessKind.WITNESS),
                TopologyEdits.setSite(cluster.getTopology(), eastReplica.getName(), Site.WEST));
        awaitField("nodes." + eastReplica.getName(), "west");
        verifyGapSurvivesEast();
    }

    @SeededTest
    void givesNoBatchToAGatewayWithAnotherProvider(long seed) {
        start(seed);
        Machine preferred = getMachine("gateway-central");
        preferred.setTopology(withProvider(new ProviderSpec(TopologyEdits.SANDBOX)));
        restart(preferred);
        cluster.runFor(2_000);
        awaitReceipts(writePayouts(5));
    }

    @SeededTest
    void changesAFieldOnceTwoWitnessesAgreeAndCountsADifferingWitness(long seed) {
        start(seed);
        Topology manual = TopologyEdits.invertSignOff(cluster.getTopology());
        getWitness(Site.CENTRAL).setTopology(TopologyEdits.setSite(manual, standby.getName(), Site.EAST));
        firstPrimary.setTopology(manual);
        cluster.runFor(OBSERVATION_MS);
        assertThat(getFields()).containsEntry("sign_off", "auto");

        getWitness(Site.WEST).setTopology(manual);
        awaitField("sign_off", "manual");
        assertThat(getFields()).containsEntry("nodes." + standby.getName(), "west");

        awaitPromotionAfter(this::loseEast);
        cluster.runFor(OBSERVATION_MS);
        assertThat(getNewestLedger().isSignedOff())
                .as("signed off under the standby's own policy")
                .isFalse();
        operator.signOff(0, getNewestLedger().getEpoch());
        awaitSignOff();
    }

    @SeededTest
    void keepsTheProviderUntilAGatewayIsReadyForTheNewOne(long seed) {
        start(seed);
        editFiles(cluster.getMachines(ProcessKind.WITNESS), withProvider(SECOND_BANK));
        cluster.runFor(OBSERVATION_MS);
        assertThat(payAndGetProvider()).isEqualTo("bank");

        getMachine("gateway-east").setTopology(withProvider(SECOND_BANK));
        awaitField("provider", "second");
        assertThat(payAndGetProvider()).isEqualTo("second");
    }

    @SeededTest
    void readsTheLogOfAnEarlierProviderBeforeItSendsThereAgain(long seed) {
        start(seed);
        editFiles(cluster.getMachines(), withProvider(new ProviderSpec("second")));
        awaitField("provider", "second");
        cluster.runFor(OBSERVATION_MS);
        PacketFilter pulls = network.dropPackets(packet -> packet.hasKind(MessageCase.PULL));
        PacketFilter scans =
                network.dropPackets(packet -> packet.envelope().getReceiptRead().hasScan());
        cluster.runFor(2_000);
        PayoutRequest request = createRequest();
        bank.addForeignReceipt(request);
        String key = write(createSession(), request);

        editFiles(cluster.getMachines(), cluster.getTopology());
        awaitField("provider", "bank");
        pulls.remove();
        cluster.runFor(OBSERVATION_MS);
        assertThat(firstPrimary.listConditionCodes()).contains("receipt_log_unread");
        scans.remove();

        awaitState(key, PayoutState.PAID);
        assertThat(payAndGetProvider()).isEqualTo("bank");
    }

    @SeededTest
    void acceptsNoEmptyLookupFromAProviderThatDidNotGetTheRequest(long seed) {
        start(seed, new ClusterConfig().set(Setting.PROVIDER_REQUEST_BOUND_MS, 2_000));
        PacketFilter answers = network.dropPackets(
                packet -> packet.hasKind(MessageCase.BATCH_REPORT) || packet.hasKind(MessageCase.RECEIPT_PAGE));
        String key = writePayout();
        awaitReceipts(List.of(key));
        cluster.getMachines(ProcessKind.GATEWAY).forEach(Machine::destroy);
        editFiles(cluster.getMachines(), withProvider(new ProviderSpec("second")));
        cluster.getMachines(ProcessKind.GATEWAY).forEach(Machine::start);
        awaitField("provider", "second");
        answers.remove();
        cluster.runFor(TIMEOUT_MS);
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.UNCERTAIN);
        assertThat(getModel()
                        .findPayout(key)
                        .getLastBatch()
                        .content()
                        .getBatch()
                        .getProvider())
                .isEqualTo("bank");

        editFiles(cluster.getMachines(), withProvider(SECOND_BANK));
        awaitState(key, PayoutState.PAID);
    }

    @SeededTest
    void keepsTheValuesInEffectAfterAForcedFailoverUntilAnOperatorConfirms(long seed) {
        start(seed, new ClusterConfig().setOneRegionWitnesses().setManualSignOff(true));
        editFiles(
                cluster.findMachines(
                        machine -> machine.getSpec().witnessGroup().equals(ClusterConfig.SPARE_WITNESS_GROUP)),
                TopologyEdits.invertSignOff(cluster.getTopology()));
        loseEast();
        forceFailover();
        confirmAndSignOff();
        confirmValue("sign_off", "other");
        cluster.runFor(OBSERVATION_MS);
        assertThat(getFields()).containsEntry("sign_off", "manual");

        confirmValue("sign_off", "auto");
        awaitField("sign_off", "auto");
    }

    @SeededTest
    void readsAProviderThatOnlyTheLostPartOfTheLogUsed(long seed) {
        startWithOneRegion(seed, 1);
        editFiles(cluster.getMachines(), withProvider(new ProviderSpec("second")));
        awaitField("provider", "second");
        setBankConnected(false);
        cluster.runFor(1_000);
        String key = writePayout();
        cluster.runFor(1_000);
        stallReplication();
        PacketFilter pulls = network.dropPackets(packet -> packet.hasKind(MessageCase.PULL));
        setBankConnected(true);
        editFiles(cluster.getMachines(), withProvider(THIRD_BANK));
        awaitField("provider", "third");
        pulls.remove();
        awaitReceipts(List.of(key));
        loseEast();
        cluster.getMachines(ProcessKind.GATEWAY).forEach(Machine::destroy);
        getMachine("gateway-west").start();

        forceFailover();
        confirmAndSignOff();
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.PAID);
    }

    @SeededTest
    void ignoresANodeWhoseFileHasAWitnessInAnotherGroup(long seed) {
        startWithOneRegion(seed, 1);
        Machine spare = getMachine("witness-west-0");
        standby.destroy();
        standby.setTopology(TopologyEdits.setWitnessGroup(
                TopologyEdits.setWitnessGroup(cluster.getTopology(), spare.getName(), ClusterConfig.MAIN_WITNESS_GROUP),
                "witness-east-0",
                ClusterConfig.SPARE_WITNESS_GROUP));
        network.dropPackets(matchTo(standby, MessageCase.PRIMARY_ANNOUNCEMENT));
        List<Packet> queries = recordPackets(matchTo(spare, MessageCase.WITNESS_QUERY));
        List<Packet> answers = recordPackets(matchFrom(spare, MessageCase.WITNESS_STATUS));
        standby.start();
        cluster.runFor(2_000);
        assertThat(queries).isNotEmpty();
        assertThat(answers).isEmpty();
    }

    @SeededTest
    void keepsAWithdrawalThatAQuorumWithARolledBackDiskHasForgotten(long seed) {
        start(seed);
        Machine east = getMachine("coordinator-east");
        Machine west = getMachine("coordinator-west");
        Machine central = getMachine("coordinator-central");
        west.crash();
        operator.declareSite(Site.WEST, true);
        cluster.runFor(OBSERVATION_MS);
        Machine.DiskImage rolledBackDisk = central.copyDisk();
        operator.declareSite(Site.WEST, false);
        cluster.runFor(OBSERVATION_MS);
        east.crash();
        central.restoreDisk(rolledBackDisk);
        central.start();
        west.start();
        // A starting witness makes the quorum write, after which ZooKeeper discards the newer log of east.
        restart(getWitness(Site.WEST));
        cluster.runFor(OBSERVATION_MS);
        east.start();
        cluster.runFor(OBSERVATION_MS);

        List<Packet> replies = recordPackets(matchTo(firstPrimary, MessageCase.COORDINATOR_REPLY));
        cluster.runFor(TIMEOUT_MS);
        assertThat(replies)
                .isNotEmpty()
                .allMatch(packet -> packet.envelope().getCoordinatorReply().getLostSitesCount() == 0);
    }

    @SeededTest
    void revivesNoDeclarationWhileTheLastCopyOfItsWithdrawalIsDown(long seed) {
        start(seed);
        Machine east = getMachine("coordinator-east");
        Machine west = getMachine("coordinator-west");
        Machine central = getMachine("coordinator-central");
        operator.declareSite(Site.WEST, true);
        cluster.runFor(OBSERVATION_MS);
        Machine.DiskImage rolledBackDisk = central.copyDisk();
        west.crash();
        operator.declareSite(Site.WEST, false);
        cluster.runFor(OBSERVATION_MS);
        east.crash();
        central.restoreDisk(rolledBackDisk);
        central.start();
        west.start();
        assertThat(recordLostSiteCounts()).containsOnly(0);

        operator.declareSite(Site.WEST, true);
        cluster.runFor(OBSERVATION_MS);
        assertThat(recordLostSiteCounts()).containsOnly(1);
    }

    @SeededTest
    void keepsADeclarationInEffectWhenAnEarlierWithdrawalWithAHigherVersionReturns(long seed) {
        start(seed);
        Machine east = getMachine("coordinator-east");
        Machine west = getMachine("coordinator-west");
        Machine central = getMachine("coordinator-central");
        Machine.DiskImage rolledBackDisk = central.copyDisk();
        west.crash();
        for (boolean isLost : List.of(true, false)) {
            operator.declareSite(Site.WEST, isLost);
            cluster.runFor(OBSERVATION_MS);
        }
        east.crash();
        central.restoreDisk(rolledBackDisk);
        central.start();
        west.start();
        cluster.runFor(OBSERVATION_MS);
        operator.declareSite(Site.WEST, true);
        cluster.runFor(OBSERVATION_MS);
        assertThat(recordLostSiteCounts()).containsOnly(1);

        east.start();
        cluster.runFor(OBSERVATION_MS);
        assertThat(recordLostSiteCounts()).containsOnly(1);

        operator.declareSite(Site.WEST, false);
        cluster.runFor(OBSERVATION_MS);
        assertThat(recordLostSiteCounts()).containsOnly(0);
    }

    @SeededTest
    void keepsADeclarationInEffectAfterARestartOfTheRemainingCoordinators(long seed) {
        start(seed);
        getMachine("coordinator-west").crash();
        operator.declareSite(Site.WEST, true);
        cluster.runFor(OBSERVATION_MS);
        restart(getMachine("coordinator-east"));
        restart(getMachine("coordinator-central"));
        cluster.runFor(OBSERVATION_MS);
        assertThat(recordLostSiteCounts()).containsOnly(1);
    }

    private List<Integer> recordLostSiteCounts() {
        List<Packet> replies = recordPackets(matchTo(firstPrimary, MessageCase.COORDINATOR_REPLY));
        cluster.runFor(TIMEOUT_MS);
        return replies.stream()
                .map(packet -> packet.envelope().getCoordinatorReply().getLostSitesCount())
                .toList();
    }

    @SeededTest
    void givesNoBatchToAGatewayThatWouldResendAfterOtherStatuses(long seed) {
        start(seed);
        getMachine("gateway-central")
                .setTopology(withProvider(new ProviderSpec("bank", List.of(), List.of(), List.of(409))));
        cluster.runFor(2_000);
        String key = writePayout();
        awaitReceipts(List.of(key));
        assertThat(getModel()
                        .findPayout(key)
                        .getLastBatch()
                        .content()
                        .getBatch()
                        .getGateway())
                .isEqualTo("gateway-west");
    }

    private void verifyGapSurvivesEast() {
        network.dropPackets(packet ->
                packet.isReplication() && getMachine(packet.destination()).getSite() == Site.WEST);
        standby.crash();
        westReplica.crash();
        cluster.runFor(3_000);
        List<String> keys = writePayouts(10);
        cluster.runFor(3_000);
        awaitPromotionAfter(() -> {
            loseEast();
            standby.start();
            westReplica.start();
        });
        assertThat(getNewestLedger().getKeys()).containsAll(keys);
    }

    private void confirmValue(String field, String value) {
        OperatorAction.Builder action = OperatorAction.newBuilder()
                .setConfirmConfiguration(
                        ConfigurationConfirmation.newBuilder().setField(field).setValue(value));
        AdminRequest request = AdminRequest.newBuilder()
                .setAct(OperatorActionList.newBuilder().addActions(action))
                .build();
        Machine router = getMachine("router-west");
        router.getLoop().execute(() -> router.getRouter().sendToPrimary(0, request, TIMEOUT_MS, _ -> {}));
    }

    private Topology withProvider(ProviderSpec provider) {
        return TopologyEdits.setProvider(cluster.getTopology(), provider);
    }

    private static void editFiles(List<Machine> machines, Topology topology) {
        machines.forEach(machine -> machine.setTopology(topology));
    }

    private Map<String, String> getFields() {
        return cluster.getPrimary(0)
                .getNode()
                .getState()
                .getConfiguration()
                .getRecord()
                .getFieldsMap();
    }

    private void awaitField(String field, String expected) {
        runUntil(
                field + "=" + expected + " is in force",
                () -> expected.equals(getFields().get(field)));
    }

    private String payAndGetProvider() {
        String key = writePayout();
        awaitReceipts(List.of(key));
        return getModel().findPayout(key).getLastBatch().content().getBatch().getProvider();
    }
}
