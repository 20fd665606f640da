package dev.payoutdb.server.router.api.health;

import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PeerHealth;
import dev.payoutdb.core.proto.Placement;
import dev.payoutdb.core.proto.PrimaryStatus;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.server.router.api.operator.ShardView;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Derives from the shards' statuses whether payouts are accepted and paid. */
final class ShardRules {
    static final String SUBJECT_PREFIX = "shard ";

    private static final int MAX_NAMED_CONFLICTS = 5;

    private final List<ShardView> shards;
    private final Conditions.Sink sink;

    ShardRules(List<ShardView> shards, Conditions.Sink sink) {
        this.shards = shards;
        this.sink = sink;
    }

    /** Gives every shard that has no confirmed status, or that refuses writes, a critical condition with the cause. */
    void checkAvailability(boolean routerIsolated) {
        for (ShardView shard : shards) {
            PrimaryStatus status = shard.getPrimaryStatus();
            if (status.hasWriteRefusal()) {
                Condition refusal = status.getWriteRefusal();
                addProblem(shard, refusal.getCode(), refusal.getMessage(), refusal.getRemedy());
            } else if (shard.confirmedStatus().isEmpty()) {
                addUnknownShard(shard, routerIsolated);
            }
        }
    }

    private void addUnknownShard(ShardView shard, boolean routerIsolated) {
        if (shard.findPrimary().isPresent()) {
            addProblem(
                    shard,
                    "primary_unconfirmed",
                    "The witnesses did not confirm the primary in time, so writes probably fail.",
                    "If this lasts, check the primary's disk and its links to the witnesses.");
        } else if (shard.isPrimaryHeardByFollower()) {
            addProblem(
                    shard,
                    "primary_unreachable",
                    "This router cannot reach the primary, although its followers can. Writes through this router fail.",
                    "Send clients to another router, and repair the link. The role moves by itself if every router reaches another node.");
        } else if (routerIsolated) {
            addProblem(
                    shard,
                    "shard_unknown",
                    "This router reaches no primary, so the state is unknown.",
                    "Ask another router.");
        } else if (shard.hasCandidate()) {
            addProblem(
                    shard,
                    "no_primary",
                    "There is no primary, and a failover has started.",
                    "Wait. It needs two witnesses and the coordinators, and a large gap can take minutes.");
        } else {
            addProblem(
                    shard,
                    "no_primary",
                    "There is no primary, so payouts are neither accepted nor paid.",
                    "Start the stopped processes. A failover needs a node, two witnesses and two coordinators. If two witnesses have restarted, as in a power cut or an upgrade, it needs all three witnesses, also one in a site that is declared lost. See no_primary in the runbook.");
        }
    }

    void checkPayments(Set<Integer> stalledShards) {
        for (ShardView shard : shards) {
            if (shard.confirmedStatus().isEmpty()) {
                continue;
            }
            PrimaryStatus status = shard.getPrimaryStatus();
            checkPlacement(shard, status.getPlacement());
            if (status.getState() == NodeStatus.ShardState.AWAITING_SIGN_OFF && status.getAwaitsFirstRead()) {
                addProblem(
                        shard,
                        "receipt_log_unread",
                        "Payments wait until the new shard has read the bank's log.",
                        "Wait. That needs a gateway that reaches the bank, and no operator.");
            } else if (status.getState() == NodeStatus.ShardState.AWAITING_SIGN_OFF) {
                addProblem(
                        shard,
                        "awaiting_sign_off",
                        "Payments wait for a sign-off.",
                        "Review the incident: payoutdb ledger list --open");
            } else if (status.getState() != NodeStatus.ShardState.SERVING) {
                addProblem(
                        shard,
                        "reconciling",
                        "Payments wait for reconciliation.",
                        "See what it waits for: payoutdb ledger list --open");
            }
            if (status.getAwaitsLostActions()) {
                addProblem(
                        shard,
                        "outbox_paused",
                        "Nothing is paid, because a restore, a forced failover or an empty witness may have lost cancellations, resolutions, write-offs and pauses.",
                        "Repeat the later payrolls, those orders and the reissues, all in their original order. A resume states that you have, and pays all that is pending. See docs/backups.md.");
            } else if (status.getOutboxPaused()) {
                addProblem(
                        shard,
                        "outbox_paused",
                        "An operator has paused the outbox, so nothing is paid.",
                        "See who did and why: payoutdb actions. End the pause: payoutdb outbox resume");
            }
            if (status.getGatewaysList().stream().noneMatch(PeerHealth::getReachable)) {
                addProblem(
                        shard,
                        "no_gateway",
                        "No gateway pulls payouts, so nothing is paid.",
                        "A gateway pulls only while the bank takes requests. Restore the bank connection, a gateway, or its link to the primary.");
            } else if (stalledShards.contains(shard.shard())) {
                addProblem(
                        shard,
                        "payments_stalled",
                        "Payouts are pending, and the bank has settled none for at least %d s."
                                .formatted(PaymentProgress.CLUSTER_TIMEOUT_MS / 1_000),
                        "Check the bank, and read the gateways' logs.");
            }
        }
    }

    private void checkPlacement(ShardView shard, Placement placement) {
        if (placement.hasPinnedBy()) {
            sink.add(
                    "primary_pinned",
                    Severity.INFO,
                    SUBJECT_PREFIX + shard.shard(),
                    "%s has pinned the primary, so its role does not return to site %s."
                            .formatted(placement.getPinnedBy().getActor(), placement.getPreferredSite()),
                    "When that is no longer needed: payoutdb unpin");
        } else if (!placement.getReturnBlocker().isEmpty()) {
            sink.add(
                    "primary_outside_preferred_site",
                    Severity.INFO,
                    SUBJECT_PREFIX + shard.shard(),
                    "The primary role has not yet returned to site %s, so acknowledgements may be slower. %s"
                            .formatted(placement.getPreferredSite(), placement.getReturnBlocker()),
                    "It returns by itself. To prevent that: payoutdb pin");
        }
    }

    void checkOwedPayouts() {
        checkConflicts();
        checkOverdue();
        addOwed(
                "uncertain_payouts",
                Severity.CRITICAL,
                total -> total.getState() == PayoutState.UNCERTAIN,
                shard -> shard.getPrimaryStatus().getDelayedUncertainCount(),
                "Uncertain, because the bank may or may not have them: ",
                "Most settle by themselves. Ask the bank about the rest: payoutdb uncertain list");
        addOwed(
                "unresolved_payouts",
                Severity.CRITICAL,
                total -> total.getGapStatus() == GapStatus.UNRESOLVED && !isClosed(total),
                _ -> 0,
                "Unresolved, because the destination was lost: ",
                "Run the same payroll again.");
        addOwed(
                "unpaid_payouts",
                Severity.INFO,
                ShardRules::isClosed,
                _ -> 0,
                "Declined, returned or cancelled, and not replaced: ",
                "payoutdb reissue --all --include-declined --dry-run shows which can be reissued. Pay the others with new bank numbers and replaces, or close them with payoutdb write-off.");
    }

    private static boolean isClosed(Total total) {
        return total.getState() == PayoutState.DECLINED || total.getState() == PayoutState.CANCELLED;
    }

    /** Reports each shard that has more payouts of {@code filter} than its {@code expectedCount}. */
    private void addOwed(
            String code,
            Severity severity,
            Predicate<Total> filter,
            ToLongFunction<ShardView> expectedCount,
            String label,
            String remedy) {
        String message = label + OwedPayouts.sum(shards, filter).formatTotal() + ".";
        shards.stream()
                .filter(shard -> OwedPayouts.sum(List.of(shard), filter).getCount() > expectedCount.applyAsLong(shard))
                .forEach(shard -> sink.add(code, severity, SUBJECT_PREFIX + shard.shard(), message, remedy));
    }

    private void checkOverdue() {
        long count = shards.stream()
                .mapToLong(shard -> shard.getPrimaryStatus().getOverdueCount())
                .sum();
        shards.stream()
                .filter(shard -> shard.getPrimaryStatus().getOverdueCount() > 0)
                .forEach(
                        shard -> addProblem(
                                shard,
                                "settlement_overdue",
                                "The bank has accepted %s, and has reported no result within settlement_timeout_ms."
                                        .formatted(OwedPayouts.formatCount(count)),
                                "Ask the bank about each of payoutdb uncertain list --overdue, and record its answer with payoutdb uncertain resolve."));
    }

    private void checkConflicts() {
        List<ShardView> affected = shards.stream()
                .filter(shard -> shard.getPrimaryStatus().getConflictCount() > 0)
                .toList();
        long count = affected.stream()
                .mapToLong(shard -> shard.getPrimaryStatus().getConflictCount())
                .sum();
        String keys = affected.stream()
                .flatMap(shard -> shard.getPrimaryStatus().getConflictsList().stream())
                .limit(MAX_NAMED_CONFLICTS)
                .map(conflict -> conflict.getIdempotencyKey()
                        + (conflict.getReplacedBy().isEmpty() ? "" : " (replaced by " + conflict.getReplacedBy() + ")"))
                .collect(Collectors.joining(", ", "", count > MAX_NAMED_CONFLICTS ? " and others" : ""));
        String message = "The bank's receipts contradict %s, so a worker may be paid twice or wrongly: %s."
                .formatted(OwedPayouts.formatCount(count), keys);
        affected.forEach(
                shard -> addProblem(
                        shard,
                        "receipt_conflict",
                        message,
                        "Ask the bank about each of payoutdb conflict list, and record its answer with payoutdb conflict settle. For a cancelled payout without any receipt, check instead that the corrected file has paid its wage."));
    }

    private void addProblem(ShardView shard, String code, String message, String remedy) {
        sink.add(code, Severity.CRITICAL, SUBJECT_PREFIX + shard.shard(), message, remedy);
    }
}
