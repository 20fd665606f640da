package dev.payoutdb.cli.deployment;

import static com.google.common.base.Verify.verify;

import com.google.common.base.VerifyException;
import dev.payoutdb.cli.bank.BlockingAdapter;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.MaskedNumbers;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.BankCapabilities;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import dev.payoutdb.server.gateway.BankProvider.SubmitResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Checks an adapter and its bank against what the gateway relies on. A violation is a {@link VerifyException}. */
record AdapterContract(BlockingAdapter adapter, Duration timeout) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
    private static final String ORIGIN = "0123456789abcdef0123456789abcdef0123";
    private static final String UNKNOWN_CURSOR = "payoutdb-unknown-cursor";

    /** {@code matchIndex} is the index of the first of {@code receipts} among the entries. {@code lastCursor} led to the last page. */
    private record LogScan(List<Receipt> receipts, long matchIndex, long entryCount, String lastCursor) {}

    /** Pays {@code request} and two copies with other keys, and tells {@code onPassed} about each rule that holds. */
    void verifyRules(PayoutRequest request, Consumer<String> onPassed) throws Exception {
        String key = request.getIdempotencyKey();
        String lateKey = key.substring(0, key.length() - 1) + "-";
        verifyCapabilities();

        SubmitResult late =
                submitPayout(request.toBuilder().setIdempotencyKey(lateKey).build(), Duration.ofSeconds(-1));
        verify(
                late instanceof SubmitResult.NotWritten,
                "A submission after its deadline must give NotWritten, and gave %s",
                late);
        onPassed.accept(
                "The adapter becomes ready, declares the evidence that a restore needs, and writes nothing after a deadline");

        SubmitResult result = submitPayout(request, timeout);
        verify(result instanceof SubmitResult.Answered, "A submission must give Answered, and gave %s", result);
        String receiptId = verifyOnlyReceipt("The reply", ((SubmitResult.Answered) result).receipts(), request);
        onPassed.accept("A submission returns a receipt that matches the payout and its whole key");

        verifySource(
                "The lookup",
                () -> readPage((bank, onResult) -> bank.lookUpReceipts(List.of(key), onResult))
                        .receipts(),
                request,
                receiptId);
        verify(
                readPage((bank, onResult) -> bank.lookUpReceipts(List.of(lateKey), onResult))
                        .receipts()
                        .isEmpty(),
                "The lookup has a receipt for a key that was never sent");
        onPassed.accept("A lookup returns that receipt once, and none for an unsent key");

        verifySource("The log", () -> scanLog("", Set.of(key, lateKey)).receipts(), request, receiptId);
        onPassed.accept("The log ends, and has that receipt once");

        boolean echoesOrigins = adapter.callAdapter((bank, onResult) -> onResult.accept(bank.echoesOrigins()));
        // With one key below the first and one above it, a log that is sorted by key fails in either direction.
        for (String prefix : List.of("0", "z")) {
            verifyLogGrowsAtEnd(request.toBuilder()
                    .setOrigin(echoesOrigins ? ORIGIN : "")
                    .setIdempotencyKey(prefix + key.substring(1))
                    .build());
        }
        onPassed.accept("The log is oldest first, and a stored cursor leads to each new receipt");

        verifyUnknownCursor();
        onPassed.accept("An unknown cursor makes the log start again");
    }

    private BankCapabilities getCapabilities() {
        return adapter.callAdapter((bank, onResult) -> onResult.accept(bank.getCapabilities()));
    }

    /** An adapter may learn the capabilities from a reply. */
    private void verifyCapabilities() throws Exception {
        waitUntilReady();
        var _ = readAfterThrottling((bank, onResult) -> bank.probeBank(List.of(), onResult));
        Optional<String> defect = getCapabilities().findDefect();
        verify(defect.isEmpty(), "%s. The cluster sends nothing through such a bank", defect.orElse(""));
    }

    /** The cluster reads on from a stored cursor, so it would miss a receipt that appears before that. */
    private void verifyLogGrowsAtEnd(PayoutRequest request) throws Exception {
        Set<String> keys = Set.of(request.getIdempotencyKey());
        LogScan before = scanLog("", keys);
        SubmitResult result = submitPayout(request, timeout);
        verify(result instanceof SubmitResult.Answered, "A submission must give Answered, and gave %s", result);
        waitUntil(() -> !scanLog("", keys).receipts().isEmpty(), "The log has no receipt");
        LogScan after = scanLog("", keys);
        verify(
                after.receipts().getFirst().getOrigin().equalsIgnoreCase(request.getOrigin()),
                "The bank states that it echoes origins, and its log lacks origin=%s",
                request.getOrigin());
        long index = after.matchIndex();
        verify(
                index >= before.entryCount(),
                "The log must be oldest first, but a new receipt has index=%s, before some of the %s earlier entries",
                index,
                before.entryCount());
        verify(
                !scanLog(before.lastCursor(), keys).receipts().isEmpty(),
                "A read from the cursor of the log's last page must reach later receipts, and did not");
    }

    /** Any other failure would block the log for ever once a cursor expires, and any other page would skip receipts. */
    private void verifyUnknownCursor() throws Exception {
        List<Receipt> firstReceipts =
                readPage((bank, onResult) -> bank.readReceiptLog("", onResult)).receipts();
        ReadResult result = readAfterThrottling((bank, onResult) -> bank.readReceiptLog(UNKNOWN_CURSOR, onResult));
        boolean restartsLog = result instanceof ReadResult.Page page
                && !page.receipts().isEmpty()
                && !firstReceipts.isEmpty()
                && firstReceipts
                        .getFirst()
                        .getReceiptId()
                        .equals(page.receipts().getFirst().getReceiptId());
        verify(
                restartsLog || result.equals(ReadResult.Failed.CURSOR_REJECTED),
                "A read with an unknown cursor must give Failed.CURSOR_REJECTED or the log's first page, and gave %s",
                result instanceof ReadResult.Page ? "another page" : result);
    }

    private void verifySource(String source, Callable<List<Receipt>> reader, PayoutRequest request, String receiptId)
            throws Exception {
        waitUntil(
                () -> !reader.call().isEmpty(),
                source
                        + " has no receipt. A bank must show a payout from its acceptance on, or a restored cluster sends it again. It showed none");
        verify(
                verifyOnlyReceipt(source, reader.call(), request).equals(receiptId),
                "%s has another receipt ID than the reply",
                source);
    }

    /** Returns the ID of the one arrival in {@code entries}. A bank that settles later may have several events under that ID. */
    private String verifyOnlyReceipt(String source, List<Receipt> entries, PayoutRequest request) {
        List<Receipt> receipts = getCapabilities().maskUnechoedNumbers(entries).stream()
                .filter(entry -> !entry.hasChangeNotice())
                .toList();
        long arrivalCount = receipts.stream().anyMatch(Receipt::getSubmitted)
                ? receipts.stream().map(Receipt::getReceiptId).distinct().count()
                : receipts.size();
        verify(arrivalCount == 1, "%s has %s receipts for one payout", source, arrivalCount);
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
                MaskedNumbers.matchesEcho(request, Protos.parse(PayoutRequest.parser(), receipt.getBody())),
                "%s has another account, amount, currency or bank number than the payout",
                source);
        return receipt.getReceiptId();
    }

    private void waitUntilReady() throws Exception {
        waitUntil(
                () -> adapter.<Boolean>callAdapter((bank, onResult) -> onResult.accept(bank.isReady())),
                "The adapter is not ready");
    }

    private SubmitResult submitPayout(PayoutRequest request, Duration deadlineDelay) throws Exception {
        waitUntilReady();
        return adapter.callAdapter((bank, onResult) -> bank.submit(
                List.of(request.toByteString()), adapter.getNanoTime() + deadlineDelay.toNanos(), onResult));
    }

    /** Reads the log from {@code startCursor} to its end, and keeps the receipts of {@code keys}. */
    private LogScan scanLog(String startCursor, Set<String> keys) throws Exception {
        List<Receipt> receipts = new ArrayList<>();
        Set<String> visitedCursors = new HashSet<>();
        long entryCount = 0;
        long matchIndex = -1;
        String lastCursor;
        String nextCursor = startCursor;
        do {
            String cursor = nextCursor;
            visitedCursors.add(cursor);
            ReadResult.Page page = readPage((bank, onResult) -> bank.readReceiptLog(cursor, onResult));
            for (Receipt receipt : page.receipts()) {
                if (keys.contains(receipt.getIdempotencyKey())) {
                    matchIndex = receipts.isEmpty() ? entryCount : matchIndex;
                    receipts.add(receipt);
                }
                entryCount++;
            }
            lastCursor = cursor;
            nextCursor = page.nextCursor();
        } while (!nextCursor.isEmpty() && !visitedCursors.contains(nextCursor));
        return new LogScan(receipts, matchIndex, entryCount, lastCursor);
    }

    private ReadResult.Page readPage(BiConsumer<BankProvider, Consumer<ReadResult>> read) throws Exception {
        ReadResult result = readAfterThrottling(read);
        verify(result instanceof ReadResult.Page, "A read must give a Page, and gave %s", result);
        return (ReadResult.Page) result;
    }

    private ReadResult readAfterThrottling(BiConsumer<BankProvider, Consumer<ReadResult>> read) throws Exception {
        ReadResult result = adapter.callAdapter(read);
        if (result instanceof ReadResult.Throttled(long retryAfterMs)) {
            Thread.sleep(Math.clamp(retryAfterMs, 1_000, timeout.toMillis()));
            result = adapter.callAdapter(read);
        }
        return result;
    }

    private void waitUntil(Callable<Boolean> condition, String failure) throws Exception {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        while (!condition.call()) {
            verify(System.nanoTime() - deadlineNanos < 0, "%s after %s s", failure, timeout.toSeconds());
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
