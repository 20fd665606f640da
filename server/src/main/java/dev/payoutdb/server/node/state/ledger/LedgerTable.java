package dev.payoutdb.server.node.state.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.payout.EpochStarts;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.proto.EpochHistory;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.SealAssumption;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredLedger;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.payout.PayoutSummary;
import dev.payoutdb.server.node.state.store.PositionTable;
import dev.payoutdb.server.node.state.store.TotalSet;
import dev.payoutdb.server.protocol.Ancestry;
import dev.payoutdb.server.protocol.LogSummaries;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A shard's ledgers. As each epoch has one, they are also its epoch history. */
public final class LedgerTable {
    private final PositionTable<StoredLedger> table;
    private final NavigableMap<Long, Ledger> ledgers = new TreeMap<>();
    private final Set<Long> changedEpochs = new TreeSet<>();
    public final LedgerRanges ranges = new LedgerRanges();
    public final RecentTotals recentTotals;
    private final Lineage lineage = new Lineage();

    /** The ledgers that are not signed off. Hot paths look at these alone. */
    private final List<Ledger> openLedgers = new ArrayList<>();

    /** The union of all ledgers' {@code withheld_keys}. */
    private final Set<String> withheldKeys = new HashSet<>();

    /** The union of all ledgers' {@code withheld_account_ids}. */
    private final Set<String> withheldAccountIds = new HashSet<>();

    /** The epochs from a superseded assumption up to its forced ledger. A lost history may have used them too. */
    private final RangeMap<Long, Ledger> supersedingLedgerByEpoch = TreeRangeMap.create();

    /** Spares the later epochs a search. */
    private long lastSupersedingEpoch;

    /** A changed ledger. A reconciliation updates the same one for every entry. */
    private @Nullable Ledger lastUpdated;

    /** Each receipt needs the ledger of its payout's epoch three times. */
    private @Nullable Ledger lastFound;

    private long lastFoundEpoch;

    public LedgerTable(PositionTable<StoredLedger> table, long appliedPosition) {
        this.table = table;
        recentTotals = new RecentTotals(appliedPosition);
        table.scanAll().forEach((epoch, stored) -> ledgers.put(epoch, new Ledger(stored)));
        ledgers.values().forEach(ranges::addLedger);
        ledgers.values().forEach(lineage::addLedger);
        ledgers.values().stream().filter(ledger -> !ledger.isSignedOff()).forEach(openLedgers::add);
        ledgers.values().forEach(ledger -> withheldKeys.addAll(ledger.row.getWithheldKeysList()));
        indexWithheldAccounts();
        indexReusedEpochs();
    }

    /** Returns all ledgers, oldest first. */
    public Collection<Ledger> getAll() {
        return Collections.unmodifiableCollection(ledgers.values());
    }

    /** Returns the ledgers that are not signed off, oldest first. */
    public List<Ledger> getOpen() {
        return List.copyOf(openLedgers);
    }

    public @Nullable Ledger find(long epoch) {
        if (lastFound == null || lastFoundEpoch != epoch) {
            lastFound = ledgers.get(epoch);
            lastFoundEpoch = epoch;
        }
        return lastFound;
    }

    /** Returns whether release 0.3.0 or an earlier one committed {@code payout}. */
    public boolean isOfFormatVersion1(StoredPayoutOrBuilder payout) {
        Ledger ledger = find(payout.getCommitEpoch());
        return ledger != null && !ledger.getStart().hasHistory();
    }

    /** Returns whether release 0.3.0 or an earlier one committed the record at {@code position}. */
    public boolean isOfFormatVersion1(long position) {
        return ledgers.values().stream()
                .noneMatch(ledger -> ledger.getStart().hasHistory() && ledger.getEndPosition() < position);
    }

    public boolean areAllSignedOff() {
        return openLedgers.isEmpty();
    }

    public boolean isBlockedBy(Blocker blocker) {
        return !openLedgers.isEmpty()
                && openLedgers.stream()
                        .anyMatch(ledger -> ledger.getSignOffBlockers().contains(blocker));
    }

    public boolean areAllReconciled() {
        for (Ledger ledger : openLedgers) {
            if (!ledger.isReconciled()) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether every open ledger is that of a new shard that has yet to read the provider's log. */
    public boolean awaitsFirstRead() {
        return !openLedgers.isEmpty()
                && openLedgers.stream()
                        .allMatch(ledger -> ledger.hasOpenAssumption()
                                && ledger.getStart().getAssumption() == SealAssumption.NEW_HISTORY);
    }

    /** Returns the oldest ledger whose seal may have had witnesses with rolled-back disks, until the receipt log has agreed. */
    public Optional<Ledger> findPossibleRestore() {
        return openLedgers.stream()
                .filter(ledger -> ledger.hasOpenAssumption() && EpochStarts.assumesCurrentWitnesses(ledger.getStart()))
                .findFirst();
    }

    /**
     * Returns whether a key without a claim may have been paid after rolled-back disks were copied, so that no write may use it yet.
     * An upgrade from format version 1 is exempt: it reads the bank's whole log, and takes no unknown key for a restore.
     */
    public boolean awaitsRestoreCheck() {
        return !openLedgers.isEmpty()
                && findPossibleRestore()
                        .filter(ledger -> !isOfFormatVersion1(ledger.getEndPosition()))
                        .isPresent();
    }

    /** Returns the ledger whose assumption is disproved, until a restore epoch follows it. */
    public Optional<Ledger> findDisproved() {
        return openLedgers.stream()
                .filter(ledger -> ledger.hasOpenAssumption() && ledger.isAssumptionDisproved())
                .findFirst();
    }

    /** Hands the open assumptions to the forced ledger of {@code forcedEpoch}, which assumes nothing. */
    public void supersedeAssumptions(long forcedEpoch) {
        openLedgers.stream()
                .filter(Ledger::hasOpenAssumption)
                .forEach(ledger -> getForUpdate(ledger.getEpoch()).row.setSupersedingEpoch(forcedEpoch));
        indexReusedEpochs();
    }

    private void indexReusedEpochs() {
        for (Ledger ledger : ledgers.values()) {
            if (ledger.getSupersedingEpoch() != 0 && EpochStarts.assumesCurrentWitnesses(ledger.getStart())) {
                supersedingLedgerByEpoch.put(
                        Range.closedOpen(ledger.getEpoch(), ledger.getSupersedingEpoch()),
                        requireNonNull(ledgers.get(ledger.getSupersedingEpoch())));
                lastSupersedingEpoch = Math.max(lastSupersedingEpoch, ledger.getSupersedingEpoch());
            }
        }
    }

    /** Returns the forced ledger that followed {@code epoch}, if that epoch ran on disks that may have been old. */
    private @Nullable Ledger findSupersedingLedger(long epoch) {
        return epoch < lastSupersedingEpoch ? supersedingLedgerByEpoch.get(epoch) : null;
    }

    /** Returns whether {@link LedgerRanges#addMemberships} or {@link #raiseSupersededVersion} changes {@code payout}. */
    public boolean amendsPayout(StoredPayoutOrBuilder payout) {
        return !ranges.findLedgers(payout).isEmpty() || findSupersedingLedger(payout.getVersionEpoch()) != null;
    }

    /** Returns {@code payout} with a version that a session can present. One of a superseded epoch counts as lost. */
    public StoredPayout raiseSupersededVersion(StoredPayout payout) {
        Ledger ledger = findSupersedingLedger(payout.getVersionEpoch());
        return ledger == null
                ? payout
                : payout.toBuilder()
                        .setVersionEpoch(ledger.getEpoch())
                        .setVersion(ledger.getStartPosition())
                        .build();
    }

    public StoredAccount raiseSupersededVersion(StoredAccount account) {
        Ledger ledger = findSupersedingLedger(account.getVersionEpoch());
        return ledger == null
                ? account
                : account.toBuilder()
                        .setVersionEpoch(ledger.getEpoch())
                        .setVersion(ledger.getStartPosition())
                        .build();
    }

    /** Returns the newest forced ledger that is not signed off. Receipts may name payouts of its unknown range. */
    public Optional<Ledger> findOpenForced() {
        return openLedgers.reversed().stream().filter(Ledger::isForced).findFirst();
    }

    /** Returns whether the outbox is paused since a forced ledger's sign-off, for the repetition of lost operator actions. */
    public boolean awaitsLostActions() {
        return ledgers.values().stream().anyMatch(ledger -> ledger.row.getAwaitsResume());
    }

    /** Returns whether {@code version} may be from the lost records whose orders are being repeated. */
    public boolean mayBeLostVersion(long version) {
        return ledgers.values().stream()
                .anyMatch(ledger -> ledger.row.getAwaitsResume() && version > ledger.getEndPosition());
    }

    /** Returns whether an order may be the repetition of a lost one. Orders are accepted shortly before the sign-off too. */
    public boolean mayRepeatLostActions() {
        return awaitsLostActions() || openLedgers.stream().anyMatch(Ledger::mayHaveLostActions);
    }

    public void clearAwaitedResumes() {
        ledgers.values().stream()
                .filter(ledger -> ledger.row.getAwaitsResume())
                .forEach(ledger -> getForUpdate(ledger.getEpoch()).row.clearAwaitsResume());
    }

    /** Returns the wall-clock time at which {@link #getDataLossEpoch} started, if there is one. */
    public OptionalLong findDataLossTimeMs() {
        return findStartTimeMs(getDataLossEpoch());
    }

    /** Returns the wall-clock time at which {@code epoch} started, if it has a ledger. */
    public OptionalLong findStartTimeMs(long epoch) {
        Ledger ledger = find(epoch);
        return ledger == null ? OptionalLong.empty() : OptionalLong.of(ledger.row.getPromotedAtMs());
    }

    /** Returns the newest epoch that may follow lost records, or 0. */
    public long getDataLossEpoch() {
        return ledgers.descendingMap().values().stream()
                .filter(Ledger::isForced)
                .mapToLong(Ledger::getEpoch)
                .findFirst()
                .orElse(0);
    }

    /** Returns the newest epoch that started without a seal quorum, or 0. */
    public long getForcedEpoch() {
        return ledgers.descendingMap().values().stream()
                .filter(ledger -> EpochStarts.skipsSealQuorum(ledger.getStart()))
                .mapToLong(Ledger::getEpoch)
                .findFirst()
                .orElse(0);
    }

    /** Classifies {@code token} against the log that is applied up to {@code applied}. */
    public TokenCheck checkToken(LogPoint token, LogPoint applied) {
        Ledger superseding = findSupersedingLedger(token.getEpoch());
        if (superseding != null && token.getEpoch() < applied.getEpoch()) {
            // The lost history may have used the same epoch and position for another record.
            return new TokenCheck.Lost(superseding.getEpoch());
        }
        if (token.getEpoch() > applied.getEpoch()) {
            return new TokenCheck.NotReached();
        }
        LogSummary history = describeHistory(applied);
        return switch (Ancestry.compare(LogSummaries.resolveEpochId(history, token), history)) {
            case ANCESTOR -> new TokenCheck.Reached();
            case DESCENDANT, UNKNOWN -> new TokenCheck.NotReached();
            case FORK -> explainFork(token);
        };
    }

    /** Finds the ledger at whose start this history lost {@code token}. Only a forced epoch or rolled-back disks lose a committed record. */
    private TokenCheck explainFork(LogPoint token) {
        Ledger own = ledgers.get(token.getEpoch());
        boolean hasEpoch = own != null && new Epoch(own.getEpoch(), own.getEpochId()).matchesToken(token);
        if (hasEpoch && token.getPosition() <= requireNonNull(own).getEndPosition()) {
            return new TokenCheck.Invalid();
        }
        Collection<Ledger> successors = ledgers.tailMap(token.getEpoch(), false).values();
        Optional<Ledger> forced = successors.stream().filter(Ledger::isForced).findFirst();
        if (forced.isPresent()) {
            return new TokenCheck.Lost(forced.get().getEpoch());
        }
        if (findPossibleRestore().isPresent()) {
            // A restore epoch may still follow.
            return new TokenCheck.NotReached();
        }
        // An epoch that this history lacks can have begun after any earlier start from rolled-back disks.
        Stream<Ledger> predecessors =
                hasEpoch ? Stream.empty() : ledgers.headMap(token.getEpoch(), true).reversed().values().stream();
        return Stream.concat(predecessors, successors.stream().limit(1))
                .filter(Ledger::mayFollowLostRecords)
                .findFirst()
                .<TokenCheck>map(ledger -> new TokenCheck.Lost(ledger.getEpoch()))
                .orElseGet(TokenCheck.Invalid::new);
    }

    /** Returns the newest epoch that may have started without committed records, or 0. */
    public long getLastAssumedEpoch() {
        return ledgers.reversed().values().stream()
                .filter(Ledger::mayFollowLostRecords)
                .mapToLong(Ledger::getEpoch)
                .findFirst()
                .orElse(0);
    }

    /** Returns the epochs of the log that is applied up to {@code applied}, from the first one. */
    public LogSummary describeHistory(LogPoint applied) {
        return lineage.describeHistory(applied.getPosition());
    }

    /** Returns how the history of a node that has committed {@code end} relates to the one that is applied up to {@code applied}. */
    public Ancestry compareHistory(LogPoint end, EpochHistory other, LogPoint applied) {
        if (lineage.conflictsWith(other)) {
            return Ancestry.FORK;
        }
        LogSummary history = describeHistory(applied);
        return other.hasLog() ? Ancestry.compare(other.getLog(), history) : Ancestry.compare(end, history);
    }

    /** Returns the ID of {@code epoch}, which must be applied. */
    public int getEpochId(long epoch) {
        Ledger ledger = ledgers.get(epoch);
        return ledger == null ? Epoch.NO_ID : ledger.getEpochId();
    }

    public int getOriginFingerprint() {
        return lineage.getOriginFingerprint();
    }

    public EpochHistory getEpochHistory() {
        return lineage.getHistory();
    }

    /** Returns whether a node with {@code history} has applied another start of one of the epochs without an ID. */
    public boolean conflictsWith(EpochHistory history) {
        return lineage.conflictsWith(history);
    }

    /** Returns whether a ledger after {@code epoch} has an unknown range. */
    public boolean hasForcedLedgerAfter(long epoch) {
        return ledgers.tailMap(epoch, false).values().stream().anyMatch(Ledger::isForced);
    }

    /** Returns whether the bank may have paid {@code idempotencyKey} in an unknown range, without a readable receipt. */
    public boolean isWithheld(String idempotencyKey) {
        return withheldKeys.contains(idempotencyKey);
    }

    /** Returns whether an operator has yet to name the keys of an invalid receipt. */
    public boolean needsKeys() {
        return openLedgers.stream().anyMatch(ledger -> ledger.row.getNeedsKeys());
    }

    /** Returns whether {@code withheldKey} may be the key of an invalid receipt, or one that such a receipt replaces. */
    public boolean mayHaveUnidentifiedReceipt(String withheldKey) {
        List<Ledger> forcedLedgers =
                ledgers.values().stream().filter(Ledger::isForced).toList();
        return forcedLedgers.stream().anyMatch(Ledger::mayHaveUnidentifiedReceipt)
                && (needsKeys()
                        || forcedLedgers.stream().anyMatch(Ledger::isOfEarlierRules)
                        || ledgers.values().stream()
                                .anyMatch(ledger -> ledger.row
                                        .getUnidentifiedReceiptKeysList()
                                        .contains(withheldKey)));
    }

    public void withholdKey(Ledger forced, String idempotencyKey) {
        if (withheldKeys.add(idempotencyKey)) {
            getForUpdate(forced.getEpoch()).row.addWithheldKeys(idempotencyKey);
        }
    }

    /** Returns whether the bank may have paid a replacement of any payout of {@code accountId} in an unknown range. */
    public boolean isAccountWithheld(String accountId) {
        return !withheldAccountIds.isEmpty() && withheldAccountIds.contains(accountId);
    }

    public void withholdAccount(Ledger forced, String accountId) {
        // The set spares most accounts the search of the list.
        if (withheldAccountIds.add(accountId)
                || !forced.row.getWithheldAccountIdsList().contains(accountId)) {
            getForUpdate(forced.getEpoch()).row.addWithheldAccountIds(accountId);
        }
    }

    /** Removes {@code accountIds} from {@code forced}. Another ledger may still withhold them. */
    public void releaseAccounts(Ledger forced, List<String> accountIds) {
        List<String> remaining = new ArrayList<>(forced.row.getWithheldAccountIdsList());
        remaining.removeAll(new HashSet<>(accountIds));
        getForUpdate(forced.getEpoch()).row.clearWithheldAccountIds().addAllWithheldAccountIds(remaining);
        indexWithheldAccounts();
    }

    private void indexWithheldAccounts() {
        withheldAccountIds.clear();
        ledgers.values().forEach(ledger -> withheldAccountIds.addAll(ledger.row.getWithheldAccountIdsList()));
    }

    public void add(StoredLedger stored) {
        Ledger ledger = new Ledger(stored);
        ledgers.put(ledger.getEpoch(), ledger);
        lastFound = null;
        ranges.addLedger(ledger);
        lineage.addLedger(ledger);
        openLedgers.add(ledger);
        changedEpochs.add(ledger.getEpoch());
    }

    /** Returns the ledger of {@code epoch}, and marks it as changed. */
    public Ledger getForUpdate(long epoch) {
        if (lastUpdated == null || lastUpdated.getEpoch() != epoch) {
            changedEpochs.add(epoch);
            lastUpdated = requireNonNull(ledgers.get(epoch), "The log names a ledger that no epoch start opened");
        }
        return lastUpdated;
    }

    /** Moves {@code payout}, which has changed from {@code before} to {@code after}, in the totals of its ledgers. */
    public void movePayout(StoredPayoutOrBuilder payout, PayoutSummary before, PayoutSummary after) {
        TotalSet recent = recentTotals.findTotals(payout.getCommitPosition());
        if (recent != null) {
            moveEntry(recent, payout, before, after);
        }
        for (Ledger ledger : ranges.findLedgers(payout)) {
            moveEntry(getForUpdate(ledger.getEpoch()).totals, payout, before, after);
        }
        for (int index = 0; index < after.ledgerCount(); index++) {
            TotalSet totals = getForUpdate(payout.getLedgers(index).getLedgerEpoch()).totals;
            moveEntry(totals, payout, index < before.ledgerCount() ? before : PayoutSummary.ABSENT, after);
        }
    }

    private static void moveEntry(
            TotalSet totals, StoredPayoutOrBuilder payout, PayoutSummary before, PayoutSummary after) {
        if (before.state() != PayoutState.PAYOUT_STATE_UNSPECIFIED) {
            totals.add(payout.getEvidence(), before.state(), LedgerRanges.getEntryStatus(before.gapStatus()), -1);
        }
        totals.add(payout.getEvidence(), after.state(), LedgerRanges.getEntryStatus(after.gapStatus()), 1);
    }

    /** Signs off {@code ledger} and freezes its totals, unless something blocks that. */
    public void signOff(Ledger ledger, long timestampMs, @Nullable Attribution operator) {
        if (ledger.isSignedOff() || !ledger.getSignOffBlockers().isEmpty()) {
            return;
        }
        ledger.row.setSignedOffAtMs(timestampMs).addAllSignedOffTotals(ledger.totals.toTotals());
        if (operator != null) {
            ledger.row.setSignedOffBy(operator);
        }
        openLedgers.remove(ledger);
    }

    public void writeChanges() {
        changedEpochs.forEach(
                epoch -> table.put(epoch, requireNonNull(ledgers.get(epoch)).toStored()));
        changedEpochs.clear();
        lastUpdated = null;
    }

    /** Returns whether {@code ledger} is the first after the rules before version 4, which dropped some returns. */
    public boolean followsEarlierRules(Ledger ledger) {
        return !Ledger.isOfEarlierRules(ledger)
                && getAll().stream()
                        .filter(other -> other.getEpoch() < ledger.getEpoch())
                        .max(Comparator.comparingLong(Ledger::getEpoch))
                        .filter(Ledger::isOfEarlierRules)
                        .isPresent();
    }
}
