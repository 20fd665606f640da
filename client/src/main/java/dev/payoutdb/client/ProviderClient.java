package dev.payoutdb.client;

import dev.payoutdb.client.model.Page;
import dev.payoutdb.client.model.PayoutState;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
     * @param receivedAt the provider's text, which may be empty
     */
    public record Receipt(
            String receiptId,
            String idempotencyKey,
            String accountId,
            long amountMinor,
            String currency,
            PayoutState result,
            String invalidReason,
            boolean isReturn,
            String receivedAt) {
        /** Returns the time of the arrival, unless the provider gave none in RFC 3339. */
        public Optional<Instant> findReceivedAt() {
            try {
                return Optional.of(OffsetDateTime.parse(receivedAt).toInstant());
            } catch (DateTimeParseException error) {
                return Optional.empty();
            }
        }
    }

    record Receipts(List<Receipt> receipts) {}

    public ProviderClient(ClientOptions options) {
        executor = new RequestExecutor(options, Transport.ServerKind.PROVIDER);
    }

    /** Lists the log in order, after {@code afterReceiptId} or from its start. */
    public Listing<Receipt> listReceipts(@Nullable String afterReceiptId) {
        Listing<Receipt> log = executor.list(
                ApiRequest.addParameter("/v1/receipts", "after", afterReceiptId), new SessionTokens(), Receipt.class);
        // Some banks mark the end of the log by repeating the request's cursor, instead of by a null cursor.
        return new Listing<>((cursor, limit, allowPartial) -> {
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
