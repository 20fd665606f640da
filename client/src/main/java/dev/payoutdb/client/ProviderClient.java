package dev.payoutdb.client;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.client.model.Page;
import dev.payoutdb.client.model.PayoutState;
import java.io.IOException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads the receipt log of a provider that has the simulated provider's API. It cannot submit. */
public final class ProviderClient implements AutoCloseable {
    /** A {@link ReplyRepairer} gives this field to an entry that stands for broken JSON. Such a receipt is invalid. */
    public static final String BROKEN_ENTRY_FIELD = "payoutdb_broken_entry";

    private static final String LOOKUP_PATH = "/v1/receipts/lookup";

    private final RequestExecutor executor;

    /** Rewrites the body of each successful reply before it is decoded. */
    @FunctionalInterface
    public interface ReplyRepairer {
        /** Returns {@code json}, whose receipts are in {@code listField}, as standard JSON. An exception fails the attempt. */
        byte[] repairReply(byte[] json, String listField) throws IOException;
    }

    /**
     * One arrival at the provider, or the return of its money.
     *
     * @param result {@code PAID} or {@code DECLINED}
     * @param invalidReason empty for a valid receipt. An invalid one has only its ID and its key, either of which may be empty.
     * @param isReturn whether the money of an earlier receipt came back. The result is then {@code DECLINED}. The fields that
     *     a return does not echo are empty or 0, but see {@link #UNKNOWN_AMOUNT}.
     * @param receivedAt the provider's text, which may be empty
     * @param returnedReceiptId the receipt whose money came back, or empty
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
            String receivedAt,
            String returnedReceiptId) {
        /** The {@code amountMinor} of a return that lacks {@code amount_minor}, and has another field that may state an amount. */
        public static final long UNKNOWN_AMOUNT = -1;

        /** Returns the time of the arrival, unless the provider gave none in RFC 3339. */
        public Optional<Instant> findReceivedAt() {
            try {
                return Optional.of(OffsetDateTime.parse(receivedAt).toInstant());
            } catch (DateTimeParseException error) {
                return Optional.empty();
            }
        }
    }

    record Receipts(
            @Nullable List<Receipt> receipts, @Nullable String nextCursor) {}

    public ProviderClient(ClientOptions options) {
        this(options, (json, listField) -> json);
    }

    public ProviderClient(ClientOptions options, ReplyRepairer repairer) {
        executor = new RequestExecutor(
                options,
                Transport.ServerKind.PROVIDER,
                (request, body) ->
                        repairer.repairReply(body, request.target().equals(LOOKUP_PATH) ? "receipts" : "data"));
    }

    /** Lists the log in order, after {@code afterReceiptId} or from its start. */
    public Listing<Receipt> listReceipts(@Nullable String afterReceiptId) {
        return new Listing<>((cursor, limit, allowPartial) -> {
            // The bank's API takes either a cursor or a receipt ID.
            String target = ApiRequest.addParameter("/v1/receipts", "after", cursor == null ? afterReceiptId : null);
            Page<Receipt> page =
                    executor.list(target, new SessionTokens(), Receipt.class).getPage(cursor, limit);
            return isLastPage(cursor, page.nextCursor()) ? new Page<>(page.data(), null) : page;
        });
    }

    /** Some banks mark the last page by repeating the request's cursor, instead of by a null cursor. */
    private static boolean isLastPage(@Nullable String cursor, @Nullable String nextCursor) {
        return nextCursor == null || nextCursor.isEmpty() || nextCursor.equals(cursor);
    }

    /** Returns every receipt of {@code keys}, duplicates included, from all pages of the lookup. */
    public List<Receipt> lookUpReceipts(List<String> keys) {
        List<Receipt> receipts = new ArrayList<>();
        String cursor = null;
        while (true) {
            ApiRequest request = new ApiRequest(
                    ApiRequest.Kind.READ,
                    LOOKUP_PATH,
                    cursor == null
                            ? Map.of("idempotency_keys", keys)
                            : Map.of("idempotency_keys", keys, "cursor", cursor),
                    (reply, isAuthentic) -> ((Receipts) reply).receipts() != null);
            Receipts page = executor.execute(request, new SessionTokens(), Receipts.class);
            receipts.addAll(requireNonNull(page.receipts()));
            if (isLastPage(cursor, page.nextCursor())) {
                return receipts;
            }
            cursor = page.nextCursor();
        }
    }

    @Override
    public void close() {
        executor.close();
    }
}
