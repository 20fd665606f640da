package dev.payoutdb.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.client.model.Resolution;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class ResolutionFileTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"resolved_as,paid,resolved_as", "state,paid,state", "Ergebnis,bezahlt,ergebnis", "'',paid,column 3"})
    void refusesDefaultAnswerThatWouldOverrideAnotherColumn(String header, String cell, String expectedColumn) {
        assertThatThrownBy(() ->
                        readFile("idempotency_key,version,%s\nk,7,%s\n".formatted(header, cell), "--as=cancelled"))
                .hasMessageContainingAll("row 2", expectedColumn, "--as would override");
    }

    @Test
    void readsBanksOwnFile() throws IOException {
        assertThat(readFile(
                        "Your Reference;Result;Fee\nk1;NOT FOUND;0\nk2;Canceled;0\nk3;;0\nk1;not found;0\n",
                        "--column=idempotency_key=Your Reference",
                        "--column=resolve_as=Result",
                        "--answer=Not found=cancelled"))
                .containsExactlyInAnyOrder(
                        new Resolution("k1", PayoutState.CANCELLED, ResolutionFile.CURRENT_VERSION, "case 1"),
                        new Resolution("k2", PayoutState.CANCELLED, ResolutionFile.CURRENT_VERSION, "case 1"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"81000", "81000.0", "81,000", "81.000,00"})
    void readsVersionAsSpreadsheetSavesIt(String version) throws IOException {
        assertThat(readFile("idempotency_key;version;state\nk;%s;uncertain\n".formatted(version), "--as=paid"))
                .containsExactly(new Resolution("k", PayoutState.PAID, 81_000, "case 1"));
    }

    @Test
    void refusesConflictingOrMissingAnswers() {
        assertThatThrownBy(() -> readFile("idempotency_key,resolve_as\nk,paid\nk,cancelled\n"))
                .hasMessageContaining("two answers");
        assertThatThrownBy(() -> readFile("idempotency_key,resolved_as\nk,paid\n"))
                .hasMessageContainingAll("lacks the column resolve_as", "resolved_as");
    }

    private List<Resolution> readFile(String text, String... options) throws IOException {
        Path path = Files.writeString(directory.resolve("answers.csv"), text);
        List<Resolution> resolutions = new ArrayList<>();
        CommandLine.populateCommand(
                        new ResolutionFile(),
                        Stream.concat(Stream.of(path.toString(), "--bank-confirmation=case 1"), Stream.of(options))
                                .toArray(String[]::new))
                .readResolutions(resolutions::add);
        return resolutions;
    }
}
