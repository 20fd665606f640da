package dev.payoutdb.server.node.payfiles;

import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.PayFileId;
import dev.payoutdb.core.proto.PayFilePage;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileReply.Error.Code;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredPayFile.Origin;
import dev.payoutdb.core.proto.StoredPayFile.State;
import dev.payoutdb.core.proto.StoredRunFiles;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers a client's requests about a declared file. Each method must run in a task of {@link HomeRows}. */
final class DeclaredFiles {
    /** A request for a seal is answered as still comparing after this, which is before its router would resend it. */
    private static final long SEAL_WAIT_MS = 1_500;

    /** How long a verdict is kept for a resent request, or for a client that was between two requests. */
    private static final long VERDICT_RETENTION_MS = 10_000;

    private static final int MAX_CORRECTED_RUNS = 64;

    /** A seal that runs, or whose verdict is recent. */
    static final class PendingSeal {
        final PayFileRequest.Seal request;
        final List<Consumer<PayFileReply>> waiters = new ArrayList<>();

        /** The requests that have joined this seal. A copy of one must not begin another, which would clear the findings. */
        final Set<Long> requestIds = new HashSet<>();

        /** Whether the first copy of a request has got the verdict. A router ignores the reply to a later copy if it has one. */
        boolean isDelivered;

        @Nullable
        PayFileReply verdict;

        PendingSeal(PayFileRequest.Seal request) {
            this.request = request;
        }
    }

    private final Home home;
    private final PayFileBook book;
    private final Scope scope;
    private final Map<PayFileId, PendingSeal> pendingSeals;

    /** @param pendingSeals is shared by all employers */
    DeclaredFiles(Home home, Scope scope, Map<PayFileId, PendingSeal> pendingSeals) {
        this.pendingSeals = pendingSeals;
        this.home = home;
        book = home.book();
        this.scope = scope;
    }

    PayFileReply.Builder createFile(PayFileDeclaration declaration) {
        if (home.context().getSetting(Setting.REQUIRE_CONTROL_TOTAL) == 1 && !declaration.hasControlTotal()) {
            return PayFileReplies.createError(
                    Code.INVALID_REQUEST,
                    "control_total",
                    "control_total is required by the setting require_control_total, because a truncated file looks complete without a control total. Pass --expect-count or --expect-total.");
        }
        StoredRunFiles run = book.getRun(declaration.getPayRunId());
        if (declaration.hasPeriod() && run.hasPeriod() && !run.getPeriod().equals(declaration.getPeriod())) {
            return PayFileReplies.createError(
                    Code.INVALID_REQUEST, "period", "period and run_type differ from those that the pay run has.");
        }
        List<String> correctedIds = listCorrectedRuns(declaration);
        PayFileDeclaration.Builder completed =
                declaration.toBuilder().clearCorrects().addAllCorrects(correctedIds);
        if (!declaration.hasPeriod() && !run.hasPeriod()) {
            correctedIds.stream()
                    .map(book::getRun)
                    .filter(StoredRunFiles::hasPeriod)
                    .findFirst()
                    .ifPresent(corrected -> completed.setPeriod(corrected.getPeriod()));
        }
        return PayFileReply.newBuilder().setFile(home.createFile(completed, Origin.DECLARED));
    }

    /** Returns the runs in {@code corrects}, and then those that they correct. */
    private List<String> listCorrectedRuns(PayFileDeclaration declaration) {
        return Stream.concat(
                        declaration.getCorrectsList().stream(),
                        declaration.getCorrectsList().stream()
                                .flatMap(payRunId -> book.getRun(payRunId).getCorrectsList().stream()))
                .distinct()
                .limit(MAX_CORRECTED_RUNS)
                .toList();
    }

    Optional<StoredPayFile> findFile(PayFileId id) {
        return Optional.of(book.getFile(id.getNumber()))
                .filter(file -> file.hasId() && file.getId().equals(id) && file.getState() != State.EXPIRED);
    }

    PayFileReply.Builder addPages(StoredPayFile file, List<PayFilePage> pages) {
        long fileNumber = file.getId().getNumber();
        for (PayFilePage page : pages) {
            List<WageClaim> storedRows =
                    book.getPage(fileNumber, page.getFirstRowIndex()).getRowsList();
            if (storedRows.isEmpty() && file.getState() == State.OPEN && !pendingSeals.containsKey(file.getId())) {
                book.addPage(fileNumber, page.getFirstRowIndex(), page.getRowsList());
                book.getRows().allowCommit();
            } else if (!storedRows.equals(page.getRowsList())) {
                return PayFileReplies.createError(
                        Code.PRECONDITION_FAILED,
                        "first_row_index",
                        "The file is sealed, or has other rows at row_index=%d. Declare a new file."
                                .formatted(page.getFirstRowIndex()));
            }
        }
        return PayFileReply.newBuilder().setFile(book.getFile(fileNumber));
    }

    void sealFile(StoredPayFile file, PayFileRequest request, Consumer<PayFileReply> reply) {
        PayFileId fileId = file.getId();
        PayFileRequest.Seal seal = request.getSeal();
        PendingSeal pending = pendingSeals.get(fileId);
        if (pending != null
                && (pending.verdict == null
                        || pending.requestIds.contains(request.getRequestId())
                        || (!pending.isDelivered && pending.request.equals(seal)))) {
            awaitVerdict(file, pending, request, reply);
            return;
        }
        pendingSeals.remove(fileId);
        Optional<PayFileReply> answer = findImmediateAnswer(file, seal).map(PayFileReply.Builder::build);
        if (answer.isPresent()) {
            book.getRows().awaitCommit(() -> reply.accept(answer.get()));
            return;
        }
        PendingSeal started = new PendingSeal(seal);
        pendingSeals.put(fileId, started);
        awaitVerdict(file, started, request, reply);
        home.seals().startSeal(home, file, seal, verdict -> deliverVerdict(fileId, started, verdict));
    }

    private Optional<PayFileReply.Builder> findImmediateAnswer(StoredPayFile file, PayFileRequest.Seal request) {
        if (request.getRowCount() != file.getRowCount()) {
            return Optional.of(PayFileReplies.createError(
                    Code.PRECONDITION_FAILED,
                    "row_count",
                    "The seal has row_count=%d, but %d rows were uploaded."
                            .formatted(request.getRowCount(), file.getRowCount())));
        }
        if (file.getState() == State.ADMITTED) {
            return Optional.of(PayFileReply.newBuilder().setFile(file));
        }
        if (file.getOrigin() != Origin.DECLARED) {
            return Optional.of(PayFileReplies.createError(
                    Code.PRECONDITION_FAILED,
                    "pay_file_id",
                    "Only a declared file can be sealed. Declare the run's whole file."));
        }
        return file.getDeclaration().getCorrectsList().stream()
                .filter(payRunId -> !home.cancellations().isIndexed(payRunId))
                .findFirst()
                .map(payRunId -> PayFileReplies.createError(
                        Code.PRECONDITION_FAILED,
                        "corrects",
                        "The pay run %s is not cancelled, or its cancellation is incomplete. Cancel it first."
                                .formatted(payRunId)));
    }

    /** A request with other parameters gets no verdict, and begins its own seal once this one has ended. */
    private void awaitVerdict(
            StoredPayFile file, PendingSeal pending, PayFileRequest request, Consumer<PayFileReply> reply) {
        PayFileReply comparing = PayFileReply.newBuilder()
                .setFile(file.toBuilder().setState(State.COMPARING))
                .build();
        boolean isFirstCopy = request.getRequestId() == 0 || pending.requestIds.add(request.getRequestId());
        Consumer<PayFileReply> waiter = verdict -> {
            boolean isOwnVerdict = pending.request.equals(request.getSeal());
            pending.isDelivered |= isOwnVerdict && isFirstCopy;
            reply.accept(isOwnVerdict ? verdict : comparing);
        };
        PayFileReply verdict = pending.verdict;
        if (verdict != null) {
            book.getRows().awaitCommit(() -> waiter.accept(verdict));
            return;
        }
        pending.waiters.add(waiter);
        scope.schedule(SEAL_WAIT_MS, () -> {
            if (pending.waiters.remove(waiter)) {
                reply.accept(comparing);
            }
        });
    }

    private void deliverVerdict(PayFileId fileId, PendingSeal pending, PayFileReply verdict) {
        pending.verdict = verdict;
        pending.waiters.forEach(waiter -> waiter.accept(verdict));
        pending.waiters.clear();
        if (verdict.getFile().getState() == State.ADMITTED) {
            // The stored state answers every later request.
            pendingSeals.remove(fileId);
        } else {
            scope.schedule(VERDICT_RETENTION_MS, () -> pendingSeals.remove(fileId, pending));
        }
    }

    /** Only a verdict has findings. An empty list of another file would pass for a comparison that found nothing. */
    PayFileReply.Builder listFindings(StoredPayFile file, PayFileRequest.FindingListing listing) {
        return file.getState() == State.OPEN || file.getState() == State.COMPARING
                ? PayFileReplies.createError(
                        Code.PRECONDITION_FAILED,
                        "pay_file_id",
                        "The file has no verdict, because it is not sealed or is being compared. Seal it, and list its findings after the reply.")
                : PayFileReplies.listFindings(book, file, listing.getCursor(), listing.getLimit());
    }
}
