package dev.payoutdb.server.node;

import dev.payoutdb.server.protocol.Scope;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Delays a node's orderly stop until it is no longer the primary, so that a restart causes no failover and no gap. */
final class ShutdownSequence {
    private static final Logger LOG = LoggerFactory.getLogger(ShutdownSequence.class);
    private static final long CHECK_INTERVAL_MS = 20;
    /** When all nodes are stopped together, this lets the followers report that first. It also lets them find a new primary. */
    private static final long REPORT_DELAY_MS = 250;

    private static final long TIMEOUT_MS = 15_000;

    private final Scope scope;
    private final Supplier<NodeRole> roleSource;
    private final Runnable onComplete;
    private boolean switchoverScheduled;

    ShutdownSequence(Scope scope, Supplier<NodeRole> roleSource, Runnable onComplete) {
        this.scope = scope;
        this.roleSource = roleSource;
        this.onComplete = onComplete;
    }

    void start() {
        scope.schedule(TIMEOUT_MS, this::completeWithoutSwitchover);
        scope.repeat(CHECK_INTERVAL_MS, this::checkRole);
    }

    /** A candidate goes on until it is the primary or has failed. */
    private void checkRole() {
        switch (roleSource.get()) {
            case NodeRole.Starting _ -> completeSequence();
            case Follower follower -> {
                follower.reportStop();
                completeSequence();
            }
            case Primary primary
            when primary.isActive() && !switchoverScheduled -> {
                switchoverScheduled = true;
                scope.schedule(
                        REPORT_DELAY_MS,
                        () -> primary.getAutomaticSwitchovers()
                                .leaveForShutdown(scope.guard(this::completeWithoutSwitchover)));
            }
            case Primary _, NodeRole.Candidate _ -> {}
        }
    }

    private void completeWithoutSwitchover() {
        LOG.info("Stopping without a switchover, because no follower can take over");
        completeSequence();
    }

    private void completeSequence() {
        scope.close();
        onComplete.run();
    }
}
