package dev.payoutdb.server.node.admin;

import dev.payoutdb.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Runs payout listings, one for each turn of the event loop. A page reads up to 2,000 rows, so the pages of
 * many clients would silence the heartbeat, or occupy all threads that read the store.
 */
public final class ListingQueue {
    /** The router has given up by then, so dropping the listing loses nothing, and bounds the queue. */
    private static final long MAX_WAIT_MS = 5_000;

    /**
     * A listing that has waited longer gives way to newer ones. In a queue that stays full, each reply would otherwise come
     * just after the router's timeout.
     */
    private static final long MAX_ORDERED_WAIT_MS = MAX_WAIT_MS / 2;

    private record Listing(long queuedAtMs, Consumer<Runnable> task) {}

    private final EventLoop loop;
    private final Deque<Listing> listings = new ArrayDeque<>();
    private boolean isBusy;

    public ListingQueue(EventLoop loop) {
        this.loop = loop;
    }

    public void add(Runnable task) {
        addAsynchronous(onComplete -> {
            task.run();
            onComplete.run();
        });
    }

    /** The next listing starts only after {@code task} has run its argument. */
    public void addAsynchronous(Consumer<Runnable> task) {
        listings.addLast(new Listing(loop.monotonicMillis(), task));
        if (!isBusy) {
            scheduleNextListing();
        }
    }

    private void scheduleNextListing() {
        isBusy = !listings.isEmpty();
        if (isBusy) {
            loop.schedule(0, this::runListing);
        }
    }

    private void runListing() {
        long nowMs = loop.monotonicMillis();
        listings.removeIf(listing -> nowMs - listing.queuedAtMs() > MAX_WAIT_MS);
        boolean isOverloaded =
                !listings.isEmpty() && nowMs - listings.getFirst().queuedAtMs() > MAX_ORDERED_WAIT_MS;
        Listing listing = isOverloaded ? listings.pollLast() : listings.pollFirst();
        if (listing == null) {
            isBusy = false;
        } else {
            listing.task().accept(this::scheduleNextListing);
        }
    }
}
