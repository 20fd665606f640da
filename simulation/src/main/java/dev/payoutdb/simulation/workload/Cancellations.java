package dev.payoutdb.simulation.workload;

import static dev.payoutdb.simulation.runtime.Violation.verify;
import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.OperatorActionList;
import dev.payoutdb.core.proto.PayRunRequest;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.history.CommittedRecord;
import dev.payoutdb.simulation.history.PayoutModel;
import dev.payoutdb.simulation.history.ShardHistory;
import dev.payoutdb.simulation.runtime.Site;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Cancels payouts and pay runs, and checks that nothing is sent against an acknowledged cancellation. */
public final class Cancellations {
    private static final Attribution REQUESTER =
            Attribution.newBuilder().setActor("client").setReason("simulation").build();

    /** A key or a pay run's ID, on one shard. */
    private record Subject(int shard, String name) {}

    private record Acknowledgement(LogPoint point, long receivedAtNanos) {}

    private final SimulatedCluster cluster;
    private final Operator operator;
    private final Set<String> requestedNames = new HashSet<>();
    private final Map<Subject, Acknowledgement> cancelledPayouts = new LinkedHashMap<>();
    private final Map<Subject, Acknowledgement> cancelledRuns = new LinkedHashMap<>();

    /** The cancellations that a shard has recorded for payouts that it may have sent before. */
    private final Map<Subject, Acknowledgement> deferredPayouts = new LinkedHashMap<>();

    private final Map<Subject, Acknowledgement> writtenOffPayouts = new LinkedHashMap<>();

    private final Map<Subject, PayoutRequest> requestsBySubject = new HashMap<>();

    /** Whether an operator repeats the cancellations that a forced failover or a restore loses, so that those hold too. */
    private boolean repeatsLostActions;

    public Cancellations(SimulatedCluster cluster, Operator operator) {
        this.cluster = cluster;
        this.operator = operator;
        cluster.getBank().addSendObserver((_, request) -> checkSend(request));
    }

    /** Passes the primary's result to {@code onResult}, or NOT_PRIMARY if there was none. */
    public void cancelPayout(PayoutRequest request, Consumer<AdminResult.Code> onResult) {
        String key = request.getIdempotencyKey();
        int shard = getShard(request.getAccountId());
        requestedNames.add(key);
        requestsBySubject.put(new Subject(shard, key), request);
        OperatorActionList.Builder actions = OperatorActionList.newBuilder()
                .addActions(
                        OperatorAction.newBuilder().setAttribution(REQUESTER).setCancelIdempotencyKey(key));
        operator.sendToPrimary(shard, AdminRequest.newBuilder().setAct(actions), result -> {
            AdminReply reply = Results.findValue(result).orElseGet(AdminReply::getDefaultInstance);
            AdminResult.Code code = reply.getActionResultsCount() == 0
                    ? AdminResult.Code.NOT_PRIMARY
                    : reply.getActionResults(0).getCode();
            if (code == AdminResult.Code.OK) {
                verify(cluster.getBank().findReceipt(key) == null, "paid-payout-cancelled", "key=%s", key);
                cancelledPayouts.put(new Subject(shard, key), createAcknowledgement(reply));
            } else if (code == AdminResult.Code.OUTCOME_UNKNOWN
                    && isDeferredAfterBatch(reply.getActionResults(0).getPayout())) {
                cancelledPayouts.remove(new Subject(shard, key));
                deferredPayouts.put(new Subject(shard, key), createAcknowledgement(reply));
                cluster.getWorld().trace().countPath("client.cancel.deferred");
            }
            cluster.getWorld().trace().countPath("client.cancel." + code.name().toLowerCase(Locale.ROOT));
            onResult.accept(code);
        });
    }

    private static boolean isDeferredAfterBatch(StoredPayout payout) {
        return payout.hasDeferredCancellation() && !PayoutRules.isProvenUnsent(payout);
    }

    /** Writes off {@code payout}, whose replacement must not enter a batch afterwards. */
    public void writeOffPayout(PayoutEvidence payout) {
        Subject subject = new Subject(getShard(payout.getAccountId()), payout.getIdempotencyKey());
        OperatorActionList.Builder actions = OperatorActionList.newBuilder()
                .addActions(OperatorAction.newBuilder()
                        .setAttribution(REQUESTER)
                        .setWriteOffIdempotencyKey(subject.name()));
        operator.sendToPrimary(
                subject.shard(),
                AdminRequest.newBuilder().setAct(actions),
                result -> Results.findValue(result)
                        .filter(reply -> reply.getActionResultsCount() > 0
                                && reply.getActionResults(0).getCode() == AdminResult.Code.OK)
                        .ifPresent(reply -> {
                            writtenOffPayouts.put(subject, createAcknowledgement(reply));
                            cluster.getWorld().trace().countPath("client.write-off.ok");
                        }));
    }

    /** Passes the shard's part of the run to {@code onResult}, or nothing if the cancellation was not acknowledged. */
    public void cancelPayRun(int shard, String payRunId, Consumer<Optional<StoredPayRun>> onResult) {
        requestedNames.add(payRunId);
        PayRunRequest.Builder request =
                PayRunRequest.newBuilder().setPayRunId(payRunId).setCancel(REQUESTER);
        operator.sendToPrimary(shard, AdminRequest.newBuilder().setPayRun(request), result -> {
            Optional<AdminReply> reply = Results.findValue(result).filter(AdminReply::hasPayRun);
            reply.ifPresent(acknowledged -> {
                if (findSurvivingPoint(cancelledRuns, shard, payRunId).isEmpty()) {
                    cancelledRuns.put(new Subject(shard, payRunId), createAcknowledgement(acknowledged));
                }
                cluster.getWorld().trace().countPath("client.cancel-pay-run.ok");
            });
            onResult.accept(reply.map(acknowledged -> acknowledged.getPayRun().getPayRun()));
        });
    }

    /** Records that an amendment may cancel the payout. */
    public void allowCancellation(String idempotencyKey) {
        requestedNames.add(idempotencyKey);
    }

    /** From now on, a lost cancellation must hold too. The outbox may be resumed only after {@link #repeatLostActions}. */
    public void includeLostActions() {
        repeatsLostActions = true;
    }

    /** Sends every lost cancellation of {@code shard} again, and returns whether there was none. */
    public boolean repeatLostActions(int shard, Clients clients) {
        List<Subject> runs = listLost(cancelledRuns, shard);
        List<Subject> payouts = listLost(cancelledPayouts, shard);
        runs.forEach(run -> cancelPayRun(shard, run.name(), _ -> {}));
        payouts.forEach(payout -> repeatCancellation(payout, clients));
        return runs.isEmpty() && payouts.isEmpty();
    }

    private List<Subject> listLost(Map<Subject, Acknowledgement> acknowledgements, int shard) {
        return acknowledgements.keySet().stream()
                .filter(subject -> subject.shard() == shard
                        && findSurvivingPoint(acknowledgements, shard, subject.name())
                                .isEmpty())
                .toList();
    }

    /** Submits the payout first if that was lost too. Only a refusal, which the operator sees, ends the order. */
    private void repeatCancellation(Subject subject, Clients clients) {
        PayoutRequest request = requireNonNull(requestsBySubject.get(subject));
        cluster.getWorld().trace().countPath("client.cancel.repeated");
        cancelPayout(request, code -> {
            if (code == AdminResult.Code.PRECONDITION_FAILED) {
                cancelledPayouts.remove(subject);
            } else if (code == AdminResult.Code.NOT_FOUND) {
                clients.createSession(Site.WEST).writePayouts(List.of(request), results -> {
                    if (Results.findErrorCode(results.getFirst()).equals(Optional.of(ErrorCode.IDEMPOTENCY_CONFLICT))) {
                        cancelledPayouts.remove(subject);
                    }
                });
            }
        });
    }

    private boolean isCancelled(int shard, String key) {
        return repeatsLostActions
                ? cancelledPayouts.containsKey(new Subject(shard, key))
                : findSurvivingPoint(cancelledPayouts, shard, key).isPresent();
    }

    private void checkSend(PayoutRequest request) {
        String key = request.getIdempotencyKey();
        int shard = getShard(request.getAccountId());
        verify(!isCancelled(shard, key), "cancelled-payout-sent", "key=%s", key);
        PayoutModel payout = cluster.getModel(shard).findPayout(key);
        CommittedRecord batch = payout == null ? null : payout.getLastBatch();
        if (payout != null && batch != null) {
            Acknowledgement run =
                    cancelledRuns.get(new Subject(shard, payout.getEvidence().getPayRunId()));
            verify(
                    !repeatsLostActions || run == null || batch.committedAtNanos() <= run.receivedAtNanos(),
                    "cancelled-pay-run-sent",
                    "key=%s was batched after the acknowledgement %s",
                    key,
                    run);
            verifyBatchPrecedes(
                    findSurvivingPoint(
                            cancelledRuns, shard, payout.getEvidence().getPayRunId()),
                    batch,
                    "cancelled-pay-run-sent",
                    key);
            verifyBatchPrecedes(findSurvivingPoint(deferredPayouts, shard, key), batch, "cancelled-payout-sent", key);
            verifyBatchPrecedes(
                    findSurvivingPoint(writtenOffPayouts, shard, request.getReplaces()),
                    batch,
                    "written-off-wage-sent",
                    key);
        }
    }

    private static void verifyBatchPrecedes(Optional<LogPoint> order, CommittedRecord batch, String rule, String key) {
        order.ifPresent(point ->
                verify(batch.position() <= point.getPosition(), rule, "key=%s was batched after %s", key, point));
    }

    /** Checks the final row of a payout against the cancellations that were requested and acknowledged. */
    public void verifyFinalRow(StoredPayout payout) {
        PayoutEvidence evidence = payout.getEvidence();
        String key = evidence.getIdempotencyKey();
        verify(
                !payout.hasCancelledBy()
                        || payout.hasWrittenOffBy()
                        || requestedNames.contains(key)
                        || requestedNames.contains(evidence.getPayRunId()),
                "cancelled-without-request",
                "%s",
                payout);
        // A resolution completes a deferred cancellation, and the simulated operator's resolutions may be false.
        if ((payout.hasCancelledBy() && !payout.hasResolvedBy())
                || isCancelled(getShard(evidence.getAccountId()), key)) {
            verify(
                    payout.getState() == PayoutState.CANCELLED
                            && cluster.getBank().findReceipt(key) == null,
                    "cancellation-undone",
                    "%s",
                    payout);
        }
    }

    private Acknowledgement createAcknowledgement(AdminReply reply) {
        return new Acknowledgement(
                reply.getApplied(), cluster.getWorld().scheduler().getNowNanos());
    }

    /** A forced failover or a restore may lose a cancellation, and a restore may then use its log point again. */
    private Optional<LogPoint> findSurvivingPoint(Map<Subject, Acknowledgement> points, int shard, String name) {
        ShardHistory history = cluster.getMonitor().getHistory(shard);
        return Optional.ofNullable(points.get(new Subject(shard, name)))
                .filter(received -> history.isCommitted(received.point())
                        && history.findPositionAt(received.receivedAtNanos())
                                >= received.point().getPosition())
                .map(Acknowledgement::point);
    }

    private int getShard(String accountId) {
        return cluster.getTopology().getShardMap().getAccountShard(accountId);
    }
}
