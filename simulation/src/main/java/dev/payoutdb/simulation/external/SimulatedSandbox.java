package dev.payoutdb.simulation.external;

import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import java.util.ArrayList;
import java.util.List;

/** A server with the bank's API that accepts the bank's token, has a log of its own, and moves no money. */
public final class SimulatedSandbox {
    private final List<Receipt> receipts = new ArrayList<>();

    public List<Receipt> getReceipts() {
        return List.copyOf(receipts);
    }

    public Receipt logArrival(PayoutRequest payout) {
        receipts.add(BankProvider.createReceipt(payout, "s" + receipts.size(), false));
        return receipts.getLast();
    }

    ReadResult lookUpReceipts(List<String> idempotencyKeys) {
        return new ReadResult.Page(
                receipts.stream()
                        .filter(receipt -> idempotencyKeys.contains(receipt.getIdempotencyKey()))
                        .toList(),
                "");
    }

    /** It has one page, and accepts the bank's cursors, so that nothing but its content tells the two apart. */
    ReadResult readPage() {
        return new ReadResult.Page(getReceipts(), "");
    }
}
