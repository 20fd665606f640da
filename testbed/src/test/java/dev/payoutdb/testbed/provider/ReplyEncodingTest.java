package dev.payoutdb.testbed.provider;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import dev.payoutdb.server.gateway.BankProvider.SubmitResult;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.Charset;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** The HTTP adapter reads the same receipts from every encoding of a reply. */
class ReplyEncodingTest extends AdapterFixture {
    private static final String RECEIPT = """
            {"idempotency_key": "key-0", "account_id": "Zoë", "amount_minor": 1, "currency": "USD", "receipt_id": "r1", "result": "paid"}""";

    /** Each takes another path through the parser: a return without an echo, and broken JSON. */
    private static final String OTHER_ENTRIES = """
            {"receipt_id": "r2", "result": "returned", "returned_receipt_id": "r1"},
            {"idempotency_key": "clé", "name": "O"Neil", "receipt_id": "r3"}""";

    private HttpServer bank;

    @AfterEach
    void stopBank() {
        bank.stop(0);
    }

    static Stream<Arguments> listEncodings() {
        return Stream.of("UTF-8", "UTF-16LE", "UTF-16BE", "UTF-32LE", "UTF-32BE")
                .flatMap(charset -> Stream.of(
                        Arguments.of(charset, "", "identity"),
                        Arguments.of(charset, "\uFEFF", "gzip"),
                        Arguments.of(charset, "\uFEFF", "deflate")));
    }

    @ParameterizedTest(name = "{0} {2}")
    @MethodSource("listEncodings")
    void readsSubmissionsLookupsAndTheLog(String charset, String prefix, String coding) throws Exception {
        startBank(
                (prefix + "{\"receipts\": [%s]}".formatted(RECEIPT)).getBytes(Charset.forName(charset)),
                (prefix + "{\"data\": [%s, %s]}".formatted(RECEIPT, OTHER_ENTRIES)).getBytes(Charset.forName(charset)),
                coding);

        assertThat(submitPayouts(createBodies(1), 10_000)).isInstanceOf(SubmitResult.Answered.class);
        ReadResult lookup = awaitResult(onResult -> adapter.lookUpReceipts(List.of("key-0"), onResult));
        assertThat(((ReadResult.Page) lookup).receipts())
                .extracting(Receipt::getReceiptId)
                .containsExactly("r1");
        ReadResult log = awaitResult(onResult -> adapter.readReceiptLog("", onResult));
        assertThat(((ReadResult.Page) log).receipts())
                .extracting(Receipt::getIdempotencyKey, Receipt::getReceiptId, Receipt::getLacksAmount)
                .containsExactly(tuple("key-0", "r1", false), tuple("", "r2", true), tuple("clé", "r3", false));
    }

    @Test
    void limitsTheDecompressedSize() throws Exception {
        Charset charset = Charset.forName("UTF-8");
        startBank(
                ("{\"receipts\": []" + " ".repeat(20 << 20) + "}").getBytes(charset),
                "{\"data\": []}".getBytes(charset),
                "gzip");

        ReadResult lookup = awaitResult(onResult -> adapter.lookUpReceipts(List.of("key-0"), onResult));

        assertThat(((ReadResult.Failed) lookup).reason()).contains("maxReplyBytes");
    }

    private void startBank(byte[] receipts, byte[] log, String coding) throws IOException {
        bank = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                0,
                "/",
                exchange -> sendReply(exchange, exchange.getRequestMethod().equals("GET") ? log : receipts, coding));
        bank.start();
        replaceAdapter(bank.getAddress().getPort());
    }

    private static void sendReply(HttpExchange exchange, byte[] body, String coding) throws IOException {
        ByteArrayOutputStream encoded = new ByteArrayOutputStream();
        try (OutputStream output = switch (coding) {
            case "gzip" -> new GZIPOutputStream(encoded);
            case "deflate" -> new DeflaterOutputStream(encoded);
            default -> encoded;
        }) {
            output.write(body);
        }
        try (exchange) {
            exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
            exchange.getResponseHeaders().add("Content-Encoding", coding);
            exchange.sendResponseHeaders(200, encoded.size());
            encoded.writeTo(exchange.getResponseBody());
        }
    }
}
