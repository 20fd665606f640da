package dev.payoutdb.simulation.workload;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.EmployerSettings;
import dev.payoutdb.core.proto.PayFileDeclaration;
import dev.payoutdb.core.proto.PayFileFinding;
import dev.payoutdb.core.proto.PayFileFinding.Kind;
import dev.payoutdb.core.proto.PayFileId;
import dev.payoutdb.core.proto.PayFilePage;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.proto.PayFileRequest.FindingListing;
import dev.payoutdb.core.proto.StoredPayFile.State;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.runtime.Site;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Pays one file as {@code payoutdb pay} does: it declares, uploads and seals it, and then submits its rows. */
public final class PayFileClient {
    private static final int MAX_FINDINGS = 1_000;

    /** A file, and what its client states about it. */
    public record PayFile(PayFileDeclaration declaration, List<PayoutSubmission> rows) {
        /** Returns the same file, as a router stores it for {@code employer}. */
        public PayFile moveToEmployer(String employer) {
            UnaryOperator<String> mapper = id -> Employers.toStoredId(employer, Employers.toLocalId(id));
            return new PayFile(
                    declaration.toBuilder()
                            .setPayRunId(mapper.apply(declaration.getPayRunId()))
                            .clearCorrects()
                            .addAllCorrects(Lists.transform(declaration.getCorrectsList(), mapper::apply))
                            .build(),
                    rows.stream()
                            .map(row -> row.withRequest(
                                    row.request().toBuilder()
                                            .setIdempotencyKey(
                                                    mapper.apply(row.request().getIdempotencyKey()))
                                            .setAccountId(
                                                    mapper.apply(row.request().getAccountId()))
                                            .setReplaces(
                                                    mapper.apply(row.request().getReplaces()))
                                            .build(),
                                    mapper.apply(row.payRunId())))
                            .toList());
        }
    }

    /**
     * How far a file came.
     *
     * @param reply the last reply of the home shard, which is empty if there was none
     * @param results those of the rows that were submitted
     */
    public record Outcome(PayFileReply reply, List<Result<WrittenPayout>> results) {
        public boolean isAdmitted() {
            return reply.getFile().getState() == State.ADMITTED;
        }

        public List<Kind> listKinds() {
            return Lists.transform(reply.getFindingsList(), PayFileFinding::getKind);
        }

        public String getConfirmation() {
            return reply.getFile().getConfirmation();
        }

        public long countCommittedRows() {
            return results.stream().filter(Result.Success.class::isInstance).count();
        }
    }

    private final Clients clients;
    private final Operator operator;
    private final PayFile file;
    private final PayFileRequest.Seal.Builder seal = PayFileRequest.Seal.newBuilder();
    private int pageRowCount = WageClaims.PAGE_ROW_COUNT;
    private int submittedRowCount;
    private String credential;
    private EmployerSettings employerSettings = EmployerSettings.getDefaultInstance();
    private PayFileId fileId = PayFileId.getDefaultInstance();

    public PayFileClient(Clients clients, Operator operator, PayFile file) {
        this.clients = clients;
        this.operator = operator;
        this.file = file;
        submittedRowCount = file.rows().size();
        seal.setRowCount(submittedRowCount);
        credential = file.declaration().getSubmittedBy();
    }

    /** Sends the later uploads and seals with {@code name}. The declaration keeps its own credential. */
    @CanIgnoreReturnValue
    public PayFileClient setCredential(String name) {
        credential = name;
        return this;
    }

    @CanIgnoreReturnValue
    public PayFileClient setConfirmation(String confirmation) {
        seal.setConfirmation(confirmation);
        return this;
    }

    @CanIgnoreReturnValue
    public PayFileClient setDryRun() {
        seal.setDryRun(true);
        return this;
    }

    @CanIgnoreReturnValue
    public PayFileClient setPageRowCount(int rowCount) {
        pageRowCount = rowCount;
        return this;
    }

    @CanIgnoreReturnValue
    public PayFileClient setEmployerSettings(EmployerSettings settings) {
        employerSettings = settings;
        return this;
    }

    /** The client is killed once it has submitted this many rows. */
    @CanIgnoreReturnValue
    public PayFileClient killAfterRows(int rowCount) {
        submittedRowCount = rowCount;
        return this;
    }

    /** Calls {@code onComplete}, unless a router stops meanwhile. */
    public void payFile(Consumer<Outcome> onComplete) {
        uploadFile(() -> sealAndSubmit(onComplete), onComplete);
    }

    /** Adds the employer first, because a restore may have lost it. */
    public void uploadFile(Runnable onUploaded, Consumer<Outcome> onFailed) {
        if (getEmployer().equals(Employers.DEFAULT)) {
            declareFile(onUploaded, onFailed);
        } else {
            send(
                    PayFileRequest.newBuilder()
                            .setPutEmployer(
                                    PayFileRequest.EmployerUpdate.newBuilder().setSettings(employerSettings)),
                    onFailed,
                    _ -> declareFile(onUploaded, onFailed));
        }
    }

    private String getEmployer() {
        return Employers.parseEmployer(
                file.rows().isEmpty()
                        ? file.declaration().getPayRunId()
                        : file.rows().getFirst().request().getIdempotencyKey());
    }

    private void declareFile(Runnable onUploaded, Consumer<Outcome> onFailed) {
        send(PayFileRequest.newBuilder().setCreate(file.declaration()), onFailed, reply -> {
            fileId = reply.getFile().getId();
            uploadPage(0, onUploaded, onFailed);
        });
    }

    private void uploadPage(int firstIndex, Runnable onUploaded, Consumer<Outcome> onFailed) {
        if (firstIndex >= file.rows().size()) {
            onUploaded.run();
            return;
        }
        Topology topology = clients.cluster.getTopology();
        PayFilePage.Builder page = PayFilePage.newBuilder().setFirstRowIndex(firstIndex);
        file.rows().stream()
                .skip(firstIndex)
                .limit(pageRowCount)
                .forEach(row -> page.addRows(WageClaims.createFileRow(
                        row,
                        topology.getSetting(Setting.MAX_AMOUNT_USD),
                        topology.getProvider().id())));
        send(
                PayFileRequest.newBuilder()
                        .setUpload(PayFileRequest.Upload.newBuilder().addPages(page)),
                onFailed,
                _ -> uploadPage(firstIndex + pageRowCount, onUploaded, onFailed));
    }

    public void sealAndSubmit(Consumer<Outcome> onComplete) {
        clients.writes.recordCorrection(file.declaration().getCorrectsList());
        if (!seal.getDryRun()) {
            file.rows()
                    .forEach(row ->
                            clients.writes.recordSealedRow(file.declaration().getPayRunId(), row.request()));
        }
        send(PayFileRequest.newBuilder().setSeal(seal), onComplete, reply -> {
            clients.cluster
                    .getWorld()
                    .trace()
                    .countPath(
                            "client.file." + reply.getFile().getState().name().toLowerCase(Locale.ROOT));
            switch (reply.getFile().getState()) {
                case COMPARING -> sealAndSubmit(onComplete);
                case ADMITTED -> submitRows(reply, onComplete);
                default ->
                    send(
                            PayFileRequest.newBuilder()
                                    .setListFindings(FindingListing.newBuilder().setLimit(MAX_FINDINGS)),
                            onComplete,
                            findings -> onComplete.accept(new Outcome(findings, List.of())));
            }
        });
    }

    private void submitRows(PayFileReply admission, Consumer<Outcome> onComplete) {
        if (submittedRowCount == 0) {
            onComplete.accept(new Outcome(admission, List.of()));
            return;
        }
        clients.createSession(clients.cluster.getMachine("router-west").isRunning() ? Site.WEST : Site.EAST)
                .submitFileRows(
                        file.rows().subList(0, submittedRowCount),
                        file.declaration().getCorrectsCount() > 0,
                        results -> onComplete.accept(new Outcome(admission, results)));
    }

    private void send(PayFileRequest.Builder request, Consumer<Outcome> onFailed, Consumer<PayFileReply> onReply) {
        operator.sendToPrimary(
                clients.cluster.getTopology().getShardMap().getHomeShard(getEmployer()),
                AdminRequest.newBuilder()
                        .setPayFile(request.setEmployer(getEmployer())
                                .setFileId(fileId)
                                .setSubmittedBy(credential)),
                result -> {
                    PayFileReply reply = Results.findValue(result)
                            .map(AdminReply::getPayFile)
                            .orElseGet(PayFileReply::getDefaultInstance);
                    if (reply.hasFile() || reply.getEmployersCount() > 0) {
                        onReply.accept(reply);
                    } else {
                        onFailed.accept(new Outcome(reply, List.of()));
                    }
                });
    }
}
