package dev.payoutdb.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.payoutdb.client.model.Finding;
import dev.payoutdb.client.model.PayFile;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.Problem;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The operations on one declared payroll file, in a {@link Session}. None of them pays anybody: upload the rows, seal the file, and
 * then submit the same rows. It is thread-safe. Methods throw {@link PayoutdbException}. After {@code not_found}, as after a restore,
 * declare the file again.
 */
public final class PayFileClient {
    private static final Pattern ROW_FIELD = Pattern.compile("payouts\\[(\\d{1,9})](.*)");

    private record Rows(int firstRowIndex, List<PayoutRequest> payouts) {}

    @JsonInclude(JsonInclude.Include.NON_NULL)
    private record Seal(long rowCount, @Nullable String confirmation, boolean dryRun) {}

    private final RequestExecutor executor;
    private final SessionTokens tokens;
    private final String path;

    PayFileClient(RequestExecutor executor, SessionTokens tokens, String payFileId) {
        this.executor = executor;
        this.tokens = tokens;
        path = "/v1/pay-files/" + ApiRequest.encode(payFileId);
    }

    /**
     * Uploads any number of rows, of which the first has the index {@code firstRowIndex} in the file. Calls may be concurrent and in
     * any order. An invalid row fails the call, and {@link #findInvalidRowIndex} names it.
     */
    public void addRows(int firstRowIndex, List<PayoutRequest> rows) {
        uploadRows(firstRowIndex, rows, false);
    }

    /** Returns the number of uploaded rows. With {@code skipsInvalidRows}, an invalid row is left out. */
    int uploadRows(int firstRowIndex, List<PayoutRequest> rows, boolean skipsInvalidRows) {
        int rowCount = 0;
        for (int start = 0; start < rows.size(); start += executor.getBatchSize()) {
            List<PayoutRequest> page = rows.subList(start, Math.min(rows.size(), start + executor.getBatchSize()));
            rowCount += addPage(firstRowIndex + rowCount, page, skipsInvalidRows);
        }
        return rowCount;
    }

    private int addPage(int firstRowIndex, List<PayoutRequest> page, boolean skipsInvalidRows) {
        List<PayoutRequest> rows = new ArrayList<>(page);
        while (!rows.isEmpty()) {
            try {
                postRows(firstRowIndex, rows);
                break;
            } catch (PayoutdbException error) {
                if (error.getProblem().status() == 413 && rows.size() > 1) {
                    int middle = rows.size() / 2;
                    int firstCount = addPage(firstRowIndex, rows.subList(0, middle), skipsInvalidRows);
                    return firstCount
                            + addPage(firstRowIndex + firstCount, rows.subList(middle, rows.size()), skipsInvalidRows);
                }
                OptionalInt rowIndex = findInvalidRowIndex(error);
                if (!skipsInvalidRows || rowIndex.isEmpty()) {
                    throw error;
                }
                rows.remove(rowIndex.getAsInt() - firstRowIndex);
            }
        }
        return rows.size();
    }

    private void postRows(int firstRowIndex, List<PayoutRequest> rows) {
        try {
            post("/rows", new Rows(firstRowIndex, rows));
        } catch (PayoutdbException error) {
            Problem problem = error.getProblem();
            Matcher field = ROW_FIELD.matcher(String.valueOf(problem.field()));
            throw field.matches()
                    ? PayoutdbException.create(problem.withField(
                            "payouts[" + (firstRowIndex + Integer.parseInt(field.group(1))) + "]" + field.group(2)))
                    : error;
        }
    }

    /** Returns the index in the file of the row that {@link #addRows} has failed for, if a row was the cause of {@code error}. */
    public static OptionalInt findInvalidRowIndex(PayoutdbException error) {
        Matcher field = ROW_FIELD.matcher(String.valueOf(error.getProblem().field()));
        return field.matches() ? OptionalInt.of(Integer.parseInt(field.group(1))) : OptionalInt.empty();
    }

    /**
     * Admits the whole file, or throws {@link PayoutdbException.PreconditionException}. If findings are the cause, its problem has a
     * {@code findingCount}, and a {@code confirmation} if all of them can be confirmed.
     *
     * @param confirmation that of an earlier refusal, which admits the file only if its rows and its findings are unchanged
     */
    public PayFile sealFile(long rowCount, @Nullable String confirmation) {
        return awaitDecision(new Seal(rowCount, confirmation, false));
    }

    /** Gives the answer of {@link #sealFile}, and admits nothing. */
    public PayFile checkFile(long rowCount, @Nullable String confirmation) {
        return awaitDecision(new Seal(rowCount, confirmation, true));
    }

    private PayFile awaitDecision(Seal seal) {
        PayFile file = post("/seal", seal);
        while (file.state() == PayFile.State.COMPARING) {
            file = post("/seal", seal);
        }
        if (file.state() != (seal.dryRun() ? PayFile.State.PASSED : PayFile.State.ADMITTED)) {
            throw PayoutdbException.create(
                    new Problem(0, "invalid_reply", "A seal's reply has state=" + file.state(), null, null, null));
        }
        return file;
    }

    /** Lists the findings of the last seal, in the order of the rows. */
    public Listing<Finding> listFindings() {
        return executor.list(path + "/findings", tokens, Finding.class);
    }

    private PayFile post(String suffix, Object body) {
        return executor.execute(
                new ApiRequest(ApiRequest.Kind.IDEMPOTENT_WRITE, path + suffix, body), tokens, PayFile.class);
    }
}
