package dev.payoutdb.server.gateway.nacha;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.nacha.FakeBank.Arrival;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;

/** Reports about one file, whose first batch has two entries, and whose second has one. */
abstract class ReportScenario extends RailScenario {
    static final String HEADER = "file,status,entry_count,credit_total,batch,reference,code,settlement_date\n";

    List<Arrival> entries;

    @BeforeEach
    void sendFile() throws IOException {
        start(Map.of("ignored_reports", "ignored.txt", "rejection_codes", "E7"));
        submitPayouts(fixture.createPayout("acme"), fixture.createPayout("acme"), fixture.createPayout("bolt"));
        runStepAfter(2_000);
        entries = List.copyOf(fixture.bank.arrivals);
    }

    /** Returns a row whose totals are those of the entries at {@code indexes}. {@code scope} is file, batch or entry. */
    String formatRow(String status, String scope, int... indexes) {
        List<Arrival> selected = Arrays.stream(indexes).mapToObj(entries::get).toList();
        return FakeBank.formatAcknowledgement(
                        selected,
                        status,
                        scope.equals("batch") ? "" + selected.getFirst().batchNumber() : "",
                        scope.equals("entry") ? selected.getFirst().getReference() : "",
                        "")
                .substring(HEADER.length());
    }

    String formatFileReport(String status) {
        return HEADER + formatRow(status, "file", 0, 1, 2);
    }

    String formatReturnFile(int index, String code) {
        return FakeBank.formatFile(FakeBank.formatReturn(entries.get(index), "21", code));
    }

    @CanIgnoreReturnValue
    List<Receipt> importReport(String name, byte[] content) throws IOException {
        int earlierCount = fixture.readAllReceipts().size();
        fixture.bank.addReport(name, content);
        runStepAfter(1_000);
        return fixture.readAllReceipts().stream().skip(earlierCount).toList();
    }

    @CanIgnoreReturnValue
    List<Receipt> importReport(String name, String content) throws IOException {
        return importReport(name, content.getBytes(StandardCharsets.UTF_8));
    }

    List<String> importResults(String name, String content) throws IOException {
        return importReport(name, content).stream()
                .map(ReportTest::describeReceipt)
                .toList();
    }

    boolean confirmsFirstResult() throws IOException {
        return gateway
                .log()
                .lookUpResults(
                        List.of(Employers.toStoredId("acme", "k1")),
                        gateway.worker().areReportsCurrent())
                .stream()
                .noneMatch(Receipt::getIsUnconfirmed);
    }

    /** Restarts the gateway on its disk, as a change of options does. */
    void restartWithIgnoredReports(String value) throws IOException {
        fixture.setOption("ignored_reports", value);
        gateway = fixture.startGateway(FaultPoint.NONE, gateway.rows());
        runStepAfter(1_000);
    }

    void assertOneProblem(String... texts) {
        assertThat(listProblems()).singleElement().asString().contains(texts);
    }
}
