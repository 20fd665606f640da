package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A large state is copied as files, from the nearest node, and an interruption loses no complete file. */
class FileCopyTest extends Scenario {
    private static final int PAYOUT_COUNT = 20;
    private static final String CLAIM_FILE = "c";
    private static final String PAYOUT_FILE = "p";

    private List<String> keys;
    private List<Packet> reads;
    private PacketFilter interruption;

    @SeededTest
    void continuesFromTheLogAfterAFailoverDuringTheCopy(long seed) {
        startInterruptedCopy(seed);
        writePayouts(PAYOUT_COUNT);
        cluster.runFor(5_000);
        awaitPromotionAfter(firstPrimary::crash);
        cluster.runFor(20_000);

        finishCopy(2 * PAYOUT_COUNT);

        assertThat(reads)
                .filteredOn(packet -> packet.envelope().getSnapshotRead().getListsFiles())
                .extracting(Packet::destination)
                .containsExactly(standby.getName());
    }

    @ParameterizedTest(name = "restartsSource={0}")
    @ValueSource(booleans = {false, true})
    void copiesNoCompleteFileAgainAfterARestart(boolean restartsSource) {
        startInterruptedCopy(1);
        reads.clear();

        restart(restartsSource ? standby : westReplica);
        finishCopy(PAYOUT_COUNT);

        assertThat(reads)
                .extracting(FileCopyTest::getFileName)
                .contains(PAYOUT_FILE)
                .doesNotContain(CLAIM_FILE);
    }

    @SeededTest
    void keepsTheCopiedRowsWhenTheSourceOnASlowLinkIsLost(long seed) {
        startInterruptedCopy(seed);
        List<Packet> pages = recordPackets(matchTo(westReplica, MessageCase.SNAPSHOT_PAGE));

        standby.destroy();
        finishCopy(PAYOUT_COUNT);

        assertThat(pages)
                .flatExtracting(page -> page.envelope().getSnapshotPage().getKeysList())
                .extracting(key -> key.substring(0, 1).toStringUtf8())
                .contains(PAYOUT_FILE)
                .doesNotContain(CLAIM_FILE);
    }

    @SeededTest
    void takesAnotherSourceWhenAFileIsDamaged(long seed) {
        startWithPayouts(seed);
        standby.damageStore(store -> store.damageRow((PAYOUT_FILE + keys.getFirst()).getBytes(StandardCharsets.UTF_8)));
        westReplica.start();

        finishCopy(PAYOUT_COUNT);

        assertThat(reads)
                .filteredOn(packet -> !getFileName(packet).isEmpty())
                .extracting(Packet::destination)
                .containsOnly(standby.getName(), firstPrimary.getName());
        standby.verifyStore();
        runUntil("the damaged store is repaired", () -> !standby.getStore().hasDamage());
    }

    @SeededTest
    void keepsMoreThanEightSmallPagesInFlight(long seed) {
        startInterruptedCopy(seed);

        assertThat(reads.stream()
                        .filter(packet -> getFileName(packet).equals(PAYOUT_FILE))
                        .map(packet -> packet.envelope().getSnapshotRead().getFileOffset())
                        .distinct())
                .hasSizeGreaterThan(8);
    }

    private void startWithPayouts(long seed) {
        start(
                seed,
                createEagerTrimming().set(Setting.FILE_COPY_MIN_POSITIONS, 0).set(Setting.PAGE_BYTES, 200));
        keys = writePayouts(PAYOUT_COUNT);
        awaitReceipts(keys);
        cluster.runFor(3_000);
        reads = recordPackets(matchFrom(westReplica, MessageCase.SNAPSHOT_READ));
        interruption = network.dropPackets(packet -> getFileName(packet).equals(PAYOUT_FILE));
        westReplica.destroy();
    }

    private void startInterruptedCopy(long seed) {
        startWithPayouts(seed);
        westReplica.start();
        awaitMatch(interruption);
        cluster.runFor(2_000);
    }

    private void finishCopy(int payoutCount) {
        interruption.remove();
        cluster.runUntil(
                "the replica is current",
                2 * TIMEOUT_MS,
                () -> westReplica.getNode().getStatus().getAppliedPayoutCount() == payoutCount);
        assertThat(keys).allMatch(key -> westReplica.getNode().getState().findClaim(key) != null);
    }

    private static String getFileName(Packet packet) {
        return packet.envelope().getSnapshotRead().getFileName();
    }
}
