package dev.payoutdb.server.gateway.nacha;

import static dev.payoutdb.testsupport.SetUp.runSetUp;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.MemoryRows;
import dev.payoutdb.server.gateway.nacha.FakeBank.Arrival;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Replacements of the first entry, which the bank has returned. */
class ReplacementTest extends ReportScenario {
    private static final String ORIGINAL_KEY = Employers.toStoredId("acme", "k1");

    @BeforeEach
    void returnFirstEntry() throws IOException {
        importReport("settled.csv", formatFileReport("settled"));
        importReport("returns.ach", formatReturnFile(0, "R23"));
    }

    private List<Arrival> listLaterArrivals() {
        return fixture.bank.arrivals.stream().skip(entries.size()).toList();
    }

    private List<String> listCodes(PayoutRequest.Builder payout) throws IOException {
        return gateway.log().lookUpReceipts(List.of(payout.getIdempotencyKey())).stream()
                .filter(Receipt::getDeclined)
                .map(Receipt::getCode)
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"R68,0,true", "R68,20,true", "R68,80,true", "R03,0,true", "R23,0,false", "C01,0,false"})
    void withdrawsAQueuedReplacementIfALaterReportDisputesItsOriginal(String code, int cutLength, boolean isWithdrawn)
            throws IOException {
        PayoutRequest.Builder replacement = fixture.createPayout("acme").setReplaces(ORIGINAL_KEY);
        submitPayouts(fixture.createPayout("acme"), replacement, fixture.createPayout("acme"));
        String report = formatReturnFile(0, code).replace("PAYROLL", "WAGES  ");

        fixture.bank.addReport("later.ach", report.substring(0, report.length() - 5 * cutLength));
        runStepAfter(2_000);

        assertThat(listCodes(replacement)).isEqualTo(isWithdrawn ? List.of("original_disputed") : List.of());
        assertThat(listLaterArrivals()).hasSize(isWithdrawn ? 2 : 3);
        assertThat(importReport("2.csv", FakeBank.formatAcknowledgement(listLaterArrivals(), "settled", "", "", "")))
                .extracting(Receipt::getReceiptId)
                .isEqualTo(
                        listLaterArrivals().stream().map(Arrival::getReference).toList());
        runStepAfter(60_000);
        assertThat(listProblems()).noneMatch(problem -> problem.startsWith("bank_file"));
    }

    @Test
    void withdrawsTheReplacementOfAReplacementWithoutAnEmptyFile() throws IOException {
        PayoutRequest.Builder first = fixture.createPayout("acme").setReplaces(ORIGINAL_KEY);
        submitPayouts(first);
        runStepAfter(2_000);
        importReport("2.csv", FakeBank.formatAcknowledgement(listLaterArrivals(), "rejected", "", "", ""));
        PayoutRequest.Builder second = fixture.createPayout("acme").setReplaces(first.getIdempotencyKey());
        submitPayouts(second);

        fixture.bank.addReport("later.ach", formatReturnFile(0, "R68"));
        runStepAfter(2_000);
        runStepAfter(60_000);

        assertThat(listCodes(second)).containsExactly("original_disputed");
        assertThat(fixture.bank.fileHeaders).hasSize(2);
        assertThat(listProblems()).isEmpty();
    }

    @Test
    void withdrawsByItsAccountAReplacementWhoseChainHasAnUnsentPayout() throws IOException {
        PayoutRequest.Builder replacement = fixture.createPayout("acme").setReplaces("cancelled");
        submitPayouts(replacement, fixture.createPayout("bolt").setReplaces("also-cancelled"));

        fixture.bank.addReport("later.ach", formatReturnFile(0, "R68"));
        runStepAfter(2_000);

        assertThat(listCodes(replacement)).containsExactly("original_disputed");
        assertThat(listLaterArrivals()).hasSize(1);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void sendsNoStagedReplacementAfterADishonor() {
        runSetUp(() -> {
            fixture.bank.refusesRenames = true;
            submitPayouts(fixture.createPayout("acme").setReplaces(ORIGINAL_KEY));
            runStepAfter(2_000);
            assertThat(importResults("later.ach", formatReturnFile(0, "R68"))).containsExactly("conflict");
            fixture.bank.refusesRenames = false;
            runStepAfter(60_000);
        });

        assertThat(listLaterArrivals()).isEmpty();
    }

    @Test
    void withdrawsAReplacementWhoseOriginalSettlesAfterAReviewedConflict() throws IOException {
        PayoutRequest.Builder original = fixture.createPayout("acme");
        submitPayouts(original);
        runStepAfter(2_000);
        importReport("duplicate.ach", FakeBank.formatReturn(listLaterArrivals().getFirst(), "21", "R24"));
        PayoutRequest.Builder replacement = fixture.createPayout("acme").setReplaces(original.getIdempotencyKey());
        submitPayouts(replacement);

        fixture.bank.addReport("2.csv", FakeBank.formatAcknowledgement(listLaterArrivals(), "settled", "", "", ""));
        runStepAfter(2_000);

        assertThat(listCodes(replacement)).containsExactly("original_disputed");
    }

    @Test
    void sendsAReplacementThatTheShardHasQueuedAfterAConflict() throws IOException {
        importReport("dishonors.ach", formatReturnFile(0, "R68"));
        submitPayouts(fixture.createPayout("acme").setReplaces(ORIGINAL_KEY));

        runStepAfter(2_000);

        assertThat(listLaterArrivals()).hasSize(1);
    }

    @Test
    void declinesAReplacementWhoseOriginalIsQueuedJustBeforeIt() throws IOException {
        PayoutRequest original = fixture.createPayout("acme").build();
        PayoutRequest replacement = fixture.createPayout("acme")
                .setReplaces(original.getIdempotencyKey())
                .build();
        RailLog other = fixture.startGateway(FaultPoint.NONE, new MemoryRows()).log();
        boolean[] isDelayed = {true};

        List<Receipt> receipts = gateway.log()
                .submitPayouts(List.of(replacement), () -> {
                    if (isDelayed[0]) {
                        isDelayed[0] = false;
                        assertThatNoException().isThrownBy(() -> other.submitPayouts(List.of(original), () -> true));
                    }
                    return true;
                })
                .orElseThrow();

        assertThat(receipts).extracting(Receipt::getCode).containsExactly("original_open");
    }

    @Test
    void queuesAReplacementWithoutReadingTheSegmentsOfItsOriginal() throws IOException {
        gateway = fixture.startGateway(FaultPoint.NONE, gateway.rows());
        fixture.objects.remove("log-000000000001");

        assertThat(submitPayouts(fixture.createPayout("acme").setReplaces(ORIGINAL_KEY)))
                .allMatch(Receipt::getSubmitted);
    }
}
