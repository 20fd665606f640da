package dev.payoutdb.server.node.state.ledger;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LedgerMembership;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Computes ledger membership on read. A payout is an entry of every ledger whose <em>whole range</em>, {@code
 * (replay_position, whole_through_position]}, holds its commit position, and no row says so. Only the other entries
 * have a stored membership: those without a body at the promotion, and those of a forced ledger's unknown range.
 */
public final class LedgerRanges {
    /** The source of an entry whose record the new primary copied together with its body. */
    static final String LOG_SOURCE = "log";

    /** Oldest ledger first. Ranges overlap if a node is promoted before it has received an earlier gap. */
    private final RangeMap<Long, List<Ledger>> ledgersByWholeRange = TreeRangeMap.create();

    private final RangeMap<Long, Ledger> newestLedgerByGap = TreeRangeMap.create();

    /** The end of the newest gap. It spares the payouts after it a search. */
    private long endPosition;

    /** Adds {@code ledger}, which must be newer than all the others. */
    void addLedger(Ledger ledger) {
        long replayPosition = ledger.getStart().getReplayPosition();
        if (replayPosition < ledger.getWholeThroughPosition()) {
            endPosition = ledger.getEndPosition();
            newestLedgerByGap.put(Range.openClosed(replayPosition, endPosition), ledger);
            ledgersByWholeRange.merge(
                    Range.openClosed(replayPosition, ledger.getWholeThroughPosition()),
                    List.of(ledger),
                    (older, _) -> ImmutableList.<Ledger>builder()
                            .addAll(older)
                            .add(ledger)
                            .build());
        }
    }

    /** Returns the ledgers whose whole range holds {@code payout}, oldest first. */
    public List<Ledger> findLedgers(StoredPayoutOrBuilder payout) {
        long position = payout.getCommitPosition();
        return position > endPosition ? List.of() : requireNonNullElse(ledgersByWholeRange.get(position), List.of());
    }

    /** Returns the payout as clients see it. An epoch start that made it an entry is a new version of it. */
    public StoredPayout addMemberships(StoredPayout row) {
        List<Ledger> ledgers = findLedgers(row);
        if (ledgers.isEmpty()) {
            return row;
        }
        StoredPayout.Builder payout = row.toBuilder();
        List<LedgerMembership> memberships = new ArrayList<>(row.getLedgersList());
        for (Ledger ledger : ledgers) {
            memberships.add(createMembership(ledger.getEpoch(), row.getCommitPosition()));
            payout.setUpdatedAtMs(Math.max(
                    payout.getUpdatedAtMs(), ledger.getStart().getTimeline().getGapCopiedAtMs()));
            if (payout.getVersion() < ledger.getStartPosition()) {
                payout.setVersionEpoch(ledger.getEpoch()).setVersion(ledger.getStartPosition());
            }
        }
        if (row.getGapStatus() == GapStatus.GAP_STATUS_UNSPECIFIED) {
            payout.setGapStatus(GapStatus.RECOVERED).setGapSource(LOG_SOURCE);
        }
        memberships.sort(Comparator.comparingLong(LedgerMembership::getLedgerEpoch));
        return payout.clearLedgers().addAllLedgers(memberships).build();
    }

    /** Returns the account with a version that is not below that of any of its payouts. */
    public StoredAccount raiseVersion(StoredAccount row) {
        Ledger ledger = row.getVersion() > endPosition ? null : newestLedgerByGap.get(row.getVersion());
        return ledger == null
                ? row
                : row.toBuilder()
                        .setVersionEpoch(ledger.getEpoch())
                        .setVersion(ledger.getStartPosition())
                        .build();
    }

    /** Returns the status under which a ledger counts an entry whose row has {@code storedStatus}. */
    public static GapStatus getEntryStatus(GapStatus storedStatus) {
        return storedStatus == GapStatus.GAP_STATUS_UNSPECIFIED ? GapStatus.RECOVERED : storedStatus;
    }

    public static LedgerMembership createMembership(long ledgerEpoch, long entryPosition) {
        return LedgerMembership.newBuilder()
                .setLedgerEpoch(ledgerEpoch)
                .setEntryPosition(entryPosition)
                .build();
    }
}
