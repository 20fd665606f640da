package dev.payoutdb.simulation.workload;

import static dev.payoutdb.simulation.runtime.Violation.verify;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks each payout that reaches the bank against its release time, the rows that an approver has seen, and the amendments. */
public final class HoldAudit {
    private final SimulatedCluster cluster;
    /** The latest time that each witness's clock has shown while it answered a primary. */
    private final Map<String, Long> latestTimesByWitness = new HashMap<>();

    private final Set<String> strictEmployers = new HashSet<>();
    private final Set<WageClaim> approvedRows = new HashSet<>();
    private final Set<String> amendedKeys = new HashSet<>();

    public HoldAudit(SimulatedCluster cluster) {
        this.cluster = cluster;
        cluster.getNetwork().addSendObserver(packet -> {
            if (packet.envelope().hasWitnessAppendReply()) {
                latestTimesByWitness.merge(
                        packet.source(),
                        cluster.getMachine(packet.source()).getLoop().currentTimeMillis(),
                        Math::max);
            }
        });
        cluster.getBank().addSendObserver((_, request) -> checkSend(request));
    }

    /** Demands an approval for every payout of {@code employer}, apart from reissues. */
    public void requireApprovals(String employer) {
        strictEmployers.add(employer);
    }

    /** Records that an approval is about to name the digest that came with {@code rows}. */
    void recordApproval(List<WageClaim> rows) {
        rows.forEach(row -> approvedRows.add(keepPaymentFields(row)));
    }

    /** Records that an amendment of the payout was acknowledged. */
    void recordAmendment(String idempotencyKey) {
        amendedKeys.add(idempotencyKey);
    }

    private static WageClaim keepPaymentFields(WageClaim row) {
        return WageClaim.newBuilder()
                .setIdempotencyKey(row.getIdempotencyKey())
                .setAmountMinor(row.getAmountMinor())
                .setDestinationHash(row.getDestinationHash())
                .build();
    }

    private void checkSend(PayoutRequest request) {
        String key = request.getIdempotencyKey();
        if (!request.getSchedule().getReleaseAt().isEmpty()) {
            long releaseAtMs =
                    Instant.parse(request.getSchedule().getReleaseAt()).toEpochMilli();
            verify(
                    latestTimesByWitness.values().stream()
                                    .filter(timeMs -> timeMs >= releaseAtMs)
                                    .count()
                            >= 2,
                    "sent-early",
                    "key=%s has release_at=%s, and the witnesses have shown %s",
                    key,
                    releaseAtMs,
                    latestTimesByWitness);
            cluster.getWorld().trace().countPath("bank.dated-payout");
        }
        if (strictEmployers.contains(Employers.parseEmployer(key)) && !Reissues.isReissue(key, request.getReplaces())) {
            verify(
                    approvedRows.contains(keepPaymentFields(WageClaims.create(request, ""))),
                    "sent-unapproved",
                    "key=%s",
                    key);
            cluster.getWorld().trace().countPath("bank.approved-payout");
        }
        verify(!amendedKeys.contains(key), "amended-payout-sent", "key=%s", key);
    }
}
