package dev.payoutdb.cli.pay;

import com.google.common.base.Strings;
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
 * @param index counts the file's payouts from 0, as the API does
 * @param rowNumber counts the file's rows from 1, as a spreadsheet does
 */
record PayrollRow(
        int index,
        long rowNumber,
        PayoutRequest request,
        @Nullable String creationRefusal) {
    static final SpillFile.Codec<PayrollRow> CODEC = new SpillFile.Codec<>() {
        @Override
        public void write(DataOutput output, PayrollRow row) throws IOException {
            PayoutRequest request = row.request();
            output.writeInt(row.index());
            output.writeLong(row.rowNumber());
            output.writeUTF(request.idempotencyKey());
            output.writeUTF(request.accountId());
            output.writeLong(request.amountMinor());
            output.writeUTF(request.currency());
            output.writeUTF(request.destination().routingNumber());
            output.writeUTF(request.destination().accountNumber());
            output.writeUTF(request.destination().holderName());
            output.writeUTF(Strings.nullToEmpty(request.destination().accountType()));
            output.writeUTF(Strings.nullToEmpty(request.reference()));
            output.writeUTF(Strings.nullToEmpty(request.replaces()));
            output.writeUTF(Strings.nullToEmpty(request.split()));
            output.writeUTF(Strings.nullToEmpty(row.creationRefusal()));
        }

        @Override
        public PayrollRow read(DataInput input) throws IOException {
            return new PayrollRow(
                    input.readInt(),
                    input.readLong(),
                    new PayoutRequest(
                            input.readUTF(),
                            input.readUTF(),
                            input.readLong(),
                            input.readUTF(),
                            new Destination(
                                    input.readUTF(),
                                    input.readUTF(),
                                    input.readUTF(),
                                    Strings.emptyToNull(input.readUTF())),
                            Strings.emptyToNull(input.readUTF()),
                            null,
                            Strings.emptyToNull(input.readUTF()),
                            null,
                            Strings.emptyToNull(input.readUTF())),
                    Strings.emptyToNull(input.readUTF()));
        }
    };

    /** Returns whether {@code replaces} starts with the apostrophe that an export puts before some keys. */
    boolean hasMarkedReplacedKey() {
        String replaces = request.replaces();
        return replaces != null && replaces.length() > 1 && replaces.startsWith("'");
    }
}
