package dev.payoutdb.server.node.reconciliation;

import com.google.common.collect.Lists;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptNotice;
import dev.payoutdb.core.proto.ReceiptNoticeReply;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.UnexplainedReceipts;
import dev.payoutdb.server.node.state.payout.PayoutReturns;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Carries a receipt from the shard of its key to the shard whose account has claimed that key. */
final class ReceiptNotices {
    private static final long RETRY_INTERVAL_MS = 500;
    private static final long REPLY_TIMEOUT_MS = 5_000;

    /** Keeps a notice of the largest payouts under 1 MiB. */
    private static final int MAX_RECEIPTS_PER_NOTICE = 100;

    private record Notice(int shard, Supplier<ReceiptNotice> content) {
        Notice(int shard, ReceiptNotice content) {
            this(shard, () -> content);
        }
    }

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final ReceiptVerifier verifier;

    ReceiptNotices(ShardContext context, Scope scope, CommitLog commitLog, ReceiptVerifier verifier) {
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        this.verifier = verifier;
    }

    /** {@code replyFactory} supplies the reply's fields that other classes know. */
    void receiveNotice(String peer, Envelope request, Supplier<ReceiptNoticeReply.Builder> replyFactory) {
        verifier.verifyNotice(request.getReceiptNotice().getReceiptsList());
        verifier.recordMatchedReturns(request.getReceiptNotice().getMatchedReturnsList());
        commitLog.awaitAllApplied(() -> context.send(
                peer, Protos.createReply(request).setReceiptNoticeReply(completeReply(replyFactory.get()))));
    }

    private ReceiptNoticeReply.Builder completeReply(ReceiptNoticeReply.Builder reply) {
        UnexplainedReceipts unexplained = context.getState().getUnexplainedReceipts();
        reply.setHasReachedEnd(unexplained.hasReachedEnd());
        unexplained
                .findLastAlarmTimeMs()
                .ifPresent(timeMs -> reply.setFindingAgeMs(
                        unexplained.countUnaccepted() > 0 ? 0 : Math.max(0, context.getWallClockMs() - timeMs)));
        return reply;
    }

    /** Runs {@code onDelivered} once each other shard has committed what its receipts prove. */
    void deliverReceipts(Map<Integer, List<Receipt>> receiptsByShard, Runnable onDelivered) {
        List<Notice> notices = new ArrayList<>();
        receiptsByShard.forEach((shard, receipts) -> {
            if (shard == context.shard()) {
                verifier.verifyNotice(receipts);
            } else {
                Lists.partition(receipts, MAX_RECEIPTS_PER_NOTICE)
                        .forEach(part -> notices.add(new Notice(
                                shard,
                                ReceiptNotice.newBuilder().addAllReceipts(part).build())));
            }
        });
        new Delivery(_ -> true, onDelivered).start(notices);
    }

    /** Runs {@code onSearched} once each other shard has searched its payment claims for the keys of {@code receipts}. */
    void broadcastUnclaimed(List<Receipt> receipts, Runnable onSearched) {
        new Delivery(_ -> true, onSearched)
                .start(Lists.partition(receipts, MAX_RECEIPTS_PER_NOTICE).stream()
                        .map(part -> ReceiptNotice.newBuilder()
                                .addAllUnclaimedReceipts(part)
                                .build())
                        .flatMap(notice -> createBroadcast(() -> notice).stream())
                        .toList());
    }

    /**
     * Applies those of {@code searched} to which a search has added their keys, and then tells the shard that raises the alarm for
     * returns without a key. Nothing waits for that shard: if the notice is lost, an operator accepts the alarm.
     */
    void applyFoundReturns(List<Receipt> searched) {
        verifier.recordUnmatchedReturns(
                searched.stream().filter(PayoutReturns::isKeyless).toList());
        List<Receipt> returns = searched.stream()
                .filter(returned -> !PayoutReturns.isKeyless(returned))
                .toList();
        verifier.verifyNotice(returns);
        List<Receipt> matched = returns.stream()
                .filter(returned -> context.getState().findPayoutView(returned.getIdempotencyKey()) != null)
                .map(returned -> returned.toBuilder().clearIdempotencyKey().build())
                .toList();
        int alarmShard = context.getTopology().getShardMap().getClaimShard("");
        if (alarmShard == context.shard()) {
            verifier.recordMatchedReturns(matched);
            return;
        }
        commitLog.awaitAllApplied(() -> new Delivery(_ -> true, () -> {})
                .start(Lists.partition(matched, MAX_RECEIPTS_PER_NOTICE).stream()
                        .map(part -> new Notice(
                                alarmShard,
                                ReceiptNotice.newBuilder()
                                        .addAllMatchedReturns(part)
                                        .build()))
                        .toList()));
    }

    /** Runs {@code onRead} once each other shard has read the provider's log to its end, and so delivered its notices. */
    void awaitAllShardsRead(Runnable onRead) {
        new Delivery(ReceiptNoticeReply::getHasReachedEnd, onRead)
                .start(createBroadcast(ReceiptNotice::getDefaultInstance));
    }

    /**
     * Makes each other shard apply all receipts that {@code provider} showed at the monotonic {@code untilMs}, unless
     * {@code isObsolete} becomes true. {@code onCovered} gets the last time, by this node's wall clock, at which one of those shards
     * found an unexplained receipt or still had its alarm, or {@link Long#MIN_VALUE}.
     */
    void awaitCoverage(String provider, long untilMs, BooleanSupplier isObsolete, LongConsumer onCovered) {
        LongSummaryStatistics findingTimesMs = new LongSummaryStatistics();
        Delivery delivery = new Delivery(
                reply -> {
                    if (reply.getHasCoverage() && reply.hasFindingAgeMs()) {
                        findingTimesMs.accept(context.getWallClockMs() - reply.getFindingAgeMs());
                    }
                    return reply.getHasCoverage();
                },
                () -> onCovered.accept(findingTimesMs.getMax()));
        delivery.isObsolete = isObsolete;
        delivery.start(createBroadcast(() -> createCoverageRequest(provider, untilMs)));
    }

    /** As {@link #awaitCoverage}, for {@code shard} alone. */
    void awaitShardCoverage(int shard, String provider, long untilMs, BooleanSupplier isObsolete, Runnable onCovered) {
        Delivery delivery = new Delivery(ReceiptNoticeReply::getHasCoverage, onCovered);
        delivery.isObsolete = isObsolete;
        delivery.start(List.of(new Notice(shard, () -> createCoverageRequest(provider, untilMs))));
    }

    private ReceiptNotice createCoverageRequest(String provider, long untilMs) {
        return ReceiptNotice.newBuilder()
                .setCoverageProvider(provider)
                .setCoverageAgeMs(context.getMonotonicMs() - untilMs)
                .build();
    }

    private List<Notice> createBroadcast(Supplier<ReceiptNotice> content) {
        return IntStream.range(0, context.getTopology().getShardCount())
                .filter(shard -> shard != context.shard())
                .mapToObj(shard -> new Notice(shard, content))
                .toList();
    }

    /** Repeats each of some notices until it has a sufficient reply. */
    private final class Delivery {
        private final Predicate<ReceiptNoticeReply> isSufficient;
        private final Runnable onComplete;
        private final List<Notice> openNotices = new ArrayList<>();
        private BooleanSupplier isObsolete = () -> false;

        Delivery(Predicate<ReceiptNoticeReply> isSufficient, Runnable onComplete) {
            this.isSufficient = isSufficient;
            this.onComplete = onComplete;
        }

        void start(List<Notice> notices) {
            openNotices.addAll(notices);
            if (notices.isEmpty()) {
                onComplete.run();
            }
            notices.forEach(this::sendNotice);
        }

        /** Only a primary answers, so all nodes of the shard are asked. */
        private void sendNotice(Notice notice) {
            if (!openNotices.contains(notice) || isObsolete.getAsBoolean()) {
                return;
            }
            scope.schedule(RETRY_INTERVAL_MS, () -> sendNotice(notice));
            for (ProcessSpec node : context.getTopology().getNodes(notice.shard())) {
                scope.request(
                        node.name(),
                        Envelope.newBuilder()
                                .setShard(notice.shard())
                                .setReceiptNotice(notice.content().get()),
                        REPLY_TIMEOUT_MS,
                        reply -> {
                            if (isSufficient.test(reply.getReceiptNoticeReply())
                                    && openNotices.remove(notice)
                                    && openNotices.isEmpty()) {
                                onComplete.run();
                            }
                        },
                        () -> {});
            }
        }
    }
}
