package dev.payoutdb.server.node;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.StateListener;
import dev.payoutdb.server.node.state.ledger.LedgerTable;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers status queries, and tells those who ask about a change of role at once, so that nobody waits for a poll. */
final class StatusPublisher implements StateListener {
    private static final long SUBSCRIPTION_MS = 10_000;

    private final ShardContext context;
    private final Supplier<NodeStatus> statusSource;
    private final Map<String, Long> lastQueryAtMs = new TreeMap<>();
    private boolean permitsWrites = true;

    StatusPublisher(ShardContext context, Supplier<NodeStatus> statusSource) {
        this.context = context;
        this.statusSource = statusSource;
    }

    /** {@code primary} is this node's role, if it has that one. */
    void sendStatus(String peer, Envelope request, @Nullable Primary primary) {
        lastQueryAtMs.put(peer, context.getMonotonicMs());
        if (request.getStatusQuery().hasReachability()) {
            context.observers().recordReport(peer, request.getStatusQuery().getReachability());
        }
        if (primary == null || !request.getStatusQuery().getConfirmEpoch()) {
            sendReply(peer, request, primary, statusSource.get());
        } else if (primary.canConfirmEpoch()) {
            primary.confirmEpoch(() -> sendReply(peer, request, primary, statusSource.get()));
        } else {
            NodeStatus.Builder status = statusSource.get().toBuilder();
            status.getPrimaryStatusBuilder().setUnconfirmed(true);
            sendReply(peer, request, primary, status.build());
        }
    }

    private void sendReply(String peer, Envelope request, @Nullable Primary primary, NodeStatus status) {
        Envelope.Builder reply = Protos.createReply(request).setNodeStatus(status);
        // A primary without a quorum may have outlived a rollback, and a router would accept its lost tokens.
        if (request.getStatusQuery().getIncludeHistory()
                && status.hasPrimaryStatus()
                && primary != null
                && primary.isCommitting()) {
            LedgerTable ledgers = context.getState().getLedgers();
            reply.getNodeStatusBuilder()
                    .setHistory(ledgers.describeHistory(status.getApplied()))
                    .setLastAssumedEpoch(ledgers.getLastAssumedEpoch());
        }
        context.send(peer, reply);
    }

    /** A router refuses writes by the primary's last status, so it must learn at once that their blocker has ended. */
    @Override
    public void onApplied() {
        boolean wasBlocked = !permitsWrites;
        permitsWrites = context.getState().permits(ShardOperation.WRITE_NEW_KEY);
        if (wasBlocked && permitsWrites && statusSource.get().hasPrimaryStatus()) {
            publish();
        }
    }

    void publish() {
        lastQueryAtMs.values().removeIf(queriedAtMs -> context.getMonotonicMs() - queriedAtMs > SUBSCRIPTION_MS);
        Set<String> peers = new TreeSet<>(lastQueryAtMs.keySet());
        peers.addAll(context.getProcessNames(ProcessKind.GATEWAY));
        NodeStatus status = statusSource.get();
        peers.forEach(peer -> context.send(peer, context.createMessage().setNodeStatus(status)));
    }
}
