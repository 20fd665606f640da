package dev.payoutdb.testbed.load;

import dev.payoutdb.testbed.history.History;
import dev.payoutdb.testbed.history.Observation;
import java.util.OptionalInt;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A client that carries a token and has one request in flight at a time. A session without an ID carries none. */
final class Session {
    private static final int MAX_REQUESTS = 100;
    private static final int REMEMBERED_PAYOUTS = 8;

    private final long id;
    private final boolean recorded;
    private final int[] recentPayouts = new int[REMEMBERED_PAYOUTS];
    private int seenPayoutCount;
    private int requestCount;
    private @Nullable String token;

    /** If {@code recorded}, every reply of the session enters the history. */
    Session(long id, boolean recorded) {
        this.id = id;
        this.recorded = recorded;
    }

    long getId() {
        return id;
    }

    boolean isRecorded() {
        return recorded;
    }

    boolean isReusable() {
        return id != Observation.NO_SESSION && requestCount < MAX_REQUESTS;
    }

    @Nullable
    String getToken() {
        return token;
    }

    void acceptReply(Reply reply, History history) {
        requestCount++;
        String replyToken = reply.getToken();
        if (id != Observation.NO_SESSION && replyToken != null && !replyToken.equals(token)) {
            token = replyToken;
            if (recorded) {
                history.recordToken(replyToken);
            }
        }
    }

    void rememberPayout(int index) {
        recentPayouts[seenPayoutCount++ % REMEMBERED_PAYOUTS] = index;
    }

    /** Returns the index of a payout that this session recently wrote or read. */
    OptionalInt pickRecentPayout(RandomGenerator random) {
        return seenPayoutCount == 0
                ? OptionalInt.empty()
                : OptionalInt.of(recentPayouts[random.nextInt(Math.min(seenPayoutCount, REMEMBERED_PAYOUTS))]);
    }
}
