package dev.payoutdb.client;

import dev.payoutdb.client.model.Page;
import dev.payoutdb.client.model.PayoutState;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the receipt log of a provider that has the simulated provider's API. It cannot submit. */
public final class ProviderClient implements AutoCloseable {
    private final RequestExecutor executor;

    /**
     * One arrival at the provider, or the return of its money.
     *
     * @param result {@code PAID} or {@code DECLINED}
     * @param invalidReason empty for a valid receipt. An invalid one has only its ID and its key, either of which may be empty.
     * @param isReturn whether the money of an earlier receipt came back. The result is then {@code DECLINED}.
     */
    public record Receipt(
            String receiptId,
            String idempotencyKey,
            String accountId,
            long amountMinor,
            String currency,
            PayoutState result,
            String invalidReason,
            boolean isReturn) {}

    record Receipts(List<Receipt> receipts) {}

    public ProviderClient(ClientOptions options) {
        executor = new RequestExecutor(options, Transport.ServerKind.PROVIDER);
    }

    /** Lists the log in order, after {@code afterReceiptId} or from its start. */
    public Listing<Receipt> listReceipts(@Nullable String afterReceiptId) {
        Listing<Receipt> log = executor.list(
                ApiRequest.addParameter("/v1/receipts", "after", afterReceiptId), new SessionTokens(), Receipt.class);
        // Some banks mark the end of the log by repeating the request's cursor, instead of by a null cursor.
        return new Listing<>((cursor, limit) -> {
            Page<Receipt> page = log.getPage(cursor, limit);
            String nextCursor = page.nextCursor();
            return nextCursor != null && (nextCursor.isEmpty() || nextCursor.equals(cursor))
                    ? new Page<>(page.data(), null)
                    : page;
        });
    }

    /** Returns every receipt of {@code keys}, duplicates included. */
    public List<Receipt> lookUpReceipts(List<String> keys) {
        ApiRequest request =
                new ApiRequest(ApiRequest.Kind.READ, "/v1/receipts/lookup", Map.of("idempotency_keys", keys));
        return executor.execute(request, new SessionTokens(), Receipts.class).receipts();
    }

    @Override
    public void close() {
        executor.close();
    }
}
