package dev.payoutdb.cli.pay;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.cli.csv.CsvInput;
import dev.payoutdb.cli.csv.InvalidRowException;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class InstructionColumnTest {
    private static final LocalDate TODAY = LocalDate.of(2027, 1, 9);

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "Hold (Y/N)|N|Y",
                "Hold Status|Released|Y",
                "Payroll Hold|No|Yes",
                "HR hold reason|''|Audit",
                "Do Not Pay?|''|x",
                "Exclude from payroll|false|true",
                "Paid (Yes/No)|No|Yes",
                "Manager Approved|Yes|No",
                "Approved by|J. Doe|''",
                "Finance sign-off|OK|Waiting",
                "OK to pay|Y|N",
                "Pay? (Y/N)|Y|N",
                "Include in payroll|Y|N",
                "Payroll Status|Approved|Pending approval",
                "Status of payment|Ready|Queried",
                "Employee Status|Part-time|On payroll hold",
                "Transaction Type|ACH Credit|ACH Reversal",
                "Earnings type|Bonus|Bonus clawback",
                "Debit/Credit Indicator|C|D",
                "Comment|Household allowance|HOLD - ask HR",
                "Pay Date (MM/DD/YYYY)|01/01/2027|01/15/2099",
                "Date of Payment|Friday, January 8th, 2027|2099-01-15",
                "Date to be paid|2027-01-09T09:00:00Z|2027-01-10",
                "Pay on|8 Jan 2027 5:00 PM|8 Feb 2027 5:00 PM",
                "Pay Date|28/12/26|27-02-15",
                "Pay Date|27/01/08|27/02/15",
                "Pay Date|31-Jan-20|27-Feb-15",
                "Pay Date|2026-12-31 09:00|15-Feb 09:00",
                "Pay Date|''|2027-01-01 - 2027-02-15",
                "Pay Date|46391|46402",
                "Next Pay Date|2027-01-08|2027-03-15",
                "Termination Pay Date|2027-01-08|2027-03-15",
                "Pay no earlier than|2027-01-08|2027-03-15",
                "Withhold payment|No|Yes",
                "Approved (Yes/No)|Yes|Denied",
                "Transaction D/C|C|D",
                "Notes|Leave cancelled|Payment cancelled",
                "Zahlungsdatum|05.01.2027|15.02.2027",
                "Ausführungsdatum|05.01.2027|01.02.2027",
                "支払日|2027年1月8日|2027年1月25日",
                "Exclude from payroll|0|1",
                "Skip this month|0|1",
                "Stop payment requested|''|✓",
                "Approved by manager|1|0",
                "Held until|''|2027-02-18",
                "Deferred until|''|2027-02-18",
                "To be paid on|2027-01-08|2027-02-18",
                "Pay from|Operating account|2027-02-18",
                "Include in this run|Y|N",
                "Pay this month|1840.00|N",
                "To be paid|Y|N",
                "Process (Y/N)|Y|N",
                "Paused|N|Y",
                "Omit|''|Y",
                "Review status|Approved|Pending",
                "Payment method|Debit|Do not pay",
                "Gesperrt|Nein|Ja",
                "Zahlsperre|''|X",
                "Freigabe (J/N)|J|N",
                "Soll/Haben|H|S",
                "Buchungsart|Gutschrift|Lastschrift",
                "Paiement bloqué|Non|Oui",
                "Statut|Validé|En attente",
                "No pagar|0|1",
                "Estado|Aprobado|Retenido",
                "Aprovado|Sim|Não",
                "Sospeso|No|Sì",
                "Niet betalen|Nee|Ja",
                "Wstrzymane|Nie|Tak",
                "Статус|Оплатить|Не платить",
                "支払保留|なし|あり",
                "状态|正常|冻结",
                "지급 보류|아니오|예"
            })
    void refusesOnlyCellThatStopsPayment(String header, String harmlessCell, String stoppingCell) {
        assertThatCode(() -> checkCell(header, harmlessCell)).doesNotThrowAnyException();
        assertThatThrownBy(() -> checkCell(header, stoppingCell)).hasMessageContaining("--ignore-column");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "Marital Status|Single",
                "Paid Leave|8",
                "Tax withheld|120.50",
                "Gross Pay|2100.00",
                "Pay to date|21000.00",
                "Pay per day|120.00",
                "Days worked|20",
                "Pay Period End Date|2027-01-31",
                "Contract end|2029-06-30",
                "Hire Date|2019-03-04",
                "Approved overtime|0",
                "Account Type|Debit card",
                "Pay Type|Hourly",
                "State|CA",
                "Pay Run|JAN",
                "Pay To|Ann",
                "Paid To|Ann",
                "Final Pay|0.00",
                "Final Pay|N",
                "Include in pension|N",
                "Sick Day Pay|120.00",
                "Approved Expenses|0.00",
                "Position Held|Manager",
                "Cancelled Shifts|1",
                "Date To|2027-01-31",
                "Work Permit Until|2029-01-01",
                "Shareholder|Yes",
                "Department|Debit",
                "Abteilung|Vertrieb",
                "Teilzeit|Ja",
                "ISR retenido|$1,120.50",
                "Horas aprobadas|0",
                "Estado|Jalisco",
                "Eintrittsdatum|01.02.2019"
            })
    void acceptsDescriptiveColumn(String header, String cell) {
        assertThatCode(() -> checkCell(header, cell)).doesNotThrowAnyException();
    }

    @Test
    @ExpectedToFail(value = "No rule knows the words of this language", withExceptions = AssertionError.class)
    void refusesHoldInLanguageWithoutRules() {
        assertThatThrownBy(() -> checkCell("Maksukielto", "Kyllä")).hasMessageContaining("--ignore-column");
    }

    private static void checkCell(String header, String cell) throws InvalidRowException {
        String column = CsvInput.normalizeColumn(header);
        new InstructionColumn(column, TODAY).checkRow(new CsvInput.Row(2, List.of(column), List.of(cell)));
    }
}
