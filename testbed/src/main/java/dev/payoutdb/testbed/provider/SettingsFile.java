package dev.payoutdb.testbed.provider;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** The provider's current settings, which survive a restart. It is thread-safe. */
final class SettingsFile {
    private final Path path;
    private volatile ProviderSettings settings;

    SettingsFile(Path directory) throws IOException {
        this.path = directory.resolve("settings.json");
        this.settings = ProviderSettings.DEFAULTS.merge(Files.exists(path) ? Files.readString(path) : "{}");
    }

    ProviderSettings getSettings() {
        return settings;
    }

    /** Applies {@link ProviderSettings#merge}, blocking. */
    synchronized ProviderSettings updateSettings(String changes) {
        ProviderSettings merged = settings.merge(changes);
        Path temporaryPath = path.resolveSibling("settings.json.new");
        try {
            Files.writeString(
                    temporaryPath,
                    merged.toJson(),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
            Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write " + path, e);
        }
        settings = merged;
        return merged;
    }
}
