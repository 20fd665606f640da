package dev.payoutdb.simulation.history;

import static dev.payoutdb.simulation.runtime.Violation.verify;
import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.Totals;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.core.session.SessionToken;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.server.router.ReadOptions;
import dev.payoutdb.simulation.external.SimulatedBank;
import dev.payoutdb.simulation.runtime.Scheduler;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks what clients are shown against the committed log. An answer must be a committed version, and must include every
 * change up to its token, and up to the commit position at the start of its budget. As a token must cover all that its
 * session was shown, no session sees state go backwards.
 */
public final class ReadChecker {
    private final ProtocolMonitor monitor;
    private final ShardMap shardMap;
    private final Map<PayoutVersion, StoredPayout> shownPayouts = new HashMap<>();

    private boolean forbidsRolledBackTokens;

    /** What one request demands. */
    public record Demand(ReadOptions options, long arrivalNanos) {}

    private record PayoutVersion(String idempotencyKey, LogPoint version) {}

    public ReadChecker(ProtocolMonitor monitor, ShardMap shardMap) {
        this.monitor = monitor;
        this.shardMap = shardMap;
    }

    public static LogPoint getVersion(StoredPayout payout) {
        return Protos.createPoint(payout.getVersionEpoch(), payout.getVersion());
    }

    /** Checks a payout in any reply, and that {@code replyToken} covers it. */
    public void checkShownPayout(StoredPayout shown, SessionToken replyToken) {
        String key = shown.getEvidence().getIdempotencyKey();
        int shard = shardMap.getAccountShard(shown.getEvidence().getAccountId());
        if (!checkVersion(shard, getVersion(shown), replyToken)) {
            return;
        }
        PayoutModel payout = monitor.getHistory(shard).getModel().findPayout(key);
        verify(
                payout != null
                        && payout.getEvidenceAt(shown.getVersion()).equals(shown.getEvidence())
                        && payout.getCreation().position() == shown.getCommitPosition()
                        && payout.getCreation().getEpoch() == shown.getCommitEpoch(),
                "payout-differs-from-log",
                "Shown %s",
                shown);
        verify(
                shown.getGapStatus() == GapStatus.UNRESOLVED
                        ? shown.getBody().isEmpty()
                        : SimulatedBank.hasOriginalOrEchoedBody(shown),
                "payout-shown-without-body",
                "Shown %s",
                shown);
        requireNonNull(payout).changePositions.add(shown.getVersion());
        StoredPayout visible = keepVisibleFields(shown);
        StoredPayout earlier = shownPayouts.putIfAbsent(new PayoutVersion(key, getVersion(shown)), visible);
        verify(
                earlier == null
                        || earlier.equals(visible)
                        || monitor.getHistory(shard).isRolledBack(getVersion(shown)),
                "version-reused",
                "Shown %s and %s",
                earlier,
                visible);
    }

    /** Checks the answer to a read of {@code idempotencyKey}. {@code shown} is null for "not found". */
    public void checkPayoutRead(String idempotencyKey, @Nullable StoredPayout shown, Demand demand) {
        PayoutModel payout = monitor.findPayout(idempotencyKey);
        if (payout != null) {
            checkIncludesChanges(payout, shown == null ? LogPoint.getDefaultInstance() : getVersion(shown), demand);
        }
    }

    /** Checks the answer to a read of {@code accountId}. {@code shown} is the default instance for "not found". */
    public void checkAccountRead(String accountId, StoredAccount shown, SessionToken replyToken, Demand demand) {
        int shard = shardMap.getAccountShard(accountId);
        LogPoint version = Protos.createPoint(shown.getVersionEpoch(), shown.getVersion());
        if (!checkVersion(shard, version, replyToken)) {
            return;
        }
        long expectedCount = 0;
        BigInteger expectedAmount = BigInteger.ZERO;
        for (PayoutModel payout : monitor.getHistory(shard).getModel().getAccountPayouts(accountId)) {
            checkIncludesChanges(payout, version, demand);
            if (payout.getCreation().position() <= shown.getVersion()) {
                expectedCount++;
                expectedAmount = expectedAmount.add(
                        BigInteger.valueOf(payout.getEvidence().getAmountMinor()));
            }
        }
        List<Total> totals = shown.getTotalsList();
        verify(
                shown.getPayoutCount() == expectedCount
                        && totals.stream().mapToLong(Total::getCount).sum() == expectedCount
                        && totals.stream()
                                .map(Totals::getAmount)
                                .reduce(BigInteger.ZERO, BigInteger::add)
                                .equals(expectedAmount),
                "account-totals",
                "account=%s has count=%s and amount=%s in the log, and was shown as %s",
                accountId,
                expectedCount,
                expectedAmount,
                shown);
    }

    /** Checks the first page of an account's listing: consecutive payouts, from a sufficiently new one. */
    public void checkAccountListing(String accountId, List<StoredPayout> page, Demand demand) {
        ShardHistory history = monitor.getAccountHistory(accountId);
        if (page.stream().anyMatch(shown -> history.isDiscarded(getVersion(shown)))) {
            return;
        }
        long newestPosition = page.isEmpty() ? 0 : page.getFirst().getCommitPosition();
        Iterator<StoredPayout> remaining = page.iterator();
        for (PayoutModel payout :
                history.getModel().getAccountPayouts(accountId).reversed()) {
            if (payout.getCreation().position() > newestPosition) {
                checkIncludesChanges(payout, LogPoint.getDefaultInstance(), demand);
            } else if (remaining.hasNext()) {
                StoredPayout shown = remaining.next();
                verify(
                        shown.getEvidence().equals(payout.getEvidenceAt(shown.getVersion())),
                        "listing-order",
                        "Listed %s",
                        page);
                checkIncludesChanges(payout, getVersion(shown), demand);
            }
        }
    }

    public void checkTokenAdvance(SessionToken requestToken, SessionToken replyToken) {
        for (int shard = 0; shard < shardMap.shardCount(); shard++) {
            verify(
                    getTokenPosition(replyToken, shard) >= getTokenPosition(requestToken, shard),
                    "token-regressed",
                    "The reply to token=%s has token=%s",
                    requestToken,
                    replyToken);
        }
    }

    /** Returns whether a forced failover or a restore has discarded a record that {@code token} names. */
    public boolean isLost(SessionToken token) {
        return IntStream.range(0, shardMap.shardCount())
                .anyMatch(shard -> token.getPoints(shard).stream()
                        .map(point -> point.toBuilder().clearOriginFingerprint().build())
                        .anyMatch(point -> monitor.getHistory(shard).isDiscarded(point)
                                || monitor.getHistory(shard).mayBeRolledBack(point)));
    }

    /** Demands from now on that no answer accepts a rolled-back token. Every node that starts later can learn of the rollback first. */
    public void forbidRolledBackTokens() {
        forbidsRolledBackTokens = true;
    }

    /** Checks that the token of an answered request is not rolled back on the shard of {@code accountId}, or on any if that is null. */
    public void checkTokenAccepted(@Nullable String accountId, Demand demand) {
        SessionToken token = demand.options().token();
        for (int shard = 0; forbidsRolledBackTokens && shard < shardMap.shardCount(); shard++) {
            ShardHistory history = monitor.getHistory(shard);
            verify(
                    (accountId != null && shardMap.getAccountShard(accountId) != shard)
                            || token.getPoints(shard).stream()
                                    .noneMatch(point -> history.isRolledBack(point.toBuilder()
                                            .clearOriginFingerprint()
                                            .build())),
                    "lost-token-accepted",
                    "token=%s got an answer, although shard=%s has lost its record",
                    token,
                    shard);
        }
    }

    /** Returns false if a forced failover has discarded {@code version} while its reply was on the way. */
    private boolean checkVersion(int shard, LogPoint version, SessionToken replyToken) {
        ShardHistory history = monitor.getHistory(shard);
        if (history.isDiscarded(version)) {
            return false;
        }
        verify(
                history.isCommitted(version),
                "uncommitted-record-shown",
                "Shown version=%s of shard=%s",
                version,
                shard);
        verify(
                getTokenPosition(replyToken, shard) >= version.getPosition(),
                "token-behind-reply",
                "token=%s does not cover version=%s of shard=%s",
                replyToken,
                version,
                shard);
        return true;
    }

    private void checkIncludesChanges(PayoutModel payout, LogPoint shownVersion, Demand demand) {
        String key = payout.getEvidence().getIdempotencyKey();
        int shard = shardMap.getAccountShard(payout.getEvidence().getAccountId());
        ShardHistory history = monitor.getHistory(shard);
        SessionToken token = demand.options().token();
        Long missedPosition = payout.changePositions.higher(shownVersion.getPosition());
        if (missedPosition == null || history.isDiscarded(shownVersion) || isLost(token)) {
            return;
        }
        verify(
                missedPosition > getTokenPosition(token, shard),
                "read-behind-token",
                "key=%s was shown at version=%s without the change at position=%s, to token=%s",
                key,
                shownVersion,
                missedPosition,
                token);
        OptionalLong budgetMs = demand.options().maxStalenessMs();
        if (budgetMs.isPresent() || token.getPoints(shard).isEmpty()) {
            long oldestNanos = demand.arrivalNanos() - budgetMs.orElse(0) * Scheduler.NANOS_PER_MS;
            verify(
                    missedPosition > history.findPositionAt(oldestNanos),
                    "read-outside-budget",
                    "key=%s was shown at version=%s without the change at position=%s, for maxStalenessMs=%s from %s ns",
                    key,
                    shownVersion,
                    missedPosition,
                    budgetMs,
                    demand.arrivalNanos());
        }
    }

    private static long getTokenPosition(SessionToken token, int shard) {
        return token.getPoints(shard).stream()
                .mapToLong(LogPoint::getPosition)
                .max()
                .orElse(0);
    }

    private static StoredPayout keepVisibleFields(StoredPayout payout) {
        return payout.toBuilder()
                // These describe the shard at the time of the read, and no version covers them.
                .clearShardActions()
                .clearReissueRefusal()
                .clearPayRunCancelled()
                .clearIsHeld()
                .clearBatchPosition()
                .clearWithheldBody()
                .clearRefusalCount()
                .clearIsolation()
                .clearResubmitted()
                .build();
    }
}
