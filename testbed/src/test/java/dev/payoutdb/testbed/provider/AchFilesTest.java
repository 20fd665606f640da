package dev.payoutdb.testbed.provider;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The simulated bank's parser is the independent check of the adapter's files, so it must refuse damaged ones. */
class AchFilesTest {
    private static final List<String> RECORDS = Stream.concat(
                    Stream.of(
                            "101 01100001512345678902701151000A094101%-23s%-23s00000001".formatted("BANK", "PAYROLL"),
                            "5220%-36s1234567890PPDPAYROLL         270115   1011000010000001".formatted("ACME"),
                            "622021000021%-17s0000120050ABC000000000001%-24s0011000010000001"
                                    .formatted("400500600", "ADA"),
                            "632011000015%-17s0000000025ABC000000000002%-24s0011000010000002".formatted("7", "ZOE"),
                            "822000000200032000030000000000000000001200751234567890%25s011000010000001".formatted(""),
                            "9000001000001000000020003200003000000000000000000120075%39s".formatted("")),
                    Collections.nCopies(4, "9".repeat(94)).stream())
            .toList();

    @TempDir
    Path directory;

    private List<AchFiles.Entry> readEntries(List<String> records) throws IOException {
        return AchFiles.readEntries(Files.write(directory.resolve("file.ach"), records));
    }

    @Test
    void readsEachEntry() throws IOException {
        assertThat(readEntries(RECORDS))
                .containsExactly(
                        new AchFiles.Entry(
                                "ABC000000000001", "021000021", "400500600", false, 120_050, "011000010000001"),
                        new AchFiles.Entry("ABC000000000002", "011000015", "7", true, 25, "011000010000002"));
    }

    @ParameterizedTest
    @CsvSource({
        "2, 0000120050, 0000120051, line 5",
        "2, 622021000021, 622021000022, line 3",
        "2, 622, 627, line 3",
        "3, 0011000010000002, 0011000010000001, line 4",
        "1, PPD, CCD, line 2",
        "5, 120075, 120076, line 6",
        "9, 99, 9, line 10"
    })
    void namesTheLineOfAChangedRecord(int index, String original, String replacement, String expectedLine) {
        List<String> records = new ArrayList<>(RECORDS);
        records.set(index, records.get(index).replaceFirst(original, replacement));

        assertThatThrownBy(() -> readEntries(records))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageStartingWith(expectedLine + " ");
    }

    @Test
    void refusesEveryTruncation() {
        for (int count = 0; count < RECORDS.size(); count++) {
            List<String> records = RECORDS.subList(0, count);
            assertThatThrownBy(() -> readEntries(records)).isInstanceOf(IllegalArgumentException.class);
        }
    }
}
