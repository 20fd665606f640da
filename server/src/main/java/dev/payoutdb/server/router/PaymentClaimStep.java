package dev.payoutdb.server.router;

import com.google.common.collect.Lists;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.server.router.PayoutAdmission.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Claims the admitted payments of an employer other than default, so that no two employers pay the same one. */
final class PaymentClaimStep {
    /** It names no employer, because the caller's credential may not know of it. */
    static final RouterError CONFLICT = RouterError.create(
            ErrorCode.IDEMPOTENCY_CONFLICT,
            "A payout with this key, account, amount and destination was submitted under another employer, so this may be a rerun under a wrong or omitted one. If it is another wage, give it another key.",
            "employer");

    static final RouterError RESERVED_KEY = RouterError.create(
            ErrorCode.IDEMPOTENCY_CONFLICT,
            "The file of a held pay run has reserved this key. Submit the payout with that pay_run_id and date. If it is another wage, give it another key.",
            "pay_run_id");

    private final Environment environment;
    private final ControlClient control;
    private final WriteDispatcher writes;
    private final List<Verdict> verdicts;
    private int openCallCount = 1;

    PaymentClaimStep(Environment environment, ControlClient control, WriteDispatcher writes, List<Verdict> verdicts) {
        this.environment = environment;
        this.control = control;
        this.writes = writes;
        this.verdicts = verdicts;
    }

    /** Calls {@code callback} with the verdicts, of which those without a claim have a refusal. */
    void start(long timeoutMs, Consumer<List<Verdict>> callback) {
        ShardMap shardMap = environment.getTopology().getShardMap();
        Map<Integer, List<Integer>> indexesByShard = new TreeMap<>();
        for (int index = 0; index < verdicts.size(); index++) {
            if (verdicts.get(index).refusal() == null) {
                String accountId = verdicts.get(index).submission().request().getAccountId();
                indexesByShard
                        .computeIfAbsent(shardMap.getPaymentShard(accountId), _ -> new ArrayList<>())
                        .add(index);
            }
        }
        Runnable finishCall = () -> {
            if (--openCallCount == 0) {
                callback.accept(verdicts);
            }
        };
        indexesByShard.forEach((shard, indexes) -> {
            if (writes.outages.isDown(shard)) {
                refuseAll(indexes, createUnavailable(shard, writes.outages.describeOutage(shard)));
            } else {
                Lists.partition(indexes, WageClaims.PAGE_ROW_COUNT)
                        .forEach(page -> sendClaims(shard, page, timeoutMs, finishCall));
            }
        });
        finishCall.run();
    }

    private void sendClaims(int shard, List<Integer> indexes, long timeoutMs, Runnable onComplete) {
        PayFileRequest.RunRows.Builder payments = PayFileRequest.RunRows.newBuilder();
        indexes.forEach(index -> payments.addRows(
                WageClaims.create(verdicts.get(index).submission().request(), "")));
        openCallCount++;
        control.sendToPrimary(
                shard,
                AdminRequest.newBuilder()
                        .setPayFile(PayFileRequest.newBuilder().setClaimPayments(payments))
                        .build(),
                timeoutMs,
                result -> {
                    switch (result) {
                        case Result.Success<AdminReply>(AdminReply reply)
                        when reply.hasPayFile() ->
                            refuseAll(
                                    Lists.transform(reply.getPayFile().getConflictIndexesList(), indexes::get),
                                    CONFLICT);
                        case Result.Success<AdminReply>(AdminReply reply) ->
                            refuseAll(
                                    indexes,
                                    createUnavailable(shard, reply.getResult().getMessage()));
                        case Result.Failure<AdminReply>(RouterError error) ->
                            refuseAll(
                                    indexes,
                                    createUnavailable(shard, error.message()).withBlocker(error.blocker()));
                    }
                    onComplete.run();
                });
    }

    private RouterError createUnavailable(int shard, String cause) {
        return RouterError.createRefusal(
                ErrorCode.SHARD_UNAVAILABLE,
                "The payout needs shard %d, which compares it with those of other employers. %s"
                        .formatted(shard, cause),
                false,
                environment.random());
    }

    private void refuseAll(List<Integer> indexes, RouterError refusal) {
        indexes.forEach(
                index -> verdicts.set(index, new Verdict(verdicts.get(index).submission(), null, refusal)));
    }
}
