package dev.payoutdb.server.node.payfiles;

import dev.payoutdb.core.proto.WageQuery;
import dev.payoutdb.core.proto.WageQuery.PayoutScan;
import dev.payoutdb.core.proto.WageQuery.RunScan;
import dev.payoutdb.core.proto.WageReply;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Rebuilds the claims and cancellations from all shards, after the home shard has lost records or was upgraded from a release
 * without files. Nothing is sealed until it is complete. A failover starts it again.
 */
final class HomeRebuild {
    private static final long CHECK_INTERVAL_MS = 250;

    private final Home home;
    private final ShardContext context;
    private final PayFileBook book;
    private final Scope scope;
    private final Set<String> cancelledRunIds = new LinkedHashSet<>();
    private boolean isComplete;

    HomeRebuild(Home home, Scope scope) {
        this.home = home;
        context = home.context();
        book = home.book();
        this.scope = scope;
    }

    /** A forced epoch has a primary of its own, so this never becomes false again. */
    boolean isComplete() {
        return isComplete;
    }

    void start() {
        long requiredEpoch = home.wageImport().getRequiredEpoch();
        if (book.getEmployer().getRebuiltEpoch() >= requiredEpoch) {
            isComplete = true;
        } else if (WageServer.hasEveryPayout(context.getState())) {
            scanShards(requiredEpoch);
        } else {
            scope.schedule(CHECK_INTERVAL_MS, this::start);
        }
    }

    private void scanShards(long requiredEpoch) {
        long nowMs = context.getWallClockMs();
        PayoutScan recentPayouts = PayoutScan.newBuilder()
                .setSinceMs(nowMs - ClaimIndex.RETENTION_MS)
                .setWithoutRunSinceMs(nowMs - context.getSetting(Setting.DUPLICATE_WINDOW_MS))
                .build();
        RunScan allRuns =
                RunScan.newBuilder().setSinceMs(recentPayouts.getSinceMs()).build();
        Runnable finish = () -> {
            book.updateEmployer(employer -> employer.setRebuiltEpoch(requiredEpoch));
            book.getRows().awaitCommit(() -> isComplete = true);
        };
        home.wageImport()
                .importPayouts(
                        recentPayouts,
                        () -> home.wageImport()
                                .visitShards(
                                        (shard, onScanned) -> scanRuns(shard, allRuns, onScanned),
                                        () -> indexCancelledRuns(cancelledRunIds.iterator(), finish)));
    }

    private void scanRuns(int shard, RunScan scan, Runnable onScanned) {
        home.shards()
                .sendQuery(
                        shard,
                        WageQuery.newBuilder().setScanRuns(scan),
                        reply -> book.getRows().queueTask(reply.getRunsCount(), () -> {
                            reply.getRunsList().forEach(this::mergeRun);
                            if (reply.hasNextPayRunId()) {
                                scanRuns(
                                        shard,
                                        scan.toBuilder()
                                                .setAfterPayRunId(reply.getNextPayRunId())
                                                .build(),
                                        onScanned);
                            } else {
                                onScanned.run();
                            }
                        }));
    }

    private void mergeRun(WageReply.Run scanned) {
        String payRunId = scanned.getPayRunId();
        book.updateRun(payRunId, run -> {
            run.setHasUnlistedKeys(run.getHasUnlistedKeys() || scanned.getHasUnlistedKeys());
            if (!run.getClosuresList().containsAll(scanned.getClosuresList())) {
                run.setHasImportedClosure(true);
            }
            if (scanned.hasCancelledBy() && !run.hasCancelledBy()) {
                run.setCancelledBy(scanned.getCancelledBy());
            }
        });
        scanned.getClosuresList().forEach(correctedBy -> home.cancellations().closeRun(payRunId, correctedBy));
        if (scanned.hasCancelledBy()) {
            cancelledRunIds.add(payRunId);
        }
    }

    /** Closed runs are indexed too, because a further correction may name one. */
    private void indexCancelledRuns(Iterator<String> payRunIds, Runnable onComplete) {
        if (!payRunIds.hasNext()) {
            onComplete.run();
            return;
        }
        String payRunId = payRunIds.next();
        home.cancellations()
                .cancelRun(
                        payRunId,
                        book.getRun(payRunId).getCancelledBy(),
                        () -> book.getRows().queueTask(1, () -> indexCancelledRuns(payRunIds, onComplete)));
    }
}
