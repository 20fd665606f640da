package dev.payoutdb.server.node.reconciliation;

import com.google.common.collect.Lists;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.ReceiptNotice;
import dev.payoutdb.core.proto.ReceiptNoticeReply;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.server.node.shard.Rollbacks;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.protocol.Scope;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the assumption of current disks open until the other shards have checked theirs, and passes their rollbacks to the
 * {@link RestoreDetector}. Without that assumption it sends nothing. See journal/rollback-across-shards.md.
 */
final class PeerRollbackCheck {
    private static final Logger LOG = LoggerFactory.getLogger(PeerRollbackCheck.class);

    private static final long POLL_INTERVAL_MS = 500;
    private static final long REPLY_TIMEOUT_MS = 5_000;

    /** A shard that cannot start without an operator must not stop the others after a power cut. */
    private static final long SILENCE_TIMEOUT_MS = 60_000;

    private static final class Peer {
        long repliedAtMs;
        boolean isChecking = true;

        /** The node that answered the last poll. */
        @Nullable
        String primary;
    }

    private final ShardContext context;
    private final Scope scope;
    private final RestoreDetector detector;
    private final Map<Integer, Peer> peersByShard = new TreeMap<>();
    private boolean isOwnCheckComplete;
    private @Nullable Runnable onChecked;

    PeerRollbackCheck(ShardContext context, Scope scope, RestoreDetector detector) {
        this.context = context;
        this.scope = scope;
        this.detector = detector;
    }

    void start() {
        for (int shard = 0; hasAssumption() && shard < context.getTopology().getShardCount(); shard++) {
            if (shard != context.shard()) {
                peersByShard.computeIfAbsent(shard, _ -> new Peer()).repliedAtMs = context.getMonotonicMs();
            }
        }
        pollPeers();
    }

    private boolean hasAssumption() {
        return context.getState().getLedgers().findPossibleRestore().isPresent();
    }

    /** Returns this shard's answer to the other shards. Under a forced ledger it detects nothing, so they need not wait. */
    ReceiptNoticeReply.Builder describeOwnCheck() {
        ReceiptNoticeReply.Builder reply = ReceiptNoticeReply.newBuilder()
                .setIsCheckingDisks(hasAssumption()
                        && context.getState().permits(ShardOperation.TRUST_ROWS)
                        && (!isOwnCheckComplete || detector.isRestoreDetected())
                        && context.getState().getLedgers().findDisproved().isEmpty());
        Rollbacks.findAgeMs(context).ifPresent(reply::setRollbackAgeMs);
        return reply;
    }

    /** Records that this shard's own evidence is complete, and runs {@code onChecked} once that of the others is. */
    void awaitPeers(Runnable onChecked) {
        isOwnCheckComplete = true;
        this.onChecked = onChecked;
        completeIfChecked();
    }

    private void completeIfChecked() {
        Runnable callback = onChecked;
        long silentSinceMs = context.getMonotonicMs() - SILENCE_TIMEOUT_MS;
        if (callback == null
                || peersByShard.values().stream()
                        .anyMatch(peer -> peer.isChecking && peer.repliedAtMs > silentSinceMs)) {
            return;
        }
        peersByShard.forEach((shard, peer) -> {
            if (peer.isChecking) {
                LOG.warn(
                        "Continuing without the rollback check of shard={}, which is silent for timeout_ms={}",
                        shard,
                        SILENCE_TIMEOUT_MS);
            }
        });
        onChecked = null;
        callback.run();
    }

    private void pollPeers() {
        if (!peersByShard.isEmpty() && hasAssumption()) {
            scope.schedule(POLL_INTERVAL_MS, this::pollPeers);
            peersByShard.forEach(this::pollPeer);
            completeIfChecked();
        }
    }

    /** Only a primary answers, so all nodes are asked unless one has answered the last poll. */
    private void pollPeer(int shard, Peer peer) {
        List<String> nodes = peer.primary != null
                ? List.of(peer.primary)
                : Lists.transform(context.getTopology().getNodes(shard), ProcessSpec::name);
        peer.primary = null;
        for (String node : nodes) {
            scope.request(
                    node,
                    Envelope.newBuilder().setShard(shard).setReceiptNotice(ReceiptNotice.getDefaultInstance()),
                    REPLY_TIMEOUT_MS,
                    envelope -> {
                        ReceiptNoticeReply reply = envelope.getReceiptNoticeReply();
                        peer.primary = node;
                        peer.repliedAtMs = context.getMonotonicMs();
                        peer.isChecking = reply.getIsCheckingDisks();
                        if (reply.hasRollbackAgeMs()) {
                            detector.observePeerRollback(shard, reply.getRollbackAgeMs());
                        }
                        completeIfChecked();
                    },
                    () -> {});
        }
    }
}
