package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Setting;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets the event loops of a router share one connection to each node. A shard's connections belong to one loop, its owner,
 * which sends the other loops' reads and status queries and returns the replies by their request IDs. The reads of all loops
 * then share a TLS record, a system call and a wake-up of the node. See journal/read-batching.md.
 *
 * <p>Only immutable envelopes cross threads. To a {@link Router}, this is a network with a little more delay.
 */
public final class SharedConnections {
    /** An owner remembers the senders of at least this many requests. It gives a reply to an older one to all loops. */
    static final int REMEMBERED_REQUEST_COUNT = 4_096;

    /** While the router batches, an owner sends reads once in this many times {@code router_batch_interval_ms}. */
    static final int READ_INTERVAL_FACTOR = 3;

    /** A request with this many queries gains less from sharing a message than two handoffs cost, unless the loops batch their wake-ups. */
    static final int MIN_LARGE_READ_QUERY_COUNT = 64;

    private record HeldMessage(String node, Envelope envelope) {}

    private final List<LoopNetwork> networks;
    private final BooleanSupplier isBatching;
    private final LongAdder sentQueryCount = new LongAdder();

    public SharedConnections(List<Environment> loopEnvironments, BooleanSupplier isBatching) {
        this.isBatching = isBatching;
        this.networks = loopEnvironments.stream().map(LoopNetwork::new).toList();
    }

    public Network getNetwork(int loopIndex) {
        return networks.get(loopIndex);
    }

    /** Returns the number of queries that all loops have sent. Any thread may call it. */
    public long getSentQueryCount() {
        return sentQueryCount.sum();
    }

    /** All its fields belong to one loop's thread. */
    private final class LoopNetwork implements Network {
        private final Environment environment;
        private final EventLoop loop;
        private final Network ownNetwork;
        private final List<HeldMessage> heldReads = new ArrayList<>();

        private Long2ObjectOpenHashMap<@Nullable LoopNetwork> senders = new Long2ObjectOpenHashMap<>();
        private Long2ObjectOpenHashMap<@Nullable LoopNetwork> olderSenders = new Long2ObjectOpenHashMap<>();
        private Receiver receiver = (_, _) -> {};
        private long nextBatchAtMs = Long.MIN_VALUE;

        LoopNetwork(Environment environment) {
            this.environment = environment;
            this.loop = environment.loop();
            this.ownNetwork = environment.network();
            loop.execute(() -> environment.network().setReceiver(this::routeReceived));
        }

        @Override
        public void setReceiver(Receiver receiver) {
            this.receiver = receiver;
        }

        @Override
        public void keepConnected(String peer) {
            LoopNetwork owner = getOwner(peer);
            runOn(owner, () -> owner.ownNetwork.keepConnected(peer));
        }

        @Override
        public void send(String peer, Envelope envelope) {
            switch (envelope.getMessageCase()) {
                case READ_REQUEST -> sendRead(peer, envelope);
                case STATUS_QUERY -> sendThroughOwner(peer, envelope);
                case CLAIM_REQUEST, WRITE_REQUEST -> sendDirectly(peer, envelope);
                default -> ownNetwork.send(peer, envelope);
            }
        }

        private void sendRead(String peer, Envelope envelope) {
            int queryCount = envelope.getReadRequest().getQueriesCount();
            sentQueryCount.add(queryCount);
            if (queryCount >= MIN_LARGE_READ_QUERY_COUNT && !isBatching.getAsBoolean()) {
                sendDirectly(peer, envelope);
            } else {
                sendThroughOwner(peer, envelope);
            }
        }

        /** The message waits for no other loop, except while this one has no connection, as just after a failover. */
        private void sendDirectly(String peer, Envelope envelope) {
            if (ownNetwork.isConnected(peer)) {
                sendFor(this, peer, envelope);
            } else {
                ownNetwork.keepConnected(peer);
                sendThroughOwner(peer, envelope);
            }
        }

        private void sendThroughOwner(String peer, Envelope envelope) {
            LoopNetwork owner = getOwner(peer);
            runOn(owner, () -> owner.sendFor(this, peer, envelope));
        }

        /** Returns this network for a peer that is no node. */
        private LoopNetwork getOwner(String peer) {
            ProcessSpec process = environment.getTopology().findProcess(peer).orElse(null);
            return process != null && process.kind() == ProcessKind.NODE
                    ? networks.get(process.shard() % networks.size())
                    : this;
        }

        private void runOn(LoopNetwork target, Runnable task) {
            if (target.equals(this)) {
                task.run();
            } else {
                target.loop.execute(task);
            }
        }

        private void sendFor(LoopNetwork sender, String peer, Envelope envelope) {
            rememberSender(envelope.getRequestId(), sender);
            if (!envelope.hasReadRequest() || !isBatching.getAsBoolean()) {
                ownNetwork.send(peer, envelope);
                return;
            }
            if (heldReads.isEmpty()) {
                long nowMs = loop.monotonicMillis();
                loop.schedule(Math.max(nextBatchAtMs, nowMs) - nowMs, this::sendHeldReads);
            }
            heldReads.add(new HeldMessage(peer, envelope));
        }

        private void sendHeldReads() {
            nextBatchAtMs = loop.monotonicMillis()
                    + READ_INTERVAL_FACTOR * environment.getSetting(Setting.ROUTER_BATCH_INTERVAL_MS);
            heldReads.forEach(message -> ownNetwork.send(message.node(), message.envelope()));
            heldReads.clear();
        }

        private void rememberSender(long requestId, LoopNetwork sender) {
            if (senders.size() >= REMEMBERED_REQUEST_COUNT) {
                Long2ObjectOpenHashMap<@Nullable LoopNetwork> oldest = olderSenders;
                olderSenders = senders;
                senders = oldest;
                senders.clear();
            }
            senders.put(requestId, sender);
        }

        private void routeReceived(String peer, Envelope envelope) {
            switch (envelope.getMessageCase()) {
                case READ_REPLY, NODE_STATUS, CLAIM_REPLY, WRITE_REPLY -> returnToSender(peer, envelope);
                default -> receiver.receive(peer, envelope);
            }
        }

        /** A status that a node pushes has no sender, and so reaches all loops. A loop ignores replies to others' requests. */
        private void returnToSender(String peer, Envelope envelope) {
            LoopNetwork sender = senders.get(envelope.getRequestId());
            if (sender == null) {
                sender = olderSenders.get(envelope.getRequestId());
            }
            for (LoopNetwork target : sender == null ? networks : List.of(sender)) {
                runOn(target, () -> target.receiver.receive(peer, envelope));
            }
        }
    }
}
