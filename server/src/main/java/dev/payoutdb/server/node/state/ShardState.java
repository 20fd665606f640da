package dev.payoutdb.server.node.state;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import com.google.protobuf.UnsafeByteOperations;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.EpochStarts;
import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.proto.EpochHistory;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.ReceiptConflict;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.core.proto.StateHeaderOrBuilder;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredBatch;
import dev.payoutdb.core.proto.StoredConfiguration;
import dev.payoutdb.core.proto.StoredLedger;
import dev.payoutdb.core.proto.StoredOperatorAction;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.core.version.VersionRange;
import dev.payoutdb.server.node.state.ledger.LedgerTable;
import dev.payoutdb.server.node.state.ledger.SalvageTable;
import dev.payoutdb.server.node.state.ledger.TokenCheck;
import dev.payoutdb.server.node.state.migration.StateMigration;
import dev.payoutdb.server.node.state.payout.PayoutRow;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import dev.payoutdb.server.node.state.payrun.HomeTable;
import dev.payoutdb.server.node.state.payrun.ManifestTable;
import dev.payoutdb.server.node.state.payrun.PayRunTable;
import dev.payoutdb.server.node.state.store.ChangeIndex;
import dev.payoutdb.server.node.state.store.HistoryIndexes;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.server.protocol.Ancestry;
import dev.payoutdb.storage.kv.DamagedStoreException;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The applied state of one shard. Code outside this package and its subpackages only reads it. */
public final class ShardState implements StateView {
    /** The newest {@code rules_version} that this release implements. */
    public static final int RULES_VERSION = VersionRange.SUPPORTED.newest();

    private static final String MISSING_PAYOUT = "An index or a record names a payout that the state lacks";
    private static final int REPORTED_CONFLICT_COUNT = 5;

    private final KeyValueStore store;
    private final String clusterId;
    private final int shard;
    private final int newestRulesVersion;
    private final List<StateListener> listeners = new ArrayList<>();
    private final List<RowListener> rowListeners = new ArrayList<>();
    private boolean reloading;
    private Configuration configuration = new Configuration(StoredConfiguration.getDefaultInstance());

    /** Whether the store is damaged, so that a read could fail. */
    public boolean repairing;

    public StateTables tables;
    public LedgerTable ledgers;
    public NavigableMap<Long, StoredBatch> openBatches;

    public ShardState(KeyValueStore store, String clusterId, int shard) {
        this(store, clusterId, shard, RULES_VERSION);
    }

    public ShardState(KeyValueStore store, String clusterId, int shard, int newestRulesVersion) {
        this.newestRulesVersion = newestRulesVersion;
        this.store = store;
        this.clusterId = clusterId;
        this.shard = shard;
        StateMigration.migrateIfNeeded(store);
        load();
    }

    public static byte[] getHeaderKey() {
        return StateLayout.HEADER_KEY.clone();
    }

    /** Returns whether {@code key} is that of the header, which sorts after every other row of the store. */
    public static boolean isHeaderKey(byte[] key) {
        return Arrays.equals(key, StateLayout.HEADER_KEY);
    }

    /** Returns whether no row of the store can have {@code key} or a later one. */
    public static boolean isAfterHeaderKey(ByteString key) {
        return Arrays.compareUnsigned(key.toByteArray(), StateLayout.HEADER_KEY) > 0;
    }

    /** Returns the serialized header of {@code snapshot}, unless it is empty or its header is unreadable. */
    public static Optional<ByteString> findHeader(KeyValueStore.Snapshot snapshot) {
        try {
            return snapshot.scan(StateLayout.HEADER_KEY, 1).stream()
                    .findFirst()
                    .map(row -> ByteString.copyFrom(row.value()));
        } catch (DamagedStoreException _) {
            return Optional.empty();
        }
    }

    /**
     * Returns the last key up to {@code key} at which the rows of two nodes with equal headers can be joined. Each node
     * divides a {@link PositionIndex} into pages of its own, so such a table must come from one node.
     */
    public static ByteString alignSpliceKey(ByteString key) {
        return !key.isEmpty()
                        && (key.byteAt(0) == StateLayout.POSITION_INDEX_PREFIX
                                || key.byteAt(0) == StateLayout.CHANGE_INDEX_PREFIX)
                ? key.substring(0, 1)
                : key;
    }

    /** Returns the last applied record that the value of a header row names. */
    public static LogPoint parseApplied(ByteString header) {
        return Protos.parse(StateHeader.parser(), header).getApplied();
    }

    /** Throws if a later release has selected {@code rulesVersion}. Applying its records with other rules would silently diverge. */
    public void checkRulesVersion(int rulesVersion) {
        checkState(
                Integer.compareUnsigned(rulesVersion, newestRulesVersion) <= 0,
                "The shard has rules_version=%s, and this release implements only versions up to %s. Upgrade this node.",
                Integer.toUnsignedString(rulesVersion),
                newestRulesVersion);
    }

    private void load() {
        tables = new StateTables(store, clusterId, shard);
        checkRulesVersion(tables.header.getRulesVersion());
        ledgers = new LedgerTable(tables.ledgers, getApplied().getPosition());
        openBatches = tables.batches.scanAll();
    }

    public void addListener(StateListener listener) {
        listeners.add(listener);
        if (listener instanceof RowListener rowListener) {
            rowListeners.add(rowListener);
        }
    }

    public void removeListener(StateListener listener) {
        listeners.remove(listener);
        if (listener instanceof RowListener rowListener) {
            rowListeners.remove(rowListener);
        }
    }

    public List<RowListener> getRowListeners() {
        return rowListeners;
    }

    public List<StateListener> getListeners() {
        return listeners;
    }

    /** Stops all use of the store, whose rows a snapshot is about to replace. */
    public void beginReload() {
        reloading = true;
        tables.header.clear();
        List.copyOf(listeners).forEach(StateListener::onReload);
    }

    public void finishReload() {
        load();
        reloading = false;
    }

    public boolean isReloading() {
        return reloading;
    }

    public Iterable<Mutation> freezeGeneration() {
        ledgers.writeChanges();
        return tables.freezeGeneration();
    }

    @Override
    public LogPoint getApplied() {
        return tables.header.getApplied();
    }

    @Override
    public Optional<Blocker> findBlocker(ShardOperation operation) {
        return ShardAdmission.findBlocker(this, operation);
    }

    @Override
    public boolean hasLostRecords() {
        return ledgers.hasForcedLedgerAfter(0);
    }

    @Override
    public TokenCheck checkToken(LogPoint token) {
        TokenCheck check = ledgers.checkToken(token, getApplied());
        // A node that lacks the token's epoch may be of a history that a forced failover has replaced entirely.
        boolean isForeign = token.getOriginFingerprint() != 0
                && token.getEpoch() <= getApplied().getEpoch()
                && token.getOriginFingerprint() != getOriginFingerprint();
        boolean isDiscarded = check instanceof TokenCheck.Lost && ledgers.hasForcedLedgerAfter(token.getEpoch());
        return isForeign && !isDiscarded ? new TokenCheck.Invalid() : check;
    }

    /** Returns how the history of a node that has committed {@code end} relates to the applied one. */
    public Ancestry compareHistory(LogPoint end, EpochHistory other) {
        return ledgers.compareHistory(end, other, getApplied());
    }

    @Override
    public int getEpochId(long epoch) {
        LogPoint applied = getApplied();
        return epoch == applied.getEpoch() ? applied.getEpochId() : ledgers.getEpochId(epoch);
    }

    @Override
    public int getOriginFingerprint() {
        return ledgers.getOriginFingerprint();
    }

    @Override
    public @Nullable StoredPayout findPayout(String idempotencyKey) {
        PayoutRow row = reloading ? null : findPayoutView(idempotencyKey);
        return row == null ? null : amendRow(row);
    }

    /** Nearly every row is shown as it is stored, and is then neither parsed nor serialized. */
    @Override
    public @Nullable ShownPayout findShownPayout(String idempotencyKey) {
        PayoutRow row = reloading ? null : findPayoutView(idempotencyKey);
        if (row == null) {
            return null;
        }
        if (ledgers.amendsPayout(row) || !ShardActions.isOrdinary(this, row)) {
            return ShownPayout.encode(amendRow(row));
        }
        ByteString bytes = UnsafeByteOperations.unsafeWrap(row.encodeRow());
        assert Protos.parse(StoredPayout.parser(), bytes).equals(amendRow(row))
                : "A row that needs an amendment was shown without it";
        return new ShownPayout(row, bytes);
    }

    private StoredPayout amendRow(PayoutRow row) {
        return ShardActions.addActions(this, applyLedgers(row.toMessage()));
    }

    private StoredPayout applyLedgers(StoredPayout row) {
        return ledgers.raiseSupersededVersion(ledgers.ranges.addMemberships(row));
    }

    /** Returns the version that clients see of the payout of {@code row}. */
    public long getVersion(StoredPayoutOrBuilder row) {
        return applyLedgers(getPayoutView(row.getEvidence().getIdempotencyKey()).toMessage())
                .getVersion();
    }

    /**
     * Returns the stored row, without a copy. The next applied record may change it. It must not be shown, because it lacks the
     * memberships, the version and the actions that {@link #findPayout} computes.
     */
    public @Nullable PayoutRow findPayoutView(String idempotencyKey) {
        return tables.payouts.findView(idempotencyKey);
    }

    /** As {@link #findPayoutView}, for a payout that an index or a record names. */
    public PayoutRow getPayoutView(String idempotencyKey) {
        return requireNonNull(findPayoutView(idempotencyKey), MISSING_PAYOUT);
    }

    /** Returns a payout that an index or a record names. */
    public StoredPayout getPayout(String idempotencyKey) {
        return requireNonNull(findPayout(idempotencyKey), MISSING_PAYOUT);
    }

    @Override
    public @Nullable StoredAccount findAccount(String accountId) {
        byte[] row = reloading ? null : tables.accounts.find(accountId);
        return row == null
                ? null
                : ledgers.raiseSupersededVersion(
                        ledgers.ranges.raiseVersion(Protos.parse(StoredAccount.parser(), row)));
    }

    @Override
    public @Nullable String findClaim(String idempotencyKey) {
        return reloading ? null : tables.claims.find(idempotencyKey);
    }

    @Override
    public void readAhead(
            EventLoop loop, List<String> claimKeys, List<String> payoutKeys, Consumer<Runnable> onLoaded) {
        if (reloading) {
            onLoaded.accept(() -> {});
            return;
        }
        ReadAhead rows = new ReadAhead();
        rows.readForQueries(loop, tables, claimKeys, payoutKeys, () -> onLoaded.accept(rows::release));
    }

    @Override
    public void runWithRows(List<String> claimKeys, List<String> payoutKeys, List<String> accountIds, Runnable task) {
        ReadAhead rows = new ReadAhead();
        if (!reloading) {
            rows.readNow(tables.claims, claimKeys);
            rows.readNow(tables.payouts, payoutKeys);
            rows.readNow(tables.accounts, accountIds);
        }
        task.run();
        rows.release();
    }

    @Override
    public Optional<QueryPrefetcher> findPrefetcher() {
        return Optional.of(new QueryPrefetcher(this, store));
    }

    /** Returns whether the log began in a release without pay runs and manifests, or has lost records. */
    public boolean mayLackPayRuns() {
        return ledgers.getAll().stream()
                .anyMatch(ledger -> ledger.isForced() || !ledger.getStart().hasHistory());
    }

    /** Returns whether {@code payout} has no pay run only because it was rebuilt from a receipt, or precedes pay runs. */
    public boolean isPayRunUnknown(StoredPayoutOrBuilder payout) {
        return payout.getEvidence().getPayRunId().isEmpty()
                && (payout.getEvidence().getForcedLedgerEpoch() != 0 || ledgers.isOfFormatVersion1(payout));
    }

    /** Returns the next keys of payouts that begin with {@code prefix}: fewer than {@code limit} only at the end. */
    public List<String> scanPayoutKeys(String prefix, String afterKey, int limit) {
        return tables.payouts.scanKeys(prefix, afterKey, limit);
    }

    /** Returns the payout that {@code replacement} names in {@code replaces}. */
    public @Nullable StoredPayoutOrBuilder findReplacedPayout(PayoutEvidence replacement) {
        return replacement.getReplaces().isEmpty() ? null : findPayoutView(replacement.getReplaces());
    }

    /** Counts the rebuilt payouts that nobody has submitted again, and whose origin has {@code payRunHash}. */
    public long countUnclaimedPayouts(String payRunHash) {
        Int64Value count = tables.unclaimedCounts.find(payRunHash);
        return count == null ? 0 : count.getValue();
    }

    public UnexplainedReceipts getUnexplainedReceipts() {
        return tables.unexplainedReceipts;
    }

    /**
     * Returns whether a cancellation leaves its payouts pending, because the first read of the bank's log may still show that
     * an earlier system paid them. Afterwards their batch or a repetition cancels them.
     */
    public boolean defersCancellations() {
        return (ledgers.isBlockedBy(Blocker.FIRST_READ_PENDING)
                || (!getConfiguration().isEmpty()
                        && !hasReadReceiptLog(getConfiguration().getProvider())));
    }

    /** Returns whether this cluster is certain not to have sent {@code payout}, under its own key or a replacement's. */
    public boolean isCancellable(StoredPayoutOrBuilder payout) {
        return PayoutRules.isProvenUnsent(payout)
                && knowsSends(payout.getEvidence().getAccountId());
    }

    /** Returns whether the log has every send of this cluster to {@code accountId}. */
    public boolean knowsSends(String accountId) {
        return !ledgers.isAccountWithheld(accountId) && permits(ShardOperation.CANCEL);
    }

    /** Returns the payouts that are still owed, by currency and state. Their gap status is unresolved or unset. */
    public List<Total> getOwedTotals() {
        return reloading ? List.of() : tables.owedTotals.toTotals();
    }

    /** Returns the oldest few payouts with an open conflict, each with its replacement. */
    public List<ReceiptConflict> listFirstConflicts() {
        return scanConflicts(0, REPORTED_CONFLICT_COUNT).stream()
                .map(entry -> ReceiptConflict.newBuilder()
                        .setIdempotencyKey(entry.idempotencyKey())
                        .setReplacedBy(getPayoutView(entry.idempotencyKey()).getReplacedBy())
                        .build())
                .toList();
    }

    public PayRunTable getPayRuns() {
        return tables.payRuns;
    }

    public SalvageTable getSalvage() {
        return tables.salvage;
    }

    public HomeTable getHomeTable() {
        return tables.home;
    }

    public ManifestTable getManifests() {
        return tables.manifests;
    }

    public HistoryIndexes getHistoryIndexes() {
        return tables.historyIndexes;
    }

    public ChangeIndex getChanges() {
        return tables.changes;
    }

    public Configuration getConfiguration() {
        if (!configuration.isViewOf(tables.header.getConfiguration())) {
            configuration = new Configuration(tables.header.getConfiguration());
        }
        return configuration;
    }

    /**
     * Returns whether the bank of {@code provider} is in effect, and its receipt log has been read to its end since it came into
     * force. Another system may have used the bank between two of its terms.
     */
    public boolean hasReadReceiptLog(String provider) {
        List<String> bank = getConfiguration().listSameBank(provider);
        long bankFirstPosition = getConfiguration().getBankFirstPosition();
        return bank.contains(getConfiguration().getProvider())
                && bank.stream()
                        .map(getUnexplainedReceipts()::getProgress)
                        .anyMatch(progress ->
                                progress.getHasReachedEnd() && progress.getReadAfterPosition() >= bankFirstPosition);
    }

    public LedgerTable getLedgers() {
        return ledgers;
    }

    /** Returns the batches without a final outcome, by position. */
    public NavigableMap<Long, StoredBatch> getOpenBatches() {
        return Collections.unmodifiableNavigableMap(openBatches);
    }

    /** Returns the live header, with its counters. */
    public StateHeaderOrBuilder getHeader() {
        return tables.header;
    }

    /** Returns the next payout and recovered-body records of the range, and none only at its end. */
    public List<IndexEntry> scanPositions(long afterPosition, long endPosition, int limit) {
        return tables.positions.scan(afterPosition, endPosition, limit);
    }

    /** Returns the next pending payouts that are not held, by commit position, and none only at the end. */
    public List<IndexEntry> scanPending(long afterPosition, int limit) {
        return tables.pending.scan(afterPosition, limit);
    }

    /** Returns the holds after {@code afterId} that have a held payout here. An entry's position is the hold's ID. */
    public List<IndexEntry> scanHolds(long afterId, int limit) {
        return tables.holds.scan(afterId, limit);
    }

    /** Returns the pay run of {@code holdId}, if that hold has a held payout here. */
    public @Nullable String findHoldRunId(long holdId) {
        return tables.holds.find(holdId);
    }

    /** Returns whether {@code payout} is pending, and its hold keeps it out of the outbox. */
    public boolean isHeld(StoredPayoutOrBuilder payout) {
        return tables.header.getHeldCount() > 0
                && PayoutRules.isProvenUnsent(payout)
                && payout.getEvidence().hasHold()
                && isUnreleased(payout);
    }

    /** Returns whether {@code payout}, which has a hold, is after that hold's released position. */
    public boolean isUnreleased(StoredPayoutOrBuilder payout) {
        PayoutEvidence evidence = payout.getEvidence();
        return payout.getCommitPosition()
                > tables.payRuns
                        .getHoldPart(evidence.getPayRunId(), evidence.getHold().getId())
                        .getReleasedThroughPosition();
    }

    /** Returns when {@code payout}, which is not held, could first be sent. */
    public long getDueTimeMs(StoredPayoutOrBuilder payout) {
        PayoutEvidence evidence = payout.getEvidence();
        return Math.max(
                payout.getCreatedAtMs(),
                evidence.hasHold()
                        ? tables.payRuns
                                .getHoldPart(
                                        evidence.getPayRunId(),
                                        evidence.getHold().getId())
                                .getReleasedAtMs()
                        : 0);
    }

    /** Returns the next payouts in the state pending, held or not, and none only at the end. */
    public List<IndexEntry> scanPendingOrHeld(long afterPosition, int limit) {
        return IndexEntry.mergePages(
                List.of(scanPending(afterPosition, limit), tables.held.scan(afterPosition, limit)),
                Long.MAX_VALUE,
                limit);
    }

    /** Returns the next payouts for which a receipt may still appear, and none only at the end. */
    public List<IndexEntry> scanAwaitingReceipt(long afterPosition, int limit) {
        return tables.awaitingReceipt.scan(afterPosition, limit);
    }

    /** Returns the next submitted payouts, and none only at the end. */
    public List<IndexEntry> scanSubmitted(long afterPosition, int limit) {
        return tables.submitted.scan(afterPosition, limit);
    }

    /** Returns the next failed payouts that need a replacement, and none only at the end. */
    public List<IndexEntry> scanFailed(long afterPosition, int limit) {
        return tables.failed.scan(afterPosition, limit);
    }

    /** Returns the next payouts with an open conflict, and none only at the end. */
    public List<IndexEntry> scanConflicts(long afterPosition, int limit) {
        return tables.conflicts.scan(afterPosition, limit);
    }

    /** Returns the next claimed keys that begin with {@code prefix}, and fewer than {@code limit} only at the end. */
    public List<String> scanClaimedKeys(String prefix, String afterKey, int limit) {
        return tables.claims.scanKeys(prefix, afterKey, limit);
    }

    /** Returns the position after which only the newest {@code count} operator actions follow. */
    public long findStartOfNewestActions(int count) {
        List<Long> positions = tables.actions.listLastPositions(count + 1);
        return positions.size() > count ? positions.getLast() : 0;
    }

    public List<StoredOperatorAction> scanActions(long afterPosition, int limit) {
        return List.copyOf(tables.actions.scan(afterPosition, limit).values());
    }

    /** Returns whether the staged snapshot has a ledger entry without its body, also a closed one, which a reissue would need. */
    public static boolean lacksStagedBodies(KeyValueStore store) {
        return hasStagedLedger(
                store,
                ledger -> ledger.getTotalsList().stream()
                        .anyMatch(total -> total.getGapStatus() == GapStatus.UNRESOLVED && total.getCount() > 0));
    }

    /** Returns whether the history of the staged snapshot has had a forced failover or a restore after {@code epoch}. */
    public static boolean hasStagedForcedLedgerAfter(KeyValueStore store, long epoch) {
        return hasStagedLedger(
                store, ledger -> ledger.getNewEpoch() > epoch && EpochStarts.hasUnknownRange(ledger.getStart()));
    }

    /** Returns the history of the staged snapshot, which is applied up to {@code applied}. */
    public static LogSummary describeStagedHistory(KeyValueStore store, LogPoint applied) {
        LogSummary.Builder history = LogSummary.newBuilder().setEndPosition(applied.getPosition());
        listStagedLedgers(store)
                .forEach(ledger -> history.addEpochStarts(
                        new Epoch(ledger.getNewEpoch(), ledger.getEpochId()).createPoint(ledger.getEndPosition() + 1)));
        return history.build();
    }

    private static boolean hasStagedLedger(KeyValueStore store, Predicate<StoredLedger> predicate) {
        return listStagedLedgers(store).stream().anyMatch(predicate);
    }

    private static List<StoredLedger> listStagedLedgers(KeyValueStore store) {
        List<StoredLedger> ledgers = new ArrayList<>();
        byte[] startKey = {StateLayout.LEDGER_PREFIX};
        while (true) {
            List<KeyValueStore.Row> rows = store.scanStaged(startKey, 1);
            if (rows.isEmpty() || rows.getFirst().key()[0] != StateLayout.LEDGER_PREFIX) {
                return ledgers;
            }
            KeyValueStore.Row row = rows.getFirst();
            ledgers.add(Protos.parse(StoredLedger.parser(), row.value()));
            startKey = Arrays.copyOf(row.key(), row.key().length + 1);
        }
    }
}
