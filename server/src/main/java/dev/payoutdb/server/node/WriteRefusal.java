package dev.payoutdb.server.node;

import dev.payoutdb.core.payout.Blockers;
import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.proto.Severity;
import java.util.Locale;

/** Why a primary takes no writes. Routers give the cause to the clients whose writes fail, and to operators. */
enum WriteRefusal {
    NO_WITNESS_QUORUM(
            "Payouts are neither accepted nor paid, because the primary reaches fewer than two witnesses.",
            "Restore a witness, or its link to the primary. Force a failover only if two are permanently lost."),
    COMMITS_STALLED(
            "Payouts are neither accepted nor paid, because the primary's commits do not complete.",
            "Check the disks and the logs of the primary and its witnesses."),
    WITNESSES_FULL(
            "New payouts are refused, because the witnesses are full.",
            "Start the stopped nodes. If the shard has only one node left, add a second in the surviving region. Restore the lagging region, or declare it lost: payoutdb site declare-lost"),
    HISTORY_INCOMPLETE(
            "New payouts are refused until the bank's receipts are read and the key claims are rebuilt.",
            "See what the incident waits for: payoutdb ledger list --open"),
    RESTORE_CHECK_PENDING(
            "New payouts are refused until old disks are ruled out. "
                    + Blockers.describeBlocker(Blocker.RESTORE_CHECK_PENDING),
            "Wait, and check that a gateway reaches the bank."),
    PRIMARY_OVERLOADED(
            "New payouts are refused, because the primary has too many writes in progress.",
            "Reduce the load, or check the disks of the primary and its witnesses.");

    private final String message;
    private final String remedy;

    WriteRefusal(String message, String remedy) {
        this.message = message;
        this.remedy = remedy;
    }

    Condition toCondition() {
        return Condition.newBuilder()
                .setCode(name().toLowerCase(Locale.ROOT))
                .setSeverity(Severity.CRITICAL)
                .setMessage(message)
                .setRemedy(remedy)
                .build();
    }
}
