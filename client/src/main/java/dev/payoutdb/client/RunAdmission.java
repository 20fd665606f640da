package dev.payoutdb.client;

import dev.payoutdb.client.model.Outcome;
import dev.payoutdb.client.model.PayFileRequest;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.Problem;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/**
 * Makes the payouts of each pay run in one call of {@link Session#submitPayouts} a file. The router does that by itself for those that
 * are in one request, so only a run that spans several is declared.
 */
final class RunAdmission {
    private RunAdmission() {}

    /** Returns the problem of each run that is not admitted, by its ID. */
    static Map<String, Problem> admitRuns(Session session, List<PayoutRequest> requests, int batchSize) {
        Map<String, List<Integer>> indexesByRun = new LinkedHashMap<>();
        for (int index = 0; requests.size() > batchSize && index < requests.size(); index++) {
            String payRunId = requests.get(index).payRunId();
            if (payRunId != null) {
                indexesByRun.computeIfAbsent(payRunId, id -> new ArrayList<>()).add(index);
            }
        }
        Map<String, Problem> problemsByRun = new HashMap<>();
        Problem outage = null;
        for (Map.Entry<String, List<Integer>> run : indexesByRun.entrySet()) {
            List<Integer> indexes = run.getValue();
            if (indexes.get(0) / batchSize == indexes.get(indexes.size() - 1) / batchSize) {
                continue;
            }
            // After one retry timeout, each further run would wait for its own.
            Problem problem = outage;
            if (problem == null) {
                try {
                    admitRun(
                            session,
                            run.getKey(),
                            indexes.stream().map(requests::get).toList(),
                            batchSize);
                    continue;
                } catch (PayoutdbException error) {
                    problem = error.getProblem().withOutcome(Outcome.NOT_COMMITTED);
                    outage = problem.isTransient() ? problem : null;
                }
            }
            problemsByRun.put(run.getKey(), problem);
        }
        return problemsByRun;
    }

    private static void admitRun(Session session, String payRunId, List<PayoutRequest> rows, int batchSize) {
        // A program may send a run in several calls.
        PayFileClient file = session.declarePayFile(new PayFileRequest(payRunId).withAddRows());
        int rowCount = 0;
        for (int start = 0; start < rows.size(); start += batchSize) {
            rowCount += addValidRows(file, rowCount, rows.subList(start, Math.min(rows.size(), start + batchSize)));
        }
        if (rowCount > 0) {
            file.sealFile(rowCount, null);
        }
    }

    /** Returns the number of uploaded rows. An invalid row is left out, and gets its own error when it is submitted. */
    private static int addValidRows(PayFileClient file, int firstRowIndex, List<PayoutRequest> page) {
        List<PayoutRequest> rows = new ArrayList<>(page);
        while (true) {
            try {
                file.addRows(firstRowIndex, rows);
                return rows.size();
            } catch (PayoutdbException.InvalidRequestException error) {
                OptionalInt rowIndex = PayFileClient.findInvalidRowIndex(error);
                rows.remove(rowIndex.orElseThrow(() -> error) - firstRowIndex);
            }
        }
    }
}
