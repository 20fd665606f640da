package dev.payoutdb.server.witness;

import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.MissingRecord;
import dev.payoutdb.core.proto.WitnessAppendReply;
import dev.payoutdb.storage.log.ShardLog;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes one shard's evidence of rolled-back disks to the primaries of the others. They share this witness's journal, so they were
 * rolled back too, and may have no evidence of their own. See journal/epoch-ids.md.
 */
final class MissingRecords {
    /** A blocked node repeats its query many times within this. */
    private static final long LIFETIME_MS = 2_000;

    private final LongSupplier clockMs;
    private @Nullable MissingRecord finding;
    private long foundAtMs;

    MissingRecords(LongSupplier clockMs) {
        this.clockMs = clockMs;
    }

    /** Records that {@code node} has committed {@code point}, if {@code log} ends before it. All three witnesses keep the same one. */
    void observeCommit(int shard, String node, LogPoint point, ShardLog log) {
        boolean takesPrecedence = findRecent()
                .filter(recent -> recent.getNode().compareTo(node) < 0)
                .isEmpty();
        if (point.getPosition() > log.getEnd().getPosition() && takesPrecedence) {
            finding = MissingRecord.newBuilder()
                    .setShard(shard)
                    .setNode(node)
                    .setPoint(point)
                    .build();
            foundAtMs = clockMs.getAsLong();
        }
    }

    WitnessAppendReply attachFinding(WitnessAppendReply reply) {
        return findRecent()
                .map(recent -> reply.toBuilder().setMissingRecord(recent).build())
                .orElse(reply);
    }

    private Optional<MissingRecord> findRecent() {
        return Optional.ofNullable(finding).filter(_ -> clockMs.getAsLong() - foundAtMs <= LIFETIME_MS);
    }
}
