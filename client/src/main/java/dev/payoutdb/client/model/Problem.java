package dev.payoutdb.client.model;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.Serializable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An error of a request, or of one item in a batch.
 *
 * @param status the HTTP status, or 0 if there was no usable reply
 * @param code the API's code, or {@code connection_failed}, {@code tls_failed}, {@code invalid_reply} or {@code interrupted}
 * @param outcome null for a read
 * @param blocker why the shard does not permit the request yet, such as {@code first_read_pending}
 * @param payFileId the file whose findings caused the refusal
 * @param findingCount the number of those findings, or 0
 * @param confirmation the digest with which a seal admits the file despite them
 * @param lostWitnesses the waivers with which a refused forced failover would go on
 */
public record Problem(
        int status,
        String code,
        String detail,
        @Nullable Outcome outcome,
        @Nullable String field,
        @Nullable String ledgerId,
        @Nullable String blocker,
        @Nullable String payFileId,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long findingCount,
        @Nullable String confirmation,
        @Nullable List<String> lostWitnesses)
        implements Serializable {
    /** Creates a problem that no shard's state has caused. */
    public Problem(
            int status,
            String code,
            String detail,
            @Nullable Outcome outcome,
            @Nullable String field,
            @Nullable String ledgerId) {
        this(status, code, detail, outcome, field, ledgerId, null, null, 0, null, null);
    }

    /** Returns whether the same request may succeed later. */
    @JsonIgnore
    public boolean isTransient() {
        return (isUnanswered() && status != 413) || status == 408 || status == 429 || status >= 500;
    }

    /** Returns whether the request got no usable reply from a router. */
    @JsonIgnore
    public boolean isUnanswered() {
        return status == 0 || "invalid_reply".equals(code);
    }

    /** Returns this problem of a retry whose earlier attempt may have committed. Only a conflict proves that it has not. */
    public Problem withEarlierUnknownAttempt() {
        return withOutcome("idempotency_conflict".equals(code) ? Outcome.NOT_COMMITTED : Outcome.UNKNOWN);
    }

    public Problem withOutcome(@Nullable Outcome newOutcome) {
        return new Problem(
                status,
                code,
                detail,
                newOutcome,
                field,
                ledgerId,
                blocker,
                payFileId,
                findingCount,
                confirmation,
                lostWitnesses);
    }

    public Problem withField(@Nullable String newField) {
        return new Problem(
                status,
                code,
                detail,
                outcome,
                newField,
                ledgerId,
                blocker,
                payFileId,
                findingCount,
                confirmation,
                lostWitnesses);
    }
}
