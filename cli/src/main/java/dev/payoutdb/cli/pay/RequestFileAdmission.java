package dev.payoutdb.cli.pay;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import dev.payoutdb.client.PayFileClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.model.ControlTotal;
import dev.payoutdb.client.model.Finding;
import dev.payoutdb.client.model.PayFileRequest;
import dev.payoutdb.client.model.PayoutRequest;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Declares the requests of each pay run in a {@link RequestFile} as one file, and those without a run as another. It pays nobody. */
record RequestFileAdmission(PayoutdbClient client, boolean allowsRepeatedWages) {
    private static final class Upload {
        long totalCount;
        int uploadedCount;

        @Nullable
        PayFileClient file;
    }

    /** Returns the request's pay run, or the empty string. */
    static String getGroup(PayoutRequest request) {
        return Strings.nullToEmpty(request.payRunId());
    }

    /** Returns the first finding of each group that is refused. */
    Map<String, Finding> admitRuns(RequestFile requests, int batchSize) throws IOException {
        Map<String, Upload> uploads = new LinkedHashMap<>();
        for (List<PayoutRequest> batch = requests.readRequests(batchSize);
                !batch.isEmpty();
                batch = requests.readRequests(batchSize)) {
            batch.forEach(request -> uploads.computeIfAbsent(getGroup(request), _ -> new Upload()).totalCount++);
        }
        requests.rewindRequests();
        for (List<PayoutRequest> batch = requests.readRequests(batchSize);
                !batch.isEmpty();
                batch = requests.readRequests(batchSize)) {
            batch.stream()
                    .collect(Collectors.groupingBy(RequestFileAdmission::getGroup))
                    .forEach((group, rows) -> addRows(group, requireNonNull(uploads.get(group)), rows));
        }
        Map<String, Finding> findingsByGroup = new LinkedHashMap<>();
        uploads.forEach((group, upload) -> {
            PayFileClient file = requireNonNull(upload.file);
            try {
                file.sealFile(upload.totalCount, null);
            } catch (PayoutdbException.PreconditionException error) {
                findingsByGroup.put(
                        group, file.listFindings().stream().findFirst().orElseThrow(() -> error));
            }
        });
        return findingsByGroup;
    }

    private void addRows(String group, Upload upload, List<PayoutRequest> rows) {
        if (upload.file == null) {
            upload.file = declareFile(group, upload.totalCount);
        }
        upload.file.addRows(upload.uploadedCount, rows);
        upload.uploadedCount += rows.size();
    }

    /** The rows may be only a part of their run, so their count is stated as a control total only if the cluster requires one. */
    private PayFileClient declareFile(String group, long rowCount) {
        PayFileRequest request = new PayFileRequest(
                Strings.emptyToNull(group), null, null, List.of(), true, allowsRepeatedWages, true, null);
        try {
            return client.openSession().declarePayFile(request);
        } catch (PayoutdbException.InvalidRequestException error) {
            if (!"control_total".equals(error.getProblem().field())) {
                throw error;
            }
            return client.openSession().declarePayFile(request.withControlTotal(new ControlTotal(rowCount, null)));
        }
    }
}
