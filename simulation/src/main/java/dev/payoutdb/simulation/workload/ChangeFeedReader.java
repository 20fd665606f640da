package dev.payoutdb.simulation.workload;

import static dev.payoutdb.simulation.runtime.Violation.verify;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.ChangeListing;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** A client that knows one shard's payouts only from the change feed. */
public final class ChangeFeedReader {
    private static final long TIMEOUT_MS = 60_000;
    private static final int FINAL_PAGE_SIZE = 200;

    private final SimulatedCluster cluster;
    private final Operator operator;
    private final int shard;
    private final Map<String, StoredPayout> knownPayouts = new HashMap<>();
    private ChangeListing cursor = ChangeListing.getDefaultInstance();

    public ChangeFeedReader(SimulatedCluster cluster, Operator operator, int shard) {
        this.cluster = cluster;
        this.operator = operator;
        this.shard = shard;
    }

    /** Passes the next page to {@code onPage}, or nothing if the request failed or another one has overtaken it. */
    public void readPage(int limit, Consumer<Optional<AdminReply>> onPage) {
        ChangeListing start = cursor;
        operator.sendToPrimary(
                shard,
                AdminRequest.newBuilder().setListChanges(start.toBuilder().setLimit(limit)),
                result -> {
                    Optional<AdminReply> page =
                            Results.findValue(result).filter(reply -> reply.hasNextPosition() && cursor.equals(start));
                    page.ifPresent(this::acceptPage);
                    onPage.accept(page);
                });
    }

    private void acceptPage(AdminReply page) {
        page.getPayoutsList()
                .forEach(payout -> knownPayouts.put(payout.getEvidence().getIdempotencyKey(), payout));
        cursor = ChangeListing.newBuilder()
                .setEpoch(page.getApplied().getEpoch())
                .setEpochId(page.getApplied().getEpochId())
                .setAfterIndex(page.getNextPosition())
                .build();
    }

    /** Reads the feed to its end, and checks that it has told the outcome of each of {@code payouts}. */
    public void verifyComplete(List<StoredPayout> payouts) {
        long deadlineMs = cluster.getWorld().scheduler().getNowMs() + TIMEOUT_MS;
        while (cluster.<Optional<AdminReply>>awaitResult(TIMEOUT_MS, onPage -> readPage(FINAL_PAGE_SIZE, onPage))
                .map(AdminReply::getMoreChanges)
                .orElse(true)) {
            verify(cluster.getWorld().scheduler().getNowMs() < deadlineMs, "change-feed-endless", "shard=%s", shard);
        }
        for (StoredPayout payout : payouts) {
            StoredPayout known = knownPayouts.getOrDefault(
                    payout.getEvidence().getIdempotencyKey(), StoredPayout.getDefaultInstance());
            // A delayed request may still change a payout after it was listed.
            boolean isNewer = known.getVersion() > payout.getVersion()
                    && cluster.getMonitor()
                            .getHistory(shard)
                            .isCommitted(Protos.createPoint(known.getVersionEpoch(), known.getVersion()));
            verify(
                    isNewer || describeOutcome(known).equals(describeOutcome(payout)),
                    "change-missed",
                    "The feed showed %s for %s",
                    known,
                    payout);
        }
    }

    private static List<Object> describeOutcome(StoredPayout payout) {
        return List.of(
                payout.getState(),
                payout.getReceiptId(),
                payout.getReplacedBy(),
                payout.getBankReturn(),
                payout.getConflictingReceiptsList());
    }
}
