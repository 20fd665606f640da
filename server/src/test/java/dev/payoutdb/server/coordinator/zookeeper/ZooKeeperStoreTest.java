package dev.payoutdb.server.coordinator.zookeeper;

import static dev.payoutdb.server.coordinator.zookeeper.TestEnsemble.CENTRAL;
import static dev.payoutdb.server.coordinator.zookeeper.TestEnsemble.EAST;
import static dev.payoutdb.server.coordinator.zookeeper.TestEnsemble.TIMEOUT;
import static dev.payoutdb.server.coordinator.zookeeper.TestEnsemble.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import dev.payoutdb.core.proto.CoordinatorReply;
import dev.payoutdb.core.proto.DeclareSite;
import dev.payoutdb.core.proto.EpochGrant;
import dev.payoutdb.core.proto.ShardRecord;
import dev.payoutdb.server.security.TestAuthority;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.InetAddress;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import org.apache.zookeeper.common.X509Util;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.QuorumPeer.ServerState;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

class ZooKeeperStoreTest {
    private static final Logger DATA_TREE_LOGGER = (Logger) LoggerFactory.getLogger(DataTree.class);

    private final ListAppender<ILoggingEvent> dataTreeLog = new ListAppender<>();

    @TempDir
    Path directory;

    private TestEnsemble ensemble;

    @BeforeEach
    void formatEnsemble() throws Exception {
        dataTreeLog.start();
        DATA_TREE_LOGGER.addAppender(dataTreeLog);
        ensemble = new TestEnsemble(directory);
    }

    @AfterEach
    void closeEnsemble() throws IOException {
        ensemble.close();
        DATA_TREE_LOGGER.detachAppender(dataTreeLog);
        // Each member compares a digest of its data with the leader's after every transaction, and only logs a
        // mismatch.
        assertThat(dataTreeLog.list)
                .extracting(ILoggingEvent::getFormattedMessage)
                .noneMatch(message -> message.contains("digest mismatch"));
    }

    @Test
    void grantsEachEpochOnceWhileMembersAreCutOff() throws Exception {
        ensemble.startMembers(EAST, WEST, CENTRAL);
        ensemble.waitUntilConnected(EAST, WEST, CENTRAL);
        record Outcome(int shard, ShardRecord requested, ShardRecord stored) {}
        Collection<Outcome> outcomes = new ConcurrentLinkedQueue<>();
        for (int epoch = 1; epoch <= 120; epoch++) {
            ensemble.isolateMember(epoch % 40 < 15 ? -1 : (CENTRAL + epoch / 40) % 3);
            for (int i = 0; i < 12; i++) {
                int shard = i / 3;
                ShardRecord record = createRecord(epoch, i % 3 + 1);
                ensemble.getStore(i % 3)
                        .takeEpoch(shard, record, stored -> outcomes.add(new Outcome(shard, record, stored)));
            }
            Thread.sleep(80);
        }
        ensemble.waitUntilConnected(EAST, WEST, CENTRAL);
        List<Outcome> completed = List.copyOf(outcomes);
        CoordinatorReply cluster = readCluster(WEST);

        assertThat(completed).hasSizeGreaterThan(300);
        Map<String, ShardRecord> winners = new HashMap<>();
        for (Outcome outcome : completed) {
            long storedEpoch = outcome.stored().getGrant().getEpoch();
            assertThat(storedEpoch)
                    .isBetween(
                            outcome.requested().getGrant().getEpoch(),
                            cluster.getShardsOrThrow(outcome.shard()).getGrant().getEpoch());
            assertThat(winners.computeIfAbsent(outcome.shard() + "/" + storedEpoch, _ -> outcome.stored()))
                    .isEqualTo(outcome.stored());
        }
    }

    @Test
    void survivesSilentLossOfLeaderWhichThenDoesNotReply() throws Exception {
        // Central starts last, so it leads only because the first leader steps down.
        ensemble.startMembers(EAST, WEST);
        ensemble.waitUntilConnected(EAST, WEST);
        ensemble.startMembers(CENTRAL);
        ensemble.waitUntilCentralLeads();
        takeEpochs(WEST, 1);

        ensemble.isolateMember(CENTRAL);
        CompletableFuture<Object> minorityReply = new CompletableFuture<>();
        ensemble.getStore(CENTRAL).takeEpoch(0, createRecord(9, 9), minorityReply::complete);
        ensemble.getStore(CENTRAL).readCluster(true, minorityReply::complete);
        assertThat(takeEpochs(WEST, 2)).isLessThan(Duration.ofSeconds(5));
        assertThatThrownBy(() -> minorityReply.get(2, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
        assertThat(ensemble.getStore(CENTRAL).isConnected()).isFalse();

        ensemble.isolateMember(-1);
        assertThat(readCluster(CENTRAL).getShardsMap().values()).hasSize(40).containsOnly(createRecord(2, 1));
    }

    @Test
    void electsAnotherLeaderWhenTheWinnersDiskStalls() throws Exception {
        ensemble.startMembers(EAST, WEST, CENTRAL);
        ensemble.waitUntilCentralLeads();
        EnsemblePeer central = ensemble.getStore(CENTRAL).getPeer();
        // Opening a FIFO for writing blocks until it has a reader.
        File epochFile = new File(central.getTxnFactory().getSnapDir(), "acceptedEpoch.tmp");
        assertThat(new ProcessBuilder("mkfifo", epochFile.getPath()).start().waitFor())
                .isZero();
        try {
            await().atMost(TestEnsemble.TIMEOUT)
                    .until(() -> central.leader.getForwardingFollowers().size() == 2);
            long initialEpoch = central.getCurrentEpoch();
            central.setPeerState(ServerState.LOOKING);
            central.leader.getForwardingFollowers().forEach(LearnerHandler::shutdown);

            await().atMost(TestEnsemble.TIMEOUT)
                    .until(() -> ensemble.getStore(WEST).getPeer().getCurrentEpoch() > initialEpoch);

            assertThat(central.getPeerState()).isNotEqualTo(ServerState.LEADING);
            takeEpochs(WEST, 1);
        } finally {
            try (RandomAccessFile _ = new RandomAccessFile(epochFile, "rw")) {
                Files.deleteIfExists(epochFile.toPath());
            }
        }
    }

    @Test
    void commitsInTheInterimEpochSoThatTheLastMemberTiesWithTheLeader() throws Exception {
        ensemble.startMembers(EAST, WEST, CENTRAL);
        ensemble.waitUntilCentralLeads();
        waitUntilContinuous(EAST, WEST, CENTRAL);
        takeEpochs(WEST, 1);
        EnsemblePeer central = ensemble.getStore(CENTRAL).getPeer();
        long initialEpoch = central.getCurrentEpoch();
        ensemble.isolateMember(CENTRAL);
        await().atMost(TestEnsemble.TIMEOUT)
                .until(() -> ensemble.getStore(WEST).isLeader()
                        || ensemble.getStore(EAST).isLeader());

        ensemble.isolateMember(-1);

        await().atMost(TestEnsemble.TIMEOUT)
                .until(
                        central::getLastLoggedZxid,
                        zxid -> ZxidUtils.getEpochFromZxid(zxid) > initialEpoch
                                && ZxidUtils.getCounterFromZxid(zxid) > 0);
        ensemble.waitUntilCentralLeads();
    }

    @Test
    void keepsStateAcrossRestartAndIsContinuousOnlyAfterContactWithBothOthers() throws Exception {
        ensemble.startMembers(EAST, WEST, CENTRAL);
        waitUntilContinuous(EAST, WEST, CENTRAL);
        takeEpochs(EAST, 3);
        DeclareSite lostSite = DeclareSite.newBuilder()
                .setSite("a/b")
                .setLost(true)
                .setVersion(1)
                .build();
        declareSite(EAST, lostSite);
        ensemble.getStore(WEST).close();
        assertThat(ensemble.getStore(EAST).isContinuous()).isTrue();
        ensemble.getStore(EAST).close();
        ensemble.getStore(CENTRAL).close();

        ensemble.startMembers(EAST, CENTRAL);
        assertThat(readCluster(CENTRAL).getSiteRecordsMap().values()).containsExactly(lostSite);
        assertThat(callStore((Consumer<ShardRecord> onResult) ->
                        ensemble.getStore(CENTRAL).takeEpoch(5, createRecord(3, 2), onResult)))
                .isEqualTo(createRecord(3, 1));
        Thread.sleep(1_500);
        assertThat(ensemble.getStore(EAST).isContinuous()).isFalse();
        assertThat(ensemble.getStore(CENTRAL).isContinuous()).isFalse();

        ensemble.startMembers(WEST);
        waitUntilContinuous(EAST, WEST, CENTRAL);
        DeclareSite withdrawal =
                lostSite.toBuilder().setLost(false).setVersion(2).build();
        declareSite(WEST, withdrawal);
        assertThat(readCluster(EAST).getSiteRecordsMap().values()).containsExactly(withdrawal);

        declareSite(EAST, withdrawal.toBuilder().setLost(true).build());
        assertThat(readCluster(CENTRAL).getSiteRecordsMap())
                .containsOnlyKeys("a/b")
                .containsValue(withdrawal);
    }

    @Test
    void wipedMemberFormsNoQuorumWithStaleMember() throws Exception {
        ensemble.startMembers(EAST, WEST, CENTRAL);
        ensemble.waitUntilConnected(EAST, WEST, CENTRAL);
        takeEpochs(EAST, 1);
        ensemble.getStore(EAST).close();
        takeEpochs(WEST, 2);
        ensemble.getStore(WEST).close();
        ensemble.stopAndWipeMember(CENTRAL);

        // Only west has epoch 2, so a quorum of these two would lose it.
        ensemble.startMembers(EAST, CENTRAL);
        await().during(Duration.ofSeconds(4))
                .atMost(Duration.ofSeconds(6))
                .until(() -> !ensemble.getStore(EAST).isConnected());

        ensemble.startMembers(WEST);
        assertThat(readCluster(CENTRAL).getShardsMap().values()).hasSize(40).containsOnly(createRecord(2, 1));
        ensemble.getStore(WEST).close();
        takeEpochs(CENTRAL, 3);
        assertThatThrownBy(() -> ZooKeeperStore.format(ensemble.getConfig(WEST).dataDirectory()))
                .hasMessageContaining("already holds");
    }

    @Test
    void everyPortRequiresCoordinatorCertificate() throws Exception {
        ensemble.startMembers(EAST, WEST, CENTRAL);
        ensemble.waitUntilCentralLeads();
        TestAuthority.writeStores(directory.resolve("other"));
        EnsembleConfig config = ensemble.getConfig(CENTRAL);
        EnsembleConfig.Member address = config.members().get(CENTRAL);
        for (int port : List.of(config.clientPort(), address.quorumPort(), address.electionPort())) {
            assertThat(isAccepted(port, loadKeys(directory)))
                    .as("port=%d", port)
                    .isTrue();
            assertThat(isAccepted(port, new KeyManager[0])).as("port=%d", port).isFalse();
            assertThat(isAccepted(port, loadKeys(directory.resolve("other"))))
                    .as("port=%d", port)
                    .isFalse();
        }
    }

    private static KeyManager[] loadKeys(Path storeDirectory) throws Exception {
        return new KeyManager[] {
            X509Util.createKeyManager(storeDirectory.resolve("key-store.pem").toString(), "", "PEM")
        };
    }

    /** In TLS 1.3 a client learns of a refusal at its first read. An accepted client reads nothing. */
    private boolean isAccepted(int port, KeyManager[] keys) throws Exception {
        TrustManager trustManager = X509Util.createTrustManager(
                directory.resolve("trust-store.pem").toString(), "", "PEM", false, false, false, false, false, false);
        SSLContext context = SSLContext.getInstance("TLSv1.3");
        context.init(keys, new TrustManager[] {trustManager}, null);
        try (SSLSocket socket =
                (SSLSocket) context.getSocketFactory().createSocket(InetAddress.getLoopbackAddress(), port)) {
            socket.startHandshake();
            socket.setSoTimeout(1_000);
            return socket.getInputStream().read() >= 0;
        } catch (SocketTimeoutException _) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private void waitUntilContinuous(int... members) {
        await().atMost(TIMEOUT)
                .until(() -> IntStream.of(members)
                        .allMatch(member -> ensemble.getStore(member).isContinuous()));
    }

    /** Takes {@code epoch} for 40 shards in parallel, and returns how long that took. */
    private Duration takeEpochs(int member, long epoch) {
        long startNanos = System.nanoTime();
        ShardRecord record = createRecord(epoch, 1);
        List<CompletableFuture<ShardRecord>> results = IntStream.range(0, 40)
                .mapToObj(shard -> CompletableFuture.supplyAsync(
                        () -> callStore((Consumer<ShardRecord> onResult) ->
                                ensemble.getStore(member).takeEpoch(shard, record, onResult)),
                        Thread::startVirtualThread))
                .toList();
        assertThat(results.stream().map(CompletableFuture::join).toList()).containsOnly(record);
        return Duration.ofNanos(System.nanoTime() - startNanos);
    }

    private void declareSite(int member, DeclareSite declaration) {
        callStore(onResult -> ensemble.getStore(member).declareSite(declaration, () -> onResult.accept(true)));
    }

    private CoordinatorReply readCluster(int member) {
        return callStore(onResult -> ensemble.getStore(member).readCluster(true, onResult));
    }

    /** Repeats {@code call} until it has a result, as the sender of a request does. */
    private static <T> T callStore(Consumer<Consumer<T>> call) {
        CompletableFuture<T> result = new CompletableFuture<>();
        for (long attempt = 0; attempt < TIMEOUT.toSeconds(); attempt++) {
            call.accept(result::complete);
            T value = result.copy().completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
            if (value != null) {
                return value;
            }
        }
        throw new AssertionError("No result within timeout=" + TIMEOUT);
    }

    private static ShardRecord createRecord(long epoch, long candidacyId) {
        return ShardRecord.newBuilder()
                .setGrant(EpochGrant.newBuilder().setEpoch(epoch).setCandidacyId(candidacyId))
                .build();
    }
}
