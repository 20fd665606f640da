package dev.payoutdb.server.node.payfiles;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.proto.StoredHomeShard;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * All that the employers of one home shard share, during one epoch of its primary. A {@link Home} has no state of its own, so the
 * memory does not grow with the number of employers.
 */
final class Homes {
    private static final ByteString SHARD_KEY = HomeKeys.createShardKey(ShardTable.HEADER, ByteString.EMPTY);

    /** The witnesses' time advances only with their replies, so a clock that is this close to it orders files better. */
    private static final long MAX_CLOCK_OFFSET_MS = 60_000;

    final ShardContext context;
    final HomeRows rows;
    final WageClient shards;
    final WageImport wageImport;
    final Holds holds;
    final PayFileBook.Cache cache = new PayFileBook.Cache();
    final RunningSeals.Table seals = new RunningSeals.Table();
    final Map<String, List<Runnable>> indexWaitersByRun = new HashMap<>();

    Homes(ShardContext context, Scope scope, CommitLog commitLog, HomeRows rows, BooleanSupplier maySeal) {
        this.context = context;
        this.rows = rows;
        shards = new WageClient(context, scope);
        wageImport = new WageImport(this);
        holds = new Holds(this, scope, commitLog, maySeal);
    }

    /** Returns the time by which files are dated and compared. One wrong clock, even this node's, shifts it by at most a minute. */
    long getTimeMs() {
        long ownTimeMs = context.getWallClockMs();
        long estimatedTimeMs = holds.getCommitLog().getEstimatedTimeMs();
        return Math.abs(ownTimeMs - estimatedTimeMs) <= MAX_CLOCK_OFFSET_MS ? ownTimeMs : estimatedTimeMs;
    }

    /** Returns the time by which files and claims expire. Two witnesses have reached it, and it is 0 until they reply. */
    long getExpiryTimeMs() {
        return holds.getCommitLog().getWitnessTimeMs();
    }

    boolean isHome(String employer) {
        return context.getTopology().getShardMap().getHomeShard(employer) == context.shard();
    }

    Home getHome(String employer) {
        return new Home(this, employer);
    }

    /** Returns the home of the employer that owns the key or the run {@code storedId}. */
    Home getHomeOf(String storedId) {
        return getHome(Employers.parseEmployer(storedId));
    }

    StoredHomeShard getShardRow() {
        return readShardRow(rows);
    }

    void updateShardRow(Consumer<StoredHomeShard.Builder> change) {
        updateShardRow(rows, change);
    }

    static StoredHomeShard readShardRow(HomeRows rows) {
        return Protos.parse(StoredHomeShard.parser(), rows.getRow(SHARD_KEY));
    }

    static void updateShardRow(HomeRows rows, Consumer<StoredHomeShard.Builder> change) {
        StoredHomeShard.Builder shard = readShardRow(rows).toBuilder();
        change.accept(shard);
        rows.putRow(SHARD_KEY, shard.build().toByteString());
    }
}
