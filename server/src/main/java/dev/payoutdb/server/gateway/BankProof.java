package dev.payoutdb.server.gateway;

import dev.payoutdb.core.proto.AnchorReceipt;
import dev.payoutdb.core.proto.BankIdentity;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import dev.payoutdb.server.protocol.Backoff;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the server behind one adapter prove that it is the bank which the shards know. The only proof is a lookup that returns an
 * anchor receipt of every shard, in a reply that names the expected account. No status or header passes in its place. See
 * journal/bank-identity.md.
 */
final class BankProof {
    private static final Logger LOG = LoggerFactory.getLogger(BankProof.class);

    /** A gateway that sends repeats the proof after this time, unless that takes more than its share of the bank's rate. */
    private static final long MIN_RENEWAL_INTERVAL_MS = 1_000;

    private static final int REQUESTS_PER_RENEWAL = 100;

    /** A submission needs a proof that is younger than this many renewal intervals. */
    private static final int MAX_AGE_INTERVALS = 5;

    /** A gateway that has sent nothing for this long needs a new proof first. */
    private static final long MAX_IDLE_MS = 5_000;

    private static final long IDLE_INTERVAL_MS = 300_000;
    private static final long MIN_RETRY_DELAY_MS = 500;
    private static final long MAX_RETRY_DELAY_MS = 30_000;

    /** Every batch and every read states its shard's identity again, so that of a silent shard can be dropped. */
    private static final long IDENTITY_TIMEOUT_MS = 60_000;

    /** How long the result of a read waits for a proof to begin. */
    private static final long READ_TIMEOUT_MS = 10_000;

    /** With a scarce quota, this many pages of the log share a proof, unless the first has waited for the delay. */
    private static final int PAGES_PER_PROOF = 6;

    private static final long MAX_PAGE_PROOF_DELAY_MS = 4_000;

    /** Outlasts the longest retry delay, so that a server without lookups stays unready, and yet no key blocks a bank for good. */
    private static final long TRIAL_KEYS_TIMEOUT_MS = 60_000;

    private record StatedIdentity(BankIdentity identity, long statedAtMs) {}

    /** {@code onResult} gets the failure of the proof, or nothing. */
    private record Waiter(Consumer<Optional<String>> onResult, long sinceMs, boolean mayShare) {}

    /** One probe, and what it must prove. */
    private record Attempt(
            Set<BankIdentity> identities, List<AnchorReceipt> anchors, List<String> keys, List<Waiter> waiters) {}

    private final Environment environment;
    private final BankProvider adapter;
    private final RequestLimiter limiter;
    private final Supplier<Optional<String>> configuredAccountId;
    private final BankAnchors anchors = new BankAnchors();
    private final Backoff backoff = new Backoff(MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);
    private final Map<Integer, StatedIdentity> identitiesByShard = new TreeMap<>();
    private final List<Waiter> waiters = new ArrayList<>();

    private Set<BankIdentity> provenIdentities = Set.of();
    private String provenAccountId = "";
    private String failure = "No probe has been answered yet";
    private boolean isMismatch;
    private boolean coversAllIdentities;
    private long provenAtMs;
    private long probeSentAtMs;
    private OptionalLong provenSinceMs = OptionalLong.empty();
    private long lastSubmissionAtMs = Long.MIN_VALUE;
    private long nextAttemptAtMs = Long.MIN_VALUE;
    private long attemptCount;
    private boolean isRunning;
    private boolean wasThrottled;

    /** The last proof was a lookup, it covers every stated identity, and no request has failed since. */
    private boolean isValid;

    /** The running probe began while the last proof was recent. */
    private boolean isRenewing;

    /** The keys of the last batch that waited for a proof. Without an anchor, one of them is looked up. */
    private List<String> trialKeys = List.of();

    private long trialKeysUntilMs;
    private boolean hasSubmitted;
    private boolean isRequested;

    BankProof(
            Environment environment,
            BankProvider adapter,
            RequestLimiter limiter,
            Supplier<Optional<String>> configuredAccountId) {
        this.environment = environment;
        this.adapter = adapter;
        this.limiter = limiter;
        this.configuredAccountId = configuredAccountId;
    }

    private long getNowMs() {
        return environment.loop().monotonicMillis();
    }

    /** Records how {@code shard} recognizes this bank. */
    void expectIdentity(int shard, BankIdentity identity) {
        StatedIdentity previous = identitiesByShard.put(shard, new StatedIdentity(identity, getNowMs()));
        if (previous != null && previous.identity().equals(identity)) {
            return;
        }
        if (isMismatch) {
            // An operator may have confirmed this server.
            nextAttemptAtMs = Long.MIN_VALUE;
        }
        coversAllIdentities = streamIdentities().allMatch(this::isCovered);
        if (!coversAllIdentities) {
            requireNewProof();
        }
    }

    /** Returns whether the last proof holds for {@code identity}. */
    private boolean isCovered(BankIdentity identity) {
        return provenIdentities.contains(identity)
                || ((identity.getBankAccountId().isEmpty()
                                || identity.getBankAccountId().equals(provenAccountId))
                        && (identity.getAnchorsCount() == 0
                                || identity.getAnchorsList().stream().anyMatch(anchors.getAnchors()::contains)));
    }

    private Stream<BankIdentity> streamIdentities() {
        return identitiesByShard.values().stream().map(StatedIdentity::identity);
    }

    /** Returns whether the last probe has passed, for every stated identity. */
    boolean isProven() {
        return failure.isEmpty() && coversAllIdentities;
    }

    /** Returns what the last proof found, if it holds for every stated identity. */
    Optional<BankIdentity> findProposal() {
        return isProven()
                ? Optional.of(BankIdentity.newBuilder()
                        .setBankAccountId(provenAccountId)
                        .addAllAnchors(anchors.getAnchors())
                        .build())
                : Optional.empty();
    }

    /** Returns when the last probe that has passed was sent. */
    OptionalLong findProofSentAtMs() {
        return provenSinceMs;
    }

    long getAttemptCount() {
        return attemptCount;
    }

    /** Returns why the last probe failed, or an empty string. */
    String getFailure() {
        return failure;
    }

    /** Returns whether a probe has failed, and none has passed since. */
    boolean hasFailed() {
        return backoff.hasFailures();
    }

    /** Returns whether the last probe got a well-formed answer of another bank or account. */
    boolean isMismatch() {
        return isMismatch;
    }

    boolean permitsSubmission() {
        long nowMs = getNowMs();
        boolean isRecent = nowMs - Math.max(provenAtMs, lastSubmissionAtMs) < MAX_IDLE_MS
                && nowMs - provenAtMs < MAX_AGE_INTERVALS * getRenewalIntervalMs();
        return isValid && (isRenewing || isRecent);
    }

    /** Returns whether a batch would probably expire before the proof that it needs. */
    boolean isThrottled() {
        return wasThrottled && !permitsSubmission();
    }

    /** Returns whether submissions wait for the answer to a probe. */
    boolean awaitsProbeAnswer() {
        return isRunning && !isRenewing;
    }

    private long getRenewalIntervalMs() {
        int rate = adapter.getLimits().maxRequestsPerSecond();
        return Math.max(MIN_RENEWAL_INTERVAL_MS, rate == 0 ? 0 : REQUESTS_PER_RENEWAL * 1_000L / rate);
    }

    void recordSubmission() {
        hasSubmitted = true;
        lastSubmissionAtMs = getNowMs();
    }

    /** Stops submissions until the next proof, which begins at once. */
    void requireNewProof() {
        isValid = false;
        isRequested = true;
    }

    void offerAnchors(List<Receipt> receipts) {
        long lagBoundMs = adapter.findReceiptLagBoundMs().orElse(environment.getSetting(Setting.RECEIPT_LAG_BOUND_MS));
        anchors.offerReceipts(
                receipts, getNowMs() + lagBoundMs, environment.loop().currentTimeMillis());
    }

    /** Returns why the adapter's last reply is not of the proven account. A mismatch also ends the proof. */
    Optional<String> checkAccountId() {
        // A shard may not have committed that account yet.
        return checkAccountId(provenAccountId);
    }

    /** Returns a reason if the adapter's last reply names an account although the proof found none. It may be a sandbox's. */
    Optional<String> checkAccountIsProven() {
        if (adapter.findBankAccountId().orElse("").equals(provenAccountId)) {
            return Optional.empty();
        }
        requireNewProof();
        return Optional.of("The reply names a bank_account_id that no probe has proven");
    }

    private Optional<String> checkAccountId(String furtherExpectedId) {
        String statedId = adapter.findBankAccountId().orElse("");
        Optional<String> mismatch = Stream.concat(
                        Stream.of(configuredAccountId.get().orElse(""), furtherExpectedId),
                        streamIdentities().map(BankIdentity::getBankAccountId))
                .filter(expectedId -> !expectedId.isEmpty() && !expectedId.equals(statedId))
                .findFirst()
                .map(expectedId -> "The reply names bank_account_id='%s', and '%s' is expected"
                        .formatted(ErrorTexts.maskError(statedId), ErrorTexts.maskError(expectedId)));
        mismatch.ifPresent(reason -> recordFailure(reason, true));
        return mismatch;
    }

    /** Calls {@code onResult} after a proof that begins later than this call, or at once if no shard has an anchor. With {@code mayShare}, further pages follow. */
    void awaitNextProof(boolean mayShare, Consumer<Optional<String>> onResult) {
        if (streamIdentities().allMatch(identity -> identity.getAnchorsCount() == 0)) {
            onResult.accept(Optional.empty());
        } else {
            waiters.add(new Waiter(onResult, getNowMs(), mayShare));
            sendProbeIfDue(List::of);
        }
    }

    /** {@code waitingKeys} gives the keys of a batch that waits for a proof, if there is one. */
    void sendProbeIfDue(Supplier<List<String>> waitingKeys) {
        long nowMs = getNowMs();
        identitiesByShard.values().removeIf(stated -> nowMs - stated.statedAtMs() >= IDENTITY_TIMEOUT_MS);
        if (failure.isEmpty()
                && !configuredAccountId.get().orElse(provenAccountId).equals(provenAccountId)) {
            // The topology file has changed.
            requireNewProof();
        }
        if (isRunning) {
            return;
        }
        List<String> batchKeys = permitsSubmission() ? List.of() : waitingKeys.get();
        boolean isDue = isRequested
                || !failure.isEmpty()
                || hasDueWaiter(nowMs)
                || !batchKeys.isEmpty()
                || anchors.hasDueCandidates(nowMs)
                || nowMs - provenAtMs >= (hasSubmitted ? getRenewalIntervalMs() : IDLE_INTERVAL_MS);
        if (isDue && nowMs >= nextAttemptAtMs && limiter.getWaitMs() == 0 && adapter.isReady()) {
            sendProbe(batchKeys, nowMs);
        } else if (!waiters.isEmpty()
                && (!failure.isEmpty() || nowMs - waiters.getFirst().sinceMs() >= READ_TIMEOUT_MS)) {
            takeWaiters().forEach(waiter -> waiter.onResult().accept(Optional.of("No probe could be sent")));
        }
    }

    private boolean hasDueWaiter(long nowMs) {
        return waiters.size() >= PAGES_PER_PROOF
                || waiters.stream()
                        .anyMatch(waiter -> !waiter.mayShare()
                                || !limiter.isQuotaScarce()
                                || nowMs - waiter.sinceMs() >= MAX_PAGE_PROOF_DELAY_MS);
    }

    private List<Waiter> takeWaiters() {
        List<Waiter> taken = List.copyOf(waiters);
        waiters.clear();
        return taken;
    }

    private void sendProbe(List<String> batchKeys, long nowMs) {
        if (!batchKeys.isEmpty()) {
            trialKeys = batchKeys;
            trialKeysUntilMs = nowMs + TRIAL_KEYS_TIMEOUT_MS;
        }
        List<AnchorReceipt> lookedUp = anchors.listLookedUp(streamIdentities().toList(), nowMs);
        List<String> keys = lookedUp.stream()
                .map(AnchorReceipt::getIdempotencyKey)
                .distinct()
                .toList();
        if (keys.isEmpty()) {
            // A bank may accept only keys of its own form, so no key is invented. One that it rejects must not block
            // the others.
            keys = anchors
                    .findCandidateKey()
                    .or(() -> trialKeys.stream()
                            .filter(_ -> nowMs < trialKeysUntilMs)
                            .skip(attemptCount % Math.max(1, trialKeys.size()))
                            .findFirst())
                    .stream()
                    .toList();
        }
        Attempt attempt = new Attempt(streamIdentities().collect(Collectors.toSet()), lookedUp, keys, takeWaiters());
        attemptCount++;
        probeSentAtMs = nowMs;
        isRenewing = permitsSubmission();
        isRunning = true;
        isRequested = false;
        hasSubmitted = false;
        limiter.takePermit();
        adapter.probeBank(keys, result -> completeAttempt(attempt, result));
    }

    private void completeAttempt(Attempt attempt, ReadResult result) {
        isRunning = false;
        isRenewing = false;
        wasThrottled = result instanceof ReadResult.Throttled;
        limiter.recordReadResult(result);
        switch (result) {
            case ReadResult.Throttled _ -> {
                failure = failure.isEmpty() || isMismatch ? failure : "The probe is throttled (HTTP 429)";
                isRequested = true;
                waiters.addAll(0, attempt.waiters());
                return;
            }
            case ReadResult.Failed(String reason) -> {
                anchors.recordFailure(attempt.keys());
                recordFailure("The probe failed: " + reason, false);
            }
            case ReadResult.Page page -> evaluateAnswer(attempt, page.receipts());
        }
        Optional<String> outcome = Optional.of(failure).filter(reason -> !reason.isEmpty());
        attempt.waiters().forEach(waiter -> waiter.onResult().accept(outcome));
    }

    private void evaluateAnswer(Attempt attempt, List<Receipt> receipts) {
        if (checkAccountId("").isPresent()) {
            return;
        }
        Optional<String> defect = adapter.getCapabilities().findDefect();
        if (defect.isPresent()) {
            recordFailure(defect.get(), false);
            return;
        }
        Optional<AnchorReceipt> missing = streamIdentities()
                .filter(identity -> identity.getAnchorsCount() > 0
                        && attempt.identities().contains(identity)
                        && identity.getAnchorsList().stream()
                                .noneMatch(anchor -> BankAnchors.containsAnchor(receipts, anchor)))
                .map(identity -> identity.getAnchors(0))
                .findFirst();
        if (missing.isPresent()) {
            recordFailure(
                    "The lookup of key=%s lacks receipt_id=%s, which the bank has shown before"
                            .formatted(
                                    missing.get().getIdempotencyKey(),
                                    missing.get().getReceiptId()),
                    true);
            return;
        }
        anchors.recordProof(attempt.anchors(), receipts);
        provenIdentities = attempt.identities();
        provenAccountId = adapter.findBankAccountId().orElse("");
        provenAtMs = getNowMs();
        provenSinceMs = OptionalLong.of(probeSentAtMs);
        failure = "";
        isMismatch = false;
        backoff.resetDelay();
        nextAttemptAtMs = Long.MIN_VALUE;
        coversAllIdentities = streamIdentities().allMatch(this::isCovered);
        isRequested |= !coversAllIdentities;
        isValid = !attempt.keys().isEmpty() && !isRequested;
    }

    private void recordFailure(String reason, boolean isOtherBank) {
        if (!reason.equals(failure)) {
            LOG.warn("The bank is not proven, so this gateway does not pull: {}", reason);
        }
        failure = reason;
        isMismatch = isOtherBank;
        isValid = false;
        if (getNowMs() >= nextAttemptAtMs) {
            nextAttemptAtMs = getNowMs() + backoff.increaseDelayMs();
        }
    }
}
