package dev.payoutdb.server.process;

import dev.payoutdb.core.proto.ClusterRecords;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.server.protocol.RecordReplica;
import dev.payoutdb.server.security.Authenticator;
import java.util.List;
import java.util.Set;

/** Publishes the revocations of a router's credential file, and makes the router refuse and store those of every other. */
final class RevocationSync implements Network.Receiver {
    private static final long FILE_POLL_INTERVAL_MS = 250;

    private final Environment environment;
    private final Authenticator authenticator;
    private final RecordReplica replica;
    private List<String> lastStoredHashes = List.of();
    private boolean storing;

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
        storeClusterRevocations();
        environment.loop().schedule(FILE_POLL_INTERVAL_MS, this::publishFileRevocations);
    }

    /** Tries once for each change of the list, because the file may be read-only. */
    private void storeClusterRevocations() {
        List<String> hashes = replica.getRecords().getRevokedTokenHashesList();
        if (!storing
                && !hashes.equals(lastStoredHashes)
                && !Set.copyOf(authenticator.getFileRevocations()).containsAll(hashes)) {
            storing = true;
            lastStoredHashes = hashes;
            environment.loop().executeBlocking(() -> authenticator.storeRevocations(hashes), () -> storing = false);
        }
    }

    private void updateAuthenticator() {
        authenticator.setClusterRevocations(replica.getRecords().getRevokedTokenHashesList(), replica.isCurrent());
    }
}
