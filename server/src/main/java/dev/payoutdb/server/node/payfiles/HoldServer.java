package dev.payoutdb.server.node.payfiles;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.HoldCursor;
import dev.payoutdb.core.proto.HoldQuery;
import dev.payoutdb.core.proto.HoldReply;
import dev.payoutdb.core.proto.StoredRunHold;
import dev.payoutdb.core.proto.WageReply;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardOperation;
import java.util.List;
import java.util.function.Consumer;

/** Answers the account shards' questions about the holds of this home shard, from its committed rows. */
final class HoldServer {
    private static final int MAX_REPLY_BYTES = 1 << 20;

    private final ShardContext context;
    private final CommitLog commitLog;
    private final HomeRows rows;
    private final HoldBook book;
    private final Amendments amendments;
    private final Consumer<HoldQuery.Question> onUnknownHold;
    private final HoldHints approved = new HoldHints();
    private final HoldHints others = new HoldHints();
    private long streamId;

    HoldServer(
            ShardContext context,
            CommitLog commitLog,
            HomeRows rows,
            HoldBook book,
            Amendments amendments,
            Consumer<HoldQuery.Question> onUnknownHold) {
        this.context = context;
        this.commitLog = commitLog;
        this.rows = rows;
        this.book = book;
        this.amendments = amendments;
        this.onUnknownHold = onUnknownHold;
    }

    /** The end of {@code holdIds} must be applied. */
    void announceHolds(List<Long> holdIds, boolean isApproved) {
        (isApproved ? approved : others).addHints(holdIds);
    }

    /** A deposed primary could report a release without the cancellation that followed it, and would send no further hint. */
    void receiveQuery(String peer, Envelope envelope) {
        if (commitLog.isOverloaded()) {
            return;
        }
        HoldQuery query = envelope.getWageQuery().getHolds();
        List<ByteString> keys = query.getQuestionsList().stream()
                .map(question -> HoldBook.getHoldKey(question.getPayRunId()))
                .toList();
        Runnable answer = () -> rows.readAhead(keys, () -> {
            if (context.getState().permits(ShardOperation.READ_ROWS)) {
                context.send(
                        peer,
                        Protos.createReply(envelope)
                                .setWageReply(WageReply.newBuilder().setHolds(answerQuery(query))));
            }
        });
        if (keys.isEmpty()) {
            answer.run();
        } else {
            commitLog.confirmEpoch(answer);
        }
    }

    private HoldReply.Builder answerQuery(HoldQuery query) {
        HoldReply.Builder reply = HoldReply.newBuilder();
        addHints(query, reply);
        int byteCount = 0;
        for (int index = 0; index < query.getQuestionsCount(); index++) {
            HoldQuery.Question question = query.getQuestions(index);
            StoredRunHold hold = book.getAppliedHold(question.getPayRunId());
            // A shard asks whenever a payout joins the hold.
            if (hold.getPendingAmendmentsCount() > 0) {
                amendments.confirmAmendments(question.getPayRunId(), () -> {});
            }
            HoldReply.Verdict.Builder verdict = HoldReply.Verdict.newBuilder().setQuestionIndex(index);
            if (byteCount >= MAX_REPLY_BYTES) {
                reply.addOtherIds(question.getHoldId());
            } else if (hold.hasCancelledBy()) {
                reply.addVerdicts(verdict.setCancelledBy(hold.getCancelledBy()));
            } else if (HoldBook.findRelease(hold, question.getHoldId()).isPresent()) {
                HoldReply.Verdict release =
                        verdict.addAllAmendedKeys(hold.getAmendedKeysList()).build();
                reply.addVerdicts(release);
                byteCount += release.getSerializedSize();
            } else if (!HoldBook.hasId(hold, question.getHoldId())) {
                onUnknownHold.accept(question);
            }
        }
        return reply;
    }

    private void addHints(HoldQuery query, HoldReply.Builder reply) {
        if (streamId == 0) {
            streamId = context.environment().createRandomId();
        }
        HoldCursor cursor = query.getCursor();
        if (cursor.getStreamId() != streamId
                || !approved.retainsHintsAfter(cursor.getApprovedCount())
                || !others.retainsHintsAfter(cursor.getOtherCount())) {
            reply.setIsReset(true)
                    .setCursor(HoldCursor.newBuilder()
                            .setStreamId(streamId)
                            .setApprovedCount(approved.getTotalCount())
                            .setOtherCount(others.getTotalCount()));
            return;
        }
        reply.addAllApprovedIds(approved.getPage(cursor.getApprovedCount()))
                .addAllOtherIds(query.getIsBusy() ? List.of() : others.getPage(cursor.getOtherCount()))
                .setCursor(cursor.toBuilder()
                        .setApprovedCount(cursor.getApprovedCount() + reply.getApprovedIdsCount())
                        .setOtherCount(cursor.getOtherCount() + reply.getOtherIdsCount()));
    }
}
