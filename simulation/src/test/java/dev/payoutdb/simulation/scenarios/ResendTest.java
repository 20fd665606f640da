package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.external.BankFaults;

/** The limits of the resend that {@code provider_request_bound_ms} permits. */
class ResendTest extends Scenario {
    @SeededTest
    void resendsOnlyOnce(long seed) {
        String key = loseRequest(seed).getIdempotencyKey();
        cluster.runFor(120_000);
        assertThat(countPath("bank.lost-request")).isEqualTo(2);
        bank.clearFaults();
        cluster.runFor(60_000);
        assertThat(bank.findReceipt(key)).isNull();
    }

    @SeededTest
    void doesNotResendWhatTheBankLoggedUnderAnotherKey(long seed) {
        PayoutRequest request = loseRequest(seed);
        bank.clearFaults();
        bank.addForeignReceipt(
                request.toBuilder().setIdempotencyKey("truncated").build());
        cluster.runFor(90_000);
        assertThat(bank.findReceipt(request.getIdempotencyKey())).isNull();
    }

    private PayoutRequest loseRequest(long seed) {
        start(seed, new ClusterConfig().set(Setting.PROVIDER_REQUEST_BOUND_MS, 5_000));
        bank.setFaults(BankFaults.createLostRequests());
        PayoutRequest request = createRequest();
        awaitState(write(createSession(), request), PayoutState.UNCERTAIN);
        return request;
    }
}
