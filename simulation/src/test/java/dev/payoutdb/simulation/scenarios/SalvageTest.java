package dev.payoutdb.simulation.scenarios;

import static dev.payoutdb.simulation.cluster.ClusterConfig.MAIN_WITNESS_GROUP;
import static dev.payoutdb.simulation.cluster.ClusterConfig.SPARE_WITNESS_GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.PayoutListing;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PeerHealth;
import dev.payoutdb.core.proto.Salvage;
import dev.payoutdb.core.proto.SalvageStatus;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.audit.ShardListing;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.Site;
import dev.payoutdb.simulation.workload.Cancellations;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A witness or a node returns with payouts that a forced failover has discarded. The final audit checks the same for every test. */
class SalvageTest extends ForcedScenario {
    @SeededTest
    void listsThePayoutsOfAWaivedWitnessAndSendsThemOnlyWhenSubmitted(long seed) {
        startWithOneRegion(seed, 1);
        List<String> keys = writeUnsentPayoutsInEast(3);
        forceFailoverKeeping(getEastWitness(0));
        assertThat(listSalvage()).isEmpty();

        getEastWitness(0).start();

        List<StoredPayout> salvaged = awaitSalvage(keys);
        assertThat(salvaged).allMatch(payout -> payout.getSalvageStatus() == SalvageStatus.PAYABLE);
        assertThat(standby.listConditionCodes()).contains("salvaged_payouts");
        cluster.runFor(OBSERVATION_MS);
        assertThat(bank.getReceipts()).isEmpty();

        for (int run = 0; run < 2; run++) {
            salvaged.forEach(payout -> write(createSession(), Protos.parse(PayoutRequest.parser(), payout.getBody())));
        }

        awaitReceipts(keys);
        assertThat(listSalvage()).allMatch(payout -> payout.getSalvageStatus() == SalvageStatus.STORED);
        assertThat(standby.listConditionCodes()).doesNotContain("salvaged_payouts");
    }

    @Test
    void listsAReplacementThatAWriteOffHasStoppedForReview() {
        startWithOneRegion(1, 1);
        setBankConnected(false);
        cluster.runFor(1_000);
        String key = writePayout();
        operator.cancelPayout(0, key);
        StoredPayout original = awaitState(key, PayoutState.CANCELLED);
        cluster.runFor(1_000);
        writeUnsentPayoutsInEast(0);
        String reissueKey = write(createSession(), Reissues.createRequest(original));
        new Cancellations(cluster, operator).writeOffPayout(original.getEvidence());
        awaitState(reissueKey, PayoutState.CANCELLED);
        forceFailoverKeeping(getEastWitness(0));

        getEastWitness(0).start();

        assertThat(awaitSalvage(List.of(reissueKey)).getFirst().getSalvageStatus())
                .isEqualTo(SalvageStatus.NEEDS_REVIEW);
    }

    @SeededTest
    void readsAWitnessThatFirstReturnedWithoutItsVolume(long seed) {
        startWithOneRegion(seed, 1);
        List<String> keys = writeUnsentPayoutsInEast(2);
        Machine.DiskImage volume = getEastWitness(0).copyDisk();
        forceFailoverKeeping();
        getEastWitness(0).start();
        cluster.runFor(OBSERVATION_MS);
        awaitPromotionAfter(() -> operator.switchOver(0, westReplica.getName()));

        getEastWitness(0).restoreDisk(volume);
        getEastWitness(0).start();

        awaitSalvage(keys);
    }

    @SeededTest
    void keepsAForkedNodesRecordsUntilTheirSalvageIsCommitted(long seed) {
        startWithOneRegion(seed, 1);
        List<String> keys = writeUnsentPayoutsInEast(3);
        forceFailoverKeeping(eastReplica);
        PacketFilter pages = network.dropPackets(matchFrom(eastReplica, MessageCase.SALVAGE_PAGE));

        eastReplica.start();
        cluster.runFor(OBSERVATION_MS);

        assertThat(countPath("fetch.diverged")).isZero();
        pages.remove();
        awaitSalvage(keys);
        runUntil(
                "the node reloads",
                () -> eastReplica.getNode().getState().getApplied().getEpoch()
                        == getModel().getEpoch());
    }

    @SeededTest
    void readsTheLogOfAForkedNodeBeforeItsLostStateIsRepaired(long seed) {
        startWithOneRegion(seed, 1);
        List<String> keys = writeUnsentPayoutsInEast(3);
        forceFailoverKeeping(eastReplica);
        eastReplica.damageStore(store -> store.damageRow(ShardState.getHeaderKey()));
        PacketFilter pages = network.dropPackets(matchFrom(eastReplica, MessageCase.SALVAGE_PAGE));

        eastReplica.start();
        cluster.runFor(OBSERVATION_MS);
        pages.remove();

        awaitSalvage(keys);
        runUntil(
                "the node reloads",
                () -> eastReplica.getNode().getState().getApplied().getEpoch()
                        == getModel().getEpoch());
    }

    @SeededTest
    void readsTheStateOfAForkedNodeThatHasTrimmedItsLog(long seed) {
        start(seed, createEagerTrimming().setOneRegionWitnesses().set(Setting.NODE_MAX_LAG_POSITIONS, 0));
        List<String> keys = writeUnsentPayoutsInEast(30);
        operator.cancelPayout(0, keys.getFirst());
        cluster.runFor(OBSERVATION_MS);
        forceFailoverKeeping(firstPrimary);
        List<Packet> pages = recordPackets(matchFrom(firstPrimary, MessageCase.SALVAGE_PAGE));

        firstPrimary.start();

        assertOnlyFirstNeedsReview(awaitSalvage(keys));
        assertThat(pages.getFirst()
                        .envelope()
                        .getSalvagePage()
                        .getItems(0)
                        .getPayout()
                        .getClosed())
                .as("closed, as only a row says")
                .isTrue();
    }

    @SeededTest
    void readsATailThatTheOldPrimaryHadAcknowledgedButNotMarkedAsCommitted(long seed) {
        String key = loseEastWithAcknowledgedTail(seed);

        firstPrimary.start();

        awaitSalvage(List.of(key));
        assertThat(countPath("fetch.diverged")).isZero();
    }

    /** The committed part of this log is no fork, so only its tail keeps a snapshot from replacing it. */
    @SeededTest
    void readsTheTailOfANodeBeforeItsDamagedStateIsRepaired(long seed) {
        String key = loseEastWithAcknowledgedTail(seed);
        PacketFilter pages = network.dropPackets(matchFrom(firstPrimary, MessageCase.SALVAGE_PAGE));

        firstPrimary.start();
        cluster.runFor(1_000);
        firstPrimary.damageStore(store -> store.damageRow(ShardState.getHeaderKey()));
        firstPrimary.verifyStore();
        cluster.runFor(OBSERVATION_MS);
        assertThat(firstPrimary.getNode().getState().getApplied().getEpoch())
                .isLessThan(getModel().getEpoch());
        pages.remove();

        awaitSalvage(List.of(key));
    }

    @SeededTest
    void readsTheTailOfANodeThatAnOperatorNamesAsTheTargetOfAFailover(long seed) {
        String key = loseEastWithAcknowledgedTail(seed);
        network.dropPackets(matchFrom(firstPrimary, MessageCase.FETCH));
        firstPrimary.start();
        cluster.runFor(2_000);

        awaitPromotionAfter(() -> operator.failOver(firstPrimary));

        network.removeAllFilters();
        assertThat(cluster.getPrimary(0)).isEqualTo(firstPrimary);
        awaitSalvage(List.of(key));
    }

    @SeededTest
    void readsTheTailOfANodeThatIsTheTargetOfASecondForcedFailover(long seed) {
        String key = loseEastWithAcknowledgedTail(seed);
        network.dropPackets(matchFrom(firstPrimary, MessageCase.FETCH));
        firstPrimary.start();
        cluster.runFor(2_000);

        awaitPromotionAfter(() -> operator.forceFailover(firstPrimary, SPARE_WITNESS_GROUP));

        network.removeAllFilters();
        assertThat(getNewestLedger().isForced()).isTrue();
        confirmAndSignOff();
        awaitSalvage(List.of(key));
    }

    @SeededTest
    void readsTheTailOfTheOnlyNodeAfterItsAutomaticPromotion(long seed) {
        String key = loseEastWithAcknowledgedTail(seed);
        standby.crash();
        westReplica.crash();

        awaitPromotionAfter(firstPrimary::start);

        awaitSalvage(List.of(key));
    }

    @SeededTest
    void readsTheTailOfANodeWhoseCandidacyHasFailedAfterTheCopy(long seed) {
        String key = loseEastWithAcknowledgedTail(seed);
        standby.crash();
        westReplica.crash();
        PacketFilter appends = network.dropPackets(matchFrom(firstPrimary, MessageCase.WITNESS_APPEND));
        firstPrimary.start();
        awaitMatch(appends);
        cluster.runFor(200);
        firstPrimary.cutPower();
        appends.remove();
        awaitPromotionAfter(standby::start);

        firstPrimary.start();

        awaitSalvage(List.of(key));
        assertThat(cluster.getPrimary(0)).isEqualTo(standby);
    }

    /** The witness has skipped records, so its older ones are in a detached log, which the trim position would pass. */
    @SeededTest
    void keepsTheDetachedLogOfAWitnessInUseUntilItsSalvageIsCommitted(long seed) {
        start(seed, createEagerTrimming().setOneRegionWitnesses());
        Machine survivor = getEastWitness(0);
        setBankConnected(false);
        cluster.runFor(1_000);
        // The witnesses keep what this replica lacks, and the nodes do not.
        network.dropPackets(packet -> packet.isReplication() && packet.involves(westReplica.getName()));
        List<String> keys = writePayouts(3);
        cluster.runFor(1_000);
        survivor.crash();
        writePayouts(30);
        cluster.runFor(OBSERVATION_MS);
        long resetCount = countPath("witness.log-reset");
        survivor.start();
        runUntil("the witness skips records", () -> countPath("witness.log-reset") > resetCount);
        cluster.runFor(1_000);
        westReplica.crash();
        standby.destroy();
        stopEastKeeping(survivor);
        getEastWitness(1).start();
        getEastWitness(2).start();
        PacketFilter partition =
                network.dropPackets(SimulatedCluster.matchPartition(List.of(survivor), cluster.getNodes(0)));
        survivor.start();
        westReplica.start();
        cluster.runFor(3_000);
        awaitPromotionAfter(() -> operator.forceFailover(westReplica, MAIN_WITNESS_GROUP));
        setBankConnected(true);
        confirmAndSignOff();
        PacketFilter reads = network.dropPackets(matchTo(survivor, MessageCase.SALVAGE_READ));

        partition.remove();
        eastReplica.start();
        writePayouts(30);
        cluster.runFor(OBSERVATION_MS);
        reads.remove();

        cluster.runFor(OBSERVATION_MS);
        assertThat(listSalvage())
                .extracting(payout -> payout.getEvidence().getIdempotencyKey())
                .containsAll(keys);
    }

    private String loseEastWithAcknowledgedTail(long seed) {
        startWithOneRegion(seed, 1);
        writeUnsentPayoutsInEast(0);
        // No later fsync stores the commit position.
        network.addSendObserver(packet -> {
            if (matchFrom(firstPrimary, MessageCase.WRITE_REPLY).test(packet)
                    && getModel().getEpoch() == 1) {
                firstPrimary.getLoop().setDiskStuck(true);
            }
        });
        PayoutRequest request = createRequest();
        // The claim is durably committed, and replicated, before the payout.
        network.removeAllFilters();
        PacketFilter writes = network.holdPackets(packet -> packet.hasKind(MessageCase.WRITE_REQUEST));
        List<Result<WrittenPayout>> results = sendWrite(createSession(), request);
        cluster.runFor(1_000);
        stallReplication();
        writes.remove();
        runUntil("the write is answered", () -> !results.isEmpty());
        assertThat(results.getFirst()).isInstanceOf(Result.Success.class);
        forceFailoverKeeping(firstPrimary);
        return request.getIdempotencyKey();
    }

    @SeededTest
    void keepsTheLogOfAWitnessInUseUntilItsSalvageIsCommitted(long seed) {
        startWithOneRegion(seed, 1);
        List<String> keys = writeUnsentPayoutsInEast(3);
        Machine survivor = getEastWitness(0);
        stopEastKeeping(survivor);
        getEastWitness(1).start();
        getEastWitness(2).start();
        // They serve only once the third has answered, which then reaches no node.
        PacketFilter partition =
                network.dropPackets(SimulatedCluster.matchPartition(List.of(survivor), cluster.getNodes(0)));
        survivor.start();
        cluster.runFor(3_000);
        awaitPromotionAfter(() -> operator.forceFailover(standby, MAIN_WITNESS_GROUP));
        setBankConnected(true);
        confirmAndSignOff();
        PacketFilter reads = network.dropPackets(matchTo(survivor, MessageCase.SALVAGE_READ));

        partition.remove();
        runUntil(
                "the witness is readmitted",
                () -> standby.getNode().getStatus().getPrimaryStatus().getWitnessesList().stream()
                        .allMatch(PeerHealth::getReadmitted));
        operator.declareSite(Site.EAST, true);
        writePayouts(3);
        restart(survivor);
        cluster.runFor(OBSERVATION_MS);
        reads.remove();

        long trimCount = countPath("witness.trimmed");
        awaitSalvage(keys);
        runUntil("the witness deletes the salvaged log", () -> countPath("witness.trimmed") > trimCount);
    }

    @SeededTest
    void readsAWitnessWhoseLogDoesNotContinueTheTargets(long seed) {
        start(seed, createEagerTrimming().setOneRegionWitnesses());
        standby.crash();
        writePayouts(3);
        cluster.runFor(10_000);
        westReplica.destroy();
        List<String> keys = writeUnsentPayoutsInEast(2);
        stopEastKeeping(getEastWitness(0));
        getEastWitness(0).start();
        standby.start();
        cluster.runFor(3_000);

        awaitPromotionAfter(() -> operator.forceFailoverAsAdvised(standby, SPARE_WITNESS_GROUP));
        setBankConnected(true);
        confirmAndSignOff();

        assertThat(getNewestLedger().getKeys()).doesNotContainAnyElementsOf(keys);
        awaitSalvage(keys)
                .forEach(payout -> write(createSession(), Protos.parse(PayoutRequest.parser(), payout.getBody())));
        awaitReceipts(keys);
    }

    @SeededTest
    void offersNoPayoutThatTheSourceShowsAsCancelled(long seed) {
        start(seed, new ClusterConfig().setOneRegionWitnesses().set(Setting.PAGE_BYTES, 256));
        // A salvage page has at least 4 KiB, and the cancellation must not be on the first one.
        List<String> keys = writeUnsentPayoutsInEast(40);
        operator.cancelPayout(0, keys.getFirst());
        cluster.runFor(1_000);
        forceFailoverKeeping(getEastWitness(0));
        PacketFilter cancellation = network.holdPackets(packet ->
                packet.envelope().getSalvagePage().getItemsList().stream().anyMatch(Salvage::hasClosedKey));

        getEastWitness(0).start();
        awaitMatch(cancellation);

        List<Packet> replies = recordPackets(matchFrom(standby, MessageCase.ADMIN_REPLY));
        operator.listPayouts(
                0,
                PayoutListing.newBuilder().setLedgerEpoch(2).setSalvaged(true).setLimit(10),
                _ -> {});
        cluster.runFor(1_000);
        assertThat(replies)
                .isNotEmpty()
                .allMatch(reply -> reply.envelope().getAdminReply().getPayoutsCount() == 0)
                .allMatch(reply ->
                        reply.envelope().getAdminReply().getResult().getCode() == AdminResult.Code.NOT_PRIMARY);
        cancellation.remove();
        assertOnlyFirstNeedsReview(awaitSalvage(keys));
    }

    @Test
    void dismissesOnlyWhatTheOperatorHasReviewed() {
        startWithOneRegion(2, 1);
        List<String> keys = writeUnsentPayoutsInEast(2);
        forceFailoverKeeping(getEastWitness(0), getEastWitness(1));
        getEastWitness(0).start();
        awaitSalvage(keys);

        operator.dismissSalvage(0, 2, 1);
        cluster.runFor(1_000);
        assertThat(standby.listConditionCodes()).contains("salvaged_payouts");
        operator.dismissSalvage(0, 2, 2);
        getEastWitness(1).start();
        cluster.runFor(OBSERVATION_MS);

        assertThat(awaitSalvage(keys)).allMatch(payout -> payout.getSalvageStatus() == SalvageStatus.DISMISSED);
        assertThat(standby.listConditionCodes()).doesNotContain("salvaged_payouts");
        write(
                createSession(),
                Protos.parse(PayoutRequest.parser(), listSalvage().getFirst().getBody()));
    }

    private static void assertOnlyFirstNeedsReview(List<StoredPayout> salvaged) {
        assertThat(salvaged.getFirst().getSalvageStatus()).isEqualTo(SalvageStatus.NEEDS_REVIEW);
        assertThat(salvaged.subList(1, salvaged.size()))
                .allMatch(payout -> payout.getSalvageStatus() == SalvageStatus.PAYABLE);
    }

    private List<String> writeUnsentPayoutsInEast(int count) {
        setBankConnected(false);
        cluster.runFor(1_000);
        network.dropPackets(packet ->
                packet.isReplication() && getMachine(packet.destination()).getSite() == Site.WEST);
        List<String> keys = writePayouts(count);
        cluster.runFor(1_000);
        return keys;
    }

    private Machine getEastWitness(int index) {
        return cluster.getMachines(ProcessKind.WITNESS).stream()
                .filter(witness -> witness.getSite() == Site.EAST)
                .toList()
                .get(index);
    }

    /** Cuts the power of {@code survivors}, and destroys the rest of east. */
    private void stopEastKeeping(Machine... survivors) {
        List.of(survivors).forEach(Machine::cutPower);
        cluster.getMachines(Site.EAST).stream().filter(Machine::isRunning).forEach(Machine::destroy);
        network.removeAllFilters();
    }

    private void forceFailoverKeeping(Machine... survivors) {
        stopEastKeeping(survivors);
        forceFailover();
        setBankConnected(true);
        confirmAndSignOff();
    }

    private List<StoredPayout> listSalvage() {
        return ShardListing.read(cluster, operator, 0).stream()
                .flatMap(listing -> listing.salvage().values().stream())
                .flatMap(List::stream)
                .toList();
    }

    private List<StoredPayout> awaitSalvage(List<String> keys) {
        cluster.runFor(TIMEOUT_MS / 2);
        List<StoredPayout> salvaged = listSalvage();
        assertThat(salvaged)
                .extracting(payout -> payout.getEvidence().getIdempotencyKey())
                .isEqualTo(keys);
        return salvaged;
    }
}
