package dev.payoutdb.server.protocol;

import dev.payoutdb.core.runtime.CoalescingTimer;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** Handles items in order, and lets the event loop run its timers and I/O whenever their costs have used up a turn. */
public final class YieldingQueue<T> {
    private final CoalescingTimer nextTurn;
    private final int turnCost;
    private final Predicate<T> isReady;
    private final ToIntFunction<T> handler;
    private final ArrayDeque<T> items = new ArrayDeque<>();
    private int credit;

    /** {@code handler} returns the cost of the item, in the unit of {@code turnCost}. */
    public YieldingQueue(CoalescingTimer.Scheduler scheduler, int turnCost, ToIntFunction<T> handler) {
        this(scheduler, turnCost, _ -> true, handler);
    }

    /** As above. While the first item fails {@code isReady}, it is tested again every millisecond. */
    public YieldingQueue(
            CoalescingTimer.Scheduler scheduler, int turnCost, Predicate<T> isReady, ToIntFunction<T> handler) {
        this.nextTurn = new CoalescingTimer(scheduler);
        this.turnCost = turnCost;
        this.isReady = isReady;
        this.handler = handler;
        credit = turnCost;
    }

    /** Handles {@code item} before it returns if nothing waits and the turn has room, and otherwise later. */
    public void submitItem(T item) {
        if (credit > 0 && items.isEmpty() && isReady.test(item)) {
            handleItem(item);
        } else {
            deferItem(item);
        }
    }

    /** Handles {@code item} in a task of the queue's own. */
    public void deferItem(T item) {
        items.addLast(item);
        scheduleTurn();
    }

    public void forEachWaiting(Consumer<T> consumer) {
        items.forEach(consumer);
    }

    private void handleItem(T item) {
        int cost = handler.applyAsInt(item);
        credit -= cost;
    }

    private void scheduleTurn() {
        if (!items.isEmpty() && !nextTurn.isScheduled()) {
            nextTurn.schedule(isReady.test(items.getFirst()) ? 0 : 1, this::runTurn);
        }
    }

    private void runTurn() {
        // An item that cost more than its turn had left shortens the next turns.
        credit = Math.min(credit, 0) + turnCost;
        while (credit > 0 && !items.isEmpty() && isReady.test(items.getFirst())) {
            handleItem(items.removeFirst());
        }
        scheduleTurn();
    }
}
