package dev.payoutdb.core.payout;

import dev.payoutdb.core.proto.PayoutRequest;

/**
 * A request, with the labels that its first write records. They are in neither its body nor its hash, so a replay with
 * other labels is no conflict.
 *
 * @param payRunId the pay run, or empty
 * @param submittedBy the name of the credential, or empty
 */
public record PayoutSubmission(PayoutRequest request, String payRunId, String submittedBy) {
    public static PayoutSubmission createUnlabelled(PayoutRequest request) {
        return new PayoutSubmission(request, "", "");
    }
}
