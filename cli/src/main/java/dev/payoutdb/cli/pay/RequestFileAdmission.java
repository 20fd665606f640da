package dev.payoutdb.cli.pay;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import dev.payoutdb.client.PayFileClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.Session;
import dev.payoutdb.client.model.ControlTotal;
import dev.payoutdb.client.model.Finding;
import dev.payoutdb.client.model.PayFileRequest;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.core.payout.Employers;
import java.io.IOException;
import java.time.LocalDate;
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

    /** The requests of one employer, date and pay run, which is empty for those without one. */
    record Group(
            String employer,
            String payRunId,
            @Nullable String releaseAt,
            @Nullable LocalDate payDate) {}

    static Group getGroup(PayoutRequest request) {
        return new Group(
                Employers.parseEmployer(request.idempotencyKey()),
                Strings.nullToEmpty(request.payRunId()),
                request.releaseAt(),
                request.payDate());
    }

    /** Returns the first finding of each group that is refused. */
    Map<Group, Finding> admitRuns(RequestFile requests, int batchSize) throws IOException {
        Map<Group, Upload> uploads = new LinkedHashMap<>();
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
        Map<Group, Finding> findingsByGroup = new LinkedHashMap<>();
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

    private void addRows(Group group, Upload upload, List<PayoutRequest> rows) {
        if (upload.file == null) {
            upload.file = declareFile(group, upload.totalCount);
        }
        upload.file.addRows(
                upload.uploadedCount,
                rows.stream().map(row -> row.mapIds(Employers::toLocalId)).toList());
        upload.uploadedCount += rows.size();
    }

    /** The rows may be only a part of their run, so their count is stated as a control total only if the cluster requires one. */
    private PayFileClient declareFile(Group group, long rowCount) {
        PayFileRequest request = new PayFileRequest(
                Strings.emptyToNull(Employers.toLocalId(group.payRunId())),
                null,
                null,
                List.of(),
                true,
                allowsRepeatedWages,
                true,
                null);
        Session session = client.forEmployer(group.employer()).openSession();
        try {
            return session.declarePayFile(request);
        } catch (PayoutdbException.InvalidRequestException error) {
            if (!"control_total".equals(error.getProblem().field())) {
                throw error;
            }
            return session.declarePayFile(request.withControlTotal(new ControlTotal(rowCount, null)));
        }
    }
}
