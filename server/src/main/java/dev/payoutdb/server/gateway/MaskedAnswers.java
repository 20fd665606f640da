package dev.payoutdb.server.gateway;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.MaskedNumbers;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Completes the masked receipts of a submission, so that the gateway's store and its digests have the whole bank numbers. */
final class MaskedAnswers {
    private MaskedAnswers() {}

    /** Gives each of {@code receipts} that matches one of the submitted {@code bodies} the bank numbers of that payout. */
    static List<Receipt> completeReceipts(List<Receipt> receipts, List<ByteString> bodies) {
        if (receipts.stream().noneMatch(Receipt::hasMaskedEcho)) {
            return receipts;
        }
        Map<String, PayoutRequest> requestsByKey = HashMap.newHashMap(bodies.size());
        for (ByteString body : bodies) {
            PayoutRequest request = Protos.parse(PayoutRequest.parser(), body);
            requestsByKey.put(request.getIdempotencyKey(), request);
        }
        return receipts.stream()
                .map(receipt -> completeReceipt(receipt, requestsByKey.get(receipt.getIdempotencyKey())))
                .toList();
    }

    private static Receipt completeReceipt(Receipt receipt, @Nullable PayoutRequest request) {
        if (request == null
                || !receipt.hasMaskedEcho()
                || !MaskedNumbers.matchesEcho(request, receipt.getMaskedEcho())) {
            return receipt;
        }
        PayoutRequest echo = MaskedNumbers.replaceNumbers(
                Protos.parse(PayoutRequest.parser(), receipt.getBody()),
                request.getDestination().getRoutingNumber(),
                request.getDestination().getAccountNumber());
        return receipt.toBuilder()
                .mergeFrom(BankProvider.createReceipt(echo, receipt.getReceiptId(), receipt.getDeclined()))
                .build();
    }
}
