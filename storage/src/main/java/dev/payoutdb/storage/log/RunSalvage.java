package dev.payoutdb.storage.log;

import dev.payoutdb.core.proto.LogChunk;
import java.util.ArrayList;
import java.util.List;

/** Splits a run that has invalid bytes into one run for each readable chunk, and damaged runs for the others. */
final class RunSalvage implements SegmentScanner.Visitor {
    private final Segment segment;
    private final JournalDamage damage;
    private final int shard;
    private final ChunkRun run;
    private final List<ChunkRun> parts = new ArrayList<>();
    private long nextPosition;

    private RunSalvage(Segment segment, JournalDamage damage, int shard, ChunkRun run) {
        this.segment = segment;
        this.damage = damage;
        this.shard = shard;
        this.run = run;
        nextPosition = run.firstPosition();
    }

    /** Returns the parts of {@code run}, which must be durable, and records its invalid bytes in {@code damage}. */
    static List<ChunkRun> splitRun(Segment segment, JournalDamage damage, int shard, ChunkRun run) {
        RunSalvage salvage = new RunSalvage(segment, damage, shard, run);
        long endOffset = run.getEndAddress() - segment.getStartAddress();
        new SegmentScanner(segment, endOffset).scanRange(endOffset - run.span(), endOffset, salvage);
        salvage.addDamageThrough(run.lastPosition());
        return salvage.parts;
    }

    @Override
    public void visitEntry(Entry entry, long offset) {
        // An entry that an earlier read found invalid will be overwritten, even if it is readable now.
        if (entry.shard() != shard || !entry.type().hasChunk() || damage.containsOffset(segment, offset)) {
            return;
        }
        ChunkRun chunk =
                ChunkRun.describeChunk(entry.parsePayload(LogChunk.parser()), segment.getStartAddress() + offset);
        if (chunk.firstPosition() >= nextPosition && chunk.lastPosition() <= run.lastPosition()) {
            addDamageThrough(chunk.firstPosition() - 1);
            parts.add(chunk);
            nextPosition = chunk.lastPosition() + 1;
        }
    }

    @Override
    public void visitInvalidBytes(long startOffset, long endOffset) {
        damage.recordEntries(segment, startOffset, endOffset);
    }

    private void addDamageThrough(long lastPosition) {
        if (nextPosition <= lastPosition) {
            parts.add(ChunkRun.createDamaged(run.epoch(), nextPosition, lastPosition));
        }
    }
}
