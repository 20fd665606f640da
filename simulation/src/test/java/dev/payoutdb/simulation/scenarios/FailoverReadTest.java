package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.router.Response;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.Session;
import java.util.ArrayList;
import java.util.List;

/** Once a new primary has its ledger's result, no read waits for a timeout. */
class FailoverReadTest extends Scenario {
    @SeededTest
    void answersAHeldReadRightAfterTheSignOff(long seed) {
        start(seed);
        stallReplication();
        String key = writePayouts(3).getLast();
        firstPrimary.crash();
        List<Response<StoredPayout>> responses = new ArrayList<>();
        createSession().readPayout(key, null, ZERO_BUDGET, responses::add);
        awaitPromotionAfter(() -> {});
        awaitSignOff();
        long signOffMs = getNowMs();

        runUntil("the read is answered", () -> !responses.isEmpty());

        assertThat(responses.getFirst().result()).isInstanceOf(Result.Success.class);
        assertThat(getNowMs() - signOffMs).isLessThan(100);
    }

    @SeededTest
    void skipsTheFollowersThatLackTheNewEpoch(long seed) {
        start(seed);
        String unchangedKey = writePayout();
        cluster.runFor(2_000);
        stallReplication();
        writePayouts(3);
        Session session = clients.createSession(Site.EAST);
        assertThat(tryRead(session, unchangedKey, ZERO_BUDGET)).isInstanceOf(Result.Success.class);
        awaitPromotionAfter(firstPrimary::crash);
        awaitSignOff();
        cluster.runFor(300);
        long startMs = getNowMs();

        Result<StoredPayout> result = tryRead(session, unchangedKey, ZERO_BUDGET);

        assertThat(result).isInstanceOf(Result.Success.class);
        assertThat(getNowMs() - startMs).isLessThan(500);
    }

    private long getNowMs() {
        return cluster.getWorld().scheduler().getNowMs();
    }
}
