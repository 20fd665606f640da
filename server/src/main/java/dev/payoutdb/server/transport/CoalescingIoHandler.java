package dev.payoutdb.server.transport;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Wakes an event loop at most once in an interval, as a network card coalesces interrupts. A loop that has run out of work
 * sleeps for the rest of the interval, and then serves all that has arrived. Sockets, tasks and timers wait that long at most,
 * and a loop that has work never sleeps. See journal/read-batching.md.
 */
public final class CoalescingIoHandler implements IoHandler {
    private final IoHandler delegate;
    private final LongSupplier intervalNanos;
    private long wokenAtNanos = System.nanoTime();

    /** {@code intervalNanos} returns 0 while the loop must wake for every event. */
    public CoalescingIoHandler(IoHandler delegate, LongSupplier intervalNanos) {
        this.delegate = delegate;
        this.intervalNanos = intervalNanos;
    }

    @Override
    public int run(IoHandlerContext context) {
        long currentIntervalNanos = intervalNanos.getAsLong();
        if (currentIntervalNanos > 0 && context.canBlock()) {
            LockSupport.parkNanos(wokenAtNanos + currentIntervalNanos - System.nanoTime());
            wokenAtNanos = System.nanoTime();
        }
        return delegate.run(context);
    }

    @Override
    public void initialize() {
        delegate.initialize();
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return delegate.register(handle);
    }

    @Override
    public void wakeup() {
        delegate.wakeup();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }
}
