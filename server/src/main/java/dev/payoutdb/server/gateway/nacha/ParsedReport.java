package dev.payoutdb.server.gateway.nacha;

import dev.payoutdb.core.proto.RailReport;
import dev.payoutdb.core.proto.Receipt;
import java.io.IOException;

/** A report of the bank that has passed its checks. */
interface ParsedReport {
    interface ReceiptSink {
        void addReceipt(Receipt receipt) throws IOException;
    }

    /** Passes on the report's receipts, which are harmless if they are repeated, and returns what the log keeps of it. */
    RailReport.Builder createReceipts(ReceiptSink sink) throws IOException;
}
