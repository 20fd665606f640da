package dev.payoutdb.server.node.payfiles;

import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.HoldCursor;
import dev.payoutdb.core.proto.HoldQuery;
import dev.payoutdb.core.proto.HoldReply;
import dev.payoutdb.core.proto.PayRunRequest;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.proto.WageQuery;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.RowListener;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.protocol.Scope;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Asks the home shards about the holds of this shard's payouts, and acts on their verdicts. It stores no cursor: each primary asks about
 * every hold once, and again whenever a payout joins it or the home shard names it as ended. See journal/holds.md.
 */
public final class HoldFollower implements RowListener {
    private static final long POLL_INTERVAL_MS = 200;
    private static final long CANCELLATION_RETRY_MS = 5_000;
    private static final int MAX_QUESTIONS = 2_000;

    private final ShardContext context;
    private final Scope scope;
    private final ShardState state;
    private final WageClient shards;
    private final HoldReleaser releaser;
    private final BiConsumer<PayRunRequest, Consumer<AdminReply.Builder>> payRuns;
    private final Map<Integer, Poller> pollersByHome = new HashMap<>();
    private final Set<String> cancellingRunIds = new HashSet<>();

    /** @param payRuns handles a request about this shard's part of a pay run */
    public HoldFollower(
            ShardContext context,
            Scope scope,
            CommitLog commitLog,
            BooleanSupplier isDraining,
            BiConsumer<PayRunRequest, Consumer<AdminReply.Builder>> payRuns) {
        this.context = context;
        this.scope = scope;
        this.payRuns = payRuns;
        state = context.getState();
        shards = new WageClient(context, scope);
        releaser = new HoldReleaser(context, scope, commitLog, isDraining);
    }

    public void start() {
        context.listen(scope, this);
        scope.schedule(POLL_INTERVAL_MS, this::startPollers);
    }

    private void startPollers() {
        for (List<IndexEntry> next = state.scanHolds(0, 1); !next.isEmpty(); ) {
            int homeShard = HoldIds.getHomeShard(next.getFirst().position());
            getPoller(homeShard);
            next = state.scanHolds(HoldIds.getBase(homeShard + 1), 1);
        }
    }

    @Override
    public void onPayoutChanged(StoredPayoutOrBuilder payout, long position) {
        if (payout.getCommitPosition() == position && payout.getEvidence().hasHold()) {
            addQuestion(payout.getEvidence().getHold().getId());
        }
    }

    private void addQuestion(long holdId) {
        getPoller(HoldIds.getHomeShard(holdId)).otherIds.add(holdId);
    }

    private Poller getPoller(int homeShard) {
        return pollersByHome.computeIfAbsent(homeShard, _ -> {
            Poller poller = new Poller(homeShard);
            scope.schedule(POLL_INTERVAL_MS, poller::sendQuery);
            return poller;
        });
    }

    /** The shard may refuse or defer the cancellation, so it asks again while a payout stays held. */
    private void cancelRun(HoldQuery.Question question, Attribution requester) {
        scope.schedule(CANCELLATION_RETRY_MS, () -> {
            if (state.findHoldRunId(question.getHoldId()) != null) {
                addQuestion(question.getHoldId());
            }
        });
        if (cancellingRunIds.add(question.getPayRunId())) {
            payRuns.accept(
                    PayRunRequest.newBuilder()
                            .setPayRunId(question.getPayRunId())
                            .setCancel(requester)
                            .build(),
                    _ -> cancellingRunIds.remove(question.getPayRunId()));
        }
    }

    /** The queries to one home shard, one at a time. It exists while this shard has a held payout of that home shard. */
    private final class Poller {
        private static final long NO_SCAN = -1;

        final int homeShard;
        // The holds to ask about. Those that an approval has ended go first, because somebody waits for them.
        final LongLinkedOpenHashSet approvedIds = new LongLinkedOpenHashSet();
        final LongLinkedOpenHashSet otherIds = new LongLinkedOpenHashSet();

        HoldCursor cursor = HoldCursor.getDefaultInstance();
        /** The ID after which every hold must still be asked about. */
        long scannedId = NO_SCAN;

        Poller(int homeShard) {
            this.homeShard = homeShard;
        }

        private List<IndexEntry> scanHolds(long afterId, int limit) {
            return state.scanHolds(afterId, limit).stream()
                    .filter(hold -> HoldIds.getHomeShard(hold.position()) == homeShard)
                    .toList();
        }

        void sendQuery() {
            if (!state.permits(ShardOperation.READ_ROWS) || !state.permits(ShardOperation.CANCEL)) {
                scope.schedule(POLL_INTERVAL_MS, this::sendQuery);
                return;
            }
            if (scanHolds(HoldIds.getBase(homeShard), 1).isEmpty()) {
                pollersByHome.remove(homeShard);
                return;
            }
            HoldQuery.Builder query = HoldQuery.newBuilder().setCursor(cursor);
            takeQuestions(approvedIds, query);
            int approvedCount = query.getQuestionsCount();
            if (!releaser.isBusy()) {
                continueScan();
                takeQuestions(otherIds, query);
            }
            HoldQuery sent = query.setIsBusy(otherIds.size() >= MAX_QUESTIONS).build();
            shards.sendQuery(
                    homeShard,
                    WageQuery.newBuilder().setHolds(sent),
                    reply -> receiveReply(sent, approvedCount, reply.getHolds()));
        }

        private void continueScan() {
            if (scannedId != NO_SCAN && otherIds.size() < MAX_QUESTIONS) {
                List<IndexEntry> holds = scanHolds(scannedId, MAX_QUESTIONS);
                holds.forEach(hold -> otherIds.add(hold.position()));
                scannedId = holds.isEmpty() ? NO_SCAN : holds.getLast().position();
            }
        }

        private void takeQuestions(LongLinkedOpenHashSet holdIds, HoldQuery.Builder query) {
            while (!holdIds.isEmpty() && query.getQuestionsCount() < MAX_QUESTIONS) {
                long holdId = holdIds.removeFirstLong();
                String payRunId = state.findHoldRunId(holdId);
                if (payRunId != null) {
                    query.addQuestions(
                            HoldQuery.Question.newBuilder().setHoldId(holdId).setPayRunId(payRunId));
                }
            }
        }

        private void receiveReply(HoldQuery query, int approvedCount, HoldReply reply) {
            cursor = reply.getCursor();
            if (reply.getIsReset()) {
                scannedId = HoldIds.getBase(homeShard);
            }
            addHints(reply.getApprovedIdsList(), approvedIds);
            addHints(reply.getOtherIdsList(), otherIds);
            for (HoldReply.Verdict verdict : reply.getVerdictsList()) {
                HoldQuery.Question question = query.getQuestions(verdict.getQuestionIndex());
                if (verdict.hasCancelledBy()) {
                    cancelRun(question, verdict.getCancelledBy());
                } else {
                    releaser.releaseHold(
                            question, verdict.getAmendedKeysList(), verdict.getQuestionIndex() < approvedCount);
                }
            }
            boolean hasBacklog = scannedId != NO_SCAN || reply.getOtherIdsCount() > 0 || !otherIds.isEmpty();
            long backlogDelayMs = releaser.isBusy() ? HoldReleaser.RETRY_MS : 0;
            scope.schedule(
                    !approvedIds.isEmpty() ? 0 : hasBacklog ? backlogDelayMs : POLL_INTERVAL_MS, this::sendQuery);
        }

        private void addHints(List<Long> endedIds, LongLinkedOpenHashSet holdIds) {
            for (long holdId : endedIds) {
                if (state.findHoldRunId(holdId) != null) {
                    holdIds.add(holdId);
                }
            }
        }
    }
}
