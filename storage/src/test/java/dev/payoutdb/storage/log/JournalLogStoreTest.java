package dev.payoutdb.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.LogChunk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class JournalLogStoreTest {
    private final Random random = new Random(1);
    private final ManualLoop loop = new ManualLoop(random);
    private final CrashingDisk disk = new CrashingDisk();

    @Test
    void groupsConcurrentSyncsIntoOneWriteAndOneFsync() {
        LogStore store = JournalLogStore.open(disk, loop, 1 << 20);
        appendChunk(store.getLog(0), 10);
        syncStore(store);
        disk.writeCount = 0;
        disk.syncCount = 0;
        List<Integer> completed = new ArrayList<>();
        for (int shard : List.of(0, 1, 2)) {
            appendChunk(store.getLog(shard), 10);
            store.sync(() -> completed.add(shard));
        }
        loop.runUntilIdle();
        store.sync(() -> completed.add(3));
        assertThat(completed).containsExactly(0, 1, 2);
        loop.runUntilIdle();
        assertThat(completed).containsExactly(0, 1, 2, 3);
        assertThat(disk.writeCount).isEqualTo(1);
        assertThat(disk.syncCount).isEqualTo(1);
    }

    @Test
    void readsTailFromMemoryAndMergesFileReadsOfInterleavedChunks() {
        LogStore store = JournalLogStore.open(disk, loop, 64 << 20);
        disk.readCount = 0;
        for (int i = 1; i <= 40_000; i++) {
            appendChunk(store.getLog(i % 4), 100);
            if (i % 1_000 == 0) {
                syncStore(store);
            }
        }
        assertThat(store.getLog(1).read(9_000, 10_000, Integer.MAX_VALUE)).hasSize(1_000);
        assertThat(disk.readCount).isZero();
        assertThat(store.getLog(1).read(0, 10_000, Integer.MAX_VALUE)).hasSize(10_000);
        assertThat(disk.readCount).isBetween(1, 20);
    }

    @Test
    void readsAheadOfASequentialReaderOnOtherThreads() {
        LogStore store = JournalLogStore.open(disk, loop, 8 << 20);
        ShardLog log = store.getLog(0);
        List<LogChunk> expected = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
            expected.add(appendChunk(log, 100_000));
            appendChunk(store.getLog(1), i % 2 == 0 ? 100 : 10_000);
            if (i % 70 == 0) {
                syncStore(store);
            }
        }
        syncStore(store);

        List<LogChunk> actual = new ArrayList<>(log.read(0, 300, 1 << 20));
        while (actual.size() < expected.size()) {
            loop.runUntilIdle();
            disk.readCount = 0;
            actual.addAll(log.read(actual.size(), 300, 1 << 20));
            assertThat(disk.readCount).isZero();
        }

        assertThat(actual).isEqualTo(expected);
    }

    @Test
    void returnsNoChunkThatWasReadAheadBeforeItsTruncation() {
        LogStore store = JournalLogStore.open(disk, loop, 8 << 20);
        ShardLog log = store.getLog(0);
        for (int i = 0; i < 10; i++) {
            appendChunk(log, 1_000);
        }
        syncStore(store);
        assertThat(log.read(0, 10, 1_000)).hasSize(1);
        loop.runUntilIdle();

        log.truncateAfter(1);
        LogChunk replacement = appendChunk(log, 999);

        assertThat(log.read(1, 10, 1_000)).containsExactly(replacement);
    }

    @Test
    void opensAndTrimsOnAnAlmostFullDiskWithoutAllocatingItsExtension() {
        LogStore store = JournalLogStore.open(disk, loop, 32 << 20);
        appendChunk(store.getLog(0), 100_000);
        store.close();
        disk.usableBytes = 8_192;
        disk.writtenByteCount = 0;

        LogStore reopened = JournalLogStore.open(disk, loop, 32 << 20);
        reopened.getLog(0).trimThrough(1);
        syncStore(reopened);

        assertThat(reopened.getDamageCount()).isZero();
        assertThat(disk.writtenByteCount).isLessThan(disk.usableBytes);
    }

    @Test
    void boundsUnsyncedBytesWhenLoopNeverRuns() {
        ShardLog log = JournalLogStore.open(disk, loop, 4 << 20).getLog(0);
        List<LogChunk> chunks = new ArrayList<>();
        for (int i = 0; i < 20; i++) {
            chunks.add(appendChunk(log, 1 << 20));
        }
        assertThat(ShardModel.readFrom(log).chunks()).isEqualTo(chunks);
        disk.losePower(random);
        assertThat(JournalLogStore.open(disk, loop, 4 << 20).getLog(0).getEnd().getPosition())
                .isGreaterThanOrEqualTo(16);
    }

    @Test
    void idleShardKeepsItsStateWithoutPinningOldSegments() {
        LogStore store = JournalLogStore.open(disk, loop, 1_000);
        ShardLog idleLog = store.getLog(7);
        appendChunk(idleLog, 50);
        appendChunk(idleLog, 50);
        idleLog.trimThrough(1);
        idleLog.markCommitted(2);
        idleLog.setMetadata(ByteString.copyFromUtf8("promise"));
        ShardModel expected = ShardModel.readFrom(idleLog);
        for (int i = 0; i < 1_000; i++) {
            appendChunk(store.getLog(0), 200);
            store.getLog(0).trimThrough(i);
            syncStore(store);
        }
        assertThat(store.getSizeBytes()).isLessThan(10_000);
        assertThat(disk.listSegments()).hasSizeLessThan(8);
        disk.losePower(random);
        assertThat(ShardModel.readFrom(JournalLogStore.open(disk, loop, 1_000).getLog(7)))
                .isEqualTo(expected);
    }

    @Test
    void oneTrimFreesTheSegmentsThatIdleShardsPin() {
        LogStore store = JournalLogStore.open(disk, loop, 1 << 20);
        List<ShardModel> expected = fillBehindIdleShards(store);
        store.getLog(0).trimThrough(Long.MAX_VALUE);
        syncStore(store);
        assertCompacted(store, expected);
    }

    @Test
    void resumesCompactionAfterRestart() {
        LogStore store = JournalLogStore.open(disk, loop, 1 << 20);
        List<ShardModel> expected = fillBehindIdleShards(store);
        store.getLog(0).trimThrough(Long.MAX_VALUE);
        store.close();
        LogStore reopened = JournalLogStore.open(disk, loop, 1 << 20);
        loop.runUntilIdle();
        assertCompacted(reopened, expected);
    }

    @Test
    void deletesObsoleteSegmentsAfterRestart() {
        LogStore store = JournalLogStore.open(disk, loop, 300);
        for (int i = 0; i < 10; i++) {
            appendChunk(store.getLog(0), 300);
        }
        store.getLog(0).trimThrough(10);
        store.close();
        assertThat(disk.listSegments()).hasSizeGreaterThan(5);
        JournalLogStore.open(disk, loop, 300);
        loop.runUntilIdle();
        assertThat(disk.listSegments()).hasSize(1);
    }

    @Test
    void endsCompactionWhenSegmentHeadersOutweighTheChunks() {
        LogStore store = JournalLogStore.open(disk, loop, 1);
        store.getLog(0).setMetadata(ByteString.copyFrom(new byte[1_000]));
        for (int i = 0; i < 10; i++) {
            appendChunk(store.getLog(0), 10);
        }
        store.getLog(0).trimThrough(1);
        for (int stepCount = 0; loop.runStep(); stepCount++) {
            assertThat(stepCount).isLessThan(1_000);
        }
    }

    @Test
    void neverRetriesFailedFsync() {
        LogStore store = JournalLogStore.open(disk, loop, 1 << 20);
        appendChunk(store.getLog(0), 10);
        syncStore(store);
        appendChunk(store.getLog(0), 10);
        List<String> completed = new ArrayList<>();
        store.sync(() -> completed.add("durable"));
        disk.failAfter(1);
        disk.syncCount = 0;
        assertThatThrownBy(loop::runUntilIdle).isInstanceOf(UncheckedIOException.class);
        assertThatThrownBy(store::close).hasMessageContaining("unusable");
        loop.runUntilIdle();
        assertThat(completed).isEmpty();
        assertThat(disk.syncCount).isZero();
    }

    @Test
    void storesLastWriteAgainAfterFailedFsync() {
        LogStore store = JournalLogStore.open(disk, loop, 1 << 20);
        appendChunk(store.getLog(0), 10);
        syncStore(store);
        appendChunk(store.getLog(0), 5_000);
        disk.failAfter(1);
        assertThatThrownBy(() -> syncStore(store)).isInstanceOf(UncheckedIOException.class);

        ShardModel reopened =
                ShardModel.readFrom(JournalLogStore.open(disk, loop, 1 << 20).getLog(0));
        disk.losePower(random);

        assertThat(reopened.chunks()).hasSize(2);
        assertThat(ShardModel.readFrom(JournalLogStore.open(disk, loop, 1 << 20).getLog(0)))
                .isEqualTo(reopened);
    }

    @Test
    void flippedBitIsReportedUnlessItIsInLastWriteOrUnusedBytes() {
        ShardModel expected = ShardModel.readFrom(writeSegments());
        ShardModel withoutLastWrite =
                expected.withChunks(expected.base(), expected.chunks().subList(0, 9));
        int lastWriteBytes =
                Entry.HEADER_BYTES + Entry.computeSize(expected.chunks().getLast());
        String lastName = disk.listSegments().getLast();
        byte[] lastPayload = expected.chunks().getLast().toByteArray();
        int endOffset = Bytes.indexOf(disk.getContent(lastName), lastPayload) + lastPayload.length;
        int cutCount = 0;
        for (String name : disk.listSegments()) {
            for (int offset = 0; offset < disk.getContent(name).length; offset++) {
                CrashingDisk copy = disk.copyDisk();
                copy.getContent(name)[offset] ^= (byte) (1 << random.nextInt(8));
                LogStore store = JournalLogStore.open(copy, loop, 300);
                if (store.getDamageCount() > 0) {
                    assertThat(store.getDamagedFiles()).containsExactly(name);
                } else {
                    ShardModel actual = ShardModel.readFrom(store.getLog(0));
                    boolean isInLastWrite =
                            name.equals(lastName) && offset < endOffset && offset >= endOffset - lastWriteBytes;
                    assertThat(actual)
                            .as("file=%s offset=%d", name, offset)
                            .isIn(expected, isInLastWrite ? withoutLastWrite : expected);
                    cutCount += actual.equals(expected) ? 0 : 1;
                }
            }
        }
        assertThat(cutCount).isBetween(1, lastWriteBytes);
    }

    @Test
    void readStopsBeforeDamagedChunkAndServesLaterOnes() {
        ShardLog log = writeSegments();
        List<LogChunk> chunks = log.read(0, 10, Integer.MAX_VALUE);
        String name = disk.listSegments().getFirst();
        disk.getContent(name)[
                Bytes.indexOf(disk.getContent(name), chunks.get(1).getEvidence().toByteArray())] ^= 1;

        assertThat(log.read(0, 10, Integer.MAX_VALUE)).isEqualTo(chunks.subList(0, 1));
        assertThat(log.findDamage(0)).contains(new ShardLog.DamagedRange(1, 2));
        assertThat(log.read(2, 10, Integer.MAX_VALUE)).isEqualTo(chunks.subList(2, 10));
        log.archiveAfter(0);
        assertThat(disk.listFiles()).contains("archive-s0-e1-p1-1.1.log", "archive-s0-e1-p3-10.1.log");
    }

    @Test
    void reportsAnyMissingSegment() {
        writeSegments();
        assertThat(disk.listSegments()).hasSizeGreaterThanOrEqualTo(3);
        for (String name : disk.listSegments()) {
            CrashingDisk copy = disk.copyDisk();
            copy.deleteFile(name);
            assertThat(JournalLogStore.open(copy, loop, 300).getDamagedFiles()).containsExactly(name);
        }
    }

    @Test
    void reportsTruncationAtEveryOffsetAlsoAfterAnotherRestart() {
        ShardModel expected = ShardModel.readFrom(writeSegments());
        for (String name : disk.listSegments()) {
            for (int size = 0; size < disk.getContent(name).length; size++) {
                CrashingDisk copy = disk.copyDisk();
                copy.openFile(name).truncate(size);
                JournalLogStore.open(copy, loop, 300).close();
                LogStore store = JournalLogStore.open(copy, loop, 300);
                ShardLog log = store.getLog(0);
                if (!ShardModel.readFrom(log).equals(expected)) {
                    assertThat(store.getDamagedFiles()).as("size=%d", size).containsExactly(name);
                    assertThat(log.hasDamage() || log.mayHaveLostChanges()).isTrue();
                }
            }
        }
    }

    @Test
    void sparseStoreKeepsFewIndexEntriesAndReopensWithoutReadingOldSegments() {
        LogStore store = JournalLogStore.openSparse(disk, loop, 32 << 10);
        for (int i = 1; i <= 100_000; i++) {
            appendChunk(store.getLog(i % 4), 20);
            if (i % 500 == 0) {
                syncStore(store);
            }
        }
        ShardModel expected = ShardModel.readFrom(store.getLog(1));
        assertThat(expected.chunks()).hasSize(25_000);
        assertThat(store.getIndexEntryCount()).isLessThan(2_000);
        disk.losePower(random);
        disk.readByteCount = 0;

        LogStore reopened = JournalLogStore.openSparse(disk, loop, 32 << 10);

        assertThat(disk.readByteCount).isLessThan(store.getSizeBytes() / 4);
        assertThat(reopened.getIndexEntryCount()).isLessThan(2_000);
        assertThat(ShardModel.readFrom(reopened.getLog(1))).isEqualTo(expected);
    }

    @Test
    void distinguishesNewerFormatFromCorruption() {
        writeSegments();
        ByteBuffer content = ByteBuffer.wrap(disk.getContent(disk.listSegments().getLast()));
        content.putInt(8, 4);
        CRC32C checksum = new CRC32C();
        checksum.update(content.array(), 0, 16);
        content.putInt(16, (int) checksum.getValue());
        assertThatThrownBy(() -> JournalLogStore.open(disk, loop, 300))
                .isInstanceOf(UnsupportedFormatException.class)
                .hasMessageContaining("has formatVersion=4");
    }

    @Test
    void archiveIsDurableAndOpensAsJournal() {
        ShardLog log = writeSegments();
        List<LogChunk> expected = log.read(4, 10, Integer.MAX_VALUE);
        log.archiveAfter(4);
        log.archiveAfter(4);
        log.archiveAfter(10);
        disk.losePower(random);
        assertThat(disk.listFiles())
                .filteredOn(name -> name.startsWith("archive"))
                .containsExactly("archive-s0-e1-p5-10.1.log", "archive-s0-e1-p5-10.2.log");
        CrashingDisk other = new CrashingDisk();
        other.openFile(Segment.formatFileName(1))
                .write(0, ByteBuffer.wrap(disk.getContent("archive-s0-e1-p5-10.1.log")));
        assertThat(ShardModel.readFrom(JournalLogStore.open(other, loop, 300).getLog(0))
                        .chunks())
                .isEqualTo(expected);
    }

    @Test
    void rejectsInvalidChangesWithoutWritingThem() {
        LogStore store = JournalLogStore.open(disk, loop, 1_000);
        ShardLog log = store.getLog(0);
        log.append(ShardModel.createChunk(2, 1, 2, 5, random));
        log.append(ShardModel.createChunk(2, 3, 2, 5, random));
        log.markCommitted(2);
        log.trimThrough(2);
        long sizeBytes = store.getSizeBytes();
        List<Runnable> invalidCalls = List.of(
                () -> log.append(ShardModel.createChunk(2, 6, 1, 5, random)),
                () -> log.append(ShardModel.createChunk(1, 5, 1, 5, random)),
                () -> log.append(ShardModel.createChunk(new Epoch(2, 1), 5, 1, 5, random)),
                () -> log.replaceChunk(ShardModel.createChunk(new Epoch(2, 1), 3, 2, 5, random)),
                () -> log.append(ShardModel.createChunk(2, 5, 0, 5, random)),
                () -> log.replaceChunk(ShardModel.createChunk(3, 3, 2, 5, random)),
                () -> log.replaceChunk(ShardModel.createChunk(2, 1, 2, 5, random)),
                () -> log.truncateAfter(0),
                () -> log.truncateAfter(3),
                () -> log.markCommitted(5),
                () -> log.read(1, 4, 100),
                () -> log.getEpochAt(5));
        invalidCalls.forEach(call -> assertThatThrownBy(call::run).isInstanceOf(IllegalArgumentException.class));
        assertThat(store.getSizeBytes()).isEqualTo(sizeBytes);
    }

    /** Writes 20 MiB to shard 0, and among them 1.2 MiB to shards 1 to 39. Returns the state of those. */
    private List<ShardModel> fillBehindIdleShards(LogStore store) {
        for (int round = 0; round < 20; round++) {
            for (int shard = 1; shard < 40; shard++) {
                appendChunk(store.getLog(shard), round == 0 ? 30_000 : 100);
            }
            appendChunk(store.getLog(0), 1 << 20);
        }
        syncStore(store);
        assertThat(store.getSizeBytes()).isGreaterThan(20 << 20);
        return readIdleShards(store);
    }

    private static List<ShardModel> readIdleShards(LogStore store) {
        return IntStream.range(1, 40)
                .mapToObj(shard -> ShardModel.readFrom(store.getLog(shard)))
                .toList();
    }

    /** The bound is twice the live bytes plus three segments. */
    private void assertCompacted(LogStore store, List<ShardModel> expected) {
        assertThat(store.getSizeBytes()).isLessThan(6 << 20);
        disk.losePower(random);
        assertThat(readIdleShards(JournalLogStore.open(disk, loop, 1 << 20))).isEqualTo(expected);
    }

    /** Writes 10 chunks, each with its own fsync, into three segments. */
    private ShardLog writeSegments() {
        LogStore store = JournalLogStore.open(disk, loop, 300);
        for (int i = 0; i < 10; i++) {
            appendChunk(store.getLog(0), 50);
            syncStore(store);
        }
        return store.getLog(0);
    }

    private LogChunk appendChunk(ShardLog log, int size) {
        LogChunk chunk = ShardModel.createChunk(1, log.getEnd().getPosition() + 1, 1, size, random);
        log.append(chunk);
        return chunk;
    }

    private void syncStore(LogStore store) {
        store.sync(() -> {});
        loop.runUntilIdle();
    }
}
