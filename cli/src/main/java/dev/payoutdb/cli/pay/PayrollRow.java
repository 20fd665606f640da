package dev.payoutdb.cli.pay;

import com.google.common.base.Strings;
import com.google.common.hash.Hashing;
import com.google.common.primitives.ImmutableLongArray;
import dev.payoutdb.cli.support.SpillFile;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.PayoutRequest;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * A valid row of a payroll file. With a {@code creationRefusal}, it is valid only as the replay of a stored payout.
 *
 * @param ignoredCellHashes the hash of the cell in each ignored column, or empty unless the key is derived
 */
record PayrollRow(
        long rowNumber, PayoutRequest request, @Nullable String creationRefusal, ImmutableLongArray ignoredCellHashes) {
    static final SpillFile.Codec<PayrollRow> CODEC = new SpillFile.Codec<>() {
        @Override
        public void write(DataOutput output, PayrollRow row) throws IOException {
            PayoutRequest request = row.request();
            output.writeLong(row.rowNumber());
            output.writeUTF(request.idempotencyKey());
            output.writeUTF(request.accountId());
            output.writeLong(request.amountMinor());
            output.writeUTF(request.currency());
            output.writeUTF(request.destination().routingNumber());
            output.writeUTF(request.destination().accountNumber());
            output.writeUTF(request.destination().holderName());
            output.writeUTF(Strings.nullToEmpty(request.reference()));
            output.writeUTF(Strings.nullToEmpty(request.replaces()));
            output.writeUTF(Strings.nullToEmpty(row.creationRefusal()));
            output.writeInt(row.ignoredCellHashes().length());
            for (long hash : row.ignoredCellHashes().toArray()) {
                output.writeLong(hash);
            }
        }

        @Override
        public PayrollRow read(DataInput input) throws IOException {
            return new PayrollRow(
                    input.readLong(),
                    new PayoutRequest(
                            input.readUTF(),
                            input.readUTF(),
                            input.readLong(),
                            input.readUTF(),
                            new Destination(input.readUTF(), input.readUTF(), input.readUTF()),
                            Strings.emptyToNull(input.readUTF()),
                            null,
                            Strings.emptyToNull(input.readUTF())),
                    Strings.emptyToNull(input.readUTF()),
                    readHashes(input));
        }
    };

    PayrollRow(long rowNumber, PayoutRequest request, @Nullable String creationRefusal) {
        this(rowNumber, request, creationRefusal, ImmutableLongArray.of());
    }

    static long hashCell(String cell) {
        return Hashing.farmHashFingerprint64().hashUnencodedChars(cell).asLong();
    }

    private static ImmutableLongArray readHashes(DataInput input) throws IOException {
        long[] hashes = new long[input.readInt()];
        for (int index = 0; index < hashes.length; index++) {
            hashes[index] = input.readLong();
        }
        return ImmutableLongArray.copyOf(hashes);
    }
}
