package dev.payoutdb.storage.kv;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Verifies the files that RocksDB reads: tables, the manifest, and the file that names the manifest. */
final class RocksFiles {
    static final String CURRENT_FILE_NAME = "CURRENT";

    // The record format of the manifest, from RocksDB's db/log_format.h and util/crc32c.h.
    private static final int BLOCK_BYTES = 32 << 10;
    private static final int RECORD_HEADER_BYTES = 7;
    private static final int CHECKSUM_MASK_DELTA = 0xa282ead8;

    private RocksFiles() {}

    /** Verifies every block of a table. It bypasses the page cache if the file system can, to test the disk itself. */
    static void verifyTable(Path file) throws RocksDBException {
        try {
            verifyTable(file, true);
        } catch (RocksDBException e) {
            if (RocksErrors.isDamage(e)) {
                throw e;
            }
            verifyTable(file, false);
        }
    }

    static void verifyTable(Path file, boolean usesDirectReads) throws RocksDBException {
        // New options have an empty block cache, so that the index and the filter are read too.
        try (RocksOptions options = new RocksOptions();
                SstFileReader reader =
                        new SstFileReader(options.getDatabaseOptions().setUseDirectReads(usesDirectReads))) {
            reader.open(file.toString());
            reader.verifyChecksum();
        }
    }

    /** Returns the damage in the first {@code byteCount} bytes of {@code manifest}, or in the file that names it. */
    static Optional<String> findManifestDamage(Path manifest, long byteCount) throws IOException {
        Path current = manifest.resolveSibling(CURRENT_FILE_NAME);
        try (InputStream input = Files.newInputStream(manifest)) {
            if (!Files.readString(current, StandardCharsets.ISO_8859_1).equals(manifest.getFileName() + "\n")) {
                return Optional.of("file=%s does not name %s".formatted(current, manifest.getFileName()));
            }
            for (long offset = 0; offset < byteCount; offset += BLOCK_BYTES) {
                int length = (int) Math.min(BLOCK_BYTES, byteCount - offset);
                byte[] block = input.readNBytes(length);
                if (block.length < length || !isValidBlock(block)) {
                    return Optional.of("file=%s has an invalid block at offset=%d".formatted(manifest, offset));
                }
            }
            return Optional.empty();
        } catch (NoSuchFileException e) {
            return Optional.of("file=%s is missing".formatted(e.getFile()));
        }
    }

    private static boolean isValidBlock(byte[] bytes) {
        ByteBuffer block = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        while (block.remaining() >= RECORD_HEADER_BYTES) {
            int storedChecksum = block.getInt();
            // The checksum covers the type byte and the payload.
            int length = 1 + Short.toUnsignedInt(block.getShort());
            if (length > block.remaining()) {
                return false;
            }
            CRC32C checksum = new CRC32C();
            checksum.update(bytes, block.position(), length);
            if (Integer.rotateRight((int) checksum.getValue(), 15) + CHECKSUM_MASK_DELTA != storedChecksum) {
                return false;
            }
            block.position(block.position() + length);
        }
        return true;
    }
}
