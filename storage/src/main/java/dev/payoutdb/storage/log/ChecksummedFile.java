package dev.payoutdb.storage.log;

import dev.payoutdb.core.runtime.Disk;
import dev.payoutdb.core.runtime.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file that is replaced as a whole, and whose content is followed by its CRC32C. The journal can recompute it. */
record ChecksummedFile(Disk disk, String name) {
    private static final Logger LOG = LoggerFactory.getLogger(ChecksummedFile.class);

    boolean isPresent() {
        return disk.listFiles().contains(name);
    }

    /** Returns the content, or nothing if the file is absent or damaged. */
    Optional<ByteBuffer> readContent() {
        if (!isPresent()) {
            return Optional.empty();
        }
        try (DiskFile file = disk.openFile(name)) {
            long size = file.getSize();
            if (size <= Integer.BYTES || size >= Integer.MAX_VALUE) {
                return Optional.empty();
            }
            ByteBuffer bytes = ByteBuffer.allocate((int) size);
            file.read(0, bytes);
            ByteBuffer content = bytes.slice(0, bytes.limit() - Integer.BYTES);
            return Optional.of(content).filter(_ -> computeChecksum(content) == bytes.getInt(content.limit()));
        } catch (UncheckedIOException e) {
            LOG.warn("Cannot read file={}", name, e);
            return Optional.empty();
        }
    }

    void writeContent(ByteBuffer content) {
        String temporaryName = name + SegmentWriter.TEMPORARY_SUFFIX;
        try (DiskFile file = disk.openFile(temporaryName)) {
            file.write(0, content.duplicate());
            file.write(content.remaining(), ByteBuffer.allocate(Integer.BYTES).putInt(0, computeChecksum(content)));
            file.sync();
        }
        disk.renameFile(temporaryName, name);
        disk.syncDirectory();
    }

    void deleteIfPresent() {
        if (isPresent()) {
            disk.deleteFile(name);
            disk.syncDirectory();
        }
    }

    private static int computeChecksum(ByteBuffer content) {
        CRC32C checksum = new CRC32C();
        checksum.update(content.duplicate());
        return (int) checksum.getValue();
    }
}
