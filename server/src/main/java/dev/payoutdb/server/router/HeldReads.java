package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.runtime.CoalescingTimer;
import dev.payoutdb.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The reads that no node could answer during a failover. Like writes, they wait for the next primary. See journal/held-reads.md. */
final class HeldReads {
    /** Leaves half of the router's pending queries to the other shards. */
    static final int MAX_COUNT = 10_000;

    private static final long CHECK_INTERVAL_MS = 50;

    private final EventLoop loop;
    private final NodeDirectory directory;
    private final ShardOutages outages;
    private final Consumer<ShardRead> restart;
    private final Consumer<ShardRead> refuse;
    private final CoalescingTimer checkTimer;
    private List<ShardRead> reads = new ArrayList<>();

    /** Each held read is later passed to {@code restart} or to {@code refuse}. */
    HeldReads(
            EventLoop loop,
            NodeDirectory directory,
            ShardOutages outages,
            Consumer<ShardRead> restart,
            Consumer<ShardRead> refuse) {
        this.loop = loop;
        this.directory = directory;
        this.outages = outages;
        this.restart = restart;
        this.refuse = refuse;
        checkTimer = new CoalescingTimer(loop::schedule);
    }

    /** Returns whether {@code read}, which would otherwise be refused, is held. */
    boolean tryHold(ShardRead read) {
        if (reads.size() >= MAX_COUNT || directory.findServingPrimary(read.shard) != null || !mayWait(read)) {
            return false;
        }
        addRead(read);
        return true;
    }

    private void addRead(ShardRead read) {
        reads.add(read);
        checkTimer.schedule(CHECK_INTERVAL_MS, this::releaseReads);
    }

    private boolean mayWait(ShardRead read) {
        return read.blocker == Blocker.NO_BLOCKER
                && !outages.isDown(read.shard)
                && TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - read.arrivalNanos)
                        < outages.getReadDeadlineMs(read.shard);
    }

    /** A new primary may not have applied its gap, and gets all held reads at once. So its refusal is not final. */
    boolean mayPrimaryCatchUp(ShardRead read) {
        return mayWait(read) && directory.hasFailedOverWithin(read.shard, outages.getHoldLimitMs());
    }

    /** Restarts the reads whose shard has a primary, and refuses those that have waited too long. */
    void releaseReads() {
        List<ShardRead> checked = reads;
        reads = new ArrayList<>();
        for (ShardRead read : checked) {
            if (directory.findServingPrimary(read.shard) != null) {
                restart.accept(read);
            } else if (mayWait(read)) {
                addRead(read);
            } else {
                refuse.accept(read);
            }
        }
    }
}
