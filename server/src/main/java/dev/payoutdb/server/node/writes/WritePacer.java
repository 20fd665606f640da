package dev.payoutdb.server.node.writes;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.WriteStatus;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.BiConsumer;

/**
 * Hands claim and write requests to their handler in order, and lets the event loop run its timers and I/O after every
 * {@value #WRITES_PER_TURN} writes. Without that, a burst on a cold or starved JVM silences the heartbeat.
 */
public final class WritePacer {
    private static final int WRITES_PER_TURN = 1_000;

    private static final int BYTES_PER_TURN = 1 << 20;
    private static final int MAX_QUEUED_BYTES = 16 << 20;

    private record Request(String router, Envelope envelope, int writeCount) {}

    private final ShardContext context;
    private final Scope scope;
    private final BiConsumer<String, Envelope> handler;
    private final Deque<Request> queue = new ArrayDeque<>();
    private long queuedWriteCount;
    private long queuedBytes;
    private int turnWriteCount;
    private int turnBytes;

    public WritePacer(ShardContext context, Scope scope, BiConsumer<String, Envelope> handler) {
        this.context = context;
        this.scope = scope;
        this.handler = handler;
        scope.onClose(() -> queue.forEach(request ->
                WriteHandler.refuse(context, request.router(), request.envelope(), WriteStatus.NOT_PRIMARY)));
    }

    public void receive(String router, Envelope envelope) {
        if (queuedWriteCount >= context.getSetting(Setting.MAX_UNCOMMITTED_RECORDS)
                || queuedBytes >= MAX_QUEUED_BYTES) {
            WriteHandler.refuse(context, router, envelope, WriteStatus.OVERLOADED);
            return;
        }
        int writeCount = Math.max(
                1,
                envelope.getClaimRequest().getClaimsCount()
                        + envelope.getWriteRequest().getWritesCount());
        queue.add(new Request(router, envelope, writeCount));
        queuedWriteCount += writeCount;
        queuedBytes += envelope.getSerializedSize();
        handleRequests();
    }

    private void handleRequests() {
        while (!queue.isEmpty() && !isTurnOver()) {
            Request request = queue.removeFirst();
            queuedWriteCount -= request.writeCount();
            turnWriteCount += request.writeCount();
            queuedBytes -= request.envelope().getSerializedSize();
            turnBytes += request.envelope().getSerializedSize();
            handler.accept(request.router(), request.envelope());
            if (isTurnOver()) {
                scope.schedule(0, () -> {
                    turnWriteCount = 0;
                    turnBytes = 0;
                    handleRequests();
                });
            }
        }
    }

    private boolean isTurnOver() {
        return turnWriteCount >= WRITES_PER_TURN || turnBytes >= BYTES_PER_TURN;
    }
}
