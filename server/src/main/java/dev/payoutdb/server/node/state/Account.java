package dev.payoutdb.server.node.state;

import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredAccount;

/** The mutable form of a {@link StoredAccount}. */
final class Account {
    private final TotalSet totals;
    private long payoutCount;
    private String newestKey;
    private long versionEpoch;
    private long version;

    Account(StoredAccount stored) {
        totals = new TotalSet(stored.getTotalsList());
        payoutCount = stored.getPayoutCount();
        newestKey = stored.getNewestKey();
        versionEpoch = stored.getVersionEpoch();
        version = stored.getVersion();
    }

    String getNewestKey() {
        return newestKey;
    }

    void addPayout(PayoutEvidence payout, PayoutState state, RecordStamp stamp) {
        payoutCount++;
        newestKey = payout.getIdempotencyKey();
        addToTotals(payout, state, stamp);
    }

    void movePayout(PayoutEvidence payout, PayoutState oldState, PayoutState newState, RecordStamp stamp) {
        totals.add(payout, oldState, GapStatus.GAP_STATUS_UNSPECIFIED, -1);
        addToTotals(payout, newState, stamp);
    }

    private void addToTotals(PayoutEvidence payout, PayoutState state, RecordStamp stamp) {
        totals.add(payout, state, GapStatus.GAP_STATUS_UNSPECIFIED, 1);
        versionEpoch = stamp.epoch();
        version = stamp.position();
    }

    StoredAccount toStored() {
        return StoredAccount.newBuilder()
                .setPayoutCount(payoutCount)
                .addAllTotals(totals.toTotals())
                .setNewestKey(newestKey)
                .setVersionEpoch(versionEpoch)
                .setVersion(version)
                .build();
    }
}
