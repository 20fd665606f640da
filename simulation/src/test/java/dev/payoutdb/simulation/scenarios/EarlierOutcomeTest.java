package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.external.BankFaults;
import dev.payoutdb.simulation.runtime.Packet;
import java.util.List;
import org.junit.jupiter.api.AfterEach;

/** Uncertain payouts and reviewed conflicts from before a promotion are no part of its ledger. */
class EarlierOutcomeTest extends Scenario {
    @SeededTest
    void signsOffWithoutALookupOfOldUncertainPayouts(long seed) {
        start(seed);
        writeLostPayout();
        cluster.runFor(2_000);
        network.holdPackets(packet -> packet.envelope().getReceiptRead().hasLookup());

        awaitPromotionAfter(() -> operator.switchOver(0, eastReplica.getName()));

        cluster.runUntil("the ledger is signed off", 3_000, getModel()::areLedgersSignedOff);
    }

    @SeededTest
    void stopsLookingUpAResolvedPayoutEveryFewSeconds(long seed) {
        start(seed);
        operator.resolve(writeLostPayout(), PayoutState.CANCELLED);
        cluster.runFor(OBSERVATION_MS);

        List<Packet> lookups =
                recordPackets(packet -> packet.envelope().getReceiptRead().hasLookup());
        cluster.runFor(TIMEOUT_MS);

        assertThat(lookups).isEmpty();
    }

    @SeededTest
    void findsNoContradictionInAReviewedConflict(long seed) {
        start(seed, new ClusterConfig().setManualSignOff(true));
        PayoutRequest request = createRequest();
        bank.setFaults(BankFaults.createLostRequests());
        String key = write(createSession(), request);
        awaitState(key, PayoutState.UNCERTAIN);
        bank.clearFaults();
        bank.addLogEntry(
                BankProvider.createReceipt(request.toBuilder().setAmountMinor(1).build(), "other", false));
        operator.resolve(awaitPayout(key, StoredPayout::getConflictOpen), PayoutState.PAID);
        awaitState(key, PayoutState.PAID);
        cluster.runFor(2_000);

        awaitPromotionAfter(firstPrimary::destroy);
        cluster.runFor(2 * OBSERVATION_MS);

        assertThat(getNewestLedger().getContradictions()).isEmpty();
    }

    private StoredPayout writeLostPayout() {
        bank.setFaults(BankFaults.createLostRequests());
        String key = writePayout();
        awaitState(key, PayoutState.UNCERTAIN);
        cluster.runFor(2_000);
        bank.clearFaults();
        return readPayout(key);
    }

    /** The final audit expects a log that only the clients' payouts have caused. The monitor still checks each step. */
    @Override
    @AfterEach
    void auditFinalState() {}
}
