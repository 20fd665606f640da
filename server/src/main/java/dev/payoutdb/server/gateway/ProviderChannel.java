package dev.payoutdb.server.gateway;

import dev.payoutdb.core.proto.BankAvailability;
import dev.payoutdb.core.proto.Pull;
import dev.payoutdb.core.proto.RateUsage;
import dev.payoutdb.core.proto.ReceiptMark;
import dev.payoutdb.core.proto.RecorderProbe;
import dev.payoutdb.core.runtime.Environment;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Everything that a gateway sends to one provider: it pulls for it, and shares its permits between submissions and reads. */
final class ProviderChannel {
    /** The submissions after which a waiting lookup or scan gets a permit, however urgent the next submission is. */
    private static final int SUBMISSIONS_PER_LOOKUP = 3;

    private static final int SUBMISSIONS_PER_SCAN_PAGE = 19;

    /** While a read that sending waits for is throttled, lookups get one permit in this time. */
    private static final long THROTTLED_LOOKUP_INTERVAL_MS = 2_500;

    private final String providerId;
    private final Environment environment;
    private final BankProvider adapter;
    private final BankProof proof;
    private final AvailabilityMeter availability = new AvailabilityMeter();
    private final ProvenBankProvider provider;
    private final RequestLimiter limiter;
    private final PullScheduler scheduler;
    private final BatchSender sender;
    private final ReceiptLookupQueue lookups;
    private final ReceiptLogScanner scanner;
    private final ProviderConditions conditions;
    private final GatewayHealth health;
    private final SaturationDetector saturation;
    private long chargedProbeCount;
    private long lookupSentAtMs = Long.MIN_VALUE;
    private long submissionsSinceLookup;
    private long submissionsSinceScanPage;

    ProviderChannel(
            Environment environment,
            String providerId,
            BankProvider adapter,
            Supplier<Optional<String>> configuredAccountId,
            ReceiptStore store,
            List<ShardPuller> pullers,
            WriteGrants grants,
            GatewayHealth health) {
        this.health = health;
        this.providerId = providerId;
        this.environment = environment;
        this.adapter = adapter;
        long nowMs = environment.loop().monotonicMillis();
        this.limiter = new RequestLimiter(adapter, nowMs);
        this.proof = new BankProof(environment, adapter, limiter, configuredAccountId);
        this.provider = new ProvenBankProvider(adapter, proof);
        this.scheduler = new PullScheduler(pullers, providerId, provider, limiter, nowMs);
        this.sender = new BatchSender(environment, provider, proof, limiter, store, pullers, grants, health);
        this.saturation = new SaturationDetector(nowMs);
        this.conditions =
                new ProviderConditions(environment.processName(), providerId, provider, proof, limiter, sender, nowMs);
        this.lookups = new ReceiptLookupQueue(provider, limiter);
        this.scanner = new ReceiptLogScanner(environment, provider, limiter, sender);
    }

    String getProviderId() {
        return providerId;
    }

    BankProvider getAdapter() {
        return adapter;
    }

    BankProof getProof() {
        return proof;
    }

    AvailabilityMeter getAvailabilityMeter() {
        return availability;
    }

    BankAvailability describeAvailability() {
        long nowMs = environment.loop().monotonicMillis();
        BankAvailability.Builder statement = BankAvailability.newBuilder()
                .setSubmissions(sender.getSubmissions().createReport(nowMs));
        availability.findDurationMs(nowMs).ifPresent(statement::setDurationMs);
        statement.setHasFailed(
                !statement.hasDurationMs() && (proof.hasFailed() || limiter.isPaused() || !adapter.isReady()));
        proof.findProofSentAtMs().ifPresent(sentAtMs -> statement.setProofAgeMs(nowMs - sentAtMs));
        adapter.findReceiptLagBoundMs().ifPresent(statement::setReceiptLagBoundMs);
        return statement.build();
    }

    private void sampleAvailability(long nowMs) {
        sender.sampleSubmissions(nowMs);
        if (proof.hasFailed()) {
            availability.recordFailure();
        } else if (limiter.isPaused() || proof.isThrottled() || proof.awaitsProbeAnswer()) {
            availability.recordThrottled(nowMs);
        } else if (provider.isReady()) {
            availability.recordReady(nowMs);
        }
    }

    /** Returns the adapter behind the check of its bank's identity. */
    BankProvider getProvider() {
        return provider;
    }

    RequestLimiter getLimiter() {
        return limiter;
    }

    PullScheduler getScheduler() {
        return scheduler;
    }

    BatchSender getSender() {
        return sender;
    }

    ReceiptLookupQueue getLookups() {
        return lookups;
    }

    ReceiptLogScanner getScanner() {
        return scanner;
    }

    ProviderConditions getConditions() {
        return conditions;
    }

    /** Returns what the other gateways must know, if anything. */
    Optional<RateUsage> findUsage() {
        List<ReceiptMark> marks =
                sender.getMarks().listSharedMarks(environment.loop().monotonicMillis());
        return limiter.findUsage()
                .or(() -> marks.isEmpty() ? Optional.empty() : Optional.of(RateUsage.newBuilder()))
                .map(usage -> usage.setProvider(providerId).addAllMarks(marks).build());
    }

    void recordPeerUsage(RecorderProbe probe, RateUsage usage) {
        limiter.recordPeerUsage(probe, usage);
        usage.getMarksList().forEach(sender.getMarks()::addMark);
    }

    /** Returns whether no request needs a permit, until a further message arrives. */
    boolean isIdle() {
        return sender.getQueuedPayoutCount() == 0 && lookups.isIdle() && scanner.isIdle();
    }

    void checkTimeouts(long nowMs) {
        limiter.advanceTo(nowMs);
        conditions.advanceTo(nowMs);
        sender.checkTimeouts(nowMs);
        lookups.checkTimeouts(nowMs);
        scanner.checkTimeouts(nowMs);
    }

    void pullAndSend(long nowMs, long falseRefusalVersion) {
        sender.removeUnsendableBatches();
        sampleAvailability(nowMs);
        // Pulls go first, because the provider may be briefly unready after it has accepted requests.
        if (!proof.isThrottled()) {
            scheduler.sendPulls(
                    nowMs,
                    sender,
                    () -> Pull.newBuilder()
                            .setImpaired(health.isImpaired() || sender.isProviderSilent(nowMs))
                            .setSaturated(saturation.isSaturated())
                            .setControlKey(sender.getLastAnsweredKey())
                            .setAcceptedRequestAgeMs(sender.getAnsweredRequestAgeMs(nowMs))
                            .setFalseRefusalVersion(falseRefusalVersion)
                            .setBankAvailability(describeAvailability())
                            .build());
        }
        sendProbeIfDue();
        sendRequests(nowMs);
        if (sender.hasBatches() || lookups.hasDueLookups(nowMs) || scanner.hasRequest(nowMs)) {
            limiter.recordWaitingRequest();
        }
        saturation.recordSample(
                nowMs,
                sender.isLimitedByPayoutsInFlight(nowMs)
                        || ((health.isLoopBusy() || sender.getQueuedPayoutCount() > 0)
                                && !limiter.isLimiting()
                                && sender.isProviderResponsive(nowMs)));
    }

    /** Each probe takes the place of a submission, or the pulled batches would queue behind it for as long as the backlog lasts. */
    void sendProbeIfDue() {
        proof.sendProbeIfDue(sender::listNextKeys);
        scheduler.chargeRequests(proof.getAttemptCount() - chargedProbeCount);
        chargedProbeCount = proof.getAttemptCount();
    }

    /** Spends the permits: urgent submissions first, then lookups, then scans, with a minimum share for each. With a scarce quota, a scan that sending waits for comes first. */
    private void sendRequests(long nowMs) {
        while (limiter.getWaitMs() == 0 && provider.isReady()) {
            boolean urgent = sender.isUrgent(nowMs);
            boolean hasScanRequest = scanner.hasRequest(nowMs);
            boolean isScanAwaited = scanner.hasThrottledRead();
            boolean scanOverdue =
                    hasScanRequest && submissionsSinceScanPage >= (isScanAwaited ? 1 : SUBMISSIONS_PER_SCAN_PAGE);
            if (!scanOverdue
                    && lookups.hasDueLookups(nowMs)
                    && (!isScanAwaited || lookupSentAtMs <= nowMs - THROTTLED_LOOKUP_INTERVAL_MS)
                    && (!urgent || submissionsSinceLookup >= SUBMISSIONS_PER_LOOKUP)) {
                submissionsSinceLookup = 0;
                lookupSentAtMs = nowMs;
                lookups.sendRequest();
            } else if (scanOverdue || (hasScanRequest && !urgent)) {
                submissionsSinceScanPage = 0;
                scanner.sendRequest(nowMs);
            } else if (sender.hasBatches()) {
                submissionsSinceLookup++;
                submissionsSinceScanPage++;
                sender.sendRequest();
            } else {
                return;
            }
        }
    }
}
