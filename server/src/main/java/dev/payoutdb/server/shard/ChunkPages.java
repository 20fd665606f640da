package dev.payoutdb.server.shard;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ChunkPage;
import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.storage.log.ShardLog;
import java.util.function.Consumer;

/** Answers a {@link ChunkRead} from a log. Witnesses and nodes both serve it. */
public final class ChunkPages {
    private static final int MAX_PAGE_COUNT = 16;

    private ChunkPages() {}

    public static ChunkPage createRefusal(ChunkRead read) {
        return ChunkPage.newBuilder()
                .setAfterPosition(read.getAfterPosition())
                .setLast(true)
                .setRefused(true)
                .build();
    }

    public static void read(ShardLog log, ChunkRead read, int pageBytes, Consumer<ChunkPage> output) {
        boolean readsBodies = read.getContent() == ChunkRead.Content.BODIES;
        long basePosition = log.getBase().getPosition();
        if (!readsBodies && read.getAfterPosition() < basePosition) {
            output.accept(createRefusal(read));
            return;
        }
        long endPosition = Math.min(read.getEndPosition(), log.getEnd().getPosition());
        long afterPosition = read.getAfterPosition();
        for (int pagesLeft = Math.clamp(read.getMaxPageCount(), 1, MAX_PAGE_COUNT); pagesLeft > 0; pagesLeft--) {
            ChunkPage.Builder page = ChunkPage.newBuilder().setAfterPosition(afterPosition);
            long position = Math.max(afterPosition, basePosition);
            while (readsBodies && position < endPosition && log.areBodiesMissing(position + 1)) {
                position++;
            }
            if (position < endPosition) {
                for (LogChunk chunk : log.read(position, endPosition, pageBytes)) {
                    position = Protos.getLastPosition(chunk);
                    if (!readsBodies) {
                        page.addChunks(Protos.stripBodies(chunk));
                    } else if (!chunk.getBodies().isEmpty()) {
                        page.addChunks(LogChunk.newBuilder().setBodies(chunk.getBodies()));
                    }
                }
            }
            boolean exhausted = position >= endPosition;
            output.accept(page.setThroughPosition(position)
                    .setExhausted(exhausted)
                    .setLast(exhausted || pagesLeft == 1)
                    .build());
            if (exhausted) {
                return;
            }
            afterPosition = position;
        }
    }
}
