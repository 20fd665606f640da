package dev.payoutdb.server.node.reads;

import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.ReadQuery;
import dev.payoutdb.core.proto.ReadResult;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShownPayout;
import dev.payoutdb.server.node.state.StateView;
import dev.payoutdb.server.node.state.ledger.TokenCheck;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the node's present state may answer a query, and answers it. The decision and the lookup happen in
 * one task of the loop, so they see the same state.
 */
final class ReadEvaluator {
    /** Bounds the time that one query takes from the loop. Routers assemble longer pages. */
    static final int MAX_PAGE_SIZE = 100;

    private static final long FOLLOWER_WAIT_MS = 250;
    private static final long PRIMARY_WAIT_MS = 1_000;
    /** For an unchanged row, which lacks only a probe's reply. The primary would wait for the same witness round. */
    private static final long PROBE_WAIT_MS = 1_500;

    private enum Verdict {
        SERVE,
        /** The state is too old, but the rows are proven unchanged. */
        SERVE_UNCHANGED,
        WAIT,
        REFUSE
    }

    private final StateView state;
    private final ReadHost host;
    private final FreshnessProver prover;
    private final ChangeFilter changes;

    ReadEvaluator(StateView state, ReadHost host, FreshnessProver prover, ChangeFilter changes) {
        this.state = state;
        this.host = host;
        this.prover = prover;
        this.changes = changes;
    }

    /** Returns the result of {@code read}, or null if it should wait. */
    ReadResult.@Nullable Builder evaluate(PendingRead read, long nowNanos) {
        TokenCheck tokenCheck = checkToken(read);
        return switch (selectVerdict(read, tokenCheck, nowNanos)) {
            case WAIT -> null;
            case REFUSE -> createRefusal(read.query, tokenCheck);
            case SERVE -> serveRead(read, state.getApplied().getPosition(), prover.getProvenTime(), nowNanos);
            case SERVE_UNCHANGED -> serveUnchanged(read, nowNanos);
        };
    }

    private ReadResult.@Nullable Builder serveUnchanged(PendingRead read, long nowNanos) {
        ReadResult.Builder result = serveRead(
                read,
                Math.max(state.getApplied().getPosition(), changes.getCoveredPosition()),
                changes.getCoveredTime(),
                nowNanos);
        if (result == null || !result.hasShownAt()) {
            return result;
        }
        read.markDependsOnOtherRows();
        return evaluate(read, nowNanos);
    }

    private boolean isUnchanged(PendingRead read) {
        return !read.dependsOnOtherRows() && changes.isUnchanged(read.query);
    }

    /** Returns whether {@link #evaluate} would return null, without reading any row. */
    boolean shouldWait(PendingRead read, long nowNanos) {
        return selectVerdict(read, checkToken(read), nowNanos) == Verdict.WAIT;
    }

    /** Runs {@code task} with the first rows of those {@code reads} that need not wait. */
    void runWithRows(List<PendingRead> reads, long nowNanos, Runnable task) {
        List<String> claimKeys = new ArrayList<>();
        List<String> payoutKeys = new ArrayList<>();
        List<String> accountIds = new ArrayList<>();
        for (PendingRead read : reads) {
            if (!shouldWait(read, nowNanos)) {
                switch (read.query.getKind()) {
                    case CLAIM -> claimKeys.add(read.query.getIdempotencyKey());
                    case PAYOUT -> payoutKeys.add(read.query.getIdempotencyKey());
                    case ACCOUNT -> accountIds.add(read.query.getAccountId());
                    case ACCOUNT_PAYOUTS, TOKEN_ONLY, UNRECOGNIZED -> {}
                }
            }
        }
        state.runWithRows(claimKeys, payoutKeys, accountIds, task);
    }

    /** Starts what a waiting {@code read} waits for. */
    void requestProgress(PendingRead read) {
        boolean reached = checkToken(read) instanceof TokenCheck.Reached;
        boolean unchanged = isUnchanged(read);
        if (!reached && unchanged && !isTokenCovered(read.query)) {
            prover.requestProbe(read.arrivalNanos);
        } else if (!read.isFreshEnough(prover.getProvenTime())) {
            prover.requestProbe(read.getRequiredNanos());
        }
        if (!host.isPrimary() && (!reached || (!unchanged && prover.isAwaitingLog()))) {
            host.expediteReplication();
        }
    }

    private TokenCheck checkToken(PendingRead read) {
        TokenCheck combined = new TokenCheck.Reached();
        for (int index = 0; index < read.query.getTokenCount(); index++) {
            LogPoint entry = read.query.getToken(index);
            TokenCheck check = state.checkToken(entry);
            switch (check) {
                case TokenCheck.Lost _, TokenCheck.Invalid _ -> {
                    // The entry and this node are on two branches. Only a freshness proof shows which of them is
                    // abandoned.
                    if (entry.getEpochId() == Epoch.NO_ID
                            || prover.getProvenTime().covers(read.arrivalNanos)) {
                        return check;
                    }
                    prover.requestProbe(read.arrivalNanos);
                    combined = new TokenCheck.NotReached();
                }
                case TokenCheck.NotReached _ -> combined = check;
                case TokenCheck.Reached _ -> {}
            }
        }
        return combined;
    }

    private Verdict selectVerdict(PendingRead read, TokenCheck tokenCheck, long nowNanos) {
        boolean reached = tokenCheck instanceof TokenCheck.Reached;
        if (!(reached || tokenCheck instanceof TokenCheck.NotReached)) {
            return Verdict.REFUSE;
        }
        if (!isAvailable(read.query)) {
            return isReconciling() && read.getAgeMs(nowNanos) < PRIMARY_WAIT_MS ? Verdict.WAIT : Verdict.REFUSE;
        }
        if (reached && read.isFreshEnough(prover.getProvenTime())) {
            return Verdict.SERVE;
        }
        boolean unchanged = isUnchanged(read);
        if (unchanged
                && (reached || isTokenCovered(read.query))
                && (read.isFreshEnough(changes.getCoveredTime()) || read.isFreshEnough(prover.getProvenTime()))) {
            return Verdict.SERVE_UNCHANGED;
        }
        boolean followsRow = unchanged && changes.isLive(nowNanos) && prover.canFollowChanges();
        long maxWaitMs = host.isPrimary() ? PRIMARY_WAIT_MS : FOLLOWER_WAIT_MS;
        if (followsRow && !changes.getCoveredTime().covers(read.arrivalNanos)) {
            maxWaitMs = PROBE_WAIT_MS;
        }
        boolean mayImprove = !prover.isLagging() || followsRow;
        return mayImprove && read.getAgeMs(nowNanos) < maxWaitMs ? Verdict.WAIT : Verdict.REFUSE;
    }

    /** A new primary gets the held reads one commit before its ledger's result is applied. */
    private boolean isReconciling() {
        return host.isPrimary()
                && state.findBlocker(ShardOperation.READ_ROWS).equals(Optional.of(Blocker.RECONCILIATION_PENDING));
    }

    private boolean isTokenCovered(ReadQuery query) {
        for (LogPoint point : query.getTokenList()) {
            if (!changes.covers(point) && !(state.checkToken(point) instanceof TokenCheck.Reached)) {
                return false;
            }
        }
        return true;
    }

    private boolean isAvailable(ReadQuery query) {
        return host.isHistoryVerified()
                && switch (query.getKind()) {
                    case TOKEN_ONLY -> true;
                    case CLAIM -> state.permits(ShardOperation.TRUST_ROWS) || state.permits(ShardOperation.READ_ROWS);
                    case PAYOUT, ACCOUNT, ACCOUNT_PAYOUTS -> state.permits(ShardOperation.READ_ROWS);
                    case UNRECOGNIZED -> false;
                };
    }

    private ReadResult.Builder createRefusal(ReadQuery query, TokenCheck tokenCheck) {
        ReadResult.Builder result = ReadResult.newBuilder();
        return switch (tokenCheck) {
            case TokenCheck.Lost lost ->
                result.setStatus(ReadResult.Status.TOKEN_LOST).setLedgerEpoch(lost.ledgerEpoch());
            case TokenCheck.Invalid _ -> result.setStatus(ReadResult.Status.TOKEN_INVALID);
            case TokenCheck.NotReached _ ->
                result.setStatus(
                        isAvailable(query) ? ReadResult.Status.TOKEN_NOT_REACHED : ReadResult.Status.UNAVAILABLE);
            case TokenCheck.Reached _ ->
                result.setStatus(isAvailable(query) ? ReadResult.Status.TOO_STALE : ReadResult.Status.UNAVAILABLE);
        };
    }

    private ReadResult.@Nullable Builder serveRead(
            PendingRead read, long currentPosition, ProvenTime provenTime, long nowNanos) {
        ReadQuery query = read.query;
        ReadResult.Builder result = ReadResult.newBuilder();
        boolean isFound = findRows(query, result);
        Optional<Blocker> blocker = state.findBlocker(ShardOperation.TRUST_ROWS)
                .or(() -> isFound ? Optional.empty() : state.findBlocker(ShardOperation.PROVE_ABSENCE));
        if (blocker.isPresent() && !(isFound && isServedDuringRecovery(query, result))) {
            return ReadResult.newBuilder()
                    .setStatus(ReadResult.Status.UNAVAILABLE)
                    .setBlocker(blocker.get());
        }
        if (isFound) {
            provenTime.getStaleness(nowNanos, TimeUnit.MICROSECONDS).ifPresent(result::setStalenessUs);
            return result.setStatus(ReadResult.Status.FOUND)
                    .setOriginFingerprint(state.getOriginFingerprint())
                    .setCurrentEpoch(state.getApplied().getEpoch())
                    .setCurrentEpochId(state.getApplied().getEpochId())
                    .setCurrentPosition(currentPosition);
        }

        if (query.hasAbsenceMaxStalenessUs() && read.limitStaleness(query.getAbsenceMaxStalenessUs())) {
            return evaluate(read, nowNanos);
        }
        return result.setStatus(ReadResult.Status.NOT_FOUND)
                .setMayBeLost(query.getKind() == ReadQuery.Kind.CLAIM && state.hasLostRecords());
    }

    /**
     * Until a restore or a forced failover has read the bank's log, a surviving row may omit payments. Only the payouts that an
     * operator reviews meanwhile are shown.
     */
    private static boolean isServedDuringRecovery(ReadQuery query, ReadResult.Builder found) {
        return switch (query.getKind()) {
            case ACCOUNT, ACCOUNT_PAYOUTS -> false;
            case PAYOUT -> {
                StoredPayout payout = Protos.parse(StoredPayout.parser(), found.getPayouts(0));
                yield payout.getState() == PayoutState.UNCERTAIN
                        || payout.getConflictOpen()
                        || PayoutRules.isKnownOnlyFromReceipt(payout);
            }
            case CLAIM, TOKEN_ONLY, UNRECOGNIZED -> true;
        };
    }

    /** Adds the rows that {@code query} asks for to {@code result}, and returns whether they exist. */
    private boolean findRows(ReadQuery query, ReadResult.Builder result) {
        switch (query.getKind()) {
            case CLAIM -> {
                String accountId = state.findClaim(query.getIdempotencyKey());
                if (accountId != null) {
                    result.setClaimAccountId(accountId);
                }
                return accountId != null;
            }
            case ACCOUNT -> {
                StoredAccount account = state.findAccount(query.getAccountId());
                if (account != null) {
                    result.setAccount(account).setVersionEpochId(state.getEpochId(account.getVersionEpoch()));
                }
                return account != null;
            }
            case PAYOUT -> {
                return findPayouts(query.getAccountId(), query.getIdempotencyKey(), 1, result);
            }
            case ACCOUNT_PAYOUTS -> {
                String firstKey = query.getIdempotencyKey();
                if (firstKey.isEmpty()) {
                    StoredAccount account = state.findAccount(query.getAccountId());
                    if (account == null) {
                        return false;
                    }
                    firstKey = account.getNewestKey();
                }
                int limit = Math.clamp(query.getLimit(), 1, MAX_PAGE_SIZE);
                return findPayouts(query.getAccountId(), firstKey, limit, result);
            }
            case TOKEN_ONLY, UNRECOGNIZED -> {}
        }
        return true;
    }

    private boolean findPayouts(String accountId, String firstKey, int limit, ReadResult.Builder result) {
        String key = firstKey;
        long versionEpoch = 0;
        while (!key.isEmpty()) {
            ShownPayout payout = state.findShownPayout(key);
            if (payout == null
                    || !(accountId.isEmpty()
                            || payout.fields().getEvidence().getAccountId().equals(accountId))) {
                break;
            }
            result.addPayouts(payout.bytes());
            if (payout.dependsOnOtherRows()) {
                result.setShownAt(state.getApplied());
            }
            versionEpoch = Math.max(versionEpoch, payout.fields().getVersionEpoch());
            key = result.getPayoutsCount() < limit ? payout.fields().getPreviousKey() : "";
        }
        if (result.getPayoutsCount() == 0) {
            return false;
        }
        result.setVersionEpochId(state.getEpochId(versionEpoch));
        return true;
    }
}
