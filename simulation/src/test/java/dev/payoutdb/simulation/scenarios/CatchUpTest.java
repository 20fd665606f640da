package dev.payoutdb.simulation.scenarios;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PrimaryStatus;
import dev.payoutdb.core.proto.RecoveryTimeline;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.WitnessAppend;
import dev.payoutdb.core.proto.WriteRequest;
import dev.payoutdb.core.proto.WriteResult;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.external.BankFaults;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.Results;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby applies its gap before the seal, and its ledger still lists all that replication never delivered. */
class CatchUpTest extends Scenario {
    private PacketFilter stall;

    @SeededTest
    void appliesTheGapBeforeTheSealAndCommitsNoRecordForItsEntries(long seed) {
        start(seed);
        List<String> keys = writeGap();
        List<Packet> seals = recordPackets(matchFrom(standby, MessageCase.SEAL));
        List<Packet> reads = recordPackets(matchFrom(standby, MessageCase.CHUNK_READ));

        firstPrimary.cutPower();
        awaitApplied(standby, keys.getLast());

        assertThat(seals).isEmpty();
        awaitPromotionAfter(() -> {});
        awaitSignOff();
        assertThat(reads)
                .extracting(Packet::destination)
                .containsOnly(getWitness(Site.WEST).getName());
        assertThat(cluster.getMonitor().getHistory(0).getRecords())
                .noneMatch(record -> record.content().hasRecoveredBody());
        assertLedgerRecovered(keys);
    }

    @SeededTest
    void startsTheCopyAtTheFirstReportOfAnExitAndKeepsItsRead(long seed) {
        start(seed, new ClusterConfig().set(Setting.PAGE_BYTES, 1));
        List<String> keys = writeGap();
        cluster.runFor(2_000);
        List<Packet> requests = recordPackets(matchFrom(standby, MessageCase.CHUNK_READ)
                .and(packet -> packet.envelope().getChunkRead().getReleasedPageCount() == 0));
        network.slowPackets(matchTo(standby, MessageCase.CHUNK_PAGE), 150, 0);
        firstPrimary.crash();

        runUntil("the copy starts", () -> !requests.isEmpty());

        assertThat(standby.getNode().isFollower()).isTrue();
        awaitPromotionAfter(() -> {});
        assertThat(requests).hasSize(1);
        assertLedgerRecovered(keys);
    }

    @SeededTest
    void warmsUpTheNearestWitnessOnlyWhileNoCopyCanRun(long seed) {
        start(seed);
        List<String> keys = writeGap();
        List<Packet> pages = recordPackets(matchTo(standby, MessageCase.CHUNK_PAGE));
        standby.getLoop().runTask(standby.getNode()::warmUpWitness);
        cluster.runFor(100);
        assertThat(pages)
                .extracting(Packet::source)
                .containsExactly(getWitness(Site.WEST).getName());

        firstPrimary.cutPower();
        awaitApplied(standby, keys.getLast());
        pages.clear();
        standby.getLoop().runTask(standby.getNode()::warmUpWitness);
        cluster.runFor(100);

        assertThat(pages).noneMatch(page -> page.envelope().getChunkPage().getAfterPosition() == 0);
        awaitPromotionAfter(() -> {});
        assertLedgerRecovered(keys);
    }

    @SeededTest
    void readsTheUncommittedTailOfAFarWitnessBeforeTheSeal(long seed) {
        start(seed);
        List<String> keys = new ArrayList<>(writeGap());
        network.dropPackets(matchFrom(firstPrimary, MessageCase.WITNESS_APPEND)
                .and(packet -> packet.involves(getWitness(Site.WEST).getName())));
        keys.add(writePayoutInTail());
        firstPrimary.cutPower();
        cluster.runFor(1_000);
        List<Packet> reads = recordPackets(matchFrom(standby, MessageCase.CHUNK_READ));
        assertThat(standby.getNode().getState().findPayout(keys.getLast())).isNull();

        awaitPromotionAfter(() -> {});

        assertThat(reads).isEmpty();
        assertLedgerRecovered(keys);
    }

    @SeededTest
    void takesTheLastRecordsFromTheReplyToTheSeal(long seed) {
        start(seed);
        List<String> keys = new ArrayList<>(writeGap());
        Machine west = getWitness(Site.WEST);
        network.dropPackets(
                matchTo(west, MessageCase.WITNESS_APPEND).and(packet -> packet.involves(firstPrimary.getName())));
        keys.add(writePayout());
        network.dropPackets(matchFrom(standby, MessageCase.CHUNK_READ).and(packet -> !packet.involves(west.getName())));

        awaitPromotionAfter(firstPrimary::crash);

        RecoveryTimeline timeline = getNewestLedger().getStart().getTimeline();
        assertThat(getModel().getEpoch()).isEqualTo(2);
        assertThat(timeline.getGapCopiedAtMs()).isEqualTo(timeline.getSealedAtMs());
        assertLedgerRecovered(keys);
    }

    @SeededTest
    void streamsAGapWithOneRequestAndNoMorePagesThanItsDiskTakes(long seed) {
        start(seed, new ClusterConfig().set(Setting.PAGE_BYTES, 1));
        beginStall();
        List<String> keys = writePayouts(40);
        cluster.runFor(8_000);
        List<Packet> requests = recordPackets(matchFrom(standby, MessageCase.CHUNK_READ)
                .and(packet -> packet.envelope().getChunkRead().getReleasedPageCount() == 0));
        List<Packet> pages = recordPackets(matchTo(standby, MessageCase.CHUNK_PAGE));
        standby.getLoop().setDiskStuck(true);

        firstPrimary.cutPower();
        runUntil("a witness sends the gap", () -> !pages.isEmpty());
        cluster.runFor(300);
        assertThat(pages).hasSize(12);
        awaitPromotionAfter(() -> standby.getLoop().setDiskStuck(false));

        assertThat(pages).hasSizeGreaterThan(80);
        assertThat(requests).hasSize(1);
        assertLedgerRecovered(keys);
    }

    @SeededTest
    void leavesASlowWitnessForAFasterOne(long seed) {
        assertLastSourceOfSlowCopy(seed, 0, false);
    }

    @SeededTest
    void returnsToASlowWitnessFromSlowerOnes(long seed) {
        assertLastSourceOfSlowCopy(seed, 900, true);
    }

    private void assertLastSourceOfSlowCopy(long seed, long farDelayMs, boolean endsInWest) {
        start(seed, new ClusterConfig().set(Setting.PAGE_BYTES, 1));
        beginStall();
        List<String> keys = writePayouts(80);
        cluster.runFor(16_000);
        String west = getWitness(Site.WEST).getName();
        Predicate<Packet> isPage = matchTo(standby, MessageCase.CHUNK_PAGE);
        network.slowConnection(isPage.and(packet -> packet.involves(west)), 300);
        network.slowConnection(isPage.and(packet -> !packet.involves(west)), farDelayMs);
        List<Packet> reads = recordPackets(matchFrom(standby, MessageCase.CHUNK_READ));

        awaitPromotionAfter(firstPrimary::crash);

        assertThat(reads)
                .extracting(packet -> packet.involves(west))
                .startsWith(true)
                .contains(false)
                .endsWith(endsInWest);
        assertThat(getModel().getEpoch()).isEqualTo(2);
        assertLedgerRecovered(keys);
    }

    @SeededTest
    void restartsTheStreamAtALostPage(long seed) {
        start(seed, new ClusterConfig().set(Setting.PAGE_BYTES, 1));
        List<String> keys = writeGap();
        cluster.runFor(2_000);
        AtomicInteger pageCount = new AtomicInteger();
        PacketFilter loss = network.dropPackets(
                matchTo(standby, MessageCase.CHUNK_PAGE).and(_ -> pageCount.incrementAndGet() == 2));

        firstPrimary.cutPower();
        awaitMatch(loss);
        cluster.runFor(200);

        assertThat(standby.getNode().getState().findPayout(keys.getLast())).isNotNull();
        awaitPromotionAfter(() -> {});
        assertLedgerRecovered(keys);
    }

    @SeededTest
    void keepsReadingTheNearestWitnessWhenTheOthersAnswerTheSealFirst(long seed) {
        start(seed, new ClusterConfig().set(Setting.PAGE_BYTES, 1));
        beginStall();
        List<String> keys = writePayouts(40);
        // With such small pages, the west witness receives one chunk in each round trip.
        cluster.runFor(8_000);
        Machine west = getWitness(Site.WEST);
        network.dropPackets(matchTo(west, MessageCase.SEAL));
        standby.getLoop().setDiskDelayMs(50);
        List<Packet> reads = recordPackets(matchFrom(standby, MessageCase.CHUNK_READ));

        awaitPromotionAfter(() -> operator.failOver(standby));

        assertThat(reads).extracting(Packet::destination).containsOnly(west.getName());
        assertLedgerRecovered(keys);
    }

    @SeededTest
    void readsASealedWitnessWhenTheNearestOneDiesDuringTheCatchUp(long seed) {
        start(seed);
        List<String> keys = writeGap();
        PacketFilter reads = network.dropPackets(matchTo(getWitness(Site.WEST), MessageCase.CHUNK_READ));
        operator.failOver(standby);
        awaitMatch(reads);
        long startMs = cluster.getWorld().scheduler().getNowMs();

        awaitPromotionAfter(getWitness(Site.WEST)::cutPower);

        assertThat(cluster.getWorld().scheduler().getNowMs() - startMs).isLessThan(600);
        assertLedgerRecovered(keys);
    }

    @SeededTest
    void readsAGapWithoutBodiesOnlyOnce(long seed) {
        start(seed, new ClusterConfig().set(Setting.REMOTE_BODIES_ENABLED, 0));
        List<String> keys = writeGap();
        List<Packet> reads =
                recordPackets(matchFrom(standby, MessageCase.CHUNK_READ).and(packet -> !isBodyRead(packet)));

        awaitPromotionAfter(firstPrimary::cutPower);

        assertThat(reads).hasSize(1);
        assertLedgerRecovered(keys);
    }

    @SeededTest
    void readsNoWitnessWhileThePrimaryIsNotSuspected(long seed) {
        start(seed);
        List<Packet> reads = recordPackets(packet -> packet.hasKind(MessageCase.CHUNK_READ));

        writeGap();
        assertNoPromotion();

        assertThat(reads).isEmpty();
    }

    @SeededTest
    void paysTheGapAlthoughAllItsOriginalHoldersAreLostAtThePromotion(long seed) {
        start(seed);
        setBankConnected(false);
        PacketFilter lag = network.dropPackets(matchTo(getWitness(Site.WEST), MessageCase.WITNESS_APPEND));
        List<String> keys = writeGap();
        network.dropPackets(Scenario::isBodyRead);

        awaitPromotionAfter(() -> {
            cluster.getMachines(Site.EAST).forEach(Machine::destroy);
            lag.remove();
        });
        getWitness(Site.CENTRAL).destroy();
        cluster.healAll();

        assertLedgerRecovered(keys);
        awaitReceipts(keys);
    }

    @SeededTest
    void stopsAtTheFirstChunkWithoutBodies(long seed) {
        ClusterConfig config = new ClusterConfig().set(Setting.REMOTE_BODIES_ENABLED, 0);
        start(seed, config);
        blockSecondPath();
        setBankConnected(false);
        setRemoteBodies(config, 1);
        String wholeKey = writeGap().getLast();
        setRemoteBodies(config, 0);
        String bodilessKey = writePayout();
        cluster.runFor(500);

        suspectWrongly(wholeKey);

        assertThat(standby.getNode().getState().findPayout(bodilessKey)).isNull();
        stall.remove();
        awaitApplied(standby, bodilessKey);
        awaitPromotionAfter(() -> cluster.getMachines(Site.EAST).forEach(Machine::destroy));
        setBankConnected(true);
        assertThat(awaitState(bodilessKey, PayoutState.PAID).getLedgersList()).isEmpty();
    }

    @SeededTest
    void appliesNoUncommittedTailOfAWitnessThatHearsALaterCommitPosition(long seed) {
        start(seed);
        setBankConnected(false);
        Machine west = getWitness(Site.WEST);
        network.dropPackets(packet -> packet.isReplication() && packet.involves(standby.getName()));
        String uncommittedKey = crashPrimaryWithTailOn(west);
        long commonPosition = getCommittedPosition();
        PacketFilter isolation = isolate(west);
        awaitPromotionAfter(() -> operator.failOver(eastReplica));
        String committedKey = writePayout();

        // The west witness gets only heartbeats: first those that it rejects, and then one that matches before its
        // tail.
        PacketFilter chunks = network.holdPackets(matchTo(west, MessageCase.WITNESS_APPEND)
                .and(packet -> packet.envelope().getWitnessAppend().getChunksCount() > 0));
        isolation.remove();
        awaitMatch(chunks);
        Packet held = chunks.removeAndTakePackets().getFirst();
        network.dropPackets(matchTo(west, MessageCase.WITNESS_APPEND)
                .and(packet -> packet.envelope().getWitnessAppend().getChunksCount() > 0));
        WitnessAppend heartbeat =
                held.envelope().getWitnessAppend().toBuilder().clearChunks().build();
        assertThat(heartbeat.getPrevious().getPosition())
                .isEqualTo(commonPosition)
                .isLessThan(heartbeat.getCommittedPosition());
        network.route(new Packet(
                held.source(),
                held.destination(),
                held.envelope().toBuilder().setWitnessAppend(heartbeat).build()));
        cluster.runFor(100);
        List<Packet> statuses = recordPackets(matchFrom(west, MessageCase.WITNESS_STATUS));
        standby.start();
        eastReplica.cutPower();
        awaitApplied(standby, committedKey);

        assertThat(statuses.getFirst().envelope().getWitnessStatus().getCommittedPosition())
                .isEqualTo(commonPosition);
        assertThat(standby.getNode().getState().findPayout(uncommittedKey)).isNull();
    }

    @SeededTest
    void listsWhatWasCaughtUpBeforeARestart(long seed) {
        start(seed);
        List<String> keys = writeGap();
        firstPrimary.cutPower();
        awaitApplied(standby, keys.getLast());

        awaitPromotionAfter(() -> restart(standby));

        assertLedgerRecovered(keys);
    }

    @SeededTest
    void omitsWhatThePrimaryConfirmedAfterAWrongSuspicion(long seed) {
        start(seed);
        suspectWrongly(writeGap().getLast());
        assertThat(countPayoutsAtRisk()).isZero();
        String key = writePayout();
        cluster.runFor(1_000);
        assertThat(countPayoutsAtRisk()).isOne();

        awaitPromotionAfter(firstPrimary::destroy);

        assertLedgerRecovered(List.of(key));
    }

    @SeededTest
    void listsWhatWasCaughtUpInAWrongSuspicionAndNeverConfirmed(long seed) {
        start(seed);
        List<String> keys = new ArrayList<>(writeGap());
        network.dropPackets(matchTo(standby, MessageCase.COPY_CONFIRMATION));
        suspectWrongly(keys.getLast());
        keys.add(writePayout());
        assertThat(countPayoutsAtRisk()).isEqualTo(keys.size());

        awaitPromotionAfter(firstPrimary::destroy);

        assertLedgerRecovered(keys);
    }

    @SeededTest
    void listsWhatOnlyASealedPrimaryHasHeardOf(long seed) {
        start(seed);
        List<String> keys = writeGap();
        network.dropPackets(packet ->
                packet.envelope().getCoordinatorRequest().hasTakeEpoch() && !packet.involves(standby.getName()));
        // The first candidacy seals the witnesses, and its process ends before the epoch start.
        PacketFilter appends = network.dropPackets(matchFrom(standby, MessageCase.WITNESS_APPEND));
        PacketFilter reports = network.dropPackets(matchTo(firstPrimary, MessageCase.FOLLOWER_REPORT));
        network.dropPackets(packet -> packet.involves(firstPrimary.getName()) && !packet.involves(standby.getName()));
        awaitMatch(appends);
        PacketFilter candidacies = network.dropPackets(
                packet -> packet.envelope().getCoordinatorRequest().hasTakeEpoch());
        restart(standby);
        reports.remove();
        stall.remove();
        List<Packet> answers = recordPackets(
                matchTo(standby, MessageCase.FETCH_REPLY).and(packet -> packet.involves(firstPrimary.getName())));
        runUntil("the sealed primary answers a fetch", () -> !answers.isEmpty());
        cluster.runFor(100);

        awaitPromotionAfter(() -> {
            firstPrimary.destroy();
            candidacies.remove();
            appends.remove();
        });

        assertLedgerRecovered(keys);
    }

    @SeededTest
    void doesNotKnowThePayoutsAtRiskUntilTheNewStandbyReports(long seed) {
        start(seed);
        writePayout();
        PacketFilter reports = network.dropPackets(packet -> packet.envelope().hasFollowerReport());

        awaitPromotionAfter(firstPrimary::destroy);

        Supplier<PrimaryStatus> status =
                () -> cluster.getPrimary(0).getNode().getStatus().getPrimaryStatus();
        assertThat(status.get().getLacksStandbyReport()).isTrue();
        reports.remove();
        runUntil("the standby reports", () -> !status.get().getLacksStandbyReport());
        runUntil("nothing is at risk", () -> status.get().getPayoutsAtRisk() == 0);
    }

    private long countPayoutsAtRisk() {
        return firstPrimary.getNode().getStatus().getPrimaryStatus().getPayoutsAtRisk();
    }

    @SeededTest
    void listsNothingOnceReplicationHasPassedAWrongSuspicion(long seed) {
        start(seed);
        suspectWrongly(writeGap().getLast());
        stall.remove();
        cluster.runFor(3_000);

        awaitPromotionAfter(firstPrimary::destroy);

        assertLedgerRecovered(List.of());
    }

    @SeededTest
    void listsNothingThatALateReplyDeliversDuringTheCatchUp(long seed) {
        start(seed, new ClusterConfig().set(Setting.FAILURE_TIMEOUT_MS, 12_000));
        setBankConnected(false);
        cluster.runFor(1_000);
        PacketFilter replies = network.holdPackets(matchTo(standby, MessageCase.FETCH_REPLY)
                .and(packet -> packet.envelope().getFetchReply().getChunksList().stream()
                        .anyMatch(chunk -> !chunk.getBodies().isEmpty())));
        String key = writePayout();
        awaitMatch(replies);
        // The catch-up turns to its second source only after replication has passed it.
        PacketFilter reads = network.dropPackets(matchTo(getWitness(Site.WEST), MessageCase.CHUNK_READ));
        firstPrimary.cutPower();
        awaitMatch(reads);

        replies.remove();
        awaitApplied(standby, key);
        awaitPromotionAfter(() -> {});

        assertLedgerRecovered(List.of());
    }

    @SeededTest
    void switchesOverWithoutAnOperatorAfterAWrongSuspicion(long seed) {
        start(seed, new ClusterConfig().setManualSignOff(true));
        suspectWrongly(writeGap().getLast());
        stall.remove();

        awaitPromotionAfter(() -> operator.switchOver(0, standby.getName()));

        assertLedgerRecovered(List.of());
    }

    @SeededTest
    void listsTheTailThatWasCopiedBeforeARestart(long seed) {
        start(seed);
        beginStall();
        String key = writePayoutInTail();
        PacketFilter appends = network.dropPackets(matchFrom(standby, MessageCase.WITNESS_APPEND));
        firstPrimary.destroy();
        awaitMatch(appends);
        cluster.runFor(50);
        assertThat(standby.getNode().getState().findPayout(key)).isNull();

        awaitPromotionAfter(() -> {
            restart(standby);
            appends.remove();
        });

        assertLedgerRecovered(List.of(key));
    }

    @SeededTest
    void listsWhatACandidateFetchedFromAPeer(long seed) {
        start(seed, createEagerTrimming().set(Setting.NODE_RETENTION_POSITIONS, 1_000));
        standby.crash();
        List<String> keys = writePayouts(3);
        cluster.runFor(5_000);
        network.dropPackets(packet ->
                packet.envelope().getCoordinatorRequest().hasTakeEpoch() && !packet.involves(standby.getName()));
        firstPrimary.destroy();
        List<Packet> replies = recordPackets(matchTo(standby, MessageCase.FETCH_REPLY));

        awaitPromotionAfter(standby::start);

        assertThat(replies).anyMatch(reply -> reply.envelope().getFetchReply().getChunksCount() > 0);
        assertLedgerRecovered(keys);
    }

    @SeededTest
    void doesNotListItsOwnGapAgainWhenAPrimaryRestarts(long seed) {
        start(seed);
        writeGap();
        awaitPromotionAfter(firstPrimary::destroy);
        writePayout();

        awaitPromotionAfter(() -> {
            standby.crashSilently();
            standby.start();
        });

        assertLedgerRecovered(List.of());
    }

    /** The simulated disk makes half of its slow fsyncs durable at once, so three seeds may all miss the case. */
    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    void keepsTheReplayPointWhenAPowerCutLeavesTheCaughtUpState(long seed) {
        start(seed, new ClusterConfig().set(Setting.STATE_GENERATION_BYTES, 1).set(Setting.STATE_FLUSH_POSITIONS, 1));
        List<String> keys = writeGap();
        List<Packet> pages = recordPackets(matchTo(standby, MessageCase.CHUNK_PAGE));
        // The fsync of the replay point is slow, and the state's write is not.
        standby.getLoop().setDiskDelayMs(300);
        firstPrimary.cutPower();
        runUntil("a witness sends the gap", () -> !pages.isEmpty());
        standby.getLoop().setDiskDelayMs(0);
        runUntil(
                "the standby flushes a payout of the gap",
                () -> new ShardState(standby.getStore().copyDurable(), ClusterConfig.CLUSTER_ID, 0)
                                .findPayout(keys.getFirst())
                        != null);

        standby.restoreDisk(standby.copyDisk());
        awaitPromotionAfter(standby::start);

        assertLedgerRecovered(keys);
    }

    @SeededTest
    void lowersTheReplayPointToWhereTheOwnTailIsTruncated(long seed) {
        start(seed);
        setBankConnected(false);
        PacketFilter appends = network.dropPackets(matchFrom(firstPrimary, MessageCase.WITNESS_APPEND));
        for (int index = 0; index < 30; index++) {
            sendWrite(createSession(), createRequest());
        }
        cluster.runFor(200);
        restart(getMachine("router-west"));
        awaitPromotionAfter(firstPrimary::crash);
        long commonPosition = getNewestLedger().getEndPosition();
        appends.remove();
        beginStall();
        String key = writePayout();
        firstPrimary.start();
        cluster.runFor(1_000);

        awaitPromotionAfter(() -> operator.failOver(firstPrimary));

        assertThat(getNewestLedger().getStart().getReplayPosition()).isEqualTo(commonPosition);
        assertThat(getNewestLedger().getKeys()).containsExactly(key);
    }

    @SeededTest
    void replaysARetryOfAPayoutInTheUnappliedTail(long seed) {
        start(seed);
        beginStall();
        List<Packet> writes = recordPackets(matchTo(firstPrimary, MessageCase.WRITE_REQUEST));
        String key = writePayout();
        awaitReceipts(List.of(key));
        // Restarted witnesses know no commit position, so the whole gap is the tail.
        firstPrimary.destroy();
        List.of(Site.EAST, Site.CENTRAL, Site.WEST)
                .forEach(site -> getWitness(site).crash());
        cluster.runFor(200);
        List.of(Site.EAST, Site.CENTRAL, Site.WEST)
                .forEach(site -> getWitness(site).start());
        PacketFilter replies = network.holdPackets(matchTo(standby, MessageCase.WITNESS_APPEND_REPLY));
        awaitMatch(replies);
        assertThat(standby.getNode().getState().findPayout(key)).isNull();

        Packet original = writes.getLast();
        WriteRequest.Builder retry = WriteRequest.newBuilder()
                .setEpoch(2)
                .addWrites(original.envelope().getWriteRequest().getWrites(0).toBuilder()
                        .clearDelegatedClaim()
                        .setClaimEpoch(1));
        List<Packet> answers = recordPackets(matchFrom(standby, MessageCase.WRITE_REPLY));
        network.route(new Packet(
                original.source(),
                standby.getName(),
                original.envelope().toBuilder().setWriteRequest(retry).build()));
        cluster.runFor(200);
        awaitPromotionAfter(replies::remove);
        awaitSignOff();

        assertThat(cluster.getMonitor().getHistory(0).getRecords())
                .filteredOn(record -> record.content().hasPayout())
                .hasSize(1);
        assertThat(answers.getFirst().envelope().getWriteReply().getResults(0).getOutcome())
                .isEqualTo(WriteResult.Outcome.REPLAYED);
    }

    @SeededTest
    void showsAndAcceptsTheVersionOfTheEpochStartOnEveryPath(long seed) {
        start(seed);
        beginStall();
        bank.setFaults(BankFaults.createLostRequests());
        PayoutRequest request = createRequest();
        String key = write(createSession(), request);
        StoredPayout beforeFailover = awaitState(key, PayoutState.UNCERTAIN);
        awaitPromotionAfter(firstPrimary::destroy);
        awaitSignOff();

        StoredPayout entry = readPayout(key);

        assertThat(entry.getVersion()).isEqualTo(getNewestLedger().getEndPosition() + 1);
        assertThat(Results.findValue(tryWrite(createSession(), request))
                        .orElseThrow()
                        .payout())
                .isEqualTo(entry);
        assertThat(requireNonNull(standby.getNode().getState().findAccount(request.getAccountId()))
                        .getVersion())
                .isEqualTo(entry.getVersion());
        operator.resolve(beforeFailover, PayoutState.PAID);
        cluster.runFor(1_000);
        operator.resolve(entry, PayoutState.CANCELLED);
        awaitState(key, PayoutState.CANCELLED);
    }

    @SeededTest
    void marksAnEntryUnresolvedAlsoOnAReplicaThatHasItsBody(long seed) {
        start(seed, new ClusterConfig().set(Setting.REMOTE_BODIES_ENABLED, 0));
        setBankConnected(false);
        network.dropPackets(matchTo(standby, MessageCase.FETCH_REPLY));
        network.dropPackets(Scenario::isBodyRead);
        String key = writePayout();
        awaitApplied(eastReplica, key);

        awaitPromotionAfter(firstPrimary::destroy);
        awaitSignOff();
        cluster.runFor(3_000);

        assertThat(readPayout(key).getGapStatus()).isEqualTo(GapStatus.UNRESOLVED);
        assertThat(eastReplica.getNode().getState().getPayout(key).getGapStatus())
                .isEqualTo(GapStatus.UNRESOLVED);
    }

    private void beginStall() {
        stall = stallReplication();
        cluster.runFor(1_000);
    }

    private List<String> writeGap() {
        beginStall();
        List<String> keys = writePayouts(3);
        cluster.runFor(1_000);
        return keys;
    }

    /** Writes a payout, and drops the appends that would tell a witness that it is committed. */
    private String writePayoutInTail() {
        long claimPosition = getCommittedPosition() + 1;
        network.dropPackets(matchFrom(firstPrimary, MessageCase.WITNESS_APPEND)
                .and(packet -> packet.envelope().getWitnessAppend().getCommittedPosition() > claimPosition));
        return writePayout();
    }

    private void setRemoteBodies(ClusterConfig config, int value) {
        cluster.reloadTopology(config.set(Setting.REMOTE_BODIES_ENABLED, value));
        cluster.runFor(1_500);
    }

    /** Pauses the primary until the standby has caught up to {@code key}. */
    private void suspectWrongly(String key) {
        firstPrimary.getLoop().setPaused(true);
        awaitApplied(standby, key);
        cluster.runFor(50);
        firstPrimary.getLoop().setPaused(false);
        assertNoPromotion();
    }

    /** Returns the key of a payout that only {@code witness} has, and that no router retries. West's nodes are down. */
    private String crashPrimaryWithTailOn(Machine witness) {
        standby.crash();
        westReplica.crash();
        PacketFilter appends = network.dropPackets(
                matchNewAppends(LogRecord.KindCase.PAYOUT).and(packet -> !packet.involves(witness.getName())));
        PayoutRequest request = createRequest();
        sendWrite(createSession(), request);
        awaitMatch(appends);
        cluster.runFor(100);
        restart(getMachine("router-west"));
        firstPrimary.crashSilently();
        appends.remove();
        return request.getIdempotencyKey();
    }

    private long getCommittedPosition() {
        return cluster.getMonitor().getHistory(0).getCommittedPosition();
    }

    private void awaitApplied(Machine node, String key) {
        runUntil(
                node.getName() + " applies " + key,
                () -> node.getNode().getState().findPayout(key) != null);
    }

    private void assertLedgerRecovered(List<String> keys) {
        assertThat(getNewestLedger().getStart().getPrimary()).isEqualTo(standby.getName());
        assertThat(getNewestLedger().getKeys()).containsExactlyElementsOf(keys);
        awaitSignOff();
        keys.forEach(key -> assertThat(readPayout(key).getGapStatus()).isEqualTo(GapStatus.RECOVERED));
    }
}
