package dev.payoutdb.server.node.payfiles;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.MaskedNumbers;
import dev.payoutdb.core.payout.PayRunKeys;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.payout.RequestHash;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.ClaimFence;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.PayRunClosure;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.core.proto.WageQuery;
import dev.payoutdb.core.proto.WageQuery.Lookup;
import dev.payoutdb.core.proto.WageQuery.Lookup.Subject;
import dev.payoutdb.core.proto.WageReply;
import dev.payoutdb.core.proto.WageReply.Wage;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.Rollbacks;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.DetachedReplacements;
import dev.payoutdb.server.node.state.ReadAhead;
import dev.payoutdb.server.node.state.ReplacementRules;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.store.CreationTimeIndex.PositionRange;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.node.writes.PayoutAppender;
import dev.payoutdb.server.node.writes.WriteHandler;
import dev.payoutdb.server.protocol.Scope;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers the home shards' questions about this shard's payouts. */
public final class WageServer {
    private static final int SCAN_PAGE_SIZE = 1_000;

    /** Bounds the payouts of one chain in a reply. The newest are kept. */
    private static final int MAX_CHAIN_LENGTH = 16;

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final WriteHandler writes;
    private final ShardState state;

    public WageServer(ShardContext context, Scope scope, CommitLog commitLog, WriteHandler writes) {
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        this.writes = writes;
        state = context.getState();
    }

    /** Fences the lost admissions first, so that no payout that relies on one can commit behind a scan. */
    public void receiveQuery(String peer, Envelope envelope) {
        WageQuery query = envelope.getWageQuery();
        if (!hasEveryPayout(state) || commitLog.isOverloaded()) {
            return;
        }
        writes.fenceClaims(ClaimFence.newBuilder()
                .setClaimShard(query.getHomeShard())
                .setMinimumEpoch(query.getMinimumEpoch())
                .build());
        Runnable answer = () -> {
            List<IndexEntry> entries = query.hasScanPayouts() ? listEntries(query.getScanPayouts()) : List.of();
            List<String> keys = Stream.concat(
                            streamOwnKeys(query, entries),
                            query.getLookupsList().stream().map(Lookup::getIdempotencyKey))
                    .toList();
            ReadAhead.runWithPayouts(context.environment().loop(), state, keys, scope.guard(() -> {
                if (hasEveryPayout(state)) {
                    context.send(peer, Protos.createReply(envelope).setWageReply(answerQuery(query, entries)));
                }
            }));
        };
        if (query.getLookupsCount() > 0) {
            // A deposed primary's answer is only old. That can keep a finding, and a replacement is checked again when
            // it is written.
            answer.run();
        } else {
            commitLog.confirmEpoch(() -> commitLog.awaitAllApplied(answer));
        }
    }

    /** Returns false while a payout that the state lacks may have been paid. */
    static boolean hasEveryPayout(ShardState state) {
        return state.permits(ShardOperation.READ_ROWS) && state.permits(ShardOperation.WRITE_NEW_KEY);
    }

    private WageReply.Builder answerQuery(WageQuery query, List<IndexEntry> entries) {
        WageReply.Builder reply = WageReply.newBuilder();
        if (query.getLookupsCount() == 0) {
            Rollbacks.findAgeMs(context).ifPresent(reply::setRollbackAgeMs);
        }
        query.getLookupsList().forEach(lookup -> reply.addResults(lookUp(lookup)));
        for (String payRunId : query.getCountPayRunIdsList()) {
            StoredPayRun run = state.getPayRuns().findPayRun(payRunId);
            reply.addPayoutCounts(run == null ? 0 : run.getPayoutCount())
                    .addReplacementCounts(run == null ? 0 : run.getReplacementCount());
        }
        if (query.hasScanRuns()) {
            addRuns(query.getScanRuns(), query.getHomeShard(), reply);
        }
        streamOwnKeys(query, entries)
                .map(state::getPayoutView)
                .filter(payout -> isSelected(payout, query.getScanPayouts()))
                .filter(payout -> !query.getScanPayouts().getForPaymentClaims()
                        || context.getTopology()
                                        .getShardMap()
                                        .getPaymentShard(payout.getEvidence().getAccountId())
                                == query.getHomeShard())
                .forEach(payout -> reply.addWages(createWage(payout)));
        return entries.isEmpty()
                ? reply
                : reply.setNextPosition(entries.getLast().position());
    }

    private Stream<String> streamOwnKeys(WageQuery query, List<IndexEntry> entries) {
        return entries.stream()
                .map(IndexEntry::idempotencyKey)
                .filter(key -> query.getScanPayouts().getForPaymentClaims()
                        ? !Employers.matchesFilter(key, Employers.DEFAULT)
                        : hasHome(key, query.getHomeShard()));
    }

    private boolean hasHome(String storedId, int homeShard) {
        return context.getTopology().getShardMap().getHomeShard(Employers.parseEmployer(storedId)) == homeShard;
    }

    private WageReply.Result.Builder lookUp(Lookup lookup) {
        WageReply.Result.Builder result = WageReply.Result.newBuilder();
        if (lookup.getSubject() == Subject.MANIFEST_KEY) {
            return result.setFound(state.getManifests().containsKey(lookup.getPayRunId(), lookup.getIdempotencyKey()));
        }
        if (lookup.getSubject() == Subject.FOREIGN_KEY_CLAIM) {
            String accountId = state.findClaim(lookup.getIdempotencyKey());
            return result.setFound(accountId != null && !accountId.equals(lookup.getAccountId()));
        }
        StoredPayoutOrBuilder payout = state.findPayoutView(lookup.getIdempotencyKey());
        if (lookup.getSubject() == Subject.PAYOUT_OUTSIDE_RUN) {
            return result.setFound(payout != null
                    && !state.isPayRunUnknown(payout)
                    && !payout.getEvidence().getPayRunId().equals(lookup.getPayRunId()));
        }
        if (lookup.getSubject() == Subject.CHAIN) {
            findUnlinkedPayout(lookup.getAccountId(), payout).ifPresent(result::setUnlinkedPayout);
            Optional.ofNullable(state.findPayoutView(lookup.getReplacementKey()))
                    .map(StoredPayoutOrBuilder::getEvidence)
                    .filter(stored -> stored.getAccountId().equals(lookup.getAccountId()))
                    .ifPresent(stored -> result.setStoredReplaces(stored.getReplaces()));
        }
        StoredPayRun run = lookup.getSubject() == Subject.CHAIN && payout == null
                ? state.getPayRuns().findPayRun(lookup.getPayRunId())
                : null;
        if (payout == null || !payout.getEvidence().getAccountId().equals(lookup.getAccountId())) {
            // A key of another account can never pay this one.
            return result.setIsRunCancelled(payout != null || (run != null && run.hasCancelledBy()));
        }
        result.setFound(true);
        if (lookup.hasRow()) {
            findRowConflict(lookup, payout).ifPresent(result::setRowConflict);
        }
        if (lookup.getSubject() == Subject.CHAIN) {
            StoredPayoutOrBuilder last = ReplacementRules.getLastOfChain(state, payout);
            if (lookup.hasReplacementPayRunId()) {
                checkReplacement(lookup, result);
            } else {
                ReplacementRules.findRefusal(state, last, lookup.getReplacementKey())
                        .ifPresent(result::setRefusal);
            }
            StoredPayoutOrBuilder member = last;
            while (member != null && result.getChainCount() < MAX_CHAIN_LENGTH) {
                result.addChain(0, createWage(member));
                member = state.findReplacedPayout(member.getEvidence());
            }
        }
        return result;
    }

    /** Applies the check that the row's write will get. */
    private void checkReplacement(Lookup lookup, WageReply.Result.Builder result) {
        PayoutSubmission replacement = new PayoutSubmission(
                PayoutRequest.newBuilder()
                        .setIdempotencyKey(lookup.getReplacementKey())
                        .setAccountId(lookup.getAccountId())
                        .setReplaces(lookup.getIdempotencyKey())
                        .build(),
                lookup.getReplacementPayRunId(),
                "");
        PayoutAppender appender = writes.getAppender();
        appender.findReplacementRefusal(replacement).ifPresent(result::setRefusal);
        if (appender.hasHeldOriginal(replacement.request())) {
            appender.findAmendmentRefusal(replacement).ifPresent(result::setAmendmentRefusal);
        }
    }

    /** Returns why {@code payout}, which has the key of the lookup's row, keeps that row from being paid. Of an echo, only the amount is certain. */
    private Optional<String> findRowConflict(Lookup lookup, StoredPayoutOrBuilder payout) {
        WageClaim row = lookup.getRow();
        PayoutEvidence evidence = payout.getEvidence();
        WageClaim stored = WageClaims.create(Protos.parse(PayoutRequest.parser(), payout.getBody()), "");
        boolean hasOriginalBody = evidence.getForcedLedgerEpoch() == 0
                && RequestHash.compute(payout.getBody()).equals(evidence.getRequestHash());
        if (row.getAmountMinor() != evidence.getAmountMinor()
                || !row.getCurrency().equalsIgnoreCase(evidence.getCurrency())
                || (hasOriginalBody
                        && !(WageClaims.hasEqualDestination(row, stored)
                                && row.getSchedule().equals(stored.getSchedule())))) {
            return Optional.of("belongs to a payout with another amount, date or destination");
        }
        boolean isStoppedInOtherRun = PayoutLifecycle.from(payout).isStoppedByPayRun()
                && payout.getReplacedBy().isEmpty()
                && !evidence.getPayRunId().equals(lookup.getPayRunId());
        return isStoppedInOtherRun
                ? Optional.of("belongs to a payout that the cancellation of the pay run %s has stopped"
                        .formatted(evidence.getPayRunId()))
                : Optional.empty();
    }

    private Optional<Wage> findUnlinkedPayout(String accountId, @Nullable StoredPayoutOrBuilder original) {
        return DetachedReplacements.streamUnlinkedPayouts(state, accountId)
                .filter(other -> original == null || !getLastKey(other).equals(getLastKey(original)))
                .findFirst()
                .map(this::createWage);
    }

    private String getLastKey(StoredPayoutOrBuilder payout) {
        return ReplacementRules.getLastOfChain(state, payout).getEvidence().getIdempotencyKey();
    }

    private List<IndexEntry> listEntries(WageQuery.PayoutScan scan) {
        if (!scan.getPayRunId().isEmpty()) {
            return state.getPayRuns().scanPayouts(scan.getPayRunId(), scan.getAfterPosition(), SCAN_PAGE_SIZE);
        }
        return state.getHistoryIndexes()
                .getCreationTimes()
                .narrowRange(
                        new PositionRange(
                                scan.getAfterPosition(), state.getApplied().getPosition()),
                        scan.getSinceMs(),
                        Long.MAX_VALUE)
                .map(range -> state.scanPositions(range.afterPosition(), range.throughPosition(), SCAN_PAGE_SIZE))
                .orElse(List.of());
    }

    private boolean isSelected(StoredPayoutOrBuilder payout, WageQuery.PayoutScan scan) {
        boolean isInNoRun = payout.getEvidence().getPayRunId().isEmpty() && !state.isPayRunUnknown(payout);
        return payout.getCreatedAtMs() >= (isInNoRun ? scan.getWithoutRunSinceMs() : scan.getSinceMs());
    }

    /** An unresolved payout has no body, and one that was rebuilt from a masked echo has no known destination either. */
    private Wage createWage(StoredPayoutOrBuilder payout) {
        PayoutEvidence evidence = payout.getEvidence();
        PayoutRequest.Builder request = Protos.parse(PayoutRequest.parser(), payout.getBody()).toBuilder()
                .setIdempotencyKey(evidence.getIdempotencyKey())
                .setAccountId(evidence.getAccountId())
                .setAmountMinor(evidence.getAmountMinor())
                .setCurrency(evidence.getCurrency())
                .setReplaces(evidence.getReplaces());
        String split = evidence.getSplit().isEmpty()
                ? PayRunKeys.parseSplit(evidence.getIdempotencyKey(), evidence.getPayRunId(), evidence.getAccountId())
                : evidence.getSplit();
        WageClaim.Builder claim = WageClaims.create(request.build(), split).toBuilder()
                .setIsMatched(!evidence.getReplaces().isEmpty())
                // The body may be the bank's echo.
                .clearExactDestinationHash();
        StoredPayoutOrBuilder replaced = state.findReplacedPayout(evidence);
        Wage.Builder wage = Wage.newBuilder()
                .setReplacesWithinRun(replaced != null
                        && !evidence.getPayRunId().isEmpty()
                        && ReplacementRules.getPossiblePayRunId(state, replaced).equals(evidence.getPayRunId()));
        if (evidence.hasHold() && payout.getReceiptId().isEmpty() && state.isUnreleased(payout)) {
            wage.setHold(evidence.getHold()).setSubmittedBy(evidence.getSubmittedBy());
        }
        return wage.setClaim(
                        request.hasDestination() && !MaskedNumbers.isMasked(request.getDestination())
                                ? claim
                                : claim.clearDestinationHash())
                .setPayRunId(evidence.getPayRunId())
                .setCreatedAtMs(payout.getCreatedAtMs())
                .build();
    }

    /** Lists the runs of which a scan of the recent payouts does not tell everything. */
    private void addRuns(WageQuery.RunScan scan, int homeShard, WageReply.Builder reply) {
        List<String> payRunIds =
                state.getPayRuns().scanPayRunIds("", scan.getAfterPayRunId(), WageClaims.PAGE_ROW_COUNT);
        for (String payRunId : payRunIds) {
            if (!hasHome(payRunId, homeShard)) {
                continue;
            }
            StoredPayRun stored = requireNonNull(state.getPayRuns().findPayRun(payRunId));
            WageReply.Run.Builder run = WageReply.Run.newBuilder()
                    .setPayRunId(payRunId)
                    .setHasUnlistedKeys(state.getPayRuns().scanPayouts(payRunId, 0, 1).stream()
                            .anyMatch(first ->
                                    state.getPayoutView(first.idempotencyKey()).getCreatedAtMs() < scan.getSinceMs()))
                    .addAllClosures(Lists.transform(stored.getClosuresList(), PayRunClosure::getCorrectedBy));
            if (stored.hasCancelledBy()) {
                reply.addRuns(run.setCancelledBy(stored.getCancelledBy()));
            } else if (run.getHasUnlistedKeys()) {
                reply.addRuns(run);
            }
        }
        if (!payRunIds.isEmpty()) {
            reply.setNextPayRunId(payRunIds.getLast());
        }
    }
}
