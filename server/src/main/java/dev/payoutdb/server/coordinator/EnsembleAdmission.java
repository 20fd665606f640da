package dev.payoutdb.server.coordinator;

import dev.payoutdb.core.proto.EnsembleIdentity;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.server.protocol.DamageConditions;
import java.util.HexFormat;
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
 */
public final class EnsembleAdmission implements Network {
    private static final Logger LOG = LoggerFactory.getLogger(EnsembleAdmission.class);
    private static final long QUERY_INTERVAL_MS = 100;

    private final Environment environment;
    private final Runnable onAdmitted;
    private final Map<String, EnsembleIdentity> identitiesByPeer = new TreeMap<>();
    private Receiver receiver = (_, _) -> {};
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
        if (own.getId() == 0) {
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
            environment.getTopology().getProcesses(ProcessKind.COORDINATOR).stream()
                    .map(ProcessSpec::name)
                    .filter(peer -> !peer.equals(environment.processName()))
                    .forEach(peer -> send(peer, query));
            environment.loop().schedule(QUERY_INTERVAL_MS, this::sendQueries);
        }
    }

    private void receiveEnvelope(String peer, Envelope envelope) {
        switch (envelope.getMessageCase()) {
            case ENSEMBLE_QUERY ->
                send(peer, Envelope.newBuilder().setEnsembleReply(own).build());
            case ENSEMBLE_REPLY -> {
                EnsembleIdentity identity = envelope.getEnsembleReply();
                identitiesByPeer.put(peer, identity);
                if (identity.getId() == own.getId() || identity.getUnidentified() || isOnlySurvivor()) {
                    admitMember();
                } else if (identity.getId() != 0) {
                    foreignId = identity.getId();
                }
            }
            default -> receiver.receive(peer, envelope);
        }
    }

    private boolean isOnlySurvivor() {
        return identitiesByPeer.values().stream().anyMatch(EnsembleIdentity::getFormatted)
                && identitiesByPeer.containsValue(EnsembleIdentity.getDefaultInstance());
    }

    private void admitMember() {
        if (!admitted) {
            admitted = true;
            onAdmitted.run();
        }
    }

    private void reportConditions(Conditions.Sink sink) {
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
