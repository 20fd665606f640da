package dev.payoutdb.server.node.state.store;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredAccount;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/** The mutable form of a {@link StoredAccount}. Every payout decodes and encodes one, so that builds no message. */
public final class Account {
    /** Bounds the encoded fields other than the totals and the newest key's characters. */
    private static final int MAX_SCALAR_BYTES = 40;

    private static final int MAX_UTF8_BYTES_PER_CHAR = 3;

    /** The field of {@link StoredAccount} that releases before 0.7.0 wrote, and that nothing reads. */
    private static final int RETIRED_FIELD_NUMBER = 6;

    private final TotalSet totals = new TotalSet(List.of());
    private long payoutCount;
    private String newestKey = "";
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
                    case StoredAccount.NEWEST_KEY_FIELD_NUMBER -> account.newestKey = input.readString();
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

    /** Returns the bytes that Protobuf gives the {@link StoredAccount}. The account must have a payout. */
    public byte[] encodeRow() {
        int maxBytes = MAX_SCALAR_BYTES + MAX_UTF8_BYTES_PER_CHAR * newestKey.length() + totals.getMaxEncodedBytes();
        byte[] buffer = new byte[maxBytes];
        CodedOutputStream output = CodedOutputStream.newInstance(buffer);
        try {
            output.writeUInt64(StoredAccount.PAYOUT_COUNT_FIELD_NUMBER, payoutCount);
            totals.writeTotals(StoredAccount.TOTALS_FIELD_NUMBER, output);
            output.writeByteArray(StoredAccount.NEWEST_KEY_FIELD_NUMBER, newestKey.getBytes(StandardCharsets.UTF_8));
            output.writeUInt64(StoredAccount.VERSION_EPOCH_FIELD_NUMBER, versionEpoch);
            output.writeUInt64(StoredAccount.VERSION_FIELD_NUMBER, version);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot encode an account's row", e);
        }
        return Arrays.copyOf(buffer, output.getTotalBytesWritten());
    }

    public String getNewestKey() {
        return newestKey;
    }

    public void addPayout(PayoutEvidence payout, PayoutState state, RecordStamp stamp) {
        payoutCount++;
        newestKey = payout.getIdempotencyKey();
        addToTotals(payout, state, stamp);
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
