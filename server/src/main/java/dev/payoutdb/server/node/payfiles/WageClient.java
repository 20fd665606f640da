package dev.payoutdb.server.node.payfiles;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.core.payout.RunPayoutCounts;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.proto.PayFileRequest.RunRows;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.core.proto.WageQuery;
import dev.payoutdb.core.proto.WageQuery.Lookup;
import dev.payoutdb.core.proto.WageQuery.Lookup.Subject;
import dev.payoutdb.core.proto.WageReply;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Asks the primaries of the shards about their payouts, and has them claim payments. */
final class WageClient {
    private static final long RETRY_MS = 500;
    private static final long REPLY_TIMEOUT_MS = 3_000;

    /** Outlasts an automatic failover. */
    private static final long LOOKUP_TIMEOUT_MS = 6_000;
    /** How long an answered claim counts as the proof that its shard is available. */
    private static final long CLAIM_PROOF_MS = 500;

    /** A shard answers a query in one task. */
    private static final int MAX_LOOKUPS_PER_QUERY = 1_000;

    record Question(Lookup lookup, Consumer<WageReply.Result> onResult) {}

    private record Call(int shard, WageQuery.Builder query, Consumer<WageReply> onReply) {}

    private final ShardContext context;
    private final Scope scope;

    /** The node of each shard that answered last. */
    private final Map<Integer, String> primariesByShard = new HashMap<>();

    private final Map<Integer, Long> claimTimesByShard = new HashMap<>();

    WageClient(ShardContext context, Scope scope) {
        this.context = context;
        this.scope = scope;
    }

    /**
     * Calls exactly one of the callbacks.
     *
     * @param onAnswered gets the action that passes each result to its question
     */
    void lookUp(List<Question> questions, Consumer<Runnable> onAnswered, IntConsumer onUnavailable) {
        ShardMap shardMap = context.getTopology().getShardMap();
        Map<Integer, Runnable> deliveriesByCall = new TreeMap<>();
        List<Call> calls = new ArrayList<>();
        questions.stream()
                .collect(Collectors.groupingBy(
                        question -> question.lookup().getSubject() == Subject.MANIFEST_KEY
                                        || question.lookup().getSubject() == Subject.FOREIGN_KEY_CLAIM
                                ? shardMap.getClaimShard(question.lookup().getIdempotencyKey())
                                : shardMap.getAccountShard(question.lookup().getAccountId()),
                        TreeMap::new,
                        Collectors.toList()))
                .forEach((shard, ownQuestions) -> {
                    for (List<Question> asked : Lists.partition(ownQuestions, MAX_LOOKUPS_PER_QUERY)) {
                        int callIndex = calls.size();
                        calls.add(new Call(
                                shard,
                                WageQuery.newBuilder().addAllLookups(Lists.transform(asked, Question::lookup)),
                                reply -> deliveriesByCall.put(callIndex, () -> deliverResults(asked, reply))));
                    }
                });
        sendCalls(
                calls, () -> onAnswered.accept(() -> deliveriesByCall.values().forEach(Runnable::run)), onUnavailable);
    }

    private static void deliverResults(List<Question> questions, WageReply reply) {
        Streams.forEachPair(
                questions.stream(),
                reply.getResultsList().stream(),
                (question, result) -> question.onResult().accept(result));
    }

    /** Claims {@code payments}, and calls exactly one of the callbacks. {@code onCommitted} gets those that another employer has. */
    void claimPayments(List<WageClaim> payments, Consumer<Set<WageClaim>> onCommitted, IntConsumer onUnavailable) {
        sendClaims(
                payments,
                this::getPaymentShard,
                PayFileRequest.Builder::setClaimPayments,
                true,
                onCommitted,
                onUnavailable);
    }

    /** As {@link #claimPayments}, without claiming anything. */
    void checkPayments(List<WageClaim> payments, Consumer<Set<WageClaim>> onChecked, IntConsumer onUnavailable) {
        sendClaims(
                payments,
                this::getPaymentShard,
                (request, rows) -> request.setClaimPayments(RunRows.newBuilder().addAllCheckedRows(rows.getRowsList())),
                false,
                onChecked,
                onUnavailable);
    }

    /** As {@link #claimPayments}, also for rows of the employer default. */
    void claimStoppedPayments(
            List<WageClaim> payments, Consumer<Set<WageClaim>> onCommitted, IntConsumer onUnavailable) {
        sendClaims(
                payments,
                this::getPaymentShard,
                (request, rows) -> request.setClaimPayments(rows.setAreStopped(true)),
                true,
                onCommitted,
                onUnavailable);
    }

    /** Binds the key of each of {@code rows} to its account. {@code onCommitted} gets those whose key another account has. */
    void claimKeys(List<WageClaim> rows, Consumer<Set<WageClaim>> onCommitted, IntConsumer onUnavailable) {
        sendClaims(
                rows,
                row -> context.getTopology().getShardMap().getClaimShard(row.getIdempotencyKey()),
                PayFileRequest.Builder::setClaimKeys,
                true,
                onCommitted,
                onUnavailable);
    }

    private int getPaymentShard(WageClaim payment) {
        return context.getTopology().getShardMap().getPaymentShard(payment.getAccountId());
    }

    /** No permanent claim is sent until each of several shards has shown that it accepts claims. */
    private void sendClaims(
            List<WageClaim> rows,
            Function<WageClaim, Integer> getShard,
            BiFunction<PayFileRequest.Builder, RunRows.Builder, PayFileRequest.Builder> setOperation,
            boolean isPermanent,
            Consumer<Set<WageClaim>> onCommitted,
            IntConsumer onUnavailable) {
        Set<WageClaim> conflicts = new HashSet<>();
        BiFunction<Integer, List<WageClaim>, Call> createCall = (shard, page) -> new Call(
                shard,
                WageQuery.newBuilder()
                        .setRequest(setOperation.apply(
                                PayFileRequest.newBuilder(),
                                RunRows.newBuilder().addAllRows(page))),
                reply -> {
                    claimTimesByShard.put(shard, context.environment().loop().monotonicMillis());
                    reply.getReply().getConflictIndexesList().forEach(index -> conflicts.add(page.get(index)));
                });
        Map<Integer, List<WageClaim>> rowsByShard =
                rows.stream().collect(Collectors.groupingBy(getShard, TreeMap::new, Collectors.toList()));
        List<Call> probes = new ArrayList<>();
        List<Call> calls = new ArrayList<>();
        long oldestProofMs = context.environment().loop().monotonicMillis() - CLAIM_PROOF_MS;
        rowsByShard.forEach((shard, ownRows) -> {
            if (isPermanent
                    && rowsByShard.size() > 1
                    && claimTimesByShard.getOrDefault(shard, Long.MIN_VALUE) < oldestProofMs) {
                probes.add(createCall.apply(shard, List.of()));
            }
            Lists.partition(ownRows, WageClaims.PAGE_ROW_COUNT)
                    .forEach(page -> calls.add(createCall.apply(shard, page)));
        });
        Runnable claim = () -> sendCalls(calls, () -> onCommitted.accept(conflicts), onUnavailable);
        if (probes.isEmpty()) {
            claim.run();
        } else {
            sendCalls(probes, claim, onUnavailable);
        }
    }

    /** Sums the payouts of each of {@code payRunIds} over all shards, and calls exactly one of the callbacks. */
    void countPayouts(List<String> payRunIds, Consumer<RunPayoutCounts[]> onCounted, IntConsumer onUnavailable) {
        RunPayoutCounts[] counts = new RunPayoutCounts[payRunIds.size()];
        Arrays.fill(counts, RunPayoutCounts.NONE);
        Consumer<WageReply> addCounts = reply -> Arrays.setAll(
                counts,
                index -> counts[index].add(new RunPayoutCounts(
                        reply.getPayoutCounts(index),
                        reply.getReplacementCountsCount() == 0 ? 0 : reply.getReplacementCounts(index))));
        sendCalls(
                IntStream.range(0, context.getTopology().getShardCount())
                        .mapToObj(shard ->
                                new Call(shard, WageQuery.newBuilder().addAllCountPayRunIds(payRunIds), addCounts))
                        .toList(),
                () -> onCounted.accept(counts),
                onUnavailable);
    }

    /** Repeats {@code request} until the shard's primary answers. */
    void sendRequest(int shard, PayFileRequest.Builder request, Consumer<PayFileReply> onReply) {
        sendQuery(shard, WageQuery.newBuilder().setRequest(request), reply -> onReply.accept(reply.getReply()));
    }

    /** @param calls must not be empty */
    private void sendCalls(List<Call> calls, Runnable onAnswered, IntConsumer onUnavailable) {
        List<Integer> unansweredShards = new ArrayList<>(Lists.transform(calls, Call::shard));
        List<Cancellable> requests = new ArrayList<>();
        Cancellable timeout = scope.schedule(LOOKUP_TIMEOUT_MS, () -> {
            requests.forEach(Cancellable::cancel);
            onUnavailable.accept(unansweredShards.getFirst());
        });
        for (Call call : calls) {
            requests.add(sendQuery(call.shard(), call.query(), reply -> {
                call.onReply().accept(reply);
                unansweredShards.remove(Integer.valueOf(call.shard()));
                if (unansweredShards.isEmpty()) {
                    timeout.cancel();
                    onAnswered.run();
                }
            }));
        }
    }

    /** Repeats {@code query} until the shard's primary answers. */
    @CanIgnoreReturnValue
    Cancellable sendQuery(int shard, WageQuery.Builder query, Consumer<WageReply> onReply) {
        Request request = new Request(
                shard,
                query.setHomeShard(context.shard())
                        .setMinimumEpoch(context.getState().getLedgers().getDataLossEpoch())
                        .build(),
                onReply);
        request.sendToNodes();
        return request;
    }

    private final class Request implements Cancellable {
        private final int shard;
        private final WageQuery query;
        private final Consumer<WageReply> onReply;
        private Cancellable retry = () -> {};
        private boolean isFinished;

        Request(int shard, WageQuery query, Consumer<WageReply> onReply) {
            this.shard = shard;
            this.query = query;
            this.onReply = onReply;
        }

        /** Asks the node that answered last, and all nodes after a timeout. */
        void sendToNodes() {
            String primary = primariesByShard.get(shard);
            retry = scope.schedule(RETRY_MS, () -> {
                primariesByShard.remove(shard);
                sendToNodes();
            });
            List<String> nodes = primary != null
                    ? List.of(primary)
                    : Lists.transform(context.getTopology().getNodes(shard), ProcessSpec::name);
            for (String node : nodes) {
                scope.request(
                        node,
                        Envelope.newBuilder().setShard(shard).setWageQuery(query),
                        REPLY_TIMEOUT_MS,
                        reply -> receiveReply(node, reply),
                        () -> {});
            }
        }

        private void receiveReply(String node, Envelope reply) {
            if (!isFinished) {
                cancel();
                primariesByShard.put(shard, node);
                onReply.accept(reply.getWageReply());
            }
        }

        @Override
        public void cancel() {
            isFinished = true;
            retry.cancel();
        }
    }
}
