package dev.payoutdb.server.node.payfiles;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.payout.RunPayoutCounts;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.StoredRunFiles;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayList;
import java.util.List;

/** Finds the released runs whose client has not submitted every admitted row. Their workers are unpaid, and no account's shard knows of them. */
final class ReleaseCheck {
    private static final long FIRST_DELAY_MS = 2_000;
    private static final long INTERVAL_MS = 10_000;
    /** A client may still be submitting the rows of a run that has just been released. */
    private static final long GRACE_PERIOD_MS = 60_000;

    private static final int REPORTED_RUN_COUNT = 3;
    private static final ByteString START = HomeKeys.createShardKey(ShardTable.INCOMPLETE_RUNS, ByteString.EMPTY);
    private static final ByteString END = HomeKeys.createEndKey(ShardTable.INCOMPLETE_RUNS);
    private static final ByteString PRESENT = ByteString.copyFrom(new byte[] {1});

    private final Homes homes;
    private final Scope scope;
    private final CommitLog commitLog;

    /** The next pass begins here, after the tombstones. */
    private ByteString firstKey = START;

    private List<String> incompleteRunIds = List.of();

    ReleaseCheck(Homes homes, Scope scope, CommitLog commitLog) {
        this.homes = homes;
        this.scope = scope;
        this.commitLog = commitLog;
    }

    void start() {
        scope.schedule(FIRST_DELAY_MS, this::startPass);
    }

    private void schedulePass() {
        scope.schedule(INTERVAL_MS, this::startPass);
    }

    /** Returns the first of the runs that the last complete pass has found. */
    List<String> getIncompleteRunIds() {
        return incompleteRunIds;
    }

    /** It must run in the task of {@link HomeRows} that releases the run. */
    void addRun(String payRunId) {
        ByteString key = createKey(commitLog.getEstimatedTimeMs(), payRunId);
        homes.rows.putRow(key, PRESENT);
        homes.rows.awaitCommit(() -> keepKey(key));
    }

    private static ByteString createKey(long releasedAtMs, String payRunId) {
        return START.concat(HomeKeys.encodeNumber(Math.max(0, releasedAtMs))).concat(ByteString.copyFromUtf8(payRunId));
    }

    private static String parseRunId(ByteString key) {
        return key.substring(START.size() + Long.BYTES).toStringUtf8();
    }

    private void keepKey(ByteString key) {
        if (ByteString.unsignedLexicographicalComparator().compare(key, firstKey) < 0) {
            firstKey = key;
        }
    }

    private void startPass() {
        ByteString startKey = firstKey;
        if (startKey.equals(END) || !homes.context.getState().permits(ShardOperation.READ_ROWS)) {
            schedulePass();
            return;
        }
        firstKey = END;
        checkPage(startKey, createKey(commitLog.getEstimatedTimeMs() - GRACE_PERIOD_MS, ""), new ArrayList<>());
    }

    private void checkPage(ByteString startKey, ByteString endKey, List<String> foundIds) {
        List<ByteString> nextKeys = List.copyOf(homes.rows
                .scanAppliedRows(startKey, END, WageClaims.PAGE_ROW_COUNT)
                .keySet());
        List<ByteString> keys = nextKeys.stream()
                .takeWhile(key -> ByteString.unsignedLexicographicalComparator().compare(key, endKey) < 0)
                .toList();
        if (keys.isEmpty()) {
            nextKeys.stream().findFirst().ifPresent(this::keepKey);
            incompleteRunIds = foundIds;
            schedulePass();
            return;
        }
        homes.shards.countPayouts(
                keys.stream().map(ReleaseCheck::parseRunId).toList(),
                counts -> homes.rows.queueTask(keys.size(), () -> {
                    for (int index = 0; index < keys.size(); index++) {
                        checkRun(keys.get(index), counts[index], foundIds);
                    }
                    checkPage(keys.getLast().concat(ByteString.copyFrom(new byte[1])), endKey, foundIds);
                }),
                _ -> {
                    keepKey(startKey);
                    schedulePass();
                });
    }

    private void checkRun(ByteString key, RunPayoutCounts counts, List<String> foundIds) {
        String payRunId = parseRunId(key);
        StoredRunFiles run = homes.getHomeOf(payRunId).book().getRun(payRunId);
        if (run.hasCancelledBy() || counts.countMissingRows(run) == 0) {
            homes.rows.putRow(key, ByteString.EMPTY);
            return;
        }
        keepKey(key);
        if (foundIds.size() < REPORTED_RUN_COUNT && !foundIds.contains(payRunId)) {
            foundIds.add(payRunId);
        }
    }
}
