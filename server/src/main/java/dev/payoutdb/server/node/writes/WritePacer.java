package dev.payoutdb.server.node.writes;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.WriteStatus;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import dev.payoutdb.server.protocol.YieldingQueue;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Hands claim and write requests to their handler, and lets the event loop run its timers and I/O after every
 * {@value #WRITES_PER_TURN} writes. Without that, a burst on a cold or starved JVM silences the heartbeat.
 *
 * <p>Small requests have their own queue, so that they do not wait for a payroll. Large ones also wait while the state lags,
 * because a record can overtake no other once it is in the log.
 */
public final class WritePacer {
    private static final int WRITES_PER_TURN = 1_000;
    private static final int MAX_SMALL_REQUEST_WRITES = 100;

    /** A large write counts as one for each of these. */
    private static final int BYTES_PER_WRITE = 1 << 10;

    private static final int MAX_QUEUED_BYTES = 16 << 20;

    private record Request(String router, Envelope envelope, int writeCount) {}

    private final ShardContext context;
    private final BiConsumer<String, Envelope> handler;
    private final YieldingQueue<Request> smallRequests;
    private final YieldingQueue<Request> largeRequests;
    private long queuedWriteCount;
    private long queuedBytes;

    public WritePacer(ShardContext context, Scope scope, BiConsumer<String, Envelope> handler) {
        this.context = context;
        smallRequests = new YieldingQueue<>(scope::schedule, WRITES_PER_TURN, this::handleRequest);
        largeRequests =
                new YieldingQueue<>(scope::schedule, WRITES_PER_TURN, _ -> isStateCurrent(), this::handleRequest);
        this.handler = handler;
        for (YieldingQueue<Request> queue : List.of(smallRequests, largeRequests)) {
            scope.onClose(() -> queue.forEachWaiting(request ->
                    WriteHandler.refuse(context, request.router(), request.envelope(), WriteStatus.NOT_PRIMARY)));
        }
    }

    private boolean isStateCurrent() {
        return context.getLog().getCommittedPosition()
                        - context.getState().getApplied().getPosition()
                < WRITES_PER_TURN;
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
        queuedWriteCount += writeCount;
        queuedBytes += envelope.getSerializedSize();
        (writeCount <= MAX_SMALL_REQUEST_WRITES ? smallRequests : largeRequests)
                .submitItem(new Request(router, envelope, writeCount));
    }

    private int handleRequest(Request request) {
        int byteCount = request.envelope().getSerializedSize();
        queuedWriteCount -= request.writeCount();
        queuedBytes -= byteCount;
        handler.accept(request.router(), request.envelope());
        return Math.max(request.writeCount(), byteCount / BYTES_PER_WRITE);
    }
}
