package dev.payoutdb.server.node.admin;

import dev.payoutdb.core.payout.OriginTag;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.AdminResult.Code;
import dev.payoutdb.core.proto.KeyCount;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayRunReply;
import dev.payoutdb.core.proto.PayRunRequest;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.server.protocol.Scope;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Answers a router's requests about this shard's part of a pay run and of its manifest. */
public final class PayRunHandler {
    private static final int KEYS_PER_COUNT = 10_000;

    private final ShardState state;
    private final CommitLog commitLog;
    private final PayRunCanceller canceller;
    private final KeyScans keyScans;

    public PayRunHandler(ShardContext context, Scope scope, CommitLog commitLog) {
        state = context.getState();
        this.commitLog = commitLog;
        canceller = new PayRunCanceller(context, scope, commitLog);
        keyScans = new KeyScans(context, scope);
    }

    public void handleRequest(PayRunRequest request, Consumer<AdminReply.Builder> onComplete) {
        Consumer<Supplier<PayRunReply.Builder>> sendReply = content -> onComplete.accept(findRefusal(request)
                .map(refusal -> AdminReply.newBuilder().setResult(refusal))
                .orElseGet(() -> AdminReply.newBuilder()
                        .setResult(AdminResult.getDefaultInstance())
                        .setApplied(state.getApplied())
                        .setPayRun(content.get())));
        if (findRefusal(request).isPresent()) {
            sendReply.accept(PayRunReply::newBuilder);
            return;
        }
        String payRunId = request.getPayRunId();
        switch (request.getOperationCase()) {
            case READ_TOTALS, OPERATION_NOT_SET -> sendReply.accept(() -> readTotals(payRunId));
            case CANCEL ->
                canceller.cancelPayRun(
                        payRunId, request.getCancel(), () -> sendReply.accept(() -> readTotals(payRunId)));
            case CLOSE ->
                commitLog.awaitApplied(
                        commitLog.append(LogRecord.newBuilder()
                                .setPayRunClosure(request.getClose().toBuilder().setPayRunId(payRunId))),
                        () -> sendReply.accept(() -> readTotals(payRunId)));
            case READ_MANIFEST -> sendReply.accept(() -> readManifest(payRunId));
            case UPDATE_MANIFEST ->
                commitLog.awaitApplied(
                        commitLog.append(LogRecord.newBuilder()
                                .setManifestUpdate(
                                        request.getUpdateManifest().toBuilder().setPayRunId(payRunId))),
                        () -> sendReply.accept(() -> readManifest(payRunId)));
            case LOOK_UP_KEYS ->
                sendReply.accept(
                        () -> findNewKeys(payRunId, request.getLookUpKeys().getIdempotencyKeysList()));
            case LIST_KEYS_AFTER_POSITION ->
                sendReply.accept(() -> listKeys(payRunId, request.getListKeysAfterPosition()));
            case COUNT_MANIFEST_KEYS ->
                sendReply.accept(() -> PayRunReply.newBuilder()
                        .setKeyCount(request.getCountManifestKeys().getIdempotencyKeysList().stream()
                                .filter(key -> state.getManifests().containsKey(payRunId, key))
                                .count()));
            case COUNT_KEYS ->
                keyScans.runAfterPrefetch(
                        StateLayout.CLAIM_PREFIX,
                        request.getCountKeys().getPrefix(),
                        () -> sendReply.accept(() -> countKeys(request.getCountKeys())));
        }
    }

    private Optional<AdminResult.Builder> findRefusal(PayRunRequest request) {
        boolean isAppend = request.hasUpdateManifest() || request.hasClose();
        if (!state.permits(ShardOperation.READ_ROWS) || (isAppend && !commitLog.acceptsWrites())) {
            return Optional.of(AdminResults.create(Code.NOT_PRIMARY, "The shard is reconciling or overloaded."));
        }
        boolean isSum = request.hasReadTotals() || request.hasListKeysAfterPosition() || request.hasCountManifestKeys();
        if (isAppend || (isSum && state.permits(ShardOperation.TRUST_ROWS))) {
            return Optional.empty();
        }
        // Each remaining answer relies on the absence of a batch, a payout or a key.
        return AdminResults.findRefusal(
                state, request.hasCancel() ? ShardOperation.CANCEL : ShardOperation.PROVE_UNSENT);
    }

    private PayRunReply.Builder readTotals(String payRunId) {
        StoredPayRun run = state.getPayRuns().findPayRun(payRunId);
        PayRunReply.Builder reply = readManifest(payRunId)
                .setHasUnclaimedPayouts(state.getHeader().getUnclaimedRebuiltCount() > 0)
                .setHasOwnUnclaimedPayouts(state.countUnclaimedPayouts(OriginTag.hashPayRun(payRunId)) > 0)
                .setAwaitsLostActions(state.getLedgers().awaitsLostActions()
                        || state.getLedgers().findOpenForced().isPresent());
        return run == null
                ? reply
                : reply.setPayRun(run.toBuilder().clearOpenPage())
                        .setSpansUnknownRange(spansUnknownRange(payRunId, run));
    }

    private boolean spansUnknownRange(String payRunId, StoredPayRun run) {
        long endPosition = state.getLedgers().getAll().stream()
                .filter(Ledger::isForced)
                .mapToLong(Ledger::getEndPosition)
                .max()
                .orElse(0);
        return endPosition > 0
                && (run.getAdoptedCount() > 0
                        || state.getPayRuns().scanPayouts(payRunId, 0, 1).stream()
                                .anyMatch(first -> first.position() <= endPosition));
    }

    private PayRunReply.Builder readManifest(String payRunId) {
        return PayRunReply.newBuilder()
                .setManifest(state.getManifests().getManifest(payRunId))
                .setMayLackManifest(state.mayLackPayRuns());
    }

    /** A claimed key has been submitted, so submitting it again pays nobody a second time. */
    private PayRunReply.Builder findNewKeys(String payRunId, List<String> keys) {
        PayRunReply.Builder reply = PayRunReply.newBuilder();
        for (int index = 0; index < keys.size(); index++) {
            if (!state.getManifests().containsKey(payRunId, keys.get(index))
                    && state.findClaim(keys.get(index)) == null) {
                reply.addNewKeyIndexes(index);
            }
        }
        return reply;
    }

    private PayRunReply.Builder countKeys(KeyCount count) {
        List<String> keys = state.scanClaimedKeys(count.getPrefix(), count.getAfterKey(), KEYS_PER_COUNT);
        return PayRunReply.newBuilder()
                .setKeyCount(keys.size())
                .setNextKey(keys.size() < KEYS_PER_COUNT ? "" : keys.getLast());
    }

    private PayRunReply.Builder listKeys(String payRunId, long afterPosition) {
        PayRunReply.Builder reply = PayRunReply.newBuilder();
        state.getPayRuns()
                .scanPayouts(payRunId, afterPosition, KEYS_PER_COUNT)
                .forEach(entry ->
                        reply.addIdempotencyKeys(entry.idempotencyKey()).setLastPosition(entry.position()));
        return reply;
    }
}
