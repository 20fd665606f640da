package dev.payoutdb.server.process;

import dev.payoutdb.core.proto.ClusterRecords;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.server.protocol.RecordReplica;
import dev.payoutdb.server.security.Authenticator;

/** Publishes the revocations of a router's credential file, and makes the router refuse those of every other. */
final class RevocationSync implements Network.Receiver {
    private static final long FILE_POLL_INTERVAL_MS = 250;

    private final Environment environment;
    private final Authenticator authenticator;
    private final RecordReplica replica;

    /** From now on {@code authenticator} accepts no token until the cluster's revocations are known. */
    RevocationSync(Environment environment, Authenticator authenticator) {
        this.environment = environment;
        this.authenticator = authenticator;
        replica = new RecordReplica(environment, false, ClusterRecords.getDefaultInstance(), _ -> {});
        updateAuthenticator();
    }

    void start() {
        publishFileRevocations();
        replica.start();
    }

    @Override
    public void receive(String peer, Envelope envelope) {
        replica.receive(peer, envelope);
        updateAuthenticator();
    }

    private void publishFileRevocations() {
        replica.mergeRecords(ClusterRecords.newBuilder()
                .addAllRevokedTokenHashes(authenticator.getFileRevocations())
                .build());
        environment.loop().schedule(FILE_POLL_INTERVAL_MS, this::publishFileRevocations);
    }

    private void updateAuthenticator() {
        authenticator.setClusterRevocations(replica.getRecords().getRevokedTokenHashesList(), replica.isCurrent());
    }
}
