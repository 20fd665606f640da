package dev.payoutdb.cli.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvInputTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "acme-1\nidempotency_key\nzenith-1\n",
                "acme 1\nidempotency_key\nzenith 1\n",
                "acme 1\nidempotency_key\n",
                "Feb 2027:w1\nidempotency_key\nmarch:w1\n",
                ",acme-1,\nresolve_as,idempotency_key,bank_confirmation\npaid,zenith-1,letter\n"
            })
    void refusesKeyAboveHeader(String text) {
        assertThatThrownBy(() -> readKeys(text)).hasMessageContaining("row 1 is above the header");
    }

    @Test
    void skipsTitlesAboveKeys() throws IOException {
        assertThat(
                        readKeys(
                                "sep=,\nPayouts to cancel at 10:30\nDate:,2027-01-15\n\nidempotency_key,note\nacme-1,Left in May\n"))
                .containsExactly("acme-1");
    }

    private List<String> readKeys(String text) throws IOException {
        Path path = Files.writeString(directory.resolve("keys.csv"), text);
        List<String> keys = new ArrayList<>();
        try (CsvInput input = new CsvInput(path, new CsvOptions(), List.of("idempotency_key"))) {
            for (CsvInput.Row row = input.readRow(); row != null; row = input.readRow()) {
                keys.add(row.getCell("idempotency_key"));
            }
        }
        return keys;
    }
}
