package dev.payoutdb.server.router;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.proto.ClaimReply;
import dev.payoutdb.core.proto.ClaimRequest;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutWrite;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.WriteReply;
import dev.payoutdb.core.proto.WriteRequest;
import dev.payoutdb.core.proto.WriteResult;
import dev.payoutdb.core.proto.WriteStatus;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.server.node.reads.ReadHost;
import dev.payoutdb.server.node.reads.ReadService;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.StateView;
import dev.payoutdb.server.node.state.ledger.TokenCheck;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A node of a {@link ModelShard}, with a real {@link ReadService}. */
final class ModelNode implements StateView, ReadHost {
    final String name;
    final ReadService reads;
    boolean stalled;
    boolean dropsConfirmations;
    boolean readable = true;
    boolean claimsComplete = true;
    long witnessRoundTripMs = 12;
    long lookupCostNanos;
    int lookupCount;
    /** Writes with a lower claim epoch or a delegated claim get STALE_CLAIM. */
    long minimumClaimEpoch;

    /** The rate at which write requests are processed, or 0 for no limit. */
    int writeBytesPerMs;

    /** The time that each claim and each payout takes, in addition. */
    int msPerWrite;

    private long busyUntilMs = Long.MIN_VALUE;

    private final VirtualRuntime runtime;
    private final Environment environment;
    private final ModelShard shard;
    private final List<Long> appliedEpochs = new ArrayList<>();
    private final Map<String, String> claims = new HashMap<>();
    private final Map<String, StoredPayout> payouts = new HashMap<>();
    private final Map<String, StoredAccount> accounts = new HashMap<>();
    private long knownEpoch;
    private String knownPrimary = "";

    ModelNode(VirtualRuntime runtime, ProcessSpec process, ModelShard shard) {
        this.name = process.name();
        this.runtime = runtime;
        this.environment = runtime.createEnvironment(name);
        this.shard = shard;
        this.reads = new ReadService(environment, process.shard(), this, this);
        environment.network().setReceiver(this::receiveEnvelope);
        reads.start();
        environment.loop().schedule(25, this::replicatePeriodically);
    }

    private void replicatePeriodically() {
        if (!stalled && knownEpoch == shard.epoch) {
            applyLog();
        }
        environment.loop().schedule(25, this::replicatePeriodically);
    }

    void learnEpoch() {
        knownEpoch = shard.epoch;
        knownPrimary = shard.primary.name;
        reads.onRoleChanged();
        environment
                .network()
                .send(
                        ModelCluster.ROUTER,
                        Envelope.newBuilder().setNodeStatus(createStatus()).build());
    }

    void reload() {
        appliedEpochs.clear();
        claims.clear();
        payouts.clear();
        accounts.clear();
        reads.onReload();
    }

    void applyLog() {
        int size = appliedEpochs.size();
        if (size > shard.log.size() || (size > 0 && shard.log.get(size - 1).epoch() != appliedEpochs.getLast())) {
            reload();
        }
        applyLogThrough(shard.log.size());
    }

    void applyLogThrough(int position) {
        while (appliedEpochs.size() < position) {
            ModelShard.Entry entry = shard.log.get(appliedEpochs.size());
            appliedEpochs.add(entry.epoch());
            if (entry.claim() != null) {
                claims.put(entry.claim().getIdempotencyKey(), entry.claim().getAccountId());
                reads.onClaimAdded(
                        entry.claim().getIdempotencyKey(), entry.claim().getAccountId(), appliedEpochs.size());
            } else if (entry.payout() != null) {
                applyPayout(entry.payout());
            }
        }
        reads.onApplied();
    }

    private void applyPayout(StoredPayout payout) {
        PayoutEvidence evidence = payout.getEvidence();
        StoredAccount.Builder account =
                accounts.getOrDefault(evidence.getAccountId(), StoredAccount.getDefaultInstance()).toBuilder();
        if (payouts.put(evidence.getIdempotencyKey(), payout) == null) {
            account.setPayoutCount(account.getPayoutCount() + 1).setNewestKey(evidence.getIdempotencyKey());
        }
        accounts.put(
                evidence.getAccountId(),
                account.setVersionEpoch(payout.getVersionEpoch())
                        .setVersion(payout.getVersion())
                        .build());
        reads.onPayoutChanged(payout, payout.getVersion());
    }

    private NodeStatus createStatus() {
        NodeStatus.Builder status = NodeStatus.newBuilder()
                .setRole(isPrimary() ? NodeStatus.Role.PRIMARY : NodeStatus.Role.REPLICA)
                .setEpoch(knownEpoch)
                .setPrimary(knownPrimary)
                .setApplied(getApplied());
        reads.getStalenessMs().ifPresent(status::setStalenessMs);
        return (isPrimary() ? status.setHistory(describeHistory()) : status).build();
    }

    private LogSummary describeHistory() {
        LogSummary.Builder history = LogSummary.newBuilder().setEndPosition(appliedEpochs.size());
        for (int index = 0; index < appliedEpochs.size(); index++) {
            long epoch = appliedEpochs.get(index);
            if (index == 0 || epoch != appliedEpochs.get(index - 1)) {
                history.addEpochStarts(Protos.createPoint(epoch, index + 1));
            }
        }
        return history.build();
    }

    private void receiveEnvelope(String peer, Envelope request) {
        int durationMs = msPerWrite
                        * (request.getClaimRequest().getClaimsCount()
                                + request.getWriteRequest().getWritesCount())
                + (writeBytesPerMs == 0 || !request.hasWriteRequest()
                        ? 0
                        : request.getSerializedSize() / writeBytesPerMs);
        if (durationMs == 0 && (writeBytesPerMs == 0 || !request.hasWriteRequest())) {
            answerRequest(peer, request);
            return;
        }
        long nowMs = environment.loop().monotonicMillis();
        busyUntilMs = Math.max(busyUntilMs, nowMs) + durationMs;
        environment.loop().schedule(busyUntilMs - nowMs, () -> answerRequest(peer, request));
    }

    private void answerRequest(String peer, Envelope request) {
        Envelope.Builder reply = Protos.createReply(request);
        switch (request.getMessageCase()) {
            case STATUS_QUERY -> reply.setNodeStatus(createStatus());
            case CLAIM_REQUEST -> reply.setClaimReply(claimKeys(request.getClaimRequest()));
            case WRITE_REQUEST -> reply.setWriteReply(writePayouts(request.getWriteRequest()));
            case ADMIN_REQUEST ->
                reply.setAdminReply(AdminReply.newBuilder()
                        .setResult(AdminResult.newBuilder()
                                .setCode(canCommit() ? AdminResult.Code.OK : AdminResult.Code.NOT_PRIMARY)
                                .setMessage(name)));
            default -> {
                reads.receive(peer, request);
                return;
            }
        }
        environment.network().send(peer, reply.build());
    }

    private ClaimReply.Builder claimKeys(ClaimRequest request) {
        ClaimReply.Builder reply =
                ClaimReply.newBuilder().setStatus(getWriteStatus()).setEpoch(knownEpoch);
        for (int index = 0; canCommit() && index < request.getClaimsCount(); index++) {
            if (!shard.claimKey(request.getClaims(index))) {
                reply.addConflictIndexes(index);
            }
        }
        return reply;
    }

    private WriteReply.Builder writePayouts(WriteRequest request) {
        WriteReply.Builder reply = WriteReply.newBuilder().setStatus(getWriteStatus());
        for (int index = 0; canCommit() && index < request.getWritesCount(); index++) {
            PayoutWrite write = request.getWrites(index);
            reply.addResults(
                    write.hasDelegatedClaim() || write.getClaimEpoch() < minimumClaimEpoch
                            ? WriteResult.newBuilder()
                                    .setOutcome(WriteResult.Outcome.STALE_CLAIM)
                                    .build()
                            : shard.writePayout(write));
        }
        return reply;
    }

    private WriteStatus getWriteStatus() {
        return canCommit() ? WriteStatus.COMMITTED : WriteStatus.NOT_PRIMARY;
    }

    private boolean canCommit() {
        return isPrimary() && knownEpoch == shard.epoch;
    }

    @Override
    public boolean isPrimary() {
        return name.equals(knownPrimary);
    }

    @Override
    public Optional<String> findPrimary() {
        return Optional.of(knownPrimary).filter(primary -> !primary.isEmpty());
    }

    @Override
    public void confirmEpoch(Runnable onConfirmed) {
        long epoch = dropsConfirmations ? 0 : knownEpoch;
        environment.loop().schedule(witnessRoundTripMs, () -> {
            if (epoch == shard.epoch) {
                onConfirmed.run();
            }
        });
    }

    @Override
    public void expediteReplication() {}

    @Override
    public LogPoint getApplied() {
        return Protos.createPoint(appliedEpochs.isEmpty() ? 0 : appliedEpochs.getLast(), appliedEpochs.size());
    }

    @Override
    public Optional<Blocker> findBlocker(ShardOperation operation) {
        boolean isPermitted = operation == ShardOperation.READ_ROWS ? readable : claimsComplete;
        return isPermitted ? Optional.empty() : Optional.of(Blocker.STATE_UNAVAILABLE);
    }

    @Override
    public TokenCheck checkToken(LogPoint token) {
        long position = token.getPosition();
        if (position == 0
                || (position <= appliedEpochs.size() && appliedEpochs.get((int) position - 1) == token.getEpoch())) {
            return new TokenCheck.Reached();
        }
        if (token.getEpoch() >= getApplied().getEpoch()) {
            return new TokenCheck.NotReached();
        }
        return shard.forcedEpochs.contains(token.getEpoch() + 1)
                ? new TokenCheck.Lost(token.getEpoch() + 1)
                : new TokenCheck.Invalid();
    }

    @Override
    public StoredPayout findPayout(String idempotencyKey) {
        runtime.clockOffsetsNanos.merge(name, lookupCostNanos, Long::sum);
        return payouts.get(idempotencyKey);
    }

    @Override
    public StoredAccount findAccount(String accountId) {
        lookupCount++;
        runtime.clockOffsetsNanos.merge(name, lookupCostNanos, Long::sum);
        return accounts.get(accountId);
    }

    @Override
    public String findClaim(String idempotencyKey) {
        return claims.get(idempotencyKey);
    }
}
