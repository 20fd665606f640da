package dev.payoutdb.server.node.replication;

import dev.payoutdb.core.proto.LogSummaryQuery;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.DamageConditions;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Replaces a damaged or lost state with a snapshot from each peer in turn. A primary first switches over. */
public final class StateRepair {
    private static final long SOURCE_RETRY_INTERVAL_MS = 500;

    /** A switchover that fails has stopped writes for some seconds. */
    private static final long SWITCHOVER_RETRY_INTERVAL_MS = 15_000;

    private final ShardContext context;
    private final SnapshotLoader loader;
    private int attemptCount;
    private long lastLoadAtMs = ShardContext.NEVER_MS;
    private long lastSwitchoverAtMs = ShardContext.NEVER_MS;
    private String lastDamage = "";

    public StateRepair(ShardContext context, SnapshotLoader loader) {
        this.context = context;
        this.loader = loader;
        context.environment().conditions().addSource(this::reportConditions);
    }

    /** Is called periodically on a follower. */
    public void repairIfDamaged() {
        if (!observeDamage() || loader.isBusy() || context.getMonotonicMs() - lastLoadAtMs < SOURCE_RETRY_INTERVAL_MS) {
            return;
        }
        context.stateMachine().beginRepair();
        List<String> sources = context.getPeerNodes().stream()
                .sorted(Comparator.comparing(node -> !context.isInOwnSite(node)))
                .filter(context.historyGuard()::hasRecentMessage)
                .toList();
        lastLoadAtMs = context.getMonotonicMs();
        // The replies make the peers eligible for the next attempt.
        context.getPeerNodes()
                .forEach(node -> context.send(
                        node, context.createMessage().setLogSummaryQuery(LogSummaryQuery.getDefaultInstance())));
        if (attemptCount > 0 && !sources.isEmpty()) {
            loader.load(sources.get((attemptCount - 1) % sources.size()), context.getCommitted());
        }
        attemptCount++;
    }

    /** Is called periodically on a primary. */
    public void switchOverIfDamaged(Consumer<String> switchover) {
        if (observeDamage() && context.getMonotonicMs() - lastSwitchoverAtMs >= SWITCHOVER_RETRY_INTERVAL_MS) {
            lastSwitchoverAtMs = context.getMonotonicMs();
            switchover.accept("The primary's state is damaged");
        }
    }

    private boolean observeDamage() {
        Optional<String> damage = context.stateMachine().findDamage();
        lastDamage = damage.orElse(lastDamage);
        attemptCount = damage.isPresent() ? attemptCount : 0;
        return damage.isPresent();
    }

    private void reportConditions(Conditions.Sink sink) {
        Optional<String> damage = context.stateMachine().findDamage();
        if (damage.isPresent()) {
            DamageConditions.reportRepairing(sink, context.getName(), damage.get());
        } else if (!lastDamage.isEmpty()) {
            DamageConditions.reportRepaired(sink, context.getName(), lastDamage);
        }
    }
}
