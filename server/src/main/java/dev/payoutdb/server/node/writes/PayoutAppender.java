package dev.payoutdb.server.node.writes;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.lifecycle.LifecycleCodec;
import dev.payoutdb.core.lifecycle.PayoutEvent;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.payout.OriginTag;
import dev.payoutdb.core.payout.PaymentHash;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.payout.RequestHash;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.KeyClaim;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayRunAdoption;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutHold;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.RecoveredBody;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.commit.UnappliedOrders;
import dev.payoutdb.server.node.commit.UnappliedPayout;
import dev.payoutdb.server.node.state.ReplacementRules;
import dev.payoutdb.server.node.state.RowListener;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Appends claims and payouts. It remembers those that are not applied yet, so that no key ever gets a second one. */
public final class PayoutAppender implements RowListener {

    /** The account that owns a key, once {@code position} is applied. {@code position} is 0 if it already is. */
    public record Claim(String accountId, long position) {}

    private final ShardState state;
    private final CommitLog commitLog;
    private final Map<String, Claim> unappliedClaims = new HashMap<>();
    private final Map<String, UnappliedPayout> unappliedPayouts = new HashMap<>();
    private final Set<String> unappliedReplacedKeys = new HashSet<>();

    public PayoutAppender(ShardState state, CommitLog commitLog) {
        this.state = state;
        this.commitLog = commitLog;
    }

    /** Appends {@code claim} unless its key is taken, and returns the claim that won. */
    public Claim claimKey(KeyClaim claim) {
        Claim existing = unappliedClaims.get(claim.getIdempotencyKey());
        if (existing != null) {
            return existing;
        }
        String owner = state.findClaim(claim.getIdempotencyKey());
        if (owner != null) {
            return new Claim(owner, 0);
        }
        Claim appended = new Claim(
                claim.getAccountId(), commitLog.append(LogRecord.newBuilder().setClaim(claim)));
        unappliedClaims.put(claim.getIdempotencyKey(), appended);
        return appended;
    }

    /** Returns the position of the key's payout if it is appended and not yet applied, and otherwise 0. */
    public long getUnappliedPosition(String idempotencyKey) {
        UnappliedPayout payout = unappliedPayouts.get(idempotencyKey);
        return payout == null ? 0 : payout.position();
    }

    /** Returns the payouts that are appended and not yet applied, in log order. */
    public List<UnappliedPayout> listUnappliedPayouts() {
        return unappliedPayouts.values().stream()
                .sorted(Comparator.comparingLong(UnappliedPayout::position))
                .toList();
    }

    /** Returns why {@code submission} may not replace the payout that it names. */
    public Optional<String> findReplacementRefusal(PayoutSubmission submission) {
        PayoutRequest request = submission.request();
        if (request.getReplaces().isEmpty()) {
            return Optional.empty();
        }
        StoredPayoutOrBuilder original = findOriginal(request);
        if (original == null) {
            return Optional.of("This account has no payout with that key.");
        }
        return findRefusal(submission, original);
    }

    /** Returns whether {@code replacement} names a payout that is held, and certainly unsent. */
    public boolean hasHeldOriginal(PayoutRequest replacement) {
        StoredPayoutOrBuilder original = findOriginal(replacement);
        return original != null && state.isHeld(original) && state.isCancellable(original);
    }

    /** As {@link #findReplacementRefusal}, once the held payout that {@code amendment} names is cancelled. */
    public Optional<String> findAmendmentRefusal(PayoutSubmission amendment) {
        StoredPayout.Builder original = state.getPayout(amendment.request().getReplaces()).toBuilder();
        PayoutLifecycle held = PayoutLifecycle.from(original);
        LifecycleCodec.encode(held, held.apply(new PayoutEvent.Cancelled(ReplacementRules.AMENDMENT)), original);
        return findRefusal(amendment, original);
    }

    private Optional<String> findRefusal(PayoutSubmission submission, StoredPayoutOrBuilder original) {
        PayoutRequest request = submission.request();
        return unappliedReplacedKeys.contains(request.getReplaces())
                ? Optional.of("The payout already has a replacement.")
                : ReplacementRules.findRefusal(state, original, request.getIdempotencyKey())
                        .or(() -> ReplacementRules.findPayRunRefusal(
                                state, request.getIdempotencyKey(), submission.payRunId()))
                        .or(() -> ReplacementRules.findHoldRefusal(state, original)
                                .filter(_ -> submission.payRunId().isEmpty()))
                        .or(() -> findAmbiguousPayRun(submission, original));
    }

    /** Returns whether an order that precedes {@code submission} in the log may forbid it as a replacement, once that is applied. */
    boolean awaitsOrder(PayoutSubmission submission) {
        String originalKey = submission.request().getReplaces();
        UnappliedOrders orders = commitLog.getUnappliedOrders();
        for (StoredPayoutOrBuilder member = originalKey.isEmpty() ? null : state.findPayoutView(originalKey);
                member != null;
                member = state.findReplacedPayout(member.getEvidence())) {
            if (orders.hasWriteOff(member.getEvidence().getIdempotencyKey())
                    || orders.hasCancellation(member.getEvidence().getPayRunId())
                    || orders.hasCancellation(submission.payRunId())) {
                return true;
            }
        }
        return false;
    }

    /** Returns the payout that {@code replacement} names, if it is of the same account. */
    private @Nullable StoredPayoutOrBuilder findOriginal(PayoutRequest replacement) {
        StoredPayoutOrBuilder original = state.findPayoutView(replacement.getReplaces());
        return original != null && original.getEvidence().getAccountId().equals(replacement.getAccountId())
                ? original
                : null;
    }

    /** A replacement that preceded the cancellation of its original's pay run was stopped, and one that followed it is paid. */
    private Optional<String> findAmbiguousPayRun(PayoutSubmission submission, StoredPayoutOrBuilder original) {
        if (state.getLedgers().isWithheld(submission.request().getIdempotencyKey())
                || !submission.payRunId().isEmpty()) {
            return Optional.empty();
        }
        // A payout joins a run only once. In a wrong run, or in none, it would miss the cancellation of its own.
        boolean joinsPayRun = !selectPayRun(submission).isEmpty();
        StoredPayoutOrBuilder unclaimed = joinsPayRun && PayoutRules.isKnownOnlyFromReceipt(original)
                ? original
                : findUnclaimedReplacement(original);
        if (unclaimed != null) {
            return Optional.of(
                    "The payout %s was rebuilt from the bank's receipt, which names no pay run. Submit the lost request with replaces of its chain again, and then repeat this request. Or pay it under a new key, with this key in replaces and a pay_run_id (--pay-run)."
                            .formatted(unclaimed.getEvidence().getIdempotencyKey()));
        }
        String originalPayRunId = ReplacementRules.getPossiblePayRunId(state, original);
        if (joinsPayRun || originalPayRunId.isEmpty() || !state.getLedgers().mayRepeatLostActions()) {
            return Optional.empty();
        }
        return Optional.of(
                "The pay run %s is cancelled, and the shard has lost the records of whether that stopped this replacement. Until the outbox is resumed, it needs a pay_run_id (--pay-run): that ID if it preceded the cancellation, or another one to pay it."
                        .formatted(originalPayRunId));
    }

    /** Returns the rebuilt replacement whose replay must tell the pay run of {@code payout}, which may be that replacement. */
    private @Nullable StoredPayoutOrBuilder findUnclaimedReplacement(StoredPayoutOrBuilder payout) {
        StoredPayoutOrBuilder member = payout;
        while (member != null && inheritsPayRun(member)) {
            member = state.findReplacedPayout(member.getEvidence());
        }
        return member != null
                        && PayoutRules.isKnownOnlyFromReceipt(member)
                        && !member.getEvidence().getReplaces().isEmpty()
                ? member
                : null;
    }

    /** Gives the replayed {@code payout} and its replacements the pay run that a first submission would, where theirs is unknown. */
    void adoptChain(StoredPayout payout, PayoutSubmission replay) {
        String payRunId = state.isPayRunUnknown(payout)
                ? selectKnownPayRun(replay)
                : payout.getEvidence().getPayRunId();
        if (payRunId.isEmpty()) {
            if (PayoutRules.isKnownOnlyFromReceipt(payout)) {
                commitLog.append(LogRecord.newBuilder()
                        .setPayRunAdoption(PayRunAdoption.newBuilder()
                                .addResubmittedKeys(payout.getEvidence().getIdempotencyKey())));
            }
            return;
        }
        PayRunAdoption.Builder adoption = PayRunAdoption.newBuilder().setPayRunId(payRunId);
        if (state.isPayRunUnknown(payout)) {
            adoption.addIdempotencyKeys(payout.getEvidence().getIdempotencyKey());
        }
        StoredPayRun run = state.getPayRuns().findPayRun(payRunId);
        if (run != null && run.hasCancelledBy()) {
            adoption.addAllIdempotencyKeys(ReplacementRules.listRebuiltReissueKeys(state, payout, payRunId));
        } else {
            String key = payout.getReplacedBy();
            while (!key.isEmpty() && inheritsPayRun(state.getPayoutView(key))) {
                adoption.addIdempotencyKeys(key);
                key = state.getPayoutView(key).getReplacedBy();
            }
        }
        if (adoption.getIdempotencyKeysCount() > 0) {
            commitLog.append(LogRecord.newBuilder().setPayRunAdoption(adoption));
        }
    }

    /** A reissue names no pay run. Any other rebuilt replacement may have named one, which only its own replay can tell. */
    private boolean inheritsPayRun(StoredPayoutOrBuilder replacement) {
        PayoutEvidence evidence = replacement.getEvidence();
        return state.isPayRunUnknown(replacement)
                && (!PayoutRules.isKnownOnlyFromReceipt(replacement)
                        || Reissues.isReissue(evidence.getIdempotencyKey(), evidence.getReplaces()));
    }

    /** A replacement without a pay run joins that of its original, so that the run can become fully paid. */
    private String selectPayRun(PayoutSubmission submission) {
        String replacedKey = submission.request().getReplaces();
        StoredPayoutOrBuilder original = replacedKey.isEmpty() ? null : state.findPayoutView(replacedKey);
        if (original == null || !submission.payRunId().isEmpty()) {
            return submission.payRunId();
        }
        String payRunId = ReplacementRules.getPossiblePayRunId(state, original);
        StoredPayRun run = state.getPayRuns().findPayRun(payRunId);
        return run == null || run.hasCancelledBy() ? "" : payRunId;
    }

    /** As {@link #selectPayRun}, for a payout that can join its run later, and so need not guess that of its original. */
    private String selectKnownPayRun(PayoutSubmission submission) {
        String replacedKey = submission.request().getReplaces();
        StoredPayoutOrBuilder original = replacedKey.isEmpty() ? null : state.findPayoutView(replacedKey);
        return original != null && state.isPayRunUnknown(original) ? submission.payRunId() : selectPayRun(submission);
    }

    private String selectRebuiltPayRun(PayoutSubmission echo) {
        return Reissues.isReissue(
                        echo.request().getIdempotencyKey(), echo.request().getReplaces())
                ? selectKnownPayRun(echo)
                : "";
    }

    /**
     * Appends the payout of {@code receipt}, whose key has none, applied or not, and returns its position.
     *
     * @param forcedLedgerEpoch the forced ledger in whose unknown range the payout was lost
     */
    public long appendRebuiltPayout(PayoutRequest request, Receipt receipt, long forcedLedgerEpoch) {
        String origin = OriginTag.parse(receipt.getOrigin())
                .filter(tag -> tag.isOfCluster(state.getHeader().getClusterId()))
                .map(OriginTag::format)
                .orElse("");
        return appendPayout(
                PayoutSubmission.createUnlabelled(request), receipt.getBody(), 0, forcedLedgerEpoch, origin, null);
    }

    long appendPayout(
            PayoutSubmission submission,
            ByteString body,
            long submissionId,
            long forcedLedgerEpoch,
            String origin,
            @Nullable PayoutHold hold) {
        PayoutRequest request = submission.request();
        PayoutEvidence.Builder evidence = PayoutEvidence.newBuilder();
        if (hold != null) {
            evidence.setHold(hold);
        }
        long position = commitLog.append(
                LogRecord.newBuilder()
                        .setPayout(evidence.setIdempotencyKey(request.getIdempotencyKey())
                                .setAccountId(request.getAccountId())
                                .setAmountMinor(request.getAmountMinor())
                                .setCurrency(request.getCurrency())
                                .setRequestHash(RequestHash.compute(body))
                                .setPaymentHash(PaymentHash.compute(request))
                                .setReplaces(request.getReplaces())
                                .setPayRunId(
                                        forcedLedgerEpoch == 0
                                                ? selectPayRun(submission)
                                                : selectRebuiltPayRun(submission))
                                .setSubmittedBy(submission.submittedBy())
                                .setSplit(submission.split())
                                .setSubmissionId(submissionId)
                                .setOrigin(origin)
                                .setForcedLedgerEpoch(forcedLedgerEpoch)),
                body);
        unappliedPayouts.put(
                request.getIdempotencyKey(),
                new UnappliedPayout(
                        request.getIdempotencyKey(),
                        position,
                        body.size(),
                        !request.getReplaces().isEmpty()));
        if (!request.getReplaces().isEmpty()) {
            unappliedReplacedKeys.add(request.getReplaces());
        }
        return position;
    }

    /** Restores the body of an unresolved payout if {@code bodyHash}, the hash of {@code body}, is the witnessed one. */
    public void restoreBody(
            StoredPayoutOrBuilder payout, ByteString body, ByteString bodyHash, GapStatus status, String source) {
        if (payout.getGapStatus() == GapStatus.UNRESOLVED
                && bodyHash.equals(payout.getEvidence().getRequestHash())) {
            appendBody(payout, body, status, source);
        }
    }

    /** Gives an unresolved payout the provider's echo as its body, which may lack the metadata or spell the name otherwise. */
    public void reconstructBody(StoredPayoutOrBuilder payout, Receipt matchingReceipt, String source) {
        if (payout.getGapStatus() == GapStatus.UNRESOLVED
                && !matchingReceipt.getBody().isEmpty()) {
            appendBody(payout, matchingReceipt.getBody(), GapStatus.RECONSTRUCTED, source);
        }
    }

    private void appendBody(StoredPayoutOrBuilder payout, ByteString body, GapStatus status, String source) {
        commitLog.append(
                LogRecord.newBuilder()
                        .setRecoveredBody(RecoveredBody.newBuilder()
                                .setIdempotencyKey(payout.getEvidence().getIdempotencyKey())
                                .setStatus(status)
                                .setSource(source)),
                body);
    }

    @Override
    public void onClaimAdded(String idempotencyKey, String accountId, long position) {
        unappliedClaims.remove(idempotencyKey);
    }

    @Override
    public void onPayoutChanged(StoredPayoutOrBuilder payout, long position) {
        if (payout.getCommitPosition() == position) {
            unappliedPayouts.remove(payout.getEvidence().getIdempotencyKey());
            unappliedReplacedKeys.remove(payout.getEvidence().getReplaces());
        }
    }
}
