package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.proto.ConfigurationConfirmation;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.SnapshotPage;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.session.SessionToken;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProviderSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.cluster.TopologyEdits;
import dev.payoutdb.simulation.runtime.Site;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The provider has changed since the backup. */
class RestoreAfterProviderChangeTest extends ForcedScenario {
    private static final ProviderSpec MOVED_BANK =
            new ProviderSpec("moved", List.of(List.of("bank", "moved")), List.of());

    private boolean isBackupEdited;

    private void setProvider(ProviderSpec provider) {
        cluster.getMachines()
                .forEach(machine -> machine.setTopology(TopologyEdits.setProvider(cluster.getTopology(), provider)));
    }

    private void restoreBackup(ShardBackup backup, ProviderSpec provider) {
        cluster.getMachines(ProcessKind.GATEWAY).forEach(Machine::destroy);
        ShardBackup.restoreCluster(cluster, List.of(backup));
        setProvider(provider);
        awaitPromotionAfter(
                () -> cluster.findMachines(machine -> !machine.isRunning()).forEach(Machine::start));
        cluster.runFor(OBSERVATION_MS);
    }

    @SeededTest
    void settlesAnEntryOfFormatVersion1ThatALaterBankPaid(long seed) throws IOException {
        start(seed, new ClusterConfig().set(Setting.REMOTE_BODIES_ENABLED, 0));
        bank.enableNameRewriting();
        stallReplication();
        setBankConnected(false);
        cluster.runFor(1_000);
        PayoutRequest request = createRequest();
        String key = write(createSession(), request);
        awaitPromotionAfter(() -> cluster.getMachines(Site.EAST).forEach(Machine::destroy));
        cluster.healAll();
        PayoutEvidence evidence = awaitGapStatus(key, GapStatus.UNRESOLVED).getEvidence();
        cluster.runFor(OBSERVATION_MS);
        ShardBackup backup = removePaymentHash(ShardBackup.create(westReplica), evidence);
        isBackupEdited = true;
        ProviderSpec secondBank = new ProviderSpec("second", List.of(), List.of("bank"));
        setProvider(secondBank);
        cluster.runFor(2 * OBSERVATION_MS);
        awaitState(write(createSession(), request), PayoutState.PAID);
        assertThat(cluster.getProviderByKey()).containsEntry(key, "second");
        restoreBackup(backup, secondBank);
        confirmAndSignOff();
        assertThat(getStoredPayout(key).getState()).isEqualTo(PayoutState.UNCERTAIN);

        Machine router = getMachine("router-west");
        SessionToken token = SessionToken.createEmpty(cluster.getTopology().getClusterId());
        router.getLoop().execute(() -> router.getRouter().writePayouts(List.of(request), token, _ -> {}));
        cluster.runFor(TIMEOUT_MS);

        assertThat(getStoredPayout(key).getGapStatus()).isEqualTo(GapStatus.RECOVERED);
        assertThat(getStoredPayout(key).getState()).isEqualTo(PayoutState.PAID);
        assertThat(getStoredPayout(key).getConflictingReceiptsList()).isEmpty();
        assertThat(bank.getReceipts()).hasSize(1);
    }

    @SeededTest
    void confirmsTheFailureOfARebuiltPayoutAtTheBankThatHasIt(long seed) {
        start(seed, new ClusterConfig().setDeclineProbability(1));
        cluster.runFor(OBSERVATION_MS);
        ShardBackup backup = ShardBackup.create(westReplica);
        ProviderSpec secondBank = new ProviderSpec("second", List.of(), List.of("bank"));
        setProvider(secondBank);
        cluster.runFor(2 * OBSERVATION_MS);
        PayoutRequest request = createRequest();
        String key = write(createSession(), request);
        awaitState(key, PayoutState.DECLINED);
        restoreBackup(backup, secondBank);
        confirmAndSignOff();
        confirmField("provider");
        write(createSession(), request);
        bank.setConfirmsResults(false);

        String replacementKey = write(createSession(), Reissues.createRequest(readPayout(key)));
        cluster.runFor(TIMEOUT_MS);
        assertThat(bank.findReceipt(replacementKey)).isNull();

        bank.setConfirmsResults(true);
        awaitState(replacementKey, PayoutState.DECLINED);
        assertThat(readPayout(key).getConflictOpen()).isFalse();
    }

    private StoredPayout getStoredPayout(String key) {
        return cluster.getPrimary(0).getNode().getState().getPayout(key);
    }

    /** Sessions and the final audit compare each row with its log record, so they would report the edited backup. */
    @Override
    @AfterEach
    void auditFinalState() {
        if (!isBackupEdited) {
            super.auditFinalState();
        }
    }

    /** Returns {@code backup} without the payment hash of {@code evidence}, like a state of release 0.3.0. */
    private static ShardBackup removePaymentHash(ShardBackup backup, PayoutEvidence evidence) throws IOException {
        SnapshotPage.Builder page =
                SnapshotPage.parseDelimitedFrom(backup.pages().newInput()).toBuilder();
        for (int index = 0; index < page.getValuesCount(); index++) {
            if (Bytes.indexOf(page.getValues(index).toByteArray(), evidence.toByteArray()) >= 0) {
                StoredPayout payout = StoredPayout.parseFrom(page.getValues(index)).toBuilder()
                        .setEvidence(evidence.toBuilder().clearPaymentHash())
                        .build();
                page.setValues(index, payout.toByteString());
            }
        }
        ByteString.Output output = ByteString.newOutput();
        page.build().writeDelimitedTo(output);
        return new ShardBackup(output.toByteString());
    }

    @Test
    void sendsNothingToARetiredBankAndPaysOnceTheChangeIsConfirmed() {
        String key = writeAfterRestoreWithRetiredBank();

        confirmField("provider");

        awaitState(key, PayoutState.PAID);
        assertThat(cluster.getProviderByKey()).containsEntry(key, "second");
        assertThat(cluster.getPrimary(0).listConditionCodes()).doesNotContain("provider_retired");
    }

    @Test
    void sendsNothingToARetiredBankBetweenTheConfirmationAndTheChange() {
        String key = writeAfterRestoreWithRetiredBank();
        network.dropPackets(packet -> packet.envelope().hasConfigurationQuery());

        confirmField("provider");

        assertThat(cluster.getProviderByKey()).doesNotContainKey(key);
        network.removeAllFilters();
        awaitState(key, PayoutState.PAID);
        assertThat(cluster.getProviderByKey()).containsEntry(key, "second");
    }

    @Test
    void paysThroughTheBankOfTheBackupOnceTheFilesNameItAgain() {
        String key = writeAfterRestoreWithRetiredBank();

        setProvider(new ProviderSpec("bank", List.of(), List.of("second")));

        awaitState(key, PayoutState.PAID);
        assertThat(cluster.getProviderByKey()).containsEntry(key, "bank");
    }

    /** Returns the key of a payout that stays unsent after the resume. */
    private String writeAfterRestoreWithRetiredBank() {
        start(2);
        cluster.runFor(3_000);
        restoreBackup(ShardBackup.create(westReplica), new ProviderSpec("second", List.of(), List.of("bank")));
        confirmAndSignOff();
        String key = writePayout();
        cluster.runFor(OBSERVATION_MS);
        assertThat(cluster.getProviderByKey()).doesNotContainKey(key);
        assertThat(cluster.getPrimary(0).listConditionCodes()).contains("provider_retired");
        return key;
    }

    @Test
    void advisesAConfirmationIfTheFilesListTheOldUrl() {
        start(2);
        cluster.runFor(3_000);
        restoreBackup(ShardBackup.create(westReplica), MOVED_BANK);

        assertConfirmationsAreAdvised(List.of("provider.same_bank_urls", "provider"));
    }

    @Test
    void advisesToListTheOldUrlUntilTheFilesDo() {
        start(2);
        cluster.runFor(3_000);
        restoreBackup(ShardBackup.create(westReplica), new ProviderSpec("moved"));
        assertThat(listProviderRemedies()).singleElement().asString().contains("list its URL");

        setProvider(MOVED_BANK);
        cluster.runFor(3_000);

        assertConfirmationsAreAdvised(List.of("provider"));
    }

    /** Follows the remedy by confirming each of {@code fields}, and finishes the restore. */
    private void assertConfirmationsAreAdvised(List<String> fields) {
        for (String field : fields) {
            assertThat(listProviderRemedies())
                    .singleElement()
                    .asString()
                    .contains("payoutdb configuration confirm")
                    .doesNotContain("list its URL");
            confirmField(field);
        }
        assertThat(listProviderRemedies()).isEmpty();
        confirmAndSignOff();
    }

    private List<String> listProviderRemedies() {
        return cluster.getPrimary(0).listConditions().stream()
                .filter(condition -> condition.getCode().equals("provider_not_configured"))
                .map(Condition::getRemedy)
                .toList();
    }

    private void confirmField(String field) {
        String value = cluster.getPrimary(0)
                .getNode()
                .getState()
                .getConfiguration()
                .getRecord()
                .getUnconfirmedValuesOrThrow(field);
        OperatorAction.Builder action = OperatorAction.newBuilder()
                .setConfirmConfiguration(
                        ConfigurationConfirmation.newBuilder().setField(field).setValue(value))
                .setAttribution(Attribution.newBuilder().setActor("operator").setReason("new URL"));
        operator.requestAction(0, action, _ -> {});
        cluster.runFor(3_000);
    }
}
