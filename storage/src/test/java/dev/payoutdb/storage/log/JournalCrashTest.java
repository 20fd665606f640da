package dev.payoutdb.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the journal with a model through random changes, disk failures, kills and power losses. */
class JournalCrashTest {
    private static final int SHARD_COUNT = 3;
    /** The later seeds use a sparse store. */
    private static final int DENSE_SEED_COUNT = 300;

    private final CrashingDisk disk = new CrashingDisk();
    /** The state after each change since the last open. */
    private final List<List<ShardModel>> history = new ArrayList<>();

    private Random random;
    private ManualLoop loop;
    private JournalLogStore store;
    private int durableIndex;
    private boolean sparse;

    static LongStream listSeeds() {
        return LongStream.range(0, 2 * DENSE_SEED_COUNT);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void crashLeavesPrefixThatIncludesAllSyncedChanges(long seed) {
        random = new Random(Hashing.murmur3_128().hashLong(seed).asLong());
        sparse = seed >= DENSE_SEED_COUNT;
        int segmentBytes = List.of(1, 200, 1_000, 8_000).get((int) (seed % 4));
        ShardModel empty = new ShardModel(LogPoint.getDefaultInstance(), List.of(), 0, ByteString.EMPTY);
        history.add(Collections.nCopies(SHARD_COUNT, empty));
        for (int crashCount = 0; crashCount < 20; crashCount++) {
            disk.failAfter(random.nextBoolean() ? random.nextInt(60) : -1);
            try {
                openAndVerify(segmentBytes);
                for (int remainingSteps = random.nextInt(200); remainingSteps > 0; remainingSteps--) {
                    runRandomStep();
                }
                if (random.nextInt(5) == 0) {
                    store.close();
                    durableIndex = history.size() - 1;
                    loop.runUntilIdle();
                }
            } catch (UncheckedIOException e) {
                assertThat(e).hasMessageContaining("Injected");
            }
            // Otherwise only the process dies, and its unsynced writes stay visible.
            if (random.nextInt(4) != 0) {
                disk.losePower(random);
            }
        }
        disk.failAfter(-1);
        openAndVerify(segmentBytes);
    }

    private void openAndVerify(int segmentBytes) {
        loop = new ManualLoop(random);
        store = sparse
                ? JournalLogStore.openSparse(disk, loop, segmentBytes)
                : JournalLogStore.open(disk, loop, segmentBytes);
        List<ShardModel> recovered = IntStream.range(0, SHARD_COUNT)
                .mapToObj(shard -> ShardModel.readFrom(store.getLog(shard)))
                .toList();
        assertThat(history.lastIndexOf(recovered)).isGreaterThanOrEqualTo(durableIndex);
        history.clear();
        history.add(recovered);
        durableIndex = 0;
    }

    private void runRandomStep() {
        // Shard 0 is nearly idle, so that its chunks outlive their segments.
        int shard = random.nextInt(30) == 0 ? 0 : random.nextInt(1, SHARD_COUNT);
        int choice = random.nextInt(10);
        if (choice < 3) {
            loop.runStep();
        } else if (choice < 4) {
            int syncedIndex = history.size() - 1;
            store.sync(() -> {
                assertThat(syncedIndex).as("callback order").isGreaterThanOrEqualTo(durableIndex);
                durableIndex = syncedIndex;
            });
        } else if (choice < 5) {
            verifyQueries(store.getLog(shard), history.getLast().get(shard));
        } else {
            List<ShardModel> state = new ArrayList<>(history.getLast());
            state.set(shard, changeShard(store.getLog(shard), state.get(shard)));
            history.add(state);
        }
    }

    private ShardModel changeShard(ShardLog log, ShardModel model) {
        List<LogChunk> chunks = new ArrayList<>(model.chunks());
        int chunkCount = random.nextInt(chunks.size() + 1);
        LogPoint boundary = model.getBoundary(chunkCount);
        int choice = random.nextInt(40);
        if (choice < 6) {
            boolean insideNextChunk =
                    chunkCount < chunks.size() && chunks.get(chunkCount).getRecordCount() > 1;
            log.trimThrough(boundary.getPosition() + (insideNextChunk ? 1 : 0));
            while (sparse && !model.getBoundary(chunkCount).equals(log.getBase())) {
                chunkCount--;
            }
            return model.withChunks(model.getBoundary(chunkCount), chunks.subList(chunkCount, chunks.size()));
        } else if (choice < 9 && boundary.getPosition() >= model.committedPosition()) {
            log.truncateAfter(boundary.getPosition());
            return model.withChunks(model.base(), chunks.subList(0, chunkCount));
        } else if (choice < 12) {
            log.markCommitted(boundary.getPosition());
            return new ShardModel(model.base(), chunks, boundary.getPosition(), model.metadata());
        } else if (choice < 14) {
            ByteString metadata = ByteString.copyFromUtf8("m".repeat(random.nextInt(40)));
            log.setMetadata(metadata);
            return new ShardModel(model.base(), chunks, model.committedPosition(), metadata);
        } else if (choice < 15) {
            LogPoint base = ShardModel.createEpoch(random.nextInt(5)).createPoint(random.nextInt(50));
            log.reset(base);
            return new ShardModel(base, List.of(), 0, model.metadata());
        } else if (choice < 19 && chunkCount < chunks.size()) {
            LogChunk restored = chunks.get(chunkCount).toBuilder()
                    .setBodiesMissing(false)
                    .setBodies(ByteString.copyFromUtf8("bodies"))
                    .build();
            log.replaceChunk(restored);
            chunks.set(chunkCount, restored);
            return model.withChunks(model.base(), chunks);
        }
        long epoch = model.getEnd().getEpoch() + (random.nextInt(5) == 0 ? 1 : 0);
        // Few sizes, so that a new entry often ends exactly where an entry from before a crash began.
        LogChunk chunk = ShardModel.createChunk(
                        epoch, model.getEnd().getPosition() + 1, random.nextInt(1, 4), 40 * random.nextInt(3), random)
                .toBuilder()
                .setBodiesMissing(random.nextBoolean())
                .build();
        log.append(chunk);
        chunks.add(chunk);
        return model.withChunks(model.base(), chunks);
    }

    private void verifyQueries(ShardLog log, ShardModel model) {
        assertThat(ShardModel.readFrom(log)).isEqualTo(model);
        assertThat(log.getEnd()).isEqualTo(model.getEnd());
        assertThat(log.getSummary()).isEqualTo(model.getSummary());
        assertThat(log.getEpochAt(model.base().getPosition()))
                .isEqualTo(model.base().getEpoch());
        for (LogChunk chunk : model.chunks()) {
            long position = chunk.getFirstPosition() + random.nextInt(chunk.getRecordCount());
            assertThat(log.getEpochAt(position)).isEqualTo(chunk.getEpoch());
            assertThat(log.areBodiesMissing(position)).isEqualTo(chunk.getBodiesMissing());
        }
        long afterPosition =
                random.nextLong(model.base().getPosition(), model.getEnd().getPosition() + 2);
        long endPosition = afterPosition + random.nextInt(12);
        int maxBytes = random.nextInt(1, 300);
        assertThat(log.read(afterPosition, endPosition, maxBytes))
                .isEqualTo(model.read(afterPosition, endPosition, maxBytes));
    }
}
