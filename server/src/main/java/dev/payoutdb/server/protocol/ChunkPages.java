package dev.payoutdb.server.protocol;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ChunkPage;
import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.storage.log.ShardLog;
import java.util.List;

/** Answers a {@link ChunkRead} from a log. Witnesses and nodes both serve it. */
public final class ChunkPages {

    private ChunkPages() {}

    public static ChunkPage createRefusal(ChunkRead read) {
        return ChunkPage.newBuilder()
                .setAfterPosition(read.getAfterPosition())
                .setLast(true)
                .setRefused(true)
                .build();
    }

    /** Returns the first page of {@code read}. It is marked as the last only if it ends the range. */
    public static ChunkPage readPage(ShardLog log, ChunkRead read, int pageBytes) {
        boolean readsBodies = read.getContent() == ChunkRead.Content.BODIES;
        long basePosition = log.getBase().getPosition();
        boolean skipsUnavailable = readsBodies || read.getSkipUnavailable();
        if (!skipsUnavailable && read.getAfterPosition() < basePosition) {
            return createRefusal(read);
        }
        long endPosition = Math.min(read.getEndPosition(), log.getEnd().getPosition());
        ChunkPage.Builder page = ChunkPage.newBuilder().setAfterPosition(read.getAfterPosition());
        long position = Math.max(read.getAfterPosition(), basePosition);
        while (readsBodies && position < endPosition && log.areBodiesMissing(position + 1)) {
            position++;
        }
        if (position < endPosition) {
            List<LogChunk> chunks = log.read(position, endPosition, pageBytes);
            if (chunks.isEmpty()) {
                if (!skipsUnavailable) {
                    return createRefusal(read);
                }
                position = log.findDamage(position).orElseThrow().endPosition();
            }
            for (LogChunk chunk : chunks) {
                position = Protos.getLastPosition(chunk);
                if (!readsBodies) {
                    page.addChunks(read.getContent() == ChunkRead.Content.RECORDS ? chunk : Protos.stripBodies(chunk));
                } else if (!chunk.getBodies().isEmpty()) {
                    page.addChunks(LogChunk.newBuilder().setBodies(chunk.getBodies()));
                }
            }
        }
        boolean exhausted = position >= endPosition;
        return page.setThroughPosition(position)
                .setExhausted(exhausted)
                .setLast(exhausted)
                .build();
    }

    /** Returns the timestamp of the chunk that holds {@code position}, or 0 if {@code log} cannot read it. */
    public static long readTimestampMs(ShardLog log, long position) {
        if (position <= log.getBase().getPosition() || position > log.getEnd().getPosition()) {
            return 0;
        }
        List<LogChunk> chunks = log.read(position - 1, position, 1);
        return chunks.isEmpty() ? 0 : chunks.getFirst().getTimestampMs();
    }
}
