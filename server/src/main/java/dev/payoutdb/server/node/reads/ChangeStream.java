package dev.payoutdb.server.node.reads;

import dev.payoutdb.core.proto.ChangePage;
import dev.payoutdb.core.proto.FreshnessProbe;
import dev.payoutdb.core.proto.FreshnessReply;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.StateView;
import dev.payoutdb.server.protocol.HiddenPauseClock;
import org.jspecify.annotations.Nullable;

/**
 * Both ends of the stream of changed keys and accounts, which travels in the freshness probes' replies and so does not
 * depend on replication.
 */
final class ChangeStream {
    private final Environment environment;
    private final StateView state;
    private final ReadHost host;
    private final ChangeFilter filter;
    /** Present while this node is a primary and has recorded every change. */
    private @Nullable ChangeLog log;

    ChangeStream(Environment environment, StateView state, ReadHost host, HiddenPauseClock clock) {
        this.environment = environment;
        this.state = state;
        this.host = host;
        this.filter = new ChangeFilter(state, clock);
    }

    private boolean isEnabled() {
        return environment.getSetting(Setting.CHANGE_STREAM_ENABLED) != 0;
    }

    ChangeFilter getFilter() {
        return filter;
    }

    void recordClaim(String idempotencyKey, long position) {
        if (log != null) {
            log.add(ChangeHashes.hashKey(idempotencyKey), position);
        }
    }

    private void recordAccount(String accountId, long position) {
        if (log != null) {
            log.add(ChangeHashes.hashAccount(accountId), position);
        }
    }

    void recordPayout(StoredPayoutOrBuilder payout, long position) {
        // A change that clients cannot see, such as entering a batch, leaves the version as it was.
        if (log != null && payout.getVersion() >= position) {
            log.add(ChangeHashes.hashKey(payout.getEvidence().getIdempotencyKey()), position);
            recordAccount(payout.getEvidence().getAccountId(), position);
        }
    }

    /** Opens or closes the log, and trims the filter. Called between records, after any change of role or state. */
    void synchronize() {
        filter.synchronize();
        if (!host.isPrimary() || !state.permits(ShardOperation.READ_ROWS) || !isEnabled()) {
            log = null;
        } else if (log == null || log.getEpoch() != state.getApplied().getEpoch()) {
            log = new ChangeLog(state.getApplied());
        }
    }

    void clear() {
        log = null;
        filter.clear();
    }

    FreshnessProbe createProbe() {
        LogPoint resumePoint = isEnabled() ? filter.findResumePoint() : null;
        return resumePoint == null
                ? FreshnessProbe.getDefaultInstance()
                : FreshnessProbe.newBuilder().setChangesAfter(resumePoint).build();
    }

    FreshnessReply createReply(FreshnessProbe probe) {
        synchronize();
        LogPoint applied = state.getApplied();
        FreshnessReply.Builder reply = FreshnessReply.newBuilder().setCommitted(applied);
        ChangePage page =
                log != null && probe.hasChangesAfter() ? log.readPage(probe.getChangesAfter(), applied) : null;
        return (page == null ? reply : reply.setChanges(page)).build();
    }
}
