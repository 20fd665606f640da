package dev.payoutdb.server.gateway.nacha;

import dev.payoutdb.core.proto.RailReport;
import dev.payoutdb.core.proto.Receipt;
import java.io.IOException;
import java.util.List;

/** A report of the bank that has passed its checks. */
interface ParsedReport {
    interface ReceiptSink {
        /** Takes all receipts of one entry. They enter one segment, so that no failure is ever read without its conflict. */
        void addReceipts(List<Receipt> receipts) throws IOException;
    }

    /** Passes on the report's receipts, which are harmless if they are repeated, and returns what the log keeps of it. */
    RailReport.Builder createReceipts(ReceiptSink sink) throws IOException;

    /** Returns whether it ignores lines that preceded their file. The same bytes can then still come from the bank. */
    default boolean hasPrematureLines() {
        return false;
    }
}
