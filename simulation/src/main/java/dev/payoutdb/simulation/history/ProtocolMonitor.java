package dev.payoutdb.simulation.history;

import static dev.payoutdb.simulation.runtime.Violation.verify;
import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.Relays;
import dev.payoutdb.core.payout.RequestHash;
import dev.payoutdb.core.proto.CoordinatorRequest;
import dev.payoutdb.core.proto.CopyConfirmation;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.EpochGrant;
import dev.payoutdb.core.proto.FetchReply;
import dev.payoutdb.core.proto.Handover;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.WitnessAppendReply;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.core.proto.WriteResult;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.protocol.LogSummaries;
import dev.payoutdb.server.transport.MessagePolicy;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.Violation;
import dev.payoutdb.simulation.runtime.World;
import dev.payoutdb.storage.log.LogStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the safety rules at every step, from the messages, the log stores and the requests to the bank. */
public final class ProtocolMonitor {
    private final World world;
    private Topology topology;
    /** The primary and two witnesses, or one in a run that starts in evidence-only mode. */
    private final int requiredBodyCopyCount;

    private final List<ShardHistory> histories = new ArrayList<>();
    private final List<WitnessReplies> witnessReplies = new ArrayList<>();
    private final List<RegionProgress> regions = new ArrayList<>();
    private final Map<String, KnownChunk.DiskId> disksByProcess = new HashMap<>();
    private final Map<KnownChunk.DiskId, LogPoint> reportedPointsByDisk = new HashMap<>();
    private final Map<Long, Long> firstPullNanosByIncarnation = new HashMap<>();

    private final Set<String> foreignProcesses = new HashSet<>();
    private final Map<String, CopiedChunks> copiedChunksByNode = new HashMap<>();

    public ProtocolMonitor(World world, Topology topology) {
        this.world = world;
        this.topology = topology;
        requiredBodyCopyCount = topology.getSetting(Setting.REMOTE_BODIES_ENABLED) == 1 ? 3 : 2;
        for (int shard = 0; shard < topology.getShardCount(); shard++) {
            histories.add(new ShardHistory(world, shard, topology.isManualSignOff()));
            histories.getLast().addCommitObserver(record -> PathCounter.countRecord(world.trace(), record));
            witnessReplies.add(new WitnessReplies());
            regions.add(new RegionProgress(topology.getNodes(shard)));
        }
    }

    /** Makes a machine known that was added after the format. */
    public void addProcess(ProcessSpec process) {
        topology = new Topology(
                topology.getClusterId(),
                topology.getInitialWitnessGroups(),
                Stream.concat(topology.getAllProcesses().stream(), Stream.of(process))
                        .toList(),
                topology.isManualSignOff(),
                topology.getSettingOverrides(),
                topology.getProvider());
    }

    public ShardHistory getHistory(int shard) {
        return histories.get(shard);
    }

    public ShardHistory getAccountHistory(String accountId) {
        return getHistory(topology.getShardMap().getAccountShard(accountId));
    }

    /** Returns the committed payout of {@code idempotencyKey}, on whichever shard it is. */
    public @Nullable PayoutModel findPayout(String idempotencyKey) {
        for (ShardHistory history : histories) {
            PayoutModel payout = history.getModel().findPayout(idempotencyKey);
            if (payout != null) {
                return payout;
            }
        }
        return null;
    }

    public boolean isDiscarded(String idempotencyKey) {
        return histories.stream().anyMatch(history -> history.isDiscarded(idempotencyKey));
    }

    /** Registers that the disks of {@code shard}, except perhaps some nodes', are back at {@code timeNanos}, when {@code position} was committed. */
    public void rollBack(int shard, long position, long timeNanos) {
        getHistory(shard).rollBack(position, timeNanos);
        forgetWitnesses(shard);
    }

    /** Releases the witnesses of {@code shard} from their earlier replies, because a restore has replaced all their disks. */
    public void forgetWitnesses(int shard) {
        witnessReplies.set(shard, new WitnessReplies());
    }

    public long getFirstPullNanos(long gatewayIncarnation) {
        return requireNonNull(firstPullNanosByIncarnation.get(gatewayIncarnation), "The incarnation has never pulled");
    }

    public LogStore observeLogStore(LogStore logStore, KnownChunk.DiskId disk) {
        disksByProcess.put(disk.processName(), disk);
        boolean isNode = topology.getProcess(disk.processName()).kind() == ProcessKind.NODE;
        return new ObservedLogStore(logStore, this, disk, isNode);
    }

    public void setForeign(String process, boolean foreign) {
        if (foreign) {
            foreignProcesses.add(process);
        } else {
            foreignProcesses.remove(process);
        }
    }

    /** A process with another history's disk may ask and report, but takes part in nothing. */
    private static void checkForeignPacket(Packet packet) {
        Envelope envelope = packet.envelope();
        verify(
                !envelope.hasReadReply()
                        && !envelope.hasWitnessAppendReply()
                        && !envelope.hasSeal()
                        && !envelope.getCoordinatorRequest().hasTakeEpoch(),
                "foreign-store-used",
                "%s has the disk of another history, and sends a %s",
                packet.source(),
                packet.getKind());
    }

    public void checkPacket(Packet packet) {
        if (foreignProcesses.contains(packet.source())) {
            checkForeignPacket(packet);
            return;
        }
        Envelope envelope = packet.envelope();
        int shard = envelope.getShard();
        String source = packet.source();
        if (!MessagePolicy.isAuthorized(
                topology, topology.getProcess(source), topology.getProcess(packet.destination()), envelope)) {
            throw new Violation(
                    "unauthorized-message",
                    "%s sends a %s to %s".formatted(source, packet.getKind(), packet.destination()));
        }
        switch (packet.getKind()) {
            case WITNESS_APPEND_REPLY -> {
                WitnessAppendReply reply = envelope.getWitnessAppendReply();
                if (reply.getResult() == WitnessAppendReply.Result.ACCEPTED) {
                    witnessReplies.get(shard).recordAccepted(source, reply.getEpoch(), reply.getMatchedPosition());
                }
            }
            case SEAL -> witnessReplies.get(shard).recordSealRequest(envelope.getRequestId());
            case WITNESS_STATUS -> {
                checkReadmission(source, shard, envelope.getWitnessStatus());
                checkCommitPosition(packet);
                EpochGrant promise = envelope.getWitnessStatus().getPromise();
                witnessReplies.get(shard).recordStatus(source, envelope.getRequestId(), promise.getEpoch());
                if (promise.getNode().equals(packet.destination())) {
                    witnessReplies
                            .get(shard)
                            .recordSeal(
                                    source,
                                    promise.getEpoch(),
                                    world.scheduler().getNowNanos());
                }
            }
            case FOLLOWER_REPORT -> {
                checkReport(source, shard, envelope.getFollowerReport().getDurable());
                getCopiedChunks(source)
                        .recordReport(
                                envelope.getFollowerReport(), world.scheduler().getNowNanos());
            }
            case COPY_CONFIRMATION -> {
                CopyConfirmation confirmation = envelope.getCopyConfirmation();
                getCopiedChunks(packet.destination())
                        .checkConfirmation(
                                source,
                                confirmation.getDurable(),
                                nanos -> witnessReplies.get(shard).wasSealed(confirmation.getEpoch(), nanos));
            }
            case COORDINATOR_REQUEST -> recordExemptions(shard, envelope.getCoordinatorRequest());
            case FETCH_REPLY -> {
                if (topology.getProcess(source).kind() == ProcessKind.WITNESS) {
                    checkWitnessReply(source, envelope.getFetchReply());
                } else {
                    getCopiedChunks(packet.destination()).recordFetchReply(envelope.getFetchReply());
                }
                // That node must archive all its data, and the primary has not counted its reports.
                if (envelope.getFetchReply().getResult() == FetchReply.Result.DIVERGED
                        && getHistory(shard)
                                .isDiscarded(envelope.getFetchReply().getPrevious())) {
                    reportedPointsByDisk.remove(disksByProcess.get(packet.destination()));
                }
                for (LogChunk chunk : envelope.getFetchReply().getChunksList()) {
                    verifyCommitted(packet, Protos.getLastPoint(chunk));
                }
            }
            case SNAPSHOT_PAGE ->
                getCopiedChunks(packet.destination())
                        .recordSnapshotPage(Protos.parse(
                                        StateHeader.parser(),
                                        envelope.getSnapshotPage().getHeader())
                                .getApplied());
            case SWITCHOVER_OFFER ->
                getCopiedChunks(packet.destination())
                        .coverThrough(envelope.getSwitchoverOffer().getEndPosition());
            case NODE_STATUS -> verifyCommitted(packet, envelope.getNodeStatus().getApplied());
            case WRITE_REPLY -> {
                for (WriteResult result : envelope.getWriteReply().getResultsList()) {
                    StoredPayout payout = Protos.parse(StoredPayout.parser(), result.getPayout());
                    verifyCommitted(packet, Protos.createPoint(payout.getVersionEpoch(), payout.getVersion()));
                }
            }
            case PULL ->
                firstPullNanosByIncarnation.putIfAbsent(
                        envelope.getPull().getPull().getGatewayIncarnation(),
                        world.scheduler().getNowNanos());
            case RELAY -> {
                if (topology.getProcess(source).kind() != ProcessKind.GATEWAY) {
                    checkPacket(new Packet(
                            source, envelope.getRelay().getPeer(), Relays.parseContent(envelope.getRelay())));
                }
            }
            case HANDOVER -> checkHandover(packet);
            default -> {}
        }
        PathCounter.countPacket(world.trace(), packet);
    }

    /** Checks a payout whose request {@code gatewayName} is beginning to write. */
    public void checkSend(String gatewayName, PayoutRequest request) {
        String key = request.getIdempotencyKey();
        LogModel model = getAccountHistory(request.getAccountId()).getModel();
        PayoutModel payout = model.findPayout(key);
        CommittedRecord batch = payout == null ? null : payout.getLastBatch();
        if (payout == null
                || batch == null
                || !batch.content().getBatch().getGateway().equals(gatewayName)) {
            throw new Violation(
                    "send-without-batch", "No committed batch lets %s send key=%s".formatted(gatewayName, key));
        }
        verify(
                RequestHash.compute(request.toBuilder()
                                        .clearMovedPayDate()
                                        .build()
                                        .toByteString())
                                .equals(payout.getEvidence().getRequestHash())
                        && request.getMovedPayDate()
                                .equals(payout.getEvidence().getHold().getMovedPayDate()),
                "send-of-other-body",
                "%s sends a body for key=%s that does not match the committed hash",
                gatewayName,
                key);
        verify(
                batch.getEpoch() >= model.getPromotedEpoch(),
                "send-after-promotion",
                "%s begins to send key=%s from a batch of epoch=%s after the promotion of epoch=%s",
                gatewayName,
                key,
                batch.getEpoch(),
                model.getPromotedEpoch());
    }

    void recordCommit(String nodeName, int shard, LogPoint point) {
        ShardHistory history = getHistory(shard);
        if (!history.recordCommit(nodeName, point)) {
            return;
        }
        recordFsynced(nodeName, shard, point);
        WitnessReplies replies = witnessReplies.get(shard);
        replies.recordCommit(point);
        KnownChunk chunk = history.getChunk(point);
        verify(
                !replies.wasSealed(point.getEpoch(), chunk.getCreatedAtNanos()),
                "commit-after-seal",
                "%s commits %s, which it appended after its epoch was sealed",
                nodeName,
                point);
        verify(
                replies.hasQuorumAccepted(point),
                "commit-without-quorum",
                "%s commits %s, which fewer than two witnesses have accepted",
                nodeName,
                point);
        verify(
                chunk.getChunk().getBodies().isEmpty()
                        || chunk.getBodyHolders().stream()
                                        .map(KnownChunk.DiskId::processName)
                                        .distinct()
                                        .count()
                                >= requiredBodyCopyCount,
                "commit-without-body-copies",
                "%s commits %s, whose bodies only %s have fsynced",
                nodeName,
                point,
                chunk.getBodyHolders());
    }

    void checkWitnessBase(String witnessName, int shard, long basePosition) {
        regions.get(shard).verifyDiscard(witnessName, shard, basePosition);
    }

    /** A standby applies what a witness shows as committed, without a seal. */
    private void checkCommitPosition(Packet packet) {
        WitnessStatus status = packet.envelope().getWitnessStatus();
        long position = Math.min(status.getCommittedPosition(), status.getLog().getEndPosition());
        if (position > status.getLog().getBase().getPosition()) {
            verifyCommitted(packet, LogSummaries.getPointAt(status.getLog(), position));
        }
    }

    /** Its chunks do not count as delivered, so they must be in the follower's next ledger until a primary confirms them. */
    private void checkWitnessReply(String witness, FetchReply reply) {
        if (reply.getChunksList().stream().anyMatch(LogChunk::getBodiesMissing)) {
            throw new Violation("bodiless-replication", "%s replicates a chunk without its bodies".formatted(witness));
        }
        if (reply.getChunksCount() > 0) {
            countPath("fetch.from-witness");
        }
    }

    /** A seal believes what a readmitted witness lacks, so it must have all that was committed on its word. */
    private void checkReadmission(String witnessName, int shard, WitnessStatus status) {
        LogPoint point = witnessReplies.get(shard).getCommittedPoint(witnessName);
        verify(
                !status.getReadmitted()
                        ||
                        // A forced epoch admits its witnesses before its start commits and discards the record.
                        status.getForcedEpoch() > point.getEpoch()
                        || point.getPosition() <= status.getLog().getBase().getPosition()
                        || LogSummaries.contains(status.getLog(), point)
                        || getHistory(shard).isDiscarded(point),
                "readmitted-without-record",
                "%s is readmitted for shard=%s, but lacks the committed %s that it had accepted",
                witnessName,
                shard,
                point);
    }

    /** Witnesses trim on a follower's word, so it may not give up what it has reported. Position 0 reports nothing. */
    private void checkReport(String nodeName, int shard, LogPoint durable) {
        if (durable.getPosition() == 0) {
            return;
        }
        LogPoint earlier = reportedPointsByDisk.put(requireNonNull(disksByProcess.get(nodeName)), durable);
        verify(
                earlier == null
                        || earlier.getPosition() <= durable.getPosition()
                        || getHistory(shard).isDiscarded(earlier)
                        || getHistory(shard).isRolledBack(earlier),
                "reported-records-lost",
                "%s reports %s, although it had fsynced %s on the same disk",
                nodeName,
                durable,
                earlier);
        recordFsynced(nodeName, shard, durable);
    }

    void recordFsynced(String nodeName, int shard, LogPoint point) {
        regions.get(shard).recordFsynced(topology.getProcess(nodeName).site(), point.getPosition());
    }

    private void recordExemptions(int shard, CoordinatorRequest request) {
        if (request.getDeclareSite().getLost()) {
            regions.forEach(region -> region.exemptSite(request.getDeclareSite().getSite()));
        } else if (request.getTakeEpoch().getRecord().getForcedEpoch() > 0) {
            regions.get(shard).exemptAllSites();
        }
    }

    CopiedChunks getCopiedChunks(String nodeName) {
        return copiedChunksByNode.computeIfAbsent(nodeName, _ -> new CopiedChunks());
    }

    void countPath(String pathName) {
        world.trace().countPath(pathName);
    }

    private void checkHandover(Packet packet) {
        Handover handover = packet.envelope().getHandover();
        if (handover.getBodiesCount() > 0) {
            ShardHistory history = getHistory(packet.envelope().getShard());
            long position = handover.getBatchPosition();
            verify(
                    position <= history.getCommittedPosition()
                            && history.getRecord(position)
                                    .content()
                                    .getBatch()
                                    .getPull()
                                    .equals(handover.getPull()),
                    "uncommitted-record-shown",
                    "%s hands over the uncommitted batch at position=%s",
                    packet.source(),
                    position);
        }
    }

    private void verifyCommitted(Packet packet, LogPoint point) {
        ShardHistory history = getHistory(packet.envelope().getShard());
        if (!history.isCommitted(point) && !history.isDiscarded(point) && !history.isRolledBack(point)) {
            throw new Violation(
                    "uncommitted-record-shown",
                    "%s shows epoch=%d position=%d in a %s"
                            .formatted(packet.source(), point.getEpoch(), point.getPosition(), packet.getKind()));
        }
    }
}
