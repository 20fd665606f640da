package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.Relays;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.OperatorActionList;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.RouterError;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.Results;
import java.util.ArrayList;
import java.util.List;

/** Delegated claims, relays through gateways, writes that a candidate holds, and the refusals of a shard that is down. */
class WriteRouteTest extends ForcedScenario {
    /** The duration of the last {@link #writeBatch}. */
    private long batchDurationMs;

    @Override
    boolean delegatesClaims() {
        return true;
    }

    @SeededTest
    void crossesBetweenTheRegionsOnceAlsoForARepeatedAccount(long seed) {
        startWithShards(seed, 3);
        PayoutRequest first = clients.createRequest(0, 1);

        assertCommittedInOrder(writeBatch(Site.WEST, first, createForAccount(first, 0), createForAccount(first, 2)));

        // One round trip of 70 ms and two commits. A second crossing would take at least 164 ms.
        assertThat(batchDurationMs).isLessThan(125);
    }

    @SeededTest
    void sendsARepeatedAccountsPayoutsTogetherWhenTheirClaimsEndApart(long seed) {
        startWithPrimariesInBothRegions(seed);
        PayoutRequest first = clients.createRequest(0, 0);
        List<Packet> writes = recordPackets(packet -> packet.hasKind(MessageCase.WRITE_REQUEST));

        assertCommittedInOrder(writeBatch(Site.EAST, first, createForAccount(first, 1)));

        assertThat(writes).hasSize(1);
    }

    @SeededTest
    void keepsAnAccountsOrderWhenADelegatedClaimFails(long seed) {
        startWithShards(seed, 3);
        network.dropPackets(SimulatedCluster.matchPartition(cluster.getNodes(0), cluster.getNodes(1)));

        for (int round = 0; round < 2; round++) {
            PayoutRequest first = clients.createRequest(0, 1);
            assertCommittedInOrder(writeBatch(Site.WEST, first, createForAccount(first, 2)));
        }

        assertThat(batchDurationMs).as("the second batch waits for no timeout").isLessThan(350);
    }

    @SeededTest
    void refusesADelegatedKeyThatAnotherAccountHas(long seed) {
        startWithShards(seed, 3);
        for (int claimShard : List.of(1, 2)) {
            PayoutRequest original = clients.createRequest(0, claimShard);
            write(createSession(), original);

            RouterError error =
                    getError(writeBatch(Site.WEST, moveToShard(original, 1)).getFirst());

            assertThat(error.code()).isEqualTo(ErrorCode.IDEMPOTENCY_CONFLICT);
            assertThat(error.outcomeUnknown()).isFalse();
        }
    }

    @SeededTest
    void givesARepeatedKeyToItsFirstItem(long seed) {
        startWithShards(seed, 2);
        PayoutRequest first = clients.createRequest(0, 1);

        List<Result<WrittenPayout>> results = writeBatch(Site.WEST, first, moveToShard(first, 1));

        assertCommittedInOrder(results.subList(0, 1));
        assertError(results.getLast(), ErrorCode.IDEMPOTENCY_CONFLICT);
    }

    @SeededTest
    void doesNotCommitALateCopyOfARefusedWriteAfterItsRivalsClaimIsLost(long seed) {
        startWithOneRegion(seed, 2);
        setBankConnected(false);
        cluster.runFor(1_000);
        Machine claimPrimary = cluster.getPrimary(1);
        PacketFilter stall = stallReplication();
        PayoutRequest rival = clients.createRequest(1, 1);
        write(createSession(), rival);
        List<Packet> copies = recordPackets(matchTo(firstPrimary, MessageCase.WRITE_REQUEST));
        assertThat(getError(writeBatch(Site.WEST, moveToShard(rival, 0)).getFirst())
                        .outcomeUnknown())
                .isFalse();

        claimPrimary.destroy();
        operator.forceFailover(cluster.getNodes(1).get(1), ClusterConfig.SPARE_WITNESS_GROUP);
        network.dropPackets(packet ->
                packet.envelope().getShard() == 1 && packet.destination().startsWith("witness-east"));
        runUntil("the forced epoch starts", () -> cluster.getModel(1).getEpoch() > 1);
        stall.remove();
        claimPrimary.start();
        setBankConnected(true);
        confirmAndSignOff(1);
        cluster.runFor(5_000);
        switchOver(1, claimPrimary);
        List.copyOf(copies).forEach(network::route);
        cluster.runFor(2_000);

        assertThat(cluster.getModel(1).findClaim(rival.getIdempotencyKey()))
                .isNotNull()
                .isNotEqualTo(rival.getAccountId());
        assertThat(cluster.getMonitor().findPayout(rival.getIdempotencyKey())).isNull();
    }

    @SeededTest
    void reportsNoConflictWhileACopyOfTheWriteMayGetItsClaimFromALaterEpoch(long seed) {
        startWithShards(seed, 2);
        PayoutRequest rival = clients.createRequest(1, 1);
        write(createSession(), rival);
        PacketFilter election = network.dropPackets(
                packet -> packet.envelope().getCoordinatorRequest().hasTakeEpoch());
        operator.failOver(getMachine("node-1-2"));
        awaitMatch(election);
        cluster.runFor(100);
        PayoutRequest request = moveToShard(rival, 0);

        RouterError error = getError(writeBatch(Site.WEST, request).getFirst());

        assertThat(error.code()).isEqualTo(ErrorCode.SHARD_UNAVAILABLE);
        assertThat(error.outcomeUnknown()).isTrue();
        assertError(writeBatch(Site.WEST, request).getFirst(), ErrorCode.IDEMPOTENCY_CONFLICT);
    }

    @SeededTest
    void acknowledgesEveryWriteWhileTheRegionsAreCutApart(long seed) {
        startWithPrimariesInBothRegions(seed);
        network.dropPackets(
                SimulatedCluster.matchPartition(cluster.getMachines(Site.EAST), cluster.getMachines(Site.WEST)));
        restart(getMachine("router-west"));

        for (Site site : List.of(Site.EAST, Site.WEST)) {
            assertThat(writeBatch(
                            site,
                            clients.createRequest(0, 1),
                            clients.createRequest(1, 0),
                            clients.createRequest(1, 1)))
                    .allMatch(Result.Success.class::isInstance);
            assertThat(batchDurationMs).isLessThan(2_000);
        }
    }

    @SeededTest
    void changesTheGatewayWhenTheRelayDiesAndLeavesItWhenTheLinkHeals(long seed) {
        start(seed);
        Machine router = getMachine("router-east");
        PacketFilter cut = network.dropPackets(SimulatedCluster.matchDirection(List.of(firstPrimary), List.of(router)));
        List<Packet> relayedWrites = recordPackets(packet -> packet.source().equals(router.getName())
                && Relays.parseContent(packet.envelope().getRelay()).hasWriteRequest());
        assertCommittedInOrder(writeBatch(Site.EAST, createRequest()));
        assertThat(relayedWrites.getLast().destination()).isEqualTo("gateway-east");

        getMachine("gateway-east").cutPower();
        assertCommittedInOrder(writeBatch(Site.EAST, createRequest()));
        assertThat(batchDurationMs).isLessThan(1_500);
        assertThat(relayedWrites.getLast().destination()).isEqualTo("gateway-central");

        cut.remove();
        cluster.runFor(600);
        relayedWrites.clear();
        assertCommittedInOrder(writeBatch(Site.EAST, createRequest()));
        assertThat(relayedWrites).isEmpty();
    }

    @SeededTest
    void relaysACancellationButNoOtherDecisionOfAnOperator(long seed) {
        start(seed);
        setBankConnected(false);
        cluster.runFor(1_000);
        String key = writePayout();
        Machine router = getMachine("router-west");
        network.dropPackets(SimulatedCluster.matchPartition(List.of(router), cluster.getMachines(Site.EAST)));
        cluster.runFor(2_000);

        assertThat(sendAction(router, OperatorAction.newBuilder().setCancelIdempotencyKey(key)))
                .isInstanceOf(Result.Success.class);
        RouterError error =
                getError(sendAction(router, OperatorAction.newBuilder().setSetPrimaryPinned(true)));

        assertThat(error.outcomeUnknown()).isFalse();
        assertThat(error.message()).contains("another router");
        StoredPayout payout = firstPrimary.getNode().getState().getPayout(key);
        assertThat(payout.getState()).isEqualTo(PayoutState.CANCELLED);
        assertThat(firstPrimary.getNode().getState().getHeader().hasPinnedBy()).isFalse();
    }

    @SeededTest
    void sendsAHeldWriteToTheCandidateAndNotAgainAfterItsEpochStarts(long seed) {
        start(seed);
        firstPrimary.cutPower();
        List<Packet> writes = recordPackets(matchTo(standby, MessageCase.WRITE_REQUEST));
        List<Result<WrittenPayout>> results = sendWrite(clients.createSession(Site.EAST), createRequest());

        awaitPromotionAfter(() -> {});
        assertThat(writes).hasSize(1);
        runUntil("the write is answered", () -> !results.isEmpty());

        assertCommittedInOrder(results);
        assertThat(writes).hasSize(1);
    }

    @SeededTest
    void failsNoWriteInAnOutageUnderFiveSeconds(long seed) {
        start(seed);
        cluster.getNodes(0).forEach(node -> node.getLoop().setPaused(true));
        List<Result<WrittenPayout>> results = new ArrayList<>();
        for (int count = 0; count < 49; count++) {
            clients.createSession(Site.EAST).writePayouts(List.of(createRequest()), results::addAll);
            cluster.runFor(100);
        }

        firstPrimary.getLoop().setPaused(false);

        runUntil("all writes are answered", () -> results.size() == 49);
        assertThat(results).allMatch(Result.Success.class::isInstance);
    }

    @SeededTest
    void refusesTheItemsOfAShardThatIsDownWithoutDelayingTheOthers(long seed) {
        startWithShards(seed, 2);
        cluster.getNodes(1).forEach(Machine::cutPower);
        for (long maxDurationMs : List.of(5_800L, 60L)) {
            PayoutRequest first = clients.createRequest(0, 1);

            List<Result<WrittenPayout>> results =
                    writeBatch(Site.EAST, first, createForAccount(first, 0), clients.createRequest(1, 1));

            assertThat(batchDurationMs).isLessThan(maxDurationMs);
            assertCommittedInOrder(results.subList(1, 2));
            for (RouterError error : List.of(getError(results.getFirst()), getError(results.getLast()))) {
                assertThat(error.outcomeUnknown()).isFalse();
                assertThat(error.message()).contains("Shard 1 has taken no writes for 5 s", "reaches no primary");
            }
        }
    }

    @SeededTest
    void namesTheMissingWitnessesAtOnce(long seed) {
        start(seed);
        getWitness(Site.WEST).cutPower();
        getWitness(Site.CENTRAL).cutPower();
        cluster.runFor(8_000);

        RouterError error = getError(writeBatch(Site.EAST, createRequest()).getFirst());

        assertThat(batchDurationMs).isLessThan(10);
        assertThat(error.message()).contains("fewer than two witnesses");
    }

    private void startWithShards(long seed, int shardCount) {
        start(seed, new ClusterConfig().setShardCount(shardCount));
    }

    private void startWithPrimariesInBothRegions(long seed) {
        startWithShards(seed, 2);
        switchOver(1, cluster.getNodes(1).get(1));
    }

    private void switchOver(int shard, Machine target) {
        operator.switchOver(shard, target.getName());
        runUntil("the target is the primary", () -> cluster.getPrimary(shard).equals(target));
        cluster.runFor(1_000);
    }

    private Result<AdminReply> sendAction(Machine router, OperatorAction.Builder action) {
        action.getAttributionBuilder().setActor("operator").setReason("test");
        AdminRequest request = AdminRequest.newBuilder()
                .setAct(OperatorActionList.newBuilder().addActions(action))
                .build();
        return awaitResult(onResult ->
                router.getLoop().runTask(() -> router.getRouter().sendToPrimary(0, request, 1_000, onResult)));
    }

    private PayoutRequest createForAccount(PayoutRequest sibling, int claimShard) {
        return clients.createRequest(0, claimShard).toBuilder()
                .setAccountId(sibling.getAccountId())
                .build();
    }

    private PayoutRequest moveToShard(PayoutRequest request, int accountShard) {
        return request.toBuilder()
                .setAccountId(clients.createRequest(accountShard, 0).getAccountId())
                .build();
    }

    private List<Result<WrittenPayout>> writeBatch(Site site, PayoutRequest... requests) {
        long startMs = cluster.getWorld().scheduler().getNowMs();
        List<Result<WrittenPayout>> results =
                awaitResult(onResults -> clients.createSession(site).writePayouts(List.of(requests), onResults));
        batchDurationMs = cluster.getWorld().scheduler().getNowMs() - startMs;
        return results;
    }

    private static void assertCommittedInOrder(List<Result<WrittenPayout>> results) {
        assertThat(results).allMatch(Result.Success.class::isInstance);
        assertThat(results.stream()
                        .map(result -> Results.findValue(result).orElseThrow().payout())
                        .map(StoredPayout::getCommitPosition)
                        .toList())
                .isSorted();
    }

    private static RouterError getError(Result<?> result) {
        assertThat(result).isInstanceOf(Result.Failure.class);
        return ((Result.Failure<?>) result).error();
    }
}
