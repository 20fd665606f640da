package dev.payoutdb.simulation.workload;

import static dev.payoutdb.simulation.runtime.Violation.verify;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.OriginTag;
import dev.payoutdb.core.payout.PaymentHash;
import dev.payoutdb.core.payout.RequestHash;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.RouterError;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.external.SimulatedBank;
import dev.payoutdb.simulation.history.LedgerModel;
import dev.payoutdb.simulation.history.PayoutModel;
import dev.payoutdb.simulation.history.ProtocolMonitor;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Every write that a client has sent, and its answer. It checks both the answers and the log against that. */
public final class WriteHistory {
    private final SimulatedCluster cluster;
    private final ProtocolMonitor monitor;
    private final SimulatedBank bank;
    private final Map<String, List<Attempt>> attemptsByKey = new LinkedHashMap<>();
    private final Map<String, PayoutRequest> acknowledgedRequests = new LinkedHashMap<>();
    private final Set<String> createdKeys = new HashSet<>();
    private final List<PayoutRequest> firstRequests = new ArrayList<>();

    /** The rows of the files that were sent to a seal, which may claim their payments before any is submitted. */
    private final Set<PayoutRequest> sealedRows = new LinkedHashSet<>();

    /** The keys of the dated rows that were sent to a seal, which may reserve them. */
    private final Set<String> sealedDatedKeys = new HashSet<>();

    private final ListMultimap<String, PayoutRequest> defaultRowsByRunId = ArrayListMultimap.create();

    /** One item of one request. */
    static final class Attempt {
        private final PayoutRequest request;
        private final boolean hasRun;
        private final boolean isCorrection;
        private boolean reportedNotCommitted;

        private Attempt(PayoutRequest request, boolean hasRun, boolean isCorrection) {
            this.request = request;
            this.hasRun = hasRun;
            this.isCorrection = isCorrection;
        }

        /** Returns the request as the router has written it, if {@code evidence} is its payout. */
        private PayoutRequest getWrittenRequest(PayoutEvidence evidence) {
            return isCorrection
                    ? request.toBuilder().setReplaces(evidence.getReplaces()).build()
                    : request;
        }
    }

    public WriteHistory(SimulatedCluster cluster) {
        this.cluster = cluster;
        monitor = cluster.getMonitor();
        bank = cluster.getBank();
        for (int shard : cluster.getShards()) {
            monitor.getHistory(shard).addCommitObserver(record -> {
                if (record.content().hasPayout()) {
                    checkCommittedPayout(cluster, shard, record.content().getPayout());
                }
            });
        }
    }

    /** Returns the first request of each key, in the order of sending, except the wages of files. */
    public List<PayoutRequest> getFirstRequests() {
        return firstRequests;
    }

    public Collection<PayoutRequest> getAcknowledgedRequests() {
        return acknowledgedRequests.values();
    }

    public boolean isAcknowledged(String idempotencyKey) {
        return acknowledgedRequests.containsKey(idempotencyKey);
    }

    Attempt recordAttempt(PayoutRequest request, boolean hasRun, boolean isCorrection) {
        List<Attempt> attempts = attemptsByKey.computeIfAbsent(request.getIdempotencyKey(), _ -> new ArrayList<>());
        // Other workloads repeat these requests without their run, which would bypass the checks of a file.
        if (attempts.isEmpty() && !WageAudit.isWage(request)) {
            firstRequests.add(request);
        }
        attempts.add(new Attempt(request, hasRun, isCorrection));
        return attempts.getLast();
    }

    void recordSealedRow(String payRunId, PayoutRequest request) {
        if (request.hasSchedule()) {
            sealedDatedKeys.add(request.getIdempotencyKey());
        }
        if (!Employers.parseEmployer(request.getIdempotencyKey()).equals(Employers.DEFAULT)) {
            sealedRows.add(request);
            return;
        }
        defaultRowsByRunId.put(payRunId, request);
    }

    /** An unsubmitted row of the employer default owns its payment only once its run is being corrected. */
    void recordCorrection(List<String> correctedRunIds) {
        correctedRunIds.forEach(payRunId -> sealedRows.addAll(defaultRowsByRunId.removeAll(payRunId)));
    }

    void recordSuccess(Attempt attempt, WrittenPayout written) {
        String key = attempt.request.getIdempotencyKey();
        verify(
                matchesEvidence(attempt, written.payout().getEvidence())
                        || matchesReconstructedPayment(attempt, written.payout().getEvidence()),
                "other-payout-acknowledged",
                "Sent %s, got %s",
                attempt.request,
                written.payout());
        PayoutRequest request = attempt.getWrittenRequest(written.payout().getEvidence());
        PayoutRequest earlier = acknowledgedRequests.put(key, request);
        boolean isCreatedAgain = !written.replayed() && !createdKeys.add(key);
        verify(
                ((earlier == null || earlier.equals(request)) && !isCreatedAgain) || monitor.isDiscarded(key),
                "key-acknowledged-twice",
                "key=%s was created twice, or for two different requests",
                key);
    }

    /**
     * After a possible loss of records on its home shard, a run without a date is held too, and reserves its keys against requests
     * without that run.
     */
    private boolean mayBeReservedAfterLoss(Attempt attempt, RouterError error) {
        String key = attempt.request.getIdempotencyKey();
        int homeShard = cluster.getTopology().getShardMap().getHomeShard(Employers.parseEmployer(key));
        return !attempt.hasRun
                && error.field().equals("pay_run_id")
                && getAttempts(key).stream().anyMatch(other -> other.hasRun)
                && cluster.getModel(homeShard).getLedgers().values().stream().anyMatch(LedgerModel::needsOperator);
    }

    void recordFailure(Attempt attempt, RouterError error) {
        String key = attempt.request.getIdempotencyKey();
        attempt.reportedNotCommitted = !error.outcomeUnknown();
        if (error.code() == ErrorCode.IDEMPOTENCY_CONFLICT) {
            // The SDK takes a conflict as proof that no attempt is committed.
            verify(
                    !error.outcomeUnknown(),
                    "conflict-without-verdict",
                    "key=%s conflicts with an unknown outcome",
                    key);
            verify(
                    getAttempts(key).stream().anyMatch(other -> !other.request.equals(attempt.request))
                            || bank.isForeign(key)
                            || (sealedDatedKeys.contains(key) && !attempt.request.hasSchedule())
                            || mayBeReservedAfterLoss(attempt, error)
                            || isSentUnderOtherEmployer(attempt.request),
                    "false-conflict",
                    "key=%s conflicts although only one request has used it",
                    key);
        }
        PayoutModel payout = monitor.findPayout(key);
        if (payout != null) {
            checkWasSent(payout.getEvidence());
        }
    }

    private boolean isSentUnderOtherEmployer(PayoutRequest request) {
        String key = request.getIdempotencyKey();
        return Stream.concat(
                        sealedRows.stream(),
                        attemptsByKey.values().stream().flatMap(List::stream).map(attempt -> attempt.request))
                .filter(other -> !other.getIdempotencyKey().equals(key)
                        && Employers.toLocalId(other.getIdempotencyKey()).equals(Employers.toLocalId(key)))
                .anyMatch(other -> other.getAmountMinor() == request.getAmountMinor()
                        && other.getDestination().equals(request.getDestination()));
    }

    private void checkCommittedPayout(SimulatedCluster cluster, int shard, PayoutEvidence evidence) {
        checkWasSent(evidence);
        for (int otherShard : cluster.getShards()) {
            verify(
                    otherShard == shard
                            || cluster.getModel(otherShard).findPayout(evidence.getIdempotencyKey()) == null,
                    "key-on-two-shards",
                    "key=%s is committed on shard=%s and shard=%s",
                    evidence.getIdempotencyKey(),
                    otherShard,
                    shard);
        }
    }

    private void checkWasSent(PayoutEvidence evidence) {
        verify(
                getAttempts(evidence.getIdempotencyKey()).stream()
                        .anyMatch(attempt -> !attempt.reportedNotCommitted && matchesEvidence(attempt, evidence)),
                "committed-after-refusal",
                "%s is committed, but was never sent or was reported as not committed",
                evidence);
    }

    private List<Attempt> getAttempts(String idempotencyKey) {
        return attemptsByKey.getOrDefault(idempotencyKey, List.of());
    }

    /** A payout that is known only from its receipt is replayed by any request for the same payment. */
    private static boolean matchesReconstructedPayment(Attempt attempt, PayoutEvidence evidence) {
        return evidence.getForcedLedgerEpoch() != 0
                && Stream.of(
                                attempt.getWrittenRequest(evidence),
                                SimulatedBank.maskAccountNumber(attempt.getWrittenRequest(evidence)))
                        .map(PaymentHash::compute)
                        .anyMatch(evidence.getPaymentHash()::equals);
    }

    private static boolean matchesEvidence(Attempt attempt, PayoutEvidence evidence) {
        ByteString body = attempt.getWrittenRequest(evidence).toByteString();
        // The hash of a rebuilt payout is that of the bank's echo, and its origin has that of the request.
        return OriginTag.parse(evidence.getOrigin())
                        .map(origin -> origin.matchesRequest(body))
                        .orElseGet(() -> RequestHash.compute(body).equals(evidence.getRequestHash())
                                || (evidence.getForcedLedgerEpoch() != 0
                                        && RequestHash.compute(SimulatedBank.maskAccountNumber(
                                                                attempt.getWrittenRequest(evidence))
                                                        .toByteString())
                                                .equals(evidence.getRequestHash())))
                && attempt.request.getAccountId().equals(evidence.getAccountId())
                && attempt.request.getAmountMinor() == evidence.getAmountMinor();
    }
}
