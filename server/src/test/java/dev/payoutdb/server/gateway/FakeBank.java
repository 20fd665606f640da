package dev.payoutdb.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.ReadResult;
import dev.payoutdb.core.proto.Receipt;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** A provider on a manual loop that records every arrival. */
final class FakeBank implements BankProvider {
    enum Behavior {
        ANSWER,
        THROTTLE,
        NOT_WRITTEN,
        LOSE_REPLY
    }

    final List<Receipt> receipts = new ArrayList<>();
    final List<Integer> requestSizes = new ArrayList<>();
    Limits limits = new Limits(1_000, 0);
    Supplier<Behavior> nextBehavior = () -> Behavior.ANSWER;
    /** Gives the result of a request instead of {@link #nextBehavior}. */
    Function<List<ByteString>, Optional<SubmitResult>> findFailure = _ -> Optional.empty();

    Optional<ReadResult> probeOverride = Optional.empty();
    Optional<String> accountId = Optional.empty();
    long probeLatencyMs;
    int probeCount;
    int lookupCount;
    boolean ready = true;
    boolean failsReads;
    boolean rejectsCursors;
    long latencyMs = 40;
    int logPageSize = 100;
    int logReadCount;
    int readAfterCount;
    /** Answers the reads that begin after a receipt's ID. */
    BiConsumer<String, Consumer<ReadResult>> readAfter =
            (receiptId, onResult) -> readReceiptLog("" + (Integer.parseInt(receiptId.substring(1)) + 1), onResult);

    /** How many of its first entries each page of the log lacks. */
    int omittedEntryCount;

    /** How long the adapter is unready after each submission, as when it is short of CPU. */
    long submitCostMs;

    private long busyUntilMs = Long.MIN_VALUE;

    private final ManualLoop loop;

    FakeBank(ManualLoop loop) {
        this.loop = loop;
    }

    List<String> getArrivedKeys() {
        return receipts.stream().map(Receipt::getIdempotencyKey).toList();
    }

    Receipt recordArrival(ByteString body) {
        receipts.add(
                BankProvider.createReceipt(Protos.parse(PayoutRequest.parser(), body), "r" + receipts.size(), false));
        return receipts.getLast();
    }

    @Override
    public Limits getLimits() {
        return limits;
    }

    @Override
    public boolean isReady() {
        return ready && loop.monotonicMillis() >= busyUntilMs;
    }

    @Override
    public void submit(List<ByteString> bodies, long deadlineNanos, Consumer<SubmitResult> onResult) {
        assertThat(bodies.size()).isBetween(1, limits.maxPayoutsPerRequest());
        assertThat(loop.nanoTime()).isLessThan(deadlineNanos);
        requestSizes.add(bodies.size());
        busyUntilMs = loop.monotonicMillis() + submitCostMs;
        SubmitResult result = findFailure.apply(bodies).orElseGet(() -> switch (nextBehavior.get()) {
            case ANSWER ->
                new SubmitResult.Answered(
                        bodies.stream().map(this::recordArrival).toList());
            case THROTTLE -> new SubmitResult.Throttled(0);
            case NOT_WRITTEN -> new SubmitResult.NotWritten("connection closed");
            case LOSE_REPLY -> {
                bodies.forEach(this::recordArrival);
                yield new SubmitResult.Unknown("connection reset");
            }
        });
        loop.schedule(latencyMs, () -> onResult.accept(result));
    }

    @Override
    public void lookUpReceipts(List<String> idempotencyKeys, Consumer<ReadResult> onResult) {
        lookupCount++;
        Set<String> keys = new HashSet<>(idempotencyKeys);
        answerRead(
                receipts.stream()
                        .filter(receipt -> keys.contains(receipt.getIdempotencyKey()))
                        .toList(),
                "",
                onResult);
    }

    /** Probes are not counted as reads, and pass while only those fail. */
    @Override
    public void probeBank(List<String> idempotencyKeys, Consumer<ReadResult> onResult) {
        probeCount++;
        ReadResult result = probeOverride.orElseGet(() -> new ReadResult.Page(
                receipts.stream()
                        .filter(receipt -> idempotencyKeys.contains(receipt.getIdempotencyKey()))
                        .toList(),
                ""));
        loop.schedule(probeLatencyMs, () -> onResult.accept(result));
    }

    @Override
    public Optional<String> findBankAccountId() {
        return accountId;
    }

    @Override
    public void readReceiptLog(String cursor, Consumer<ReadResult> onResult) {
        logReadCount++;
        if (rejectsCursors && !cursor.isEmpty()) {
            loop.schedule(latencyMs, () -> onResult.accept(ReadResult.Failed.CURSOR_REJECTED));
            return;
        }
        int start = cursor.isEmpty() ? 0 : Integer.parseInt(cursor);
        int end = Math.min(receipts.size(), start + logPageSize);
        answerRead(
                List.copyOf(receipts.subList(start + omittedEntryCount, end)),
                end < receipts.size() ? "" + end : "",
                onResult);
    }

    @Override
    public void readReceiptLogAfter(String receiptId, Consumer<ReadResult> onResult) {
        readAfterCount++;
        readAfter.accept(receiptId, onResult);
    }

    private void answerRead(List<Receipt> page, String nextCursor, Consumer<ReadResult> onResult) {
        ReadResult result =
                failsReads ? new ReadResult.Failed("HTTP status 500") : new ReadResult.Page(page, nextCursor);
        loop.schedule(latencyMs, () -> onResult.accept(result));
    }
}
