package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.session.SessionToken;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.PayoutPage;
import dev.payoutdb.server.router.ReadOptions;
import dev.payoutdb.server.router.Response;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.NetworkNoise;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.SimulatedEventLoop;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.Results;
import dev.payoutdb.simulation.workload.Session;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Reads stay within their token and their budget. The session checks each answer against the committed log. */
class ReadConsistencyTest extends Scenario {
    @SeededTest
    void findsAListedKeyAlthoughItsClaimsReplicasLag(long seed) {
        start(seed, new ClusterConfig().setShardCount(2));
        network.dropPackets(packet -> packet.envelope().getShard() == 1
                && (packet.isReplication() || packet.hasKind(MessageCase.FRESHNESS_REPLY)));
        PayoutRequest request = clients.createRequest(0, 1);
        write(clients.createSession(Site.EAST), request);
        Session session = createSession();
        Response<PayoutPage> listing = awaitResult(
                onResponse -> session.listAccountPayouts(request.getAccountId(), 10, ZERO_BUDGET, onResponse));
        assertThat(Results.findValue(listing.result()).orElseThrow().payouts()).hasSize(1);
        assertThat(tryRead(session, request.getIdempotencyKey(), HOUR_BUDGET)).isInstanceOf(Result.Success.class);
    }

    @SeededTest
    void readsTheStateThatARefusedReplacementHasShown(long seed) {
        start(seed);
        setBankConnected(false);
        cluster.runFor(1_000);
        Session session = createSession();
        PayoutRequest original = createRequest();
        String key = write(session, original);
        cluster.runFor(1_000);
        stallReplication();
        setBankConnected(true);
        StoredPayout paid = awaitState(key, PayoutState.PAID);

        List<Result<WrittenPayout>> results = awaitResult(onResults -> session.writePayouts(
                List.of(clients.createRequest(original.getAccountId()).toBuilder()
                        .setReplaces(key)
                        .build()),
                onResults));

        assertThat(results.getFirst()).isInstanceOf(Result.Failure.class);
        assertThat(session.getToken().getPoints(0).getLast().getPosition()).isGreaterThanOrEqualTo(paid.getVersion());
    }

    @SeededTest
    void showsNoPayoutWithoutItsBodyWhileFollowersReplayTheGap(long seed) {
        start(seed, new ClusterConfig().set(Setting.REMOTE_BODIES_ENABLED, 0).set(Setting.PAGE_BYTES, 1));
        blockSecondPath();
        PacketFilter stall = stallReplication();
        Session session = createSession();
        String key = write(session, createRequest());
        long position = getModel().findPayout(key).getCreation().position();
        awaitPromotionAfter(firstPrimary::destroy);
        network.dropPackets(
                packet -> packet.envelope().getFetch().getCommitted().getPosition() >= position);
        stall.remove();
        network.dropPackets(matchTo(standby, MessageCase.READ_REQUEST));
        cluster.runFor(3_000);
        assertRefused(tryRead(session, key, NO_BUDGET));
    }

    @SeededTest
    void servesNoStaleCopyOfAGapAfterAPowerCutLosesItsReplacement(long seed) {
        start(
                seed,
                new ClusterConfig()
                        .set(Setting.REMOTE_BODIES_ENABLED, 0)
                        .set(Setting.STATE_GENERATION_BYTES, 1)
                        .set(Setting.STATE_FLUSH_POSITIONS, 1));
        blockSecondPath();
        PacketFilter fetchReplies = network.holdPackets(matchTo(standby, MessageCase.FETCH_REPLY)
                .and(packet -> packet.envelope().getFetchReply().getChunksList().stream()
                        .anyMatch(chunk -> !chunk.getBodies().isEmpty())));
        PacketFilter stall = network.dropPackets(matchTo(westReplica, MessageCase.FETCH_REPLY));
        String key = writePayout();
        long position = getModel().findPayout(key).getCreation().position();
        cluster.runFor(2_000);

        // The standby fsyncs the gap without its bodies, and never commits its epoch start.
        PacketFilter appends = network.dropPackets(matchFrom(standby, MessageCase.WITNESS_APPEND));
        operator.failOver(standby);
        awaitMatch(appends);
        List<Machine> otherNodes =
                cluster.getNodes(0).stream().filter(node -> node != standby).toList();
        otherNodes.forEach(Machine::crash);
        restart(standby);

        // It replaces the gap with the original chunks, and flushes its state before it fsyncs its log.
        network.route(fetchReplies.removeAndTakePackets().getLast());
        runUntil(
                "the standby flushes the payout",
                () -> new ShardState(standby.getStore().copyDurable(), ClusterConfig.CLUSTER_ID, 0).findPayout(key)
                        != null);
        standby.restoreDisk(standby.copyDisk());
        appends.remove();
        awaitPromotionAfter(standby::start);
        assertThat(getNewestLedger().getStart().getWholeThroughPosition()).isGreaterThanOrEqualTo(position);
        // The power cut undid the delivery, which the journal had not fsynced, so the payout is in the gap.
        assertThat(getNewestLedger().getKeys()).containsExactly(key);

        stall.remove();
        otherNodes.forEach(Machine::start);
        ShardState replicaState = westReplica.getNode().getState();
        runUntil(
                "the replica has the payout and serves reads",
                () -> replicaState.getApplied().getPosition() >= position
                        && replicaState.permits(ShardOperation.READ_ROWS));
        assertThat(replicaState.getPayout(key).getBody()).isNotEmpty();
    }

    @SeededTest
    void neverReportsAGapPayoutAsAbsentDuringAFailover(long seed) {
        start(seed);
        stallReplication();
        Session writer = createSession();
        String key = write(writer, createRequest());
        firstPrimary.destroy();
        List<Result<StoredPayout>> results = new ArrayList<>();
        for (int readCount = 0; readCount < 200; readCount++) {
            createSession().readPayout(key, null, NO_BUDGET, response -> results.add(response.result()));
            writer.readPayout(key, null, NO_BUDGET, response -> results.add(response.result()));
            cluster.runFor(20);
        }
        runUntil("every waiting reader is answered", () -> results.size() == 400);
        assertThat(results).noneMatch(result -> Results.hasErrorCode(result, ErrorCode.NOT_FOUND));
        assertThat(results.getLast()).isInstanceOf(Result.Success.class);
    }

    @SeededTest
    void provesNoFreshnessWhenIsolatedWithItsWitnessAndReplicas(long seed) {
        start(seed);
        awaitPromotionAfter(() -> isolate(cluster.getMachines(Site.EAST)));
        String key = writePayout();
        cluster.runFor(1_000);
        assertRefused(tryRead(clients.createSession(Site.EAST), key, OptionalLong.of(500)));
    }

    @SeededTest
    void answersNoStaleReadAfterAPauseAcrossThePromotion(long seed) {
        start(seed);
        List<Machine> side = List.of(firstPrimary, getMachine("router-east"));
        isolate(side);
        side.forEach(machine -> machine.getLoop().setPaused(true));
        awaitPromotionAfter(() -> {});
        String key = writePayout();
        side.forEach(machine -> machine.getLoop().setPaused(false));
        assertRefused(tryRead(clients.createSession(Site.EAST), key, ZERO_BUDGET));
    }

    @SeededTest
    void servesTokensOfEveryEpochAfterRestartsAndTrimming(long seed) {
        start(seed, createEagerTrimming());
        Session session = createSession();
        String key = write(session, createRequest());
        SessionToken firstEpochToken = session.getToken();
        awaitPromotionAfter(() -> operator.failOver(standby));
        awaitSignOff();
        awaitPromotionAfter(() -> operator.failOver(eastReplica));
        writePayouts(5);
        cluster.runFor(2_000);
        awaitPromotionAfter(() -> cluster.getNodes(0).forEach(Scenario::restart));
        awaitSignOff();
        cluster.runFor(1_000);
        assertThat(countPath("node.trimmed")).isPositive();
        session.setToken(firstEpochToken);
        assertThat(tryRead(session, key, NO_BUDGET)).isInstanceOf(Result.Success.class);
    }

    @SeededTest
    void failsATokenForARecordThatWasNeverCommitted(long seed) {
        start(seed);
        String key = writePayout();
        awaitPromotionAfter(firstPrimary::crash);
        writePayouts(3);
        cluster.runFor(1_000);
        assertError(readWithToken(key, 1, getNewestLedger().getEndPosition() + 1), ErrorCode.INVALID_TOKEN);
        assertError(readWithToken(key, 2, 1), ErrorCode.INVALID_TOKEN);
        assertError(readWithToken(key, 2, 1_000_000), ErrorCode.INVALID_TOKEN);
        assertError(readWithToken(key, 99, 1), ErrorCode.INVALID_TOKEN);
    }

    @SeededTest
    void neverGoesBackwardsBetweenFastAndSlowReplicas(long seed) {
        start(seed);
        network.dropPackets(packet ->
                packet.isReplication() && getMachine(packet.destination()).getSite() == Site.WEST);
        network.setNoise(new NetworkNoise(0, 0.1, 0.3, 100));
        Session session = createSession();
        long version = 0;
        String key = write(session, createRequest());
        for (int readCount = 0; readCount < 40; readCount++) {
            session.setRouter(cluster.getMachines(ProcessKind.ROUTER).get(readCount % 2));
            long nextVersion = Results.findValue(tryRead(session, key, HOUR_BUDGET))
                    .orElseThrow()
                    .getVersion();
            assertThat(nextVersion).isGreaterThanOrEqualTo(version);
            version = nextVersion;
            cluster.runFor(50L * readCount);
        }
    }

    @SeededTest
    void coversTheOriginalWriteInTheTokenOfAReplayAndOfAConflict(long seed) {
        start(seed);
        stallReplication();
        PayoutRequest request = createRequest();
        String key = write(clients.createSession(Site.EAST), request);
        long position = getModel().findPayout(key).getCreation().position();
        for (PayoutRequest repeated :
                List.of(request, request.toBuilder().setReference("changed").build())) {
            Session session = createSession();
            tryWrite(session, repeated);
            assertThat(session.getToken().getPoints(0).getLast().getPosition()).isGreaterThanOrEqualTo(position);
            assertThat(tryRead(session, key, HOUR_BUDGET)).isInstanceOf(Result.Success.class);
        }
    }

    @SeededTest
    void keepsIdleReplicasEligibleAndRefusesOnceTheyAreCutOff(long seed) {
        start(seed);
        String key = writePayout();
        cluster.runFor(120_000);
        OptionalLong budgetMs = OptionalLong.of(3_000);
        Response<StoredPayout> idle =
                awaitResult(onResponse -> createSession().readPayout(key, null, budgetMs, onResponse));
        assertThat(idle.servedBy()).isIn(standby.getName(), westReplica.getName());
        isolate(cluster.getMachines(Site.WEST));
        cluster.runFor(3_100);
        assertRefused(tryRead(createSession(), key, budgetMs));
    }

    @SeededTest
    void refusesEveryBudgetAfterARestartUntilFreshnessIsProven(long seed) {
        start(seed);
        String key = writePayout();
        cluster.runFor(1_000);
        isolate(cluster.getMachines(Site.WEST));
        cluster.getMachines(Site.WEST).forEach(Scenario::restart);
        cluster.runFor(1_000);
        assertRefused(tryRead(createSession(), key, HOUR_BUDGET));
    }

    @SeededTest
    void keepsToTheBudgetWhenWallClocksStep(long seed) {
        start(seed);
        isolate(cluster.getMachines(Site.WEST));
        String key = write(clients.createSession(Site.EAST), createRequest());
        cluster.runFor(2_000);
        for (long stepMs : new long[] {-900_000, 1_800_000}) {
            cluster.getMachines(Site.WEST).forEach(machine -> machine.getLoop().stepWallClock(stepMs));
            assertRefused(tryRead(createSession(), key, OptionalLong.of(1_000)));
        }
    }

    @Test
    void keepsToTheBudgetAfterAPauseOfARegion() {
        assertRefused(readAfterPauseOfWest(false));
    }

    @Test
    void keepsToTheBudgetAfterAPauseThatStopsTheMonotonicClock() {
        assertRefused(readAfterPauseOfWest(true));
    }

    @SeededTest
    void answersNothingFromTheCacheAfterAPauseThatStopsTheRoutersMonotonicClock(long seed) {
        start(seed);
        String key = writePayout();
        awaitState(key, PayoutState.PAID);
        cluster.runFor(2_000);
        for (int index = 0; index < 3; index++) {
            assertThat(tryRead(createSession(), key, OptionalLong.of(5_000))).isInstanceOf(Result.Success.class);
        }
        List<Machine> routers = cluster.getMachines(ProcessKind.ROUTER);
        network.dropPackets(packet -> packet.hasKind(MessageCase.READ_REQUEST));
        assertThat(tryRead(createSession(), key, OptionalLong.of(5_000))).isInstanceOf(Result.Success.class);

        routers.forEach(router -> router.getLoop().setSuspended(true));
        cluster.runFor(10_000);
        routers.forEach(router -> router.getLoop().setSuspended(false));

        assertRefused(tryRead(createSession(), key, OptionalLong.of(5_000)));
    }

    /** Reads, with a budget of 5 s, a payout that was written in the east 10 s before the end of the pause. */
    private Result<?> readAfterPauseOfWest(boolean stopsClocks) {
        start(1);
        cluster.runFor(2_000);
        List<Machine> machines = cluster.getMachines(Site.WEST);
        isolate(machines);
        BiConsumer<SimulatedEventLoop, Boolean> pauseSetter =
                stopsClocks ? SimulatedEventLoop::setSuspended : SimulatedEventLoop::setPaused;
        machines.forEach(machine -> pauseSetter.accept(machine.getLoop(), true));
        PayoutRequest request = createRequest();
        write(clients.createSession(Site.EAST), request);
        cluster.runFor(10_000);
        machines.forEach(machine -> pauseSetter.accept(machine.getLoop(), false));
        return tryRead(createSession(), request.getIdempotencyKey(), OptionalLong.of(5_000));
    }

    @SeededTest
    void doesNotMistakeADelayedFreshnessReplyForANewOne(long seed) {
        start(seed);
        stallReplication();
        network.dropPackets(packet -> packet.hasKind(MessageCase.READ_REQUEST)
                && getMachine(packet.destination()).getSite() == Site.EAST);
        PacketFilter replies = network.holdPackets(packet -> packet.hasKind(MessageCase.FRESHNESS_REPLY));
        cluster.runFor(1_500);
        network.dropPackets(packet -> packet.hasKind(MessageCase.FRESHNESS_PROBE));
        String key = writePayout();
        cluster.runFor(2_000);
        replies.remove();
        cluster.runFor(100);
        assertRefused(tryRead(createSession(), key, OptionalLong.of(1_500)));
    }

    @SeededTest
    void treatsARowAsStaleAfterItsChangeNoticeWasLost(long seed) {
        start(seed);
        stallReplication();
        PacketFilter notices = network.dropPackets(packet -> packet.hasKind(MessageCase.FRESHNESS_REPLY));
        String key = writePayout();
        cluster.runFor(1_500);
        notices.remove();
        writePayout();
        cluster.runFor(1_500);
        assertThat(tryRead(createSession(), key, OptionalLong.of(1_000))).isInstanceOf(Result.Success.class);
    }

    @SeededTest
    void sharesProbesAmongReadsAndAnswersNoneOfThemWrongly(long seed) {
        start(seed);
        stallReplication();
        String key = writePayout();
        List<Packet> probes = recordPackets(packet -> packet.hasKind(MessageCase.FRESHNESS_PROBE));
        List<Result<StoredPayout>> results = new ArrayList<>();
        int readCount = 15_000;
        for (int index = 0; index < readCount; index++) {
            createSession().readPayout(key, null, ZERO_BUDGET, response -> results.add(response.result()));
        }
        runUntil("every read is answered", () -> results.size() == readCount);
        assertThat(results).noneMatch(result -> Results.hasErrorCode(result, ErrorCode.NOT_FOUND));
        assertThat(results).anyMatch(result -> result instanceof Result.Success);
        assertThat(probes).hasSizeLessThan(200);
        assertThat(tryRead(createSession(), key, ZERO_BUDGET)).isInstanceOf(Result.Success.class);
    }

    @SeededTest
    void paysOnceWhenAJobRetriesWhatAFrozenReplicaDoesNotShow(long seed) {
        start(seed);
        network.dropPackets(packet -> packet.isReplication() || packet.hasKind(MessageCase.FRESHNESS_REPLY));
        PayoutRequest request = createRequest();
        String key = write(clients.createSession(Site.EAST), request);
        awaitReceipts(List.of(key));
        assertError(readWithToken(key, 0, 0), ErrorCode.NOT_FOUND);
        assertThat(Results.findValue(tryWrite(createSession(), request))
                        .orElseThrow()
                        .replayed())
                .isTrue();
    }

    /** Reads through the router directly, because a session treats a refused token of its own as a violation. */
    private Result<StoredPayout> readWithToken(String key, long epoch, long position) {
        Machine router = getMachine("router-west");
        SessionToken token = SessionToken.createEmpty(ClusterConfig.CLUSTER_ID).advance(0, epoch, position);
        Response<StoredPayout> response = awaitResult(onResponse -> router.getLoop()
                .execute(() ->
                        router.getRouter().readPayout(key, null, new ReadOptions(token, HOUR_BUDGET), onResponse)));
        return response.result();
    }
}
