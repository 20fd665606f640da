package dev.payoutdb.server.process;

import com.google.common.hash.Hashing;
import dev.payoutdb.core.proto.ClusterRecords;
import dev.payoutdb.storage.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator's durable copy of the {@link ClusterRecords}: a format version, a checksum and the content in Base64. */
final class RecordFile {
    private static final Logger LOG = LoggerFactory.getLogger(RecordFile.class);
    private static final String FORMAT_VERSION = "1";

    private final Path path;

    RecordFile(DataDirectory directory) {
        path = directory.getZooKeeperPath().resolve("cluster-records");
    }

    /** Returns no records if the file is missing or damaged. The other coordinators then supply them. */
    ClusterRecords readRecords() {
        try {
            String text = Files.readString(path, StandardCharsets.ISO_8859_1);
            String content = extractContent(text);
            if (text.equals(formatFile(content))) {
                return ClusterRecords.parseFrom(Base64.getDecoder().decode(content));
            }
            LOG.error("{} is damaged. Its records are read from the other coordinators.", path);
            return ClusterRecords.getDefaultInstance();
        } catch (NoSuchFileException _) {
            return ClusterRecords.getDefaultInstance();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + path, e);
        }
    }

    /** Describes the file's damage, if it has any. */
    Optional<String> findDamage() {
        try {
            String text = Files.readString(path, StandardCharsets.ISO_8859_1);
            return text.equals(formatFile(extractContent(text)))
                    ? Optional.empty()
                    : Optional.of("file=%s fails its checksum".formatted(path));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + path, e);
        }
    }

    private static String extractContent(String text) {
        return text.substring(text.lastIndexOf(' ') + 1).strip();
    }

    void writeRecords(ClusterRecords records) {
        try {
            DurableFiles.writePrivateFile(path, formatFile(Base64.getEncoder().encodeToString(records.toByteArray())));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write " + path, e);
        }
    }

    private static String formatFile(String content) {
        return FORMAT_VERSION + " " + Hashing.crc32c().hashString(content, StandardCharsets.ISO_8859_1) + " " + content
                + "\n";
    }
}
