package dev.payoutdb.core.topology;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SettingTest {
    @Test
    void documentsEverySettingWithItsDefaultAndRange() throws IOException {
        List<String> rowsWithoutMeaning = Files.readAllLines(Path.of("../docs/settings.md")).stream()
                .filter(line -> line.startsWith("| `"))
                .map(row -> row.replaceFirst(" [^|]+\\|$", ""))
                .toList();

        assertThat(rowsWithoutMeaning)
                .containsExactlyInAnyOrderElementsOf(
                        Stream.of(Setting.values()).map(SettingTest::formatRow).toList());
    }

    private static String formatRow(Setting setting) {
        return "| `%s` | %s | %s to %s |"
                .formatted(
                        setting.name().toLowerCase(Locale.ROOT),
                        setting.getDefaultValue(),
                        setting.getMinimum(),
                        setting.getMaximum());
    }
}
