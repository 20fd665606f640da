package dev.payoutdb.server.router.api.http;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.server.router.PayFileTexts;
import dev.payoutdb.server.router.RouterError;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An error reply, as RFC 9457 problem details. Throwing it while a request is handled sends it. It has no stack trace,
 * so refusals are cheap. Its detail never quotes a value of the request.
 */
@SuppressWarnings("serial")
public final class Problem extends RuntimeException {
    private final ProblemCode code;
    private String field = "";
    private String ledgerId = "";
    private Blocker blocker = Blocker.NO_BLOCKER;
    private @Nullable StoredPayFile payFile;
    private boolean outcomeUnknown;
    private long retryAfterMs;
    private List<Integer> unavailableShards = List.of();
    private List<String> lostWitnesses = List.of();

    public Problem(ProblemCode code, String detail) {
        super(detail, null, false, false);
        this.code = code;
    }

    /** Creates the problem whose detail is {@code field} followed by {@code cause}. */
    public static Problem createInvalidField(String field, String cause) {
        Problem problem = new Problem(ProblemCode.INVALID_REQUEST, field + " " + cause);
        problem.field = field;
        return problem;
    }

    public static Problem from(InvalidPayoutException error) {
        Problem problem = new Problem(ProblemCode.INVALID_REQUEST, requireNonNull(error.getMessage()));
        problem.field = error.getField();
        return problem;
    }

    public static Problem from(RouterError error) {
        Problem problem = new Problem(ProblemCode.valueOf(error.code().name()), error.message());
        problem.field = error.field();
        problem.ledgerId = error.ledgerId();
        problem.blocker = error.blocker();
        problem.payFile = error.payFile();
        problem.outcomeUnknown = error.outcomeUnknown();
        problem.retryAfterMs = error.retryAfterMs();
        return problem;
    }

    @CanIgnoreReturnValue
    public Problem markOutcomeUnknown() {
        outcomeUnknown = true;
        return this;
    }

    @CanIgnoreReturnValue
    public Problem setUnavailableShard(int shard) {
        return setUnavailableShards(List.of(shard));
    }

    @CanIgnoreReturnValue
    public Problem setUnavailableShards(List<Integer> shards) {
        unavailableShards = shards;
        return this;
    }

    /** Sets the {@code lost_witnesses} with which a refused forced failover would go on. */
    @CanIgnoreReturnValue
    public Problem setLostWitnesses(List<String> witnesses) {
        lostWitnesses = witnesses;
        return this;
    }

    /** Returns a problem with the same code, ledger and blocker, and with {@code detail}. */
    public Problem withDetail(String detail) {
        Problem problem = new Problem(code, detail);
        problem.ledgerId = ledgerId;
        problem.blocker = blocker;
        return problem;
    }

    @CanIgnoreReturnValue
    public Problem setBlocker(Blocker newBlocker) {
        blocker = newBlocker;
        return this;
    }

    @CanIgnoreReturnValue
    public Problem setField(String name) {
        field = name;
        return this;
    }

    @CanIgnoreReturnValue
    public Problem setPayFile(StoredPayFile refusedFile) {
        payFile = refusedFile;
        return this;
    }

    public Blocker getBlocker() {
        return blocker;
    }

    public ProblemCode getCode() {
        return code;
    }

    public boolean isOutcomeUnknown() {
        return outcomeUnknown;
    }

    public boolean isRefusal() {
        return code.getStatus() == 503;
    }

    /** Returns the delay that the router chose, or 0 if it chose none. */
    long getRetryAfterMs() {
        return retryAfterMs;
    }

    /** Writes the problem, with an {@code outcome} if {@code failedWrite} is true. */
    void write(JsonGenerator json, boolean failedWrite) throws IOException {
        json.writeStartObject();
        json.writeStringField(
                "title", HttpResponseStatus.valueOf(code.getStatus()).reasonPhrase());
        json.writeNumberField("status", code.getStatus());
        json.writeStringField("code", JsonValues.getLabel(code));
        json.writeStringField("detail", getMessage());
        if (failedWrite) {
            json.writeStringField("outcome", outcomeUnknown ? "unknown" : "not_committed");
        }
        if (!field.isEmpty()) {
            json.writeStringField("field", field);
        }
        if (!ledgerId.isEmpty()) {
            json.writeStringField("ledger_id", ledgerId);
        }
        if (blocker != Blocker.NO_BLOCKER) {
            json.writeStringField("blocker", JsonValues.getLabel(blocker));
        }
        if (!lostWitnesses.isEmpty()) {
            JsonValues.writeStrings(json, "lost_witnesses", lostWitnesses);
        }
        if (payFile != null) {
            json.writeStringField("pay_file_id", PayFileTexts.formatFileId(payFile.getId()));
            json.writeNumberField("finding_count", payFile.getFindingCount());
            if (!payFile.getConfirmation().isEmpty()) {
                json.writeStringField("confirmation", payFile.getConfirmation());
            }
        }
        if (!unavailableShards.isEmpty()) {
            JsonValues.writeArray(json, "unavailable_shards", unavailableShards, (_, shard) -> json.writeNumber(shard));
        }
        json.writeEndObject();
    }
}
