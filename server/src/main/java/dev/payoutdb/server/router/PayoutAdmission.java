package dev.payoutdb.server.router;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.NewPayoutRules;
import dev.payoutdb.core.payout.PaySchedules;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileReply.RunAdmission;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.WriteAdmission;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.Setting;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Has the home shard match one request's payouts of pay runs with admitted files, before any of them is written. */
final class PayoutAdmission {
    /**
     * A payout that is ready to be written.
     *
     * @param submission with the {@code replaces} that the home shard chose
     * @param refusal why it may not create a payout. Unless a retry can help, it may still replay a stored one.
     */
    record Verdict(
            PayoutSubmission submission,
            @Nullable WriteAdmission admission,
            @Nullable RouterError refusal) {}

    enum Mode {
        PAYOUTS,
        /** The router has derived the payouts from stored ones, so they need no approval. */
        REISSUES,
        /** As {@link #REISSUES}, but only the comparison runs, and it stores nothing. */
        REISSUE_DRY_RUN
    }

    static final RouterError RUN_REQUIRED =
            RouterError.create(ErrorCode.INVALID_REQUEST, PaySchedules.RUN_REQUIRED, "pay_run_id");

    private static final WriteAdmission REISSUE =
            WriteAdmission.newBuilder().setIsReissue(true).build();

    private final Environment environment;
    private final ControlClient control;
    private final WriteDispatcher writes;
    private final String employer;
    private final int homeShard;
    private final Mode mode;
    private final List<Verdict> verdicts;
    private final SequencedMap<String, List<Integer>> indexesByRun = new LinkedHashMap<>();
    private final List<Integer> indexesWithoutRun = new ArrayList<>(0);
    private final List<Integer> reissueIndexes = new ArrayList<>(0);

    /** Calls {@code callback} with a verdict for each payout, at once if none needs the home shard. */
    static void admitPayouts(
            Environment environment,
            ControlClient control,
            WriteDispatcher writes,
            List<PayoutSubmission> payouts,
            boolean allowsRepeatedWages,
            Mode mode,
            Consumer<List<Verdict>> callback) {
        String firstEmployer = getEmployer(payouts.getFirst());
        if (payouts.stream().allMatch(payout -> getEmployer(payout).equals(firstEmployer))) {
            new PayoutAdmission(environment, control, writes, payouts, mode).start(allowsRepeatedWages, callback);
            return;
        }
        Map<String, List<Integer>> indexesByEmployer = IntStream.range(0, payouts.size())
                .boxed()
                .collect(Collectors.groupingBy(
                        index -> getEmployer(payouts.get(index)), TreeMap::new, Collectors.toList()));
        Map<Integer, Verdict> merged = new TreeMap<>();
        for (List<Integer> indexes : indexesByEmployer.values()) {
            new PayoutAdmission(environment, control, writes, Lists.transform(indexes, payouts::get), mode)
                    .start(allowsRepeatedWages, verdicts -> {
                        Streams.forEachPair(indexes.stream(), verdicts.stream(), merged::put);
                        if (merged.size() == payouts.size()) {
                            callback.accept(List.copyOf(merged.values()));
                        }
                    });
        }
    }

    private static String getEmployer(PayoutSubmission payout) {
        return Employers.parseEmployer(payout.request().getIdempotencyKey());
    }

    /** @param payouts are all of one employer */
    private PayoutAdmission(
            Environment environment,
            ControlClient control,
            WriteDispatcher writes,
            List<PayoutSubmission> payouts,
            Mode mode) {
        this.mode = mode;
        this.environment = environment;
        this.control = control;
        this.writes = writes;
        employer = getEmployer(payouts.getFirst());
        homeShard = environment.getTopology().getShardMap().getHomeShard(employer);
        verdicts = new ArrayList<>(payouts.size());
        for (PayoutSubmission payout : payouts) {
            RouterError refusal =
                    payout.request().hasSchedule() && payout.payRunId().isEmpty()
                            ? RUN_REQUIRED
                            : findCreationRefusal(payout.request());
            if (refusal == null && !payout.payRunId().isEmpty()) {
                indexesByRun
                        .computeIfAbsent(payout.payRunId(), _ -> new ArrayList<>())
                        .add(verdicts.size());
            }
            if (refusal == null && payout.payRunId().isEmpty() && needsPaymentClaims()) {
                indexesWithoutRun.add(verdicts.size());
            }
            if (refusal == null && mode != Mode.PAYOUTS) {
                reissueIndexes.add(verdicts.size());
            }
            verdicts.add(new Verdict(payout, mode != Mode.PAYOUTS && refusal == null ? REISSUE : null, refusal));
        }
    }

    private boolean needsPaymentClaims() {
        return !employer.equals(Employers.DEFAULT) && mode != Mode.REISSUE_DRY_RUN;
    }

    private @Nullable RouterError findCreationRefusal(PayoutRequest request) {
        try {
            NewPayoutRules.validate(
                    request,
                    environment.getSetting(Setting.MAX_AMOUNT_USD),
                    environment.getTopology().getProvider().id());
            return null;
        } catch (InvalidPayoutException e) {
            return RouterError.create(ErrorCode.INVALID_REQUEST, requireNonNull(e.getMessage()), e.getField());
        }
    }

    private void start(boolean allowsRepeatedWages, Consumer<List<Verdict>> callback) {
        if (indexesByRun.isEmpty() && reissueIndexes.isEmpty() && employer.equals(Employers.DEFAULT)) {
            callback.accept(verdicts);
            return;
        }
        Blocker blocker = writes.getWriteBlocker(homeShard);
        // During the restore check, the home shard still knows the rows of earlier files.
        if (writes.outages.isDown(homeShard) && blocker != Blocker.RESTORE_CHECK_PENDING) {
            refuseAll(
                    createUnavailable(writes.outages.describeOutage(homeShard)).withBlocker(blocker));
            callback.accept(verdicts);
            return;
        }
        LongSupplier remainingMs = control.startTimeout(environment.getSetting(Setting.WRITE_TIMEOUT_MS));
        writes.admissionWindows.submitRequest(
                homeShard,
                verdicts.size(),
                leaveWindow -> sendRequest(allowsRepeatedWages, remainingMs, leaveWindow, callback),
                () -> {
                    refuseAll(createTimeoutRefusal());
                    callback.accept(verdicts);
                });
    }

    private RouterError createTimeoutRefusal() {
        return writes.outages.isDown(homeShard)
                ? createUnavailable(writes.outages.describeOutage(homeShard))
                        .withBlocker(writes.getWriteBlocker(homeShard))
                : RouterError.createRefusal(
                        ErrorCode.OVERLOADED,
                        "Too many payouts await their admission by the home shard %d.".formatted(homeShard),
                        false,
                        environment.random());
    }

    private void sendRequest(
            boolean allowsRepeatedWages,
            LongSupplier remainingMs,
            Runnable leaveWindow,
            Consumer<List<Verdict>> callback) {
        control.sendToPrimary(homeShard, createRequest(allowsRepeatedWages), remainingMs.getAsLong(), result -> {
            leaveWindow.run();
            switch (result) {
                case Result.Success<AdminReply>(AdminReply reply) -> receiveReply(reply);
                case Result.Failure<AdminReply>(RouterError error) ->
                    refuseAll(createUnavailable(error.message()).withBlocker(error.blocker()));
            }
            if (!needsPaymentClaims()) {
                callback.accept(verdicts);
            } else {
                new PaymentClaimStep(environment, control, writes, verdicts).start(remainingMs.getAsLong(), callback);
            }
        });
    }

    private AdminRequest createRequest(boolean allowsRepeatedWages) {
        PayFileRequest.Admission.Builder admission = PayFileRequest.Admission.newBuilder()
                .setAllowRepeatedWages(allowsRepeatedWages)
                .setSubmittedBy(verdicts.getFirst().submission().submittedBy());
        indexesByRun.forEach((payRunId, indexes) -> {
            PayFileRequest.RunRows.Builder run = admission.addRunsBuilder().setPayRunId(payRunId);
            for (int index : indexes) {
                PayoutSubmission payout = verdicts.get(index).submission();
                run.addRows(WageClaims.create(payout.request(), payout.split()));
            }
        });
        indexesWithoutRun.forEach(index -> admission.addKeysWithoutRun(
                verdicts.get(index).submission().request().getIdempotencyKey()));
        reissueIndexes.forEach(index -> admission.addReissues(
                WageClaims.create(verdicts.get(index).submission().request(), "")));
        admission.setIsDryRun(mode == Mode.REISSUE_DRY_RUN);
        return AdminRequest.newBuilder()
                .setPayFile(PayFileRequest.newBuilder().setEmployer(employer).setAdmit(admission))
                .build();
    }

    private void receiveReply(AdminReply adminReply) {
        PayFileReply reply = adminReply.getPayFile();
        if (reply.getError().getField().equals("employer")) {
            refuseAll(RouterError.create(
                    ErrorCode.INVALID_REQUEST, reply.getError().getMessage(), "employer"));
            return;
        }
        if (!adminReply.hasPayFile() || reply.hasError() || reply.getAdmissionsCount() != indexesByRun.size()) {
            refuseAll(createUnavailable(reply.getError().getMessage()));
            return;
        }
        reply.getConflictIndexesList()
                .forEach(index -> refuse(indexesWithoutRun.get(index), PaymentClaimStep.RESERVED_KEY));
        for (int index = 0; reply.getRequiresPayRun() && mode == Mode.PAYOUTS && index < verdicts.size(); index++) {
            if (verdicts.get(index).submission().payRunId().isEmpty()) {
                refuse(index, RUN_REQUIRED);
            }
        }
        new TreeMap<>(reply.getRefusedReissuesMap())
                .forEach((index, refused) -> refuse(
                        reissueIndexes.get(index),
                        refused.hasError()
                                ? convertError(refused.getError())
                                : RouterError.create(
                                        ErrorCode.PRECONDITION_FAILED,
                                        PayFileTexts.describeRepeatedReissue(refused.getFirstFinding()),
                                        "")));
        Iterator<RunAdmission> runs = reply.getAdmissionsList().iterator();
        indexesByRun.values().forEach(indexes -> applyVerdict(runs.next(), indexes, reply.getEpoch()));
    }

    private void applyVerdict(RunAdmission run, List<Integer> indexes, long epoch) {
        WriteAdmission.Builder builder =
                WriteAdmission.newBuilder().setHomeShard(homeShard).setEpoch(epoch);
        WriteAdmission admission =
                (run.hasCancelledBy() ? builder.setCancelledBy(run.getCancelledBy()) : builder).build();
        for (int rowIndex = 0; rowIndex < indexes.size(); rowIndex++) {
            PayoutSubmission payout = verdicts.get(indexes.get(rowIndex)).submission();
            String replaces = run.getReplacesByIndexOrDefault(rowIndex, "");
            verdicts.set(
                    indexes.get(rowIndex),
                    new Verdict(
                            replaces.isEmpty() ? payout : payout.withReplaces(replaces),
                            addHold(admission, run, rowIndex),
                            null));
        }
        if (run.getRefusedIndexesCount() > 0) {
            RouterError refusal = run.hasError()
                    ? convertError(run.getError())
                    : RouterError.createFileRefusal(
                            run.getRefusedFile(),
                            "No new payout of this request and pay run was stored, because the run has findings. "
                                    + (run.hasFirstFinding()
                                            ? PayFileTexts.describeFinding(run.getFirstFinding()) + " "
                                                    + PayFileTexts.getRemedy(run.getFirstFinding()
                                                            .getKind())
                                            : "They have expired. Declare the run's whole file."));
            run.getRefusedIndexesList().forEach(rowIndex -> refuse(indexes.get(rowIndex), refusal));
        }
    }

    private static WriteAdmission addHold(WriteAdmission admission, RunAdmission run, int rowIndex) {
        return !run.containsHoldsByIndex(rowIndex)
                ? admission
                : admission.toBuilder()
                        .setHold(run.getHoldsByIndexOrThrow(rowIndex))
                        .setIsAmendment(run.getAmendmentIndexesList().contains(rowIndex))
                        .build();
    }

    private RouterError convertError(PayFileReply.Error error) {
        if (error.getCode() == PayFileReply.Error.Code.SHARD_UNAVAILABLE) {
            return createUnavailable(error.getMessage());
        }
        return RouterError.create(
                error.getCode() == PayFileReply.Error.Code.INVALID_REQUEST
                        ? ErrorCode.INVALID_REQUEST
                        : ErrorCode.PRECONDITION_FAILED,
                error.getMessage(),
                error.getField());
    }

    private RouterError createUnavailable(String cause) {
        return RouterError.createRefusal(
                ErrorCode.SHARD_UNAVAILABLE,
                "A payout of %s needs the home shard %d. %s"
                        .formatted(
                                employer.equals(Employers.DEFAULT)
                                        ? (mode == Mode.PAYOUTS ? "a pay run" : "a reissue")
                                        : "this employer",
                                homeShard,
                                cause),
                false,
                environment.random());
    }

    private void refuseAll(RouterError refusal) {
        for (int index = 0; index < verdicts.size(); index++) {
            Verdict verdict = verdicts.get(index);
            boolean needsHome = !verdict.submission().payRunId().isEmpty()
                    || !employer.equals(Employers.DEFAULT)
                    || mode != Mode.PAYOUTS;
            if (needsHome && verdict.refusal() == null) {
                refuse(index, refusal);
            }
        }
    }

    private void refuse(int index, RouterError refusal) {
        verdicts.set(index, new Verdict(verdicts.get(index).submission(), null, refusal));
    }
}
