package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.PayPeriod.RunType;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.workload.PayFileClient.Outcome;
import java.util.List;

/** The steps by which a wage is paid again. */
abstract class RepeatedWageScenario extends HoldScenario {
    static PayFileDeclaration.Builder declareJanuary(String payRunId) {
        return declareRun(payRunId, 1, 31, RunType.REGULAR);
    }

    Outcome tryPayRows(PayFileDeclaration.Builder declaration, PayoutSubmission... rows) {
        return runClient(createClient(declaration, List.of(rows)));
    }

    /** Pays a file, which must have no finding. */
    void payRows(PayFileDeclaration.Builder declaration, PayoutSubmission... rows) {
        Outcome outcome = tryPayRows(declaration, rows);
        assertThat(outcome.countCommittedRows())
                .as("committed rows of %s", outcome)
                .isEqualTo(rows.length);
    }

    /** Pays a file, and confirms its findings if it has any. */
    void payAndConfirm(PayFileDeclaration.Builder declaration, List<PayoutSubmission> rows) {
        String confirmation =
                runClient(createClient(declaration, rows).setDryRun()).getConfirmation();
        Outcome outcome = runClient(createClient(declaration, rows).setConfirmation(confirmation));
        assertThat(outcome.countCommittedRows())
                .as("committed rows of %s", outcome)
                .isEqualTo(rows.size());
    }

    void returnPayment(String key) {
        awaitState(key, PayoutState.PAID);
        bank.returnPayout(key, "R06");
        awaitState(key, PayoutState.DECLINED);
    }

    Result<WrittenPayout> tryReissue(String key) {
        PayoutSubmission reissue = PayoutSubmission.createUnlabelled(Reissues.createRequest(readPayout(key)));
        return this.<List<Result<WrittenPayout>>>awaitResult(
                        onResults -> createSession().submitReissues(List.of(reissue), onResults))
                .getFirst();
    }

    void reissuePayout(String key) {
        assertThat(tryReissue(key)).isInstanceOf(Result.Success.class);
    }
}
