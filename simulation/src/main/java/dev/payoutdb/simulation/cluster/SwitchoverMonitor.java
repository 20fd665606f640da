package dev.payoutdb.simulation.cluster;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.CoordinatorRequest;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.PromotionTrigger;
import dev.payoutdb.simulation.history.CommittedRecord;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.Violation;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Checks that a switchover has no payout in its gap, unless its candidacy was so slow that the old primary resumed. */
final class SwitchoverMonitor {
    private static final long PROMPT_CANDIDACY_MS = 1_500;

    private record Candidacy(int shard, long epoch, String node) {}

    private final SimulatedCluster cluster;
    private final Map<Candidacy, Long> startTimesMs = new HashMap<>();

    SwitchoverMonitor(SimulatedCluster cluster) {
        this.cluster = cluster;
    }

    void start() {
        cluster.getNetwork().addSendObserver(this::recordCandidacy);
        cluster.getShards()
                .forEach(shard ->
                        cluster.getMonitor().getHistory(shard).addCommitObserver(record -> verifyGap(shard, record)));
    }

    private void recordCandidacy(Packet packet) {
        CoordinatorRequest request = packet.envelope().getCoordinatorRequest();
        if (request.hasTakeEpoch()) {
            startTimesMs.putIfAbsent(
                    new Candidacy(
                            packet.envelope().getShard(),
                            request.getTakeEpoch().getRecord().getGrant().getEpoch(),
                            packet.source()),
                    getNowMs());
        }
    }

    private void verifyGap(int shard, CommittedRecord record) {
        EpochStart start = record.content().getEpochStart();
        // A primary with a damaged state may offer its role to a follower that it cannot bring up to date.
        if (start.getCause() != PromotionCause.SWITCHOVER || start.getTrigger() == PromotionTrigger.DAMAGED_STATE) {
            return;
        }
        cluster.getWorld()
                .trace()
                .countPath("switchover." + start.getTrigger().name().toLowerCase(Locale.ROOT));
        long startedAtMs =
                requireNonNull(startTimesMs.get(new Candidacy(shard, record.getEpoch(), start.getPrimary())));
        if (getNowMs() - startedAtMs > PROMPT_CANDIDACY_MS) {
            return;
        }
        for (long position = start.getReplayPosition() + 1; position < record.position(); position++) {
            LogRecord content =
                    cluster.getMonitor().getHistory(shard).getRecord(position).content();
            Violation.verify(
                    !content.hasPayout() || content.getPayout().getForcedLedgerEpoch() != 0,
                    "switchover-with-gap",
                    "The switchover of shard=%s to epoch=%s has the payout at position=%s in its gap",
                    shard,
                    record.getEpoch(),
                    position);
        }
    }

    private long getNowMs() {
        return cluster.getWorld().scheduler().getNowMs();
    }
}
