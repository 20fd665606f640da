package dev.payoutdb.server.node.outbox;

import com.google.common.collect.Iterators;
import com.google.common.collect.Sets;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.BatchOutcome.Disposition;
import dev.payoutdb.core.proto.BatchQuery;
import dev.payoutdb.core.proto.KeyList;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.proto.Refusal;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.StoredBatch;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ReceiptLag;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.PayoutReturns;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.protocol.AdaptiveTimeout;
import dev.payoutdb.server.protocol.Backoff;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns the payouts of a refused batch to the outbox once a lookup finds no receipt for them, because a provider or its
 * proxy may refuse a request that it has processed. {@link RefusalVisibility} decides which lookup is late enough. The refusal is committed first, so any later primary and gateway can
 * verify it.
 *
 * <p>A lookup that finds a receipt stops all such resends. That is committed too, and the gateways pass it on to the other
 * shards. See journal/refused-requests.md.
 */
final class RefusalVerifier {
    private static final Logger LOG = LoggerFactory.getLogger(RefusalVerifier.class);
    private static final int MAX_LOOKUP_KEYS = 1_000;

    /** No further batch joins a round that has this many keys. */
    private static final int MAX_ROUND_KEYS = 4_000;

    private static final long LOOKUP_TIMEOUT_MS = 5_000;
    private static final long MIN_RETRY_DELAY_MS = 250;
    private static final long MAX_RETRY_DELAY_MS = 8_000;

    /** With the delays above, lookups are tried for about ten minutes in which some gateway can reach the provider. */
    private static final int MAX_FAILED_ROUNDS = 80;

    private static final long PROBE_INTERVAL_MS = 1_000;
    private static final long MIN_REPORTED_WAIT_MS = 5_000;

    /** Further refusals are expected for this long after the last one was verified. */
    private static final long REFUSAL_EXPECTATION_MS = 60_000;

    /** The verification of one batch. */
    private static final class Check {
        final long position;
        final StoredBatch stored;
        final Backoff backoff = new Backoff(MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);

        /** Keys that have receipts. They are fixed at the first round, or a constant lag would fail every round. */
        final Set<String> controlKeys = new TreeSet<>();

        final RefusalVisibility visibility;

        /** A batch after this position was written after the refusal. */
        final long observedPosition;

        long dueAtMs;
        int failedRoundCount;
        boolean hasStarted;
        boolean closed;

        Check(long position, StoredBatch stored, RefusalVisibility visibility, long observedPosition, long dueAtMs) {
            this.position = position;
            this.stored = stored;
            this.visibility = visibility;
            this.observedPosition = observedPosition;
            this.dueAtMs = dueAtMs;
        }

        /** After a complete lookup, a further one is useful only to see the later key, or once the wait has passed. */
        boolean isDue(long nowMs) {
            return !closed && nowMs >= dueAtMs && (visibility.isLaterKeyUnconfirmed() || !isWaiting(nowMs));
        }

        boolean isWaiting(long nowMs) {
            return visibility.getVisibleAtMs() != Long.MAX_VALUE && nowMs < visibility.getVisibleAtMs();
        }
    }

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final ShardState state;
    private final Pullers pullers;
    private final BatchSizeLimit sizeLimit;
    private final AdaptiveTimeout lookupTimeout = new AdaptiveTimeout(LOOKUP_TIMEOUT_MS);

    /** By batch position. */
    private final Map<Long, Check> checks = new TreeMap<>();

    /** The open batches whose refusal this epoch has appended. */
    private final Set<Long> appendedPositions = new HashSet<>();

    private long appendedFalseRefusalVersion;
    private long nextProbeAtMs = Long.MIN_VALUE;
    private long expectsRefusalsUntilMs = Long.MIN_VALUE;
    private int failedLookupCount;
    private boolean roundRunning;

    RefusalVerifier(ShardContext context, Scope scope, CommitLog commitLog, Pullers pullers, BatchSizeLimit sizeLimit) {
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        this.pullers = pullers;
        this.sizeLimit = sizeLimit;
        state = context.getState();
    }

    /** Returns whether the open batch at {@code position} is refused, so that only this class may close it. */
    boolean isRefused(long position) {
        return appendedPositions.contains(position)
                || state.getOpenBatches()
                        .getOrDefault(position, StoredBatch.getDefaultInstance())
                        .hasRefusal();
    }

    /** Returns whether the receipt of a batch that is appended now counts as later than the refusal at {@code position}. */
    boolean isVerifying(long position) {
        return checks.containsKey(position);
    }

    /** Returns whether the provider has {@code not_processed_statuses}, or has rejected the content of a batch recently. */
    boolean expectsRefusals() {
        return context.getMonotonicMs() < expectsRefusalsUntilMs
                || !context.getTopology().getProvider().notProcessedStatuses().isEmpty();
    }

    void appendRefusal(long position, Refusal refusal) {
        appendedPositions.add(position);
        appendOutcome(BatchOutcome.newBuilder()
                .setBatchPosition(position)
                .setDisposition(Disposition.REFUSED)
                .setRefusal(refusal));
    }

    /** Returns whether so many payouts await their lookup that no further batch may be formed. */
    boolean isFull() {
        return !checks.isEmpty() && countPayouts(checks.values()) >= context.getSetting(Setting.MAX_IN_FLIGHT_PAYOUTS);
    }

    private static int countPayouts(Collection<Check> checks) {
        return checks.stream()
                .mapToInt(check -> check.stored.getBatch().getIdempotencyKeysCount())
                .sum();
    }

    /** Returns whether a batch of one payout may be formed although {@link #isFull}. Its receipt can end the wait. */
    boolean takeProbePermit() {
        long nowMs = context.getMonotonicMs();
        boolean isPermitted = nowMs >= nextProbeAtMs
                && checks.keySet().containsAll(state.getOpenBatches().keySet())
                && checks.values().stream()
                        .anyMatch(check -> check.isWaiting(nowMs)
                                && check.visibility.getLaterKey().isEmpty());
        nextProbeAtMs = isPermitted ? nowMs + PROBE_INTERVAL_MS : nextProbeAtMs;
        return isPermitted;
    }

    /**
     * A deferred payout easily overtakes a large request that a throttling proxy gave up on. So it verifies only the bank's
     * own rejection of a request's content. See journal/bugs/deferred-payout-verifies-false-429.md.
     */
    void observeClosedBatch(OutboxBatch batch, BatchOutcome outcome, boolean isDeferred) {
        for (Check check : checks.values()) {
            if (outcome.getReceiptsCount() > 0
                    && outcome.getBatchPosition() > check.observedPosition
                    && (!isDeferred || check.stored.getRefusal().getConcernsContent())
                    && batch.getProvider().equals(check.stored.getBatch().getProvider())) {
                check.visibility.offerLaterKey(outcome.getReceipts(0).getIdempotencyKey());
            }
        }
    }

    /** Commits the {@code false_refusal_version} of {@code gateway} if it is higher, and sends this shard's if it is lower. */
    void exchangeFalseRefusalVersion(String gateway, long gatewayVersion) {
        raiseFalseRefusalVersion(gatewayVersion);
        if (gatewayVersion < getCommittedFalseRefusalVersion()) {
            sendFalseRefusalVersion(gateway);
        }
    }

    private long getFalseRefusalVersion() {
        return Math.max(appendedFalseRefusalVersion, getCommittedFalseRefusalVersion());
    }

    private long getCommittedFalseRefusalVersion() {
        return state.getHeader().getFalseRefusalVersion();
    }

    private void raiseFalseRefusalVersion(long version) {
        if (version > getFalseRefusalVersion()) {
            appendedFalseRefusalVersion = version;
            appendOutcome(BatchOutcome.newBuilder().setFalseRefusalVersion(version));
        }
    }

    private void sendFalseRefusalVersion(String gateway) {
        context.send(
                gateway,
                context.createMessage()
                        .setBatchQuery(BatchQuery.newBuilder()
                                .setEpoch(commitLog.getEpoch())
                                .setFalseRefusalVersion(getCommittedFalseRefusalVersion())));
    }

    private boolean areRefusalsTrusted() {
        return getFalseRefusalVersion() < context.getSetting(Setting.REFUSAL_TRUST_VERSION);
    }

    void reportConditions(Conditions.Sink sink) {
        if (!areRefusalsTrusted()) {
            sink.add(
                    "bank_processed_refused_request",
                    Severity.CRITICAL,
                    "bank",
                    "It processed a request that it had refused, so refused payouts are no longer sent again, and become uncertain.",
                    "Have the bank correct that, or correct provider.not_processed_statuses. Then set refusal_trust_version to %d in the topology files."
                            .formatted(getFalseRefusalVersion() + 1));
        }
        long nowMs = context.getMonotonicMs();
        List<Check> waiting = checks.values().stream()
                .filter(check -> !check.closed && check.isWaiting(nowMs))
                .toList();
        long remainingMs = waiting.stream()
                .mapToLong(check -> check.visibility.getVisibleAtMs() - nowMs)
                .max()
                .orElse(0);
        if (remainingMs >= MIN_REPORTED_WAIT_MS) {
            sink.add(
                    "refusal_unverified",
                    Severity.WARNING,
                    "shard " + context.shard(),
                    "The bank refused %d payouts, and may show their receipts late. They are uncertain for up to %d s more."
                            .formatted(countPayouts(waiting), Math.ceilDiv(remainingMs, 1_000)),
                    "Wait, and do not resolve them. They are sent again by themselves, and sooner if the bank accepts a later payout. If the bank guarantees a shorter lag, lower receipt_lag_bound_ms in the topology files.");
        }
    }

    /** Closes the refused batches that need no lookup, and starts a round of lookups for those that are due. */
    void checkRefusedBatches() {
        long nowMs = context.getMonotonicMs();
        checks.keySet().retainAll(state.getOpenBatches().keySet());
        appendedPositions.retainAll(state.getOpenBatches().keySet());
        state.getOpenBatches().forEach((position, stored) -> {
            if (stored.hasRefusal() && !checks.containsKey(position)) {
                long delayMs = Math.max(
                        stored.getRefusal().getLookupDelayMs(), context.getSetting(Setting.REFUSAL_LOOKUP_DELAY_MS));
                checks.put(
                        position,
                        new Check(
                                position,
                                stored,
                                new RefusalVisibility(
                                        stored.getRefusal(),
                                        nowMs,
                                        context.getSetting(Setting.REFUSAL_LOOKUP_DELAY_MS)),
                                commitLog.getEndPosition(),
                                areRefusalsTrusted() ? nowMs + delayMs : nowMs));
            }
        });
        if (checks.values().stream().anyMatch(check -> check.stored.getRefusal().getConcernsContent())) {
            expectsRefusalsUntilMs = nowMs + REFUSAL_EXPECTATION_MS;
        }
        if (roundRunning || !state.getLedgers().isHistoryComplete()) {
            return;
        }
        Map<String, List<Check>> dueChecksByProvider = new TreeMap<>();
        for (Check check : checks.values()) {
            pullers.findNewestPull(check.stored.getBatch())
                    .ifPresent(pull ->
                            check.visibility.offerGatewayKey(pull.getControlKey(), pull.getControlKeySentAtMs()));
            if (areRefusalsTrusted() ? !check.isDue(nowMs) : check.closed) {
                continue;
            }
            if (!areRefusalsTrusted() || precedesUnknownRange(check)) {
                closeBatch(check);
            } else {
                dueChecksByProvider
                        .computeIfAbsent(check.stored.getBatch().getProvider(), _ -> new ArrayList<>())
                        .add(check);
            }
        }
        List<String> gateways = pullers.listPullingGateways();
        if (!gateways.isEmpty() && !dueChecksByProvider.isEmpty()) {
            Map.Entry<String, List<Check>> due =
                    List.copyOf(dueChecksByProvider.entrySet()).get(failedLookupCount % dueChecksByProvider.size());
            new Round(gateways.get(failedLookupCount % gateways.size()), due.getKey()).start(due.getValue());
        }
    }

    /**
     * The lost part of the log may have verified such a batch and sent its payouts again, so their receipts prove no false
     * refusal. The state has all of those receipts, because the provider's log was read after the fence.
     */
    private boolean precedesUnknownRange(Check check) {
        return state.getLedgers().getAll().stream()
                .anyMatch(ledger -> ledger.isForced() && ledger.getEndPosition() >= check.position);
    }

    private void closeBatch(Check check) {
        check.closed = true;
        if (!areRefusalsTrusted()) {
            sizeLimit.recordRequest(false);
        }
        appendOutcome(BatchOutcome.newBuilder()
                .setBatchPosition(check.position)
                .setDisposition(areRefusalsTrusted() ? Disposition.ABANDONED : Disposition.CLOSED));
    }

    private void appendOutcome(BatchOutcome.Builder outcome) {
        commitLog.append(LogRecord.newBuilder().setOutcome(outcome));
    }

    /** Consecutive lookups through one gateway: first of the control keys, and then of the members of some batches. */
    private final class Round {
        private final String gateway;
        private final String provider;
        private final List<Check> members = new ArrayList<>();
        private final Set<String> memberKeys = new LinkedHashSet<>();
        private final Set<String> controlKeys = new LinkedHashSet<>();
        private final Set<String> foundKeys = new HashSet<>();
        private final long startedAtMs = context.getMonotonicMs();

        Round(String gateway, String provider) {
            this.gateway = gateway;
            this.provider = provider;
        }

        void start(List<Check> dueChecks) {
            roundRunning = true;
            for (int index = 0; index < dueChecks.size() && memberKeys.size() < MAX_ROUND_KEYS; index++) {
                Check check = dueChecks.get(index);
                if (!check.hasStarted) {
                    check.hasStarted = true;
                    check.controlKeys.add(check.stored.getRefusal().getControlKey());
                    check.controlKeys.addAll(pullers.listControlKeys(provider));
                    check.controlKeys.remove("");
                }
                members.add(check);
                controlKeys.addAll(check.controlKeys);
                if (!check.visibility.getLaterKey().isEmpty()) {
                    controlKeys.add(check.visibility.getLaterKey());
                }
                memberKeys.addAll(check.stored.getBatch().getIdempotencyKeysList());
            }
            sendLookup(Iterators.partition(Sets.union(controlKeys, memberKeys).iterator(), MAX_LOOKUP_KEYS));
        }

        private void sendLookup(Iterator<List<String>> parts) {
            long sentAtMs = context.getMonotonicMs();
            Consumer<ReceiptPage> onPage = page -> {
                lookupTimeout.recordDuration(context.getMonotonicMs() - sentAtMs);
                receivePage(page, parts);
            };
            ReceiptRead.Builder read = ReceiptRead.newBuilder()
                    .setLookup(KeyList.newBuilder()
                            .addAllIdempotencyKeys(parts.next())
                            .setMergeable(true))
                    .addAllProviders(state.getConfiguration().listSameBank(provider));
            scope.request(
                    gateway,
                    context.createMessage().setReceiptRead(read),
                    lookupTimeout.getTimeoutMs(),
                    reply -> onPage.accept(reply.getReceiptPage()),
                    () -> onPage.accept(ReceiptPage.newBuilder().setFailed(true).build()));
        }

        private void receivePage(ReceiptPage page, Iterator<List<String>> parts) {
            raiseFalseRefusalVersion(page.getFalseRefusalVersion());
            for (Receipt receipt : page.getReceiptsList()) {
                if (PayoutReturns.isKeyless(receipt)) {
                    // It is no arrival, and the lookup also has the receipt that it returns.
                    continue;
                }
                String key = receipt.getIdempotencyKey();
                foundKeys.add(key);
                // A receipt with an unreadable or unknown key counts too, because it may be that of any member.
                if (memberKeys.contains(key) || !controlKeys.contains(key)) {
                    recordFalseRefusal(receipt);
                }
            }
            failedLookupCount += page.getFailed() ? 1 : 0;
            if (!page.getFailed() && parts.hasNext()) {
                sendLookup(parts);
                return;
            }
            roundRunning = false;
            for (Check check : members) {
                if (!areRefusalsTrusted()) {
                    closeBatch(check);
                } else if (page.getFailed()) {
                    retryCheck(check);
                } else {
                    evaluateLookup(check, ReceiptLag.getBoundMs(context, page));
                }
            }
        }

        private void evaluateLookup(Check check, long boundMs) {
            long nowMs = context.getMonotonicMs();
            check.visibility.recordLookup(foundKeys, boundMs, nowMs);
            String laterKey = check.visibility.getLaterKey();
            if (startedAtMs < check.visibility.getVisibleAtMs()) {
                check.dueAtMs = Math.min(nowMs + check.backoff.increaseDelayMs(), check.visibility.getVisibleAtMs());
            } else if (foundKeys.containsAll(check.controlKeys)
                    || (!laterKey.isEmpty() && foundKeys.contains(laterKey))) {
                closeBatch(check);
            } else {
                retryCheck(check);
            }
        }

        private void recordFalseRefusal(Receipt receipt) {
            if (areRefusalsTrusted()) {
                LOG.error(
                        "The provider refused a request, but has receipt_id={} for it. Refused payouts are no longer sent again.",
                        receipt.getReceiptId());
                raiseFalseRefusalVersion(context.getSetting(Setting.REFUSAL_TRUST_VERSION));
                // A deposed primary finds the receipts of its successor's resends. It cannot commit that finding.
                commitLog.awaitAllApplied(() -> context.getProcessNames(ProcessKind.GATEWAY)
                        .forEach(RefusalVerifier.this::sendFalseRefusalVersion));
            }
        }

        private void retryCheck(Check check) {
            if (++check.failedRoundCount < MAX_FAILED_ROUNDS) {
                check.dueAtMs = context.getMonotonicMs() + check.backoff.increaseDelayMs();
            } else {
                LOG.warn(
                        "No lookup has verified the refusal of the batch at position={}, so its payouts stay uncertain",
                        check.position);
                check.closed = true;
                appendOutcome(BatchOutcome.newBuilder()
                        .setBatchPosition(check.position)
                        .setDisposition(Disposition.CLOSED));
            }
        }
    }
}
