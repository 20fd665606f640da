package dev.payoutdb.server.router.api.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.payout.PayoutValidator;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.server.security.Credential;
import java.util.List;

/**
 * What a request can name and see: one employer's objects under that employer's IDs, or the whole cluster under stored IDs. Every ID
 * of a request passes through this, so a request for one employer cannot name another's object.
 *
 * @param employer is empty for the whole cluster
 */
public record EmployerScope(String employer) {
    public static final String HEADER = "Payoutdb-Employer";

    static final EmployerScope CLUSTER = new EmployerScope("");
    private static final EmployerScope DEFAULT = new EmployerScope(Employers.DEFAULT);

    /** Returns the scope of a request with the values {@code headers} of {@link #HEADER}. */
    static EmployerScope select(Credential credential, List<String> headers) {
        List<String> permitted = credential.employers();
        if (headers.isEmpty()) {
            if (permitted.isEmpty()) {
                return credential.isClusterWide() ? CLUSTER : DEFAULT;
            }
            if (permitted.size() > 1 || permitted.contains(Credential.ANY_EMPLOYER)) {
                throw Problem.createInvalidField(
                        "employer",
                        "is required, because the credential has several. Send the header %s (--employer)."
                                .formatted(HEADER));
            }
            return new EmployerScope(permitted.getFirst());
        }
        String named = headers.size() == 1 ? headers.getFirst() : "";
        requireValidName(named);
        if (!credential.permitsEmployer(named)) {
            throw new Problem(ProblemCode.FORBIDDEN, "The credential is not one of the employer in " + HEADER + ".");
        }
        return new EmployerScope(named);
    }

    public static void requireValidName(String employer) {
        if (!Employers.isValidName(employer)) {
            throw Problem.createInvalidField("employer", Employers.NAME_RULE);
        }
    }

    public boolean isCluster() {
        return employer.isEmpty();
    }

    /** Returns the employer of an unprefixed ID. */
    public String getActingEmployer() {
        return isCluster() ? Employers.DEFAULT : employer;
    }

    private boolean hasPrefix() {
        return !isCluster() && !employer.equals(Employers.DEFAULT);
    }

    /** Returns what tells this scope's lists apart in a cursor. It is empty for those that cursors of release 0.6.1 may name. */
    public String getCursorSuffix() {
        return hasPrefix() ? " for " + employer : "";
    }

    /** Validates the key in {@code field}, and returns it as it is stored. */
    public String readKey(String field, String key) throws InvalidPayoutException {
        PayoutValidator.validateKey(field, key);
        return toStoredId(field, key, PayoutValidator.MAX_KEY_LENGTH);
    }

    public String readAccountId(String field, String accountId) throws InvalidPayoutException {
        PayoutValidator.validateAccountId(field, accountId);
        return toStoredId(field, accountId, PayoutValidator.MAX_ACCOUNT_ID_LENGTH);
    }

    public String readPayRunId(String payRunId) throws InvalidPayoutException {
        PayoutValidator.validatePayRunId(payRunId);
        return toStoredId("pay_run_id", payRunId, PayoutValidator.MAX_KEY_LENGTH);
    }

    /** Returns the validated {@code payout} with stored IDs, which must all be of one employer. */
    public PayoutSubmission readSubmission(PayoutSubmission payout) throws InvalidPayoutException {
        PayoutRequest request = payout.request();
        String key = toStoredId("idempotency_key", request.getIdempotencyKey(), PayoutValidator.MAX_KEY_LENGTH);
        String accountId = toStoredId("account_id", request.getAccountId(), PayoutValidator.MAX_ACCOUNT_ID_LENGTH);
        String replaces = toStoredId("replaces", request.getReplaces(), PayoutValidator.MAX_KEY_LENGTH);
        String payRunId = toStoredId("pay_run_id", payout.payRunId(), PayoutValidator.MAX_KEY_LENGTH);
        if (isCluster()) {
            requireSameEmployer("account_id", accountId, key);
            requireSameEmployer("replaces", replaces, key);
            requireSameEmployer("pay_run_id", payRunId, key);
        }
        if (!hasPrefix()) {
            return payout;
        }
        PayoutRequest stored = request.toBuilder()
                .setIdempotencyKey(key)
                .setAccountId(accountId)
                .setReplaces(replaces)
                .build();
        PayoutValidator.validate(stored);
        return payout.withRequest(stored, payRunId);
    }

    /** Throws unless {@code storedId} is empty, or has the employer of {@code otherStoredId}. */
    public static void requireSameEmployer(String field, String storedId, String otherStoredId)
            throws InvalidPayoutException {
        if (!storedId.isEmpty() && !Employers.parseEmployer(storedId).equals(Employers.parseEmployer(otherStoredId))) {
            throw new InvalidPayoutException(
                    field, "must have the employer's prefix that the request's other IDs have");
        }
    }

    /** A stored ID is refused, so that it neither names another employer's object nor becomes a new key with a second prefix. */
    public String toStoredId(String field, String id, int maxLength) throws InvalidPayoutException {
        if (isCluster() || (!hasPrefix() && !id.startsWith(Employers.MARKER))) {
            return id;
        }
        if (id.contains(Employers.MARKER)) {
            throw new InvalidPayoutException(
                    field,
                    "must not contain %s, which begins an employer's prefix. Leave the prefix out, or use an operator's credential without an employer"
                            .formatted(Employers.MARKER));
        }
        int maxLocalLength = maxLength - Employers.getPrefix(employer).length();
        if (id.codePointCount(0, id.length()) > maxLocalLength) {
            throw new InvalidPayoutException(
                    field, "must have at most %d characters for this employer".formatted(maxLocalLength));
        }
        return Employers.toStoredId(employer, id);
    }

    /** Returns {@code text}, which is an ID or a message of the server, with the IDs as the employer writes them. */
    public String toLocalText(String text) {
        return hasPrefix() ? text.replace(Employers.getPrefix(employer), "") : text;
    }

    /** Returns a generator that writes the IDs as the employer writes them. */
    public JsonGenerator wrapGenerator(JsonGenerator json) {
        return hasPrefix() ? new LocalIdGenerator(json, Employers.getPrefix(employer)) : json;
    }
}
