package dev.payoutdb.server.node;

import dev.payoutdb.core.proto.ReachabilityReport;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.server.node.shard.ShardContext;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * Finds the routers and gateways that know an epoch which a rollback has lost. They never lower their epoch, because a deposed primary
 * looks the same to them, so the primary takes a higher one. See journal/epoch-ids.md.
 */
final class ObservedEpochs {
    private record Finding(long observedEpoch, long ownEpoch) {}

    private final ShardContext context;
    private final LongConsumer onLostEpoch;
    private final Map<String, Finding> findings = new TreeMap<>();

    ObservedEpochs(ShardContext context, LongConsumer onLostEpoch) {
        this.context = context;
        this.onLostEpoch = onLostEpoch;
    }

    /** Compares the epoch in the {@code report} of {@code observer} with that of {@code primary}, this node's role. */
    void compareEpoch(String observer, ReachabilityReport report, Primary primary) {
        boolean isIgnored = report.getEpoch() > primary.getEpoch()
                || (report.getEpoch() == primary.getEpoch()
                        && !report.getPrimary().isEmpty()
                        && !report.getPrimary().equals(context.getName()));
        // While a seal's assumption is open, a higher epoch number would erase the evidence that starts a restore.
        if (isIgnored
                && primary.canConfirmEpoch()
                && context.getState().getLedgers().findPossibleRestore().isEmpty()) {
            primary.confirmEpoch(() -> {
                findings.put(observer, new Finding(report.getEpoch(), primary.getEpoch()));
                onLostEpoch.accept(report.getEpoch());
            });
        }
    }

    /** Is called when this node has become the active primary. Only then can it tell a rollback from a forced failover that deposed it. */
    void reportRollbacks() {
        findings.forEach((observer, finding) -> {
            if (!context.getState().getLedgers().hasForcedLedgerAfter(finding.ownEpoch())) {
                context.environment()
                        .conditions()
                        .raise(
                                "abandoned_history",
                                Severity.CRITICAL,
                                observer,
                                "It knew an epoch=%d that shard %d lacks, so the shard was probably started on old disks, and has lost the later payouts."
                                        .formatted(finding.observedEpoch(), context.shard()),
                                ("Pause the outbox, and repeat the payrolls, cancellations and pauses that followed"
                                                + " the copy of the disks. Then resume, and restart %s to clear this condition.")
                                        .formatted(context.getName()));
            }
        });
        findings.clear();
    }
}
