package dev.payoutdb.server.coordinator.zookeeper;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.CoordinatorReply;
import dev.payoutdb.core.proto.DeclareSite;
import dev.payoutdb.core.proto.ShardRecord;
import dev.payoutdb.server.coordinator.CoordinationStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.X509KeyManager;
import javax.net.ssl.X509TrustManager;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.common.X509Util;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link CoordinationStore} on an embedded member of a three-member ZooKeeper ensemble. Each operation blocks its own
 * virtual thread, and starts again from its first read after a connection loss.
 */
public final class ZooKeeperStore implements CoordinationStore, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ZooKeeperStore.class);

    private static final String SHARD_PREFIX = "shard-";
    private static final String ENSEMBLE_ID_NAME = "ensemble-id";
    private static final String SITE_PREFIX = "site-";
    /** Long enough to span an election. Senders repeat what is dropped. */
    private static final long OPERATION_TIMEOUT_MS = 2_000;

    private static final int MAX_PENDING_OPERATIONS = 4_096;
    private static final long RETRY_DELAY_MS = 5;
    private static final long FAILED_CONNECT_DELAY_MS = 100;
    private static final long QUORUM_POLL_INTERVAL_MS = 10;
    private static final long LEADER_CHECK_INTERVAL_MS = 250;

    @FunctionalInterface
    private interface Operation<T> {
        T run(LocalSessions sessions) throws KeeperException, InterruptedException;
    }

    private volatile EnsembleConfig config;
    private volatile EnsembleMember member;
    private volatile ContactProof contactProof;
    private final Semaphore operationPermits = new Semaphore(MAX_PENDING_OPERATIONS);
    private final ElectionGracePeriod gracePeriod = new ElectionGracePeriod(System.nanoTime());
    private List<Thread> backgroundThreads = List.of();
    private volatile @Nullable LocalSessions sessions;
    private volatile boolean closed;

    private ZooKeeperStore(EnsembleConfig config) {
        this.config = config;
        this.member = EnsembleMember.start(config);
        this.contactProof = new ContactProof(config.memberIndex());
    }

    private synchronized void startThreads() {
        backgroundThreads = List.of(
                Thread.ofPlatform().name("coordinator-sessions").daemon().start(this::maintainSessions),
                Thread.ofPlatform().name("coordinator-contact").daemon().start(this::maintainContact));
    }

    /**
     * Makes the new {@code dataDirectory} a founding member of a new, empty ensemble. No member of an earlier ensemble
     * may run with it. A member that replaces a lost one is not formatted: it starts empty and syncs before it votes.
     */
    public static void format(Path dataDirectory) {
        EnsembleMember.formatDirectory(dataDirectory);
    }

    /**
     * Starts the member, without waiting for a quorum. ZooKeeper takes its TLS files from system properties, so members
     * that share a JVM must share an authority.
     */
    public static ZooKeeperStore start(EnsembleConfig config) {
        ZooKeeperStore store = new ZooKeeperStore(config);
        store.startThreads();
        return store;
    }

    /** Returns whether this member is part of a quorum and takes requests. */
    public boolean isConnected() {
        return findSessions() != null;
    }

    /** Returns whether this member is part of a quorum, or has just left one, as at every change of the leader. */
    public boolean isConnectedOrElecting() {
        return isConnected() || gracePeriod.isActive(System.nanoTime());
    }

    /** Applies the other members' present addresses, in the order of {@link EnsembleConfig#members}. It blocks to resolve them. */
    public void updateAddresses(List<EnsembleConfig.Member> members) {
        member.getPeer().updateAddresses(members);
    }

    EnsemblePeer getPeer() {
        return member.getPeer();
    }

    public boolean isLeader() {
        return member.getPeer().leader != null && member.getPeer().isServing();
    }

    @Override
    public boolean isContinuous() {
        return contactProof.isProven();
    }

    /** Returns the ensemble's ID, which the first caller chooses, or nothing without a quorum. It blocks. */
    public Optional<Long> readOrCreateEnsembleId() throws InterruptedException {
        ByteString proposal = ByteString.copyFrom(Longs.toByteArray(new SecureRandom().nextLong(1, Long.MAX_VALUE)));
        return runOperation(current -> {
            while (true) {
                LocalSessions.VersionedValue value = current.readValue(ENSEMBLE_ID_NAME);
                if (!value.content().isEmpty()) {
                    return Longs.fromByteArray(value.content().toByteArray());
                }
                if (current.compareAndSet(ENSEMBLE_ID_NAME, value.version(), proposal)) {
                    return Longs.fromByteArray(proposal.toByteArray());
                }
            }
        });
    }

    @Override
    public void takeEpoch(int shard, ShardRecord record, Consumer<ShardRecord> onResult) {
        String name = SHARD_PREFIX + shard;
        submitOperation(onResult, current -> {
            // The local read may be stale. Then either the write fails, or the read already shows a sufficient epoch.
            // That is also how a retry finds its own write, whose reply was lost.
            while (true) {
                LocalSessions.VersionedValue value = current.readValue(name);
                ShardRecord stored = Protos.parse(ShardRecord.parser(), value.content());
                if (!CoordinationStore.supersedes(record, stored)) {
                    return stored;
                }
                if (current.compareAndSet(name, value.version(), record.toByteString())) {
                    return record;
                }
            }
        });
    }

    @Override
    public void declareSite(DeclareSite declaration, Runnable onStored) {
        String name = SITE_PREFIX
                + HexFormat.of().formatHex(declaration.getSiteBytes().toByteArray());
        submitOperation(_ -> onStored.run(), current -> {
            while (true) {
                LocalSessions.VersionedValue value = current.readValue(name);
                long storedVersion =
                        Protos.parse(DeclareSite.parser(), value.content()).getVersion();
                if (!CoordinationStore.supersedes(declaration, storedVersion)
                        || current.compareAndSet(name, value.version(), declaration.toByteString())) {
                    return declaration;
                }
            }
        });
    }

    @Override
    public void readCluster(boolean throughQuorumWrite, Consumer<CoordinatorReply> onResult) {
        submitOperation(onResult, current -> {
            if (throughQuorumWrite) {
                current.writeBarrier();
            }
            List<String> names = current.listNames();
            Map<String, ByteString> values = current.readValues(
                    names.stream().filter(name -> name.startsWith(SHARD_PREFIX)).toList());
            for (String name : names) {
                // Each site's history fits into ZooKeeper's largest reply, but not all of them together.
                if (name.startsWith(SITE_PREFIX)) {
                    values.put(name, current.readValue(name).content());
                }
            }
            return decodeCluster(values);
        });
    }

    @Override
    public synchronized void close() {
        if (closed) {
            return;
        }
        closed = true;
        stopMember();
    }

    /** Checks that the key store has a key, and a certificate that the trust store accepts. The files are copied one by one. */
    public static void checkTlsFiles(Path keyStoreFile, Path trustStoreFile) throws GeneralSecurityException {
        try {
            X509KeyManager keys = X509Util.createKeyManager(keyStoreFile.toString(), "", "PEM");
            X509TrustManager authorities = X509Util.createTrustManager(
                    trustStoreFile.toString(), "", "PEM", false, false, false, false, false, false);
            String alias = keys.chooseServerAlias("EC", null, null);
            if (alias == null) {
                throw new GeneralSecurityException(keyStoreFile + " has no key");
            }
            authorities.checkClientTrusted(keys.getCertificateChain(alias), "EC");
        } catch (X509Exception | RuntimeException e) {
            throw new GeneralSecurityException(
                    "Cannot read %s or %s: %s".formatted(keyStoreFile, trustStoreFile, e), e);
        }
    }

    /** Restarts the member, which closes its connections, and reads the TLS files of {@code newConfig}. It blocks. */
    public synchronized void restartMember(EnsembleConfig newConfig) {
        if (closed) {
            return;
        }
        stopMember();
        config = newConfig;
        // The member reads its database from the disk again.
        contactProof = new ContactProof(newConfig.memberIndex());
        member = EnsembleMember.start(newConfig);
        startThreads();
    }

    private void stopMember() {
        backgroundThreads.forEach(Thread::interrupt);
        backgroundThreads.forEach(Uninterruptibles::joinUninterruptibly);
        member.close();
    }

    private static CoordinatorReply decodeCluster(Map<String, ByteString> values) {
        CoordinatorReply.Builder reply = CoordinatorReply.newBuilder();
        values.forEach((name, content) -> {
            if (name.startsWith(SHARD_PREFIX)) {
                int shard = Integer.parseInt(name.substring(SHARD_PREFIX.length()));
                reply.putShards(shard, Protos.parse(ShardRecord.parser(), content));
            } else {
                DeclareSite declaration = Protos.parse(DeclareSite.parser(), content);
                reply.putSiteRecords(declaration.getSite(), declaration);
            }
        });
        return reply.build();
    }

    private <T> void submitOperation(Consumer<T> onResult, Operation<T> operation) {
        if (!operationPermits.tryAcquire()) {
            return;
        }
        Thread.startVirtualThread(() -> {
            try {
                runOperation(operation).filter(_ -> !closed).ifPresent(onResult);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            } finally {
                operationPermits.release();
            }
        });
    }

    /** Returns the result, or nothing if no attempt that began before the timeout succeeded. */
    private <T> Optional<T> runOperation(Operation<T> operation) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(OPERATION_TIMEOUT_MS);
        while (!closed && System.nanoTime() - deadlineNanos < 0) {
            LocalSessions current = findSessions();
            if (current != null) {
                try {
                    return Optional.of(operation.run(current));
                } catch (KeeperException e) {
                    LOG.debug("A ZooKeeper operation failed with code={}", e.code());
                }
            }
            Thread.sleep(RETRY_DELAY_MS);
        }
        return Optional.empty();
    }

    private @Nullable LocalSessions findSessions() {
        LocalSessions current = sessions;
        return current == null || current.isBroken() ? null : current;
    }

    /** Opens new sessions as soon as the member serves, so that no request waits for a handshake. */
    private void maintainSessions() {
        LeaderPreference leaderPreference = new LeaderPreference(member.getPeer(), System.nanoTime());
        try {
            while (!closed) {
                checkState(member.getPeer().isAlive(), "The ZooKeeper server has stopped");
                if (member.getPeer().isServing()) {
                    useNewSessions(leaderPreference);
                }
                Thread.sleep(QUORUM_POLL_INTERVAL_MS);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot create a ZooKeeper client", e);
        }
    }

    /** Returns when the sessions have broken. */
    private void useNewSessions(LeaderPreference leaderPreference) throws IOException, InterruptedException {
        LocalSessions current = new LocalSessions(config);
        try {
            if (current.awaitConnection()) {
                sessions = current;
                LOG.info("ZooKeeper memberIndex={} is in a quorum, leader={}", config.memberIndex(), isLeader());
                while (!current.waitUntilBroken(LEADER_CHECK_INTERVAL_MS)) {
                    gracePeriod.recordConnection(System.nanoTime());
                    checkOpenLog();
                    leaderPreference.stepDownIfDue(System.nanoTime(), () -> readCluster(true, _ -> {}));
                }
                gracePeriod.recordDisconnection(System.nanoTime());
                LOG.info("ZooKeeper memberIndex={} has left its quorum", config.memberIndex());
            } else {
                Thread.sleep(FAILED_CONNECT_DELAY_MS);
            }
        } finally {
            current.closeInBackground();
        }
    }

    /** Stops the process, whose next start catches up as with a rolled-back disk. */
    private void checkOpenLog() {
        ((DurableTxnSnapLog) member.getPeer().getTxnFactory()).findDeletedLog().ifPresent(file -> {
            throw new IllegalStateException(
                    "The transaction log file=%s was deleted while the process ran".formatted(file));
        });
    }

    private void maintainContact() {
        try {
            while (!closed) {
                runOperation(current -> {
                    contactProof.maintainContact(current);
                    return contactProof;
                });
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }
}
