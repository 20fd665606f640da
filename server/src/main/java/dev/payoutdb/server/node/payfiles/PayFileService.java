package dev.payoutdb.server.node.payfiles;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.Blockers;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.PayFileId;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileReply.Error.Code;
import dev.payoutdb.core.proto.PayFileReply.RunAdmission;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.proto.PayRunRequest;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.StoredEmployer;
import dev.payoutdb.core.proto.StoredPayFile;
import dev.payoutdb.core.proto.StoredRunFiles;
import dev.payoutdb.core.proto.WageReply;
import dev.payoutdb.core.proto.WriteAdmission;
import dev.payoutdb.core.proto.WriteResult;
import dev.payoutdb.server.node.admin.AdminResults;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.writes.PayoutAppender;
import dev.payoutdb.server.protocol.Scope;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Answers the routers' requests about files, on the primary of an employer's home shard. docs/architecture.md has the protocol. */
public final class PayFileService {
    /** The serialized bytes of the unanswered requests, which take several times as much heap. */
    private static final int MAX_OPEN_BYTES = 8 << 20;

    /** A larger request may use only half of that, so that large files cannot exclude small ones. */
    private static final int MAX_SMALL_REQUEST_BYTES = 32 << 10;

    /** What the smallest request counts as. */
    private static final int REQUEST_OVERHEAD_BYTES = 256;

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final HomeRows rows;
    private final Homes homes;
    private final EmployerRegistry employers;
    private final PaymentClaims paymentClaims;
    private final DefaultRules defaultRules;
    private final Map<PayFileId, DeclaredFiles.PendingSeal> pendingSeals = new HashMap<>();
    private final HomeRebuild rebuild;
    private long openBytes;

    /** @param isDraining tells whether a switchover waits for the log to end */
    public PayFileService(
            ShardContext context,
            Scope scope,
            CommitLog commitLog,
            PayoutAppender appender,
            BooleanSupplier isDraining) {
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        rows = new HomeRows(
                context,
                scope,
                commitLog,
                () -> commitLog.acceptsWrites()
                        && !isDraining.getAsBoolean()
                        && context.getState().permits(ShardOperation.READ_ROWS));
        homes = new Homes(context, scope, commitLog, rows, this::maySeal);
        employers = new EmployerRegistry(homes, commitLog);
        defaultRules = new DefaultRules(homes);
        paymentClaims = new PaymentClaims(homes, commitLog, appender, defaultRules);
        rebuild = new HomeRebuild(homes, scope);
    }

    /** Returns whether {@code request} is of the employer default, and another employer has claimed its payment. */
    public boolean isClaimedByOther(PayoutRequest request) {
        return paymentClaims.isClaimedByOther(request);
    }

    /** Returns why {@code request}, which names no run, may not create a payout. */
    public Optional<WriteResult.Outcome> findRefusalWithoutRun(PayoutRequest request, WriteAdmission admission) {
        return defaultRules.findRefusal(request, admission.getIsReissue());
    }

    /** Returns false until the payment claims that a restore or a forced failover has lost are rebuilt. */
    public boolean hasAllPaymentClaims() {
        return paymentClaims.hasAllClaims();
    }

    public boolean hasPaymentClaims() {
        return paymentClaims.hasClaims();
    }

    /** Returns the employers' stored accounts whose wage the bank may have paid as {@code echo}, which has no prefix. */
    public List<String> listClaimedAccounts(PayoutRequest echo, boolean includesOtherAccounts) {
        return paymentClaims.listAccounts(echo, includesOtherAccounts);
    }

    /** {@code forwarder} gets the stored keys of each request's claims, and must finish before the reply. */
    public void setReceiptForwarder(BiConsumer<List<String>, Runnable> forwarder) {
        paymentClaims.setReceiptForwarder(forwarder);
    }

    public void start() {
        rows.queueTask(1, () -> CancellationIndexer.resumeIndexing(homes));
        rows.queueTask(1, rebuild::startIfHome);
        rows.queueTask(1, () -> paymentClaims.rebuildClaims(scope));
        rows.queueTask(1, defaultRules::resumeAnnouncement);
        rows.queueTask(1, () -> AccountIndexBackfill.start(homes));
        new FileExpiry(homes, scope).start();
        new PaymentIndexBackfill(homes, scope).start();
        homes.holds.start();
    }

    public void receiveHoldQuery(String peer, Envelope envelope) {
        homes.holds.getServer().receiveQuery(peer, envelope);
    }

    /** A refusal gets no reply, so the asking shard repeats its query. */
    public void receiveShardRequest(String peer, Envelope envelope) {
        handleRequest(envelope.getWageQuery().getRequest(), reply -> {
            if (reply.hasPayFile()) {
                context.send(
                        peer,
                        Protos.createReply(envelope)
                                .setWageReply(WageReply.newBuilder().setReply(reply.getPayFile())));
            }
        });
    }

    private boolean maySeal() {
        return rebuild.isComplete() && WageServer.hasEveryPayout(context.getState());
    }

    /** An admission is never revoked, except by a forced epoch, which fences it. So no answer needs a proof of the epoch. */
    public void handleRequest(PayFileRequest request, Consumer<AdminReply.Builder> onComplete) {
        int byteCount = REQUEST_OVERHEAD_BYTES + request.getSerializedSize();
        if (openBytes >= (byteCount > MAX_SMALL_REQUEST_BYTES ? MAX_OPEN_BYTES / 2 : MAX_OPEN_BYTES)
                || !commitLog.acceptsWrites()) {
            onComplete.accept(createRefusal("The home shard is overloaded, or its witnesses are full."));
            return;
        }
        openBytes += byteCount;
        queueRequest(request, reply -> {
            openBytes -= byteCount;
            onComplete.accept(reply);
        });
    }

    private void queueRequest(PayFileRequest request, Consumer<AdminReply.Builder> onComplete) {
        Consumer<PayFileReply> reply = content -> onComplete.accept(AdminReply.newBuilder()
                .setResult(AdminResult.getDefaultInstance())
                .setPayFile(content));
        Runnable refuseSeal = () -> onComplete.accept(createSealRefusal());
        if ((request.hasClaimPayments() || request.hasClaimKeys()) && !paymentClaims.mayClaim()) {
            refuseSeal.run();
        } else if (request.hasClaimPayments()) {
            paymentClaims.claimPayments(request.getClaimPayments(), reply);
        } else if (request.hasClaimKeys()) {
            paymentClaims.claimKeys(request.getClaimKeys(), reply);
        } else if (request.hasRefreshDefaultSettings()) {
            defaultRules.refreshSettings(() -> rows.awaitCommit(() -> reply.accept(PayFileReply.getDefaultInstance())));
        } else if (request.hasListEmployers()
                || request.hasListRuns()
                || request.hasGetEmployer()
                || request.hasGetHold()
                || request.hasListHeldRuns()) {
            commitLog.confirmEpoch(
                    () -> rows.queueTask(WageClaims.PAGE_ROW_COUNT, () -> answerListing(request, reply)));
        } else if (!homes.isHome(request.getEmployer())) {
            reply.accept(PayFileReplies.createError(Code.NOT_FOUND, "", "This shard is not the employer's home.")
                    .build());
        } else {
            int rowCount = request.getCountKeys().getIdempotencyKeysCount()
                    + request.getAdmit().getKeysWithoutRunCount()
                    + request.getUpload().getPagesCount() * WageClaims.PAGE_ROW_COUNT / 10;
            rows.queueTask(rowCount, () -> {
                Home home = homes.getHome(request.getEmployer());
                if ((request.hasCreate() || request.hasAdmit()) && !EmployerRegistry.isKnown(home.book())) {
                    refuseUnknownEmployer(request, reply);
                } else if (request.hasAdmit()) {
                    admitRuns(home, request.getAdmit(), reply, refuseSeal);
                } else if ((request.hasCreate()
                                || request.hasSeal()
                                || request.hasApprove()
                                || request.hasListHeldRows())
                        && !maySeal()) {
                    refuseSeal.run();
                } else {
                    performRequest(home, request, reply);
                }
            });
        }
    }

    /** A deposed primary may lack the employer. */
    private void refuseUnknownEmployer(PayFileRequest request, Consumer<PayFileReply> reply) {
        commitLog.confirmEpoch(() -> reply.accept(
                EmployerRegistry.createUnknownError(request.getEmployer()).build()));
    }

    private void answerListing(PayFileRequest request, Consumer<PayFileReply> reply) {
        PayFileBook book = homes.getHome(request.getEmployer()).book();
        PayFileReply.Builder content;
        if (request.hasListEmployers()) {
            content = employers.listEmployers(request.getListEmployers());
        } else if (request.hasListHeldRuns()) {
            content = HeldRows.listRuns(homes.holds.getBook(), request.getEmployer(), request.getListHeldRuns());
        } else if (request.hasGetHold()) {
            content = PayFileReply.newBuilder().setRelease(homes.holds.getBook().describeRelease(request.getGetHold()));
        } else if (request.hasListRuns()) {
            content = PayTimeIndex.listRuns(homes, request.getEmployer(), request.getListRuns());
        } else {
            content = EmployerRegistry.isKnown(book)
                    ? PayFileReply.newBuilder().addEmployers(EmployerRegistry.createView(book))
                    : EmployerRegistry.createUnknownError(request.getEmployer());
        }
        rows.awaitCommit(() -> reply.accept(content.build()));
    }

    private static AdminReply.Builder createRefusal(String message) {
        return AdminReply.newBuilder().setResult(AdminResults.create(AdminResult.Code.NOT_PRIMARY, message));
    }

    private AdminReply.Builder createSealRefusal() {
        Blocker blocker =
                context.getState().findBlocker(ShardOperation.WRITE_NEW_KEY).orElse(Blocker.FILE_REBUILD_PENDING);
        AdminReply.Builder refusal =
                createRefusal("The shard admits no file yet. " + Blockers.describeBlocker(blocker));
        refusal.getResultBuilder().setBlocker(blocker);
        return refusal;
    }

    private void performRequest(Home home, PayFileRequest request, Consumer<PayFileReply> reply) {
        DeclaredFiles declaredFiles = new DeclaredFiles(home, scope, pendingSeals);
        Consumer<PayFileReply.Builder> replyAfterCommit =
                content -> rows.awaitCommit(() -> reply.accept(content.build()));
        if (request.hasPutEmployer()) {
            PayFileReply.Builder content = employers.putEmployer(home.book(), request.getPutEmployer());
            homes.holds.getProvisionalHolds().applyThresholds(home, () -> {
                if (request.getEmployer().equals(Employers.DEFAULT) && !content.hasError()) {
                    rows.awaitCommit(() -> defaultRules.announceSettings(() -> reply.accept(content.build())));
                } else {
                    replyAfterCommit.accept(content);
                }
            });
            rebuild.startIfHome();
            return;
        }
        if (request.hasCreate()) {
            replyAfterCommit.accept(declaredFiles.createFile(request.getCreate()));
            return;
        }
        if (request.hasApprove() || request.hasListHeldRows()) {
            String payRunId = request.hasApprove()
                    ? request.getApprove().getPayRunId()
                    : request.getListHeldRows().getPayRunId();
            homes.holds
                    .getAmendments()
                    .confirmAmendments(
                            payRunId,
                            () -> rows.queueTask(request.getListHeldRows().getLimit(), () -> {
                                PayFileReply.Builder content = request.hasApprove()
                                        ? homes.holds.approveRun(request.getApprove())
                                        : HeldRows.listRows(home, request.getListHeldRows());
                                // A deposed primary may lack a later file or cancellation.
                                rows.awaitCommit(() -> commitLog.confirmEpoch(() -> reply.accept(content.build())));
                            }));
            return;
        }
        if (request.hasCountKeys()) {
            replyAfterCommit.accept(countDeclaredKeys(home, request.getCountKeys()));
            return;
        }
        StoredPayFile file = declaredFiles.findFile(request.getFileId()).orElse(null);
        if (file == null) {
            // A deposed primary may lack the file.
            commitLog.confirmEpoch(() -> reply.accept(PayFileReplies.createError(
                            Code.NOT_FOUND,
                            "",
                            "No file has this pay_file_id. It has expired or is lost, so declare it again.")
                    .build()));
        } else if ((request.hasUpload() || request.hasSeal())
                && !request.getSubmittedBy().equals(file.getDeclaration().getSubmittedBy())) {
            // A hold bars only the declaring credential from its approval.
            replyAfterCommit.accept(PayFileReplies.createError(
                    Code.PRECONDITION_FAILED,
                    "pay_file_id",
                    "Only the credential that declared the file can upload its rows and seal it. Declare a new file."));
        } else if (request.hasUpload()) {
            replyAfterCommit.accept(
                    declaredFiles.addPages(file, request.getUpload().getPagesList()));
        } else if (request.hasSeal()) {
            home.cancellations()
                    .awaitIndexed(
                            file.getDeclaration().getCorrectsList(),
                            () -> declaredFiles.sealFile(
                                    home.book().getFile(file.getId().getNumber()), request, reply));
        } else {
            replyAfterCommit.accept(declaredFiles.listFindings(file, request.getListFindings()));
        }
    }

    private static PayFileReply.Builder countDeclaredKeys(Home home, PayFileRequest.RunKeys keys) {
        return PayFileReply.newBuilder()
                .setKeyCount(keys.getIdempotencyKeysList().stream()
                        .filter(key -> home.index().isDeclared(home.index().readManifest(key), keys.getPayRunId()))
                        .count());
    }

    private static boolean isKeyOfHeldFile(Home home, String idempotencyKey) {
        return home.index().readManifest(idempotencyKey).live().stream()
                .anyMatch(claim -> home.book().isAdmitted(claim)
                        && home.book().getHold(claim).getId() != 0);
    }

    private void admitRuns(Home home, PayFileRequest.Admission request, Consumer<PayFileReply> reply, Runnable refuse) {
        StoredEmployer employer = home.book().getEmployer();
        PayFileReply.Builder content = PayFileReply.newBuilder()
                .setRequiresPayRun(employer.getSettings().hasApprovalThresholds());
        for (int index = 0; employer.getHasHolds() && index < request.getKeysWithoutRunCount(); index++) {
            if (isKeyOfHeldFile(home, request.getKeysWithoutRun(index))) {
                content.addConflictIndexes(index);
            }
        }
        if (request.getKeysWithoutRunCount() > 0 && !employer.getHasPayoutsWithoutRun()) {
            home.book().updateEmployer(changed -> changed.setHasPayoutsWithoutRun(true));
        }
        if (request.getReissuesCount() > 0) {
            if (maySeal()) {
                new ReissueAdmitter(
                                home,
                                request,
                                refusals -> reply.accept(
                                        content.putAllRefusedReissues(refusals).build()))
                        .start();
            } else {
                refuse.run();
            }
            return;
        }
        if (request.getRunsCount() == 0) {
            rows.awaitCommit(() -> reply.accept(content.build()));
            return;
        }
        Map<Integer, Optional<RunAdmission>> verdicts = new TreeMap<>();
        for (int index = 0; index < request.getRunsCount(); index++) {
            int runIndex = index;
            Consumer<Optional<RunAdmission>> onVerdict = verdict -> {
                verdicts.put(runIndex, verdict);
                if (verdicts.size() < request.getRunsCount()) {
                    return;
                }
                if (verdicts.values().stream().anyMatch(Optional::isEmpty)) {
                    refuse.run();
                } else {
                    reply.accept(content.addAllAdmissions(verdicts.values().stream()
                                    .map(Optional::orElseThrow)
                                    .toList())
                            .setEpoch(commitLog.getEpoch())
                            .build());
                }
            };
            new RunAdmitter(home, request, request.getRuns(index), this::maySeal, onVerdict).start();
        }
    }

    /** Adds the home shard's part to {@code reply}, which this shard's part of a pay run has given to {@code request}. */
    public void completeRunRequest(
            PayRunRequest request, AdminReply.Builder reply, Consumer<AdminReply.Builder> onComplete) {
        String payRunId = request.getPayRunId();
        if (!homes.isHome(Employers.parseEmployer(payRunId)) || !reply.hasPayRun()) {
            onComplete.accept(reply);
            return;
        }
        Home home = homes.getHomeOf(payRunId);
        Runnable sendReply = () -> {
            StoredRunFiles files = home.book().getAppliedRun(payRunId);
            reply.getPayRunBuilder().setFiles(files);
            if (files.getHasHold()) {
                reply.getPayRunBuilder()
                        .setHold(HoldBook.createView(
                                payRunId, homes.holds.getBook().getAppliedHold(payRunId)));
            }
            onComplete.accept(reply.setApplied(context.getState().getApplied()));
        };
        if (request.hasCancel()) {
            rows.queueTask(
                    1,
                    () -> home.cancellations()
                            .cancelRun(payRunId, request.getCancel(), () -> rows.awaitCommit(sendReply)));
        } else if (request.hasClose()) {
            rows.queueTask(1, () -> {
                home.cancellations().closeRun(payRunId, request.getClose().getCorrectedBy());
                rows.awaitCommit(sendReply);
            });
        } else if (home.book().getAppliedRun(payRunId).getHasHold()) {
            homes.holds.getAmendments().confirmAmendments(payRunId, sendReply);
        } else {
            sendReply.run();
        }
    }
}
