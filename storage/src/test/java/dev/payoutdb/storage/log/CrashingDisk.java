package dev.payoutdb.storage.log;

import dev.payoutdb.core.runtime.Disk;
import dev.payoutdb.core.runtime.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** An in-memory disk. A power loss keeps any subset of the unsynced directory changes and pieces of writes. */
final class CrashingDisk implements Disk {
    private final Map<String, MemoryFile> files = new TreeMap<>();
    private final Map<String, MemoryFile> durableFiles = new TreeMap<>();
    private int operationsUntilFailure = -1;
    int readCount;
    long readByteCount;
    int writeCount;
    long writtenByteCount;
    int syncCount;
    long usableBytes = Long.MAX_VALUE;

    /** Makes one later operation that changes the disk fail, after {@code operationCount} have succeeded. */
    void failAfter(int operationCount) {
        operationsUntilFailure = operationCount;
    }

    void losePower(Random random) {
        Set<String> names = new TreeSet<>(files.keySet());
        names.addAll(durableFiles.keySet());
        for (String name : names) {
            if (random.nextBoolean()) {
                files.compute(name, (_, _) -> durableFiles.get(name));
            }
        }
        files.values().forEach(file -> file.losePower(random));
        durableFiles.clear();
        durableFiles.putAll(files);
    }

    /** Makes every read of the byte at {@code offset} fail, until that byte is written again. */
    void failReadsAt(String name, int offset) {
        files.get(name).unreadableOffset = offset;
    }

    /** Returns the live content of a file. */
    byte[] getContent(String name) {
        return files.get(name).content;
    }

    List<String> listSegments() {
        return listFiles().stream()
                .filter(name -> Segment.parseSequence(name).isPresent())
                .toList();
    }

    CrashingDisk copyDisk() {
        CrashingDisk copy = new CrashingDisk();
        files.forEach((name, file) -> copy.openFile(name).write(0, ByteBuffer.wrap(file.content)));
        return copy;
    }

    private void countOperation() {
        if (operationsUntilFailure >= 0 && operationsUntilFailure-- == 0) {
            throw new UncheckedIOException(new IOException("Injected disk failure"));
        }
    }

    @Override
    public DiskFile openFile(String name) {
        return files.computeIfAbsent(name, _ -> new MemoryFile());
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public void renameFile(String sourceName, String targetName) {
        countOperation();
        files.put(targetName, files.remove(sourceName));
    }

    @Override
    public void deleteFile(String name) {
        countOperation();
        files.remove(name);
    }

    @Override
    public void syncDirectory() {
        countOperation();
        durableFiles.clear();
        durableFiles.putAll(files);
    }

    @Override
    public long getUsableBytes() {
        return usableBytes;
    }

    private final class MemoryFile implements DiskFile {
        private byte[] content = new byte[0];
        private byte[] durableContent = new byte[0];
        /** As in Linux, a failed fsync clears these bits without storing the bytes. */
        private final BitSet dirtyBytes = new BitSet();

        private int unreadableOffset = -1;

        void losePower(Random random) {
            int shorterLength = Math.min(content.length, durableContent.length);
            int longerLength = Math.max(content.length, durableContent.length);
            int length = random.nextBoolean() ? longerLength : random.nextInt(shorterLength, longerLength + 1);
            byte[] result = Arrays.copyOf(durableContent, length);
            double keepProbability = random.nextBoolean() ? 0.9 : random.nextDouble();
            int copyLimit = Math.min(length, content.length);
            for (int offset = 0; offset < copyLimit; offset += 32) {
                if (random.nextDouble() < keepProbability) {
                    System.arraycopy(content, offset, result, offset, Math.min(32, copyLimit - offset));
                }
            }
            content = result;
            durableContent = result.clone();
            dirtyBytes.clear();
        }

        @Override
        public long getSize() {
            return content.length;
        }

        @Override
        public void write(long offset, ByteBuffer source) {
            countOperation();
            writeCount++;
            writtenByteCount += source.remaining();
            if (offset + source.remaining() > content.length) {
                content = Arrays.copyOf(content, (int) offset + source.remaining());
            }
            dirtyBytes.set((int) offset, (int) offset + source.remaining());
            if (coversUnreadableByte(offset, source)) {
                unreadableOffset = -1;
            }
            source.get(content, (int) offset, source.remaining());
        }

        @Override
        public void read(long offset, ByteBuffer target) {
            readCount++;
            readByteCount += target.remaining();
            if (offset + target.remaining() > content.length) {
                throw new UncheckedIOException(new EOFException());
            }
            if (coversUnreadableByte(offset, target)) {
                throw new UncheckedIOException(new IOException("Injected read error"));
            }
            target.put(content, (int) offset, target.remaining());
        }

        private boolean coversUnreadableByte(long offset, ByteBuffer buffer) {
            return unreadableOffset >= offset && unreadableOffset < offset + buffer.remaining();
        }

        @Override
        public void truncate(long size) {
            countOperation();
            content = Arrays.copyOf(content, (int) Math.min(size, content.length));
        }

        @Override
        public void sync() {
            BitSet syncedBytes = dirtyBytes.get(0, content.length);
            dirtyBytes.clear();
            countOperation();
            syncCount++;
            durableContent = Arrays.copyOf(durableContent, content.length);
            syncedBytes.stream().forEach(offset -> durableContent[offset] = content[offset]);
        }

        @Override
        public void close() {}
    }
}
