package dev.payoutdb.server.node.payfiles;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.EpochStarts;
import dev.payoutdb.core.proto.WageQuery;
import dev.payoutdb.core.proto.WageQuery.PayoutScan;
import dev.payoutdb.core.proto.WageQuery.RunScan;
import dev.payoutdb.core.proto.WageReply;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.Rollbacks;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.protocol.Scope;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Rebuilds the claims and cancellations from all shards, after the home shard has lost records or was upgraded from a release
 * without files. After a start from disks that may be old, the shards' newest payouts tell whether it has. Nothing is sealed until it is complete. A failover starts it again.
 */
final class HomeRebuild {
    static final long CHECK_INTERVAL_MS = 250;

    /** A payout of a lost file follows the last surviving record, by the clock of another machine. */
    private static final long CLOCK_MARGIN_MS = 10_000;

    private final Homes homes;
    private final ShardContext context;

    private final Scope scope;
    private final Set<String> cancelledRunIds = new LinkedHashSet<>();
    private boolean isStarted;
    private boolean isComplete;

    HomeRebuild(Homes homes, Scope scope) {
        this.homes = homes;
        context = homes.context;
        this.scope = scope;
    }

    /** A forced epoch has a primary of its own, so this never becomes false again. */
    boolean isComplete() {
        return isComplete;
    }

    /** Starts the rebuild once this shard is the home of an employer. It must run in a task of {@link HomeRows}. */
    void startIfHome() {
        if (!isStarted
                && (homes.isHome(Employers.DEFAULT) || homes.getShardRow().getHasEmployers())) {
            isStarted = true;
            start();
        }
    }

    private void start() {
        long requiredEpoch = homes.wageImport.getRequiredEpoch();
        boolean isRebuilt = homes.getShardRow().getRebuiltEpoch() >= requiredEpoch;
        Optional<Ledger> unchecked = context.getState().getLedgers().getAll().stream()
                .filter(ledger -> ledger.getEpoch() > homes.getShardRow().getCheckedEpoch()
                        && EpochStarts.assumesCurrentWitnesses(ledger.getStart()))
                .findFirst();
        if (isRebuilt && unchecked.isEmpty()) {
            finish();
        } else if (!WageServer.hasEveryPayout(context.getState())) {
            scope.schedule(CHECK_INTERVAL_MS, this::start);
        } else if (isRebuilt) {
            checkForLostFiles(unchecked.orElseThrow());
        } else {
            scanShards(requiredEpoch);
        }
    }

    private void finish() {
        isComplete = true;
        homes.rows.queueTask(1, () -> homes.holds.getBook().completeUnapprovedList(""));
    }

    /** The bank's log reveals rolled-back disks only to the shards of a lost payout's key and account, which need not include this one. */
    private void checkForLostFiles(Ledger ledger) {
        long epoch = context.getCommitted().getEpoch();
        PayoutScan newestPayouts = PayoutScan.newBuilder()
                .setSinceMs(getLossStartMs(context, ledger))
                .setWithoutRunSinceMs(Long.MAX_VALUE)
                .build();
        Consumer<Boolean> onChecked = isFound -> {
            homes.updateShardRow(shard -> {
                if (isFound) {
                    shard.setLostFileEpoch(epoch);
                } else {
                    shard.setCheckedEpoch(epoch);
                }
            });
            homes.rows.awaitCommit(() -> homes.rows.queueTask(1, this::start));
        };
        findRollback(
                ledger,
                isRolledBack -> homes.wageImport.findLostFile(
                        newestPayouts, isFound -> onChecked.accept(isRolledBack || isFound)));
    }

    /** A shard that started too late to make this one restore can still show that a held run's cancellation may be lost. */
    private void findRollback(Ledger ledger, Consumer<Boolean> onComplete) {
        boolean[] isFound = {false};
        homes.wageImport.visitShards(
                (shard, onAnswered) -> homes.shards.sendQuery(shard, WageQuery.newBuilder(), reply -> {
                    isFound[0] |= shard != context.shard()
                            && reply.hasRollbackAgeMs()
                            && Rollbacks.mayInclude(context, ledger, reply.getRollbackAgeMs());
                    homes.rows.queueTask(1, onAnswered);
                }),
                () -> onComplete.accept(isFound[0]));
    }

    /** Returns since when payouts may rely on records that the epoch of {@code ledger} lacks, but at most 35 days ago. */
    private static long getLossStartMs(ShardContext context, Ledger ledger) {
        return Math.max(
                Rollbacks.getTimeBeforeMs(context, ledger) - CLOCK_MARGIN_MS,
                context.getWallClockMs() - ClaimIndex.RETENTION_MS);
    }

    private void scanShards(long requiredEpoch) {
        long nowMs = Math.min(context.getWallClockMs(), homes.getTimeMs());
        PayoutScan recentPayouts = PayoutScan.newBuilder()
                .setSinceMs(nowMs - ClaimIndex.RETENTION_MS)
                .setWithoutRunSinceMs(nowMs - context.getSetting(Setting.DUPLICATE_WINDOW_MS))
                .build();
        RunScan allRuns =
                RunScan.newBuilder().setSinceMs(recentPayouts.getSinceMs()).build();
        Runnable finish = () -> {
            homes.updateShardRow(shard -> shard.setRebuiltEpoch(requiredEpoch)
                    .setCheckedEpoch(context.getCommitted().getEpoch()));
            homes.rows.awaitCommit(this::finish);
        };
        homes.wageImport.importPayouts(
                recentPayouts,
                () -> homes.wageImport.visitShards(
                        (shard, onScanned) -> scanRuns(shard, allRuns, onScanned),
                        () -> indexCancelledRuns(cancelledRunIds.iterator(), finish)));
    }

    private void scanRuns(int shard, RunScan scan, Runnable onScanned) {
        homes.shards.sendQuery(
                shard,
                WageQuery.newBuilder().setScanRuns(scan),
                reply -> homes.rows.queueTask(reply.getRunsCount(), () -> {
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
        Home home = homes.getHomeOf(payRunId);
        home.book().updateRun(payRunId, run -> {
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
        Home home = homes.getHomeOf(payRunId);
        home.cancellations()
                .cancelRun(
                        payRunId,
                        home.book().getRun(payRunId).getCancelledBy(),
                        () -> homes.rows.queueTask(1, () -> indexCancelledRuns(payRunIds, onComplete)));
    }
}
