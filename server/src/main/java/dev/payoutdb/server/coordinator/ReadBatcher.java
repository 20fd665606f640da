package dev.payoutdb.server.coordinator;

import dev.payoutdb.core.proto.CoordinatorReply;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Shares one read of the store between many requests. A read covers all shards, and after a region's loss all shards
 * ask, so separate reads would cost the square of the shard count. See journal/four-hundred-shards.md.
 *
 * <p>A request never joins a read that has begun, because that read may miss a change that preceded the request.
 */
final class ReadBatcher {
    /** The longest wait for the preceding read, whose callback may never run. */
    private static final long MAX_WAIT_MS = 50;

    private final EventLoop loop;
    private final CoordinationStore store;
    private final boolean throughQuorumWrite;
    private final List<Consumer<CoordinatorReply>> waitingCallbacks = new ArrayList<>();
    private Cancellable waitTimeout = () -> {};
    private long startedReadCount;
    private boolean newestReadInFlight;

    ReadBatcher(EventLoop loop, CoordinationStore store, boolean throughQuorumWrite) {
        this.loop = loop;
        this.store = store;
        this.throughQuorumWrite = throughQuorumWrite;
    }

    /** Is called on the loop. {@code onResult} runs on the loop, at most once. */
    void readCluster(Consumer<CoordinatorReply> onResult) {
        waitingCallbacks.add(onResult);
        if (!newestReadInFlight) {
            startRead();
        } else if (waitingCallbacks.size() == 1) {
            waitTimeout = loop.schedule(MAX_WAIT_MS, this::startRead);
        }
    }

    private void startRead() {
        waitTimeout.cancel();
        List<Consumer<CoordinatorReply>> callbacks = List.copyOf(waitingCallbacks);
        waitingCallbacks.clear();
        long readNumber = ++startedReadCount;
        newestReadInFlight = true;
        store.readCluster(
                throughQuorumWrite,
                cluster -> loop.execute(() -> {
                    callbacks.forEach(callback -> callback.accept(cluster));
                    if (readNumber == startedReadCount) {
                        newestReadInFlight = false;
                        if (!waitingCallbacks.isEmpty()) {
                            startRead();
                        }
                    }
                }));
    }
}
