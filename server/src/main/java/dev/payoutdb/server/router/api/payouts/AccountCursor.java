package dev.payoutdb.server.router.api.payouts;

import com.google.common.base.Splitter;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.session.SessionToken;
import dev.payoutdb.server.router.ReadOptions;
import dev.payoutdb.server.router.api.http.Cursors;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Where the list of an account's payouts continues. A forced failover can reorder that list, so the cursor also has the
 * account's version, which later pages must reach.
 *
 * @param nextKey null for the first page
 */
record AccountCursor(@Nullable String nextKey, LogPoint version) {
    static AccountCursor parse(@Nullable String cursor) {
        if (cursor == null) {
            return new AccountCursor(null, LogPoint.getDefaultInstance());
        }
        List<String> parts = Splitter.on(':').limit(3).splitToList(cursor);
        if (parts.size() != 3) {
            throw Cursors.createInvalidCursorProblem();
        }
        return new AccountCursor(
                parts.get(2),
                Cursors.parseEpoch(parts.get(0), 1).createPoint(Cursors.parseNumber(parts.get(1), 1, Long.MAX_VALUE)));
    }

    String format() {
        return Cursors.formatEpoch(Epoch.of(version)) + ":" + version.getPosition() + ":" + nextKey;
    }

    /** Adds the version to the token of {@code options}, and keeps the staleness budget that they imply without it. */
    ReadOptions constrainRead(ReadOptions options, String clusterId, int shard) {
        if (nextKey == null) {
            return options;
        }
        boolean needsCurrentState = options.maxStalenessMs().isEmpty()
                && options.token().getPoints(shard).isEmpty();
        return new ReadOptions(
                options.token()
                        .merge(SessionToken.createEmpty(clusterId)
                                .advance(shard, Epoch.of(version), version.getPosition(), 0)),
                needsCurrentState ? OptionalLong.of(0) : options.maxStalenessMs());
    }
}
