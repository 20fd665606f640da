package dev.payoutdb.cli.pay;

import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.model.Finding;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Turns the findings of a refused file into problems of its rows, and says what to do about them. */
final class FindingAdvice {
    /** The findings that are read without {@code --report}. */
    private static final int MAX_READ_COUNT = 1_000;

    private static final int MAX_ADVICE_COUNT = 8;

    private final FileAdmission.Refusal refusal;
    private final List<String> correctedRunIds;
    private final Set<String> advice = new LinkedHashSet<>();

    FindingAdvice(FileAdmission.Refusal refusal, List<String> correctedRunIds) {
        this.correctedRunIds = correctedRunIds;
        this.refusal = refusal;
    }

    void addProblems(Payroll payroll, RowProblems problems) {
        Iterator<PayrollRow> rows = payroll.streamRows().iterator();
        PayrollRow row = rows.next();
        Iterator<Finding> findings = refusal.findings().iterator();
        while ((problems.hasReport() || problems.getCount() < MAX_READ_COUNT) && findings.hasNext()) {
            Finding finding = findings.next();
            while (row.index() < finding.rowIndex()) {
                row = rows.next();
            }
            problems.add(new RowProblems.RowProblem(
                    row.rowNumber(), finding.idempotencyKey(), finding.kind().toString(), finding.detail()));
            if (advice.size() < MAX_ADVICE_COUNT) {
                advice.add(finding.kind() + ": " + getAdvice(finding));
            }
        }
        problems.addUnlisted(refusal.findingCount() - problems.getCount());
    }

    void printAdvice(Terminal terminal) {
        terminal.printNote("error: The file is refused, with %s %s. Nothing was sent."
                .formatted(
                        Text.formatCount(refusal.findingCount()),
                        refusal.findingCount() == 1 ? "finding" : "findings"));
        advice.forEach(terminal::printNote);
        if (refusal.confirmation() != null) {
            terminal.printNote(
                    "If you have checked every finding, and all these rows are owed, repeat the command with "
                            + ShellWords.formatOption("--confirm", refusal.confirmation()));
        }
    }

    private String getAdvice(Finding finding) {
        Finding.EarlierRow earlier = finding.earlier();
        String earlierRunId = earlier == null || earlier.payRunId() == null ? "" : earlier.payRunId();
        return switch (finding.kind()) {
            case REPEATED_WAGE ->
                earlier != null && earlier.sameFile()
                        ? "The file has a wage twice. Remove one row, or if both are owed, give them different values in a column named split."
                        : "To finish or check an earlier file, pay it with its first keys and run ID. If the wages are new, state each run's --period and --run-type.";
            case CHANGED_RUN ->
                "If a spreadsheet has rewritten the IDs, pay the original file. If the rows are new, pass --add-rows. Remove a row whose key belongs to another run.";
            case REASSIGNED_KEY ->
                "Workers who are paid already could be paid again under another row's key. Pay the original file, or cancel the run and correct it with --corrects.";
            case RESPELLED_KEY ->
                "A spreadsheet may have rewritten the keys or the account IDs, so pay the original file. If the rows are new, pass --allow-similar-keys.";
            case CANCELLED_RUN ->
                earlier == null || correctedRunIds.contains(earlierRunId)
                        ? "A row of a correction needs the account_id and the split of one stopped wage, or that wage's key in a column named replaces. Any other row is paid in addition."
                        : "If this file corrects that run, pass %s. If no corrected file will follow, pass %s."
                                .formatted(
                                        ShellWords.formatOption("--corrects", earlierRunId),
                                        ShellWords.formatOption("--close-run", earlierRunId));
            case TOO_LATE ->
                "Remove the rows whose wages are paid. If a wage is undecided, wait for it or resolve it, and repeat pay-run cancel.";
            case OTHER -> "See the cause of each row.";
        };
    }
}
