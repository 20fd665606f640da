package dev.payoutdb.server.coordinator;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ClusterRecords;
import dev.payoutdb.core.proto.CoordinatorReply;
import dev.payoutdb.core.proto.CoordinatorRequest;
import dev.payoutdb.core.proto.DeclareSite;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.ReadCluster;
import dev.payoutdb.core.proto.SealTarget;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.ShardRecord;
import dev.payoutdb.core.proto.TakeEpoch;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.health.ConditionCodes;
import dev.payoutdb.server.protocol.RecordReplica;
import dev.payoutdb.server.protocol.ValueAge;
import io.micrometer.core.instrument.Gauge;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers {@link CoordinatorRequest}s from a {@link CoordinationStore}. It keeps no request: a sender repeats a request
 * until some coordinator replies.
 */
public final class Coordinator {
    private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);

    private static final long SITE_POLL_INTERVAL_MS = 500;

    /** How long the site records are withheld for a declaration's confirmation, which takes one exchange if both holders run. */
    private static final long CONFIRMATION_TIMEOUT_MS = 3_000;

    private final Environment environment;
    private final CoordinationStore store;
    private final ReadBatcher localReads;
    private final ReadBatcher quorumReads;
    private volatile List<DeclareSite> lostSites = List.of();

    private final RecordReplica records;
    private final ValueAge<List<String>> unconfirmedSitesAge;
    private final FinalPromiseTable finalPromises = new FinalPromiseTable();

    /** {@code recordWriter} makes a change of {@code storedRecords} durable before it returns. */
    public Coordinator(
            Environment environment,
            CoordinationStore store,
            ClusterRecords storedRecords,
            Consumer<ClusterRecords> recordWriter) {
        records = new RecordReplica(environment, true, storedRecords, recordWriter);
        unconfirmedSitesAge = new ValueAge<>(environment.loop());
        this.environment = environment;
        this.store = store;
        localReads = new ReadBatcher(environment.loop(), store, false);
        quorumReads = new ReadBatcher(environment.loop(), store, true);
    }

    /** Starts to receive requests. It is called on the event loop. */
    public void start() {
        environment.network().setReceiver(this::receiveEnvelope);
        records.start();
        environment
                .getTopology()
                .getProcesses(ProcessKind.WITNESS)
                .forEach(witness -> environment.network().keepConnected(witness.name()));
        environment.conditions().addSource(this::reportLostSites);
        pollSites();
        Gauge.builder("payoutdb.coordinator.lost.sites", () -> lostSites.size()).register(environment.metrics());
    }

    private void reportLostSites(Conditions.Sink sink) {
        for (DeclareSite declaration : lostSites) {
            String site = declaration.getSite();
            if (!records.getConfirmations().isConfirmed(site)) {
                reportUnconfirmedSite(site, sink);
                continue;
            }
            sink.add(
                    ConditionCodes.SITE_DECLARED_LOST,
                    Severity.WARNING,
                    "site " + site,
                    "The site is declared lost, so one region has the only copy of new payouts.",
                    "Rebuild the site, and withdraw the declaration: payoutdb site restore");
        }
    }

    private void reportUnconfirmedSite(String site, Conditions.Sink sink) {
        if (!awaitsConfirmation()) {
            String holders = String.join(" and ", records.getConfirmations().listHolders(site));
            sink.add(
                    "site_declaration_unconfirmed",
                    Severity.WARNING,
                    "site " + site,
                    "Its declaration as lost is not in force. %s have not been in contact since a restart, so it may have been withdrawn."
                            .formatted(holders),
                    "Start both, or if the site is still lost, repeat: payoutdb site declare-lost");
        }
    }

    private boolean awaitsConfirmation() {
        List<String> sites = records.getRecords().getSitesList().stream()
                .filter(DeclareSite::getLost)
                .map(DeclareSite::getSite)
                .filter(site -> !records.getConfirmations().isConfirmed(site))
                .toList();
        return unconfirmedSitesAge.getAgeMs(sites) < CONFIRMATION_TIMEOUT_MS && !sites.isEmpty();
    }

    private void receiveEnvelope(String peer, Envelope envelope) {
        if (envelope.hasRecordExchange()) {
            records.receive(peer, envelope);
            return;
        }
        CoordinatorRequest request = envelope.getCoordinatorRequest();
        // Sampled before the operation, because what was read before the members were in contact may be rolled back.
        boolean continuous = store.isContinuous();
        Consumer<CoordinatorReply> replySender = reply -> environment
                .loop()
                .execute(() -> environment
                        .network()
                        .send(
                                peer,
                                Protos.createReply(envelope)
                                        .setCoordinatorReply(reply.toBuilder().setContinuous(continuous))
                                        .build()));
        int shard = envelope.getShard();
        switch (request.getOperationCase()) {
            case TAKE_EPOCH ->
                takeEpoch(
                        peer,
                        shard,
                        request.getTakeEpoch().getRecord(),
                        replySender.andThen(
                                reply -> environment.loop().execute(() -> forwardSealIfGranted(envelope, reply))));
            case REGISTER_WITNESSES -> takeEpoch(peer, shard, request.getRegisterWitnesses(), replySender);
            case READ_CLUSTER -> {
                CoordinatorReply.Builder extras = CoordinatorReply.newBuilder();
                finalPromises
                        .claimPromises(peer, request.getReadCluster().getWitnessIncarnation())
                        .ifPresent(extras::setFinalPromises);
                readCluster(
                        shard,
                        request.getReadCluster(),
                        reply -> replySender.accept(extras.mergeFrom(reply).build()));
            }
            case KEEP_FINAL_PROMISES -> {
                finalPromises.keepPromises(peer, request.getKeepFinalPromises());
                replySender.accept(CoordinatorReply.getDefaultInstance());
            }
            case DECLARE_SITE -> declareSite(peer, request.getDeclareSite(), replySender);
            case OPERATION_NOT_SET -> LOG.debug("Ignoring message={} from peer={}", envelope.getMessageCase(), peer);
        }
    }

    private void takeEpoch(String peer, int shard, ShardRecord record, Consumer<CoordinatorReply> replySender) {
        long epoch = record.getGrant().getEpoch();
        if (shard < 0 || shard >= environment.getTopology().getShardCount() || epoch <= 0) {
            LOG.warn("Ignoring TakeEpoch from peer={}: shard={} or epoch={} is out of range", peer, shard, epoch);
            return;
        }
        store.takeEpoch(
                shard,
                record,
                stored -> replySender.accept(
                        CoordinatorReply.newBuilder().putShards(shard, stored).build()));
    }

    /** A witness that loses its disk relearns its promise from the coordinators, so no seal may precede the stored grant. */
    private void forwardSealIfGranted(Envelope request, CoordinatorReply stored) {
        TakeEpoch take = request.getCoordinatorRequest().getTakeEpoch();
        if (!stored.getShardsOrThrow(request.getShard())
                .getGrant()
                .equals(take.getSeal().getGrant())) {
            return;
        }
        for (SealTarget target : take.getSealTargetsList()) {
            environment
                    .network()
                    .send(
                            target.getWitness(),
                            request.toBuilder()
                                    .setRequestId(target.getRequestId())
                                    .setSeal(take.getSeal())
                                    .build());
        }
    }

    private void readCluster(int shard, ReadCluster request, Consumer<CoordinatorReply> replySender) {
        ReadBatcher reads = request.getThroughQuorumWrite() ? quorumReads : localReads;
        reads.readCluster(stored -> {
            CoordinatorReply cluster = mergeSites(stored);
            if (awaitsConfirmation() && request.getSiteRecords()) {
                return;
            }
            CoordinatorReply.Builder reply = CoordinatorReply.newBuilder();
            cluster.getSiteRecordsMap().values().stream()
                    .filter(DeclareSite::getLost)
                    .filter(declaration -> records.getConfirmations().isConfirmed(declaration.getSite()))
                    .forEach(declaration ->
                            reply.addLostSites(declaration.toBuilder().clearEarlier()));
            if (request.getSiteRecords()) {
                reply.putAllSiteRecords(cluster.getSiteRecordsMap()).setSiteRecordsAgeMs(records.getSitesAgeMs());
            }
            if (request.getAllShards()) {
                reply.putAllShards(cluster.getShardsMap());
            } else if (cluster.containsShards(shard)) {
                reply.putShards(shard, cluster.getShardsOrThrow(shard));
            }
            replySender.accept(reply.build());
        });
    }

    private void declareSite(String peer, DeclareSite declaration, Consumer<CoordinatorReply> replySender) {
        if (declaration.getSite().isEmpty()) {
            LOG.warn("Ignoring DeclareSite from peer={}: site is empty", peer);
            return;
        }
        if (declaration.getLost() && !records.getConfirmations().isHolder(declaration.getSite())) {
            // Only a holder can confirm it. Every quorum has one, and the router asks the next coordinator.
            return;
        }
        // A refused declaration writes nothing, so the read needs its own quorum write to be current.
        ReadCluster read = ReadCluster.newBuilder()
                .setThroughQuorumWrite(true)
                .setSiteRecords(true)
                .build();
        Runnable sendReply =
                () -> readCluster(0, read, reply -> records.awaitCopies(declaration, () -> replySender.accept(reply)));
        if (records.getRecords().getSitesList().stream()
                .anyMatch(known -> known.getSite().equals(declaration.getSite())
                        && !CoordinationStore.supersedes(declaration, known.getVersion()))) {
            sendReply.run();
        } else {
            if (declaration.getLost()) {
                records.getConfirmations().recordNewDeclaration(declaration.getSite());
            }
            store.declareSite(declaration, () -> environment.loop().execute(sendReply));
        }
    }

    /**
     * Returns {@code stored} with the newest known record of each site. A quorum of a member with a rolled-back disk and one that
     * was down has forgotten acknowledged declarations, so those are stored again.
     */
    private CoordinatorReply mergeSites(CoordinatorReply stored) {
        records.mergeRecords(ClusterRecords.newBuilder()
                .addAllSites(stored.getSiteRecordsMap().values())
                .build());
        CoordinatorReply.Builder merged = stored.toBuilder();
        for (DeclareSite known : records.getRecords().getSitesList()) {
            merged.putSiteRecords(known.getSite(), known);
            if (CoordinationStore.supersedes(
                    known,
                    stored.getSiteRecordsOrDefault(known.getSite(), DeclareSite.getDefaultInstance())
                            .getVersion())) {
                store.declareSite(known, () -> {});
            }
        }
        return merged.build();
    }

    /** Keeps the gauge and the conditions of lost sites current. */
    private void pollSites() {
        environment.loop().schedule(SITE_POLL_INTERVAL_MS, () -> {
            localReads.readCluster(stored -> recordLostSites(mergeSites(stored)));
            pollSites();
        });
    }

    private void recordLostSites(CoordinatorReply cluster) {
        lostSites = cluster.getSiteRecordsMap().values().stream()
                .filter(DeclareSite::getLost)
                .toList();
    }
}
