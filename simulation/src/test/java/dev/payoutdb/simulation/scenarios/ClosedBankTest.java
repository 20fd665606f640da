package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.topology.ProviderSpec;
import dev.payoutdb.server.protocol.AgreedFields;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.TopologyEdits;
import dev.payoutdb.simulation.history.LedgerModel;
import dev.payoutdb.simulation.runtime.PacketFilter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The first bank stops serving its receipt log, and the files change to a second one. */
class ClosedBankTest extends ForcedScenario {
    private static final ProviderSpec WITH_RETIRED_BANK = new ProviderSpec("second", List.of(), List.of("bank"));
    private static final ProviderSpec WITHOUT_RETIRED_BANK = new ProviderSpec("second");

    @Test
    void advisesToServeTheLogOfTheBankThatWasInEffectAtTheStop() {
        PacketFilter reads = startAndCloseBank();
        changeBankDuringFullStop();
        assertThat(listRemedies())
                .singleElement()
                .asString()
                .contains("complete copy")
                .doesNotContain("Remove a bank");

        reads.remove();
        // The last dropped read must expire, and its adaptive timeout has grown.
        cluster.runFor(2 * TIMEOUT_MS);

        assertSecondBankPays();
    }

    @Test
    void advisesToRemoveABankThatWasRetiredBeforeTheStop() {
        startAndCloseBank();
        setProvider(WITH_RETIRED_BANK);
        cluster.runFor(2 * OBSERVATION_MS);
        changeBankDuringFullStop();
        assertThat(listRemedies()).singleElement().asString().contains("Remove a bank");

        setProvider(WITHOUT_RETIRED_BANK);

        assertSecondBankPays();
    }

    @Test
    void withholdsThePendingPayoutsAndPaysThroughTheNewBankOnceTheClosedOneIsWaived() {
        startAndCloseBank();
        setBankConnected(false);
        cluster.runFor(1_000);
        String pendingKey = writePayout();
        changeBankDuringFullStop();
        setBankConnected(true);
        setProvider(WITHOUT_RETIRED_BANK);
        cluster.runFor(TIMEOUT_MS);
        LedgerModel ledger = getNewestLedger();
        operator.signOff(0, ledger.getEpoch());
        operator.waiveBank(0, ledger.getEpoch(), "second");
        cluster.runFor(OBSERVATION_MS);
        assertThat(ledger.isReadyForSignOff()).isFalse();
        assertThat(ledger.needsOperator()).isFalse();

        operator.waiveBank(0, ledger.getEpoch(), "bank");
        runUntil("nothing blocks the sign-off", ledger::isReadyForSignOff);

        cluster.runFor(OBSERVATION_MS);
        assertThat(ledger.isSignedOff()).as("signed off without an operator").isFalse();
        operator.signOff(0, ledger.getEpoch());
        runUntil("the sign-off pauses the outbox", getModel()::awaitsLostActions);
        resumeOutbox(0);
        assertSecondBankPays();
        assertThat(readPayout(pendingKey).getState()).isEqualTo(PayoutState.UNCERTAIN);
        assertThat(listRemedies()).isEmpty();
    }

    @Test
    void sendsNoPayoutAgainThatAWaivedBankPaidInTheUnknownRange() {
        startWithOneRegion(2, 1);
        String key = writeReplicatedUnsentPayout();
        awaitReceipts(List.of(key));
        loseEast();
        network.dropPackets(
                packet -> packet.envelope().getReceiptRead().getProvidersList().contains("bank"));
        setProvider(WITH_RETIRED_BANK);
        forceFailover();
        operator.confirmFence(0, 2);
        cluster.runFor(TIMEOUT_MS);
        operator.confirmConfiguration(0, AgreedFields.PROVIDER, "second");
        cluster.runFor(OBSERVATION_MS);
        assertThat(getNewestLedger().isReadyForSignOff()).isFalse();

        operator.waiveBank(0, 2, "bank");
        cluster.runFor(2 * TIMEOUT_MS);
        confirmAndSignOff();

        assertSecondBankPays();
        assertThat(readPayout(key).getState()).isEqualTo(PayoutState.UNCERTAIN);
    }

    private PacketFilter startAndCloseBank() {
        start(1);
        awaitState(writePayout(), PayoutState.PAID);
        cluster.runFor(OBSERVATION_MS);
        return network.dropPackets(
                packet -> packet.envelope().getReceiptRead().getProvidersList().contains("bank"));
    }

    private void changeBankDuringFullStop() {
        cluster.getMachines().forEach(Machine::cutPower);
        setProvider(WITH_RETIRED_BANK);
        awaitPromotionAfter(() -> cluster.getMachines().forEach(Machine::start));
        cluster.runFor(TIMEOUT_MS);
    }

    private void setProvider(ProviderSpec provider) {
        cluster.getMachines()
                .forEach(machine -> machine.setTopology(TopologyEdits.setProvider(cluster.getTopology(), provider)));
    }

    private List<String> listRemedies() {
        return cluster.getPrimary(0).listConditions().stream()
                .filter(condition -> condition.getCode().equals("receipt_log_unread"))
                .map(Condition::getRemedy)
                .toList();
    }

    private void assertSecondBankPays() {
        awaitSignOff();
        String key = writePayout();
        awaitState(key, PayoutState.PAID);
        assertThat(cluster.getProviderByKey()).containsEntry(key, "second");
    }
}
