import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.json.PayoutJson;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProviderConfig;
import dev.payoutdb.server.gateway.BankProviderFactory;
import dev.payoutdb.server.gateway.http.ProviderJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A small, complete adapter for the API of docs/adapters.md, to copy and change. Each call blocks its own virtual
 * thread, and opens its own connection. It uses the JDK's trust store, no client certificate and no proxy.
 */
public final class ExampleAdapter implements BankProvider {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int TIMEOUT_MS = 120_000;
    private static final int MAX_LOOKUP_PAGES = 1_000;
    private static final int MAX_REPLY_BYTES = 12 << 20;

    static {
        // HttpURLConnection would reuse a connection that the bank closes without saying so, and lose a submission in it.
        System.setProperty("http.keepAlive", "false");
    }

    private final BankProviderConfig config;
    private final EventLoop loop;

    /** The account that the reply of the current call has named. Each call has its own thread. */
    private final ThreadLocal<String> replyAccountId = new ThreadLocal<>();

    /** That of the reply whose callback is running. Only the loop uses it. */
    private Optional<String> deliveredAccountId = Optional.empty();

    /** What the latest reply stated, or -1. */
    private volatile long receiptLagBoundMs = -1;

    public static final class Factory implements BankProviderFactory {
        @Override
        public String getName() {
            return "example";
        }

        @Override
        public BankProvider createProvider(BankProviderConfig config, EventLoop loop) {
            return new ExampleAdapter(config, loop);
        }
    }

    private ExampleAdapter(BankProviderConfig config, EventLoop loop) {
        this.config = config;
        this.loop = loop;
    }

    @Override
    public Limits getLimits() {
        return config.limits();
    }

    @Override
    public OptionalLong findReceiptLagBoundMs() {
        long boundMs = receiptLagBoundMs;
        return boundMs < 0 ? OptionalLong.empty() : OptionalLong.of(boundMs);
    }

    @Override
    public Optional<String> findBankAccountId() {
        return deliveredAccountId;
    }

    /** Each call opens its own connection, and the gateway itself probes the bank. */
    @Override
    public boolean isReady() {
        return true;
    }

    @Override
    public void submit(List<ByteString> bodies, long deadlineNanos, Consumer<SubmitResult> onResult) {
        long systemDeadlineNanos = System.nanoTime() + (deadlineNanos - loop.nanoTime());
        // System.nanoTime stops while the host is suspended, and the wall clock does not.
        long deadlineWallClockMs = System.currentTimeMillis() + (systemDeadlineNanos - System.nanoTime()) / 1_000_000;
        runOffLoop(() -> sendPayouts(bodies, systemDeadlineNanos, deadlineWallClockMs), onResult);
    }

    @Override
    public void lookUpReceipts(List<String> keys, Consumer<ReadResult> onResult) {
        runOffLoop(() -> readLookup(keys), onResult);
    }

    /** A missing receipt can cause a resend, so a lookup has all its pages or fails. */
    private ReadResult readLookup(List<String> keys) {
        List<Receipt> receipts = new ArrayList<>();
        Map<String, Object> body = Map.of("idempotency_keys", keys);
        for (int pageIndex = 0; pageIndex < MAX_LOOKUP_PAGES; pageIndex++) {
            ReadResult result = readPage("/v1/receipts/lookup", body, "receipts");
            if (!(result instanceof ReadResult.Page page) || page.receipts() == null) {
                return result;
            }
            receipts.addAll(page.receipts());
            if (page.nextCursor() == null || page.nextCursor().isEmpty()) {
                return new ReadResult.Page(receipts, "");
            }
            body = Map.of("idempotency_keys", keys, "cursor", page.nextCursor());
        }
        return new ReadResult.Failed("The pages of the lookup do not end");
    }

    @Override
    public void readReceiptLog(String cursor, Consumer<ReadResult> onResult) {
        String query = cursor.isEmpty() ? "" : "&cursor=" + URLEncoder.encode(cursor, StandardCharsets.UTF_8);
        runOffLoop(() -> readPage("/v1/receipts?limit=200" + query, Map.of(), "data"), onResult);
    }

    private <R> void runOffLoop(Supplier<R> call, Consumer<R> onResult) {
        Thread.startVirtualThread(() -> {
            R result = call.get();
            Optional<String> accountId = Optional.ofNullable(replyAccountId.get());
            loop.execute(() -> {
                deliveredAccountId = accountId;
                onResult.accept(result);
            });
        });
    }

    private SubmitResult sendPayouts(List<ByteString> bodies, long deadlineNanos, long deadlineWallClockMs) {
        boolean mayBeWritten = false;
        try {
            byte[] json = encodePayouts(bodies);
            HttpURLConnection connection = openConnection("/v1/submissions", json.length);
            if (System.nanoTime() - deadlineNanos >= 0 || System.currentTimeMillis() > deadlineWallClockMs) {
                connection.disconnect();
                return new SubmitResult.NotWritten("The deadline has passed");
            }
            mayBeWritten = true;
            int status = sendRequest(connection, json);
            if (status == 401 || config.notProcessedStatuses().contains(status)) {
                return new SubmitResult.Rejected("HTTP status " + status, List.of(400, 403, 422, 451).contains(status));
            }
            return status == 429
                    ? new SubmitResult.Throttled(readRetryAfterMs(connection))
                    : BankProvider.createAnswer(readReply(connection, "receipts").receipts());
        } catch (IOException e) {
            return mayBeWritten ? new SubmitResult.Unknown(e.toString()) : new SubmitResult.NotWritten(e.toString());
        }
    }

    private ReadResult readPage(String target, Map<String, Object> body, String listField) {
        try {
            byte[] json = body.isEmpty() ? new byte[0] : JSON.writeValueAsBytes(body);
            HttpURLConnection connection = openConnection(target, json.length);
            int status = sendRequest(connection, json);
            if (status == 429) {
                return new ReadResult.Throttled(readRetryAfterMs(connection));
            }
            if (target.contains("&cursor=") && List.of(400, 410, 422).contains(status)) {
                return ReadResult.Failed.CURSOR_REJECTED;
            }
            return readReply(connection, listField);
        } catch (IOException e) {
            return new ReadResult.Failed(e.toString());
        }
    }

    private HttpURLConnection openConnection(String target, int bodyLength) throws IOException {
        HttpURLConnection connection =
                (HttpURLConnection) URI.create(config.url() + target).toURL().openConnection();
        connection.setInstanceFollowRedirects(false);
        connection.setConnectTimeout(TIMEOUT_MS);
        connection.setReadTimeout(TIMEOUT_MS);
        connection.setRequestProperty("Authorization", "Bearer " + config.token());
        connection.setRequestProperty("Connection", "close");
        connection.setRequestProperty("Accept-Encoding", "identity");
        if (bodyLength > 0) {
            connection.setRequestProperty("Content-Type", "application/json");
            connection.setDoOutput(true);
            // Outside streaming mode, HttpURLConnection silently repeats a POST that got no reply. That would pay twice.
            connection.setFixedLengthStreamingMode(bodyLength);
        }
        connection.connect();
        return connection;
    }

    private static int sendRequest(HttpURLConnection connection, byte[] body) throws IOException {
        if (body.length > 0) {
            try (OutputStream output = connection.getOutputStream()) {
                output.write(body);
            }
        }
        return connection.getResponseCode();
    }

    private static long readRetryAfterMs(HttpURLConnection connection) {
        long dateMs = connection.getHeaderFieldDate("Retry-After", 0);
        return Math.max(connection.getHeaderFieldLong("Retry-After", 0) * 1_000, dateMs - System.currentTimeMillis());
    }

    /**
     * A bank with another format needs its own parser. It must return an unreadable entry as an invalid receipt, also one
     * with invalid UTF-8, because a page that fails blocks the log. See the {@code create} methods of BankProvider.
     */
    private ReadResult.Page readReply(HttpURLConnection connection, String listField) throws IOException {
        try (InputStream input = connection.getInputStream()) {
            byte[] body = input.readNBytes(MAX_REPLY_BYTES);
            ReadResult read = ProviderJson.decodeReceipts(body, listField, false, config.includesDetails());
            if (!(read instanceof ReadResult.Page page) || connection.getResponseCode() != 200) {
                throw new IOException("The reply with HTTP status " + connection.getResponseCode() + " is no page");
            }
            replyAccountId.set(connection.getHeaderField("Bank-Account-Id"));
            receiptLagBoundMs = connection.getHeaderFieldLong("Max-Receipt-Lag-Ms", -1);
            return page;
        }
    }

    private static byte[] encodePayouts(List<ByteString> bodies) throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (JsonGenerator json = JSON.createGenerator(output)) {
            json.writeStartObject();
            json.writeArrayFieldStart("payouts");
            for (ByteString body : bodies) {
                // The metadata is private to the client.
                PayoutRequest request = PayoutRequest.parseFrom(body);
                PayoutJson.writeRequest(json, request.toBuilder().clearMetadata().build());
            }
        }
        return output.toByteArray();
    }
}
