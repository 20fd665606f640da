package dev.payoutdb.testbed.load;

import dev.payoutdb.testbed.history.ApiModel;
import dev.payoutdb.testbed.history.ApiModel.Problem;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** A router's reply, or a transport failure, which has the status 0. */
final class Reply {
    static final Reply NONE = new Reply(0, null, "", new byte[0]);

    /** The failure of a request of which no byte was written. */
    static final Reply UNSENT = new Reply(0, null, "", new byte[0]);

    private final int status;
    private final @Nullable String token;
    private final String servedBy;
    private final byte[] body;

    Reply(int status, @Nullable String token, String servedBy, byte[] body) {
        this.status = status;
        this.token = token;
        this.servedBy = servedBy;
        this.body = body;
    }

    int getStatus() {
        return status;
    }

    @Nullable
    String getToken() {
        return token;
    }

    String getServedBy() {
        return servedBy;
    }

    boolean isSuccess() {
        return status == 200 || status == 201;
    }

    <T> T parseBody(Class<T> type) {
        try {
            return ApiModel.JSON.readValue(body, type);
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "a reply with status=%d is not a %s".formatted(status, type.getSimpleName()), e);
        }
    }

    Problem parseProblem() {
        return status == 0 ? new Problem(0, "no_reply", "unknown") : parseBody(Problem.class);
    }
}
