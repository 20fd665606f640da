package dev.payoutdb.server.node.admin;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.QueryPrefetcher;
import dev.payoutdb.server.protocol.Scope;

/** Keeps the disk reads of a scan of claims or payouts off the event loop. In a large, cold shard there are hundreds. */
final class KeyScans {
    private final ShardContext context;
    private final Scope scope;

    KeyScans(ShardContext context, Scope scope) {
        this.context = context;
        this.scope = scope;
    }

    /** Runs {@code scan} once the page cache has the pages at which {@code keyPrefix} begins in the table {@code prefix}. */
    void runAfterPrefetch(char prefix, String keyPrefix, Runnable scan) {
        if (context.getState().getApplied().getPosition() < context.getSetting(Setting.PREFETCH_MIN_POSITIONS)) {
            scan.run();
            return;
        }
        QueryPrefetcher prefetcher = context.getState().findPrefetcher().orElseThrow();
        context.environment()
                .loop()
                .executeBlocking(() -> prefetcher.prefetchScan(prefix, keyPrefix), scope.guard(scan));
    }
}
