package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Response;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import java.util.ArrayList;
import java.util.List;

/** A router holds requests while a candidate applies its gap, and no longer than its timeout or 5 s without progress. */
class LongRecoveryTest extends Scenario {
    private static final long PAGE_DELAY_MS = 400;

    private final List<Response<StoredPayout>> readResponses = new ArrayList<>();
    private List<Result<WrittenPayout>> writeResults = List.of();
    private long deathMs;

    @SeededTest
    void answersEveryRequestAfterARecoveryOfOverSixSeconds(long seed) {
        startSlowRecovery(seed, 10_000);

        awaitResults();

        assertThat(getElapsedMs()).isGreaterThan(6_000);
        assertThat(writeResults.getFirst()).isInstanceOf(Result.Success.class);
        assertThat(readResponses.getFirst().result()).isInstanceOf(Result.Success.class);
    }

    @SeededTest
    void refusesAReadAtTheWriteTimeout(long seed) {
        startSlowRecovery(seed, 6_000);

        runUntil("the read is answered", () -> !readResponses.isEmpty());

        assertThat(getElapsedMs()).isBetween(6_000L, 6_200L);
        assertRefused(readResponses.getFirst().result());
    }

    @SeededTest
    void refusesRequestsFiveSecondsAfterTheLastProgress(long seed) {
        startSlowRecovery(seed, 20_000);
        cluster.runFor(2_000);
        network.dropPackets(packet -> packet.hasKind(MessageCase.CHUNK_PAGE));

        awaitResults();

        assertThat(getElapsedMs()).isBetween(6_500L, 8_000L);
        assertError(writeResults.getFirst(), ErrorCode.SHARD_UNAVAILABLE);
        assertRefused(readResponses.getFirst().result());
    }

    /** Crashes the primary, slows the copy of its gap to twelve chunks in each {@link #PAGE_DELAY_MS}, and sends two requests. */
    private void startSlowRecovery(long seed, long writeTimeoutMs) {
        disableDelegatedClaims();
        start(seed, new ClusterConfig().set(Setting.PAGE_BYTES, 1).set(Setting.WRITE_TIMEOUT_MS, writeTimeoutMs));
        stallReplication();
        cluster.runFor(1_000);
        List<String> keys = writePayouts(55);
        cluster.runFor(15_000);
        network.slowPackets(matchTo(standby, MessageCase.CHUNK_PAGE), PAGE_DELAY_MS, 0);
        firstPrimary.crash();
        deathMs = cluster.getWorld().scheduler().getNowMs();
        writeResults = sendWrite(createSession(), createRequest());
        createSession().readPayout(keys.getLast(), null, ZERO_BUDGET, readResponses::add);
    }

    private void awaitResults() {
        runUntil("both requests are answered", () -> !writeResults.isEmpty() && !readResponses.isEmpty());
    }

    private long getElapsedMs() {
        return cluster.getWorld().scheduler().getNowMs() - deathMs;
    }
}
