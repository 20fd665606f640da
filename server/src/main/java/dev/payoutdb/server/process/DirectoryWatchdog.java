package dev.payoutdb.server.process;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Stops a process whose data directory was deleted, moved or replaced. Its open files would go on accepting fsyncs, so
 * it would acknowledge writes that no restart finds.
 */
final class DirectoryWatchdog {
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

    /** The device and inode of each watched path. */
    private final Map<Path, Object> fileKeys = new LinkedHashMap<>();

    /** Watches those of {@code paths} that exist now. */
    DirectoryWatchdog(List<Path> paths) {
        paths.forEach(path -> findFileKey(path).ifPresent(key -> fileKeys.put(path, key)));
    }

    void start(Consumer<Throwable> fatalErrorHandler) {
        Thread.ofPlatform().name("directory-watchdog").daemon().start(() -> {
            while (true) {
                Uninterruptibles.sleepUninterruptibly(CHECK_INTERVAL);
                fileKeys.forEach((path, key) -> {
                    if (!findFileKey(path).equals(Optional.of(key))) {
                        fatalErrorHandler.accept(new IllegalStateException(
                                "path=%s of the data directory was deleted, moved or replaced while the process ran"
                                        .formatted(path)));
                    }
                });
            }
        });
    }

    private static Optional<Object> findFileKey(Path path) {
        try {
            return Optional.ofNullable(
                    Files.readAttributes(path, BasicFileAttributes.class).fileKey());
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read the attributes of path=" + path, e);
        }
    }
}
