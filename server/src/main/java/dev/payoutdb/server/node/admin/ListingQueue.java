package dev.payoutdb.server.node.admin;

import dev.payoutdb.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Runs payout listings in order, one for each turn of the event loop. A page reads up to 2,000 rows, so the pages of
 * many clients in one turn would silence the heartbeat.
 */
public final class ListingQueue {
    /** The router has given up by then, so dropping the listing loses nothing, and bounds the queue. */
    private static final long MAX_WAIT_MS = 5_000;

    private record Listing(long queuedAtMs, Runnable task) {}

    private final EventLoop loop;
    private final Deque<Listing> listings = new ArrayDeque<>();

    public ListingQueue(EventLoop loop) {
        this.loop = loop;
    }

    public void add(Runnable task) {
        if (listings.isEmpty()) {
            loop.schedule(0, this::runListing);
        }
        listings.addLast(new Listing(loop.monotonicMillis(), task));
    }

    private void runListing() {
        long oldestAllowedMs = loop.monotonicMillis() - MAX_WAIT_MS;
        listings.removeIf(listing -> listing.queuedAtMs() < oldestAllowedMs);
        Listing listing = listings.pollFirst();
        if (!listings.isEmpty()) {
            loop.schedule(0, this::runListing);
        }
        if (listing != null) {
            listing.task().run();
        }
    }
}
