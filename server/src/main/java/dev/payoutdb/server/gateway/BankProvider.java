package dev.payoutdb.server.gateway;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.lifecycle.Conflicts;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.MaskedNumbers;
import dev.payoutdb.core.payout.PaymentHash;
import dev.payoutdb.core.payout.PayoutValidator;
import dev.payoutdb.core.payout.RequestHash;
import dev.payoutdb.core.proto.ChangeNotice;
import dev.payoutdb.core.proto.PaymentTrace;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.Severity;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * The gateway's adapter to one bank. All methods are called on the gateway's event loop and must not block. Each
 * callback runs exactly once, on that loop, after the call has returned, and within a bounded time.
 *
 * <p>The bank does not deduplicate. An adapter must never repeat a submission, and must not use a client that does.
 */
public interface BankProvider extends AutoCloseable {
    /** A longer {@code Retry-After} is shortened to this. */
    long MAX_RETRY_AFTER_MS = 86_400_000;

    /** Returns the bank's present limits. */
    Limits getLimits();

    /**
     * Returns the longest time from a request's arrival until its receipts appear in lookups and in the log, if the bank
     * itself states one. It takes the place of the setting {@code receipt_lag_bound_ms}, so too low a value can pay twice.
     */
    default OptionalLong findReceiptLagBoundMs() {
        return OptionalLong.empty();
    }

    /**
     * Returns the account that the bank named in the reply whose callback is running, or ran last. It is empty for a bank that names
     * none. It must tell production from a sandbox, so take it from the reply, and never from the adapter's configuration.
     */
    default Optional<String> findBankAccountId() {
        return Optional.empty();
    }

    /** Returns what the bank offers. The gateway asks after each probe, and uses no bank that has a {@linkplain BankCapabilities#findDefect defect}. */
    default BankCapabilities getCapabilities() {
        return BankCapabilities.FULL;
    }

    /** Returns whether the bank is reachable and a submission could be written now, without a handshake. */
    boolean isReady();

    /** Returns, for operators, why {@link #isReady} is false. */
    default String getUnreadyReason() {
        return "The adapter is not ready";
    }

    /**
     * Sends one request, at most once.
     *
     * @param bodies serialized {@code PayoutRequest}s
     * @param deadlineNanos a time of the loop's clock. The adapter checks it immediately before the first byte of the payouts, and
     *     answers {@link SubmitResult.NotWritten} if it has passed.
     */
    void submit(List<ByteString> bodies, long deadlineNanos, Consumer<SubmitResult> onResult);

    /**
     * Sends one request, at most once, if {@code gate} permits it. The gateway calls only this form. An adapter that
     * overrides it, to encode the request before it asks and to report the end of the write, leaves fewer payouts
     * uncertain when the gateway dies.
     */
    default void submit(List<ByteString> bodies, long deadlineNanos, WriteGate gate, Consumer<SubmitResult> onResult) {
        gate.requestPermission(permitted -> {
            if (permitted && isReady()) {
                submit(bodies, deadlineNanos, onResult);
                gate.reportWritten();
            } else {
                onResult.accept(
                        new SubmitResult.NotWritten(permitted ? "The adapter is not ready" : WriteGate.DENIAL_REASON));
            }
        });
    }

    /** Reads every receipt of up to 1,000 keys, duplicates included. */
    void lookUpReceipts(List<String> idempotencyKeys, Consumer<ReadResult> onResult);

    /**
     * Reads one page of the bank's receipt log, oldest first. The log must grow only at its end.
     *
     * @param cursor empty for the first page, and then the previous page's {@code nextCursor}
     */
    void readReceiptLog(String cursor, Consumer<ReadResult> onResult);

    /**
     * Makes the read with which the gateway checks the bank: a lookup of {@code idempotencyKeys}, or if there are none, a read of any
     * number of the log's first receipts. An adapter may override it to use a shorter timeout, or to refresh the bank's limits.
     */
    default void probeBank(List<String> idempotencyKeys, Consumer<ReadResult> onResult) {
        if (idempotencyKeys.isEmpty()) {
            readReceiptLog("", onResult);
        } else {
            lookUpReceipts(idempotencyKeys, onResult);
        }
    }

    /** Reads a page that begins at or before the entry after {@code receiptId}. Overriding it shortens the audit of a time range, and lets a gateway read several pages at once. */
    default void readReceiptLogAfter(String receiptId, Consumer<ReadResult> onResult) {
        readReceiptLog("", onResult);
    }

    /**
     * Returns whether the bank keeps a payout's {@code origin}, and repeats it in every entry that echoes the payout. Submitted
     * payouts then have one, and a receipt without one counts as another system's.
     */
    default boolean echoesOrigins() {
        return false;
    }

    /** Returns whether the bank refused the token in its last refusal of a read. An audit then ends instead of repeating the read. */
    default boolean isTokenRefused() {
        return false;
    }

    /** Returns what operators must know of the bank, apart from {@link #getUnreadyReason}. {@code status} shows each. */
    default List<Problem> listProblems() {
        return List.of();
    }

    /** Returns whether the adapter passes accepted payouts on later. It is then closed as soon as the topology no longer names it. */
    default boolean deliversInBackground() {
        return false;
    }

    /**
     * Tells an adapter that {@linkplain #deliversInBackground delivers in the background}, before its closing, that its retired bank has
     * left the topology. The cluster may now replace the payouts that it has yet to pass on. Any thread may call it.
     */
    default void reportBankRemoved() {}

    /** Releases connections and threads. It may block, and is not called on the loop. */
    @Override
    default void close() {}

    /**
     * Builds a receipt whose body and hash come from {@code echoedRequest}, the payout that the bank says it got. Asterisks stand for the
     * characters of a bank number that the bank hides.
     */
    static Receipt createReceipt(PayoutRequest echoedRequest, String receiptId, boolean declined) {
        String origin = echoedRequest.getOrigin();
        ByteString body = (origin.isEmpty() && echoedRequest.getMovedPayDate().isEmpty()
                        ? echoedRequest
                        : echoedRequest.toBuilder()
                                .clearOrigin()
                                .clearMovedPayDate()
                                .build())
                .toByteString();
        Receipt.Builder receipt = Receipt.newBuilder();
        if (MaskedNumbers.isMasked(echoedRequest.getDestination())) {
            receipt.setMaskedEcho(MaskedNumbers.createEcho(echoedRequest));
        }
        return receipt.setOrigin(origin)
                .setIdempotencyKey(echoedRequest.getIdempotencyKey())
                .setReceiptId(receiptId)
                .setDeclined(declined)
                .setRequestHash(RequestHash.compute(body))
                .setPaymentHash(PaymentHash.compute(echoedRequest))
                .setBody(body)
                .build();
    }

    /** Builds the receipt of a payout that the bank has accepted. Its later result must have the same {@code receiptId}. */
    static Receipt createAcceptance(PayoutRequest echoedRequest, String receiptId) {
        return createReceipt(echoedRequest, receiptId, false).toBuilder()
                .setSubmitted(true)
                .build();
    }

    /**
     * Returns {@code receipt} for a lookup that cannot confirm a failure of its payout, because the bank may still pay it, or may have
     * reported more than the adapter has read. No replacement of that payout is sent meanwhile.
     */
    static Receipt markUnconfirmed(Receipt receipt) {
        return receipt.toBuilder().setIsUnconfirmed(true).build();
    }

    /** Returns {@code receipt} with the network's trace number and the settlement date. Either is empty if it is unknown. */
    static Receipt addTrace(Receipt receipt, String traceNumber, String settlementDate) {
        return traceNumber.isEmpty() && settlementDate.isEmpty()
                ? receipt
                : receipt.toBuilder()
                        .setTrace(PaymentTrace.newBuilder()
                                .setTraceNumber(truncateDetail(traceNumber))
                                .setSettlementDate(truncateDetail(settlementDate)))
                        .build();
    }

    /** Builds a notification of change, which moves no money. {@code receiptId} is that of the notification itself. */
    static Receipt createChangeNotice(String idempotencyKey, String receiptId, String code, String correctedData) {
        checkArgument(!idempotencyKey.isEmpty(), "idempotencyKey must not be empty");
        return Receipt.newBuilder()
                .setIdempotencyKey(idempotencyKey)
                .setReceiptId(receiptId)
                .setChangeNotice(ChangeNotice.newBuilder()
                        .setReceiptId(truncateDetail(receiptId))
                        .setCode(truncateDetail(code))
                        .setCorrectedData(truncateDetail(correctedData)))
                .build();
    }

    private static String truncateDetail(String text) {
        return Ascii.truncate(text, PayoutValidator.MAX_KEY_LENGTH, "...");
    }

    /** Builds the dishonor of a return: the bank has sent the returned money to the worker's bank again. It becomes a conflict. */
    static Receipt createDishonor(String idempotencyKey, String receiptId, String code) {
        return createInvalidReceipt(idempotencyKey, receiptId, false, "it dishonors a return").toBuilder()
                .setUnknownResult(Conflicts.DISHONORED_RESULT)
                .setCode(truncateDetail(code))
                .build();
    }

    /** Builds a return: the money of the receipt {@code returnedReceiptId} came back. It is not an arrival. */
    static Receipt createReturn(PayoutRequest echoedRequest, String receiptId, String returnedReceiptId, String code) {
        checkArgument(!returnedReceiptId.isEmpty(), "returnedReceiptId must not be empty");
        return createReceipt(echoedRequest, receiptId, true).toBuilder()
                .setReturnedReceiptId(returnedReceiptId)
                .setCode(code)
                .build();
    }

    /**
     * Builds a return that does not echo its payout.
     *
     * @param idempotencyKey empty if the record has none, so that every shard searches for {@code returnedReceiptId}
     * @param isWhole true only if no field of the record could state an amount. Any other return is a conflict.
     */
    static Receipt createReturnWithoutEcho(
            String idempotencyKey, String receiptId, String returnedReceiptId, String code, boolean isWhole) {
        checkArgument(!returnedReceiptId.isEmpty(), "returnedReceiptId must not be empty");
        String reason = "it returns receipt_id=%s, and has no readable echo of the payout".formatted(returnedReceiptId);
        return createInvalidReceipt(idempotencyKey, receiptId, false, reason).toBuilder()
                .setReturnedReceiptId(returnedReceiptId)
                .setCode(code)
                .setLacksAmount(isWhole)
                .build();
    }

    /** Returns the result of a submission whose reply had {@code receipts}. An invalid one makes it unknown. */
    static SubmitResult createAnswer(List<Receipt> receipts) {
        for (Receipt receipt : receipts) {
            if (receipt.hasChangeNotice()) {
                return new SubmitResult.Unknown("The reply has a notification of change instead of a receipt");
            }
            if (!receipt.getInvalidReason().isEmpty()) {
                return new SubmitResult.Unknown("The reply has an invalid receipt: " + receipt.getInvalidReason());
            }
        }
        return new SubmitResult.Answered(receipts);
    }

    /**
     * Builds the stand-in for a record of a lookup or of the log that cannot be read as a receipt.
     *
     * @param idempotencyKey empty if it is unreadable too, as is {@code receiptId}
     * @param mayBeReplacement false only if the record certainly has no {@code replaces}
     */
    static Receipt createInvalidReceipt(
            String idempotencyKey, String receiptId, boolean mayBeReplacement, String reason) {
        String key = idempotencyKey;
        try {
            PayoutValidator.validateKey("idempotency_key", key);
        } catch (InvalidPayoutException _) {
            // No payout has this key, so withholding it would protect nothing.
            key = "";
        }
        return Receipt.newBuilder()
                .setIdempotencyKey(key)
                .setReceiptId(Ascii.truncate(receiptId, PayoutValidator.MAX_KEY_LENGTH, "..."))
                .setMayBeReplacement(mayBeReplacement)
                .setMayBeReturn(true)
                .setInvalidReason(reason)
                .build();
    }

    /** A condition of the subject {@code bank}. {@code code} is in snake case, and the texts are sentences. */
    record Problem(String code, Severity severity, String message, String remedy) {}

    /**
     * What the bank accepts.
     *
     * @param maxRequestsPerSecond covers submissions and reads together; 0 for no limit
     */
    record Limits(int maxPayoutsPerRequest, int maxRequestsPerSecond) {
        public Limits {
            checkArgument(maxPayoutsPerRequest >= 1, "maxPayoutsPerRequest must be >= 1, was %s", maxPayoutsPerRequest);
            checkArgument(maxRequestsPerSecond >= 0, "maxRequestsPerSecond must be >= 0, was %s", maxRequestsPerSecond);
        }
    }

    /** {@link Throttled}, {@link Rejected} and {@link NotWritten} cause the payouts to be sent again, so they need proof. */
    sealed interface SubmitResult {
        /** The bank answered. Each receipt comes from {@link #createReceipt} or {@link #createAcceptance}. */
        record Answered(List<Receipt> receipts) implements SubmitResult {}

        /** The bank refused the request without processing it (HTTP 429). {@code retryAfterMs} is 0 if it named none. */
        record Throttled(long retryAfterMs) implements SubmitResult {}

        /**
         * The bank refused the whole request for another cause than its rate, and processed none of it.
         *
         * @param mayConcernOnePayout whether one of the payouts may be the cause, so that the others should be sent without it
         */
        record Rejected(String reason, boolean mayConcernOnePayout) implements SubmitResult {}

        /** No byte of any payout was passed to the operating system, and none will be. */
        record NotWritten(String reason) implements SubmitResult {}

        /** Anything else, such as a timeout, a reset or a 5xx. The bank may have the payouts, now or later. */
        record Unknown(String reason) implements SubmitResult {}
    }

    sealed interface ReadResult {
        /** {@code nextCursor} is empty for a lookup and at the end of the log. */
        record Page(List<Receipt> receipts, String nextCursor) implements ReadResult {}

        record Throttled(long retryAfterMs) implements ReadResult {}

        record Failed(String reason) implements ReadResult {
            /** The bank no longer accepts the cursor, so its log is read again from the start. */
            public static final Failed CURSOR_REJECTED = new Failed("The provider rejected the cursor");
        }
    }
}
