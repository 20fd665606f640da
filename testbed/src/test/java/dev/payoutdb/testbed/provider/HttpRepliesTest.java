package dev.payoutdb.testbed.provider;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.payout.PaymentHash;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import dev.payoutdb.server.gateway.BankProvider.SubmitResult;
import dev.payoutdb.server.gateway.BankProviderConfig;
import dev.payoutdb.server.gateway.BankProviderConfig.Connection;
import dev.payoutdb.server.gateway.http.HttpBankProvider;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How the HTTP adapter reads the legal and the broken replies of banks and proxies. */
class HttpRepliesTest extends AdapterFixture {
    private static final String THROTTLED = SocketBank.formatReply(429, "", "");

    private SocketBank bank;

    @BeforeEach
    void startBank() throws IOException {
        bank = new SocketBank();
        replaceAdapter(bank.getPort(), 422);
    }

    @AfterEach
    void stopBank() throws IOException {
        bank.close();
    }

    @ParameterizedTest(name = "status={0}")
    @ValueSource(ints = {100, 102, 103, 199})
    void skipsInterimReplies(int status) throws Exception {
        bank.scriptedReplies.addAll(List.of(
                "HTTP/1.1 %d Interim\r\n\r\n".formatted(status).repeat(2) + formatReceipts("key-0", "", ""),
                THROTTLED,
                formatReceipts("key-0", "", "")));
        assertThat(submitPayout()).isInstanceOf(SubmitResult.Answered.class);
        assertThat(submitPayout()).isInstanceOf(SubmitResult.Throttled.class);
        assertThat(submitPayout()).isInstanceOf(SubmitResult.Answered.class);
    }

    @Test
    void discardsAConnectionWhoseRepliesMayBeShifted() throws Exception {
        for (String reply : List.of(
                formatReceipts("key-0", "", "") + THROTTLED,
                formatReceipts("other-key", "", ""),
                formatReceipts("key-0", "Connection: close\r\n", ""),
                "HTTP/1.1 101 Switching Protocols\r\n\r\n",
                "HTTP/1.1 429 Status\r\nContent-Length: 0\r\nContent-Length: 7\r\n\r\n")) {
            bank.scriptedReplies.add(reply);
            assertThat(submitPayout())
                    .as(reply)
                    .isInstanceOfAny(SubmitResult.Answered.class, SubmitResult.Unknown.class);
            await(reply).until(bank::areScriptedConnectionsClosed);
        }
    }

    @Test
    void readsAChunkedReplyWithATrailer() throws Exception {
        bank.scriptedReplies.add(
                "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n10\r\n{\"receipts\": []}\r\n0\r\nTrace: 1\r\n\r\n");
        assertThat(submitPayout()).isEqualTo(new SubmitResult.Answered(List.of()));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "3600",
                "Sun, 06 Nov 1994 09:00:00 GMT",
                "Sunday, 06-Nov-94 09:00:00 GMT",
                "Sun Nov  6 09:00:00 1994"
            })
    void obeysEveryFormOfRetryAfter(String value) throws Exception {
        bank.scriptedReplies.add(SocketBank.formatReply(
                429, "Date: Sun, 06 Nov 1994 08:00:00 GMT\r\nRetry-After: " + value + "\r\n", ""));
        assertThat(submitPayout()).isEqualTo(new SubmitResult.Throttled(3_600_000));
        assertThat(adapter.isReady()).isFalse();
        assertThat(adapter.getUnreadyReason()).contains("Retry-After");
    }

    @Test
    void keepsRetryAfterWhenTheTokenChanges() throws Exception {
        bank.scriptedReplies.add(SocketBank.formatReply(429, "Retry-After: 3600\r\n", ""));
        assertThat(submitPayout()).isInstanceOf(SubmitResult.Throttled.class);

        BankProviderConfig config = new BankProviderConfig(
                "http", URI.create("http://127.0.0.1:" + bank.getPort()), "rotated", adapter.getLimits());

        try (BankProvider successor = new HttpBankProvider(config, createLoop(), List.of((HttpBankProvider) adapter))) {
            assertThat(successor.getUnreadyReason()).contains("Retry-After");
            await().during(Duration.ofSeconds(1)).until(() -> !successor.isReady());
        }
    }

    @Test
    void readsTheLimitsOnlyWithTheFirstOfSeveralProbes() throws Exception {
        probeBank();
        probeBank();

        assertThat(bank.requestLines)
                .containsExactly(
                        "get /v1/limits http/1.1",
                        "get /v1/receipts?limit=1 http/1.1",
                        "get /v1/receipts?limit=1 http/1.1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"http", "https"})
    void backsOffFromAServerThatClosesEveryConnection(String scheme) throws IOException {
        try (SocketBank closing = new SocketBank()) {
            closing.closesConnections = true;
            replaceAdapter(scheme + "://127.0.0.1:" + closing.getPort(), Set.of(), Connection.DIRECT);
            await().during(Duration.ofSeconds(2))
                    .untilAsserted(
                            () -> assertThat(closing.getConnectionCount()).isBetween(1, 24));
        }
    }

    @Test
    void reportsTheBanksErrorWithoutAccountNumbers() throws Exception {
        bank.scriptedReplies.addAll(List.of(
                SocketBank.formatReply(422, "", "CLOSED\n000123456789"), SocketBank.formatReply(400, "", "NO_FUNDS")));
        assertThat(submitPayout()).isEqualTo(new SubmitResult.Rejected("HTTP status 422: CLOSED ****", true));
        assertThat(submitPayout()).isEqualTo(new SubmitResult.Unknown("HTTP status 400: NO_FUNDS"));
    }

    @Test
    void followsTheCursorsOfALookupAndFailsOnACycle() throws Exception {
        String firstPage = formatReceipts("a", "", ", \"next_cursor\": \"c\"");
        bank.scriptedReplies.addAll(List.of(firstPage, formatReceipts("b", "", ""), firstPage, firstPage));
        assertThat(((ReadResult.Page) lookUpKeys()).receipts())
                .extracting(Receipt::getIdempotencyKey)
                .containsExactly("a", "b");
        assertThat(lookUpKeys()).isInstanceOf(ReadResult.Failed.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "Retry-After: 1\r\n"})
    void continuesALookupAtItsThrottledPage(String headers) throws Exception {
        bank.scriptedReplies.addAll(List.of(
                formatReceipts("a", "", ", \"next_cursor\": \"c\""),
                SocketBank.formatReply(429, headers, ""),
                formatReceipts("b", "", "")));

        assertThat(lookUpKeys())
                .isInstanceOfSatisfying(
                        ReadResult.Page.class,
                        page -> assertThat(page.receipts())
                                .extracting(Receipt::getIdempotencyKey)
                                .containsExactly("a", "b"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void omitsMetadataAndStillMatchesTheReceipt(boolean normalizesPayouts) throws Exception {
        server.updateSettings("{\"normalizes_payouts\": %b}".formatted(normalizesPayouts));
        replaceAdapter(server.getPort());
        ByteString body = createBodies(1).getFirst();
        Receipt receipt = ((SubmitResult.Answered) submitPayout()).receipts().getFirst();
        assertThat(PayoutRequest.parseFrom(receipt.getBody()).getMetadataList()).isEmpty();
        assertThat(receipt.getPaymentHash()).isEqualTo(PaymentHash.compute(PayoutRequest.parseFrom(body)));
    }

    private ReadResult lookUpKeys() throws Exception {
        return awaitResult(onResult -> adapter.lookUpReceipts(List.of("a", "b"), onResult));
    }

    private SubmitResult submitPayout() throws Exception {
        return submitPayouts(createBodies(1), 10_000);
    }

    private static String formatReceipts(String key, String headers, String moreFields) {
        return SocketBank.formatReply(200, headers, """
                {"receipts": [{"idempotency_key": "%s", "account_id": "w", "amount_minor": 1, "currency": "USD",
                 "receipt_id": "r", "result": "paid"}]%s}""".formatted(key, moreFields));
    }
}
