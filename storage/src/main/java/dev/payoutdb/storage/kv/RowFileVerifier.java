package dev.payoutdb.storage.kv;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.zip.CRC32C;

/** Compares a row file with the checksum that its manifest has. */
final class RowFileVerifier {
    private static final int BUFFER_BYTES = 1 << 20;

    private RowFileVerifier() {}

    /**
     * Describes the damage in the first {@code byteCount} bytes of {@code file}. It bypasses the page cache if the file system can, to
     * test the disk itself.
     *
     * @param onVerified receives the size of each read, and may block to limit the rate
     */
    static Optional<String> findDamage(Path file, long byteCount, int expectedChecksum, LongConsumer onVerified)
            throws IOException {
        CRC32C checksum = new CRC32C();
        try (FileChannel channel = openUncached(file);
                Arena arena = Arena.ofConfined()) {
            ByteBuffer buffer = arena.allocate(BUFFER_BYTES, BUFFER_BYTES).asByteBuffer();
            for (long offset = 0; offset < byteCount; offset += BUFFER_BYTES) {
                int length = (int) Math.min(BUFFER_BYTES, byteCount - offset);
                if (channel.read(buffer.clear(), offset) < length) {
                    return Optional.of("file=%s ends before byte_count=%d".formatted(file, byteCount));
                }
                checksum.update(buffer.position(0).limit(length));
                onVerified.accept(length);
            }
        } catch (IOException e) {
            if (e instanceof NoSuchFileException || RocksErrors.isLostData(e)) {
                return Optional.of("file=%s is unreadable: %s".formatted(file, e));
            }
            throw e;
        }
        return (int) checksum.getValue() == expectedChecksum
                ? Optional.empty()
                : Optional.of("file=%s fails its checksum".formatted(file));
    }

    private static FileChannel openUncached(Path file) throws IOException {
        try {
            // Naming this class causes a compiler warning that cannot be suppressed.
            OpenOption direct = (OpenOption) Class.forName("com.sun.nio.file.ExtendedOpenOption")
                    .getField("DIRECT")
                    .get(null);
            return FileChannel.open(file, StandardOpenOption.READ, direct);
        } catch (IOException | ReflectiveOperationException | UnsupportedOperationException _) {
            return FileChannel.open(file, StandardOpenOption.READ);
        }
    }
}
