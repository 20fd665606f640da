package dev.payoutdb.server.gateway.nacha;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import dev.payoutdb.core.proto.RailReport;
import dev.payoutdb.core.proto.RailSegment;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.MemoryRows;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive in which 0.7.0 has imported reports. */
class ReportUpgradeTest extends ReportScenario {
    /** Returns the ID by which 0.7.0 knows the report that was added last. */
    private String computeLegacyId() throws IOException {
        BankServer.Report report =
                fixture.bank.connect(FaultPoint.NONE).listReports().getLast();
        return Hashing.sha256()
                .hashString(
                        report.sizeBytes() + "/" + report.modifiedAtMs() + "/" + report.name(), StandardCharsets.UTF_8)
                .toString();
    }

    /** Writes what 0.7.0 does for a report that rejects the entries at {@code rejectedIndexes}. */
    private void addLegacyImport(String name, String content, String warning, int... rejectedIndexes)
            throws IOException {
        fixture.bank.addReport(name, content);
        String id = computeLegacyId();
        fixture.objects.put("report-" + id, content.getBytes(StandardCharsets.UTF_8));
        RailSegment.Builder segment = RailSegment.newBuilder()
                .setImportedReport(
                        RailReport.newBuilder().setId(id).setName(name).setWarning(warning));
        for (int index : rejectedIndexes) {
            segment.addReceipts(fixture.readAllReceipts().get(index).toBuilder()
                    .clearSubmitted()
                    .setDeclined(true));
        }
        assertThat(gateway.log().appendSegment(_ -> Optional.of(segment))).isPresent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesNoImportedReportAgain(boolean hasEmptyDisk) throws IOException {
        addLegacyImport("accepted.csv", formatFileReport("accepted"), "");
        addLegacyImport("rejected.csv", formatFileReport("rejected"), "", 0, 1, 2);
        addLegacyImport("notice.ach", formatReturnFile(1, "C01"), "");
        fixture.bank.deleteReport("accepted.csv");
        List<Receipt> receipts = fixture.readAllReceipts();

        gateway = fixture.startGateway(FaultPoint.NONE, hasEmptyDisk ? new MemoryRows() : gateway.rows());
        runStepAfter(1_000);
        importReport("accepted.csv", formatFileReport("accepted"));
        importReport("resaved.csv", formatFileReport("accepted") + "\n");
        importReport("notice.ach", formatReturnFile(1, "C01"));
        restartWithIgnoredReports("");

        assertThat(fixture.readAllReceipts()).isEqualTo(receipts);
        assertThat(listProblems()).isEmpty();
        assertThat(confirmsFirstResult()).isTrue();
    }

    @Test
    void remembersAnImportedDuplicate() throws IOException {
        addLegacyImport("duplicate.csv", formatFileReport("duplicate"), "");

        assertThat(importResults("rejected.csv", HEADER + formatRow("rejected", "entry", 0)))
                .containsExactly("declined", "conflict");
    }

    @Test
    void keepsOnlyTheWarningsThatNoOperatorHasDismissed() throws IOException {
        for (String name : List.of("listed.ach", "deleted.ach", "ignored.txt")) {
            addLegacyImport(name, formatReturnFile(0, "R03").replace("PAYROLL", name.substring(0, 7)), "unmatched");
        }
        fixture.bank.deleteReport("deleted.ach");
        runStepAfter(1_000);
        fixture.bank.deleteReport("listed.ach");
        runStepAfter(1_000);

        assertOneProblem("1 reports", "listed.ach: unmatched");
    }

    @Test
    void marksAnImportSoThatThePreviousReleaseSkipsIt() throws IOException {
        importReport("accepted.csv", formatFileReport("accepted"));

        assertThat(gateway.rows().get(("R" + computeLegacyId()).getBytes(StandardCharsets.UTF_8)))
                .isNotNull();
    }
}
