package dev.payoutdb.core.payout;

import dev.payoutdb.core.proto.PayoutRequest;

/**
 * A request, with the labels that its first write records. They are in neither its body nor its hash, so a replay with
 * other labels is no conflict.
 *
 * @param payRunId the pay run, or empty
 * @param submittedBy the name of the credential, or empty
 * @param split tells apart the payouts of one account in one run, or is empty
 */
public record PayoutSubmission(PayoutRequest request, String payRunId, String submittedBy, String split) {
    public PayoutSubmission(PayoutRequest request, String payRunId, String submittedBy) {
        this(request, payRunId, submittedBy, "");
    }

    public PayoutSubmission withReplaces(String replacedKey) {
        return new PayoutSubmission(request.toBuilder().setReplaces(replacedKey).build(), payRunId, submittedBy, split);
    }

    public PayoutSubmission withRequest(PayoutRequest newRequest, String newPayRunId) {
        return new PayoutSubmission(newRequest, newPayRunId, submittedBy, split);
    }

    public static PayoutSubmission createUnlabelled(PayoutRequest request) {
        return new PayoutSubmission(request, "", "");
    }
}
