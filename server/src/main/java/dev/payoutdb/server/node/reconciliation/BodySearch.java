package dev.payoutdb.server.node.reconciliation;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.RequestHash;
import dev.payoutdb.core.proto.BodyList;
import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ChunkFetcher;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ReadAhead;
import dev.payoutdb.server.node.writes.PayoutAppender;
import dev.payoutdb.server.protocol.Scope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads one range of one source, and restores the bodies that match unresolved entries. Bodies are parsed and hashed on
 * other threads.
 */
final class BodySearch implements ChunkFetcher.Sink {

    private record Candidate(String idempotencyKey, ByteString requestHash, ByteString body) {}

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final PayoutAppender appender;
    private final String source;
    private final Consumer<Boolean> onFinished;
    private long appendedPosition;
    private int unprocessedPageCount;
    private boolean requestOutstanding;
    private @Nullable Runnable afterPages;

    /** Creates a search. {@code onFinished} learns whether the whole range was read, once all it found is applied. */
    BodySearch(
            ShardContext context,
            Scope scope,
            CommitLog commitLog,
            PayoutAppender appender,
            String source,
            Consumer<Boolean> onFinished) {
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        this.appender = appender;
        this.source = source;
        this.onFinished = onFinished;
    }

    /** Searches the source's range {@code (afterPosition, endPosition]}. */
    void start(long afterPosition, long endPosition) {
        ChunkRead.Builder read = ChunkRead.newBuilder()
                .setContent(ChunkRead.Content.BODIES)
                .setAfterPosition(afterPosition)
                .setEndPosition(endPosition);
        sendRequest(() -> ChunkFetcher.fetch(context, scope, source, read, this));
    }

    /** Returns whether the search can advance only if the source answers. */
    boolean isAwaitingSource() {
        return requestOutstanding && unprocessedPageCount == 0;
    }

    @Override
    public void accept(List<LogChunk> chunks) {
        unprocessedPageCount++;
        List<Candidate> candidates = new ArrayList<>();
        context.environment()
                .loop()
                .executeBlocking(() -> decodeBodies(chunks, candidates), scope.guard(() -> readPayouts(candidates)));
    }

    private static void decodeBodies(List<LogChunk> chunks, List<Candidate> candidates) {
        for (LogChunk chunk : chunks) {
            for (ByteString body :
                    Protos.parse(BodyList.parser(), chunk.getBodies()).getBodiesList()) {
                candidates.add(new Candidate(readIdempotencyKey(body), RequestHash.compute(body), body));
            }
        }
    }

    /** Reads only the first field of a serialized {@code PayoutRequest}. Its hash vouches for the others. */
    private static String readIdempotencyKey(ByteString body) {
        CodedInputStream input = body.newCodedInput();
        try {
            int fieldNumber = WireFormat.getTagFieldNumber(input.readTag());
            checkState(
                    fieldNumber == PayoutRequest.IDEMPOTENCY_KEY_FIELD_NUMBER,
                    "A body begins with fieldNumber=%s",
                    fieldNumber);
            return input.readString();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot parse a body of %d bytes".formatted(body.size()), e);
        }
    }

    private void readPayouts(List<Candidate> candidates) {
        ReadAhead.runWithPayouts(
                context.environment().loop(),
                context.getState(),
                Lists.transform(candidates, Candidate::idempotencyKey),
                scope.guard(() -> restoreMatches(candidates)));
    }

    private void restoreMatches(List<Candidate> candidates) {
        long previousEndPosition = commitLog.getEndPosition();
        for (Candidate candidate : candidates) {
            StoredPayoutOrBuilder payout = context.getState().findPayoutView(candidate.idempotencyKey());
            if (payout != null) {
                appender.restoreBody(payout, candidate.body(), candidate.requestHash(), GapStatus.RECOVERED, source);
            }
        }
        if (commitLog.getEndPosition() > previousEndPosition) {
            appendedPosition = commitLog.getEndPosition();
            commitLog.flushNow();
        }
        unprocessedPageCount--;
        continueIfProcessed();
    }

    @Override
    public void awaitCapacity(Runnable requestMore) {
        requestOutstanding = false;
        afterPages = () -> sendRequest(requestMore);
        continueIfProcessed();
    }

    @Override
    public void finish(boolean isComplete) {
        requestOutstanding = false;
        afterPages = () -> onFinished.accept(isComplete);
        continueIfProcessed();
    }

    private void sendRequest(Runnable request) {
        requestOutstanding = true;
        request.run();
    }

    private void continueIfProcessed() {
        Runnable next = afterPages;
        if (next != null && unprocessedPageCount == 0) {
            afterPages = null;
            commitLog.awaitApplied(appendedPosition, next);
        }
    }
}
