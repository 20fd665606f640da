package dev.payoutdb.server.gateway;

import com.google.common.collect.Range;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.BatchReport;
import dev.payoutdb.core.proto.ConfigurationQuery;
import dev.payoutdb.core.proto.ConfigurationReport;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.FinalPullList;
import dev.payoutdb.core.proto.Handover;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.PullId;
import dev.payoutdb.core.proto.PullRange;
import dev.payoutdb.core.proto.PullStatus;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.server.protocol.AgreedFields;
import dev.payoutdb.server.protocol.RelayNetwork;
import dev.payoutdb.storage.kv.KeyValueStore;
import io.micrometer.core.instrument.Gauge;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends committed outbox batches to the bank, each at most once, and attests what it did not send.
 *
 * <p>It pulls from every shard's primary while it can send. The primary commits a batch that names the pull and this
 * incarnation, and hands it over. {@link PullTable} then lets it be either written or abandoned, never both, and a
 * primary batches a payout again only after an attestation that it was abandoned. {@link WriteGrants} lets recorders give
 * that attestation after this process has died.
 */
public final class Gateway {
    private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);
    /** Batches that arrive within one tick share a request. */
    private static final long TICK_MS = 5;

    /** The time between two ticks while nothing waits for one. */
    private static final long IDLE_TICK_MS = 25;
    /** How long an orderly stop waits for requests in flight. */
    private static final long DRAIN_TIMEOUT_MS = 5_000;

    /** How long it waits for a primary to commit its reports. It covers a failover, and is below the process's stop timeout. */
    private static final long REPORT_TIMEOUT_MS = 20_000;

    /** Covers the batches that a dead primary can have left open. Its successor asks about older ones by name. */
    private static final int MAX_FENCE_STATUSES = 64;

    private enum Phase {
        RUNNING,
        /** No write can begin. Requests in flight finish, and queries are answered. */
        DRAINING,
        FLUSHING,
        STOPPED
    }

    private final Environment environment;

    private final long incarnation;
    private final List<ShardPuller> pullers = new ArrayList<>();
    private final List<PrimaryPoller> pollers = new ArrayList<>();

    private final RecorderDirectory recorders;
    private final WriteGrants grants;
    private final GatewayHealth health;
    private final ReceiptStore store;
    private final ProviderChannels channels;
    private final List<Runnable> stopCallbacks = new ArrayList<>();
    private Phase phase = Phase.RUNNING;
    private long drainStartedAtMs;
    private Cancellable nextTick = () -> {};
    private long nextTickAtMs;
    private volatile boolean isBankProven;

    /** The highest that any shard has sent. Pulls and receipt pages carry it to the others. */
    private long falseRefusalVersion;

    /** Creates an incarnation with one fixed adapter, for the provider of the topology. */
    public Gateway(Environment environment, BankProvider provider, KeyValueStore rows) {
        this(
                environment,
                createFixedSource(environment.getTopology().getProvider().id(), provider),
                rows);
    }

    /** Creates an incarnation. The caller closes the adapters and {@code rows} after {@link #stop} completes. */
    public Gateway(Environment environment, ProviderSource providers, KeyValueStore rows) {
        this.environment = environment;
        this.incarnation = environment.createRandomId();
        this.health = new GatewayHealth(environment.loop(), environment.processName());
        this.recorders = new RecorderDirectory(environment, incarnation, health);
        this.grants = new WriteGrants(environment, recorders, pullers);
        for (int shard = 0; shard < environment.getTopology().getShardCount(); shard++) {
            pollers.add(new PrimaryPoller(environment, shard, this::isProviderReady));
            pullers.add(new ShardPuller(environment, shard, incarnation, recorders));
        }
        this.store = new ReceiptStore(environment, rows);
        this.channels = new ProviderChannels(
                providers,
                pullers,
                (id, provider) -> new ProviderChannel(
                        environment,
                        id,
                        provider,
                        () -> providers.findBankAccountId(id),
                        store,
                        pullers,
                        grants,
                        health));
    }

    private static ProviderSource createFixedSource(String providerId, BankProvider provider) {
        SequencedMap<String, BankProvider> providers = new LinkedHashMap<>(Map.of(providerId, provider));
        return () -> providers;
    }

    /** Starts to pull. It is called once, on the loop. */
    public void start() {
        LOG.info("Gateway {} starts with incarnation={}", environment.processName(), incarnation);
        registerGauge("queued.payouts", all -> all.sumSenders(BatchSender::getQueuedPayoutCount), channels);
        registerGauge("requests.in.flight", Gateway::countRequestsInFlight, this);
        registerGauge("request.rate.limit", all -> all.getDefault().getLimiter().getRequestsPerSecond(), channels);
        registerGauge("provider.ready", all -> all.getDefault().getProvider().isReady() ? 1 : 0, channels);
        registerGauge(
                "remembered.pulls",
                shards -> shards.stream()
                        .mapToInt(puller -> puller.getTable().getWrittenCount())
                        .sum(),
                pullers);
        environment.conditions().addSource(channels::reportConditions);
        environment.conditions().addSource(health::reportConditions);
        environment.network().setReceiver(this::receiveEnvelope);
        for (ProcessSpec node : environment.getTopology().getProcesses(ProcessKind.NODE)) {
            environment.network().keepConnected(node.name());
        }
        nextTickAtMs = environment.loop().monotonicMillis();
        runTick();
    }

    /**
     * Stops pulling, abandons what is unwritten, waits a bounded time for open requests, pulls and reports, and makes the final
     * list durable. {@code onStopped} then runs on the loop, and the store is not used again.
     */
    public void stop(Runnable onStopped) {
        if (phase == Phase.STOPPED) {
            environment.loop().execute(onStopped);
            return;
        }
        stopCallbacks.add(onStopped);
        if (phase == Phase.RUNNING) {
            phase = Phase.DRAINING;
            drainStartedAtMs = environment.loop().monotonicMillis();
            // The pulls stay open, so that a batch that a primary still commits for one is reported as abandoned.
            pullers.forEach(puller -> puller.getTable().abandonAllUnwritten());
            channels.getOpenChannels().forEach(channel -> channel.getSender().removeUnsendableBatches());
            // The list is already valid, since it can only shrink. A kill during the drain then loses no attestation.
            writeFinalList();
        }
    }

    /** Returns whether the gateway could send to the provider of its topology. Any thread may call it. */
    public boolean isReady() {
        return isBankProven;
    }

    private void runTick() {
        long nowMs = environment.loop().monotonicMillis();
        health.recordTick(nowMs, nextTickAtMs);
        channels.checkTimeouts(nowMs);
        grants.checkTimeouts(nowMs);
        if (phase == Phase.RUNNING) {
            recorders.sendProbesIfDue(nowMs, channels::listRateUsages);
            pullers.forEach(puller -> puller.checkTimeouts(nowMs));
            pollers.forEach(poller -> poller.pollIfDue(nowMs));
            channels.reloadProviders();
            isBankProven = channels.getDefault().getProvider().isReady();
            channels.getOpenChannels().forEach(channel -> channel.pullAndSend(nowMs, falseRefusalVersion));
        } else if (phase == Phase.DRAINING && !isDrained(nowMs - drainStartedAtMs)) {
            pullers.forEach(puller -> puller.probeReportsIfDue(nowMs));
        } else if (phase == Phase.DRAINING) {
            phase = Phase.FLUSHING;
            writeFinalList();
            store.close();
        } else if (phase == Phase.FLUSHING && store.isIdle()) {
            phase = Phase.STOPPED;
            LOG.info("Gateway stopped with {} requests unanswered", countRequestsInFlight());
            stopCallbacks.forEach(Runnable::run);
            return;
        }
        scheduleTick(isIdle(nowMs) ? IDLE_TICK_MS : TICK_MS);
    }

    private boolean isIdle(long nowMs) {
        return phase == Phase.RUNNING
                && pullers.stream().noneMatch(puller -> puller.isPullDue(nowMs + IDLE_TICK_MS - TICK_MS))
                && channels.getOpenChannels().stream().allMatch(ProviderChannel::isIdle);
    }

    private void scheduleTick(long delayMs) {
        nextTickAtMs = environment.loop().monotonicMillis() + delayMs;
        nextTick = environment.loop().schedule(delayMs, this::runTick);
    }

    /** Ends an idle interval at the time at which a busy gateway would have its next tick. */
    private void expediteTick() {
        long remainingMs = nextTickAtMs - environment.loop().monotonicMillis();
        if (remainingMs > TICK_MS && !isIdle(nextTickAtMs - IDLE_TICK_MS)) {
            nextTick.cancel();
            scheduleTick(remainingMs % TICK_MS);
        }
    }

    private boolean isProviderReady(int shard) {
        return channels.getChannel(pullers.get(shard)).getProvider().isReady();
    }

    private boolean isDrained(long elapsedMs) {
        boolean hasOpenWork = countRequestsInFlight() > 0 || pullers.stream().anyMatch(ShardPuller::isAwaitingHandover);
        return (!hasOpenWork || elapsedMs >= DRAIN_TIMEOUT_MS)
                && (pullers.stream().noneMatch(ShardPuller::hasUncommittedReport) || elapsedMs >= REPORT_TIMEOUT_MS);
    }

    private int countRequestsInFlight() {
        return channels.sumSenders(BatchSender::getInFlightRequestCount);
    }

    private void receiveEnvelope(String peer, Envelope envelope) {
        int shard = envelope.getShard();
        if (phase == Phase.FLUSHING || phase == Phase.STOPPED || shard < 0 || shard >= pullers.size()) {
            return;
        }
        ShardPuller puller = pullers.get(shard);
        switch (envelope.getMessageCase()) {
            case HANDOVER -> {
                store.setHistory(shard, envelope.getHistory());
                handleHandover(puller, peer, envelope.getHandover());
            }
            case BATCH_QUERY -> handleBatchQuery(puller, peer, envelope);
            case RECEIPT_READ -> handleReceiptRead(peer, envelope);
            case RECORDER_PROBE_REPLY -> {
                recorders.handleProbeReply(peer, envelope.getRecorderProbeReply());
                envelope.getRecorderProbeReply().getPeerProbesList().forEach(channels::recordPeerProbe);
            }
            case GRANT_REPLY -> grants.handleGrantReply(peer, envelope);
            case RELAY -> RelayNetwork.forwardMessage(environment.network(), peer, envelope.getRelay());
            case CONFIGURATION_QUERY -> handleConfigurationQuery(peer, envelope);
            case NODE_STATUS -> {
                NodeStatus status = envelope.getNodeStatus();
                pollers.get(shard).receiveStatus(peer, status);
                puller.observePrimary(status.getEpoch(), status.getPrimary());
                puller.handleRefusal(envelope.getRequestId());
            }
            default -> LOG.debug("Ignored message={} from peer={}", envelope.getMessageCase(), peer);
        }
        expediteTick();
    }

    private void handleConfigurationQuery(String peer, Envelope request) {
        channels.recordOrderProof(
                request.getShard(),
                request.getConfigurationQuery().getProvider(),
                request.getConfigurationQuery().getIsLogOrderProven());
        channels.setProviderInEffect(
                request.getShard(), request.getConfigurationQuery().getProvider());
        ConfigurationReport.Builder report = AgreedFields.createReport(environment.getTopology(), request.getShard())
                .clearFields()
                .addAllReadyProviders(phase == Phase.RUNNING ? channels.listReadyProviders() : List.of());
        channels.getOpenChannels().forEach(channel -> report.addOpenProviders(channel.getProviderId()));
        ConfigurationQuery query = request.getConfigurationQuery();
        channels.findChannelOf(query.getProvider())
                .filter(_ -> phase == Phase.RUNNING)
                .ifPresent(channel -> {
                    channel.getProof().expectIdentity(request.getShard(), query.getBankIdentity());
                    channel.getProof().findProposal().ifPresent(report::setProposedIdentity);
                    report.setBankAvailability(channel.describeAvailability());
                });
        environment
                .network()
                .send(
                        peer,
                        Protos.createReply(request)
                                .setConfigurationReport(report)
                                .build());
    }

    private void handleHandover(ShardPuller puller, String peer, Handover handover) {
        if (handover.getPull().getGatewayIncarnation() != incarnation) {
            return;
        }
        PullTable table = puller.getTable();
        long sequence = handover.getPull().getSequence();
        Optional<IssuedPull> pull = puller.closePull(peer, handover);
        ProviderChannel channel = channels.getChannel(puller);
        pull.ifPresent(closed -> channel.getScheduler()
                .settlePull(
                        closed, handover.getBodiesCount(), environment.loop().monotonicMillis()));
        if (handover.getBodiesCount() == 0) {
            pull.ifPresent(_ -> table.abandon(sequence));
        } else if (pull.isPresent() && table.acceptHandover(sequence)) {
            channel.getProof().expectIdentity(pull.get().shard(), handover.getBankIdentity());
            channel.getSender()
                    .enqueue(new Batch(
                            pull.get(),
                            handover.getBatchPosition(),
                            handover.getBodiesList(),
                            environment.loop().monotonicMillis(),
                            handover.getIsolated()));
            channel.sendProbeIfDue();
        } else if (!table.isQueued(sequence) && puller.attest(sequence) == PullStatus.State.ABANDONED) {
            // A late handover. The report frees its payouts without waiting for the primary's query.
            puller.reportUnsentBatch(handover.getPull());
        }
        puller.raiseFloor(handover);
    }

    private void handleBatchQuery(ShardPuller puller, String peer, Envelope request) {
        puller.observePrimary(request.getBatchQuery().getEpoch(), peer);
        BatchReport.Builder report = BatchReport.newBuilder();
        List<PullId> pulls = request.getBatchQuery().getPullsList();
        if (request.getBatchQuery().getAllPulls()) {
            Range<Long> range = puller.getTable().getAttestedRange(MAX_FENCE_STATUSES);
            report.setAttestedRange(PullRange.newBuilder()
                    .setGatewayIncarnation(incarnation)
                    .setFloorSequence(range.lowerEndpoint())
                    .setEndSequence(range.upperEndpoint()));
            pulls = puller.getTable().listWritten(range).stream()
                    .map(sequence -> PullId.newBuilder()
                            .setGatewayIncarnation(incarnation)
                            .setSequence(sequence)
                            .build())
                    .toList();
        }
        falseRefusalVersion =
                Math.max(falseRefusalVersion, request.getBatchQuery().getFalseRefusalVersion());
        List<PullStatus> statuses = new ArrayList<>();
        long byteCount = 0;
        for (PullId pull : pulls) {
            PullStatus status = attestPull(request.getShard(), pull);
            byteCount += status.getSerializedSize();
            // Every state is answered. Once the reply is near the message limit, a pull with receipts is reported as
            // still WRITING, which makes the primary ask again.
            boolean deferred = byteCount > Network.MAX_MESSAGE_BYTES / 2 && status.getReceiptsCount() > 0;
            statuses.add(
                    deferred
                            ? status.toBuilder()
                                    .setState(PullStatus.State.WRITING)
                                    .clearReceipts()
                                    .build()
                            : status);
        }
        report.addAllStatuses(statuses);
        if (request.getBatchQuery().getAllPulls() && phase == Phase.RUNNING) {
            // The report may complete a recovery, whose first batch would otherwise go to a gateway of lower rank.
            channels.getChannel(puller).pullAndSend(environment.loop().monotonicMillis(), falseRefusalVersion);
        }
        environment
                .network()
                .send(peer, Protos.createReply(request).setBatchReport(report).build());
    }

    private PullStatus attestPull(int shard, PullId pull) {
        PullStatus.Builder status = PullStatus.newBuilder().setPull(pull);
        if (pull.getGatewayIncarnation() == incarnation) {
            status.setState(pullers.get(shard).attest(pull.getSequence()));
            pullers.get(shard).getTable().findRefusal(pull.getSequence()).ifPresent(status::setRefusal);
            if (status.getState() == PullStatus.State.WRITTEN) {
                store.findReceipts(shard, pull).ifPresent(status::addAllReceipts);
            }
            return status.build();
        }
        Optional<List<Receipt>> receipts = store.findReceipts(shard, pull);
        if (receipts.isPresent()) {
            return status.setState(PullStatus.State.WRITTEN)
                    .addAllReceipts(receipts.get())
                    .build();
        }
        store.findFinalList(pull.getGatewayIncarnation())
                .filter(list -> shard < list.getShardsCount())
                .map(list -> list.getShards(shard))
                .ifPresent(list -> {
                    status.setState(PullTable.attestFromFinalList(list, pull.getSequence()));
                    Optional.ofNullable(list.getRefusalsMap().get(pull.getSequence()))
                            .ifPresent(status::setRefusal);
                });
        return status.build();
    }

    private void handleReceiptRead(String peer, Envelope request) {
        ReceiptRead read = request.getReceiptRead();
        long nowMs = environment.loop().monotonicMillis();
        Optional<ProviderChannel> channel = channels.findChannel(read.getProvidersList());
        if (read.hasBankIdentity()) {
            channel.ifPresent(bank -> bank.getProof().expectIdentity(request.getShard(), read.getBankIdentity()));
        }
        Consumer<ReceiptPage> sendPage = page -> {
            ReceiptPage.Builder reply = page.toBuilder()
                    .setFalseRefusalVersion(falseRefusalVersion)
                    .setKnownEpoch(pullers.get(request.getShard()).getEpoch());
            channel.ifPresent(
                    bank -> bank.getProvider().findReceiptLagBoundMs().ifPresent(reply::setReceiptLagBoundMs));
            environment
                    .network()
                    .send(
                            peer,
                            Protos.createReply(request).setReceiptPage(reply).build());
        };
        Runnable sendFailure = () -> sendPage.accept(ReceiptLookupQueue.FAILED_PAGE);
        switch (read.getSourceCase()) {
            case STORED_AFTER_POSITION -> store.readRange(request.getShard(), request.getHistory(), read, sendPage);
            case LOOKUP ->
                channel.ifPresentOrElse(bank -> bank.getLookups().enqueue(read, nowMs, sendPage), sendFailure);
            case SCAN ->
                channel.ifPresentOrElse(
                        bank -> bank.getScanner().enqueue(request.getShard(), read, nowMs, sendPage), sendFailure);
            case SOURCE_NOT_SET -> sendFailure.run();
        }
    }

    private void writeFinalList() {
        FinalPullList.Builder list = FinalPullList.newBuilder();
        pullers.forEach(puller -> list.addShards(puller.getTable().createFinalList()));
        store.putFinalList(incarnation, list.build());
    }

    private <T> void registerGauge(String name, ToDoubleFunction<T> getValue, T source) {
        Gauge.builder("payoutdb.gateway." + name, source, getValue).register(environment.metrics());
    }
}
