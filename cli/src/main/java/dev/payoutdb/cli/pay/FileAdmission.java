package dev.payoutdb.cli.pay;

import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.Progress;
import dev.payoutdb.cli.support.Tasks;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.Listing;
import dev.payoutdb.client.PayFileClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.model.Finding;
import dev.payoutdb.client.model.Page;
import dev.payoutdb.client.model.PayFileRequest;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.Problem;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Uploads a payroll file, and has the cluster admit or refuse it. It pays nobody, so it can be interrupted and repeated. */
record FileAdmission(
        PayoutdbClient client, RequestRetrier retrier, Payroll payroll, PayrollOptions options, Terminal terminal) {
    /** A restore or a forced failover can lose an upload, which then starts again. */
    private static final int MAX_UPLOAD_COUNT = 3;

    /** {@code confirmation} is null if a finding cannot be confirmed. The stream of {@code findings} requests their pages. */
    record Refusal(long findingCount, @Nullable String confirmation, Stream<Finding> findings) {}

    /** Returns null if the file is admitted, or passes a dry run. */
    @Nullable
    Refusal admitFile() throws IOException, InterruptedException {
        for (int uploadCount = 1; ; uploadCount++) {
            try {
                PayFileClient file = retrier.execute(() -> client.openSession().declarePayFile(createDeclaration()));
                uploadRows(file);
                Refusal refusal = sealFile(file, options.confirmation);
                if (refusal == null || refusal.confirmation() == null) {
                    return refusal;
                }
                return isWaived(file, refusal) ? sealFile(file, refusal.confirmation()) : refusal;
            } catch (PayoutdbException.NotFoundException | PayoutdbException.TokenLostException error) {
                if (uploadCount == MAX_UPLOAD_COUNT) {
                    throw error;
                }
            } catch (PayoutdbException.InvalidRequestException | PayoutdbException.PreconditionException error) {
                throw new CommandException(ExitCodes.INVALID_INPUT, describeError(error) + " Nothing was sent.");
            }
        }
    }

    private PayFileRequest createDeclaration() {
        return new PayFileRequest(
                options.payRun,
                options.period,
                options.runType,
                options.correctedRunIds,
                options.addsRows,
                options.allowsRepeatedWages,
                false,
                payroll.getControlTotal());
    }

    private void uploadRows(PayFileClient file) throws IOException, InterruptedException {
        payroll.rewindRows();
        try (Progress progress = terminal.startProgress("Uploading", payroll.getRowCount())) {
            Tasks.processBatches(() -> payroll.readRows(options.batchSize), options.concurrency, rows -> {
                List<PayoutRequest> requests =
                        rows.stream().map(payroll::createRequest).toList();
                retrier.execute(() -> {
                    file.addRows(rows.getFirst().index(), requests);
                    return file;
                });
                progress.advance(rows.size());
            });
        }
    }

    private @Nullable Refusal sealFile(PayFileClient file, @Nullable String confirmation) {
        try (Progress _ = terminal.startProgress("Comparing with earlier files", 0)) {
            retrier.execute(() -> options.isDryRun
                    ? file.checkFile(payroll.getRowCount(), confirmation)
                    : file.sealFile(payroll.getRowCount(), confirmation));
            return null;
        } catch (PayoutdbException.PreconditionException error) {
            Problem problem = error.getProblem();
            if (problem.findingCount() == 0) {
                throw error;
            }
            return new Refusal(problem.findingCount(), problem.confirmation(), streamFindings(file));
        }
    }

    private Stream<Finding> streamFindings(PayFileClient file) {
        return Stream.of(file.listFindings())
                .flatMap(listing -> Stream.iterate(
                        readPage(listing, null),
                        Objects::nonNull,
                        page -> page.nextCursor() == null ? null : readPage(listing, page.nextCursor())))
                .flatMap(page -> page.data().stream());
    }

    private Page<Finding> readPage(Listing<Finding> listing, @Nullable String cursor) {
        return retrier.execute(() -> listing.getPage(cursor, Listing.PAYOUT_PAGE_SIZE));
    }

    /** Returns whether every finding that {@code refusal} counts was read, and an option answers it. */
    private boolean isWaived(PayFileClient file, Refusal refusal) {
        return streamFindings(file).takeWhile(this::isWaived).count() == refusal.findingCount();
    }

    /** Returns whether an option answers {@code finding}. A dry run has not closed the runs of {@code --close-run}. */
    private boolean isWaived(Finding finding) {
        Finding.EarlierRow earlier = finding.earlier();
        return switch (finding.kind()) {
            case RESPELLED_KEY -> options.allowsSimilarKeys;
            case CANCELLED_RUN ->
                options.isDryRun && earlier != null && options.closedRunIds.contains(earlier.payRunId());
            default -> false;
        };
    }

    private String describeError(PayoutdbException error) {
        Problem problem = error.getProblem();
        String detail = problem.detail().endsWith(".") ? problem.detail() : problem.detail() + ".";
        OptionalInt rowIndex = PayFileClient.findInvalidRowIndex(error);
        if (rowIndex.isPresent()) {
            PayrollRow row =
                    payroll.streamRows().skip(rowIndex.getAsInt()).findFirst().orElseThrow();
            return "row %d: %s".formatted(row.rowNumber(), detail);
        }
        return "control_total".equals(problem.field())
                ? detail + " Pass --expect-count or --expect-total, with the figures of the system that wrote the file."
                : detail;
    }
}
