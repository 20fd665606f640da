package dev.payoutdb.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.payoutdb.client.model.ConfirmedValue;
import dev.payoutdb.client.model.GapLedger;
import dev.payoutdb.client.model.GapStatus;
import dev.payoutdb.client.model.Health;
import dev.payoutdb.client.model.ListedPayRun;
import dev.payoutdb.client.model.OperatorAction;
import dev.payoutdb.client.model.OutboxState;
import dev.payoutdb.client.model.Outcome;
import dev.payoutdb.client.model.PayRunCount;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.client.model.PinState;
import dev.payoutdb.client.model.Problem;
import dev.payoutdb.client.model.Promotion;
import dev.payoutdb.client.model.ReceiptStatus;
import dev.payoutdb.client.model.Resolution;
import dev.payoutdb.client.model.SalvagedPayout;
import dev.payoutdb.client.model.Shard;
import dev.payoutdb.client.model.Site;
import dev.payoutdb.client.model.TimeRange;
import dev.payoutdb.client.model.UnexplainedReceipt;
import dev.payoutdb.client.model.Upgrade;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The operations of the {@code auditor} and {@code operator} roles. It is thread-safe. Its reads come from the primaries, so
 * it carries no session token. Each action records {@code reason} with the credential's name.
 */
public final class OperatorClient {
    public static final int MAX_NEWEST_ACTION_COUNT = 2_000;

    private static final int MAX_PAUSE_ATTEMPT_COUNT = 5;
    private static final int MAX_VERSION_READ_COUNT = 5;

    private final RequestExecutor executor;

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record PromotionRequest(
            long expectedEpoch,
            String reason,
            @Nullable String target,
            @Nullable Boolean force,
            @Nullable String statement,
            @Nullable String witnessGroup,
            @Nullable List<String> lostWitnesses) {}

    OperatorClient(RequestExecutor executor) {
        this.executor = executor;
    }

    /** Returns the answering router's assessment of the cluster, also while shards are unavailable. */
    public Health getHealth() {
        return executor.execute(
                new ApiRequest(ApiRequest.Kind.READ, "/v1/health", null), new SessionTokens(), Health.class);
    }

    /** Returns the cluster versions of all processes and shards. */
    public Upgrade getUpgrade() {
        return executor.execute(
                new ApiRequest(ApiRequest.Kind.READ, "/v1/upgrade", null), new SessionTokens(), Upgrade.class);
    }

    /** Puts {@code clusterVersion} in effect, which every process must support. The earlier release can then no longer start. */
    public Upgrade finalizeUpgrade(int clusterVersion, String reason) {
        return postBody(
                "/v1/upgrade/finalize", Map.of("cluster_version", clusterVersion, "reason", reason), Upgrade.class);
    }

    /** Returns the shards as the router last heard of them, also while they are unavailable. */
    public List<Shard> listShards() {
        return createListing("/v1/shards", null, Shard.class).stream().toList();
    }

    /** Lists payouts by shard, and in log order. A null filter matches all. */
    public Listing<Payout> listPayouts(@Nullable Integer shard, @Nullable PayoutState state) {
        return listPayouts(shard, state, TimeRange.ALL);
    }

    /** Lists the payouts that were created in {@code range}, at a cost that follows the range. */
    public Listing<Payout> listPayouts(@Nullable Integer shard, @Nullable PayoutState state, TimeRange range) {
        String target = ApiRequest.addCreationRange("/v1/payouts", range);
        return createListing(ApiRequest.addParameter(target, "state", state), shard, Payout.class);
    }

    /**
     * Lists the payouts of {@code shard} that were committed after {@code afterPosition}, up to and including {@code
     * throughPosition}. Several ranges can be listed in parallel.
     */
    public Listing<Payout> listPayoutRange(int shard, long afterPosition, long throughPosition) {
        return openPayoutScan().listRange(shard, afterPosition, throughPosition);
    }

    /** Returns a scan for several ranges, which detects that positions have changed between them. */
    public PayoutScan openPayoutScan() {
        return new PayoutScan(executor);
    }

    /** Lists the payouts that workers still wait for. A null {@code state} matches all. */
    public Listing<Payout> listOwedPayouts(@Nullable PayoutState state) {
        return createListing(ApiRequest.addParameter("/v1/payouts?owed=true", "state", state), null, Payout.class);
    }

    /** Lists the payouts with a receipt that conflicts with their content or their resolution, until an operator settles it. */
    public Listing<Payout> listConflicts() {
        return createListing("/v1/payouts?conflict=true", null, Payout.class);
    }

    /** Lists the submitted payouts whose result is overdue. A null {@code shard} matches all. */
    public Listing<Payout> listOverduePayouts(@Nullable Integer shard) {
        return createListing("/v1/payouts?overdue=true", shard, Payout.class);
    }

    /** Lists the pending payouts of the requests that the bank has rejected, each with its {@link Payout#rejection}. */
    public Listing<Payout> listRejectedPayouts() {
        return createListing("/v1/payouts?rejected=true", null, Payout.class);
    }

    public Export exportConflicts() {
        return createExport("/v1/payout-export?conflict=true", null, null);
    }

    /** Selects a pay run's payouts for an export. A null {@code state} matches all. */
    public Export exportPayRun(String payRunId, @Nullable PayoutState state, boolean onlyOwed) {
        return createExport(
                ApiRequest.addParameter("/v1/payout-export?owed=" + onlyOwed, "pay_run_id", payRunId), null, state);
    }

    /** Lists the pay runs that have payouts in an incident's ledgers, by ID. */
    public Listing<PayRunCount> listIncidentPayRuns(String incidentId) {
        return createListing("/v1/incidents/" + ApiRequest.encode(incidentId) + "/pay-runs", null, PayRunCount.class);
    }

    /**
     * Records that a payout's conflict was reviewed, which ends its alarm.
     *
     * @param receiptsReversed whether the bank confirms that the conflicting receipts moved no money, so that the payout may be
     *     cancelled and replaced. A false statement can cause a double payment.
     */
    public Payout settleConflict(
            String idempotencyKey,
            long expectedVersion,
            String bankConfirmation,
            boolean receiptsReversed,
            String reason) {
        return postBody(
                "/v1/payouts/" + ApiRequest.encode(idempotencyKey) + "/settle-conflict",
                Map.of(
                        "expected_version",
                        expectedVersion,
                        "bank_confirmation",
                        bankConfirmation,
                        "receipts_reversed",
                        receiptsReversed,
                        "reason",
                        reason),
                Payout.class);
    }

    /** Records that failed payouts need no replacement, such as after a payment by cheque. Returns their results in order. */
    public List<Result> writeOffPayouts(List<String> idempotencyKeys, String reason) {
        return executor.executeBulk(
                idempotencyKeys,
                batch -> new ApiRequest(
                        ApiRequest.Kind.IDEMPOTENT_WRITE,
                        "/v1/payout-write-offs",
                        Map.of("idempotency_keys", batch, "reason", reason)),
                new SessionTokens());
    }

    /** Selects payouts for an export. A null filter matches all. */
    public Export exportPayouts(@Nullable Integer shard, @Nullable PayoutState state) {
        return createExport(ApiRequest.addParameter("/v1/payout-export", "shard", shard), null, state);
    }

    /** Selects the payouts of {@link #listOverduePayouts} for an export. */
    public Export exportOverduePayouts(@Nullable Integer shard) {
        return createExport(ApiRequest.addParameter("/v1/payout-export?overdue=true", "shard", shard), null, null);
    }

    /** Selects a ledger's payouts for an export. A null filter matches all. */
    public Export exportLedger(String ledgerId, @Nullable GapStatus status, @Nullable PayoutState state) {
        return createExport(getLedgerPath(ledgerId) + "/export", status, state);
    }

    /** Selects the payouts of an incident's ledgers for an export, which needs every shard. A null filter matches all. */
    public Export exportIncident(String incidentId, @Nullable GapStatus status, @Nullable PayoutState state) {
        return createExport("/v1/incidents/" + ApiRequest.encode(incidentId) + "/export", status, state);
    }

    /** Returns the ledgers of {@code shard}, or of all shards if it is null. It fails if one of them is unavailable. */
    public List<GapLedger> listLedgers(@Nullable Integer shard) {
        return openLedgerListing(shard).stream().toList();
    }

    /** As {@link #listLedgers}, page by page. */
    public Listing<GapLedger> openLedgerListing(@Nullable Integer shard) {
        return createListing("/v1/gap-ledgers", shard, GapLedger.class);
    }

    public GapLedger getLedger(String ledgerId) {
        return executor.execute(
                new ApiRequest(ApiRequest.Kind.READ, getLedgerPath(ledgerId), null),
                new SessionTokens(),
                GapLedger.class);
    }

    /** Lists a ledger's payouts in log order. A null filter matches all. */
    public Listing<Payout> listLedgerEntries(String ledgerId, @Nullable GapStatus status, @Nullable PayoutState state) {
        String target = ApiRequest.addParameter(getLedgerPath(ledgerId) + "/entries", "status", status);
        return createListing(ApiRequest.addParameter(target, "state", state), null, Payout.class);
    }

    public GapLedger signOffLedger(String ledgerId, String reason) {
        return postAction(getLedgerPath(ledgerId) + "/sign-off", reason, GapLedger.class);
    }

    /**
     * Accepts the ledger's first contradictions, so that they no longer block its sign-off.
     *
     * @param contradictionCount the count of the ledger as it was reviewed; later contradictions still block
     */
    public GapLedger settleContradictions(String ledgerId, long contradictionCount, String reason) {
        return settleContradictions(ledgerId, contradictionCount, reason, null, List.of());
    }

    /**
     * Settles the contradictions of a forced failover, with the result of the operator's inquiry.
     *
     * @param withholdKeys all further keys that the contradictions concern, which are never sent; null for no statement
     * @param releaseAccounts the withheld accounts whose payouts may be sent again
     */
    public GapLedger settleContradictions(
            String ledgerId,
            long contradictionCount,
            String reason,
            @Nullable List<String> withholdKeys,
            List<String> releaseAccounts) {
        Map<String, Object> body = new HashMap<>(Map.of("contradiction_count", contradictionCount, "reason", reason));
        if (withholdKeys != null) {
            body.put("withhold_keys", withholdKeys);
        }
        if (!releaseAccounts.isEmpty()) {
            body.put("release_accounts", releaseAccounts);
        }
        return executor.execute(
                new ApiRequest(
                        ApiRequest.Kind.IDEMPOTENT_WRITE, getLedgerPath(ledgerId) + "/settle-contradictions", body),
                new SessionTokens(),
                GapLedger.class);
    }

    /** States that no gateway from before a forced failover can still pay. A false statement can cause a double payment. */
    public GapLedger confirmFence(String ledgerId, String reason) {
        return postAction(getLedgerPath(ledgerId) + "/confirm-fence", reason, GapLedger.class);
    }

    /**
     * Lets a ledger do without the receipt log of a closed bank. Every payout that is pending or uncertain is withheld. A lost payout
     * that this bank has paid is paid again if a client submits it.
     */
    public GapLedger waiveBank(String ledgerId, String provider, String reason) {
        return postBody(
                getLedgerPath(ledgerId) + "/waive-bank",
                Map.of("provider", provider, "reason", reason),
                GapLedger.class);
    }

    /** Lists the payouts that only a returned witness or node had, in the order found. */
    public Listing<SalvagedPayout> listSalvagedPayouts(String ledgerId) {
        return createListing(getLedgerPath(ledgerId) + "/salvaged-payouts", null, SalvagedPayout.class);
    }

    /** Selects a ledger's payable salvaged payouts, for a download as {@link Export.Format#JSONL}. Each line is the original request. */
    public Export exportLedgerSalvage(String ledgerId) {
        return createExport(getLedgerPath(ledgerId) + "/salvage-export", null, null);
    }

    /** As {@link #exportLedgerSalvage}, for all ledgers of an incident. */
    public Export exportIncidentSalvage(String incidentId) {
        return createExport("/v1/incidents/" + ApiRequest.encode(incidentId) + "/salvage-export", null, null);
    }

    /**
     * States that the ledger's missing salvaged payouts are not to be paid, which ends their alarm and their export.
     *
     * @param salvagedCount the count of the ledger as it was reviewed
     */
    public GapLedger dismissSalvage(String ledgerId, long salvagedCount, String reason) {
        return postBody(
                getLedgerPath(ledgerId) + "/dismiss-salvage",
                Map.of("salvaged_count", salvagedCount, "reason", reason),
                GapLedger.class);
    }

    /** Closes uncertain or unresolved payouts, not atomically. Returns their results in order. */
    public List<Result> resolvePayouts(List<Resolution> resolutions, String reason) {
        return executor.executeBulk(
                resolutions,
                batch -> new ApiRequest(
                        ApiRequest.Kind.IDEMPOTENT_WRITE,
                        "/v1/payout-resolutions",
                        Map.of("resolutions", batch, "reason", reason)),
                new SessionTokens());
    }

    /** Stops the shard's sending. It wins against a concurrent resume, because paused is the safe state. */
    public OutboxState pauseOutbox(int shard, String reason) {
        ApiRequest request = createAction("/v1/shards/" + shard + "/outbox/pause", Map.of("reason", reason));
        boolean mayBeCommitted = false;
        for (int attempt = 1; ; attempt++) {
            try {
                return executor.execute(request, new SessionTokens(), OutboxState.class);
            } catch (PayoutdbException error) {
                if (attempt == MAX_PAUSE_ATTEMPT_COUNT || !(error instanceof PayoutdbException.PreconditionException)) {
                    throw mayBeCommitted ? error.withEarlierUnknownAttempt() : error;
                }
                mayBeCommitted |= error.getOutcome() == Outcome.UNKNOWN;
            }
        }
    }

    /** Lifts the shard's pause. It fails with {@code version_conflict} rather than lift one that took effect after this call began. */
    public OutboxState resumeOutbox(int shard, String reason) {
        return resumeOutbox(shard, reason, System.nanoTime());
    }

    /** As {@link #resumeOutbox(int, String)}, for a decision that was made earlier, when {@link System#nanoTime} was {@code decidedAtNanos}. */
    public OutboxState resumeOutbox(int shard, String reason, long decidedAtNanos) {
        return resumeOutbox(shard, readPauseVersion(shard, decidedAtNanos), reason);
    }

    /** As {@link #resumeOutbox(int, String, long)}, and confirms that no pending payout was paid by other means. ACH files need that. */
    public OutboxState resumeUndeliveredOutbox(int shard, String reason, long decidedAtNanos) {
        return postBody(
                "/v1/shards/" + shard + "/outbox/resume",
                Map.of(
                        "reason",
                        reason,
                        "expected_version",
                        readPauseVersion(shard, decidedAtNanos),
                        "confirm_undelivered",
                        true),
                OutboxState.class);
    }

    private long readPauseVersion(int shard, long decidedAtNanos) {
        return readVersionBefore(
                decidedAtNanos,
                () -> executor.readAvailable("/v1/shards/" + shard, PauseState.class, PauseState::toAgedVersion),
                "The latest pause of shard %d may be newer than this resume. Review it with 'payoutdb actions'"
                        .formatted(shard));
    }

    /** Lifts the pause that has {@code pauseVersion}, and fails with {@code version_conflict} if there is a later one. */
    public OutboxState resumeOutbox(int shard, long pauseVersion, String reason) {
        return postVersionedAction("/v1/shards/" + shard + "/outbox/resume", reason, pauseVersion, OutboxState.class);
    }

    /** Moves the primary role without a gap, to {@code target} or by default to the standby. Outside the preferred site, that pins it. */
    public Promotion switchOver(int shard, long expectedEpoch, @Nullable String target, String reason) {
        return postPromotion(
                shard, "switchover", new PromotionRequest(expectedEpoch, reason, target, null, null, null, null));
    }

    /** Stops the return of the shard's primary role to the preferred site. Failovers still happen. */
    public PinState pinPrimary(int shard, String reason) {
        return postAction("/v1/shards/" + shard + "/pin", reason, PinState.class);
    }

    public PinState unpinPrimary(int shard, String reason) {
        return postAction("/v1/shards/" + shard + "/unpin", reason, PinState.class);
    }

    /** Promotes a follower without the primary. What it has not received becomes a gap ledger. */
    public Promotion failOver(int shard, long expectedEpoch, @Nullable String target, String reason) {
        return postPromotion(
                shard, "failover", new PromotionRequest(expectedEpoch, reason, target, null, null, null, null));
    }

    /**
     * Promotes a follower without a witness quorum. Acknowledged payouts may be lost.
     *
     * @param statement the operator's statement that the missing sites are dead
     * @param witnessGroup the witness group to install
     * @param lostWitnesses the witnesses whose records you do without. The refusal's {@link Problem#lostWitnesses} has those that are needed.
     */
    public Promotion forceFailover(
            int shard,
            long expectedEpoch,
            @Nullable String target,
            String reason,
            String statement,
            @Nullable String witnessGroup,
            List<String> lostWitnesses) {
        return postPromotion(
                shard,
                "failover",
                new PromotionRequest(expectedEpoch, reason, target, true, statement, witnessGroup, lostWitnesses));
    }

    /** Lists the bank's receipts that no batch explains, by shard and in the order found. */
    public Listing<UnexplainedReceipt> listUnexplainedReceipts(boolean includeAccepted) {
        return createListing(
                "/v1/unexplained-receipts?include_accepted=" + includeAccepted, null, UnexplainedReceipt.class);
    }

    public ReceiptStatus getReceiptStatus(int shard) {
        return executor.execute(
                new ApiRequest(ApiRequest.Kind.READ, "/v1/shards/" + shard + "/receipts", null),
                new SessionTokens(),
                ReceiptStatus.class);
    }

    /** Ends the alarm for the unexplained receipts up to {@code throughSequence}. Their keys stay unsendable. */
    public ReceiptStatus acceptReceipts(int shard, long throughSequence, String reason) {
        return postBody(
                "/v1/shards/" + shard + "/receipts/accept",
                Map.of("through_sequence", throughSequence, "reason", reason),
                ReceiptStatus.class);
    }

    /** Replaces the key prefixes of the other systems at the bank, whose receipts raise no alarm and start no restore. */
    public ReceiptStatus declareOtherSystems(int shard, List<String> keyPrefixes, String reason) {
        return postBody(
                "/v1/shards/" + shard + "/receipts/declare-other-systems",
                Map.of("key_prefixes", keyPrefixes, "reason", reason),
                ReceiptStatus.class);
    }

    /** Opens the stream that {@code payoutdb backup create} stores. It needs the {@code backup} role. */
    public InputStream openBackup(int shard, Duration maxStaleness) {
        return executor.openStream("/v1/shards/" + shard + "/backup?max_staleness_ms=" + maxStaleness.toMillis());
    }

    /** Returns the SHA-256 hashes of the revoked API tokens, which a backup stores. It needs the {@code backup} role. */
    public List<String> listRevokedTokenHashes() {
        return executor.execute(
                        new ApiRequest(ApiRequest.Kind.READ, "/v1/revoked-tokens", null),
                        new SessionTokens(),
                        RevokedTokens.class)
                .tokenSha256();
    }

    public List<Site> listSites() {
        return readSites().data();
    }

    /** It fails with {@code version_conflict} rather than undo a withdrawal that took effect after this call began. */
    public Site declareSiteLost(String site, String reason) {
        return declareSiteLost(site, reason, System.nanoTime());
    }

    /** As {@link #declareSiteLost(String, String)}, for a decision that was made when {@link System#nanoTime} was {@code decidedAtNanos}. */
    public Site declareSiteLost(String site, String reason, long decidedAtNanos) {
        return declareSite(site, true, reason, decidedAtNanos);
    }

    /** It fails with {@code version_conflict} rather than undo a declaration that took effect after this call began. */
    public Site declareSiteRestored(String site, String reason) {
        return declareSiteRestored(site, reason, System.nanoTime());
    }

    /** As {@link #declareSiteRestored(String, String)}, for a decision that was made when {@link System#nanoTime} was {@code decidedAtNanos}. */
    public Site declareSiteRestored(String site, String reason, long decidedAtNanos) {
        return declareSite(site, false, reason, decidedAtNanos);
    }

    private Site declareSite(String site, boolean lost, String reason, long decidedAtNanos) {
        long version = readVersionBefore(
                decidedAtNanos,
                () -> readSites().toAgedVersion(site, lost),
                "The latest declaration or withdrawal may be newer than this request for site=%s. Review it with 'payoutdb site list'"
                        .formatted(site));
        String path = "/v1/sites/" + ApiRequest.encode(site) + (lost ? "/declare-lost" : "/declare-restored");
        return postVersionedAction(path, reason, version, Site.class);
    }

    private Sites readSites() {
        return executor.execute(
                new ApiRequest(ApiRequest.Kind.READ, "/v1/sites", null), new SessionTokens(), Sites.class);
    }

    /**
     * Returns a version that is proven to predate {@code decidedAtNanos}, or throws {@code version_conflict}. A reply's delay
     * makes the version seem newer, so the read is repeated.
     */
    private static long readVersionBefore(long decidedAtNanos, Supplier<AgedVersion> read, String conflictDetail) {
        for (int attempt = 0; attempt < MAX_VERSION_READ_COUNT; attempt++) {
            AgedVersion latest = readBeforeWrite(read);
            long elapsedMs =
                    Duration.ofNanos(System.nanoTime() - decidedAtNanos).toMillis();
            if (latest.ageMs() == null || latest.ageMs() > elapsedMs) {
                return latest.version();
            }
        }
        throw PayoutdbException.create(new Problem(
                409,
                "version_conflict",
                conflictDetail + ", and send the request again if it still applies.",
                Outcome.NOT_COMMITTED,
                null,
                null));
    }

    /** Lists the operator actions of {@code shard}, or of all shards if it is null. */
    public Listing<OperatorAction> listOperatorActions(@Nullable Integer shard) {
        return createListing("/v1/operator-actions", shard, OperatorAction.class);
    }

    /** As {@link #listOperatorActions}, for each shard's newest {@code count}, from 1 to {@link #MAX_NEWEST_ACTION_COUNT}. */
    public Listing<OperatorAction> listNewestOperatorActions(@Nullable Integer shard, int count) {
        return createListing("/v1/operator-actions?newest_per_shard=" + count, shard, OperatorAction.class);
    }

    /** Lists the pay runs in the order of their IDs: all, or those whose ID contains {@code search}, in any case. */
    public Listing<ListedPayRun> listPayRuns(@Nullable String search) {
        return createListing(ApiRequest.addParameter("/v1/pay-runs", "search", search), null, ListedPayRun.class);
    }

    /** Lists the pay runs whose pay time is in {@code range}, in that order. Any credential may list its employer's. */
    public Listing<ListedPayRun> listPayRunsByTime(TimeRange range) {
        String target = ApiRequest.addParameter(
                "/v1/pay-runs", "pay_time_since", Objects.requireNonNullElse(range.since(), Instant.EPOCH));
        return createListing(
                ApiRequest.addParameter(target, "pay_time_before", range.before()), null, ListedPayRun.class);
    }

    private <T> Listing<T> createListing(String target, @Nullable Integer shard, Class<T> itemType) {
        return executor.list(ApiRequest.addParameter(target, "shard", shard), new SessionTokens(), itemType);
    }

    private Export createExport(String target, @Nullable GapStatus status, @Nullable PayoutState state) {
        return new Export(
                executor, ApiRequest.addParameter(ApiRequest.addParameter(target, "status", status), "state", state));
    }

    private <T> T postAction(String path, String reason, Class<T> type) {
        return postBody(path, Map.of("reason", reason), type);
    }

    private <T> T postVersionedAction(String path, String reason, long version, Class<T> type) {
        return postBody(path, Map.of("reason", reason, "expected_version", version), type);
    }

    /** Lets the witnesses' {@code value} of {@code field} replace the one that was in effect before a forced failover or a restore. */
    public ConfirmedValue confirmConfiguration(int shard, String field, String value, String reason) {
        return postBody(
                "/v1/shards/" + shard + "/configuration/confirm",
                value.isEmpty()
                        ? Map.of("field", field, "reason", reason)
                        : Map.of("field", field, "value", value, "reason", reason),
                ConfirmedValue.class);
    }

    private <T> T postBody(String path, Map<String, Object> body, Class<T> type) {
        return executor.execute(createAction(path, body), new SessionTokens(), type);
    }

    private static ApiRequest createAction(String path, Map<String, Object> body) {
        return new ApiRequest(ApiRequest.Kind.IDEMPOTENT_WRITE, path, body).withNewActionId();
    }

    /** Reports a failure of {@code read} as one of a write that was not sent. */
    private static <T> T readBeforeWrite(Supplier<T> read) {
        try {
            return read.get();
        } catch (PayoutdbException error) {
            throw PayoutdbException.create(error.getProblem().withOutcome(Outcome.NOT_COMMITTED));
        }
    }

    private Promotion postPromotion(int shard, String operation, PromotionRequest request) {
        return executor.execute(
                new ApiRequest(ApiRequest.Kind.PROMOTION, "/v1/shards/" + shard + "/" + operation, request),
                new SessionTokens(),
                Promotion.class);
    }

    private static String getLedgerPath(String ledgerId) {
        return "/v1/gap-ledgers/" + ApiRequest.encode(ledgerId);
    }

    /** {@code ageMs} is a lower bound of the version's age, or null if the request would reverse nothing. */
    record AgedVersion(long version, @Nullable Long ageMs) {}

    record PauseState(
            @Nullable Boolean outboxPaused,
            @Nullable Long pauseVersion,
            @Nullable Long pauseAgeMs) {
        @Nullable
        AgedVersion toAgedVersion() {
            return pauseVersion == null
                    ? null
                    : new AgedVersion(pauseVersion, Boolean.FALSE.equals(outboxPaused) ? null : pauseAgeMs);
        }
    }

    record RevokedTokens(List<String> tokenSha256) {}

    record Sites(List<Site> data, @Nullable Long ageMs) {
        AgedVersion toAgedVersion(String name, boolean lost) {
            return data.stream()
                    .filter(site -> site.site().equals(name) && site.version() > 0)
                    .map(site -> new AgedVersion(site.version(), site.lost() == lost ? null : ageMs))
                    .findFirst()
                    .orElse(new AgedVersion(0, null));
        }
    }
}
