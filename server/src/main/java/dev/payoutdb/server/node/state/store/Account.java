package dev.payoutdb.server.node.state.store;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredAccount;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** The mutable form of a {@link StoredAccount}. Every payout decodes and encodes one, so that builds no message. */
public final class Account implements RowWriter.Encodable {

    private static final byte[] NO_KEY = {};

    /** The field of {@link StoredAccount} that releases before 0.7.0 wrote, and that nothing reads. */
    private static final int RETIRED_FIELD_NUMBER = 6;

    private final TotalSet totals = new TotalSet();
    private long payoutCount;
    private byte[] newestKey = NO_KEY;
    private long versionEpoch;
    private long version;

    public static Account decodeRow(byte[] row) {
        Account account = new Account();
        CodedInputStream input = CodedInputStream.newInstance(row);
        try {
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                switch (WireFormat.getTagFieldNumber(tag)) {
                    case StoredAccount.PAYOUT_COUNT_FIELD_NUMBER -> account.payoutCount = input.readUInt64();
                    case StoredAccount.TOTALS_FIELD_NUMBER -> account.totals.readTotal(input);
                    case StoredAccount.NEWEST_KEY_FIELD_NUMBER -> account.newestKey = input.readByteArray();
                    case StoredAccount.VERSION_EPOCH_FIELD_NUMBER -> account.versionEpoch = input.readUInt64();
                    case StoredAccount.VERSION_FIELD_NUMBER -> account.version = input.readUInt64();
                    case RETIRED_FIELD_NUMBER -> input.skipField(tag);
                    default -> throw new IOException("Unknown tag=" + tag);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot decode an account's row", e);
        }
        return account;
    }

    /** Writes the bytes that Protobuf gives the {@link StoredAccount}. */
    @Override
    public void writeRow(RowWriter writer) {
        writer.writeVarint(StoredAccount.PAYOUT_COUNT_FIELD_NUMBER, payoutCount);
        totals.writeTotals(StoredAccount.TOTALS_FIELD_NUMBER, writer);
        writer.writeBytes(StoredAccount.NEWEST_KEY_FIELD_NUMBER, newestKey);
        writer.writeVarint(StoredAccount.VERSION_EPOCH_FIELD_NUMBER, versionEpoch);
        writer.writeVarint(StoredAccount.VERSION_FIELD_NUMBER, version);
    }

    /** {@linkplain MemoryLoads Touches} what changing and encoding {@code accounts} reads. */
    public static void touchRows(List<Account> accounts) {
        long sum = 0;
        for (Account account : accounts) {
            sum += account.version + account.newestKey.length + account.totals.getFirstCount();
        }
        MemoryLoads.keepResult(sum);
    }

    @Override
    public boolean prepareReuse() {
        return true;
    }

    public String getNewestKey() {
        return StateLayout.decodeString(newestKey);
    }

    /** Adds the payout with {@code idempotencyKey}, and returns the key of the preceding one. Both are in UTF-8. */
    @CanIgnoreReturnValue
    public byte[] addPayout(byte[] idempotencyKey, PayoutEvidence payout, PayoutState state, RecordStamp stamp) {
        byte[] previousKey = newestKey;
        payoutCount++;
        newestKey = idempotencyKey;
        addToTotals(payout, state, stamp);
        return previousKey;
    }

    public void movePayout(PayoutEvidence payout, PayoutState oldState, PayoutState newState, RecordStamp stamp) {
        totals.add(payout, oldState, GapStatus.GAP_STATUS_UNSPECIFIED, -1);
        addToTotals(payout, newState, stamp);
    }

    private void addToTotals(PayoutEvidence payout, PayoutState state, RecordStamp stamp) {
        totals.add(payout, state, GapStatus.GAP_STATUS_UNSPECIFIED, 1);
        versionEpoch = stamp.epoch();
        version = stamp.position();
    }
}
