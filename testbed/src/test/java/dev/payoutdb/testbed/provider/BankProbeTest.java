package dev.payoutdb.testbed.provider;

import static dev.payoutdb.testsupport.SetUp.runSetUp;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.payoutdb.core.proto.AnchorReceipt;
import dev.payoutdb.core.proto.BankIdentity;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import dev.payoutdb.server.gateway.BankProvider.SubmitResult;
import dev.payoutdb.server.gateway.BankProviderConfig;
import dev.payoutdb.server.gateway.BankProviderFactory;
import dev.payoutdb.server.gateway.ProbingBank;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tests which servers pass the gateway's probe through the HTTP adapter. A load balancer always answers {@code /v1/limits}. */
class BankProbeTest extends AdapterFixture {
    private static final String LIMITS = "/v1/limits";
    private static final String LOG = "/v1/receipts";
    private static final String LOOKUP = "/v1/receipts/lookup";
    private static final String SUBMISSIONS = "/v1/submissions";

    /** As a status, closes the connection without a reply. */
    private static final int NO_REPLY = 0;

    private static final String WAITING_KEY = "PAY-2";
    private static final String RECEIPT =
            "{\"idempotency_key\": \"PAY-1\", \"account_id\": \"w1\", \"amount_minor\": 1, \"currency\": \"USD\", \"receipt_id\": \"r1\", \"result\": \"paid\"}";
    private static final String BANK_BODY = "{\"data\": [%s], \"receipts\": [%s]}".formatted(RECEIPT, RECEIPT);
    private static final String EMPTY_BODY = "{\"data\": [], \"receipts\": []}";
    private static final Answer BANK_ANSWER = new Answer(200, BANK_BODY);
    private static final BankIdentity NO_IDENTITY = BankIdentity.getDefaultInstance();
    private static final BankIdentity ANCHORED = BankIdentity.newBuilder()
            .addAnchors(AnchorReceipt.newBuilder().setIdempotencyKey("PAY-1").setReceiptId("r1"))
            .build();

    private record Answer(int status, String body) {}

    private final List<String> paths = new CopyOnWriteArrayList<>();

    /** Answers a path and a request's body. */
    private volatile BiFunction<String, String, Answer> behavior = (_, _) -> BANK_ANSWER;

    private volatile String accountId = "";
    private volatile int retryAfterSeconds;
    private volatile Duration readDelay = Duration.ZERO;
    private HttpServer loadBalancer;
    private EventLoop loop;
    private ProbingBank gateway;

    @BeforeEach
    void startLoadBalancer() throws IOException {
        loadBalancer = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::handleRequest);
        loadBalancer.setExecutor(Thread::startVirtualThread);
        loadBalancer.start();
    }

    @AfterEach
    void stopLoadBalancer() {
        gateway.close();
        loadBalancer.stop(0);
    }

    @ParameterizedTest(name = "status={0}")
    @ValueSource(ints = {301, 400, 401, 403, 404, 405, 408, 422, 460, 499, 502, 503, NO_REPLY})
    void sendsNothingFromAFailedReadUntilTheOutageEnds(int status) {
        connectAndAwaitProof(ANCHORED);
        behavior = (_, _) -> new Answer(status, BANK_BODY);

        assertThat(readLog()).isInstanceOf(ReadResult.Failed.class);

        assertNeverProven();
        assertThat(gateway.getUnreadyReason()).contains(status == NO_REPLY ? "The probe failed" : "status " + status);
        behavior = (_, _) -> BANK_ANSWER;
        await().until(gateway::permitsSubmission);
    }

    @ParameterizedTest(name = "status={0}, isAnchored={1}")
    @CsvSource({
        "301, false",
        "400, false",
        "404, false",
        "405, false",
        "429, false",
        "460, false",
        "499, false",
        "503, false",
        "0, false",
        "400, true",
        "429, true",
        "460, true",
        "502, true"
    })
    void sendsNothingAfterAStartDuringAnOutage(int status, boolean isAnchored) {
        behavior = (_, _) -> new Answer(status, BANK_BODY);
        connect(isAnchored ? ANCHORED : NO_IDENTITY);

        assertNeverProven();
    }

    @ParameterizedTest
    @ValueSource(strings = {"<html>Portal</html>", "{\"status\": \"ok\"}", "", "{\"data\": []}", "{\"receipts\": []}"})
    void sendsNothingToAWebApplicationAtTheFirstStart(String page) {
        behavior = (_, _) -> new Answer(200, page);
        connect(NO_IDENTITY);

        assertNeverProven();
    }

    @ParameterizedTest
    @CsvSource({
        "200, <html>Maintenance</html>, 2",
        "200, '{\"status\": \"maintenance\"}', 2",
        "200, '{}', 13",
        "503, '{}', 2"
    })
    void sendsNothingWhileALargeMaintenancePageAnswers(int status, String page, int mebibytes) {
        Answer answer = new Answer(status, page + " ".repeat(mebibytes << 20));
        behavior = (_, _) -> answer;
        connect(NO_IDENTITY);

        assertNeverProven();
        behavior = (_, _) -> BANK_ANSWER;
        await().until(gateway::permitsSubmission);
    }

    @Test
    void sendsNothingIfTheLoadBalancerThrottlesAProbeDuringAnOutage() {
        behavior = (path, _) -> new Answer(path.equals(LOG) ? 502 : 429, "{}");
        connect(ANCHORED);

        assertNeverProven();
        assertThat(gateway.getUnreadyReason()).contains("429");
    }

    @ParameterizedTest(name = "status={0}")
    @ValueSource(ints = {200, 404, 503})
    void sendsNothingOnceTheServerThatReplacedTheBankThrottles(int status) {
        connectAndAwaitProof(ANCHORED);
        behavior = (_, _) -> new Answer(status, "<html>Portal</html>");
        assertThat(submitPayout()).isNotInstanceOf(SubmitResult.Answered.class);
        await().until(() -> gateway.getUnreadyReason().contains("The probe failed"));

        behavior = (_, _) -> new Answer(429, "");

        assertNeverProven();
    }

    @Test
    void stopsSendingToAServerThatOnlyThrottles() {
        connectAndAwaitProof(ANCHORED);
        behavior = (_, _) -> new Answer(429, "");

        await().until(() -> !gateway.permitsSubmission());
        assertNeverProven();
    }

    @ParameterizedTest(name = "status={0}")
    @CsvSource({"401, Rejected", "403, Unknown", "404, Unknown"})
    void stopsSendingAtOnceWhenAWrittenSubmissionLosesAccess(int status, String expectedResult) {
        connectAndAwaitProof(ANCHORED);
        behavior = (_, _) -> new Answer(status, "{}");

        assertThat(submitPayout().getClass().getSimpleName()).isEqualTo(expectedResult);

        assertThat(gateway.permitsSubmission()).isFalse();
        behavior = (_, _) -> BANK_ANSWER;
        await().until(gateway::permitsSubmission);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "r2"})
    void sendsNothingToASandbox(String receiptId) {
        behavior = (_, _) -> new Answer(200, receiptId.isEmpty() ? EMPTY_BODY : BANK_BODY.replace("r1", receiptId));
        connect(ANCHORED);

        assertNeverProven();
        assertThat(gateway.isMismatch()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "sandbox"})
    void takesNoReceiptOfACloneWithAnotherAccount(String cloneAccountId) {
        accountId = "live";
        connectAndAwaitProof(ANCHORED.toBuilder().setBankAccountId("live").build());
        accountId = cloneAccountId;

        assertThat(submitPayout()).isInstanceOf(SubmitResult.Unknown.class);

        assertNeverProven();
        assertThat(gateway.isMismatch()).isTrue();
    }

    @Test
    void takesNoPageOfASandboxThatFollowsAProof() {
        connectAndAwaitProof(ANCHORED);
        behavior = (_, _) -> new Answer(200, BANK_BODY.replace("PAY-1", "PAY-3"));

        assertThat(readLog()).isInstanceOf(ReadResult.Failed.class);
    }

    @Test
    void takesNoLookupOfASandboxThatFollowsAProof() {
        connectAndAwaitProof(ANCHORED);
        behavior = (_, _) -> new Answer(200, EMPTY_BODY);

        ReadResult result = gateway.awaitResult((bank, onResult) -> bank.lookUpReceipts(List.of("PAY-3"), onResult));

        assertThat(result).isInstanceOf(ReadResult.Failed.class);
    }

    @Test
    void sendsWhileOnlyTheLogFails() {
        behavior = (path, _) -> path.equals(LOG) ? new Answer(500, "") : BANK_ANSWER;
        connectAndAwaitProof(ANCHORED);

        assertThat(readLog()).isInstanceOf(ReadResult.Failed.class);

        await().until(gateway::permitsSubmission);
    }

    @Test
    void sendsToANewBankThatAcceptsOnlyKeysOfItsOwnForm() {
        behavior =
                (path, body) -> new Answer(path.equals(LOOKUP) && !body.contains(WAITING_KEY) ? 400 : 200, EMPTY_BODY);

        connectAndAwaitProof(NO_IDENTITY);
    }

    @Test
    void sendsToABankThatThrottlesEverySecondRequest() {
        behavior = (_, _) -> paths.size() % 2 == 0 ? new Answer(429, "{}") : BANK_ANSWER;

        connectAndAwaitProof(ANCHORED);
    }

    @Test
    void sendsToABankWhoseReadsAreSlow() {
        readDelay = Duration.ofSeconds(10);
        connect(ANCHORED);

        await().atMost(Duration.ofMinutes(2)).until(gateway::permitsSubmission);
    }

    @Test
    void sendsNoProbeBeforeRetryAfter() {
        behavior = (_, _) -> new Answer(503, "");
        retryAfterSeconds = 3_600;
        connect(ANCHORED);

        await().until(() -> gateway.getUnreadyReason().contains("Retry-After"));
        await().during(Duration.ofSeconds(1))
                .untilAsserted(() -> assertThat(paths).containsExactly(LIMITS, LOOKUP));
    }

    @Test
    void sendsNothingAtTheEndOfTheRetryAfterOfAnOutage() {
        connectAndAwaitProof(ANCHORED);
        behavior = (_, _) -> new Answer(503, "");
        retryAfterSeconds = 1;
        readDelay = Duration.ofMillis(500);

        readLog();

        assertNeverProven();
    }

    @Test
    void readsTheLimitsBeforeTheFirstSubmission() {
        connectAndAwaitProof(ANCHORED);

        assertThat(adapter.getLimits().maxPayoutsPerRequest()).isEqualTo(700);
        assertThat(paths).containsExactly(LIMITS, LOOKUP);
    }

    /** A limit of docs/guarantees.md: until the first submission, this bank answers exactly as a healthy one. */
    @Test
    @ExpectedToFail(value = "Only a submission can test submissions", withExceptions = AssertionError.class)
    void sendsNothingIfOnlySubmissionsFail() {
        behavior = (path, _) -> path.equals(SUBMISSIONS) ? new Answer(502, "") : BANK_ANSWER;
        runSetUp(() -> connectAndAwaitProof(ANCHORED));

        assertThat(gateway.permitsSubmission()).isFalse();
    }

    /** Checks the gateway continuously until the server has got two further probes. */
    private void assertNeverProven() {
        long endCount = countProbes() + 2;
        await().atMost(Duration.ofMinutes(1)).pollInterval(Duration.ofMillis(5)).until(() -> {
            assertThat(gateway.permitsSubmission()).as("permitsSubmission").isFalse();
            return countProbes() >= endCount;
        });
    }

    private long countProbes() {
        return paths.stream().filter(path -> path.startsWith(LOG)).count();
    }

    private ReadResult readLog() {
        return gateway.awaitResult((bank, onResult) -> bank.readReceiptLog("", onResult));
    }

    private SubmitResult submitPayout() {
        return gateway.awaitResult((bank, onResult) ->
                bank.submit(createBodies(1), loop.nanoTime() + TimeUnit.SECONDS.toNanos(10), onResult));
    }

    private void connectAndAwaitProof(BankIdentity identity) {
        connect(identity);
        await().until(gateway::permitsSubmission);
    }

    private void connect(BankIdentity identity) {
        adapter.close();
        loop = createLoop();
        URI url = URI.create("http://127.0.0.1:" + loadBalancer.getAddress().getPort());
        adapter = BankProviderFactory.openProvider(
                new BankProviderConfig("http", url, TOKEN, new BankProvider.Limits(1_000, 0)), loop);
        gateway = new ProbingBank(adapter, loop, identity, WAITING_KEY);
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            String requestBody = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            String path = exchange.getRequestURI().getPath();
            paths.add(path);
            Answer answer = new Answer(200, "{}");
            if (path.equals(LIMITS)) {
                exchange.getResponseHeaders().add("Max-Payouts-Per-Request", "700");
            } else {
                Uninterruptibles.sleepUninterruptibly(readDelay);
                answer = behavior.apply(path, requestBody);
                if (!accountId.isEmpty()) {
                    exchange.getResponseHeaders().add("Bank-Account-Id", accountId);
                }
                if (retryAfterSeconds > 0) {
                    exchange.getResponseHeaders().add("Retry-After", Integer.toString(retryAfterSeconds));
                }
            }
            if (answer.status() != NO_REPLY) {
                byte[] body = answer.body().getBytes(StandardCharsets.UTF_8);
                exchange.sendResponseHeaders(answer.status(), body.length == 0 ? -1 : body.length);
                exchange.getResponseBody().write(body);
            }
        }
    }
}
