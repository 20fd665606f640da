package dev.payoutdb.server.node.shard;

import static com.google.common.base.Preconditions.checkState;

import dev.payoutdb.core.Histories;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.EpochHistory;
import dev.payoutdb.core.proto.History;
import dev.payoutdb.core.proto.NodeMetadata;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.StateListener;
import dev.payoutdb.server.protocol.ChunkPages;
import dev.payoutdb.server.protocol.DamageConditions;
import dev.payoutdb.server.protocol.FailureTimeouts;
import dev.payoutdb.storage.log.ShardLog;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's network, on which the processes of another history count as absent. It adds this node's history to the
 * messages that it sends, and drops those that name an incompatible one. See journal/history-ids.md.
 */
public final class HistoryGuard implements Network, StateListener {
    private static final Logger LOG = LoggerFactory.getLogger(HistoryGuard.class);
    private static final int WITNESS_QUORUM = 2;
    private static final long OBSERVATION_LIFETIME_MS = 5_000;

    private static final class Peer {
        final boolean isWitness;
        History history = Histories.EMPTY;
        long observedAtMs = ShardContext.NEVER_MS;

        /** When each unanswered query to this witness was sent, by request ID. */
        final Map<Long, Long> queryTimesMs = new HashMap<>();

        /** The history in the reply to the newest answered query. Any other message may be a delayed one from another disk. */
        History repliedHistory = Histories.EMPTY;

        long queriedAtMs = ShardContext.NEVER_MS;

        /** From the last report or fetch of a node, or 0. */
        int originFingerprint;

        /** Whether this witness's last sample differs from this node's chunk of the same epoch and position. */
        boolean hasOtherChunk;

        Peer(boolean isWitness) {
            this.isWitness = isWitness;
        }
    }

    private final Environment environment;
    private final int shard;
    private final ShardLog log;
    private final ShardState state;

    /** The witnesses and the shard's nodes, with the history in their last message. */
    private final Map<String, Peer> peers = new TreeMap<>();

    private History own;
    private History announced = Histories.EMPTY;

    /** Whether the data with which this node started is known to belong to the running cluster. */
    private boolean confirmed;

    public HistoryGuard(Environment environment, int shard, ShardLog log, ShardState state) {
        this.environment = environment;
        this.shard = shard;
        this.log = log;
        this.state = state;
        NodeMetadata metadata = Protos.parse(NodeMetadata.parser(), log.getMetadata());
        own = History.newBuilder()
                .setId(metadata.getHistoryId())
                .setParentId(metadata.getHistoryParentId())
                .build();
        checkState(
                Histories.areCompatible(own, state.getHeader().getHistory()),
                "The journal has history=%s, but the state has history=%s. Move the data directory away, and start this node empty.",
                Histories.formatId(own),
                Histories.formatId(state.getHeader().getHistory()));
        onApplied();
        confirmed = Histories.isEmpty(own) && log.getCommittedPosition() == 0;
        state.addListener(this);
        environment.conditions().addSource(this::reportConditions);
    }

    /** Adopts the history of a committed epoch start. The journal has a copy, because either store may be replaced alone. */
    @Override
    public void onApplied() {
        History applied = state.getHeader().getHistory();
        if (own.getId() == 0 && !Histories.isEmpty(applied) && !applied.equals(own)) {
            LOG.info("Adopting history={}", Histories.formatId(applied));
            own = applied;
            log.setMetadata(Protos.parse(NodeMetadata.parser(), log.getMetadata()).toBuilder()
                    .setHistoryId(own.getId())
                    .setHistoryParentId(own.getParentId())
                    .build()
                    .toByteString());
        }
    }

    /** Returns the history for an epoch start: the present one, or a new one if none has an ID. */
    public History proposeHistory() {
        History expected = getExpectedHistory();
        return expected.getId() != 0
                ? expected
                : expected.toBuilder().setId(environment.createRandomId()).build();
    }

    /** Returns the shard's nodes that are not known to be empty. A new cluster's history may start only if there is none. */
    public List<String> findNodesNotKnownEmpty() {
        return environment.getTopology().getNodes(shard).stream()
                .map(ProcessSpec::name)
                .filter(node -> !isKnownEmpty(node))
                .toList();
    }

    /** Returns whether {@code node} has lately sent a message with a compatible history. */
    public boolean hasRecentMessage(String node) {
        Peer peer = peers.get(node);
        return peer != null && isRecent(peer) && Histories.areCompatible(own, peer.history);
    }

    /**
     * Returns whether this node has data of format version 1, although the shard has a history ID. Such data may be another
     * cluster's, until a primary has compared its epochs and it has applied the ID.
     */
    public boolean hasMissedUpgrade() {
        return own.equals(Histories.UNIDENTIFIED)
                && peers.values().stream()
                        .anyMatch(peer -> peer.isWitness
                                && peer.history.getId() != 0
                                && Histories.areCompatible(own, peer.history));
    }

    /** Data of format version 1 has no history ID, so only its first epoch start shows that {@code peer} is of another cluster. */
    private boolean hasOtherOrigin(Peer peer) {
        int ownFingerprint = state.getOriginFingerprint();
        return peer.history.getId() == 0
                && !Histories.isEmpty(peer.history)
                && peer.originFingerprint != 0
                && ownFingerprint != 0
                && peer.originFingerprint != ownFingerprint;
    }

    /** A witness may have trimmed its first epoch start, so its data of format version 1 is compared by the oldest common chunk. */
    private boolean showsOtherChunk(WitnessStatus status) {
        long timestampMs = log.contains(status.getSample())
                ? ChunkPages.readTimestampMs(log, status.getSample().getPosition())
                : 0;
        return timestampMs != 0 && timestampMs != status.getSampleTimestampMs();
    }

    /** Returns whether this node has data of format version 1, and at least half of the nodes that it has heard have another cluster's. */
    public boolean isOriginDisputed() {
        long otherCount = peers.values().stream().filter(this::hasOtherOrigin).count();
        long sameCount = 1
                + peers.values().stream()
                        .filter(peer -> peer.originFingerprint == state.getOriginFingerprint())
                        .count();
        return own.getId() == 0 && otherCount >= sameCount;
    }

    private boolean isKnownEmpty(String node) {
        if (node.equals(environment.processName())) {
            return Histories.isEmpty(own);
        }
        Peer peer = peers.get(node);
        return peer != null && isRecent(peer) && Histories.isEmpty(peer.history);
    }

    /** An empty node takes the word of a primary, or else of most witnesses, or else of most nodes. */
    private History getExpectedHistory() {
        if (!Histories.isEmpty(own)) {
            return own;
        }
        return Histories.isEmpty(announced)
                ? findMostCommonHistory(true)
                        .or(() -> findMostCommonHistory(false))
                        .orElse(Histories.EMPTY)
                : announced;
    }

    private Optional<History> findMostCommonHistory(boolean amongWitnesses) {
        List<History> histories = peers.values().stream()
                .filter(peer -> peer.isWitness == amongWitnesses && !Histories.isEmpty(peer.history))
                .map(peer -> Histories.markUpgraded(peer.history))
                .toList();
        return histories.stream().max(Comparator.comparingInt(history -> Collections.frequency(histories, history)));
    }

    @Override
    public void send(String peer, Envelope envelope) {
        ProcessSpec receiver = environment.getTopology().findProcess(peer).orElse(null);
        if (receiver == null || receiver.kind() == ProcessKind.ROUTER) {
            environment.network().send(peer, envelope);
            return;
        }
        if (envelope.hasWitnessQuery()) {
            recordQuery(peer, envelope.getRequestId());
        }
        // Only an active primary announces itself, and two witnesses have accepted its history.
        confirmed |= envelope.hasPrimaryAnnouncement();
        // Nodes learn whether this one is empty. A witness of another history must refuse an empty candidate too.
        History history = receiver.kind() == ProcessKind.NODE ? own : getExpectedHistory();
        Envelope.Builder message = envelope.toBuilder().setHistory(history);
        if (envelope.hasWitnessQuery() && own.equals(Histories.UNIDENTIFIED)) {
            message.getWitnessQueryBuilder()
                    .setSampleAfterPosition(log.getBase().getPosition());
        }
        environment.network().send(peer, message.build());
    }

    /** Two witnesses confirm a history only together, and not one after the other has got another disk. */
    private long getReplyLifetimeMs() {
        return FailureTimeouts.getQueryTimeoutMs(environment.getTopology());
    }

    private void recordQuery(String witness, long requestId) {
        long nowMs = environment.loop().monotonicMillis();
        Map<Long, Long> timesMs = peers.computeIfAbsent(witness, _ -> new Peer(true)).queryTimesMs;
        timesMs.values().removeIf(sentAtMs -> nowMs - sentAtMs > getReplyLifetimeMs());
        timesMs.put(requestId, nowMs);
    }

    @Override
    public void setReceiver(Receiver receiver) {
        environment.network().setReceiver((peer, envelope) -> {
            if (admitMessage(peer, envelope)) {
                receiver.receive(peer, envelope);
            }
        });
    }

    private boolean admitMessage(String peerName, Envelope envelope) {
        ProcessSpec sender = environment.getTopology().findProcess(peerName).orElse(null);
        if (sender == null || (sender.kind() != ProcessKind.WITNESS && sender.shard() != shard)) {
            // A read with a token needs no contact with the primary, so another history's rows could answer it.
            return !envelope.hasReadRequest() || (confirmed && !hasMissedUpgrade());
        }
        Peer peer = peers.computeIfAbsent(peerName, _ -> new Peer(sender.kind() == ProcessKind.WITNESS));
        peer.history = envelope.getHistory();
        peer.observedAtMs = environment.loop().monotonicMillis();
        Long queriedAtMs = envelope.hasWitnessStatus() ? peer.queryTimesMs.remove(envelope.getRequestId()) : null;
        if (queriedAtMs != null && queriedAtMs >= peer.queriedAtMs) {
            peer.queriedAtMs = queriedAtMs;
            peer.repliedHistory = peer.history;
        }
        if (envelope.hasPrimaryAnnouncement()) {
            announced = peer.history;
        }
        if (!Histories.admitsMessage(getExpectedHistory(), envelope)) {
            confirmed &= countIncompatibleWitnesses() < WITNESS_QUORUM;
            return false;
        }
        if (envelope.hasFollowerReport() || envelope.hasFetch()) {
            EpochHistory epochs = envelope.hasFetch()
                    ? envelope.getFetch().getEpochHistory()
                    : envelope.getFollowerReport().getEpochHistory();
            peer.originFingerprint = epochs.getOriginFingerprint();
        }
        if (envelope.getWitnessStatus().getSampleTimestampMs() != 0) {
            peer.hasOtherChunk = showsOtherChunk(envelope.getWitnessStatus());
        }
        peer.hasOtherChunk &= peer.history.getPredatesUpgrade();
        if (hasOtherOrigin(peer) || peer.hasOtherChunk) {
            return false;
        }
        if (!confirmed) {
            confirmed = envelope.hasPrimaryAnnouncement() || isConfirmedByWitnesses(own);
        }
        boolean carriesData = envelope.hasFetchReply() || envelope.hasSnapshotPage();
        return !carriesData || canCopyFrom(peer.history);
    }

    /**
     * An empty or restored node adopts the {@code history} that it copies, so a primary or a witness quorum must have confirmed
     * it. Every restore of one history has the same parent.
     */
    private boolean canCopyFrom(History history) {
        if (own.getId() != 0
                || own.equals(Histories.UNIDENTIFIED)
                || own.equals(history)
                || Histories.isEmpty(history)) {
            return true;
        }
        return Histories.isEmpty(announced)
                ? isConfirmedByWitnesses(history)
                : Histories.areCompatible(announced, history);
    }

    /** Returns whether two witnesses have named {@code history} in their replies to recent queries. */
    private boolean isConfirmedByWitnesses(History history) {
        long nowMs = environment.loop().monotonicMillis();
        return peers.values().stream()
                        .filter(peer -> nowMs - peer.queriedAtMs <= getReplyLifetimeMs()
                                && !Histories.isEmpty(peer.repliedHistory)
                                && Histories.areCompatible(history, peer.repliedHistory)
                                && Histories.areCompatible(history, peer.history))
                        .count()
                >= WITNESS_QUORUM;
    }

    private long countIncompatibleWitnesses() {
        return peers.values().stream()
                .filter(peer -> peer.isWitness
                        && !Histories.isEmpty(peer.history)
                        && !Histories.areCompatible(own, peer.history))
                .count();
    }

    private boolean isRecent(Peer peer) {
        return environment.loop().monotonicMillis() - peer.observedAtMs <= OBSERVATION_LIFETIME_MS;
    }

    private void reportConditions(Conditions.Sink sink) {
        boolean isForeign = !confirmed
                && (countIncompatibleWitnesses() >= WITNESS_QUORUM || !Histories.areCompatible(own, announced));
        long agreeingWitnessCount = peers.values().stream()
                .filter(peer ->
                        peer.isWitness && isRecent(peer) && !peer.hasOtherChunk && !Histories.isEmpty(peer.history))
                .count();
        peers.forEach((name, peer) -> {
            if (isRecent(peer) && peer.hasOtherChunk && agreeingWitnessCount >= WITNESS_QUORUM) {
                DamageConditions.reportForeign(
                        sink, name, "0.3.0/other", "shard " + shard, formatOrigin(state.getOriginFingerprint()));
            }
            if (isRecent(peer) && hasOtherOrigin(peer) && !isOriginDisputed()) {
                DamageConditions.reportForeign(
                        sink,
                        name,
                        formatOrigin(peer.originFingerprint),
                        "shard " + shard,
                        formatOrigin(state.getOriginFingerprint()));
            }
            if (!isRecent(peer) || Histories.areCompatible(own, peer.history)) {
                return;
            }
            if (isForeign) {
                reportForeign(sink, environment.processName(), own, peer.history);
            } else if (confirmed) {
                reportForeign(sink, name, peer.history, own);
            }
        });
    }

    private static String formatOrigin(int fingerprint) {
        return "0.3.0/%06x".formatted(fingerprint);
    }

    private void reportForeign(Conditions.Sink sink, String process, History stored, History expected) {
        DamageConditions.reportForeign(
                sink, process, Histories.formatId(stored), "shard " + shard, Histories.formatId(expected));
    }

    @Override
    public void keepConnected(String peer) {
        environment.network().keepConnected(peer);
    }

    @Override
    public boolean isReachableByName() {
        return environment.network().isReachableByName();
    }
}
