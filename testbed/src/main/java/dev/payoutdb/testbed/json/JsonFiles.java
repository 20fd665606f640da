package dev.payoutdb.testbed.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** Stores records as JSON files with snake_case names. */
public final class JsonFiles {
    public static final ObjectMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .addModule(new SimpleModule().addSerializer(Path.class, ToStringSerializer.instance))
            .build();

    private JsonFiles() {}

    public static <T> T read(Path path, Class<T> type) {
        try {
            return MAPPER.readValue(Files.readAllBytes(path), type);
        } catch (IOException exception) {
            throw new UncheckedIOException("Cannot read " + path, exception);
        }
    }

    public static void write(Path path, Object value) {
        try {
            writeText(path, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
        } catch (IOException exception) {
            throw new UncheckedIOException("Cannot write " + path, exception);
        }
    }

    /** Replaces {@code path} atomically, with a file that only its owner can access. */
    public static void writeText(Path path, String text) throws IOException {
        // A temporary file has the permissions rw-------.
        Path temporaryPath =
                Files.createTempFile(requireNonNull(path.toAbsolutePath().getParent()), ".", ".tmp");
        Files.writeString(temporaryPath, text);
        try (FileChannel channel = FileChannel.open(temporaryPath, StandardOpenOption.WRITE)) {
            channel.force(false);
        }
        Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    }
}
