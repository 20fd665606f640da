package dev.payoutdb.server.node.reconciliation;

import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.node.reconciliation.SettledBatches.SettledBatch;
import dev.payoutdb.server.node.shard.Recovery;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Both sides of one recovery's digest comparison. The gateways are asked when the candidacy starts, because the read changes
 * nothing and needs no applied state. If the old primary settles a batch after that, the two sides differ.
 */
public final class GapDigests {
    private final ShardContext context;
    private final SettledBatches settledBatches;
    private final Map<String, ReceiptPage> pagesByGateway = new HashMap<>();
    private Scope scope;
    private long requestedAfterPosition = Long.MAX_VALUE;
    private long requestedAtMs;
    private Consumer<String> onPage = _ -> {};

    /** Must be created before the node applies any record. */
    public GapDigests(ShardContext context, Scope nodeScope) {
        this.context = context;
        settledBatches = new SettledBatches(
                context.environment().loop(),
                context.getState(),
                () -> Math.min(requestedAfterPosition, context.getReplayPoint().getPosition()));
        scope = context.createScope();
        context.listen(nodeScope, settledBatches);
        nodeScope.onClose(this::discardDigests);
    }

    /** Begins a recovery. Its batches are kept until {@link #discardDigests}, although the epoch start moves the replay point. */
    public void requestDigests() {
        discardDigests();
        scope = context.createScope();
        requestedAfterPosition = context.getReplayPoint().getPosition();
        requestedAtMs = context.getMonotonicMs();
        ReceiptRead read = ReceiptRead.newBuilder()
                .setStoredAfterPosition(requestedAfterPosition)
                .setDigestsOnly(true)
                .build();
        for (String gateway : context.getProcessNames(ProcessKind.GATEWAY)) {
            scope.request(
                    gateway,
                    context.createMessage().setReceiptRead(read),
                    Recovery.STORE_TIMEOUT_MS,
                    reply -> {
                        pagesByGateway.put(gateway, reply.getReceiptPage());
                        onPage.accept(gateway);
                    },
                    () -> {});
        }
    }

    public void discardDigests() {
        scope.close();
        pagesByGateway.clear();
        requestedAfterPosition = Long.MAX_VALUE;
        onPage = _ -> {};
    }

    long getRequestedAtMs() {
        return requestedAtMs;
    }

    /** {@code listener} gets the name of each gateway that answers from now on. */
    void setPageListener(Consumer<String> listener) {
        onPage = listener;
    }

    Optional<ReceiptPage> findPage(String gateway) {
        return Optional.ofNullable(pagesByGateway.get(gateway));
    }

    /** Returns the closed batches after {@code position}, unless either side does not cover them all. */
    Optional<NavigableMap<Long, SettledBatch>> findSettledAfter(long position) {
        return position < requestedAfterPosition ? Optional.empty() : settledBatches.findAfter(position);
    }
}
