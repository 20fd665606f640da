package dev.payoutdb.testbed.provider;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Tests the HTTP adapter's probe against a load balancer that answers {@code /v1/limits} without the bank. */
class LoadBalancerOutageTest extends AdapterFixture {
    /** As a status, closes the connection without a reply. */
    private static final int NO_REPLY = 0;

    private static final String OVERSIZED_TEXT = " ".repeat(2 << 20);

    private final AtomicInteger probeCount = new AtomicInteger();
    private final AtomicInteger readCount = new AtomicInteger();
    private volatile boolean servesLimits;
    private volatile int logStatus = 200;
    private volatile int lookupStatus = 200;
    private volatile int submissionStatus = 200;
    private volatile String readBody = "{\"data\": [], \"receipts\": []}";
    private volatile Set<String> oversizedPaths = Set.of();
    private volatile Duration readDelay = Duration.ZERO;
    private volatile int retryAfterSeconds;
    private HttpServer loadBalancer;

    @BeforeEach
    void startLoadBalancer() throws IOException {
        loadBalancer = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::handleRequest);
        loadBalancer.setExecutor(Thread::startVirtualThread);
        loadBalancer.start();
    }

    @AfterEach
    void stopLoadBalancer() {
        loadBalancer.stop(0);
    }

    @ParameterizedTest(name = "status={0}, hasLimits={1}")
    @CsvSource({
        "301, false",
        "401, false",
        "403, false",
        "408, false",
        "502, false",
        "503, false",
        "401, true",
        "404, true",
        "408, true",
        "502, true"
    })
    void isNotReadyDuringAnOutage(int status, boolean hasLimits) throws Exception {
        connectToLoadBalancer(hasLimits);
        await().until(adapter::isReady);
        logStatus = status;
        lookupStatus = status;
        ReadResult read = awaitResult(onResult -> adapter.readReceiptLog("", onResult));
        assertThat(read).isInstanceOf(ReadResult.Failed.class);

        await().untilAsserted(() -> assertThat(adapter.getUnreadyReason()).contains("HTTP status " + status));
        assertThat(adapter.isReady()).isFalse();

        logStatus = 200;
        lookupStatus = 200;
        await().until(adapter::isReady);
    }

    @ParameterizedTest(name = "status={0}")
    @ValueSource(ints = {502, NO_REPLY})
    void isNotReadyAfterAStartDuringAnOutage(int status) {
        logStatus = status;
        lookupStatus = status;
        connectToLoadBalancer(true);

        await().until(() -> adapter.isReady() || probeCount.get() > 1);
        assertThat(adapter.isReady()).isFalse();
    }

    @ParameterizedTest(name = "logStatus={0}, lookupStatus={1}")
    @CsvSource({"500, 200", "0, 200", "200, 500", "500, 422", "429, 429"})
    void becomesReadyWithLimitHeadersIfOneReadIsAnswered(int newLogStatus, int newLookupStatus) {
        logStatus = newLogStatus;
        lookupStatus = newLookupStatus;
        connectToLoadBalancer(true);

        await().until(adapter::isReady);
    }

    @ParameterizedTest(name = "logStatus={0}, lookupStatus={1}")
    @CsvSource({"500, 200", "200, 500"})
    void staysReadyIfOnlyOneReadFails(int newLogStatus, int newLookupStatus) throws Exception {
        connectToLoadBalancer(false);
        await().until(adapter::isReady);
        int initialProbeCount = probeCount.get();
        logStatus = newLogStatus;
        lookupStatus = newLookupStatus;
        this.<ReadResult>awaitResult(onResult -> adapter.readReceiptLog("", onResult));
        this.<ReadResult>awaitResult(onResult -> adapter.lookUpReceipts(List.of("key"), onResult));

        await().until(() -> probeCount.get() > initialProbeCount);
        await().during(Duration.ofSeconds(1)).until(adapter::isReady);
    }

    @ParameterizedTest(name = "logStatus={0}, hasLimits={1}")
    @CsvSource({"200, true", "502, true", "502, false"})
    void isNotReadyWhileAMaintenancePageAnswers(int newLogStatus, boolean hasLimits) throws Exception {
        connectToLoadBalancer(hasLimits);
        await().until(adapter::isReady);
        String bankBody = readBody;
        readBody = "<html>Maintenance</html>";
        logStatus = newLogStatus;
        this.<ReadResult>awaitResult(onResult -> adapter.readReceiptLog("", onResult));

        await().untilAsserted(() -> assertThat(adapter.getUnreadyReason()).contains("no list of receipts"));
        assertThat(adapter.isReady()).isFalse();

        readBody = bankBody;
        logStatus = 200;
        await().until(adapter::isReady);
    }

    @ParameterizedTest(name = "status={0}")
    @CsvSource({"200, <html>Maintenance</html>", "503, {}"})
    void isNotReadyWhileAnOversizedMaintenancePageAnswers(int status, String page) {
        String bankBody = readBody;
        readBody = page;
        oversizedPaths = Set.of("/v1/receipts", "/v1/receipts/lookup");
        logStatus = status;
        lookupStatus = status;
        connectToLoadBalancer(true);

        await().until(() -> adapter.isReady() || probeCount.get() > 1);
        assertThat(adapter.isReady()).isFalse();

        readBody = bankBody;
        oversizedPaths = Set.of();
        logStatus = 200;
        lookupStatus = 200;
        await().until(adapter::isReady);
    }

    @Test
    void becomesReadyIfTheLogIgnoresTheLimitParameter() {
        oversizedPaths = Set.of("/v1/receipts");
        lookupStatus = 500;
        connectToLoadBalancer(true);

        await().until(adapter::isReady);
    }

    @Test
    void becomesReadyIfOnlyTheReadsAreSlow() {
        readDelay = Duration.ofSeconds(10);
        connectToLoadBalancer(true);

        await().atMost(Duration.ofMinutes(2)).until(() -> adapter.isReady() || probeCount.get() > 4);
        assertThat(adapter.isReady()).isTrue();
    }

    @Test
    void sendsNoLookupBeforeRetryAfter() {
        logStatus = 503;
        retryAfterSeconds = 3_600;
        connectToLoadBalancer(true);

        await().until(() -> adapter.getUnreadyReason().contains("Retry-After"));
        await().during(Duration.ofSeconds(1))
                .untilAsserted(() -> assertThat(readCount).hasValue(1));
    }

    @Test
    void becomesReadyAfterRetryAfterIfOnlyTheLogFails() {
        logStatus = 503;
        retryAfterSeconds = 1;
        connectToLoadBalancer(true);

        await().until(adapter::isReady);
    }

    @ParameterizedTest(name = "hasLimits={0}")
    @ValueSource(booleans = {false, true})
    void isNotReadyAtTheEndOfTheRetryAfterOfAnOutage(boolean hasLimits) throws Exception {
        connectToLoadBalancer(hasLimits);
        await().until(adapter::isReady);
        logStatus = 503;
        lookupStatus = 503;
        retryAfterSeconds = 2;
        readDelay = Duration.ofMillis(500);
        int initialReadCount = readCount.get();
        this.<ReadResult>awaitResult(onResult -> adapter.readReceiptLog("", onResult));

        await().pollInterval(Duration.ofMillis(5)).until(() -> readCount.get() > initialReadCount + 1);
        assertThat(adapter.isReady()).isFalse();

        // The log stays down.
        lookupStatus = 200;
        await().atMost(Duration.ofMinutes(1)).until(adapter::isReady);
    }

    @Test
    @ExpectedToFail(value = "It looks like a bank that throttles", withExceptions = AssertionError.class)
    void isNotReadyIfTheLoadBalancerThrottlesAProbeDuringAnOutage() {
        logStatus = 502;
        lookupStatus = 429;
        connectToLoadBalancer(true);

        await().until(() -> adapter.isReady() || adapter.getUnreadyReason().contains("429"));
        assertThat(adapter.isReady()).isFalse();
    }

    @Test
    @ExpectedToFail(value = "The probe sends no submission", withExceptions = AssertionError.class)
    void isNotReadyIfOnlySubmissionsFail() {
        submissionStatus = 502;
        connectToLoadBalancer(true);

        await().until(() -> adapter.isReady() || adapter.getUnreadyReason().contains("502"));
        assertThat(adapter.isReady()).isFalse();
    }

    @Test
    @ExpectedToFail(value = "It looks like a log that ignores limit=1", withExceptions = AssertionError.class)
    void isNotReadyWhileAnOversizedJsonMaintenancePageAnswers() {
        readBody = "{\"status\": \"maintenance\"}";
        oversizedPaths = Set.of("/v1/receipts", "/v1/receipts/lookup");
        connectToLoadBalancer(true);

        await().until(() -> adapter.isReady() || probeCount.get() > 1);
        assertThat(adapter.isReady()).isFalse();
    }

    @Test
    @ExpectedToFail(
            value = "The API does not identify the bank or its environment",
            withExceptions = AssertionError.class)
    void isNotReadyIfTheLoadBalancerRoutesToASandbox() {
        readBody = "{\"data\": [], \"receipts\": [], \"environment\": \"sandbox\"}";
        connectToLoadBalancer(true);

        await().until(() -> adapter.isReady() || probeCount.get() > 1);
        assertThat(adapter.isReady()).isFalse();
    }

    private void connectToLoadBalancer(boolean hasLimits) {
        servesLimits = hasLimits;
        replaceAdapter(loadBalancer.getAddress().getPort());
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            String path = exchange.getRequestURI().getPath();
            int status = path.equals("/v1/receipts") ? logStatus : lookupStatus;
            if (path.equals("/v1/limits")) {
                probeCount.incrementAndGet();
                status = servesLimits ? 200 : 404;
                if (servesLimits) {
                    exchange.getResponseHeaders().add("Max-Payouts-Per-Request", "1000");
                }
            } else if (path.equals("/v1/submissions")) {
                status = submissionStatus;
            } else {
                readCount.incrementAndGet();
                Uninterruptibles.sleepUninterruptibly(readDelay);
                if (retryAfterSeconds > 0) {
                    exchange.getResponseHeaders().add("Retry-After", Integer.toString(retryAfterSeconds));
                }
            }
            if (status != NO_REPLY) {
                byte[] body = (readBody + (oversizedPaths.contains(path) ? OVERSIZED_TEXT : ""))
                        .getBytes(StandardCharsets.UTF_8);
                exchange.sendResponseHeaders(status, body.length);
                exchange.getResponseBody().write(body);
            }
        }
    }
}
