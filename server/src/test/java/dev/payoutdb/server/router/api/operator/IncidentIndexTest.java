package dev.payoutdb.server.router.api.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.RecoveryTimeline;
import dev.payoutdb.core.proto.StoredLedger;
import dev.payoutdb.server.router.api.payouts.LedgerId;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class IncidentIndexTest {
    private final IncidentIndex index = new IncidentIndex();

    @Test
    void groupsFailoversOfOneEventInAnyOrderOfArrival() {
        LedgerId last = addLedger(0, 2, PromotionCause.AUTOMATIC_FAILOVER, 118_000);
        LedgerId first = addLedger(2, 5, PromotionCause.AUTOMATIC_FAILOVER, 100_000);
        assertThat(index.getIncidentId(last)).isEqualTo("incident-s0-e2");

        LedgerId middle = addLedger(1, 2, PromotionCause.AUTOMATIC_FAILOVER, 109_000);

        assertThat(Stream.of(first, middle, last).map(index::getIncidentId)).containsOnly("incident-s2-e5");
    }

    @Test
    void separatesOtherCausesLaterEventsAndRepeatedShards() {
        List<LedgerId> ledgers = List.of(
                addLedger(0, 2, PromotionCause.AUTOMATIC_FAILOVER, 100_000),
                addLedger(1, 2, PromotionCause.SWITCHOVER, 100_001),
                addLedger(0, 3, PromotionCause.AUTOMATIC_FAILOVER, 103_000),
                addLedger(2, 2, PromotionCause.AUTOMATIC_FAILOVER, 103_001 + IncidentIndex.MAX_INTERVAL_MS));

        assertThat(ledgers.stream().map(index::getIncidentId)).doesNotHaveDuplicates();
    }

    @Test
    void keepsAnEventTogetherThatCloselyFollowsAFailoverOfOneOfItsShards() {
        LedgerId earlier = addLedger(0, 2, PromotionCause.AUTOMATIC_FAILOVER, 100_000);
        LedgerId first = addLedger(1, 2, PromotionCause.AUTOMATIC_FAILOVER, 104_000);
        LedgerId second = addLedger(0, 3, PromotionCause.AUTOMATIC_FAILOVER, 104_020);

        assertThat(Stream.of(earlier, first, second).map(index::getIncidentId))
                .containsExactly("incident-s0-e2", "incident-s1-e2", "incident-s1-e2");
    }

    private LedgerId addLedger(int shard, long epoch, PromotionCause cause, long lastHeartbeatAtMs) {
        EpochStart.Builder start = EpochStart.newBuilder()
                .setCause(cause)
                .setTimeline(RecoveryTimeline.newBuilder().setLastHeartbeatAtMs(lastHeartbeatAtMs));
        index.add(
                shard,
                StoredLedger.newBuilder().setNewEpoch(epoch).setStart(start).build());
        return new LedgerId(shard, epoch);
    }
}
