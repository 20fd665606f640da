package dev.payoutdb.server.gateway.nacha;

import static dev.payoutdb.server.gateway.nacha.FakeBank.formatAcknowledgement;
import static dev.payoutdb.server.gateway.nacha.FakeBank.formatReturn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The results of single reports. */
class ReportTest extends ReportScenario {
    static String describeReceipt(Receipt receipt) {
        if (!receipt.getInvalidReason().isEmpty()) {
            return receipt.getLacksAmount() ? "returned" : "conflict";
        }
        if (receipt.hasChangeNotice()) {
            return "change to " + receipt.getChangeNotice().getCorrectedData();
        }
        if (!receipt.getReturnedReceiptId().isEmpty()) {
            return "returned";
        }
        return receipt.getSubmitted() ? "submitted" : receipt.getDeclined() ? "declined" : "paid";
    }

    @Test
    void paysOnlyAtTheSettlement() throws IOException {
        assertThat(importResults("1.csv", formatAcknowledgement(entries, "accepted", "", "", "")))
                .isEmpty();
        runStepAfter(60_000);
        assertThat(listProblems()).isEmpty();

        List<Receipt> receipts =
                importReport("2.csv", formatAcknowledgement(entries.subList(2, 3), "settled", "2", "", ""));

        assertThat(receipts).singleElement().satisfies(receipt -> {
            assertThat(receipt.getReceiptId()).isEqualTo(entries.get(2).getReference());
            assertThat(receipt.getTrace().getTraceNumber()).isEqualTo("021000020000003");
            assertThat(receipt.getTrace().getSettlementDate()).isEqualTo("2027-01-15");
        });
    }

    @Test
    void declinesOnlyTheRejectedEntries() throws IOException {
        String reference = entries.get(1).getReference();
        assertThat(importReport("1.csv", formatAcknowledgement(entries.subList(1, 2), "rejected", "", reference, "E7")))
                .extracting(Receipt::getReceiptId)
                .containsExactly(reference);

        assertThat(importResults(
                        "2.csv", formatAcknowledgement(List.of(entries.get(0), entries.get(2)), "Settled", "", "", "")))
                .containsExactly("paid", "paid");
        assertThat(listProblems()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "pended,''",
        "duplicate,''",
        "rejected,R24",
        "rejected,R24 ENTRY",
        "rejected,File already exists",
        "rejected,DUPL",
        "rejected,AM05"
    })
    void declinesNothingThatTheBankMayStillPay(String status, String code) throws IOException {
        assertThat(importResults("1.csv", formatAcknowledgement(entries, status, "", "", code)))
                .isEmpty();

        assertThat(listProblems())
                .singleElement()
                .asString()
                .startsWith(status.equals("rejected") ? "bank_report_unusable" : "bank_file_unacknowledged")
                .contains(" may ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"settled", "accepted", "pended", "duplicate"})
    void raisesAConflictIfTheBankContradictsItsRejection(String status) throws IOException {
        assertThat(importResults("1.csv", formatAcknowledgement(entries, "rejected", "", "", "")))
                .containsOnly("declined");

        assertThat(importResults("2.csv", formatAcknowledgement(entries, status, "", "", "")))
                .containsExactly("conflict", "conflict", "conflict");
    }

    @Test
    void raisesAConflictOnlyForTheRejectedEntriesOfASettlement() throws IOException {
        assertThat(importResults("1.csv", formatAcknowledgement(entries.subList(2, 3), "rejected", "2", "", "R17")))
                .containsExactly("declined");
        assertThat(importResults("2.csv", formatAcknowledgement(entries, "accepted", "", "", "")))
                .isEmpty();

        assertThat(importResults("3.csv", formatAcknowledgement(entries, "settled", "", "", "")))
                .containsExactly("paid", "paid", "conflict");
    }

    private void rejectFile() throws IOException {
        assertThat(importResults("1.csv", formatAcknowledgement(entries, "rejected", "", "", "")))
                .containsOnly("declined");
        assertThat(confirmsFirstResult()).isTrue();
    }

    @Test
    void confirmsNoFailureOfAnEntryWithoutAResult() throws IOException {
        assertThat(gateway.worker().areReportsCurrent()).isTrue();
        assertThat(confirmsFirstResult()).isFalse();

        rejectFile();
    }

    @Test
    void confirmsNoFailureWhileTheBanksServerIsUnreachable() throws IOException {
        rejectFile();

        fixture.bank.isUnreachable = true;
        runStepAfter(1_000);

        assertThat(confirmsFirstResult()).isFalse();
        fixture.bank.isUnreachable = false;
        runStepAfter(60_000);
        assertThat(confirmsFirstResult()).isTrue();
    }

    @Test
    void confirmsNoFailureWhileTheImportIsLate() throws IOException {
        rejectFile();

        fixture.sleep(12_000);

        assertThat(confirmsFirstResult()).isFalse();
    }

    @Test
    void confirmsNoFailureWhileAReportIsUnusable() throws IOException {
        rejectFile();

        assertThat(importResults(
                        "2.csv",
                        formatAcknowledgement(entries, "settled", "", "", "").strip()))
                .isEmpty();

        assertThat(confirmsFirstResult()).isFalse();
    }

    @Test
    void queuesAReplacementOnlyOnceItsOriginalHasAResult() throws IOException {
        PayoutRequest.Builder first = fixture.createPayout("acme").setReplaces(Employers.toStoredId("acme", "k1"));
        PayoutRequest.Builder second = fixture.createPayout("acme").setReplaces(first.getIdempotencyKey());
        assertThat(submitPayouts(first)).extracting(Receipt::getCode).containsExactly("original_open");
        assertThat(submitPayouts(second)).extracting(Receipt::getCode).containsExactly("original_open");

        assertThat(importResults("1.csv", formatAcknowledgement(entries, "rejected", "", "", "")))
                .containsOnly("declined");

        assertThat(submitPayouts(fixture.createPayout("acme").setReplaces(second.getIdempotencyKey())))
                .allMatch(Receipt::getSubmitted);
    }

    @ParameterizedTest
    @CsvSource({
        "21,R03,returned",
        "31,R02,returned",
        "21,C01,change to 5550001",
        "21,R24,conflict",
        "21,R68,conflict",
        "21,R72,conflict"
    })
    void classifiesAnEntryByItsCodes(String transactionCode, String code, String expectedResult) throws IOException {
        assertThat(importResults("1.ach", formatReturn(entries.get(1), transactionCode, code)))
                .containsExactly(expectedResult);
        assertThat(listProblems()).isEmpty();
    }

    @Test
    void takesNoOtherEntryForAReturn() throws IOException {
        String genuine = formatReturn(entries.get(0), "21", "R03");
        String foreign = genuine.replace(entries.get(0).getReference(), "OTHER-SYSTEM-01");

        assertThat(importResults(
                        "1.ach",
                        formatReturn(entries.get(1), "26", "R01") + foreign
                                + entries.get(2).detail() + "\n" + genuine))
                .containsExactly("returned");

        assertThat(importResults("2.ach", genuine.replace("799R03", "799C01") + genuine.replace("799R03", "799   ")))
                .isEmpty();
        assertThat(listProblems())
                .singleElement()
                .asString()
                .contains("2.ach: 2 entries", "1.ach: 3 entries", "[1, 3, 5]");
    }

    @Test
    void passesOnTheAmountAndChecksTheAccountOfAReturn() throws IOException {
        String whole = formatReturn(entries.get(0), "21", "R03");

        assertThat(importReport("1.ach", whole.replace("0000001001", "0000000500")))
                .extracting(receipt -> RailLog.parsePayout(receipt).getAmountMinor())
                .containsExactly(500L);
        assertThat(importResults("2.ach", whole.replace("771001", "771009"))).containsExactly("conflict");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\r\n", "\r", "", "   \n\n"})
    void readsEveryLineEnding(String lineEnding) throws IOException {
        assertThat(importResults(
                        "1.ach", formatReturn(entries.get(0), "21", "R03").replace("\n", lineEnding) + "\u001A"))
                .containsExactly("returned");
    }

    @Test
    void readsAnAcknowledgementFromASpreadsheet() throws IOException {
        String text = "\uFEFF"
                + formatAcknowledgement(entries, "\"SETTLED\"", " ", "", "").replace("\n", "\r\n") + "\r\n";

        assertThat(importResults("1.CSV", text)).hasSize(3);
    }

    static Stream<String> listMalformedReports() {
        return Stream.of(
                "a.csv=",
                "a.csv=file,status\nFILE,settled\n",
                "a.csv=file,status,entry_count,credit_total,trace\nFILE,rejected,3,30.06,1\n",
                "a.csv=file,status,entry_count,credit_total\nFILE,rejected,3,30.07\n",
                "a.csv=file,status,entry_count,credit_total\nFILE,expired,3,30.06\n",
                "a.csv=file,status,entry_count,credit_total,batch\nFILE,rejected,3,30.06\n",
                "a.csv=file,status,entry_count,credit_total,batch\nFILE,rejected,3,30.06,3\n",
                "a.csv=file,status,entry_count,credit_total\nZZZ-00000001.ach,rejected,3,30.06\n",
                "a.csv=file,status,entry_count,credit_total,code\nFILE,rejected,3,30.06,",
                "a.ach=<html>",
                "a.ach=621",
                "a.ach=101 021000021");
    }

    @ParameterizedTest
    @MethodSource("listMalformedReports")
    void namesAMalformedReportAndImportsTheNext(String nameAndContent) throws IOException {
        String name = nameAndContent.substring(0, 5);
        fixture.bank.addReport(
                name,
                nameAndContent.substring(6).replace("FILE", entries.getFirst().fileName()));
        fixture.bank.addReport("ignored.txt", "Welcome");

        assertThat(importResults("b.csv", formatAcknowledgement(entries, "settled", "", "", "")))
                .containsExactly("paid", "paid", "paid");

        assertThat(listProblems())
                .singleElement()
                .asString()
                .contains("bank_report_unusable: 1 reports", name + ": line ");
    }
}
