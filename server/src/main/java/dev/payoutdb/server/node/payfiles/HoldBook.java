package dev.payoutdb.server.node.payfiles;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.HoldQuery;
import dev.payoutdb.core.proto.RunHoldView;
import dev.payoutdb.core.proto.StoredRunFiles;
import dev.payoutdb.core.proto.StoredRunHold;
import dev.payoutdb.core.proto.UnapprovedTotals;
import dev.payoutdb.server.node.state.ShardState;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/** A home shard's rows about holds, for all its employers. docs/formats.md lists them. Only a task of {@link HomeRows} may change them. */
final class HoldBook {
    private static final int DIGEST_BYTES = 12;
    private static final int PREFIX_BYTES = 2;
    private static final ByteString PRESENT = ByteString.copyFrom(new byte[] {1});

    static final ByteString DUE_START = createKey(ShardTable.DUE_RUNS, "");
    static final ByteString DUE_END = HomeKeys.createEndKey(ShardTable.DUE_RUNS);

    private final HomeRows rows;
    private final ShardState state;
    private final LongSupplier lossEpoch;

    /** @param lossEpoch gives the last epoch before which the shard may have lost decisions */
    HoldBook(HomeRows rows, ShardState state, LongSupplier lossEpoch) {
        this.rows = rows;
        this.state = state;
        this.lossEpoch = lossEpoch;
    }

    private static ByteString createKey(ShardTable table, String id) {
        return HomeKeys.createShardKey(table, ByteString.copyFromUtf8(id));
    }

    static ByteString getHoldKey(String payRunId) {
        return createKey(ShardTable.HOLDS, payRunId);
    }

    static ByteString getDueKey(long releaseAtMs, String payRunId) {
        return DUE_START.concat(HomeKeys.encodeNumber(releaseAtMs)).concat(ByteString.copyFromUtf8(payRunId));
    }

    static long parseDueTimeMs(ByteString dueKey) {
        return Longs.fromByteArray(
                dueKey.substring(PREFIX_BYTES, PREFIX_BYTES + Long.BYTES).toByteArray());
    }

    static String parseDueRunId(ByteString dueKey) {
        return dueKey.substring(PREFIX_BYTES + Long.BYTES).toStringUtf8();
    }

    private static ByteString getListKey(ShardTable list, String employer, String payRunId) {
        return createKey(list, employer + '\0' + payRunId);
    }

    private void putListed(ShardTable list, String payRunId, boolean isListed) {
        for (String employer : List.of("", Employers.parseEmployer(payRunId))) {
            rows.putRow(getListKey(list, employer, payRunId), isListed ? PRESENT : ByteString.EMPTY);
        }
    }

    /** Epoch numbers repeat after a restore, and epoch IDs do not. */
    private long getLossId() {
        long epoch = lossEpoch.getAsLong();
        return (epoch << Integer.SIZE) | Integer.toUnsignedLong(state.getEpochId(epoch));
    }

    /** Returns the default instance for a run without a held file. */
    StoredRunHold getHold(String payRunId) {
        return parseHold(rows.getRow(getHoldKey(payRunId)));
    }

    /** As {@link #getHold}, without the changes that are not committed yet. */
    StoredRunHold getAppliedHold(String payRunId) {
        return parseHold(rows.getAppliedRow(getHoldKey(payRunId)));
    }

    /** The lost records may have had the run's cancellation, so a hold that was open at a loss needs a new approval. */
    private StoredRunHold parseHold(ByteString row) {
        StoredRunHold hold = Protos.parse(StoredRunHold.parser(), row);
        return hold.getOpenIdsCount() == 0 || hold.getLossId() == getLossId()
                ? hold
                : hold.toBuilder()
                        .setNeedsApproval(true)
                        .clearApproval()
                        .setLossId(getLossId())
                        .build();
    }

    /** As {@link #getHold}, and without a read if {@code run} says that there is none. */
    StoredRunHold getHold(String payRunId, StoredRunFiles run) {
        return run.getHasHold() ? getHold(payRunId) : StoredRunHold.getDefaultInstance();
    }

    /** Stores {@code changed} in place of {@code before}, and keeps the indexes of the waiting runs. */
    StoredRunHold putHold(String payRunId, StoredRunHold before, StoredRunHold.Builder changed) {
        StoredRunHold hold = changed.setLossId(getLossId()).build();
        rows.putRow(getHoldKey(payRunId), hold.toByteString());
        if (isWaiting(before) != isWaiting(hold)) {
            putListed(ShardTable.WAITING_RUNS, payRunId, isWaiting(hold));
        }
        if (isUnapproved(before) || isUnapproved(hold)) {
            putListed(ShardTable.UNAPPROVED_RUNS, payRunId, isUnapproved(hold));
        }
        if (isProvisional(before) != isProvisional(hold)) {
            putListed(ShardTable.PROVISIONAL_RUNS, payRunId, isProvisional(hold));
        }
        if (isWaiting(before) && before.getReleaseAtMs() != 0) {
            rows.putRow(getDueKey(before.getReleaseAtMs(), payRunId), ByteString.EMPTY);
            if (before.getNeedsApproval()) {
                rows.putRow(createKey(ShardTable.OVERDUE_RUNS, payRunId), ByteString.EMPTY);
            }
        }
        if (isWaiting(hold) && hold.getReleaseAtMs() != 0) {
            rows.putRow(getDueKey(hold.getReleaseAtMs(), payRunId), PRESENT);
        }
        return hold;
    }

    void deleteDueKey(ByteString dueKey) {
        rows.putRow(dueKey, ByteString.EMPTY);
    }

    void markOverdue(String payRunId) {
        rows.putRow(createKey(ShardTable.OVERDUE_RUNS, payRunId), PRESENT);
    }

    /** Returns the first runs that awaited an approval at their release time, and still do. */
    List<String> listOverdueRuns(int limit) {
        return rows
                .scanAppliedRows(
                        createKey(ShardTable.OVERDUE_RUNS, ""), HomeKeys.createEndKey(ShardTable.OVERDUE_RUNS), limit)
                .keySet()
                .stream()
                .map(key -> key.substring(PREFIX_BYTES).toStringUtf8())
                .toList();
    }

    private static boolean isUnapproved(StoredRunHold hold) {
        return isWaiting(hold) && awaitsApproval(hold);
    }

    private boolean isUnapprovedListComplete() {
        return Homes.readShardRow(rows).getIndexedLossId() == getLossId();
    }

    /** A loss voids approvals without changing their rows. So this lists those runs, a page in each task of {@link HomeRows}. */
    void completeUnapprovedList(String afterPayRunId) {
        if (isUnapprovedListComplete()) {
            return;
        }
        List<String> payRunIds = listWaitingRuns("", afterPayRunId, WageClaims.PAGE_ROW_COUNT, false);
        payRunIds.stream()
                .filter(payRunId -> isUnapproved(getHold(payRunId)))
                .forEach(payRunId -> putListed(ShardTable.UNAPPROVED_RUNS, payRunId, true));
        rows.awaitCommit(() -> rows.queueTask(WageClaims.PAGE_ROW_COUNT, () -> {
            if (payRunIds.isEmpty()) {
                Homes.updateShardRow(rows, shard -> shard.setIndexedLossId(getLossId()));
            } else {
                completeUnapprovedList(payRunIds.getLast());
            }
        }));
    }

    /**
     * Returns the next runs of {@code employer}, or of all if it is empty, that are neither released nor cancelled.
     *
     * @param onlyUnapproved permits omitting those that await no approval
     */
    List<String> listWaitingRuns(String employer, String afterPayRunId, int limit, boolean onlyUnapproved) {
        ShardTable list =
                onlyUnapproved && isUnapprovedListComplete() ? ShardTable.UNAPPROVED_RUNS : ShardTable.WAITING_RUNS;
        return listRuns(list, employer, afterPayRunId, limit);
    }

    /** As {@link #listWaitingRuns}, for the runs that await the resume. */
    List<String> listProvisionalRuns(String employer, String afterPayRunId, int limit) {
        return listRuns(ShardTable.PROVISIONAL_RUNS, employer, afterPayRunId, limit);
    }

    private List<String> listRuns(ShardTable list, String employer, String afterPayRunId, int limit) {
        int prefixBytes = getListKey(list, employer, "").size();
        return rows
                .scanAppliedRows(
                        getListKey(list, employer, afterPayRunId + '\0'), createKey(list, employer + '\1'), limit)
                .keySet()
                .stream()
                .map(key -> key.substring(prefixBytes).toStringUtf8())
                .toList();
    }

    UnapprovedTotals getUnapprovedTotals(String employer) {
        return Protos.parse(UnapprovedTotals.parser(), rows.getRow(createKey(ShardTable.UNAPPROVED_TOTALS, employer)));
    }

    void putUnapprovedTotals(String employer, UnapprovedTotals totals) {
        rows.putRow(createKey(ShardTable.UNAPPROVED_TOTALS, employer), totals.toByteString());
    }

    static boolean isWaiting(StoredRunHold hold) {
        return hold.getOpenIdsCount() > 0 && !hold.hasCancelledBy();
    }

    static boolean isProvisional(StoredRunHold hold) {
        return isWaiting(hold) && hold.getAwaitsResume();
    }

    static boolean awaitsApproval(StoredRunHold hold) {
        return hold.getNeedsApproval() && !hold.hasApproval();
    }

    static Optional<StoredRunHold.Release> findRelease(StoredRunHold hold, long holdId) {
        return hold.getReleasesList().stream()
                .filter(release -> release.getHoldId() == holdId)
                .findFirst();
    }

    /** Returns the release of the hold, or else only its approval so far. */
    StoredRunHold.Release describeRelease(HoldQuery.Question question) {
        StoredRunHold hold = getHold(question.getPayRunId());
        StoredRunHold.Release.Builder open = StoredRunHold.Release.newBuilder();
        if (hold.hasApproval() && hold.getOpenIdsList().contains(question.getHoldId())) {
            open.setApproval(hold.getApproval());
        }
        return findRelease(hold, question.getHoldId()).orElseGet(open::build);
    }

    static boolean hasId(StoredRunHold hold, long holdId) {
        return hold.getOpenIdsList().contains(holdId)
                || findRelease(hold, holdId).isPresent();
    }

    /** An admitted file never changes, so the digest covers exactly the held rows. */
    static String computeDigest(StoredRunHold hold) {
        byte[] hash = Hashing.sha256()
                .newHasher()
                .putBytes(hold.getFilesHash().toByteArray())
                .putLong(hold.getLossId())
                .hash()
                .asBytes();
        return HexFormat.of().formatHex(hash, 0, DIGEST_BYTES);
    }

    static RunHoldView createView(String payRunId, StoredRunHold hold) {
        RunHoldView.Builder view = RunHoldView.newBuilder().setPayRunId(payRunId);
        StoredRunHold.Builder shown =
                hold.toBuilder().clearAmendedKeys().clearPendingAmendments().clearReleases();
        if (hold.getOpenIdsCount() == 0) {
            view.setState(RunHoldView.State.RELEASED);
            shown.addReleases(hold.getReleasesList().getLast());
        } else if (hold.hasCancelledBy()) {
            view.setState(RunHoldView.State.CANCELLED);
        } else {
            view.setState(awaitsApproval(hold) ? RunHoldView.State.AWAITING_APPROVAL : RunHoldView.State.SCHEDULED)
                    .setDigest(computeDigest(hold));
        }
        return view.setHold(shown).build();
    }
}
