package dev.payoutdb.simulation.scenarios;

import static dev.payoutdb.testsupport.SetUp.runSetUp;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import dev.payoutdb.core.payout.PayoutValidator;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.TopologyEdits;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.SimulatedDisk;
import dev.payoutdb.simulation.runtime.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What witnesses keep for followers that lag, and how they fill up and regain their space. */
class WitnessSpaceTest extends Scenario {
    private static final long DISK_BYTES = 1_000_000;

    @SeededTest
    void acceptsWritesAgainWhenAnIdleShardsChunksLieInTheOldestSegments(long seed) {
        start(
                seed,
                createEagerTrimming()
                        .setShardCount(2)
                        .set(Setting.WITNESS_RETENTION_POSITIONS, 60)
                        .set(Setting.WITNESS_CAPACITY_BYTES, 100_000));
        // A full witness gives up its retention, so only a lagging region keeps these chunks.
        PacketFilter idleShardStall = network.dropPackets(
                packet -> packet.isReplication() && packet.envelope().getShard() == 1);
        for (int i = 0; i < 20; i++) {
            awaitReceipts(List.of(write(createSession(), clients.createRequest(1, 1))));
        }
        PacketFilter stall = stallReplication();
        // A backlog of pending payouts is committed on top of the capacity once the bank is back.
        setBankConnected(false);
        int writeCount = 0;
        while (tryWrite(createSession(), createRequest()) instanceof Result.Success) {
            assertThat(++writeCount).as("writes before the witnesses are full").isLessThan(500);
        }
        setBankConnected(true);
        cluster.runFor(OBSERVATION_MS);
        stall.remove();
        cluster.runFor(OBSERVATION_MS);
        writePayout();
        idleShardStall.remove();
    }

    @SeededTest
    void acceptsWritesAgainWhenTheRetentionExceedsTheCapacity(long seed) {
        start(
                seed,
                createEagerTrimming()
                        .set(Setting.WITNESS_RETENTION_POSITIONS, 10_000)
                        .set(Setting.WITNESS_CAPACITY_BYTES, 40_000));
        List<Packet> replies = recordPackets(packet -> packet.hasKind(MessageCase.WITNESS_APPEND_REPLY));
        for (int writeCount = 0; writeCount < 200; writeCount++) {
            tryWrite(createSession(), createRequest());
        }
        cluster.runFor(OBSERVATION_MS);

        assertThat(replies)
                .anyMatch(reply -> reply.envelope().getWitnessAppendReply().getUsedCapacityPercent() >= 100);
        writePayout();
    }

    @SeededTest
    void keepsEvidenceForReplicasThatAreBehindTheStandby(long seed) {
        start(seed, createEagerTrimming());
        stallReplicas();
        List<String> keys = writePayouts(3);
        cluster.runFor(3_000);
        standby.destroy();

        awaitPromotionAfter(firstPrimary::destroy);

        assertThat(getNewestLedger().getKeys()).containsExactlyElementsOf(keys);
    }

    @SeededTest
    void waitsForAStoppedNodeThatHasTheTrimmedRecords(long seed) {
        start(seed, createEagerTrimming());
        westReplica.crash();
        List<String> keys = writePayouts(3);
        cluster.runFor(5_000);
        standby.crash();
        cluster.getMachines(Site.EAST).forEach(Machine::destroy);
        westReplica.start();
        cluster.runFor(TIMEOUT_MS);
        assertThat(getModel().getEpoch()).isEqualTo(1);

        awaitPromotionAfter(standby::start);

        keys.forEach(this::readPayout);
    }

    @SeededTest
    void refusesNoWriteForStalledReplicas(long seed) {
        start(seed, createEagerTrimming().set(Setting.WITNESS_CAPACITY_BYTES, 40_000));
        stallReplicas();
        List<Packet> replies = recordPackets(packet -> packet.hasKind(MessageCase.WITNESS_APPEND_REPLY));

        writePayouts(200);

        assertThat(replies.stream()
                        .mapToInt(reply ->
                                reply.envelope().getWitnessAppendReply().getUsedCapacityPercent())
                        .max()
                        .orElseThrow())
                .as("highest used capacity in percent")
                .isBetween(25, 49);
    }

    @SeededTest
    void refusesWritesAtItsCapacityOfChunksUntilTheRegionCatchesUp(long seed) {
        // With this segment size, each of the first 64 chunks has its own index entry.
        start(
                seed,
                createEagerTrimming().set(Setting.LOG_SEGMENT_BYTES, 2_048).set(Setting.WITNESS_CAPACITY_CHUNKS, 50));
        PacketFilter stall = stallReplication();
        int writeCount = 0;

        while (tryWrite(createSession(), createRequest()) instanceof Result.Success) {
            assertThat(++writeCount).as("writes before the witnesses are full").isLessThan(30);
        }

        assertThat(writeCount).isGreaterThan(10);
        stall.remove();
        awaitReceipts(List.of(writePayout()));
    }

    @SeededTest
    void completesAFailoverOnFullWitnesses(long seed) {
        start(seed, createEagerTrimming().set(Setting.WITNESS_CAPACITY_BYTES, 20_000));
        PacketFilter stall = stallReplication();
        int writeCount = 0;
        while (tryWrite(createSession(), createRequest()) instanceof Result.Success) {
            assertThat(++writeCount).as("writes before the witnesses are full").isLessThan(200);
        }
        awaitPromotionAfter(firstPrimary::destroy);
        awaitSignOff();
        stall.remove();
        awaitReceipts(List.of(writePayout()));
    }

    @SeededTest
    void paysItsBacklogOnWitnessesWhoseDisksAreFull(long seed) {
        startWithSmallDisks(seed);
        stallReplication();
        operator.setOutboxPaused(0, true);
        List<String> keys = writeUntilRefused(500);

        operator.setOutboxPaused(0, false);

        awaitReceipts(keys);
    }

    @Test
    void paysABacklogWithTheLongestKeysOnWitnessesWhoseDisksAreFull() {
        startWithSmallDisks(2);
        // The backlog must need several batches, and more than the fixed part of the reserve.
        cluster.getMachines(ProcessKind.WITNESS)
                .forEach(witness -> witness.getDisk().setCapacityBytes(5 * DISK_BYTES));
        stallReplication();
        operator.setOutboxPaused(0, true);
        writeUntilRefused(2_000, () -> {
            PayoutRequest request = createRequest();
            return request.toBuilder()
                    .setIdempotencyKey(Strings.padEnd(request.getIdempotencyKey(), PayoutValidator.MAX_KEY_LENGTH, 'x'))
                    .build();
        });

        operator.setOutboxPaused(0, false);

        runUntil(
                "no payout is pending",
                () -> firstPrimary.getNode().getState().getHeader().getPendingCount() == 0);
    }

    @Test
    @ExpectedToFail(value = "The reserve counts a key's characters as bytes", withExceptions = AssertionError.class)
    void paysABacklogWithMultibyteKeysOnWitnessesWhoseDisksAreFull() {
        runSetUp(() -> {
            startWithSmallDisks(2);
            setWitnessDiskBytes(10 * DISK_BYTES);
            stallReplication();
            operator.setOutboxPaused(0, true);
            writeUntilRefused(1_000, () -> {
                PayoutRequest request = createRequest();
                return request.toBuilder()
                        .setIdempotencyKey(
                                Strings.padEnd(request.getIdempotencyKey(), PayoutValidator.MAX_KEY_LENGTH, '給'))
                        .build();
            });
            operator.setOutboxPaused(0, false);
            cluster.runFor(TIMEOUT_MS);
        });
        long pendingCount = firstPrimary.getNode().getState().getHeader().getPendingCount();
        setWitnessDiskBytes(100 * DISK_BYTES);

        assertThat(pendingCount).isZero();
    }

    private void setWitnessDiskBytes(long capacityBytes) {
        cluster.getMachines(ProcessKind.WITNESS)
                .forEach(witness -> witness.getDisk().setCapacityBytes(capacityBytes));
    }

    @SeededTest
    void stopsSendingAndStillFailsOverWhenOtherFilesTakeTheReserve(long seed) {
        startWithSmallDisks(seed);
        PacketFilter stall = stallReplication();
        operator.setOutboxPaused(0, true);
        runUntil(
                "the outbox is paused",
                () -> firstPrimary.getNode().getState().getHeader().getOutboxPaused());
        List<String> keys = writeUntilRefused(500);
        for (Machine witness : cluster.getMachines(ProcessKind.WITNESS)) {
            SimulatedDisk disk = witness.getDisk();
            disk.setCapacityBytes(DISK_BYTES - disk.getUsableBytes() + 290_000);
        }
        cluster.runFor(1_000);

        operator.setOutboxPaused(0, false);
        cluster.runFor(OBSERVATION_MS);
        assertThat(firstPrimary.listConditionCodes()).contains("witness_disks_full");
        awaitPromotionAfter(firstPrimary::crash);
        cluster.runFor(OBSERVATION_MS);
        assertThat(keys).allMatch(key -> bank.findReceipt(key) == null);

        stall.remove();
        awaitReceipts(keys);
    }

    @SeededTest
    void sendsNoChunksToAFullWitnessThatCommitsDoNotNeed(long seed) {
        start(seed, createEagerTrimming());
        Machine east = getWitness(Site.EAST);
        east.setTopology(TopologyEdits.setSetting(cluster.getTopology(), Setting.WITNESS_CAPACITY_BYTES, 10_000));
        stallReplication();
        writePayouts(50);

        List<Packet> appends = recordPackets(matchTo(east, MessageCase.WITNESS_APPEND));
        writePayouts(5);

        assertThat(appends)
                .isNotEmpty()
                .allMatch(append -> append.envelope().getWitnessAppend().getChunksCount() == 0);
    }

    @SeededTest
    void freesFullWitnessesOnceTheSiteOfALaggingStandbyIsDeclaredLost(long seed) {
        start(seed, createEagerTrimming().set(Setting.WITNESS_CAPACITY_BYTES, 200_000));
        network.dropPackets(packet ->
                packet.isReplication() && getMachine(packet.destination()).getSite() == Site.WEST);
        writeUntilRefused(200);

        operator.declareSite(Site.WEST, true);

        cluster.runFor(OBSERVATION_MS);
        writePayout();
    }

    @SeededTest
    void freesFullWitnessesWhenOnlyTheStandbyOfItsRegionIsStalled(long seed) {
        start(seed, createEagerTrimming().set(Setting.WITNESS_CAPACITY_BYTES, 200_000));
        network.dropPackets(packet -> packet.isReplication() && packet.involves(standby.getName()));
        writeUntilRefused(200);

        cluster.runFor(TIMEOUT_MS + OBSERVATION_MS);

        writePayout();
        assertThat(firstPrimary.getNode().getStatus().getPrimaryStatus().getStandby())
                .isEqualTo(westReplica.getName());
    }

    @SeededTest
    void keepsTheStandbyWhenItsPeerLagsAlmostAsMuch(long seed) {
        start(seed);
        network.dropPackets(packet -> packet.isReplication() && packet.involves(standby.getName()));
        writePayout();
        cluster.runFor(2_000);
        stallReplication();
        writePayouts(40);

        cluster.runFor(40_000);

        assertThat(firstPrimary.getNode().getStatus().getPrimaryStatus().getStandby())
                .isEqualTo(standby.getName());
    }

    private void startWithSmallDisks(long seed) {
        start(seed, createEagerTrimming().set(Setting.LOG_SEGMENT_BYTES, 8_192).set(Setting.PAGE_BYTES, 8_192));
        cluster.getMachines(ProcessKind.WITNESS)
                .forEach(witness -> witness.getDisk().setCapacityBytes(DISK_BYTES));
    }

    /** Returns the keys that are acknowledged until the witnesses are full. */
    private List<String> writeUntilRefused(int minKeyCount) {
        return writeUntilRefused(minKeyCount, this::createRequest);
    }

    private List<String> writeUntilRefused(int minKeyCount, Supplier<PayoutRequest> requestFactory) {
        List<String> keys = new ArrayList<>();
        while (true) {
            List<PayoutRequest> requests =
                    Stream.generate(requestFactory).limit(50).toList();
            this.<List<Result<WrittenPayout>>>awaitResult(
                    onResults -> createSession().writePayouts(requests, onResults));
            List<String> acknowledged = requests.stream()
                    .map(PayoutRequest::getIdempotencyKey)
                    .filter(clients.getWrites()::isAcknowledged)
                    .toList();
            keys.addAll(acknowledged);
            if (acknowledged.size() < requests.size()) {
                assertThat(keys).hasSizeGreaterThan(minKeyCount);
                return keys;
            }
        }
    }

    private void stallReplicas() {
        network.dropPackets(packet ->
                packet.hasKind(MessageCase.FETCH_REPLY) && !packet.destination().equals(standby.getName()));
    }
}
