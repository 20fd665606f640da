package dev.payoutdb.storage.log;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** The expected state of one shard's log. */
record ShardModel(LogPoint base, List<LogChunk> chunks, long committedPosition, ByteString metadata) {
    static ShardModel readFrom(ShardLog log) {
        return new ShardModel(
                log.getBase(),
                log.read(log.getBase().getPosition(), Long.MAX_VALUE, Integer.MAX_VALUE),
                log.getCommittedPosition(),
                log.getMetadata());
    }

    /** Returns the epoch {@code number} with an ID that follows from it. */
    static Epoch createEpoch(long number) {
        return new Epoch(number, Math.toIntExact(number * 7));
    }

    static LogChunk createChunk(long epoch, long firstPosition, int recordCount, int size, Random random) {
        return createChunk(createEpoch(epoch), firstPosition, recordCount, size, random);
    }

    static LogChunk createChunk(Epoch epoch, long firstPosition, int recordCount, int size, Random random) {
        byte[] evidence = new byte[size];
        random.nextBytes(evidence);
        return LogChunk.newBuilder()
                .setEpoch(epoch.number())
                .setEpochId(epoch.id())
                .setFirstPosition(firstPosition)
                .setRecordCount(recordCount)
                .setEvidence(ByteString.copyFrom(evidence))
                .build();
    }

    /** Returns the point after the first {@code chunkCount} chunks. */
    LogPoint getBoundary(int chunkCount) {
        if (chunkCount == 0) {
            return base;
        }
        LogChunk chunk = chunks.get(chunkCount - 1);
        return Protos.getLastPoint(chunk);
    }

    LogPoint getEnd() {
        return getBoundary(chunks.size());
    }

    ShardModel withChunks(LogPoint newBase, List<LogChunk> newChunks) {
        return new ShardModel(newBase, List.copyOf(newChunks), committedPosition, metadata);
    }

    List<LogChunk> read(long afterPosition, long endPosition, int maxBytes) {
        List<LogChunk> result = new ArrayList<>();
        int totalBytes = 0;
        for (LogChunk chunk : chunks) {
            boolean overlaps = Math.max(afterPosition + 1, chunk.getFirstPosition())
                    <= Math.min(endPosition, Protos.getLastPosition(chunk));
            if (overlaps && totalBytes < maxBytes) {
                result.add(chunk);
                totalBytes += chunk.getSerializedSize();
            }
        }
        return result;
    }

    LogSummary getSummary() {
        LogSummary.Builder summary = LogSummary.newBuilder().setBase(base).setEndPosition(getEnd().getPosition());
        for (int i = 0; i < chunks.size(); i++) {
            LogChunk chunk = chunks.get(i);
            if (i == 0 || chunk.getEpoch() != chunks.get(i - 1).getEpoch()) {
                summary.addEpochStarts(Protos.getFirstPoint(chunk));
            }
        }
        return summary.build();
    }
}
