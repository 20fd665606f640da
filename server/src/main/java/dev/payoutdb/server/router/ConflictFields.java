package dev.payoutdb.server.router;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.PaySchedules;
import dev.payoutdb.core.payout.PaymentHash;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.StoredPayout;

/** Names the field in which a request differs from the payout that already has its key. */
final class ConflictFields {
    private ConflictFields() {}

    /** Returns whether {@code existing} is the bank's untagged echo of the same payment, so that it may be {@code request} after all. */
    static boolean mayBeRewrittenEcho(PayoutRequest request, StoredPayout existing) {
        PayoutEvidence evidence = existing.getEvidence();
        return evidence.getForcedLedgerEpoch() != 0
                && evidence.getOrigin().isEmpty()
                && evidence.getPaymentHash().equals(PaymentHash.compute(request));
    }

    /** Returns the first differing field, or empty if only the hash of an unresolved payout's body differs. */
    static String findDifference(PayoutRequest request, StoredPayout existing) {
        PayoutEvidence evidence = existing.getEvidence();
        if (!request.getAccountId().equals(evidence.getAccountId())) {
            return "account_id";
        }
        if (request.getAmountMinor() != evidence.getAmountMinor()) {
            return "amount_minor";
        }
        if (!request.getCurrency().equals(evidence.getCurrency())) {
            return "currency";
        }
        if (!request.getReplaces().equals(evidence.getReplaces())) {
            return "replaces";
        }
        if (existing.getBody().isEmpty()) {
            return "";
        }
        PayoutRequest original = Protos.parse(PayoutRequest.parser(), existing.getBody());
        if (!request.getDestination().equals(original.getDestination())) {
            return "destination";
        }
        if (!request.getSchedule().equals(original.getSchedule())) {
            return PaySchedules.getFieldName(request.hasSchedule() ? request.getSchedule() : original.getSchedule());
        }
        if (request.hasReference() != original.hasReference()
                || !request.getReference().equals(original.getReference())) {
            return "reference";
        }
        return request.getMetadataList().equals(original.getMetadataList()) ? "" : "metadata";
    }
}
