package dev.payoutdb.server.protocol;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ChunkPage;
import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.storage.log.ShardLog;
import dev.payoutdb.storage.log.ShardLog.DamagedRange;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt to replace the damaged chunks of a log, which asks each source in turn for those that remain. An epoch ID and a
 * position identify a chunk, so any node or witness that has it is a valid source, and the reads need no fence.
 */
public final class LogRepair {
    private static final Logger LOG = LoggerFactory.getLogger(LogRepair.class);
    private static final long PAGE_TIMEOUT_MS = 1_000;
    private static final int MAX_TIMEOUT_DOUBLINGS = 3;

    /**
     * What to repair.
     *
     * @param log returns the log, which may be another one after each reply
     */
    public record Target(Scope scope, int shard, Supplier<ShardLog> log) {}

    private final Target target;
    private final Iterator<String> sources;
    private final ChunkRead.Content content;
    private final long timeoutMs;
    private final Consumer<Boolean> onFinished;
    private boolean allAnswered = true;

    private LogRepair(
            Target target,
            List<String> sources,
            ChunkRead.Content content,
            long timeoutMs,
            Consumer<Boolean> onFinished) {
        this.target = target;
        this.sources = sources.iterator();
        this.content = content;
        this.timeoutMs = timeoutMs;
        this.onFinished = onFinished;
    }

    /**
     * Starts an attempt.
     *
     * @param content {@code RECORDS} to accept only chunks with their bodies, or {@code EVIDENCE} to do without bodies
     * @param failedAttemptCount lengthens the timeout, so that a slow link makes progress
     * @param onFinished learns whether every source that was asked has answered
     */
    public static void startAttempt(
            Target target,
            List<String> sources,
            ChunkRead.Content content,
            int failedAttemptCount,
            Consumer<Boolean> onFinished) {
        long timeoutMs = PAGE_TIMEOUT_MS << Math.min(failedAttemptCount, MAX_TIMEOUT_DOUBLINGS);
        new LogRepair(target, sources, content, timeoutMs, onFinished).readNextSource();
    }

    private void readNextSource() {
        if (sources.hasNext() && target.log().get().hasDamage()) {
            requestPage(sources.next(), 0);
        } else {
            onFinished.accept(allAnswered);
        }
    }

    private void requestPage(String source, long afterPosition) {
        DamagedRange range = target.log().get().findDamage(afterPosition).orElse(null);
        if (range == null) {
            readNextSource();
            return;
        }
        ChunkRead.Builder read = ChunkRead.newBuilder()
                .setContent(content)
                .setAfterPosition(range.afterPosition())
                .setEndPosition(range.endPosition())
                .setMaxPageCount(1)
                .setSkipUnavailable(true);
        target.scope()
                .request(
                        source,
                        Envelope.newBuilder().setShard(target.shard()).setChunkRead(read),
                        timeoutMs,
                        reply -> receivePage(source, range, reply.getChunkPage()),
                        () -> {
                            allAnswered = false;
                            readNextSource();
                        });
    }

    private void receivePage(String source, DamagedRange range, ChunkPage page) {
        ShardLog log = target.log().get();
        List<LogChunk> replacements = page.getChunksList().stream()
                .filter(chunk -> isReplacement(log, chunk))
                .toList();
        replacements.forEach(log::replaceChunk);
        if (!replacements.isEmpty()) {
            LOG.info("Replaced chunk_count={} of shard={} from source={}", replacements.size(), target.shard(), source);
        }
        requestPage(source, page.getExhausted() || page.getRefused() ? range.endPosition() : page.getThroughPosition());
    }

    private boolean isReplacement(ShardLog log, LogChunk chunk) {
        long position = chunk.getFirstPosition();
        return position > log.getBase().getPosition()
                && Protos.getLastPosition(chunk) <= log.getEnd().getPosition()
                && log.isDamagedAt(position)
                && log.contains(Protos.getFirstPoint(chunk))
                && // A node's committed chunk without bodies needs a later epoch start, which a repair cannot supply.
                (!chunk.getBodiesMissing()
                        || (content == ChunkRead.Content.EVIDENCE && position > log.getCommittedPosition()));
    }
}
