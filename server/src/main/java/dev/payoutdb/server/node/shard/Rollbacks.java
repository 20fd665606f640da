package dev.payoutdb.server.node.shard;

import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.ledger.LedgerTable;
import dev.payoutdb.storage.log.ShardLog;
import java.util.OptionalLong;

/**
 * Relates one shard's disk rollback to another shard's start. Disks are rolled back together, but the bank's log reveals that
 * only to the shards of a lost payout. See journal/rollback-across-shards.md.
 */
public final class Rollbacks {
    private Rollbacks() {}

    /** Returns the time since this shard began the restore of its newest rollback, which is 0 until that epoch is promoted. */
    public static OptionalLong findAgeMs(ShardContext context) {
        LedgerTable ledgers = context.getState().getLedgers();
        return ledgers.getAll().stream()
                .filter(Ledger::isAssumptionDisproved)
                .mapToLong(ledger ->
                        ledgers.findStartTimeMs(ledger.getSupersedingEpoch()).orElse(0))
                .map(startedAtMs -> startedAtMs == 0 ? 0 : Math.max(0, context.getWallClockMs() - startedAtMs))
                .min();
    }

    /**
     * Returns whether the disks that {@code ledger} assumes current may be part of another shard's rollback of {@code rollbackAgeMs}.
     * They are not if they have a later record, and that shard's restore leaves one in every log: the fence of its claims.
     */
    public static boolean mayInclude(ShardContext context, Ledger ledger, long rollbackAgeMs) {
        LedgerTable ledgers = context.getState().getLedgers();
        // The sign-offs bound the time if the log is trimmed.
        long lastRecordAtMs = ledgers.getAll().stream()
                .filter(earlier -> earlier.getEpoch() < ledger.getEpoch())
                .mapToLong(earlier -> earlier.row.getSignedOffAtMs())
                .reduce(getTimeBeforeMs(context, ledger), Math::max);
        // A shard that awaits its resume is in a restore already.
        return !ledgers.awaitsLostActions() && lastRecordAtMs <= context.getWallClockMs() - rollbackAgeMs;
    }

    /** Returns a time at or before that of the last record which the epoch of {@code ledger} took over from its predecessor. */
    public static long getTimeBeforeMs(ShardContext context, Ledger ledger) {
        ShardLog log = context.getLog();
        if (ledger.getEndPosition() <= log.getBase().getPosition()) {
            return 0;
        }
        return log.read(ledger.getEndPosition() - 1, ledger.getEndPosition(), 1).stream()
                .mapToLong(LogChunk::getTimestampMs)
                .findFirst()
                .orElse(0);
    }
}
