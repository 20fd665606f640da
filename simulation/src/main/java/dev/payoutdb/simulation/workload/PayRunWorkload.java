package dev.payoutdb.simulation.workload;

import static dev.payoutdb.simulation.runtime.Violation.verify;

import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.PayRunClosure;
import dev.payoutdb.core.proto.PayRunRequest;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.runtime.SeededRandom;
import dev.payoutdb.simulation.runtime.Site;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** A payroll client: it submits and cancels pay runs, follows the change feed, and reissues the declined payouts that it finds there. The bank returns some paid ones. */
public final class PayRunWorkload {
    private static final long MAX_INTERVAL_MS = 300;
    private static final long MAX_CANCELLATION_DELAY_MS = 400;
    private static final int ACCOUNT_COUNT = 10;
    private static final String CLOSED_ACCOUNT_CODE = "R02";

    private final Clients clients;
    private final Operator operator;
    private final SimulatedCluster cluster;
    private final SeededRandom random;
    private final Cancellations cancellations;
    private final List<ChangeFeedReader> feeds = new ArrayList<>();
    private int runNumber;

    public PayRunWorkload(Clients clients, Operator operator) {
        this.clients = clients;
        this.operator = operator;
        cluster = clients.cluster;
        random = cluster.getWorld().random().split();
        cancellations = new Cancellations(cluster, operator);
        cluster.getShards().forEach(shard -> feeds.add(new ChangeFeedReader(cluster, operator, shard)));
    }

    public Cancellations getCancellations() {
        return cancellations;
    }

    public ChangeFeedReader getFeed(int shard) {
        return feeds.get(shard);
    }

    /** Starts the traffic in half of the runs. It flows only while {@code isTrafficOn} holds. */
    public void startInSomeRuns(BooleanSupplier isTrafficOn) {
        if (random.nextBoolean()) {
            scheduleRequest(isTrafficOn);
        }
    }

    private void scheduleRequest(BooleanSupplier isTrafficOn) {
        cluster.getWorld().scheduler().schedule(random.nextLong(MAX_INTERVAL_MS), () -> {
            scheduleRequest(isTrafficOn);
            if (isTrafficOn.getAsBoolean()) {
                sendRequest(isTrafficOn);
            }
        });
    }

    private void sendRequest(BooleanSupplier isTrafficOn) {
        if (random.nextBoolean()) {
            submitPayouts();
        } else if (random.drawChance(0.1)) {
            cancelAndCloseRun("run" + runNumber);
            runNumber++;
        } else {
            random.drawElement(feeds)
                    .readPage(
                            (int) random.drawLogUniform(1, 100),
                            page -> page.filter(_ -> isTrafficOn.getAsBoolean())
                                    .ifPresent(reply -> reply.getPayoutsList().forEach(this::reactToChange)));
        }
    }

    /** An open cancelled run would refuse the later runs of its accounts. */
    private void cancelAndCloseRun(String payRunId) {
        AdminRequest.Builder closure = AdminRequest.newBuilder()
                .setPayRun(
                        PayRunRequest.newBuilder().setPayRunId(payRunId).setClose(PayRunClosure.getDefaultInstance()));
        cluster.getShards()
                .forEach(shard -> cancellations.cancelPayRun(
                        shard, payRunId, _ -> operator.sendToPrimary(shard, closure, _ -> {})));
    }

    private void submitPayouts() {
        List<PayoutRequest> requests = Stream.generate(() -> clients.createRequest("p" + random.nextInt(ACCOUNT_COUNT)))
                .limit(random.nextInt(1, 4))
                .toList();
        createSession().writePayouts(requests, "run" + (random.drawChance(0.2) ? runNumber - 1 : runNumber), _ -> {});
        if (random.nextBoolean()) {
            cluster.getWorld()
                    .scheduler()
                    .schedule(
                            random.nextLong(MAX_CANCELLATION_DELAY_MS),
                            () -> cancellations.cancelPayout(requests.getFirst(), _ -> {}));
        }
    }

    private void reactToChange(StoredPayout payout) {
        if (payout.getEvidence().getPayRunId().isEmpty()) {
            return;
        }
        if ((payout.getState() == PayoutState.PAID || payout.getState() == PayoutState.SUBMITTED)
                && random.drawChance(0.1)) {
            cluster.getBank()
                    .returnPayout(
                            payout.getEvidence().getIdempotencyKey(),
                            random.drawChance(0.2) ? CLOSED_ACCOUNT_CODE : "R06");
        } else if (payout.getState() == PayoutState.DECLINED
                && Reissues.findRefusal(payout).isEmpty()) {
            reissuePayout(payout);
        }
    }

    /** Some reissues race with a write-off. */
    private void reissuePayout(StoredPayout payout) {
        cluster.getWorld().trace().countPath("client.reissue");
        if (random.drawChance(0.2)) {
            cluster.getWorld()
                    .scheduler()
                    .schedule(
                            random.nextLong(MAX_CANCELLATION_DELAY_MS),
                            () -> cancellations.writeOffPayout(payout.getEvidence()));
        }
        createSession().writePayouts(List.of(Reissues.createRequest(payout)), results -> {
            // A forced failover may have lost the return.
            boolean isForbidden = payout.getBankReturn().getCode().equals(CLOSED_ACCOUNT_CODE)
                    && cluster.getModel(cluster.getTopology()
                                    .getShardMap()
                                    .getAccountShard(payout.getEvidence().getAccountId()))
                            .hasWholeHistory();
            verify(
                    !isForbidden || Results.findValue(results.getFirst()).isEmpty(),
                    "closed-account-reissued",
                    "key=%s",
                    payout.getEvidence().getIdempotencyKey());
        });
    }

    private Session createSession() {
        return clients.createSession(random.nextBoolean() ? Site.EAST : Site.WEST);
    }
}
