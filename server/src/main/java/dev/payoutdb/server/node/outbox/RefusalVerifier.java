package dev.payoutdb.server.node.outbox;

import com.google.common.collect.Iterators;
import com.google.common.collect.Sets;
import dev.payoutdb.core.payout.OriginTag;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.BatchOutcome.Disposition;
import dev.payoutdb.core.proto.BatchQuery;
import dev.payoutdb.core.proto.KeyList;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.proto.Refusal;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.StoredBatch;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ReceiptLag;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.BankState;
import dev.payoutdb.server.node.state.OriginRules;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payout.PayoutReturns;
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
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Returns the payouts of a refused batch to the outbox once a lookup finds no receipt for them, because a provider or its
 * proxy may refuse a request that it has processed. Only a lookup after the lag bound counts, because later
 * requests can overtake the refused one. The refusal is committed first, so any later primary and gateway can verify it.
 *
 * <p>A lookup that finds a receipt stops all such resends, unless a manual delivery explains it. That is committed too, and the gateways pass it on to the other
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

    /** With the delays above, this is about ten minutes in which some gateway can reach the provider. */
    private static final int MAX_FAILED_ROUNDS = 80;

    /** The delay between further rounds. */
    private static final long SLOW_RETRY_DELAY_MS = 60_000;

    private static final long PROBE_INTERVAL_MS = 1_000;
    private static final long MIN_REPORTED_WAIT_MS = 5_000;

    /** A refused batch becomes uncertain if it is still unverified this long, or a fifth of its wait, after that wait. */
    private static final long MIN_OVERDUE_DELAY_MS = 3_000;

    /** A provider that accepts nothing during this many successive waits has stalled the payments. */
    private static final int MAX_WAITS_WITHOUT_ACCEPTANCE = 3;

    /** The verification of one batch. */
    private final class Check {
        final long position;
        final StoredBatch stored;
        final Backoff backoff = new Backoff(MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);

        /** Keys that have receipts. They are fixed at the first round, or a constant lag would fail every round. */
        final Set<String> controlKeys = new TreeSet<>();

        /** When this node first saw the refusal committed, also as a follower. */
        final long observedAtMs;

        /** At or after {@link #observedAtMs}. It advances once, in {@link #observeOutage}. */
        long waitSinceMs;

        boolean isWaitFinal;

        /** A new primary's first lookup is not late, however old the refusal is. */
        final long createdAtMs = context.getMonotonicMs();

        /** The bank has accepted nothing since the refusal, so the payouts are shown as uncertain during the wait. */
        boolean isInOutage;

        final long lookupDelayMs;

        /** That of the last complete lookup, and before it that of the settings. */
        long lagBoundMs;

        /** As {@link #lagBoundMs}, but it starts as the bound that the provider stated at the refusal. */
        long reportedLagBoundMs;

        long dueAtMs;
        int failedRoundCount;
        boolean hasStarted;
        /** A lookup has verified the refusal, and only an operator's confirmation is missing. */
        boolean awaitsConfirmation;
        /** As {@link #awaitsConfirmation}, but it stays set during the lookup that follows the confirmation. */
        boolean wasVerified;

        boolean closed;

        Check(long position, StoredBatch stored, long observedAtMs, long lookupDelayMs, long lagBoundMs) {
            this.position = position;
            this.stored = stored;
            this.observedAtMs = observedAtMs;
            waitSinceMs = observedAtMs;
            this.lookupDelayMs = lookupDelayMs;
            this.lagBoundMs = lagBoundMs;
            reportedLagBoundMs = stored.getRefusal().hasStatedLagBoundMs()
                    ? limitBoundMs(stored.getRefusal().getStatedLagBoundMs())
                    : lagBoundMs;
            // The first lookup does not wait for the lag bound, because the provider may state a lower one.
            dueAtMs = observedAtMs + lookupDelayMs;
        }

        long getWaitMs() {
            return Math.max(lookupDelayMs, lagBoundMs);
        }

        /** Returns the earliest start of a lookup whose missing receipts verify the refusal. */
        long getVisibleAtMs() {
            return waitSinceMs + getWaitMs();
        }

        long getReportedEndMs() {
            return waitSinceMs + Math.max(lookupDelayMs, reportedLagBoundMs);
        }
    }

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final ShardState state;
    private final Pullers pullers;
    private final BatchSizeLimit sizeLimit;
    private final RejectionPolicy rejections;

    private final OutageGuard outageGuard;

    private final AdaptiveTimeout lookupTimeout = new AdaptiveTimeout(LOOKUP_TIMEOUT_MS);

    /** By batch position. */
    private final NavigableMap<Long, Check> checks = new TreeMap<>();

    /** The open batches whose refusal this epoch has appended. */
    private final Set<Long> appendedPositions = new HashSet<>();

    private long appendedFalseRefusalVersion;
    private long nextProbeAtMs = Long.MIN_VALUE;

    /** The log's end when this primary last learned that the provider had accepted a request, or 0. */
    private long acceptancePosition;

    /** When this primary saw the first refusal after {@link #acceptancePosition}, or {@code Long.MAX_VALUE}. */
    private long refusedSinceMs = Long.MAX_VALUE;

    private int failedLookupCount;
    private boolean roundRunning;

    RefusalVerifier(
            ShardContext context,
            Scope scope,
            CommitLog commitLog,
            Pullers pullers,
            BatchSizeLimit sizeLimit,
            RejectionPolicy rejections,
            OutageGuard outageGuard) {
        this.outageGuard = outageGuard;
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        this.pullers = pullers;
        this.sizeLimit = sizeLimit;
        this.rejections = rejections;
        state = context.getState();
    }

    /** Returns whether the open batch at {@code position} is refused, so that only this class may close it. */
    boolean isRefused(long position) {
        return appendedPositions.contains(position)
                || state.getOpenBatches()
                        .getOrDefault(position, StoredBatch.getDefaultInstance())
                        .hasRefusal();
    }

    /** Returns whether the payouts of the refused batch at {@code position} must be shown as uncertain. */
    boolean isOverdue(long position) {
        Check check = checks.get(position);
        return check != null && !check.closed && (check.isInOutage || isLate(check));
    }

    private boolean isLate(Check check) {
        return !check.wasVerified
                && context.getMonotonicMs()
                        >= Math.max(check.createdAtMs, check.getVisibleAtMs())
                                + Math.max(MIN_OVERDUE_DELAY_MS, check.getWaitMs() / 5);
    }

    /**
     * A refusal may belong to an outage, in which someone delivers pending payouts by other means. So its wait counts from the
     * acceptance of a later request, or else from when its payouts are shown as uncertain.
     */
    private void observeOutage(Check check) {
        if (check.isWaitFinal || check.wasVerified || check.stored.getRefusal().getConcernsContent()) {
            return;
        }
        long nowMs = context.getMonotonicMs();
        long outageAtMs = check.observedAtMs + context.getSetting(Setting.MIN_BANK_OUTAGE_MS);
        if (context.refusalTimes().getAcceptedSentAtMs() > check.observedAtMs) {
            check.isWaitFinal = true;
            check.waitSinceMs = Math.min(nowMs, outageAtMs);
        } else if (nowMs >= outageAtMs) {
            check.isWaitFinal = true;
            check.isInOutage = true;
            check.waitSinceMs = check.stored.getOverdue() ? check.observedAtMs : nowMs;
        }
    }

    void recordAcceptance(long sentAtMs) {
        context.refusalTimes().recordAcceptance(sentAtMs);
        acceptancePosition = commitLog.getEndPosition();
        refusedSinceMs = Long.MAX_VALUE;
    }

    void appendRefusal(long position, OutboxBatch batch, Refusal reported) {
        appendedPositions.add(position);
        if (!reported.getConcernsContent()) {
            outageGuard.recordRefusal();
        }
        appendOutcome(BatchOutcome.newBuilder()
                .setBatchPosition(position)
                .setDisposition(Disposition.REFUSED)
                .setRefusal(reported.getConcernsContent() ? recordRejection(position, batch, reported) : reported));
    }

    private Refusal recordRejection(long position, OutboxBatch batch, Refusal refusal) {
        StoredPayoutOrBuilder first = state.getPayoutView(batch.getIdempotencyKeys(0));
        if (!first.hasIsolation() && areRefusalsTrusted()) {
            // Otherwise a rejected pay run would pass a reduced limit one payout at a time.
            sizeLimit.recordRequest(position, true);
        }
        return refusal.toBuilder()
                .setIsolation(rejections.recordRejection(batch.getIdempotencyKeysCount(), refusal))
                .build();
    }

    /**
     * Returns whether the provider has refused so many payouts since it last accepted one that only probes may be formed.
     * Earlier refusals do not count, or throttling would stop all payouts for the lag bound.
     */
    boolean isFull() {
        return !checks.isEmpty()
                && countPayouts(checks.tailMap(acceptancePosition, false).values())
                        >= context.getSetting(Setting.MAX_IN_FLIGHT_PAYOUTS);
    }

    /** Counts the payouts whose wait needs no alarm: those that are shown as uncertain if {@code areUncertain}, or else the pending ones. */
    int countDelayedPayouts(boolean areUncertain) {
        long nowMs = context.getMonotonicMs();
        return countPayouts(checks.values().stream()
                .filter(check -> !check.stored.getRefusal().getConcernsContent()
                        && (check.isInOutage || check.stored.getOverdue()) == areUncertain
                        && (check.closed || !isLate(check))
                        && nowMs - MAX_WAITS_WITHOUT_ACCEPTANCE * check.getWaitMs() < refusedSinceMs)
                .toList());
    }

    private static int countPayouts(Collection<Check> checks) {
        return checks.stream()
                .mapToInt(check -> check.stored.getBatch().getIdempotencyKeysCount())
                .sum();
    }

    /** Returns whether a batch of one payout may be formed although {@link #isFull}. Its receipt ends that state. */
    boolean takeProbePermit() {
        long nowMs = context.getMonotonicMs();
        boolean isPermitted = nowMs >= nextProbeAtMs;
        nextProbeAtMs = isPermitted ? nowMs + PROBE_INTERVAL_MS : nextProbeAtMs;
        return isPermitted;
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
        if (checks.values().stream().anyMatch(check -> check.awaitsConfirmation && !check.closed)) {
            sink.add(
                    "refusals_unconfirmed",
                    Severity.CRITICAL,
                    "shard " + context.shard(),
                    "Payouts that the bank has refused are not sent again, because the restore may have lost the finding that the bank processes refused requests.",
                    "Check that the monitoring has no bank_processed_refused_request from before the restore, or that its cause is corrected. Then run: payoutdb configuration confirm refusals=trusted --all");
        }
        long nowMs = context.getMonotonicMs();
        List<Check> waiting = checks.values().stream()
                .filter(check -> !check.closed && nowMs < check.getReportedEndMs())
                .toList();
        long remainingMs = waiting.stream()
                .mapToLong(check -> check.getReportedEndMs() - nowMs)
                .max()
                .orElse(0);
        if (remainingMs >= MIN_REPORTED_WAIT_MS) {
            sink.add(
                    "refusal_unverified",
                    Severity.INFO,
                    "shard " + context.shard(),
                    "The bank refused %d payouts, and may show their receipts late. They wait for up to %d s more."
                            .formatted(countPayouts(waiting), Math.ceilDiv(remainingMs, 1_000)),
                    "Wait, and do not resolve them. They are sent again by themselves. If the bank guarantees a shorter lag for refused requests, set refusal_lag_bound_ms in the topology files.");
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
                                context.refusalTimes().getRefusedByMs(position),
                                delayMs,
                                getBoundMs(ReceiptPage.getDefaultInstance())));
                refusedSinceMs = Math.min(refusedSinceMs, nowMs);
            }
        });
        checks.values().forEach(this::observeOutage);
        if (roundRunning || !state.permits(ShardOperation.PROVE_ABSENCE)) {
            return;
        }
        Map<String, List<Check>> dueChecksByProvider = new TreeMap<>();
        for (Check check : checks.values()) {
            if (check.awaitsConfirmation && !BankState.awaitsRefusalsConfirmation(state)) {
                // A request that the bank has held for longer than its lag bound may have appeared since.
                check.awaitsConfirmation = false;
                check.dueAtMs = nowMs;
            }
            if (check.closed || (areRefusalsTrusted() && nowMs < check.dueAtMs)) {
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

    /** Returns how late the bank that answered with {@code page} may show the receipts of a request that it refused. */
    private long getBoundMs(ReceiptPage page) {
        return limitBoundMs(ReceiptLag.getBoundMs(context, page));
    }

    private long limitBoundMs(long lagBoundMs) {
        long refusalBoundMs = context.getSetting(Setting.REFUSAL_LAG_BOUND_MS);
        return refusalBoundMs == 0 ? lagBoundMs : Math.min(refusalBoundMs, lagBoundMs);
    }

    private void closeBatch(Check check) {
        check.closed = true;
        if (!areRefusalsTrusted()) {
            sizeLimit.recordRequest(check.position, false);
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
                    .addAllProviders(state.getConfiguration().listSameBank(provider))
                    .setBankIdentity(BankState.getIdentity(state, provider));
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
                if ((memberKeys.contains(key) || !controlKeys.contains(key)) && !mayBeManualDelivery(receipt)) {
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
                    retryCheck(check, false);
                } else {
                    evaluateLookup(check, getBoundMs(page));
                }
            }
        }

        /** An origin tag names the sender. Without one, someone may have delivered a member during an outage or a pause since its refusal. */
        private boolean mayBeManualDelivery(Receipt receipt) {
            return members.stream()
                    .filter(check ->
                            check.stored.getBatch().getIdempotencyKeysList().contains(receipt.getIdempotencyKey()))
                    .anyMatch(check -> OriginRules.sendsOrigins(state, provider)
                            ? OriginTag.excludesCluster(
                                    receipt.getOrigin(), context.getTopology().getClusterId())
                            : outageGuard.hadLongOutageSince(check.observedAtMs));
        }

        /** Returns whether a member would return to the outbox, because the read of the log has not recorded its receipt yet. */
        private boolean hasUnrecordedReceipt(Check check) {
            return check.stored.getBatch().getIdempotencyKeysList().stream()
                    .anyMatch(key -> foundKeys.contains(key)
                            && state.getPayoutView(key).getReceiptId().isEmpty());
        }

        private void evaluateLookup(Check check, long boundMs) {
            check.lagBoundMs = boundMs;
            check.reportedLagBoundMs = boundMs;
            if (startedAtMs < check.getVisibleAtMs()) {
                check.dueAtMs = check.getVisibleAtMs();
            } else if (!foundKeys.containsAll(check.controlKeys) || hasUnrecordedReceipt(check)) {
                retryCheck(check, true);
            } else if (BankState.awaitsRefusalsConfirmation(state)) {
                check.awaitsConfirmation = true;
                check.wasVerified = true;
                check.dueAtMs = context.getMonotonicMs() + SLOW_RETRY_DELAY_MS;
            } else {
                closeBatch(check);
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

        /** Unanswered lookups end only when an operator has resolved the members, because throttling can last for any time. */
        private void retryCheck(Check check, boolean wasAnswered) {
            if (++check.failedRoundCount < MAX_FAILED_ROUNDS) {
                check.dueAtMs = context.getMonotonicMs() + check.backoff.increaseDelayMs();
            } else if (!wasAnswered
                    && check.stored.getBatch().getIdempotencyKeysList().stream()
                            .map(key -> state.getPayoutView(key).getState())
                            .anyMatch(member -> member == PayoutState.PENDING || member == PayoutState.UNCERTAIN)) {
                check.dueAtMs = context.getMonotonicMs() + SLOW_RETRY_DELAY_MS;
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
