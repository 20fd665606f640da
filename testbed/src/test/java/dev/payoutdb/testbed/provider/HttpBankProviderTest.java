package dev.payoutdb.testbed.provider;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.payoutdb.core.payout.RequestHash;
import dev.payoutdb.core.proto.MetadataEntry;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import dev.payoutdb.server.gateway.BankProvider.SubmitResult;
import dev.payoutdb.server.gateway.BankProviderConfig;
import dev.payoutdb.server.gateway.BankProviderFactory;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests the gateway's HTTP adapter against the simulated provider, over real sockets. */
class HttpBankProviderTest extends AdapterFixture {
    private static final Duration QUIET_PERIOD = Duration.ofMillis(700);

    private static final Duration IDLE_PERIOD = Duration.ofMillis(600);

    @Test
    void returnsReceiptsWhoseHashesMatchTheBodies() throws Exception {
        server.updateSettings("{\"max_page_size\": 600}");
        List<ByteString> bodies = createBodies(1_000);
        List<Receipt> receipts = ((SubmitResult.Answered) submitPayouts(bodies, 10_000)).receipts();
        assertThat(receipts)
                .extracting(Receipt::getRequestHash)
                .isEqualTo(bodies.stream().map(RequestHash::compute).toList());

        ReadResult lookup = awaitResult(onResult -> adapter.lookUpReceipts(List.of("key-7", "other"), onResult));
        assertThat(lookup).isEqualTo(new ReadResult.Page(receipts.subList(7, 8), ""));
        ReadResult.Page first =
                (ReadResult.Page) this.<ReadResult>awaitResult(onResult -> adapter.readReceiptLog("", onResult));
        ReadResult second = awaitResult(onResult -> adapter.readReceiptLog(first.nextCursor(), onResult));
        assertThat(first.receipts()).isEqualTo(receipts.subList(0, 600));
        assertThat(second).isEqualTo(new ReadResult.Page(receipts.subList(600, 1_000), ""));
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "lost_request_probability, Unknown, 0",
        "lost_reply_probability, Unknown, 1000",
        "error_after_acceptance_probability, Unknown, 1000",
        "throttle_probability, Throttled, 0",
        "hold_probability, Answered, 1000",
        "decline_probability, Answered, 1000"
    })
    void neverRepeatsASubmission(String fault, String expectedResult, int expectedArrivalCount) throws Exception {
        server.updateSettings("{\"%s\": 1, \"hold_ms\": 1500}".formatted(fault));
        assertThat(submitPayouts(createBodies(1_000), 10_000).getClass().getSimpleName())
                .isEqualTo(expectedResult);
        server.updateSettings("{\"%s\": 0}".formatted(fault));
        await().during(QUIET_PERIOD).until(() -> server.getReceiptCount() == expectedArrivalCount);

        for (int round = 0; round < 10; round++) {
            assertThat(submitPayouts(createBodies(1), 10_000)).isInstanceOf(SubmitResult.Answered.class);
        }
    }

    @Test
    void heldRequestArrivesOnceAfterTheCallerIsGone() {
        server.updateSettings("{\"hold_probability\": 1, \"hold_ms\": 2500}");
        await().until(adapter::isReady);
        adapter.submit(createBodies(1), createLoop().nanoTime() + TimeUnit.SECONDS.toNanos(10), _ -> {});
        await().during(QUIET_PERIOD).until(() -> server.getReceiptCount() == 0);
        adapter.close();
        adapter = openAdapter(server.getPort(), TOKEN);
        await().during(QUIET_PERIOD).until(() -> server.getReceiptCount() == 1);
    }

    @Test
    void writesNothingAfterTheDeadline() throws Exception {
        assertThat(submitPayouts(createBodies(1), 0)).isInstanceOf(SubmitResult.NotWritten.class);
        await().during(QUIET_PERIOD).until(() -> server.getReceiptCount() == 0);
    }

    @Test
    void learnsLowerLimitsWithoutLosingTheRequest() throws Exception {
        server.updateSettings("{\"max_payouts_per_request\": 10, \"max_requests_per_second\": 50}");
        assertThat(submitPayouts(createBodies(11), 10_000)).isInstanceOf(SubmitResult.Throttled.class);
        assertThat(adapter.getLimits()).isEqualTo(new BankProvider.Limits(10, 50));
        assertThat(server.getReceiptCount()).isZero();
    }

    @Test
    void failsTheProbeWithAWrongToken() throws Exception {
        adapter.close();
        adapter = openAdapter(server.getPort(), "wrong-token");

        assertThat(probeBank())
                .isInstanceOfSatisfying(
                        BankProvider.ReadResult.Failed.class,
                        failed -> assertThat(failed.reason()).contains("401"));
    }

    @Test
    void reconnectsAfterAProviderRestart() throws Exception {
        await().until(adapter::isReady);
        server.close();
        await().until(() -> !adapter.isReady());
        server = ProviderServer.start(directory, "127.0.0.1", server.getPort(), TOKEN);
        assertThat(submitPayouts(createBodies(1), 10_000)).isInstanceOf(SubmitResult.Answered.class);
    }

    @Test
    void writesNoPayoutToAConnectionThatDiedWhileIdle() throws Exception {
        try (SocketBank bank = connectSocketBank()) {
            assertThat(submitAfterIdlePeriod(10_000)).isInstanceOf(SubmitResult.Answered.class);
            waitUntilIdle();
            bank.restartSilently();
            assertThat(submitPayouts(createBodies(1), 10_000)).isInstanceOf(SubmitResult.NotWritten.class);

            await().until(() -> !(submitPayouts(createBodies(1), 10_000) instanceof SubmitResult.NotWritten));
            assertThat(bank.getBodyCount()).isEqualTo(2);
        }
    }

    @Test
    void writesNoPayoutToAProviderThatHasStoppedAnswering() throws Exception {
        try (SocketBank bank = connectSocketBank()) {
            assertThat(submitAfterIdlePeriod(10_000)).isInstanceOf(SubmitResult.Answered.class);
            bank.expectationStatus = SocketBank.NO_STATUS;
            assertThat(submitAfterIdlePeriod(1_000)).isInstanceOf(SubmitResult.NotWritten.class);
            await().during(QUIET_PERIOD).until(() -> bank.getBodyCount() == 1);
        }
    }

    @ParameterizedTest(name = "status={0}")
    @CsvSource({"401, NotWritten", "413, NotWritten", "417, NotWritten", "429, Throttled", "503, NotWritten"})
    void writesNoPayoutAfterARefusalOfTheHeaders(int status, String expectedResult) throws Exception {
        try (SocketBank bank = connectSocketBank()) {
            bank.expectationStatus = status;
            assertThat(submitAfterIdlePeriod(10_000).getClass().getSimpleName()).isEqualTo(expectedResult);
            await().during(QUIET_PERIOD).until(() -> bank.getBodyCount() == 0);
        }
    }

    @ParameterizedTest(name = "expectationStatus={0}")
    @ValueSource(ints = {SocketBank.NO_STATUS, 417})
    void stopsSendingTheExpectationToAProviderThatLacksIt(int expectationStatus) throws Exception {
        try (SocketBank bank = connectSocketBank()) {
            bank.expectationStatus = expectationStatus;
            // Silence may also be a dead connection, so the first body must not follow it.
            assertThat(submitAfterIdlePeriod(3_000)).isInstanceOf(SubmitResult.NotWritten.class);
            assertThat(bank.getBodyCount()).isZero();
            for (int round = 0; round < 2; round++) {
                assertThat(submitAfterIdlePeriod(10_000)).isInstanceOf(SubmitResult.Answered.class);
            }
            assertThat(bank.getExpectationCount()).isEqualTo(expectationStatus == 417 ? 1 : 2);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsALogWhoseLastStringEndsInABackslash(boolean isChunked) throws Exception {
        byte[] page = "{\"receipts\": [], \"data\": [{\"idempotency_key\": \"a\", \"name\": \"A\\\"}]}"
                .getBytes(StandardCharsets.UTF_8);
        HttpServer bank = startServer(exchange -> {
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(200, isChunked ? 0 : page.length);
            exchange.getResponseBody().write(page);
            exchange.close();
        });
        try {
            replaceAdapter(bank.getAddress().getPort());
            ReadResult read = awaitResult(onResult -> adapter.readReceiptLog("", onResult));

            assertThat(read)
                    .isInstanceOfSatisfying(
                            ReadResult.Page.class,
                            log -> assertThat(log.receipts()).hasSize(1));
        } finally {
            bank.stop(0);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"756.1234.5678.97", "0123/4567/8901", "0123\\/4567\\/8901", "jane.doe@examplebank"})
    void masksEveryFormOfAccountNumberInAnError(String accountNumber) throws Exception {
        HttpServer bank = startServerWithLookups(exchange -> {
            boolean isSubmission = exchange.getRequestBody().readAllBytes().length > 0;
            sendText(
                    exchange,
                    isSubmission ? 422 : 200,
                    isSubmission ? "No account " + accountNumber : "{\"data\": []}");
        });
        try {
            replaceAdapter(bank.getAddress().getPort());
            assertThat(submitPayouts(createBodies(1), 10_000))
                    .isEqualTo(new SubmitResult.Unknown("HTTP status 422: No account ****"));
        } finally {
            bank.stop(0);
        }
    }

    /** Starts a server whose lookups find no receipt. {@code handler} gets all other requests. */
    private static HttpServer startServerWithLookups(HttpHandler handler) throws IOException {
        HttpServer bank = startServer(handler);
        bank.createContext("/v1/receipts/lookup", exchange -> {
            exchange.getRequestBody().readAllBytes();
            sendText(exchange, 200, "{\"receipts\": []}");
        });
        return bank;
    }

    private static void sendText(HttpExchange exchange, int status, String text) throws IOException {
        try (exchange) {
            byte[] body = text.getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    @ParameterizedTest(name = "status={0}")
    @ValueSource(ints = {200, 307, 308, 408, 413, 503})
    void treatsAnUnusableReplyAsUnknownAndFollowsNoRedirect(int status) throws Exception {
        AtomicInteger arrivalCount = new AtomicInteger();
        HttpServer bank = startServerWithLookups(exchange -> {
            boolean isSubmission = exchange.getRequestBody().readAllBytes().length > 0;
            arrivalCount.addAndGet(isSubmission ? 1 : 0);
            exchange.getResponseHeaders().add("Location", "/v1/submissions");
            int readStatus = exchange.getRequestURI().getPath().equals("/v1/receipts") ? 200 : 404;
            sendText(exchange, isSubmission ? status : readStatus, isSubmission ? "" : "{\"data\": []}");
        });
        try {
            adapter.close();
            adapter = openAdapter(bank.getAddress().getPort(), TOKEN);
            assertThat(submitPayouts(createBodies(8), 10_000)).isInstanceOf(SubmitResult.Unknown.class);
            await().during(QUIET_PERIOD).until(() -> arrivalCount.get() == 1);
            assertThat(adapter.getLimits().maxPayoutsPerRequest()).isEqualTo(status == 413 ? 4 : 1_000);
        } finally {
            bank.stop(0);
        }
    }

    @Test
    void adoptsTheReceiptLagBoundThatTheProviderStates() throws Exception {
        server.updateSettings("{\"visibility_delay_ms\": 7000}");

        ReadResult read = awaitResult(onResult -> adapter.readReceiptLog("", onResult));

        assertThat(read).isInstanceOf(ReadResult.Page.class);
        assertThat(adapter.findReceiptLagBoundMs()).hasValue(7_000);
    }

    @Test
    void restoresTheRequestSizeAfterA413ThatIsNotProcessed() throws Exception {
        HttpServer bank = startServerWithLookups(exchange -> {
            boolean isSubmission = exchange.getRequestBody().readAllBytes().length > 0;
            sendText(exchange, isSubmission ? 413 : 200, isSubmission ? "" : "{\"data\": []}");
        });
        BlockingQueue<Runnable> timers = new LinkedBlockingQueue<>();
        EventLoop loop = (EventLoop) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {EventLoop.class}, (_, method, arguments) -> {
                    switch (method.getName()) {
                        case "execute" -> ((Runnable) arguments[0]).run();
                        case "schedule" -> timers.add((Runnable) arguments[1]);
                        default -> {
                            return method.getName().equals("nanoTime") ? System.nanoTime() : System.currentTimeMillis();
                        }
                    }
                    return (Cancellable) () -> {};
                });
        try {
            adapter.close();
            adapter = BankProviderFactory.openProvider(
                    new BankProviderConfig(
                            "http",
                            URI.create("http://127.0.0.1:" + bank.getAddress().getPort()),
                            TOKEN,
                            new BankProvider.Limits(10, 0),
                            Set.of(413),
                            false,
                            BankProviderConfig.Connection.DIRECT),
                    loop);
            assertThat(submitPayouts(createBodies(8), 10_000)).isInstanceOf(SubmitResult.Rejected.class);
            List<Integer> sizes = new ArrayList<>(List.of(adapter.getLimits().maxPayoutsPerRequest()));
            while (!timers.isEmpty()) {
                timers.remove().run();
                sizes.add(adapter.getLimits().maxPayoutsPerRequest());
            }
            assertThat(sizes).containsExactly(4, 8, 10);
        } finally {
            bank.stop(0);
        }
    }

    @Test
    void keepsTheHalvedSizeAfterA413WithinTheStatedSize() throws Exception {
        HttpServer bank = startServer(exchange -> {
            boolean isSubmission = exchange.getRequestBody().readAllBytes().length > 0;
            exchange.getResponseHeaders().add("Max-Payouts-Per-Request", "1000");
            exchange.sendResponseHeaders(isSubmission ? 413 : 200, -1);
            exchange.close();
        });
        try {
            adapter.close();
            adapter = openAdapter(bank.getAddress().getPort(), TOKEN);
            assertThat(submitPayouts(createBodies(8), 10_000)).isInstanceOf(SubmitResult.Unknown.class);
            await().during(QUIET_PERIOD).until(() -> adapter.getLimits().maxPayoutsPerRequest() == 4);
        } finally {
            bank.stop(0);
        }
    }

    @Test
    void readsALogOfLargePayoutsInPagesThatFitAMessage() throws Exception {
        List<ByteString> bodies = createPaddedBodies(4_500, "x");
        for (List<ByteString> batch : Lists.partition(bodies, 500)) {
            assertThat(submitPayouts(batch, 10_000)).isInstanceOf(SubmitResult.Answered.class);
        }

        assertThat(readLogKeys())
                .isEqualTo(IntStream.range(0, 4_500)
                        .mapToObj(index -> "key-" + index)
                        .toList());
    }

    @Test
    void abortsEveryEndlessReplyAndRepeatsNoSubmission() throws Exception {
        AtomicInteger arrivalCount = new AtomicInteger();
        HttpServer bank = startServer(exchange -> {
            String path = exchange.getRequestURI().getPath();
            boolean hasBody = exchange.getRequestBody().readAllBytes().length > 0;
            arrivalCount.addAndGet(hasBody && path.equals("/v1/submissions") ? 1 : 0);
            exchange.getResponseHeaders().add("Max-Payouts-Per-Request", "1000");
            exchange.sendResponseHeaders(200, 0);
            try (exchange) {
                // Ends far above every limit, so that an adapter without one fails this test and not the JVM.
                byte[] spaces = " ".repeat(1 << 20).getBytes(StandardCharsets.UTF_8);
                for (int index = 0; index < 64 && !path.equals("/v1/limits"); index++) {
                    exchange.getResponseBody().write(spaces);
                }
                exchange.getResponseBody().write("{\"receipts\": [], \"data\": []}".getBytes(StandardCharsets.UTF_8));
            }
        });
        try {
            adapter.close();
            adapter = openAdapter(bank.getAddress().getPort(), TOKEN);
            assertThat(submitPayouts(createBodies(8), 10_000))
                    .isInstanceOfSatisfying(
                            SubmitResult.Unknown.class,
                            unknown -> assertThat(unknown.reason()).contains("exceeds maxReplyBytes"));
            for (ReadResult read : List.<ReadResult>of(
                    awaitResult(onResult -> adapter.lookUpReceipts(List.of("key-7"), onResult)),
                    awaitResult(onResult -> adapter.readReceiptLog("", onResult)))) {
                assertThat(read)
                        .isInstanceOfSatisfying(
                                ReadResult.Failed.class,
                                failed -> assertThat(failed.reason()).contains("exceeds maxReplyBytes"));
            }
            await().during(QUIET_PERIOD).until(() -> arrivalCount.get() == 1);
        } finally {
            bank.stop(0);
        }
    }

    @Test
    void readsTheReceiptsOfPayoutsWhoseJsonIsSixTimesTheirSize() throws Exception {
        List<ByteString> bodies = createPaddedBodies(400, "\u0001");
        List<Receipt> receipts = ((SubmitResult.Answered) submitPayouts(bodies, 10_000)).receipts();
        List<String> keys = receipts.stream().map(Receipt::getIdempotencyKey).toList();
        assertThat(keys).hasSameSizeAs(bodies);
        assertThat(this.<ReadResult>awaitResult(onResult -> adapter.lookUpReceipts(keys, onResult)))
                .isEqualTo(new ReadResult.Page(receipts, ""));
        assertThat(readLogKeys()).isEqualTo(keys);
    }

    /** Returns payouts near the maximum size, whose metadata repeats {@code character}. */
    private static List<ByteString> createPaddedBodies(int count, String character) {
        PayoutRequest.Builder padding = PayoutRequest.newBuilder();
        for (char suffix = 'a'; suffix <= 'o'; suffix++) {
            padding.addMetadata(MetadataEntry.newBuilder().setKey("z" + suffix).setValue(character.repeat(500)));
        }
        // Concatenated Protobuf messages parse as their merge.
        ByteString paddingBytes = padding.build().toByteString();
        return createBodies(count).stream()
                .map(body -> body.concat(paddingBytes))
                .toList();
    }

    /** Reads the whole log, and verifies that each page fits a message. */
    private List<String> readLogKeys() throws Exception {
        List<String> keys = new ArrayList<>();
        String nextCursor = "";
        do {
            String cursor = nextCursor;
            ReadResult.Page page = (ReadResult.Page)
                    this.<ReadResult>awaitResult(onResult -> adapter.readReceiptLog(cursor, onResult));
            assertThat(page.receipts().stream()
                            .mapToInt(Receipt::getSerializedSize)
                            .sum())
                    .isLessThan(Network.MAX_MESSAGE_BYTES);
            page.receipts().forEach(receipt -> keys.add(receipt.getIdempotencyKey()));
            nextCursor = page.nextCursor();
        } while (!nextCursor.isEmpty());
        return keys;
    }

    private SocketBank connectSocketBank() throws IOException {
        SocketBank bank = new SocketBank();
        adapter.close();
        adapter = openAdapter(bank.getPort(), TOKEN);
        return bank;
    }

    /** Returns when no connection has carried a reply for longer than the adapter relies on one. */
    private void waitUntilIdle() throws InterruptedException {
        await().until(adapter::isReady);

        Thread.sleep(IDLE_PERIOD);
    }

    private SubmitResult submitAfterIdlePeriod(long timeoutMs) throws Exception {
        waitUntilIdle();
        return submitPayouts(createBodies(1), timeoutMs);
    }

    private static HttpServer startServer(HttpHandler handler) throws IOException {
        HttpServer started =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", handler);
        started.start();
        return started;
    }
}
