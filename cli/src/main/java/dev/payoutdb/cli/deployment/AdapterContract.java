package dev.payoutdb.cli.deployment;

import static com.google.common.base.Verify.verify;

import com.google.common.base.VerifyException;
import dev.payoutdb.core.payout.PaymentHash;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import dev.payoutdb.server.gateway.BankProvider.SubmitResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Checks an adapter and its bank against what the gateway relies on. A violation is a {@link VerifyException}. */
record AdapterContract(BankProvider adapter, EventLoop loop, Duration timeout) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final String UNKNOWN_CURSOR = "payoutdb-unknown-cursor";

    /** Pays {@code request} once, and tells {@code onPassed} about each rule that holds. */
    void verifyRules(PayoutRequest request, Consumer<String> onPassed) throws Exception {
        String key = request.getIdempotencyKey();
        String lateKey = key.substring(0, key.length() - 1) + "-";
        SubmitResult late =
                submitPayout(request.toBuilder().setIdempotencyKey(lateKey).build(), Duration.ofSeconds(-1));
        verify(
                late instanceof SubmitResult.NotWritten,
                "A submission after its deadline must give NotWritten, and gave %s",
                late);
        onPassed.accept("The adapter becomes ready, and writes nothing after a deadline");

        SubmitResult result = submitPayout(request, timeout);
        verify(result instanceof SubmitResult.Answered, "A submission must give Answered, and gave %s", result);
        String receiptId = verifyOnlyReceipt("The reply", ((SubmitResult.Answered) result).receipts(), request);
        onPassed.accept("A submission returns a receipt that matches the payout and its whole key");

        verifySource(
                "The lookup",
                () -> readPage(onResult -> adapter.lookUpReceipts(List.of(key), onResult))
                        .receipts(),
                request,
                receiptId);
        verify(
                readPage(onResult -> adapter.lookUpReceipts(List.of(lateKey), onResult))
                        .receipts()
                        .isEmpty(),
                "The lookup has a receipt for a key that was never sent");
        onPassed.accept("A lookup returns that receipt once, and none for an unsent key");

        verifySource("The log", () -> readLog(Set.of(key, lateKey)), request, receiptId);
        onPassed.accept("The log ends, and has that receipt once");

        verifyUnknownCursor();
        onPassed.accept("An unknown cursor makes the log start again");
    }

    /** Any other failure would block the log for ever once a cursor expires, and any other page would skip receipts. */
    private void verifyUnknownCursor() throws Exception {
        List<Receipt> firstReceipts =
                readPage(onResult -> adapter.readReceiptLog("", onResult)).receipts();
        ReadResult result = readAfterThrottling(onResult -> adapter.readReceiptLog(UNKNOWN_CURSOR, onResult));
        boolean restartsLog = result instanceof ReadResult.Page page
                && !page.receipts().isEmpty()
                && firstReceipts.indexOf(page.receipts().getFirst()) == 0;
        verify(
                restartsLog || result.equals(ReadResult.Failed.CURSOR_REJECTED),
                "A read with an unknown cursor must give Failed.CURSOR_REJECTED or the log's first page, and gave %s",
                result instanceof ReadResult.Page ? "another page" : result);
    }

    private void verifySource(String source, Callable<List<Receipt>> reader, PayoutRequest request, String receiptId)
            throws Exception {
        waitUntil(() -> !reader.call().isEmpty(), source + " has no receipt");
        verify(
                verifyOnlyReceipt(source, reader.call(), request).equals(receiptId),
                "%s has another receipt ID than the reply",
                source);
    }

    private static String verifyOnlyReceipt(String source, List<Receipt> receipts, PayoutRequest request) {
        verify(receipts.size() == 1, "%s has %s receipts for one payout", source, receipts.size());
        Receipt receipt = receipts.getFirst();
        verify(
                receipt.getInvalidReason().isEmpty() && !receipt.getReceiptId().isEmpty(),
                "%s has an unreadable receipt: %s",
                source,
                receipt.getInvalidReason());
        verify(
                receipt.getIdempotencyKey().equals(request.getIdempotencyKey()),
                "%s has changed the key %s to %s",
                source,
                request.getIdempotencyKey(),
                receipt.getIdempotencyKey());
        verify(
                receipt.getPaymentHash().equals(PaymentHash.compute(request)),
                "%s has another account, amount, currency or bank number than the payout",
                source);
        return receipt.getReceiptId();
    }

    private SubmitResult submitPayout(PayoutRequest request, Duration deadlineDelay) throws Exception {
        waitUntil(
                () -> this.<Boolean>callAdapter(onResult -> onResult.accept(adapter.isReady())),
                "The adapter is not ready");
        return callAdapter(onResult ->
                adapter.submit(List.of(request.toByteString()), loop.nanoTime() + deadlineDelay.toNanos(), onResult));
    }

    private List<Receipt> readLog(Set<String> keys) throws Exception {
        List<Receipt> receipts = new ArrayList<>();
        Set<String> visitedCursors = new HashSet<>();
        String nextCursor = "";
        while (visitedCursors.add(nextCursor)) {
            String cursor = nextCursor;
            ReadResult.Page page = readPage(onResult -> adapter.readReceiptLog(cursor, onResult));
            page.receipts().stream()
                    .filter(receipt -> keys.contains(receipt.getIdempotencyKey()))
                    .forEach(receipts::add);
            nextCursor = page.nextCursor();
        }
        return receipts;
    }

    private ReadResult.Page readPage(Consumer<Consumer<ReadResult>> read) throws Exception {
        ReadResult result = readAfterThrottling(read);
        verify(result instanceof ReadResult.Page, "A read must give a Page, and gave %s", result);
        return (ReadResult.Page) result;
    }

    private ReadResult readAfterThrottling(Consumer<Consumer<ReadResult>> read) throws Exception {
        ReadResult result = callAdapter(read);
        if (result instanceof ReadResult.Throttled(long retryAfterMs)) {
            Thread.sleep(Math.clamp(retryAfterMs, 1_000, timeout.toMillis()));
            result = callAdapter(read);
        }
        return result;
    }

    private <R> R callAdapter(Consumer<Consumer<R>> call) throws Exception {
        CompletableFuture<R> result = new CompletableFuture<>();
        loop.execute(() -> call.accept(result::complete));
        return result.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
    }

    private void waitUntil(Callable<Boolean> condition, String failure) throws Exception {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.call()) {
            verify(System.nanoTime() - deadlineNanos < 0, "%s after %s s", failure, timeout.toSeconds());
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
