package dev.payoutdb.server.node.payfiles;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.proto.HeldRowListing;
import dev.payoutdb.core.proto.HeldRunListing;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.RunHoldView;
import dev.payoutdb.core.proto.StoredHomeShard;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.core.proto.WriteResult.Outcome;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A payout of the employer default without a run bypasses the home shard. So each account's shard stores the two rules that it must not
 * evade: the keys of held rows are reserved, and with an approval threshold every payout needs a run.
 */
final class DefaultRules {
    private static final ByteString OWNER = ByteString.copyFromUtf8(Employers.DEFAULT);
    private static final int RUNS_PER_LISTING = 100;
    private static final int ROWS_PER_LISTING = 1_000;

    private final Homes homes;
    private final HomeRows rows;

    /** Null until the first use, which follows the application of the previous epoch's tail. Only its two flags are current. */
    private @Nullable StoredHomeShard flags;

    private long startedRefreshCount;
    private long appliedRefreshNumber;

    DefaultRules(Homes homes) {
        this.homes = homes;
        rows = homes.rows;
    }

    private StoredHomeShard getFlags() {
        if (flags == null) {
            flags = homes.getShardRow();
        }
        return flags;
    }

    private void updateFlags(Consumer<StoredHomeShard.Builder> change) {
        homes.updateShardRow(change);
        flags = homes.getShardRow();
    }

    /** Returns why {@code request}, which names no run, may not create a payout. */
    Optional<Outcome> findRefusal(PayoutRequest request, boolean isReissue) {
        if (getFlags().getRequiresPayRun()
                && !isReissue
                && Employers.matchesFilter(request.getIdempotencyKey(), Employers.DEFAULT)) {
            return Optional.of(Outcome.RUN_REQUIRED);
        }
        return getFlags().getHasReservedKeys()
                        && !rows.getRow(createKey(request.getIdempotencyKey(), request.getAccountId()))
                                .isEmpty()
                ? Optional.of(Outcome.RESERVED_KEY)
                : Optional.empty();
    }

    /** It must run in a task of {@link HomeRows}. */
    void reserveKey(WageClaim row) {
        if (!getFlags().getHasReservedKeys()) {
            updateFlags(shard -> shard.setHasReservedKeys(true));
        }
        rows.putRow(createKey(row.getIdempotencyKey(), row.getAccountId()), OWNER);
    }

    /** The hash is stored, so its input must never change. */
    private static ByteString createKey(String idempotencyKey, String accountId) {
        return PaymentClaims.hashKey(idempotencyKey + "\0" + accountId, ByteString.EMPTY);
    }

    /** Has every shard read the committed settings. The request carries no value, so a delayed one is harmless. */
    void announceSettings(Runnable onComplete) {
        homes.wageImport.visitShards(
                (shard, onRefreshed) -> homes.shards.sendRequest(
                        shard, PayFileRequest.newBuilder().setRefreshDefaultSettings(true), _ -> onRefreshed.run()),
                onComplete);
    }

    /** The previous primary may have failed during an announcement, or the settings may be lost. It must run in a task of {@link HomeRows}. */
    void resumeAnnouncement() {
        if (homes.isHome(Employers.DEFAULT)
                && (homes.getHome(Employers.DEFAULT).book().getEmployer().hasSettings()
                        || homes.wageImport.hasLostFiles())) {
            announceSettings(() -> {});
        }
    }

    /** Calls {@code onStored} in a task of {@link HomeRows}, once the flag is at least as new as this call. */
    void refreshSettings(Runnable onStored) {
        long refreshNumber = ++startedRefreshCount;
        askHome(PayFileRequest.newBuilder().setGetEmployer(true), 1, reply -> {
            boolean requiresPayRun = reply.getEmployers(0).getSettings().hasApprovalThresholds();
            if (refreshNumber > appliedRefreshNumber) {
                appliedRefreshNumber = refreshNumber;
                if (requiresPayRun != getFlags().getRequiresPayRun()) {
                    updateFlags(shard -> shard.setRequiresPayRun(requiresPayRun));
                }
            }
            onStored.run();
        });
    }

    /** Reads both rules from the home shard after a data loss, and calls {@code onComplete} in a task of {@link HomeRows}. */
    void rebuildRules(Runnable onComplete) {
        refreshSettings(() -> reserveRuns("", onComplete));
    }

    private void reserveRuns(String afterPayRunId, Runnable onComplete) {
        HeldRunListing.Builder listing =
                HeldRunListing.newBuilder().setAfterPayRunId(afterPayRunId).setLimit(RUNS_PER_LISTING);
        askHome(PayFileRequest.newBuilder().setListHeldRuns(listing), 1, reply -> {
            List<RunHoldView> runs = reply.getHoldsList();
            if (runs.isEmpty()) {
                onComplete.run();
                return;
            }
            int[] openCount = {runs.size()};
            runs.forEach(run -> reserveRows(HeldRowListing.newBuilder().setPayRunId(run.getPayRunId()), () -> {
                if (--openCount[0] == 0) {
                    reserveRuns(runs.getLast().getPayRunId(), onComplete);
                }
            }));
        });
    }

    private void reserveRows(HeldRowListing.Builder listing, Runnable onComplete) {
        askHome(
                PayFileRequest.newBuilder().setListHeldRows(listing.setLimit(ROWS_PER_LISTING)),
                ROWS_PER_LISTING / 10,
                reply -> {
                    reply.getHeldRowsList().stream()
                            .filter(row ->
                                    homes.context.getTopology().getShardMap().getPaymentShard(row.getAccountId())
                                            == homes.context.shard())
                            .forEach(this::reserveKey);
                    if (reply.hasNextHeldRow()) {
                        reserveRows(
                                listing.setCursor(reply.getNextHeldRow())
                                        .setDigest(reply.getHolds(0).getDigest()),
                                onComplete);
                    } else if (reply.hasError() && listing.hasCursor()) {
                        // A file has joined the hold, which voids the cursor.
                        reserveRows(listing.clearCursor(), onComplete);
                    } else {
                        onComplete.run();
                    }
                });
    }

    private void askHome(PayFileRequest.Builder request, int rowCount, Consumer<PayFileReply> onReply) {
        homes.shards.sendRequest(
                homes.context.getTopology().getShardMap().getHomeShard(Employers.DEFAULT),
                request.setEmployer(Employers.DEFAULT),
                reply -> rows.queueTask(rowCount, () -> onReply.accept(reply)));
    }
}
