package dev.payoutdb.simulation.runtime;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.runtime.Disk;
import dev.payoutdb.core.runtime.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * A directory with a page cache. A crash of the process keeps its unsynced changes, still unsynced. A power cut loses or
 * tears unsynced writes, and keeps an arbitrary subset of the unsynced directory changes.
 */
public final class SimulatedDisk implements Disk {
    private static final long USABLE_BYTES = 1L << 40;

    private final SeededRandom random;
    private final StorageFaults faults;
    private final NavigableMap<String, SimulatedFile> visibleFiles = new TreeMap<>();
    private final NavigableMap<String, SimulatedFile> durableFiles = new TreeMap<>();
    private final List<Consumer<Map<String, SimulatedFile>>> unsyncedDirectoryChanges = new ArrayList<>();
    private long capacityBytes = USABLE_BYTES;

    public SimulatedDisk(SeededRandom random, StorageFaults faults) {
        this.random = random;
        this.faults = faults;
    }

    @Override
    public DiskFile openFile(String name) {
        SimulatedFile existing = visibleFiles.get(name);
        if (existing != null) {
            return new Handle(name, existing);
        }
        SimulatedFile created = new SimulatedFile();
        changeDirectory(files -> files.put(name, created));
        return new Handle(name, created);
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(visibleFiles.keySet());
    }

    @Override
    public void renameFile(String sourceName, String targetName) {
        SimulatedFile file = requireNonNull(visibleFiles.get(sourceName), sourceName);
        changeDirectory(files -> {
            files.remove(sourceName);
            files.put(targetName, file);
        });
    }

    @Override
    public void deleteFile(String name) {
        changeDirectory(files -> files.remove(name));
    }

    @Override
    public void syncDirectory() {
        faults.checkPower();
        unsyncedDirectoryChanges.forEach(change -> change.accept(durableFiles));
        unsyncedDirectoryChanges.clear();
    }

    @Override
    public long getUsableBytes() {
        return faults.isFull() ? 0 : Math.max(0, capacityBytes - computeUsedBytes());
    }

    /** Limits the disk's size. The zeros at the end of a file take no space, as in a sparse file. */
    public void setCapacityBytes(long capacityBytes) {
        this.capacityBytes = capacityBytes;
    }

    private long computeUsedBytes() {
        return capacityBytes == USABLE_BYTES
                ? 0
                : visibleFiles.values().stream()
                        .mapToLong(SimulatedFile::getUsedSize)
                        .sum();
    }

    public void cutPower() {
        unsyncedDirectoryChanges.stream()
                .filter(_ -> random.nextBoolean())
                .forEach(change -> change.accept(durableFiles));
        unsyncedDirectoryChanges.clear();
        visibleFiles.clear();
        visibleFiles.putAll(durableFiles);
        visibleFiles.values().forEach(file -> file.cutPower(random));
    }

    /** Flips a bit, zeroes a sector or cuts off the end of a random file, if any file has contents. */
    public void corruptRandomFile() {
        List<SimulatedFile> files = visibleFiles.values().stream()
                .filter(file -> file.getUsedSize() > 0)
                .toList();
        if (!files.isEmpty()) {
            SimulatedFile file = random.drawElement(files);
            int offset = random.nextInt(file.getUsedSize());
            switch (random.nextInt(4)) {
                case 0 -> file.zeroSector(offset);
                case 1 -> file.loseTail(offset);
                default -> file.flipBit(offset, random.nextInt(Byte.SIZE));
            }
        }
    }

    /** Flips one bit in the first stored copy of {@code bytes}. */
    public void flipBitIn(ByteString bytes) {
        damageAt(bytes, (file, offset) -> file.flipBit(offset, 0));
    }

    /** Truncates the file with the first stored copy of {@code bytes} just after that copy. */
    public void truncateAfter(ByteString bytes) {
        damageAt(bytes, (file, offset) -> file.loseTail(offset + bytes.size()));
    }

    private void damageAt(ByteString bytes, ObjIntConsumer<SimulatedFile> damage) {
        SimulatedFile file = visibleFiles.values().stream()
                .filter(candidate -> candidate.findBytes(bytes.toByteArray()) >= 0)
                .findFirst()
                .orElseThrow();
        damage.accept(file, file.findBytes(bytes.toByteArray()));
    }

    /** Returns what a snapshot of the volume would hold now. */
    public SimulatedDisk copyDurable() {
        SimulatedDisk copy = new SimulatedDisk(random, faults);
        durableFiles.forEach((name, file) -> copy.durableFiles.put(name, file.copyDurable()));
        copy.visibleFiles.putAll(copy.durableFiles);

        return copy;
    }

    private void changeDirectory(Consumer<Map<String, SimulatedFile>> change) {
        faults.checkPower();
        change.accept(visibleFiles);
        unsyncedDirectoryChanges.add(change);
    }

    private final class Handle implements DiskFile {
        private final String name;
        private final SimulatedFile file;
        private boolean closed;

        Handle(String name, SimulatedFile file) {
            this.name = name;
            this.file = file;
        }

        @Override
        public long getSize() {
            checkOpen();
            return file.getSize();
        }

        @Override
        public void write(long offset, ByteBuffer source) {
            checkOpen();
            faults.checkPower();
            boolean fails = faults.isFull() && offset + source.remaining() > file.getSize();
            byte[] bytes = new byte[fails ? random.nextInt(source.remaining() + 1) : source.remaining()];
            source.get(bytes);
            file.write(Math.toIntExact(offset), bytes);
            if (fails) {
                throw faults.createError("no space left for file=" + name);
            }
            if (computeUsedBytes() > capacityBytes) {
                throw new UncheckedIOException(
                        new IOException("file=%s exceeds capacityBytes=%d".formatted(name, capacityBytes)));
            }
        }

        @Override
        public void read(long offset, ByteBuffer target) {
            checkOpen();
            if (offset + target.remaining() > file.getSize()) {
                throw new UncheckedIOException(
                        new IOException("Read of %d bytes at offset=%d exceeds size=%d of file=%s"
                                .formatted(target.remaining(), offset, file.getSize(), name)));
            }
            file.read(Math.toIntExact(offset), target);
        }

        @Override
        public void truncate(long size) {
            checkOpen();
            faults.checkPower();
            file.truncate(Math.toIntExact(size));
        }

        @Override
        public void sync() {
            checkOpen();
            faults.checkPower();
            if (faults.consumeSyncFailure()) {
                file.failSync(random);
                throw faults.createError("fsync failed for file=" + name);
            }
            file.sync();
        }

        @Override
        public void close() {
            closed = true;
        }

        private void checkOpen() {
            checkState(!closed, "Used the closed file=%s", name);
        }
    }
}
