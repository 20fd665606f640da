package dev.payoutdb.core;

import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.OperatorAction;

/** Classifies the requests that routers send to primaries for operators and payroll clients. */
public final class AdminRequests {
    private AdminRequests() {}

    /** Returns whether {@code request} changes no state. */
    public static boolean isListing(AdminRequest request) {
        return request.hasListLedgers()
                || request.hasListUnexplainedReceipts()
                || request.hasListPayouts()
                || request.hasListActions()
                || request.hasListPayRuns()
                || request.hasListChanges()
                || request.hasCheckReissues()
                || request.getPayFile().hasListFindings()
                || request.getPayFile().hasCountKeys()
                || request.getPayFile().hasGetEmployer()
                || request.getPayFile().hasListEmployers()
                || request.getPayFile().hasListRuns()
                || request.getPayFile().hasGetHold()
                || request.hasListProgress()
                || request.getPayFile().hasListHeldRows()
                || request.getPayFile().hasListHeldRuns()
                || (request.hasPayRun()
                        && !request.getPayRun().hasCancel()
                        && !request.getPayRun().hasClose()
                        && !request.getPayRun().hasUpdateManifest());
    }

    /**
     * Returns whether a gateway may relay {@code request}. A gateway can delay and repeat what it relays, so that is only what a payroll
     * needs and what stops a payment.
     */
    public static boolean mayRelay(AdminRequest request) {
        return isListing(request)
                || request.hasPayRun()
                || (request.hasPayFile() && !request.getPayFile().hasPutEmployer())
                || (request.hasAct()
                        && request.getAct().getActionsList().stream().allMatch(AdminRequests::stopsPayment));
    }

    private static boolean stopsPayment(OperatorAction action) {
        return action.hasCancelIdempotencyKey() || action.getSetOutboxPaused();
    }
}
