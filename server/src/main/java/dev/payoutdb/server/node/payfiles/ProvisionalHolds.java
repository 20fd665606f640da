package dev.payoutdb.server.node.payfiles;

import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.StoredRunHold;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.protocol.Scope;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * After a loss of records, an employer's threshold is unknown until the operator has repeated the lost actions and resumed the home
 * shard. The files that are admitted meanwhile are held. A threshold makes them await an approval, and otherwise the resume releases them.
 */
final class ProvisionalHolds {
    private static final long CHECK_INTERVAL_MS = 100;

    private final Homes homes;
    private final Scope scope;
    private final HoldBook book;
    private final BooleanSupplier mayDecide;
    private boolean mayHaveRuns = true;

    ProvisionalHolds(Homes homes, Scope scope, HoldBook book, BooleanSupplier mayDecide) {
        this.homes = homes;
        this.scope = scope;
        this.book = book;
        this.mayDecide = mayDecide;
    }

    void start() {
        scope.schedule(CHECK_INTERVAL_MS, () -> {
            if (mayHaveRuns && mayRelease()) {
                mayHaveRuns = false;
                decideRuns("", "", this::start);
            } else {
                start();
            }
        });
    }

    /** The hold must be applied. */
    void recordNewHold() {
        mayHaveRuns = true;
    }

    private boolean mayRelease() {
        return homes.context.getState().permits(ShardOperation.READ_ROWS)
                && !homes.context.getState().getLedgers().mayRepeatLostActions()
                && mayDecide.getAsBoolean();
    }

    /** Makes the runs of {@code home} await an approval if it has a threshold. It runs, and calls {@code onComplete}, in a task of {@link HomeRows}. */
    void applyThresholds(Home home, Runnable onComplete) {
        if (mayHaveRuns && home.book().getEmployer().getSettings().hasApprovalThresholds()) {
            homes.rows.awaitCommit(() -> decideRuns(home.book().getEmployerName(), "", onComplete));
        } else {
            onComplete.run();
        }
    }

    /** @param employer is empty for all employers */
    private void decideRuns(String employer, String afterPayRunId, Runnable onComplete) {
        homes.rows.queueTask(WageClaims.PAGE_ROW_COUNT, () -> {
            List<String> payRunIds = book.listProvisionalRuns(employer, afterPayRunId, WageClaims.PAGE_ROW_COUNT);
            payRunIds.forEach(this::decideRun);
            if (payRunIds.isEmpty()) {
                onComplete.run();
            } else {
                decideRuns(employer, payRunIds.getLast(), onComplete);
            }
        });
    }

    private void decideRun(String payRunId) {
        StoredRunHold hold = book.getHold(payRunId);
        if (!HoldBook.isProvisional(hold)) {
            return;
        }
        if (hold.getNeedsApproval()
                || homes.getHomeOf(payRunId).book().getEmployer().getSettings().hasApprovalThresholds()) {
            homes.holds.putHold(
                    payRunId, hold, hold.toBuilder().clearAwaitsResume().setNeedsApproval(true));
        } else if (mayRelease()) {
            homes.holds.releaseHold(payRunId, hold);
        } else {
            mayHaveRuns = true;
        }
    }
}
