package dev.payoutdb.server.coordinator;

import dev.payoutdb.core.proto.EnsembleIdentity;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.PromiseQuery;
import dev.payoutdb.core.proto.PromiseReply;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.protocol.DamageConditions;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a coordinator with another ensemble's data out of the elections, which that data could win. Each ensemble has a
 * random ID, and a member that has stored one joins only once a peer has the same. A quorum needs that peer anyway.
 *
 * <p>The survivor of two lost disks has no such peer. It joins once one peer is formatted and the other is empty, which no new
 * ensemble looks like, because all its members are formatted.
 *
 * <p>Two formatted members would form a quorum without the survivor's data. So the second waits while the third member has data
 * or is silent, unless the witnesses show that the cluster is new.
 */
public final class EnsembleAdmission implements Network {
    private static final Logger LOG = LoggerFactory.getLogger(EnsembleAdmission.class);
    private static final long QUERY_INTERVAL_MS = 100;
    /** How long a formatted member waits for a silent peer, which may be formatted too. */
    private static final long PEER_TIMEOUT_MS = 3_000;

    private static final int WITNESS_QUORUM = 2;

    private final Environment environment;
    private final Runnable onAdmitted;
    private final Map<String, EnsembleIdentity> identitiesByPeer = new TreeMap<>();
    private Receiver receiver = (_, _) -> {};
    private final Map<String, PromiseReply> repliesByWitness = new TreeMap<>();

    private boolean hasPeerTimeoutPassed;
    private EnsembleIdentity own;
    private long foreignId;
    private boolean admitted;

    public EnsembleAdmission(Environment environment, EnsembleIdentity stored, Runnable onAdmitted) {
        this.environment = environment;
        this.onAdmitted = onAdmitted;
        own = stored;
    }

    public void start() {
        environment.network().setReceiver(this::receiveEnvelope);
        environment.conditions().addSource(this::reportConditions);
        if (own.getFormatted()) {
            environment.loop().schedule(PEER_TIMEOUT_MS, () -> {
                hasPeerTimeoutPassed = true;
                admitIfFormatIsSafe();
            });
        } else if (own.getId() == 0) {
            admitMember();
        } else {
            LOG.info(
                    "Waiting for a coordinator with ensemble_id={}",
                    HexFormat.of().toHexDigits(own.getId()));
        }
        sendQueries();
    }

    /** Sets the ID that the running ensemble has committed. */
    public void adoptId(long id) {
        own = EnsembleIdentity.newBuilder().setId(id).build();
    }

    private void sendQueries() {
        if (!admitted) {
            Envelope query = Envelope.newBuilder().setEnsembleQuery(own).build();
            listPeers().forEach(peer -> send(peer, query));
            if (own.getFormatted()) {
                queryWitnesses();
            }
            environment.loop().schedule(QUERY_INTERVAL_MS, this::sendQueries);
        }
    }

    private List<String> listPeers() {
        return environment.getTopology().getProcesses(ProcessKind.COORDINATOR).stream()
                .map(ProcessSpec::name)
                .filter(peer -> !peer.equals(environment.processName()))
                .toList();
    }

    private void queryWitnesses() {
        Envelope query = Envelope.newBuilder()
                .setPromiseQuery(PromiseQuery.getDefaultInstance())
                .build();
        environment.getTopology().getProcesses(ProcessKind.WITNESS).forEach(witness -> send(witness.name(), query));
    }

    private void receiveEnvelope(String peer, Envelope envelope) {
        switch (envelope.getMessageCase()) {
            case ENSEMBLE_QUERY ->
                send(
                        peer,
                        Envelope.newBuilder()
                                .setEnsembleReply(own.toBuilder().setAwaitingAdmission(own.getId() != 0 && !admitted))
                                .build());
            case ENSEMBLE_REPLY -> {
                EnsembleIdentity identity = envelope.getEnsembleReply();
                identitiesByPeer.put(peer, identity);
                if (own.getFormatted()) {
                    admitIfFormatIsSafe();
                } else if (identity.getId() == own.getId() || identity.getUnidentified() || isOnlySurvivor()) {
                    admitMember();
                } else if (identity.getId() != 0) {
                    foreignId = identity.getId();
                }
            }
            case PROMISE_REPLY -> {
                repliesByWitness.put(peer, envelope.getPromiseReply());
                admitIfFormatIsSafe();
            }
            default -> receiver.receive(peer, envelope);
        }
    }

    private void admitIfFormatIsSafe() {
        boolean havePeersAnswered = hasPeerTimeoutPassed || identitiesByPeer.size() == 2;
        if (own.getFormatted()
                && (isClusterNew() || (havePeersAnswered && !mayExcludeSurvivor() && !mayJoinSilentFormattedPeer()))) {
            admitMember();
        }
    }

    /** A spare group is unused in an old cluster too, so only the first shard's initial group counts. Any witness can veto, so all must answer. */
    private boolean isClusterNew() {
        Topology topology = environment.getTopology();
        boolean haveWitnessesAnswered = repliesByWitness.size()
                == topology.getProcesses(ProcessKind.WITNESS).size();
        long unusedCount = topology.getWitnesses(topology.getInitialWitnessGroup(0)).stream()
                .map(witness -> repliesByWitness.getOrDefault(witness.name(), PromiseReply.getDefaultInstance()))
                .filter(reply -> reply.getUnusedShardsList().contains(0))
                .count();
        return haveWitnessesAnswered && unusedCount >= WITNESS_QUORUM && !hasWitnessPromise();
    }

    private boolean hasWitnessPromise() {
        return repliesByWitness.values().stream()
                .flatMap(reply -> reply.getPromisesMap().values().stream())
                .anyMatch(promise -> promise.getEpoch() > 0);
    }

    /** Returns whether a peer is silent, and the other cannot vote either, so waiting costs no quorum. */
    private boolean mayJoinSilentFormattedPeer() {
        return identitiesByPeer.size() < 2
                && identitiesByPeer.values().stream().allMatch(EnsembleIdentity::getAwaitingAdmission);
    }

    private boolean hasFormattedPeer() {
        return identitiesByPeer.values().stream().anyMatch(EnsembleIdentity::getFormatted);
    }

    /** Returns whether one peer is formatted, and the other is not known to be without data. */
    private boolean mayExcludeSurvivor() {
        return hasFormattedPeer()
                && identitiesByPeer.values().stream()
                                .filter(identity -> identity.getId() == 0 && !identity.getUnidentified())
                                .count()
                        < 2;
    }

    private boolean isOnlySurvivor() {
        return hasFormattedPeer() && identitiesByPeer.containsValue(EnsembleIdentity.getDefaultInstance());
    }

    private void admitMember() {
        if (!admitted) {
            admitted = true;
            onAdmitted.run();
        }
    }

    private void reportConditions(Conditions.Sink sink) {
        if (!admitted && hasPeerTimeoutPassed && hasFormattedPeer()) {
            sink.add(
                    "coordinators_formatted_twice",
                    Severity.WARNING,
                    environment.processName(),
                    "It waits, because it and another formatted coordinator would form a quorum without the data of the third.",
                    "If the third has the cluster's data, start it, and start this one on an empty directory. Otherwise format and start the third too. In a new cluster, starting every witness is enough.");
        }
        if (!admitted && foreignId != 0) {
            DamageConditions.reportForeign(
                    sink,
                    environment.processName(),
                    "%016x".formatted(own.getId()),
                    "another coordinator",
                    "%016x".formatted(foreignId));
        }
    }

    @Override
    public void send(String peer, Envelope envelope) {
        environment.network().send(peer, envelope);
    }

    @Override
    public void keepConnected(String peer) {
        environment.network().keepConnected(peer);
    }

    /** Sets the receiver of all other messages. */
    @Override
    public void setReceiver(Receiver receiver) {
        this.receiver = receiver;
    }
}
