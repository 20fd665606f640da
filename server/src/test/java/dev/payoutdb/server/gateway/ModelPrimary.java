package dev.payoutdb.server.gateway;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.Rejections;
import dev.payoutdb.core.proto.BatchQuery;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Handover;
import dev.payoutdb.core.proto.Isolation;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.Pull;
import dev.payoutdb.core.proto.PullId;
import dev.payoutdb.core.proto.PullStatus;
import dev.payoutdb.core.proto.Rejection;
import dev.payoutdb.server.node.outbox.RejectionPolicy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** One shard's outbox: it serves pulls in order, and batches a payout again only after an attestation. */
final class ModelPrimary {
    private static final long HOLD_MS = 400;

    private record HeldPull(Pull pull, long receivedAtMs) {}

    final Deque<String> pendingKeys = new ArrayDeque<>();
    final Map<PullId, List<String>> openBatches = new LinkedHashMap<>();
    final Map<String, Rejection> soleRejections = new HashMap<>();
    int createdCount;
    int abandonedCount;

    private final GatewayFixture fixture;
    private final int shard;
    private final Consumer<Runnable> transmit;
    private final Deque<HeldPull> heldPulls = new ArrayDeque<>();
    private final Map<Long, Long> highestSequences = new HashMap<>();
    private final Map<String, Isolation> isolations = new HashMap<>();
    private final RejectionPolicy rejections = new RejectionPolicy(1);
    private long epoch = 1;
    private long position;

    /** {@code transmit} delivers one message, and may delay, drop or repeat it. */
    ModelPrimary(GatewayFixture fixture, int shard, Consumer<Runnable> transmit) {
        this.fixture = fixture;
        this.shard = shard;
        this.transmit = transmit;
    }

    void createPayouts(int count) {
        for (int index = 0; index < count; index++) {
            pendingKeys.add(shard + "-" + createdCount++);
        }
        servePulls();
    }

    void startNextEpoch() {
        epoch++;
        heldPulls.clear();
        queryOpenBatches();
    }

    void queryOpenBatches() {
        sendEnvelope(Envelope.newBuilder()
                .setBatchQuery(BatchQuery.newBuilder().setEpoch(epoch).addAllPulls(openBatches.keySet())));
    }

    void receive(Envelope envelope) {
        if (envelope.hasBatchReport()) {
            envelope.getBatchReport().getStatusesList().forEach(this::receiveStatus);
        } else if (envelope.getPull().getEpoch() != epoch) {
            sendEnvelope(Protos.createReply(envelope)
                    .setNodeStatus(NodeStatus.newBuilder()
                            .setEpoch(epoch)
                            .setPrimary(GatewayFixture.getPrimary(shard, epoch))));
        } else {
            PullId id = envelope.getPull().getPull();
            if (id.getSequence() > highestSequences.getOrDefault(id.getGatewayIncarnation(), 0L)) {
                highestSequences.put(id.getGatewayIncarnation(), id.getSequence());
                heldPulls.add(new HeldPull(envelope.getPull(), fixture.loop.monotonicMillis()));
            }
        }
        servePulls();
    }

    private void receiveStatus(PullStatus status) {
        if (status.getState() == PullStatus.State.REFUSED) {
            if (status.getRefusal().getConcernsContent()) {
                isolateMembers(status);
            }
            // The model's bank never refuses falsely, so the primary's lookup is omitted.
            fixture.loop.schedule(
                    status.getRefusal().getLookupDelayMs(),
                    () -> receiveStatus(status.toBuilder()
                            .setState(PullStatus.State.ABANDONED)
                            .build()));
            return;
        }

        List<String> keys = status.getState() == PullStatus.State.WRITING ? null : openBatches.remove(status.getPull());
        if (keys != null && status.getReceiptsCount() > 0) {
            rejections.recordAcceptance();
            keys.forEach(soleRejections::remove);
            if (isolations.containsKey(keys.getFirst())) {
                rejections.recordAcceptedIsolatedBatch();
            }
        }
        if (keys != null && status.getState() == PullStatus.State.ABANDONED) {
            abandonedCount += keys.size();
            Rejection rejection = soleRejections.get(keys.getFirst());
            if (rejection == null) {
                pendingKeys.addAll(keys);
            } else {
                fixture.loop.schedule(
                        Rejections.markVerified(rejection, fixture.loop.monotonicMillis())
                                .getBackoffMs(),
                        () -> pendingKeys.addAll(keys));
            }
        }
    }

    private void isolateMembers(PullStatus status) {
        List<String> keys = openBatches.get(status.getPull());
        if (keys == null) {
            return;
        }
        Isolation next = rejections.recordRejection(keys.size(), status.getRefusal());
        keys.forEach(key -> isolations.put(key, next));
        if (keys.size() == 1 && !status.getRefusal().getSharesRequest()) {
            Rejection previous = soleRejections.getOrDefault(keys.getFirst(), Rejection.getDefaultInstance());
            soleRejections.put(
                    keys.getFirst(),
                    Rejections.addRejection(
                            previous, status.getRefusal().getError(), true, fixture.loop.monotonicMillis()));
        }
    }

    private boolean fitsBatch(List<String> keys, String key) {
        Isolation isolation = isolations.get(key);
        if (keys.isEmpty()) {
            return isolation == null || rejections.isBatchDue(fixture.loop.monotonicMillis());
        }
        return Objects.equals(isolation, isolations.get(keys.getFirst()))
                && (isolation == null || keys.size() < rejections.getMaxBatchSize(isolation));
    }

    private void servePulls() {
        while (!heldPulls.isEmpty()
                && (!pendingKeys.isEmpty()
                        || fixture.loop.monotonicMillis() - heldPulls.getFirst().receivedAtMs() >= HOLD_MS)) {
            HeldPull held = heldPulls.removeFirst();
            Pull pull = held.pull();
            List<String> keys = new ArrayList<>();
            while (!pendingKeys.isEmpty()
                    && keys.size() < pull.getMaxPayouts()
                    && fitsBatch(keys, pendingKeys.getFirst())) {
                keys.add(pendingKeys.removeFirst());
            }
            if (!keys.isEmpty()) {
                openBatches.put(pull.getPull(), keys);
                if (isolations.containsKey(keys.getFirst())) {
                    rejections.recordIsolatedBatch(fixture.loop.monotonicMillis());
                }
            }
            long floorSequence = openBatches.keySet().stream()
                    .filter(id -> id.getGatewayIncarnation() == pull.getPull().getGatewayIncarnation())
                    .mapToLong(PullId::getSequence)
                    .min()
                    .orElse(pull.getPull().getSequence() + 1);
            sendEnvelope(Envelope.newBuilder()
                    .setHandover(Handover.newBuilder()
                            .setPull(pull.getPull())
                            .setBatchPosition(++position)
                            .setHeldMs(fixture.loop.monotonicMillis() - held.receivedAtMs())
                            .setFloorSequence(floorSequence)
                            .setIsolated(keys.stream().anyMatch(isolations::containsKey))
                            .setBacklog(!pendingKeys.isEmpty())
                            .addAllBodies(keys.stream()
                                    .map(GatewayFixture::createBody)
                                    .toList())));
        }
    }

    private void sendEnvelope(Envelope.Builder envelope) {
        long senderEpoch = epoch;
        transmit.accept(() -> fixture.deliver(shard, senderEpoch, envelope));
    }
}
