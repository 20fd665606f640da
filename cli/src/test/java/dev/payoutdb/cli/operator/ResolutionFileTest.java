package dev.payoutdb.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.client.ApiJson;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.client.model.Resolution;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class ResolutionFileTest {
    private static final String EXPORT_ROWS =
            "idempotency_key,shard,version,resolve_as\r\n\"k1\",0,7,\r\n\"k2\",0,81,\r\n";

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

    @ParameterizedTest
    @CsvSource({"Result,pending", "state,pending", "Status,uncertain", "receipt_id,r-17", "conflict,paid"})
    void refusesToCancelBesideAnAnswerInTheBanksFile(String header, String cell) {
        assertThatThrownBy(() -> readFile("idempotency_key,%s\nk,%s\n".formatted(header, cell), "--as=cancelled"))
                .hasMessageContaining("--as would override");
    }

    @Test
    void acceptsTheDescriptiveColumnsOfAnExport() throws IOException {
        assertThat(readFile(
                        "idempotency_key,version,status,state,pay_run_id,replaces,conflict,owed\nk,7,unresolved,pending,run,j,text,true\n",
                        "--as=cancelled"))
                .hasSize(1);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "1500.00;USD;000123456789;uncertain|",
                "-1.500,00;usd;XXXX-6789;|",
                ";;'****6789;|",
                "15.00;USD;000123456789;|amount",
                "1500.00;EUR;000123456789;|currency",
                "1500.00;USD;000123456780;|account_number",
                "1500.00;USD;000123456789;pending|state"
            },
            quoteCharacter = '"')
    void comparesTheRowWithThePayout(String cells, @Nullable String expectedColumn) throws IOException {
        String text = "idempotency_key;version;amount;currency;account_number;state\nk;7;%s\n".formatted(cells);
        Payout payout = createPayout();
        Optional<String> mismatch = readAnswers(text, "--as=paid").getFirst().findMismatch(payout);
        if (expectedColumn == null) {
            assertThat(mismatch).isEmpty();
        } else {
            assertThat(mismatch.orElseThrow()).startsWith("The file has " + expectedColumn);
            assertThat(readAnswers(text, "--as=paid", "--ignore-column=" + expectedColumn)
                            .getFirst()
                            .findMismatch(payout))
                    .isEmpty();
        }
    }

    @Test
    void refusesExportThatIsCutAtAnyCharacter() throws IOException {
        for (int length = EXPORT_ROWS.length(); length >= EXPORT_ROWS.indexOf('\r'); length--) {
            String text = EXPORT_ROWS.substring(0, length);
            assertThatThrownBy(() -> readFile(text, "--as=paid"), "%s", text)
                    .hasMessageFindingMatch("cut off|cut short|not valid CSV");
        }
        assertThat(readFile(EXPORT_ROWS + "#count,\"2\",,\r\n", "--as=paid")).hasSize(2);
        assertThat(readFile(EXPORT_ROWS, "--as=paid", "--allow-partial-export")).hasSize(2);
    }

    @Test
    void refusesTwoPaymentsOfOneKey() {
        assertThatThrownBy(() -> readFile("idempotency_key,resolve_as,Trace\nk,paid,1\nk,paid,2\n"))
                .hasMessageContaining("paid in two different rows");
    }

    private static Payout createPayout() throws IOException {
        return ApiJson.decode("""
                {"idempotency_key": "k", "account_id": "account", "amount_minor": 150000, "currency": "USD", "state": "uncertain", "version": 7,
                 "destination": {"routing_number": "011000015", "account_number": "****6789", "holder_name": "Holder"}}
                """.getBytes(StandardCharsets.UTF_8), Payout.class);
    }

    private List<Resolution> readFile(String text, String... options) throws IOException {
        return readAnswers(text, options).stream().map(BankAnswer::resolution).toList();
    }

    private List<BankAnswer> readAnswers(String text, String... options) throws IOException {
        Path path = Files.writeString(directory.resolve("answers.csv"), text);
        List<BankAnswer> answers = new ArrayList<>();
        CommandLine.populateCommand(
                        new ResolutionFile(),
                        Stream.concat(Stream.of(path.toString(), "--bank-confirmation=case 1"), Stream.of(options))
                                .toArray(String[]::new))
                .readResolutions(answers::add);
        return answers;
    }
}
