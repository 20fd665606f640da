package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.AdminResult.Code;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.CoordinatorReply;
import dev.payoutdb.core.proto.DeclareSite;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.OperatorActionList;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.Operator;
import dev.payoutdb.simulation.workload.Results;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Operators' requests that are delayed, concurrent, or sent to the minority side of a partition. */
class OperatorRequestTest extends Scenario {
    private static final OperatorAction PAUSE =
            OperatorAction.newBuilder().setSetOutboxPaused(true).build();
    private static final OperatorAction RESUME =
            OperatorAction.newBuilder().setSetOutboxPaused(false).build();

    private int requestCount;

    @SeededTest
    void refusesAResumeThatARouterHeldDuringALaterPause(long seed) {
        start(seed);
        PacketFilter requests = holdFromWest(MessageCase.ADMIN_REQUEST);
        Supplier<AdminResult> resume = sendAction(Site.WEST, RESUME);
        cluster.runFor(100);
        performAction(Site.EAST, PAUSE);
        String key = writePayout();
        requests.remove();
        assertThat(resume.get().getCode()).isEqualTo(Code.VERSION_CONFLICT);
        cluster.runFor(2_000);
        assertThat(bank.findReceipt(key)).isNull();
        performAction(Site.WEST, RESUME);
        awaitReceipts(List.of(key));
    }

    @SeededTest
    void refusesAHeldResumeAfterTheLaterPausesPrimaryWasReplaced(long seed) {
        start(seed);
        PacketFilter requests = holdFromWest(MessageCase.ADMIN_REQUEST);
        Supplier<AdminResult> resume = sendAction(Site.WEST, RESUME);
        cluster.runFor(100);
        stallReplication();
        performAction(Site.EAST, PAUSE);
        awaitPromotionAfter(firstPrimary::crash);
        requests.remove();
        assertThat(resume.get().getCode()).isEqualTo(Code.VERSION_CONFLICT);
        performAction(Site.WEST, RESUME);
    }

    @SeededTest
    void acceptsAResumeThatWaitedForAFailoverAfterThePause(long seed) {
        start(seed);
        performAction(Site.EAST, PAUSE);
        cluster.runFor(1_000);
        firstPrimary.destroy();
        performAction(Site.WEST, RESUME);
    }

    @SeededTest
    void appliesAPauseThatARouterHeldDuringALaterResume(long seed) {
        start(seed);
        PacketFilter requests = holdFromWest(MessageCase.ADMIN_REQUEST);
        Supplier<AdminResult> pause = sendAction(Site.WEST, PAUSE);
        cluster.runFor(200);
        performAction(Site.EAST, RESUME);
        requests.remove();
        assertThat(pause.get().getCode()).isEqualTo(Code.OK);
        assertOutboxHoldsPayoutsUntilResumed();
    }

    @SeededTest
    void repeatsAPauseThatAResumeOvertook(long seed) {
        start(seed);
        PacketFilter requests = network.holdPackets(matchFrom(getMachine("router-west"), MessageCase.ADMIN_REQUEST)
                .and(packet -> packet.envelope().getAdminRequest().hasAct()));
        Supplier<AdminResult> pause = sendAction(Site.WEST, PAUSE);
        awaitMatch(requests);
        performAction(Site.EAST, RESUME);
        requests.remove();
        assertThat(pause.get().getCode()).isEqualTo(Code.OK);
        assertOutboxHoldsPayoutsUntilResumed();
    }

    @SeededTest
    void refusesARepeatedResumeAfterAnotherPause(long seed) {
        start(seed);
        long firstVersion = sendAction(Site.EAST, PAUSE).get().getPauseVersion();
        assertThat(resumeOutbox(firstVersion)).isEqualTo(Code.OK);
        performAction(Site.EAST, PAUSE);
        assertThat(resumeOutbox(firstVersion)).isEqualTo(Code.VERSION_CONFLICT);
        assertOutboxHoldsPayoutsUntilResumed();
    }

    @SeededTest
    void acceptsAPauseThatWasHeldTogetherWithAnEarlierResume(long seed) {
        start(seed);
        PacketFilter replies = network.holdPackets(packet -> packet.hasKind(MessageCase.ADMIN_REPLY));
        Supplier<AdminResult> resume = sendAction(Site.WEST, RESUME);
        cluster.runFor(300);
        Supplier<AdminResult> pause = sendAction(Site.WEST, PAUSE);
        cluster.runFor(1_000);
        replies.remove();
        assertThat(resume.get().getCode()).isIn(Code.OK, Code.VERSION_CONFLICT);
        assertThat(pause.get().getCode()).isEqualTo(Code.OK);
        assertThat(firstPrimary.getNode().getState().getHeader().getOutboxPaused())
                .isTrue();
        performAction(Site.WEST, RESUME);
    }

    @SeededTest
    void acceptsAPauseThatWasHeldWithAnEarlierResumeForMostOfTheTimeout(long seed) {
        start(seed);
        PacketFilter requests = holdFromWest(MessageCase.ADMIN_REQUEST);
        Supplier<AdminResult> resume = sendAction(Site.WEST, RESUME);
        cluster.runFor(300);
        Supplier<AdminResult> pause = sendAction(Site.WEST, PAUSE);
        cluster.runFor(3_400);
        requests.remove();
        assertThat(resume.get().getCode()).isIn(Code.OK, Code.VERSION_CONFLICT);
        assertThat(pause.get().getCode()).isEqualTo(Code.OK);
        performAction(Site.WEST, RESUME);
    }

    @SeededTest
    void acceptsEachRequestThatFollowsASuccessThroughAnotherRouter(long seed) {
        start(seed);
        for (List<Site> sites : List.of(List.of(Site.EAST, Site.WEST), List.of(Site.WEST, Site.EAST))) {
            for (int round = 0; round < 2; round++) {
                performAction(sites.getFirst(), PAUSE);
                performAction(sites.getLast(), RESUME);
            }
            for (int round = 0; round < 2; round++) {
                assertThat(declareSite(sites.getFirst(), true).get()).isInstanceOf(Result.Success.class);
                assertThat(declareSite(sites.getLast(), false).get()).isInstanceOf(Result.Success.class);
            }
        }
    }

    @SeededTest
    void refusesAResumeThatNamesAnotherPause(long seed) {
        start(seed);
        long firstVersion = sendAction(Site.EAST, PAUSE).get().getPauseVersion();
        long secondVersion = sendAction(Site.EAST, PAUSE).get().getPauseVersion();
        awaitPromotionAfter(firstPrimary::crash);
        assertThat(resumeOutbox(firstVersion)).isEqualTo(Code.VERSION_CONFLICT);
        assertThat(resumeOutbox(secondVersion)).isEqualTo(Code.OK);
    }

    @SeededTest
    void reportsThePausesAgeAcrossAFailover(long seed) {
        start(seed);
        performAction(Site.EAST, PAUSE);
        cluster.runFor(10_000);
        performAction(Site.EAST, PAUSE);
        assertThat(readPauseAgeMs()).isLessThan(1_000);
        cluster.runFor(10_000);
        awaitPromotionAfter(firstPrimary::crash);
        cluster.runFor(1_000);
        assertThat(readPauseAgeMs()).isBetween(10_000L, 20_000L);
        performAction(Site.WEST, RESUME);
    }

    @SeededTest
    void reportsTheSitesAgeThroughARestartedCoordinator(long seed) {
        start(seed);
        cluster.runFor(10_000);
        assertThat(declareSite(Site.EAST, true).get()).isInstanceOf(Result.Success.class);
        assertThat(readSites().getSiteRecordsAgeMs()).isLessThan(1_000);
        cluster.runFor(10_000);
        restart(getMachine("coordinator-east"));
        cluster.runFor(3_000);
        assertThat(readSites().getSiteRecordsAgeMs()).isBetween(13_000L, 20_000L);
    }

    @SeededTest
    void recordsEachOfEqualConcurrentActions(long seed) {
        start(seed, new ClusterConfig().setManualSignOff(true));
        awaitPromotionAfter(firstPrimary::crash);
        cluster.runFor(3_000);
        OperatorAction signOff = OperatorAction.newBuilder()
                .setSignOffLedgerEpoch(getModel().getEpoch())
                .build();
        for (OperatorAction action : List.of(PAUSE, RESUME, signOff, signOff)) {
            List<Supplier<AdminResult>> results = IntStream.range(0, 6)
                    .mapToObj(index -> sendAction(index % 2 == 0 ? Site.EAST : Site.WEST, action))
                    .toList();
            assertThat(results).allMatch(result -> result.get().getCode() == Code.OK);
        }
        assertThat(cluster.getPrimary(0).getNode().getState().scanActions(0, 100))
                .extracting(stored -> stored.getAction().getAttribution().getReason())
                .doesNotHaveDuplicates()
                .hasSize(requestCount);
    }

    @SeededTest
    void refusesADeclarationThatARouterHeldDuringALaterOppositeOne(long seed) {
        start(seed);
        for (boolean lost : List.of(false, true)) {
            PacketFilter requests = holdFromWest(MessageCase.COORDINATOR_REQUEST);
            Supplier<Result<DeclareSite>> held = declareSite(Site.WEST, lost);
            cluster.runFor(100);
            assertThat(declareSite(Site.EAST, !lost).get()).isInstanceOf(Result.Success.class);
            requests.remove();
            assertError(held.get(), ErrorCode.VERSION_CONFLICT);
            assertThat(readSiteRecord().getLost()).isEqualTo(!lost);
        }
    }

    @SeededTest
    void acceptsAWithdrawalThroughACoordinatorThatMissedTheDeclaration(long seed) {
        start(seed);
        Machine coordinator = getMachine("coordinator-west");
        coordinator.crash();
        assertThat(declareSite(Site.EAST, true).get()).isInstanceOf(Result.Success.class);
        coordinator.start();
        cluster.runFor(3_000);
        assertThat(declareSite(Site.WEST, false).get()).isInstanceOf(Result.Success.class);
    }

    @SeededTest
    void acknowledgesAWithdrawalOnlyWithBothCoordinatorsOutsideItsSite(long seed) {
        start(seed);
        assertThat(declareSite(Site.EAST, true).get()).isInstanceOf(Result.Success.class);
        Machine coordinator = getMachine("coordinator-west");
        coordinator.crash();
        assertError(declareSite(Site.EAST, false).get(), ErrorCode.SHARD_UNAVAILABLE);
        assertThat(readSiteRecord().getLost()).isFalse();
        coordinator.start();
        cluster.runFor(3_000);
        assertThat(declareSite(Site.EAST, false).get()).isInstanceOf(Result.Success.class);
    }

    @SeededTest
    void recordsEachOfEqualConcurrentDeclarations(long seed) {
        start(seed);
        for (boolean lost : List.of(true, false)) {
            List<Supplier<Result<DeclareSite>>> results = IntStream.range(0, 4)
                    .mapToObj(index -> declareSite(index % 2 == 0 ? Site.EAST : Site.WEST, lost))
                    .toList();
            assertThat(results).allMatch(result -> result.get() instanceof Result.Success);
        }
        DeclareSite latest = readSiteRecord();
        assertThat(latest.getEarlierList())
                .extracting(DeclareSite::getAttribution)
                .doesNotHaveDuplicates()
                .doesNotContain(latest.getAttribution())
                .hasSize(requestCount - 1);
    }

    @SeededTest
    void reportsNoStatusOfAPrimaryThatMayBeDeposed(long seed) {
        start(seed);
        writePayout();
        assertThat(readPrimaryStatus(Site.EAST).orElseThrow().getAppliedPayoutCount())
                .isEqualTo(1);
        isolate(cluster.getMachines(Site.EAST));
        awaitPromotionAfter(() -> {});
        for (int attempt = 0; attempt < 3; attempt++) {
            assertThat(readPrimaryStatus(Site.EAST)).isEmpty();
            cluster.runFor(1_000);
        }
        assertThat(readPrimaryStatus(Site.WEST).orElseThrow().getEpoch())
                .isEqualTo(getModel().getEpoch());
    }

    private PacketFilter holdFromWest(MessageCase kind) {
        return network.holdPackets(matchFrom(getMachine("router-west"), kind));
    }

    private void performAction(Site site, OperatorAction action) {
        assertThat(sendAction(site, action).get().getCode()).isEqualTo(Code.OK);
    }

    private void assertOutboxHoldsPayoutsUntilResumed() {
        String key = writePayout();
        cluster.runFor(2_000);
        assertThat(bank.findReceipt(key)).isNull();
        assertThat(readPrimaryStatus(Site.WEST).orElseThrow().getPrimaryStatus().getOutboxPaused())
                .isTrue();
        performAction(Site.WEST, RESUME);
        awaitReceipts(List.of(key));
    }

    private Code resumeOutbox(long expectedVersion) {
        return sendAction(Site.WEST, RESUME, expectedVersion).get().getCode();
    }

    private Supplier<AdminResult> sendAction(Site site, OperatorAction action) {
        return sendAction(site, action, getModel().getPauseVersion());
    }

    private Supplier<AdminResult> sendAction(Site site, OperatorAction action, long expectedVersion) {
        AdminRequest request = AdminRequest.newBuilder()
                .setAct(OperatorActionList.newBuilder()
                        .setExpectedPauseVersion(expectedVersion)
                        .addActions(action.toBuilder().setAttribution(createAttribution())))
                .build();
        Supplier<Result<AdminReply>> result =
                callRouter(site, (router, callback) -> router.sendToPrimary(0, request, Operator.TIMEOUT_MS, callback));
        return () -> Results.findValue(result.get()).orElseThrow().getActionResults(0);
    }

    private Supplier<Result<DeclareSite>> declareSite(Site routerSite, boolean lost) {
        DeclareSite declaration = DeclareSite.newBuilder()
                .setSite(Site.CENTRAL.getName())
                .setLost(lost)
                .setAttribution(createAttribution())
                .build();
        long expectedVersion = readSiteRecord().getVersion();
        return callRouter(
                routerSite,
                (router, callback) -> router.declareSite(declaration, expectedVersion, Operator.TIMEOUT_MS, callback));
    }

    private long readPauseAgeMs() {
        return readPrimaryStatus(Site.WEST).orElseThrow().getPrimaryStatus().getPauseAgeMs();
    }

    private DeclareSite readSiteRecord() {
        return readSites().getSiteRecordsOrDefault(Site.CENTRAL.getName(), DeclareSite.getDefaultInstance());
    }

    private CoordinatorReply readSites() {
        Supplier<Result<CoordinatorReply>> result =
                callRouter(Site.EAST, (router, callback) -> router.readSites(Operator.TIMEOUT_MS, callback));
        return Results.findValue(result.get()).orElseThrow();
    }

    private Optional<NodeStatus> readPrimaryStatus(Site site) {
        return this.<Optional<NodeStatus>>callRouter(site, (router, callback) -> router.awaitPrimaryStatus(0, callback))
                .get();
    }

    private Attribution createAttribution() {
        return Attribution.newBuilder()
                .setActor("operator")
                .setReason("request " + requestCount++)
                .build();
    }

    /** Starts {@code call} on the router of {@code site}. The returned function waits for its result. */
    private <T> Supplier<T> callRouter(Site site, BiConsumer<Router, Consumer<T>> call) {
        Machine machine = getMachine("router-" + site.getName());
        List<T> results = new ArrayList<>();
        machine.getLoop().execute(() -> call.accept(machine.getRouter(), results::add));
        return () -> {
            runUntil("the router answers", () -> !results.isEmpty());
            return results.getFirst();
        };
    }
}
