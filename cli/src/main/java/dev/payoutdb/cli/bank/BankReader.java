package dev.payoutdb.cli.bank;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.model.Problem;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import dev.payoutdb.server.gateway.BankProviderConfig;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Reads a bank's receipts through its adapter, and repeats a read that fails. It cannot submit. It is thread-safe. */
public final class BankReader implements AutoCloseable {
    public static final String DEFAULT_ADAPTER = BankProviderConfig.DEFAULT_ADAPTER;

    /** Exceeds the time after which every adapter's call fails by itself. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(200);

    private static final long MIN_RETRY_DELAY_MS = 20;
    private static final long MAX_RETRY_DELAY_MS = 2_000;

    /** A new adapter gets this long to connect, even with a shorter retry timeout. */
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

    /** {@code authoritiesPem} is empty for the JDK's trust store. */
    public record Options(
            String adapterName,
            Map<String, String> adapterOptions,
            String authoritiesPem,
            Duration retryTimeout,
            BiConsumer<Problem, Duration> failureListener,
            Terminal terminal) {}

    /** Where a read of the log begins: at {@code cursor}, or else at or before the entry after {@code receiptId}, or else at the start. */
    public record Position(String cursor, String receiptId) {
        public static final Position START = new Position("", "");
    }

    /** {@code next} is empty at the end of the log. {@code bankAccountId} is what the reply named. */
    public record Page(List<Receipt> receipts, Optional<Position> next, Optional<String> bankAccountId) {}

    private record Attempt(ReadResult result, Optional<String> bankAccountId, boolean isTokenRefused) {}

    private final URI url;
    private final Options options;
    private final BlockingAdapter adapter;
    private final long connectDeadlineNanos;

    public BankReader(URI url, String token, Options options) {
        this.url = url;
        this.options = options;
        adapter = new BlockingAdapter(
                new BankProviderConfig(
                        options.adapterName(),
                        url,
                        token,
                        new BankProvider.Limits(1, 0),
                        Set.of(),
                        false,
                        new BankProviderConfig.Connection("", "", options.authoritiesPem(), null, ""),
                        true,
                        options.adapterOptions(),
                        null),
                CALL_TIMEOUT,
                options.terminal());
        connectDeadlineNanos = System.nanoTime() + CONNECT_TIMEOUT.toNanos();
    }

    public URI getUrl() {
        return url;
    }

    public Page readLogPage(Position position) {
        Attempt attempt = readWithRetries((bank, onResult) -> {
            if (position.receiptId().isEmpty()) {
                bank.readReceiptLog(position.cursor(), onResult);
            } else {
                bank.readReceiptLogAfter(position.receiptId(), onResult);
            }
        });
        ReadResult.Page page = (ReadResult.Page) attempt.result();
        // Some banks mark the last page by repeating the request's cursor.
        return new Page(
                page.receipts(),
                Optional.of(page.nextCursor())
                        .filter(cursor -> !cursor.isEmpty() && !cursor.equals(position.cursor()))
                        .map(cursor -> new Position(cursor, "")),
                attempt.bankAccountId());
    }

    /** Returns every receipt of up to 1,000 keys, duplicates included. */
    public List<Receipt> lookUpReceipts(List<String> keys) {
        Attempt attempt = readWithRetries((bank, onResult) -> bank.lookUpReceipts(keys, onResult));
        return ((ReadResult.Page) attempt.result()).receipts();
    }

    /** Returns an attempt whose result is a page. */
    private Attempt readWithRetries(BiConsumer<BankProvider, Consumer<ReadResult>> read) {
        while (System.nanoTime() - connectDeadlineNanos < 0
                && !adapter.<Boolean>callAdapter((bank, onResult) -> onResult.accept(bank.isReady()))) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(MIN_RETRY_DELAY_MS));
        }
        long deadlineNanos = System.nanoTime() + options.retryTimeout().toNanos();
        for (long delayMs = MIN_RETRY_DELAY_MS; ; delayMs = Math.min(2 * delayMs, MAX_RETRY_DELAY_MS)) {
            Attempt attempt = adapter.callAdapter((bank, onAttempt) -> read.accept(
                    bank,
                    result -> onAttempt.accept(new Attempt(result, bank.findBankAccountId(), bank.isTokenRefused()))));
            switch (attempt.result()) {
                case ReadResult.Page _ -> {
                    return attempt;
                }
                case ReadResult.Throttled(long retryAfterMs) ->
                    waitForRetry("It throttles the reads", Math.max(delayMs, retryAfterMs), deadlineNanos);
                case ReadResult.Failed(String reason) -> {
                    if (attempt.isTokenRefused()) {
                        throw new CommandException(
                                ExitCodes.UNAUTHORIZED, "The provider %s refuses the token: %s".formatted(url, reason));
                    }
                    waitForRetry(reason + describeUnreadiness(), delayMs, deadlineNanos);
                }
            }
        }
    }

    /** A read without a connection does not say why there is none. */
    private String describeUnreadiness() {
        return adapter.callAdapter(
                (bank, onResult) -> onResult.accept(bank.isReady() ? "" : " (" + bank.getUnreadyReason() + ")"));
    }

    private void waitForRetry(String reason, long delayMs, long deadlineNanos) {
        String detail = "Cannot read the provider %s: %s".formatted(url, reason);
        Duration delay = Duration.ofMillis(delayMs);
        if (System.nanoTime() + delay.toNanos() - deadlineNanos > 0) {
            throw new CommandException(ExitCodes.UNAVAILABLE, detail);
        }
        options.failureListener().accept(new Problem(0, "bank_unavailable", detail, null, null, null), delay);
        try {
            Thread.sleep(delay);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CommandException(detail, e);
        }
    }

    @Override
    public void close() {
        adapter.close();
    }
}
