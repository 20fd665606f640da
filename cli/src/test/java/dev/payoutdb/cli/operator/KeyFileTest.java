package dev.payoutdb.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.cli.csv.CsvOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyFileTest {
    private static final String ROWS = "idempotency_key,shard,version,resolve_as\r\n\"k1\",0,7,\r\n\"k2\",0,81,\r\n";

    @TempDir
    Path directory;

    @Test
    void readsAWholeExportAndAPlainList() throws IOException {
        assertThat(readRows(ROWS + "#count,\"2\",,\r\n", false))
                .containsExactly(new KeyFile.Row("k1", 7), new KeyFile.Row("k2", 81));
        assertThat(readRows("idempotency_key\nk1", false))
                .containsExactly(new KeyFile.Row("k1", ResolutionFile.CURRENT_VERSION));
    }

    @Test
    void refusesAnExportThatIsCutAtAnyCharacter() {
        for (int length = ROWS.indexOf('\r'); length <= ROWS.length(); length++) {
            String text = ROWS.substring(0, length);
            assertThatThrownBy(() -> readRows(text, false), "%s", text)
                    .hasMessageFindingMatch("cut off|cut short|not valid CSV");
        }
    }

    @Test
    void readsAPartialExportOnRequest() throws IOException {
        assertThat(readRows(ROWS, true)).hasSize(2);
    }

    private List<KeyFile.Row> readRows(String text, boolean allowsPartialExport) throws IOException {
        List<KeyFile.Row> rows = new ArrayList<>();
        Path path = Files.writeString(directory.resolve("keys.csv"), text);
        KeyFile.readRows(path, new CsvOptions(), allowsPartialExport, 1, rows::addAll);
        return rows;
    }
}
