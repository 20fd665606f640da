package dev.payoutdb.server.node.admin;

import dev.payoutdb.core.payout.PayRunKeys;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayRunAdoption;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ReadAhead;
import dev.payoutdb.server.node.state.ReplacementRules;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.server.protocol.Scope;
import java.util.List;
import java.util.stream.Stream;

/** Adds to a pay run those payouts with its derived keys that have lost their run, or that precede pay runs. */
final class DerivedKeyAdopter {
    private static final int KEYS_PER_RECORD = 1_000;

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final ShardState state;

    DerivedKeyAdopter(ShardContext context, Scope scope, CommitLog commitLog) {
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        state = context.getState();
    }

    /** Calls {@code onApplied} once these payouts are in the run, and every earlier record is applied. */
    void adoptPayouts(String payRunId, Runnable onApplied) {
        if (state.mayLackPayRuns()) {
            new KeyScans(context, scope)
                    .runAfterPrefetch(
                            StateLayout.PAYOUT_PREFIX,
                            PayRunKeys.derivePrefix(payRunId),
                            () -> adoptPage(payRunId, "", onApplied));
        } else {
            commitLog.awaitAllApplied(onApplied);
        }
    }

    private void adoptPage(String payRunId, String afterKey, Runnable onApplied) {
        List<String> keys = state.scanPayoutKeys(PayRunKeys.derivePrefix(payRunId), afterKey, KEYS_PER_RECORD);
        if (keys.isEmpty()) {
            commitLog.awaitAllApplied(onApplied);
            return;
        }
        ReadAhead.runWithPayouts(context.environment().loop(), state, keys, scope.guard(() -> {
            List<String> adoptedKeys = keys.stream()
                    .filter(key -> isAdoptable(payRunId, state.getPayoutView(key)))
                    .flatMap(key -> Stream.concat(
                            Stream.of(key),
                            ReplacementRules.listRebuiltReissueKeys(state, state.getPayoutView(key), payRunId)
                                    .stream()))
                    .toList();
            long position = adoptedKeys.isEmpty()
                    ? 0
                    : commitLog.append(LogRecord.newBuilder()
                            .setPayRunAdoption(PayRunAdoption.newBuilder()
                                    .setPayRunId(payRunId)
                                    .addAllIdempotencyKeys(adoptedKeys)));
            commitLog.awaitApplied(
                    position, () -> scope.schedule(0, () -> adoptPage(payRunId, keys.getLast(), onApplied)));
        }));
    }

    private boolean isAdoptable(String payRunId, StoredPayoutOrBuilder payout) {
        String accountKey = PayRunKeys.deriveKey(payRunId, payout.getEvidence().getAccountId(), "");
        return state.isPayRunUnknown(payout)
                && (payout.getEvidence().getIdempotencyKey() + ':').startsWith(accountKey + ':');
    }
}
