package dev.payoutdb.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.storage.log.LogStore.VerificationStep;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Damages the files of a journal with a random history, and compares what it still serves with a model. */
class JournalDamageTest {
    private static final int SHARD_COUNT = 3;

    private final CrashingDisk disk = new CrashingDisk();
    /** For each shard, its state after each change. */
    private final List<List<ShardModel>> histories = new ArrayList<>();

    private final Set<LogPoint> committedPoints = new HashSet<>();
    private Random random;
    private ManualLoop loop;
    private JournalLogStore store;
    private int segmentBytes;
    private boolean sparse;
    private int lastEpochId;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("journal.seeds", 300));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void flippedBitInClosedJournalLosesAtMostOneChunk(long seed) {
        writeHistory(seed);
        store.close();
        flipUsedBit();

        openStore();

        int lostCount = 0;
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            List<LogChunk> lost = new ArrayList<>(histories.get(shard).getLast().chunks());
            lost.removeAll(readVerifiedChunks(store.getLog(shard)));
            lostCount += lost.size();
        }
        assertThat(lostCount).isLessThanOrEqualTo(1);
        repairAndReopen();
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void verificationFindsFlippedBitAndRepairRestoresEverything(long seed) {
        writeHistory(seed);
        runVerificationPass();
        assertThat(store.getDamageCount()).isZero();
        flipUsedBit();

        runVerificationPass();

        assertThat(store.getDamageCount()).isEqualTo(1);
        assertThat(repairAndReopen())
                .isEqualTo(histories.stream().map(List::getLast).toList());
    }

    @Test
    void repairOfASegmentThatWasTruncatedWhileOpenSurvivesARestart() {
        random = new Random(1);
        segmentBytes = 1 << 20;
        openStore();
        store.getLog(0).setMetadata(ByteString.copyFromUtf8("first"));
        store.close();
        openStore();
        store.getLog(0).setMetadata(ByteString.copyFrom(new byte[1_000]));
        store.sync(() -> {});
        runVerificationPass();
        disk.openFile(disk.listSegments().getLast()).truncate(500);

        runVerificationPass();
        assertThat(store.getDamageCount()).isPositive();
        store.getLog(0).setMetadata(ByteString.copyFromUtf8("last"));
        store.completeRepair();
        runVerificationPass();
        store.close();
        openStore();

        assertThat(store.getDamageCount()).isZero();
        assertThat(store.getLog(0).mayHaveLostChanges()).isFalse();
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void anyDamageLeavesAnEarlierStateAndIsNeverSilent(long seed) {
        writeHistory(seed);
        store.close();
        List<String> names = new ArrayList<>(disk.listSegments());
        // With the newest segment and its predecessor's end marker both lost, the rest is an intact, older journal.
        names.remove(names.size() - 1 - random.nextInt(Math.min(2, names.size())));
        for (int remainingCount = random.nextInt(1, 4); remainingCount > 0 && !names.isEmpty(); remainingCount--) {
            damageSegment(names.remove(random.nextInt(names.size())));
        }

        openStore();

        repairAndReopen();
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void unreadableBlockOfOpenJournalIsRepaired(long seed) {
        writeHistory(seed);
        String name = disk.listSegments().get(random.nextInt(disk.listSegments().size()));
        disk.failReadsAt(name, random.nextInt(countUsedBytes(name)));

        runVerificationPass();

        assertThat(store.getDamageCount()).isPositive();
        assertThat(repairAndReopen())
                .isEqualTo(histories.stream().map(List::getLast).toList());
    }

    @Test
    void repairsADamagedSegmentThatIsTruncatedAtAnyOffsetBeforeALostHeader() {
        random = new Random(1);
        segmentBytes = 400;
        for (int size = 200; size < 300; size++) {
            List.copyOf(disk.listFiles()).forEach(disk::deleteFile);
            openStore();
            while (disk.listSegments().size() < 3) {
                ShardLog log = store.getLog(0);
                log.append(ShardModel.createChunk(1, log.getEnd().getPosition() + 1, 1, 5, random));
                log.markCommitted(log.getEnd().getPosition());
                store.sync(() -> {});
                loop.runUntilIdle();
            }
            List<LogChunk> chunks = readVerifiedChunks(store.getLog(0));
            store.close();
            disk.getContent(disk.listSegments().getFirst())[190] ^= 1;
            disk.openFile(disk.listSegments().getFirst()).truncate(size);
            disk.getContent(disk.listSegments().get(1))[SegmentHeader.SEQUENCE_OFFSET] ^= 1;

            openStore();
            ShardLog log = store.getLog(0);
            chunks.stream()
                    .filter(chunk -> log.isDamagedAt(chunk.getFirstPosition()))
                    .forEach(log::replaceChunk);
            store.completeRepair();
            loop.runUntilIdle();

            assertThat(store.getDamagedFiles()).isEmpty();
            assertThat(readVerifiedChunks(log)).isEqualTo(chunks);
            store.close();
        }
    }

    private void damageSegment(String name) {
        // Zeros up to the end of the newest segment are an older journal, which no local check can recognize.
        int limit = countUsedBytes(name) - Entry.HEADER_BYTES;
        int offset = random.nextInt(limit);
        switch (random.nextInt(4)) {
            case 0 -> disk.deleteFile(name);
            case 1 -> disk.openFile(name).truncate(offset);
            default ->
                Arrays.fill(disk.getContent(name), offset, Math.min(limit, offset + random.nextInt(1, 600)), (byte)
                        random.nextInt(2));
        }
    }

    /** Checks each log against its history, replaces its damaged chunks, and checks that the result is durable and clean. */
    private List<ShardModel> repairAndReopen() {
        runVerificationPass();
        List<ShardModel> expected = new ArrayList<>();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            ShardLog log = store.getLog(shard);
            ShardModel model = findMatchingState(log, histories.get(shard));
            assertThat(model.chunks()).containsAll(readVerifiedChunks(log));
            model.chunks().stream()
                    .filter(chunk -> log.isDamagedAt(chunk.getFirstPosition()))
                    .forEach(log::replaceChunk);
            expected.add(model);
        }
        store.completeRepair();
        store.sync(() -> {});
        loop.runUntilIdle();
        assertThat(store.getDamagedFiles()).isEmpty();
        disk.losePower(random);
        openStore();
        runVerificationPass();
        assertThat(store.getDamageCount()).isZero();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            assertThat(store.getLog(shard).mayHaveLostChanges()).isFalse();
            assertThat(ShardModel.readFrom(store.getLog(shard))).isEqualTo(expected.get(shard));
        }
        return expected;
    }

    private ShardModel findMatchingState(ShardLog log, List<ShardModel> history) {
        if (!log.mayHaveLostChanges() && !log.getMetadata().isEmpty()) {
            assertThat(log.getSummary()).isEqualTo(history.getLast().getSummary());
            return history.getLast();
        }
        long committedPosition = log.getCommittedPosition();
        if (committedPosition > log.getBase().getPosition()) {
            assertThat(committedPoints).contains(log.getPointAt(committedPosition));
        }
        // A lost trim leaves older chunks before newer ones, so the chunks are followed backward through all states.
        List<LogChunk> chunks = new ArrayList<>();
        for (LogPoint point = log.getEnd(); !point.equals(log.getBase()); ) {
            point = prependChunk(history, point, chunks);
        }
        ShardModel model = new ShardModel(log.getBase(), chunks, committedPosition, log.getMetadata());
        assertThat(log.getSummary()).isEqualTo(model.getSummary());
        return model;
    }

    /** Prepends the chunk that ends at {@code end}, and returns the record that it followed. */
    private static LogPoint prependChunk(List<ShardModel> history, LogPoint end, List<LogChunk> chunks) {
        for (ShardModel state : history) {
            for (int i = 0; i < state.chunks().size(); i++) {
                if (state.getBoundary(i + 1).equals(end)) {
                    chunks.addFirst(state.chunks().get(i));
                    return state.getBoundary(i);
                }
            }
        }
        throw new AssertionError("The log never had a chunk that ends at " + end);
    }

    private static List<LogChunk> readVerifiedChunks(ShardLog log) {
        List<LogChunk> chunks = new ArrayList<>();
        for (long position = log.getBase().getPosition();
                position < log.getEnd().getPosition(); ) {
            List<LogChunk> page = log.read(position, Long.MAX_VALUE, 500);
            chunks.addAll(page);
            position = page.isEmpty()
                    ? log.findDamage(position).orElseThrow().endPosition()
                    : Protos.getLastPosition(page.getLast());
        }
        return chunks;
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void passCoversASegmentThatIsWrittenAndNotYetKnownToBeDurable(long seed) {
        writeHistory(seed);
        loop.runUntilIdle();
        String newest = disk.listSegments().getLast();
        store.getLog(SHARD_COUNT).setMetadata(ByteString.copyFrom(new byte[segmentBytes]));
        store.getLog(SHARD_COUNT).setMetadata(ByteString.copyFromUtf8("next segment"));
        store.sync(() -> {});
        while (disk.listSegments().getLast().equals(newest)) {
            assertThat(loop.runStep()).isTrue();
        }
        disk.getContent(disk.listSegments().getLast())[0] ^= 1;

        List<VerificationStep> steps = new ArrayList<>();
        do {
            store.verifyNext(Integer.MAX_VALUE, steps::add);
            loop.runUntilIdle();
        } while (!steps.getLast().passComplete());

        assertThat(store.getDamageCount()).isPositive();
    }

    private void runVerificationPass() {
        List<VerificationStep> steps = new ArrayList<>();
        do {
            store.verifyNext(random.nextInt(1, 2_000), steps::add);
            loop.runUntilIdle();
        } while (!steps.getLast().passComplete());
    }

    private void flipUsedBit() {
        String name = disk.listFiles().get(random.nextInt(disk.listFiles().size()));
        disk.getContent(name)[random.nextInt(countUsedBytes(name))] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }

    private int countUsedBytes(String name) {
        byte[] content = disk.getContent(name);
        return IntStream.range(0, content.length)
                        .filter(i -> content[i] != 0)
                        .max()
                        .orElseThrow()
                + 1;
    }

    private void openStore() {
        loop = new ManualLoop(random);
        store = sparse
                ? JournalLogStore.openSparse(disk, loop, segmentBytes)
                : JournalLogStore.open(disk, loop, segmentBytes);
    }

    private void writeHistory(long seed) {
        random = new Random(Hashing.murmur3_128().hashLong(seed).asLong());
        segmentBytes = List.of(200, 1_000, 50_000).get((int) (seed % 3));
        sparse = random.nextBoolean();
        openStore();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            store.getLog(shard).setMetadata(ByteString.copyFromUtf8("initial"));
            histories.add(new ArrayList<>(List.of(ShardModel.readFrom(store.getLog(shard)))));
            appendChunk(shard, startEpoch(shard));
        }
        for (int remainingCount = random.nextInt(20, 200); remainingCount > 0; remainingCount--) {
            changeShard(random.nextInt(20) == 0 ? 0 : random.nextInt(1, SHARD_COUNT));
            if (remainingCount == 1 || random.nextBoolean()) {
                store.sync(() -> {});
                loop.runUntilIdle();
            }
        }
    }

    /** As in the protocol, a new epoch follows every truncation, so an (epoch, position) identifies all before it. */
    private void changeShard(int shard) {
        ShardLog log = store.getLog(shard);
        ShardModel model = histories.get(shard).getLast();
        int chunkCount = random.nextInt(model.chunks().size() + 1);
        long boundary = model.getBoundary(chunkCount).getPosition();
        int choice = random.nextInt(60);
        if (choice < 3) {
            log.trimThrough(boundary);
        } else if (choice < 6 && boundary >= model.committedPosition()) {
            log.truncateAfter(boundary);
            appendChunk(shard, startEpoch(shard));
        } else if (choice < 10) {
            log.markCommitted(boundary);
            IntStream.rangeClosed(0, chunkCount).mapToObj(model::getBoundary).forEach(committedPoints::add);
        } else if (choice < 12) {
            log.setMetadata(ByteString.copyFromUtf8("metadata " + random.nextInt()));
        } else if (choice < 13) {
            log.reset(startEpoch(shard).createPoint(random.nextInt(100)));
        } else {
            appendChunk(shard, choice < 16 ? startEpoch(shard) : Epoch.of(model.getEnd()));
        }
        histories.get(shard).add(ShardModel.readFrom(log));
    }

    /** As after a rollback, the number may be that of a truncated epoch. */
    private Epoch startEpoch(int shard) {
        return new Epoch(store.getLog(shard).getEnd().getEpoch() + 1, ++lastEpochId);
    }

    private void appendChunk(int shard, Epoch epoch) {
        ShardLog log = store.getLog(shard);
        log.append(ShardModel.createChunk(
                epoch, log.getEnd().getPosition() + 1, random.nextInt(1, 4), random.nextInt(80), random));
        histories.get(shard).add(ShardModel.readFrom(log));
    }
}
