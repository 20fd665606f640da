package dev.payoutdb.server.protocol;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The lifetime of one role, such as one epoch as primary. Closing it silences all of the role's timers, replies and
 * disk callbacks at once, so that nothing of a deposed role runs.
 */
public final class Scope {
    private final EventLoop loop;
    private final Messenger messenger;
    private final List<Runnable> closeActions = new ArrayList<>();
    private boolean closed;

    public Scope(EventLoop loop, Messenger messenger) {
        this.loop = loop;
        this.messenger = messenger;
    }

    /** Returns {@code task}, made to do nothing once the scope is closed. */
    public Runnable guard(Runnable task) {
        return () -> {
            if (!closed) {
                task.run();
            }
        };
    }

    public Cancellable schedule(long delayMs, Runnable task) {
        return loop.schedule(delayMs, guard(task));
    }

    /** Runs {@code task} at once, and then every {@code intervalMs}. */
    public void repeat(long intervalMs, Runnable task) {
        loop.scheduleTick(intervalMs, guard(() -> repeat(intervalMs, task)));
        task.run();
    }

    /** Sends {@code request} once. Exactly one of the callbacks runs, unless the scope closes first. */
    public void request(
            String peer, Envelope.Builder request, long timeoutMs, Consumer<Envelope> onReply, Runnable onTimeout) {
        stream(
                peer,
                request,
                timeoutMs,
                reply -> {
                    onReply.accept(reply);
                    return false;
                },
                onTimeout);
    }

    /**
     * Sends {@code request} once, and gives replies to {@code onReply} until it returns false, or until none has come
     * for {@code timeoutMs}.
     */
    public void stream(
            String peer, Envelope.Builder request, long timeoutMs, Predicate<Envelope> onReply, Runnable onTimeout) {
        new Exchange(timeoutMs, onReply, onTimeout).start(peer, request);
    }

    public void onClose(Runnable action) {
        closeActions.add(action);
    }

    public boolean isClosed() {
        return closed;
    }

    public void close() {
        if (!closed) {
            closed = true;
            closeActions.forEach(Runnable::run);
        }
    }

    private final class Exchange {
        private final long timeoutMs;
        private final Predicate<Envelope> onReply;
        private final Runnable onTimeout;
        private Cancellable subscription = () -> {};
        private Cancellable timer = () -> {};

        Exchange(long timeoutMs, Predicate<Envelope> onReply, Runnable onTimeout) {
            this.timeoutMs = timeoutMs;
            this.onReply = onReply;
            this.onTimeout = onTimeout;
        }

        void start(String peer, Envelope.Builder request) {
            subscription = messenger.subscribe(peer, request, this::receiveReply);
            timer = loop.schedule(timeoutMs, this::expireRequest);
        }

        private void receiveReply(Envelope reply) {
            timer.cancel();
            if (!closed && onReply.test(reply)) {
                timer = loop.schedule(timeoutMs, this::expireRequest);
            } else {
                subscription.cancel();
            }
        }

        private void expireRequest() {
            subscription.cancel();
            guard(onTimeout).run();
        }
    }
}
