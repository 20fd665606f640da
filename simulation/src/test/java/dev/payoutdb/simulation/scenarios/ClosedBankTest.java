package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.topology.ProviderSpec;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.TopologyEdits;
import dev.payoutdb.simulation.runtime.PacketFilter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The first bank stops serving its receipt log, and the files change to a second one. */
class ClosedBankTest extends ForcedScenario {
    private static final ProviderSpec WITH_RETIRED_BANK = new ProviderSpec("second", List.of(), List.of("bank"));
    private static final ProviderSpec WITHOUT_RETIRED_BANK = new ProviderSpec("second");

    @Test
    void advisesToServeTheLogOfTheBankThatWasInForceAtTheStop() {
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
    @ExpectedToFail(
            value = "Only that bank's log can rule out old disks, and no operator's statement replaces it",
            withExceptions = AssertionError.class)
    void recoversWithoutTheLogOfTheBankThatWasInForceAtTheStop() {
        runSetUp(() -> {
            startAndCloseBank();
            changeBankDuringFullStop();
            setProvider(WITHOUT_RETIRED_BANK);
            cluster.runFor(TIMEOUT_MS);
            operator.signOff(0, getNewestLedger().getEpoch());
            cluster.runFor(OBSERVATION_MS);
        });

        assertThat(getNewestLedger().isSignedOff()).isTrue();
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
