package dev.payoutdb.server.coordinator.zookeeper;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.payoutdb.storage.disk.Directories;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import javax.security.sasl.SaslException;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.MultipleAddresses;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthServer;

/** ZooKeeper's quorum peer, which here reports its start, makes its files durable and dials only the configured addresses. */
final class EnsemblePeer extends QuorumPeer {
    private static final Pattern DAMAGE_MESSAGE = Pattern.compile(
            "CRC c|magic number|Unreasonable length|No valid snapshot|Not able to find valid snapshots|No snapshot found"
                    + "|Failed to process transaction|Unsupported Txn|is older than the last zxid|is less than the current epoch|^Found .* in .*Epoch");

    private final CompletableFuture<EnsemblePeer> started;
    private long stateChangedAtNanos;

    EnsemblePeer(CompletableFuture<EnsemblePeer> started) throws SaslException {
        this.started = started;
    }

    @Override
    public synchronized void start() {
        try {
            super.start();
        } catch (RuntimeException e) {
            if (!isDamage(e)) {
                throw e;
            }
            closeDatabase();
            throw new DamagedDatabaseException(e);
        }
        started.complete(this);
    }

    /** ZooKeeper reports invalid content only in its messages. Other failures, such as a full disk, must discard nothing. */
    private static boolean isDamage(RuntimeException error) {
        return Throwables.getCausalChain(error).stream()
                .anyMatch(cause -> cause instanceof EOFException
                        || DAMAGE_MESSAGE
                                .matcher(String.valueOf(cause.getMessage()))
                                .find());
    }

    private void closeDatabase() {
        try {
            getZkDb().close();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot close ZooKeeper's database", e);
        }
    }

    /** Resolves the other members' hosts anew, for later connections. A host that does not resolve keeps its last address. */
    void updateAddresses(List<EnsembleConfig.Member> members) {
        for (int index = 0; index < members.size(); index++) {
            EnsembleConfig.Member member = members.get(index);
            QuorumServer server = requireNonNull(getView().get(EnsembleProperties.toServerId(index)));
            InetSocketAddress quorumAddress = new InetSocketAddress(member.host(), member.quorumPort());
            if (server.id != getMyId() && !quorumAddress.isUnresolved()) {
                server.addr = new MultipleAddresses(quorumAddress);
                server.electionAddr =
                        new MultipleAddresses(new InetSocketAddress(quorumAddress.getAddress(), member.electionPort()));
            }
        }
    }

    @Override
    public void setTxnFactory(FileTxnSnapLog factory) {
        try {
            super.setTxnFactory(new DurableTxnSnapLog(
                    factory.getDataLogDir().getParentFile(),
                    factory.getSnapDir().getParentFile()));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot open ZooKeeper's snapshotDirectory=" + factory.getSnapDir(), e);
        }
    }

    /** ZooKeeper renames the epoch files into place, and does not fsync their directory. */
    @Override
    public void setAcceptedEpoch(long epoch) throws IOException {
        super.setAcceptedEpoch(epoch);
        Directories.syncDirectory(getTxnFactory().getSnapDir().toPath());
    }

    @Override
    public void setCurrentEpoch(long epoch) throws IOException {
        super.setCurrentEpoch(epoch);
        Directories.syncDirectory(getTxnFactory().getSnapDir().toPath());
    }

    @Override
    public synchronized void setPeerState(ServerState newState) {
        stateChangedAtNanos = System.nanoTime();
        super.setPeerState(newState);
    }

    /** A winner whose disk stalls must not answer votes as the leader, or its followers return after each {@code initLimit}. */
    @Override
    public synchronized ServerState getPeerState() {
        ServerState state = super.getPeerState();
        long limitNanos = TimeUnit.MILLISECONDS.toNanos((long) getTickTime() * getInitLimit() / 2);
        boolean isStalled =
                state == ServerState.LEADING && System.nanoTime() - stateChangedAtNanos > limitNanos && !isServing();
        return isStalled ? ServerState.LOOKING : state;
    }

    /** Returns whether this member leads a quorum, or has synced with a leader that does. */
    boolean isServing() {
        ZooKeeperServer server = getActiveServer();
        return server != null && server.isRunning();
    }

    /**
     * ZooKeeper answers a connection from a lower server ID by dialing the address that the other side binds. Behind a
     * proxy or address translation, that is the wrong one. The authenticators are for SASL, which mutual TLS replaces.
     */
    @Override
    public QuorumCnxManager createCnxnManager() {
        return new QuorumCnxManager(
                this,
                getMyId(),
                getView(),
                new NullQuorumAuthServer(),
                new NullQuorumAuthLearner(),
                EnsembleProperties.ELECTION_SOCKET_TIMEOUT_MS,
                /* listenOnAllIPs= */ false,
                quorumCnxnThreadsSize,
                /* quorumSaslAuthEnabled= */ false) {
            @Override
            public boolean initiateConnectionAsync(MultipleAddresses announcedAddress, Long serverId) {
                QuorumServer server = getView().get(serverId);
                return server != null && super.initiateConnectionAsync(server.electionAddr, serverId);
            }
        };
    }
}
