package dev.payoutdb.server.gateway.nacha;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.RailSegment;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.MemoryRows;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The first entry is returned, and a replacement may be sent only while no report could hide the dishonor of that return. */
class ReportDeliveryTest extends ReportScenario {
    private String dishonor;

    @BeforeEach
    void returnFirstEntry() throws IOException {
        importReport("settled.csv", formatFileReport("settled"));
        assertThat(importResults("returns.ach", formatReturnFile(0, "R23"))).containsExactly("returned");
        assertThat(confirmsFirstResult()).isTrue();
        dishonor = formatReturnFile(0, "R68");
    }

    private void assertBlocked(String... texts) throws IOException {
        assertThat(confirmsFirstResult()).isFalse();
        assertOneProblem(texts);
    }

    private void assertReleased() throws IOException {
        assertThat(listProblems()).isEmpty();
        assertThat(confirmsFirstResult()).isTrue();
    }

    private String readReportId() {
        return listProblems().getFirst().replaceFirst(".*report_id=(\\w+).*", "$1");
    }

    private void assertDishonorImported() throws IOException {
        assertThat(fixture.readAllReceipts()).extracting(Receipt::getCode).containsOnlyOnce("R68");
    }

    @ParameterizedTest
    @ValueSource(strings = {"emptied", "deleted", "ignored", "overwritten"})
    void keepsAnUnusableReportOpenUntilAWholeOneReplacesIt(String event) throws IOException {
        importReport("daily.ach", dishonor.substring(0, 400));
        switch (event) {
            case "emptied" -> importReport("daily.ach", "");
            case "deleted" -> fixture.bank.deleteReport("daily.ach");
            case "ignored" -> restartWithIgnoredReports("daily.ach");
            default -> importReport("daily.ach", formatReturnFile(1, "R03"));
        }
        runStepAfter(1_000);
        assertBlocked("daily.ach");

        fixture.setOption("ignored_reports", "");
        gateway = fixture.startGateway(FaultPoint.NONE, new MemoryRows());
        runStepAfter(1_000);
        assertBlocked("daily.ach");

        assertThat(importResults("daily.ach", dishonor)).containsExactly("conflict");
        assertReleased();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\n", "\0\0\0", "9999999999\n"})
    void takesAFileWithoutRecordsForUnfinished(String content) throws IOException {
        importReport("daily.ach", content);

        assertBlocked("daily.ach", "empty");
    }

    @Test
    void closesAnUnfinishedUploadOfAnImportedReport() throws IOException {
        importReport("returns.ach", "");
        assertBlocked("returns.ach");

        assertThat(importReport("returns.ach", formatReturnFile(0, "R23"))).isEmpty();

        assertReleased();
    }

    @ParameterizedTest
    @CsvSource({"'',86400000", "'-----BEGIN PGP MESSAGE-----',0"})
    void takesNoOtherReportOfTheSameNameForOneThatShowsNothing(String content, long delayMs) throws IOException {
        importReport("daily.ach", content);
        fixture.sleep(delayMs);

        assertThat(importResults("daily.ach", formatReturnFile(1, "R03"))).containsExactly("returned");

        assertBlocked("daily.ach");
    }

    @Test
    void takesNoSettlementOfAnotherEntryForAnUnusableOne() throws IOException {
        importReport("daily.csv", HEADER + formatRow("settled", "entry", 0).replace("2027-01-15", "1/11/2027"));

        importReport("daily.csv", HEADER + formatRow("accepted", "entry", 0) + formatRow("settled", "entry", 1));

        assertBlocked("daily.csv");
    }

    @Test
    void importsOtherReportsIfTheArchiveHasLostAnAcknowledgedFile() throws IOException {
        fixture.objects.remove(entries.getFirst().fileName());
        importReport("accepted.csv", formatFileReport("accepted"));

        assertThat(importResults("daily.ach", dishonor)).containsExactly("conflict");

        assertBlocked("accepted.csv", "has lost");
    }

    @Test
    void dismissesOneDeliveryWithAReason() throws IOException {
        importReport("daily.ach", "");
        String id = readReportId();
        restartWithIgnoredReports(id + "=");
        assertBlocked("daily.ach");

        restartWithIgnoredReports(id + "=The bank had no returns");
        assertReleased();
        assertThat(fixture.objects.values())
                .anyMatch(bytes -> new String(bytes, StandardCharsets.ISO_8859_1).contains("The bank had no returns"));

        importReport("daily.ach", "");
        assertBlocked("daily.ach");
        assertThat(importResults("daily.ach", dishonor)).containsExactly("conflict");
        restartWithIgnoredReports("");
        assertReleased();
    }

    @Test
    void importsAReportThatIsDeletedAtItsDownloadWhileAnotherGatewayTakesTheLease() throws IOException {
        RailLog other = fixture.startGateway(FaultPoint.NONE, new MemoryRows()).log();
        fixture.bank.deleteReport("settled.csv");
        fixture.bank.deleteReport("returns.ach");
        fixture.bank.deletesDownloadedReports = true;
        fixture.bank.onDownload = () ->
                other.appendSegment(_ -> Optional.of(RailSegment.newBuilder().setLeaseHolder("other")));

        assertThat(importReport("daily.ach", dishonor)).isEmpty();
        runStepAfter(1_000);
        assertThat(confirmsFirstResult()).isFalse();

        gateway = fixture.startGateway(FaultPoint.NONE, new MemoryRows());
        runStepAfter(1_000);
        runStepAfter(WorkLease.TIMEOUT_MS);
        assertDishonorImported();
    }

    @Test
    void keepsAReportOpenThatVanishesDuringItsDownload() throws IOException {
        fixture.bank.deletesDownloadedReports = true;
        fixture.bank.onDownload = () -> {
            throw new IOException("The connection is lost");
        };
        importReport("daily.ach", dishonor);
        runStepAfter(1_000);

        assertBlocked("daily.ach", "deleted");

        assertThat(importResults("daily.ach", dishonor)).containsExactly("conflict");
        assertReleased();
    }

    @Test
    void keepsADownloadWhileTheArchiveFails() throws IOException {
        boolean[] failsNextOperation = {false};
        gateway = fixture.startGateway(
                new FaultPoint() {
                    @Override
                    public <T> T runOperation(Operation<T> operation) throws IOException {
                        if (failsNextOperation[0]) {
                            failsNextOperation[0] = false;
                            throw new IOException("The connection is lost");
                        }
                        return operation.run();
                    }
                },
                gateway.rows());
        fixture.bank.deletesDownloadedReports = true;
        fixture.bank.onDownload = () -> failsNextOperation[0] = true;

        assertThat(importReport("daily.ach", dishonor)).isEmpty();
        runStepAfter(2_000);

        assertDishonorImported();
        assertReleased();
    }

    @Test
    void importsNewContentWithTheSameNameSizeAndTime() throws IOException {
        fixture.bank.keepsModificationTime = true;

        assertThat(importResults("returns.ach", dishonor)).containsExactly("conflict");
    }

    @Test
    void skipsNoReportByItsName() throws IOException {
        importReport("ignored.txt", "Welcome");
        assertReleased();

        assertThat(importReport("ignored.txt", dishonor)).isEmpty();
        assertBlocked("ignored.txt", "ignored_reports");

        restartWithIgnoredReports("");
        assertDishonorImported();
        assertReleased();
    }

    @Test
    void keepsAReportOpenThatHasFewerRecordsThanItsControls() throws IOException {
        String missingEntry = FakeBank.formatReturn(entries.get(0), "21", "R68");
        String whole = FakeBank.formatFile(missingEntry + FakeBank.formatReturn(entries.get(1), "21", "R03"));

        assertThat(importResults("daily.ach", whole.replace(missingEntry, ""))).containsExactly("returned");
        assertBlocked("daily.ach", "record_count=4");

        importReport("daily.ach", whole.replace(missingEntry, ""));
        assertBlocked("daily.ach", "record_count=4");
        importReport("daily.ach", whole);
        assertDishonorImported();
        assertReleased();
    }

    @Test
    void waitsForNoPdfDocument() throws IOException {
        importReport("statement.pdf", "%PDF-1.4\n");
        assertReleased();

        importReport("returns-2.ach", "%PDF-1.4\n");
        assertBlocked("returns-2.ach", "PDF");
    }

    @Test
    void waitsForATemporaryFileOnlyWhileItExists() throws IOException {
        importReport("daily.ach.filepart", dishonor.substring(0, 400));
        assertBlocked("daily.ach.filepart", "temporary");

        fixture.bank.deleteReport("daily.ach.filepart");
        assertThat(importResults("daily.ach", dishonor)).containsExactly("conflict");

        assertReleased();
    }

    @Test
    void importsReportsWhileAFileCannotBeSent() throws IOException {
        fixture.bank.refusesRenames = true;
        submitPayouts(fixture.createPayout("acme"));
        runStepAfter(2_000);

        fixture.bank.addReport("daily.ach", dishonor);
        runStepAfter(60_000);

        assertDishonorImported();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void declinesNothingForARejectionThatPrecedesTheStartOfItsFile(boolean isServerDown) throws IOException {
        String name = entries.getFirst().fileName().replace("00000001", "00000002");
        String rejection = "file,status,entry_count,credit_total\n" + name + ",rejected,1,10.04\n";
        fixture.bank.isUnreachable = isServerDown;
        importReport("rejection.csv", rejection);
        submitPayouts(fixture.createPayout("acme"));
        runStepAfter(2_000);
        fixture.bank.isUnreachable = false;
        runStepAfter(60_000);
        importReport("accepted.csv", rejection.replace("rejected", "accepted"));

        assertThat(fixture.bank.arrivals).hasSize(4);
        assertThat(fixture.readAllReceipts()).map(ReportTest::describeReceipt).doesNotContain("declined");
        assertOneProblem("rejection.csv: its lines about " + name + " are ignored");
        assertThat(importResults("copy.csv", rejection)).containsExactly("conflict");
    }
}
