package dev.payoutdb.server.node.outbox;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Handover;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.Pull;
import dev.payoutdb.core.proto.PullId;
import dev.payoutdb.core.proto.StoredBatch;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.commit.UnappliedPayout;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.StateListener;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers the gateways' pulls. It commits a batch that names the pull, and only then hands the bodies over. That
 * commit is the permission to send, so a sealed primary can give none.
 */
public final class Outbox implements StateListener {
    /** A gateway keeps its precedence for this long after its last pull. */
    private static final long PRECEDENCE_MS = 700;

    private static final long EXPIRY_INTERVAL_MS = 50;
    private static final int MAX_HELD_PULLS = 64;

    private record HeldPull(Envelope request, long receivedAtMs) {}

    /** The pulls of one gateway incarnation. */
    private static final class Puller {
        final String gateway;
        final long incarnation;
        final Deque<HeldPull> held = new ArrayDeque<>();
        final TreeSet<Long> unappliedSequences = new TreeSet<>();
        long highestSequence;
        long lastPullAtMs;
        /** That of the newest pull, and of every held one. */
        String provider = "";

        List<Integer> notProcessedStatuses = List.of();

        Puller(String gateway, long incarnation) {
            this.gateway = gateway;
            this.incarnation = incarnation;
        }
    }

    private final ShardContext context;
    private final BatchSizeLimit sizeLimit = new BatchSizeLimit();
    private final Scope scope;
    private final CommitLog commitLog;
    private final ShardState state;
    private final SendQueue queue;
    private final Supplier<String> providerInForce;

    /** By incarnation. Old ones stay, so that a delayed duplicate of a pull is never used again. */
    private final Map<Long, Puller> pullers = new LinkedHashMap<>();

    private boolean draining;
    private boolean started;
    private boolean serveScheduled;

    public Outbox(ShardContext context, Scope scope, CommitLog commitLog, Supplier<String> providerInForce) {
        this.providerInForce = providerInForce;
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        state = context.getState();
        queue = new SendQueue(state, new RetainedRows(context.environment().loop(), scope, state));
    }

    public BatchSizeLimit getSizeLimit() {
        return sizeLimit;
    }

    /** Begins to hold pulls, so that the first batch need not wait for one. None gets a batch before {@link #start}. */
    public void acceptPulls() {
        scope.repeat(EXPIRY_INTERVAL_MS, this::expirePulls);
    }

    public void start() {
        started = true;
        context.listen(scope, queue);
        context.listen(scope, this);
    }

    /** Stops or resumes new batches, around a switchover. */
    public void setDraining(boolean draining) {
        this.draining = draining;
    }

    public boolean isPulling(String gateway) {
        long pullIntervalMs = context.getSetting(Setting.PULL_HOLD_MS) + context.getSetting(Setting.SEND_DEADLINE_MS);
        return pullers.values().stream()
                .anyMatch(puller -> puller.gateway.equals(gateway)
                        && context.getMonotonicMs() - puller.lastPullAtMs <= pullIntervalMs);
    }

    /** Holds a pull that is addressed to this epoch. */
    public void receivePull(String gateway, Envelope request) {
        PullId pull = request.getPull().getPull();
        Puller puller =
                pullers.computeIfAbsent(pull.getGatewayIncarnation(), incarnation -> new Puller(gateway, incarnation));
        if (pull.getSequence() <= puller.highestSequence || !puller.gateway.equals(gateway)) {
            return;
        }
        if (!puller.provider.equals(request.getPull().getProvider())) {
            // The gateway has abandoned its earlier pulls.
            puller.held.clear();
            puller.provider = request.getPull().getProvider();
        }
        puller.notProcessedStatuses = request.getPull().getNotProcessedStatusesList();
        puller.highestSequence = pull.getSequence();
        puller.lastPullAtMs = context.getMonotonicMs();
        puller.held.add(new HeldPull(request, puller.lastPullAtMs));
        if (puller.held.size() > MAX_HELD_PULLS) {
            handOver(puller, puller.held.removeFirst().request(), 0, List.of());
        }
        servePulls();
    }

    @Override
    public void onApplied() {
        servePulls();
    }

    /** Lets batches share the commit of the sign-off, which the log has just before them, and that of {@code heldPayouts}. */
    public void servePullsBehindSignOff(List<UnappliedPayout> heldPayouts) {
        if (!state.getHeader().getOutboxPaused()) {
            queue.offerUnapplied(heldPayouts, this::appendBatches);
        }
    }

    private void servePulls() {
        if (started && state.isOutboxOpen()) {
            appendBatches();
        }
    }

    private void appendBatches() {
        if (queue.isEmpty() || draining) {
            return;
        }
        // A new provider may have receipts of an earlier system.
        if (!state.hasReadReceiptLog(providerInForce.get())) {
            return;
        }
        Puller puller = findPreferredPuller();
        while (puller != null
                && !puller.held.isEmpty()
                && !queue.isEmpty()
                && sizeLimit.takePermit(context.getMonotonicMs())) {
            Pull pull = puller.held.getFirst().request().getPull();
            List<String> keys = queue.reserve(Math.clamp(pull.getMaxPayouts(), 1, sizeLimit.getMaxPayouts()));
            if (keys.isEmpty()) {
                continueScanLater();
                return;
            }
            commitBatch(puller, puller.held.removeFirst().request(), keys);
        }
    }

    /** Goes on with a backlog that has a long run of payouts that cannot be sent. */
    private void continueScanLater() {
        if (!serveScheduled && !queue.isEmpty()) {
            serveScheduled = true;
            scope.schedule(1, () -> {
                serveScheduled = false;
                servePulls();
            });
        }
    }

    /** Prefers a site without nodes, and then the other region, so that a lost region takes no sends with it. */
    private @Nullable Puller findPreferredPuller() {
        Puller preferred = null;
        int preferredRank = Integer.MAX_VALUE;
        for (Puller puller : pullers.values()) {
            if (puller.provider.equals(providerInForce.get())
                    && context.getTopology()
                            .getProvider()
                            .notProcessedStatuses()
                            .containsAll(puller.notProcessedStatuses)
                    && context.getMonotonicMs() - puller.lastPullAtMs <= PRECEDENCE_MS) {
                int rank = getRank(puller.gateway);
                boolean supersedes = preferred != null && rank == preferredRank && preferred.held.isEmpty();
                if (rank < preferredRank || supersedes) {
                    preferred = puller;
                    preferredRank = rank;
                }
            }
        }
        return preferred;
    }

    private int getRank(String gateway) {
        if (context.isInOwnSite(gateway)) {
            return 2;
        }
        String site = context.getSite(gateway);
        return context.getTopology().getNodes(context.shard()).stream()
                        .anyMatch(node -> node.site().equals(site))
                ? 1
                : 0;
    }

    private void commitBatch(Puller puller, Envelope request, List<String> keys) {
        PullId pull = request.getPull().getPull();
        puller.unappliedSequences.add(pull.getSequence());
        long position = commitLog.append(LogRecord.newBuilder()
                .setBatch(OutboxBatch.newBuilder()
                        .setGateway(puller.gateway)
                        .setProvider(puller.provider)
                        .setPull(pull)
                        .addAllRecorders(request.getPull().getRecordersList())
                        .setSendDeadlineMs(request.getPull().getSendDeadlineMs())
                        .addAllIdempotencyKeys(keys)));
        commitLog.awaitApplied(position, () -> {
            puller.unappliedSequences.remove(pull.getSequence());
            StoredBatch batch = state.getOpenBatches().get(position);
            List<String> members = batch == null ? List.of() : batch.getBatch().getIdempotencyKeysList();
            queue.release(keys, members.size());
            handOver(puller, request, position, members);
        });
    }

    private void handOver(Puller puller, Envelope request, long batchPosition, List<String> members) {
        Handover.Builder handover = Handover.newBuilder()
                .setPull(request.getPull().getPull())
                .setBatchPosition(batchPosition)
                .setFloorSequence(computeFloor(puller))
                .setBacklog(!members.isEmpty()
                        && members.size() >= Math.min(request.getPull().getMaxPayouts(), sizeLimit.getMaxPayouts()));
        long bodyBytes = 0;
        for (String key : members) {
            ByteString body = state.getPayoutView(key).getBody();
            checkState(!body.isEmpty(), "A member of the batch at position=%s has no body", batchPosition);
            handover.addBodies(body);
            bodyBytes += body.size();
        }
        handover.setBacklog(handover.getBacklog() || bodyBytes >= SendQueue.MAX_BATCH_BYTES);
        context.send(puller.gateway, Protos.createReply(request).setHandover(handover));
    }

    /** Returns the lowest sequence that an open batch names, or that a future one may. */
    private long computeFloor(Puller puller) {
        if (!started) {
            // The unapplied tail may have batches of any earlier pull.
            return 0;
        }
        long floor = puller.held.isEmpty()
                ? puller.highestSequence + 1
                : puller.held.getFirst().request().getPull().getPull().getSequence();
        if (!puller.unappliedSequences.isEmpty()) {
            floor = Math.min(floor, puller.unappliedSequences.first());
        }
        for (StoredBatch batch : state.getOpenBatches().values()) {
            PullId pull = batch.getBatch().getPull();
            if (pull.getGatewayIncarnation() == puller.incarnation) {
                floor = Math.min(floor, pull.getSequence());
            }
        }
        return floor;
    }

    private void expirePulls() {
        long oldestMs = context.getMonotonicMs() - context.getSetting(Setting.PULL_HOLD_MS);
        for (Puller puller : pullers.values()) {
            while (!puller.held.isEmpty() && puller.held.getFirst().receivedAtMs() <= oldestMs) {
                handOver(puller, puller.held.removeFirst().request(), 0, List.of());
            }
        }
        servePulls();
    }
}
