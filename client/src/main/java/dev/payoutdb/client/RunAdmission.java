package dev.payoutdb.client;

import dev.payoutdb.client.model.ControlTotal;
import dev.payoutdb.client.model.Outcome;
import dev.payoutdb.client.model.PayFileRequest;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes the payouts of each pay run in one call of {@link Session#submitPayouts} a file. The router does that by itself for those that
 * are in one request, so a run is declared only before a request that has a part of it.
 */
final class RunAdmission implements RequestExecutor.PartCheck<PayoutRequest> {
    private final Session session;

    /** The runs that are not declared yet. */
    private final Map<String, List<PayoutRequest>> rowsByRun = new HashMap<>();

    /** The problem of each row that must not be sent. The other rows of a refused run are replays. */
    private final IdentityHashMap<PayoutRequest, Problem> problemsByRow = new IdentityHashMap<>();

    /** After one retry timeout, each further run would wait for its own. */
    private @Nullable Problem outage;

    RunAdmission(Session session, List<PayoutRequest> requests) {
        this.session = session;
        for (PayoutRequest request : requests) {
            if (request.payRunId() != null) {
                rowsByRun
                        .computeIfAbsent(request.payRunId(), id -> new ArrayList<>())
                        .add(request);
            }
        }
    }

    /** Ends the batch before a run that fits into the next one, because a declared file has stricter rules. */
    @Override
    public int selectBatchSize(List<PayoutRequest> remaining, int maxCount) {
        if (remaining.size() <= maxCount) {
            return remaining.size();
        }
        String payRunId = remaining.get(maxCount).payRunId();
        List<PayoutRequest> rows = rowsByRun.get(payRunId);
        int count = maxCount;
        while (rows != null
                && rows.size() <= maxCount
                && count > 1
                && Objects.equals(payRunId, remaining.get(count - 1).payRunId())) {
            count--;
        }
        return count;
    }

    @Override
    public Map<Integer, Problem> findRefusals(List<PayoutRequest> part) {
        Map<String, Integer> rowCountsByRun = new LinkedHashMap<>();
        for (PayoutRequest request : part) {
            if (request.payRunId() != null) {
                rowCountsByRun.merge(request.payRunId(), 1, Integer::sum);
            }
        }
        rowCountsByRun.forEach((payRunId, rowCount) -> {
            List<PayoutRequest> rows = rowsByRun.get(payRunId);
            if (rows != null && rowCount < rows.size()) {
                rowsByRun.remove(payRunId);
                admitOrRefuseRun(payRunId, rows);
            }
        });
        Map<Integer, Problem> refusals = new HashMap<>();
        for (int index = 0; index < part.size() && !problemsByRow.isEmpty(); index++) {
            Problem problem = problemsByRow.get(part.get(index));
            if (problem != null) {
                refusals.put(index, problem);
            }
        }
        return refusals;
    }

    private void admitOrRefuseRun(String payRunId, List<PayoutRequest> rows) {
        if (outage == null) {
            try {
                admitRun(payRunId, rows);
                return;
            } catch (PayoutdbException error) {
                Problem problem = error.getProblem().withOutcome(Outcome.NOT_COMMITTED);
                if (!problem.isTransient()) {
                    refuseNewRows(rows, problem);
                    return;
                }
                outage = problem;
            }
        }
        for (PayoutRequest row : rows) {
            problemsByRow.put(row, outage);
        }
    }

    /** A row whose key is stored can create no payout, so it is sent, and gets the router's own answer. */
    private void refuseNewRows(List<PayoutRequest> rows, Problem problem) {
        Iterator<Result> lookups = session.withMaxStaleness(Duration.ZERO)
                .lookUpPayouts(rows.stream().map(PayoutRequest::idempotencyKey).toList())
                .iterator();
        for (PayoutRequest row : rows) {
            Problem lookupError = lookups.next().error();
            if (lookupError != null) {
                problemsByRow.put(row, lookupError.isTransient() ? problem.withOutcome(Outcome.UNKNOWN) : problem);
            }
        }
    }

    private void admitRun(String payRunId, List<PayoutRequest> rows) {
        // A program may send a run in several calls.
        PayFileRequest declaration = new PayFileRequest(payRunId).withAddRows();
        PayFileClient file;
        try {
            file = session.declarePayFile(declaration);
        } catch (PayoutdbException.InvalidRequestException error) {
            if ("control_total".equals(error.getProblem().field()) && areAdmitted(declaration, rows)) {
                return;
            }
            throw error;
        }
        // An invalid row gets its own error when it is submitted.
        int rowCount = file.uploadRows(0, rows, true);
        if (rowCount > 0) {
            file.sealFile(rowCount, null);
        }
    }

    /** Only the program can state a control total. This count serves a dry run, and so marks no run as verified. */
    private boolean areAdmitted(PayFileRequest declaration, List<PayoutRequest> rows) {
        PayFileClient file =
                session.declarePayFile(declaration.withControlTotal(new ControlTotal((long) rows.size(), null)));
        return file.uploadRows(0, rows, true) == rows.size()
                && file.checkFile(rows.size(), null).knownRowCount() == rows.size();
    }
}
