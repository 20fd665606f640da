package dev.payoutdb.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.payoutdb.cli.CommandRun;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code audit} against a scripted router and provider. The database has the one paid payout "a". */
class InvalidReceiptTest {
    private static final String FIELDS = """
            "idempotency_key": "a", "account_id": "w1", "amount_minor": 100, "currency": "USD", "receipt_id": "r1\"""";
    private static final String VALID = "{" + FIELDS + ", \"result\": \"paid\"}";
    private static final String OTHER = VALID.replace("\"a\"", "\"b\"").replace("r1", "r2");

    @TempDir
    Path directory;

    /** By the server's port. */
    private IntFunction<Map<String, String>> replyHeaders = _ -> Map.of();

    private int bankStatus = 200;

    static Stream<Arguments> listInvalidReceipts() {
        return Stream.of(
                Arguments.of(OTHER.replace("100", "\"x\""), "b", "receipt r2 is invalid: amount_minor"),
                Arguments.of(OTHER.replace("100", "1.5"), "b", "amount_minor"),
                Arguments.of(OTHER.replace("100", "9".repeat(30)), "b", "amount_minor"),
                Arguments.of(OTHER.replace("\"b\"", "null"), "", "receipt r2 is invalid: idempotency_key"),
                Arguments.of(OTHER.replace("\"b\"", "{\"c\": [1]}"), "", "idempotency_key"),
                Arguments.of(OTHER.replace("\"b\"", '"' + "b".repeat(70_000) + '"'), "", "idempotency_key"),
                Arguments.of(OTHER.replace("\"w1\"", "null"), "b", "account_id"),
                Arguments.of(OTHER.replace("USD", "ZZZ"), "b", "currency"),
                Arguments.of(OTHER.replace("paid", "on_hold"), "b", "result"),
                Arguments.of(OTHER.replace("\"r2\"", "null"), "b", "receipt_id"),
                Arguments.of(addName(OTHER, "O\"Neil"), "b", "receipt r2 is invalid: its JSON structure is broken"),
                Arguments.of(addName(OTHER, "Neil\\"), "b", "JSON structure"),
                Arguments.of(addName(OTHER, "Neil\"}]}"), "b", "JSON structure"),
                Arguments.of(OTHER.replace("\"b\"", "\"c\"d\""), "", "JSON structure"),
                Arguments.of(OTHER.replace("r2", "r\"2"), "b", "JSON structure"),
                Arguments.of(
                        addName(OTHER.replace("\"paid\"", "\"returned\", \"returned_receipt_id\": \"r0\""), "O\"Neil"),
                        "b",
                        "JSON structure"),
                Arguments.of(OTHER.replace("r2", "r\\x2"), "b", "receipt_id"),
                Arguments.of(OTHER.replace("\"b\"", "\"b\u00c3\""), "", "idempotency_key"),
                Arguments.of(OTHER.replace("100", "NaN"), "b", "amount_minor"),
                Arguments.of("null", "", "must be a JSON object"),
                Arguments.of("[{}]", "", "must be a JSON object"));
    }

    @ParameterizedTest(name = "[{index}] {2}")
    @MethodSource("listInvalidReceipts")
    void listsAnInvalidReceiptOnceAndBalancesTheRest(String invalid, String expectedKey, String expectedDetail)
            throws IOException {
        for (List<String> log : List.of(List.of(invalid, VALID), List.of(VALID, invalid))) {
            JsonNode report = runAudit(log);

            assertThat(report.get("findings")).singleElement().satisfies(finding -> {
                assertThat(finding.get("kind").asText()).isEqualTo("invalid_receipt");
                assertThat(finding.get("idempotency_key").asText()).isEqualTo(expectedKey);
                assertThat(finding.get("detail").asText()).contains(expectedDetail);
            });
            assertThat(report.get("currencies").findValuesAsText("provider_paid_minor"))
                    .containsExactly("100");
        }
    }

    @Test
    void countsAnInvalidReceiptAsAnArrivalButNotAsAPayment() throws IOException {
        String invalid = VALID.replace("100", "\"x\"").replace("r1", "r2");

        assertThat(runAudit(List.of(VALID, invalid)).findValuesAsText("kind"))
                .containsExactly("duplicate", "invalid_receipt");
        assertThat(runAudit(List.of(invalid)).findValuesAsText("kind"))
                .containsExactly("paid_without_receipt", "invalid_receipt");
    }

    @Test
    void readsReceiptAsTheGatewayDoes() throws IOException {
        String receipt = VALID.replace("paid", "PAID").replace("USD", "usd").replace("}", ", \"name\": \"M\u00c3\"}");

        assertThat(runAudit(List.of(receipt), 0).get("balanced").asBoolean()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"A\tB", "A\\xB", "A\\u12"})
    void ignoresAMalformedStringThatMovesNoMoney(String name) throws IOException {
        assertThat(runAudit(List.of(addName(VALID, name)), 0).get("balanced").asBoolean())
                .isTrue();
    }

    @Test
    void isNotBalancedIfANameClosesTheReplyBeforeASecondArrival() throws IOException {
        assertThat(runAudit(List.of(addName(VALID, "Neil\"}]}"), VALID.replace("r1", "r2")))
                        .findValuesAsText("kind"))
                .contains("duplicate", "invalid_receipt");
    }

    @Test
    void countsAReceiptOnceThatIsBrokenInTheLogAndIntactInALookup() throws IOException {
        assertThat(runAudit(List.of(VALID, OTHER.substring(1))).findValuesAsText("kind"))
                .containsOnly("invalid_receipt");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"a\", \"name\": \"O\"Neil\"", "\"a\"x\"", "[\"a\"]"})
    void findsAnInvalidReceiptThatOnlyALookupReturns(String keyText) throws IOException {
        HttpServer retired = startServer(List.of(OTHER.replace("\"b\"", keyText)));
        try {
            assertThat(runAudit(List.of(VALID), 4, formatRetiredOption(retired)).findValuesAsText("kind"))
                    .containsOnlyOnce("invalid_receipt");
        } finally {
            retired.stop(0);
        }
    }

    @Test
    void findsSecondArrivalOnSecondPageOfLookup() throws IOException {
        String lateReceipt = VALID.replace("r1", "r2").replace("}", ", \"received_at\": \"2027-02-01T00:00:00Z\"}");

        assertThat(runAudit(List.of(VALID, lateReceipt), 4, "--before=2027-01-01")
                        .findValuesAsText("kind"))
                .containsExactly("duplicate");
    }

    @Test
    void findsReceiptOfTheRangeThatIsLoggedAfterALaterOne() throws IOException {
        String later = VALID.replace("}", ", \"received_at\": \"2027-02-01T00:00:00Z\"}");
        String earlier = later.replace("\"a\"", "\"b\"").replace("r1", "r2").replace("2027-02", "2026-12");

        assertThat(runAudit(List.of(later, earlier), 4, "--before=2027-01-01").findValuesAsText("kind"))
                .containsExactly("receipt_without_payout");
    }

    @Test
    void ignoresReturnOnlyOfAcceptedReceipt() throws IOException {
        String accepted = OTHER.replace("\"b\"", "\"earlier\"");
        String bankReturn =
                accepted.replace("r2", "r3").replace("\"paid\"", "\"returned\", \"returned_receipt_id\": \"r2\"");

        assertThat(runAudit(List.of(accepted, VALID, bankReturn), 0).findValuesAsText("returned_minor"))
                .containsExactly("0");
        assertThat(runAudit(List.of(VALID, bankReturn.replace("earlier", "b"))).findValuesAsText("kind"))
                .containsExactly("receipt_without_payout");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\"idempotency_key\": \"a\", "})
    void takesAReturnWithoutEchoAsAWholeOne(String keyField) throws IOException {
        JsonNode report = runAudit(List.of(
                VALID,
                "{" + keyField + "\"receipt_id\": \"r2\", \"result\": \"returned\", \"returned_receipt_id\": \"r1\"}"));

        assertThat(report.findValuesAsText("returned_minor")).containsExactly("100");
        assertThat(report.findValuesAsText("kind")).containsExactly("unrecorded_receipt");
    }

    @Test
    void findsSecondReturnOfOnePayment() throws IOException {
        String bankReturn =
                VALID.replace("r1", "r2").replace("\"paid\"", "\"returned\", \"returned_receipt_id\": \"r1\"");

        assertThat(runAudit(List.of(VALID, bankReturn, bankReturn.replace("r2", "r3")))
                        .findValuesAsText("detail"))
                .anyMatch(detail -> detail.contains("2 returns"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "--before=2027-01-01"})
    void sumsEveryPartialReturnAndKeepsThePayoutPaid(String option) throws IOException {
        List<String> log = List.of(VALID, formatReturn("r2", "r1", 15), formatReturn("r3", "r1", 20));

        JsonNode report = option.isEmpty() ? runAudit(log) : runAudit(log, 4, option);

        assertThat(report.findValuesAsText("returned_minor")).containsExactly("35");
        assertThat(report.findValuesAsText("difference_minor")).containsExactly("-35");
        assertThat(report.findValuesAsText("kind"))
                .containsExactly("differing_amount", "differing_amount", "differing_record");
    }

    @Test
    void reportsPartialReturnAsDifferingAmount() throws IOException {
        JsonNode report = runAudit(List.of(VALID, formatReturn("r2", "r1", 15)));

        assertThat(report.findValuesAsText("kind")).containsExactly("differing_amount");
        assertThat(report.findValuesAsText("detail")).singleElement().asString().contains("0.15 USD", "1.00 USD");
    }

    @Test
    void sumsReturnsOfBothPaymentsOfOneKey() throws IOException {
        JsonNode report = runAudit(List.of(
                VALID,
                VALID.replace("r1", "r2").replace("100", "70"),
                formatKeylessReturn("r3", "r2"),
                formatReturn("r4", "r1", 100)));

        assertThat(report.findValuesAsText("returned_minor")).containsExactly("170");
    }

    @Test
    void keepsPayoutPaidAfterReturnOfItsDuplicate() throws IOException {
        JsonNode report = runAudit(List.of(VALID, VALID.replace("r1", "r2"), formatReturn("r3", "r2", 100)));

        assertThat(report.findValuesAsText("kind")).containsExactly("duplicate");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsPayoutPaidAfterReturnOfAnUnknownReceipt(boolean hasEcho) throws IOException {
        String bankReturn = hasEcho
                ? formatReturn("r3", "r9", 100)
                : formatKeylessReturn("r3", "r9").replace("{", "{\"idempotency_key\": \"a\", ");

        JsonNode report = runAudit(List.of(VALID, bankReturn));

        assertThat(report.findValuesAsText("kind")).containsExactly("differing_record");
        assertThat(report.findValuesAsText("detail")).singleElement().asString().contains("r3", "r9");
        assertThat(report.findValuesAsText("returned_minor")).containsExactly(hasEcho ? "100" : "0");
    }

    @Test
    void sumsReturnOfAnUnknownReceiptWithoutCurrency() throws IOException {
        String bankReturn =
                formatKeylessReturn("r3", "r9").replace("{", "{\"idempotency_key\": \"a\", \"amount_minor\": 40, ");

        JsonNode report = runAudit(List.of(VALID, bankReturn));

        assertThat(report.findValuesAsText("kind")).containsExactly("differing_record");
        assertThat(report.findValuesAsText("returned_minor")).containsExactly("40");
    }

    @Test
    void sumsReturnInCurrencyWithoutPayouts() throws IOException {
        JsonNode report = runAudit(List.of(VALID, formatReturn("r2", "r1", 40).replace("USD", "EUR")));

        assertThat(report.get("currencies").findValuesAsText("currency")).containsExactly("EUR", "USD");
        assertThat(report.findValuesAsText("returned_minor")).containsExactly("40", "0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\"idempotency_key\": \"a\", "})
    void sumsNoAmountOfReturnWithUnknownField(String keyField) throws IOException {
        String bankReturn = formatKeylessReturn("r2", "r1").replace("{", "{" + keyField + "\"amount\": \"0.05\", ");

        JsonNode report = runAudit(List.of(VALID, bankReturn));

        assertThat(report.findValuesAsText("returned_minor")).containsExactly("0");
        assertThat(report.findValuesAsText("kind")).containsExactly("differing_amount");
        assertThat(report.findValuesAsText("detail")).singleElement().asString().contains("unknown amount");
    }

    @Test
    void sumsWholeReturnWhoseOtherFieldsStateNoAmount() throws IOException {
        String fields = "{\"code\": \"R02\", \"account_id\": \"w1\", \"replaces\": \"c\", \"amount\": null, ";

        JsonNode report =
                runAudit(List.of(VALID, formatKeylessReturn("r2", "r1").replace("{", fields)));

        assertThat(report.findValuesAsText("returned_minor")).containsExactly("100");
    }

    @Test
    void acceptsReturnInTheLogOfAnotherProvider() throws IOException {
        HttpServer retired = startServer(List.of(VALID));
        try {
            assertThat(runAudit(List.of(formatReturn("r3", "r1", 100)), 4, formatRetiredOption(retired))
                            .findValuesAsText("kind"))
                    .containsExactly("unrecorded_receipt");
        } finally {
            retired.stop(0);
        }
    }

    @Test
    void findsSecondKeylessReturnOfOnePayment() throws IOException {
        JsonNode report = runAudit(List.of(VALID, formatKeylessReturn("r2", "r1"), formatKeylessReturn("r3", "r1")));

        assertThat(report.findValuesAsText("detail")).anyMatch(detail -> detail.contains("2 returns"));
    }

    private static String formatReturn(String receiptId, String returnedReceiptId, long amountMinor) {
        return VALID.replace("r1", receiptId)
                .replace("100", Long.toString(amountMinor))
                .replace("\"paid\"", "\"returned\", \"returned_receipt_id\": \"%s\"".formatted(returnedReceiptId));
    }

    private static String formatKeylessReturn(String receiptId, String returnedReceiptId) {
        return "{\"receipt_id\": \"%s\", \"result\": \"returned\", \"returned_receipt_id\": \"%s\"}"
                .formatted(receiptId, returnedReceiptId);
    }

    @Test
    void refusesTwoUrlsOfOneLog() throws IOException {
        String receipt = VALID.replace("}", ", \"received_at\": \"2027-02-01T09:00:00Z\"}");
        HttpServer retired = startServer(List.of(receipt));
        try {
            String option = formatRetiredOption(retired);

            assertThat(runCommand(List.of(receipt), option).expectExit(2).errorOutput())
                    .contains("same log");
            assertThat(runAudit(List.of(receipt.replace("T09", "T10")), 4, option)
                            .findValuesAsText("kind"))
                    .containsExactly("duplicate");
        } finally {
            retired.stop(0);
        }
    }

    @Test
    void refusesTwoUrlsOfOneLogWithoutReceiptTimes() throws IOException {
        HttpServer retired = startServer(List.of(VALID));
        try {
            runCommand(List.of(VALID), formatRetiredOption(retired)).expectExit(2);
        } finally {
            retired.stop(0);
        }
    }

    @Test
    void refusesTwoUrlsOfOneAccount() throws IOException {
        replyHeaders = _ -> Map.of("Bank-Account-Id", "payroll");
        HttpServer retired = startServer(List.of(OTHER));
        try {
            runCommand(List.of(VALID), formatRetiredOption(retired)).expectExit(2);
        } finally {
            retired.stop(0);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"-100", "0", "\"x\""})
    void countsNoInvalidReturnAsAnArrival(String amount) throws IOException {
        String bankReturn = formatReturn("r2", "r1", 100).replace("100", amount);

        for (String entry : List.of(bankReturn, bankReturn.replace("returned_receipt_id", "other"))) {
            assertThat(runAudit(List.of(VALID, entry)).findValuesAsText("kind")).containsExactly("invalid_receipt");
        }
    }

    @Test
    void endsAtOnceIfTheBankRefusesTheToken() throws IOException {
        bankStatus = 401;

        assertThat(runCommand(List.of(VALID)).expectExit(8).errorOutput()).contains("refuses the token");
    }

    @Test
    void namesTheErrorOfABankThatKeepsFailing() throws IOException {
        bankStatus = 503;

        assertThat(runCommand(List.of(VALID)).expectExit(6).errorOutput()).contains("503");
    }

    @Test
    void findsKeylessReturnWhoseReceiptIsOutsideTheAudit() throws IOException {
        String bankReturn = "{\"receipt_id\": \"r3\", \"result\": \"returned\", \"returned_receipt_id\": \"r2\"}";
        String later = OTHER.replace("}", ", \"received_at\": \"2027-02-01T00:00:00Z\"}");

        assertThat(runAudit(List.of(VALID, bankReturn)).findValuesAsText("kind"))
                .containsExactly("receipt_without_payout");
        assertThat(runAudit(List.of(VALID, later, bankReturn), 4, "--before=2027-01-01")
                        .findValuesAsText("idempotency_key"))
                .containsExactly("b");
        runAudit(List.of(VALID, OTHER.replace("\"b\"", "\"earlier\""), bankReturn), 0);
    }

    @Test
    void countsTheReceiptsOfARetiredProvider() throws IOException {
        HttpServer retired = startServer(List.of(VALID));
        try {
            String option = formatRetiredOption(retired);

            assertThat(runAudit(List.of(), 0, option).get("balanced").asBoolean())
                    .isTrue();
            assertThat(runAudit(List.of(VALID.replace("r1", "r2")), 4, option).findValuesAsText("kind"))
                    .containsExactly("duplicate");
        } finally {
            retired.stop(0);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "--before=2027-01-01"})
    void findsAPaymentWithoutAPayoutInTheLogOfARetiredProvider(String option) throws IOException {
        HttpServer retired = startServer(List.of(VALID, OTHER));
        try {
            String[] options = Stream.of(formatRetiredOption(retired), option)
                    .filter(text -> !text.isEmpty())
                    .toArray(String[]::new);

            assertThat(runAudit(List.of(), 4, options).findValuesAsText("kind"))
                    .containsExactly("receipt_without_payout");
        } finally {
            retired.stop(0);
        }
    }

    @Test
    void keepsEqualReceiptIdsOfTwoProvidersApart() throws IOException {
        replyHeaders = port -> Map.of("Bank-Account-Id", "account-" + port);
        String bankReturn = "{\"receipt_id\": \"r3\", \"result\": \"returned\", \"returned_receipt_id\": \"r1\"}";
        HttpServer retired = startServer(List.of(VALID));
        try {
            String option = formatRetiredOption(retired);

            assertThat(runAudit(List.of(OTHER.replace("r2", "r1"), bankReturn), 4, option)
                            .findValuesAsText("idempotency_key"))
                    .containsExactly("b");
            assertThat(runAudit(List.of(VALID), 4, option).findValuesAsText("kind"))
                    .containsExactly("duplicate");
        } finally {
            retired.stop(0);
        }
    }

    private String formatRetiredOption(HttpServer retired) {
        return "--retired-provider=http://127.0.0.1:%d=%s"
                .formatted(retired.getAddress().getPort(), directory.resolve("token"));
    }

    /** Returns {@code receipt} with a further field, whose value {@code name} is not escaped. */
    private static String addName(String receipt, String name) {
        return receipt.replace("}", ", \"name\": \"" + name + "\"}");
    }

    private HttpServer startServer(List<String> log) throws IOException {
        HttpServer server = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                0,
                "/",
                exchange -> sendReply(exchange, log));
        server.start();
        return server;
    }

    private JsonNode runAudit(List<String> log) throws IOException {
        return runAudit(log, 4);
    }

    private JsonNode runAudit(List<String> log, int expectedExitCode, String... options) throws IOException {
        return runCommand(log, options).expectExit(expectedExitCode).parseJson();
    }

    private CommandRun runCommand(List<String> log, String... options) throws IOException {
        HttpServer server = startServer(log);
        try {
            String url = "http://127.0.0.1:" + server.getAddress().getPort();
            Path tokenFile = Files.writeString(directory.resolve("token"), "secret");
            return CommandRun.run(Stream.concat(
                            Stream.of(
                                    "audit",
                                    "--json",
                                    "--settle-timeout=0",
                                    "--retry-timeout=1",
                                    "--url=" + url,
                                    "--token-file=" + tokenFile,
                                    "--provider-url=" + url,
                                    "--provider-token-file=" + tokenFile),
                            Stream.of(options))
                    .toArray(String[]::new));
        } finally {
            server.stop(0);
        }
    }

    private void sendReply(HttpExchange exchange, List<String> log) throws IOException {
        String path = exchange.getRequestURI().getPath();
        String request = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
        boolean isBankRequest = path.startsWith("/v1/receipts");
        boolean isFirstPage = !request.contains("cursor");
        List<String> matches = log.stream()
                .filter(receipt ->
                        Stream.of("\"a\"", "\"b\"").anyMatch(key -> request.contains(key) && receipt.contains(key)))
                .toList();
        String query = String.valueOf(exchange.getRequestURI().getQuery());
        // A log whose first receipt has a time gives that receipt a page of its own.
        boolean endsAtFirstReceipt = path.equals("/v1/receipts")
                && !query.matches(".*(cursor|after)=.*")
                && log.stream().limit(1).anyMatch(receipt -> receipt.contains("received_at"));
        String nextCursor =
                (path.equals("/v1/receipts/lookup") && isFirstPage) || endsAtFirstReceipt ? "\"second\"" : "null";
        String items = switch (path) {
            case "/v1/shards" -> "{\"shard\": 0, \"epoch\": 1, \"nodes\": []}";
            case "/v1/payouts" ->
                "{" + FIELDS + ", \"state\": \"paid\", \"commit\": {\"shard\": 0, \"epoch\": 1, \"position\": 2}}";

            case "/v1/receipts" -> endsAtFirstReceipt ? log.getFirst() : String.join(",", selectAfter(log, query));
            case "/v1/receipts/lookup" ->
                String.join(
                        ",",
                        isFirstPage
                                ? matches.stream().limit(1).toList()
                                : matches.stream().skip(1).toList());
            case "/v1/payout-lookups" ->
                request.contains("\"a\"")
                        ? "{\"payout\": {" + FIELDS + ", \"state\": \"paid\"}}"
                        : "{\"error\": {\"status\": 404, \"code\": \"not_found\"}}";
            case "/v1/unexplained-receipts" ->
                "{\"kind\": \"unknown_key\", \"idempotency_key\": \"earlier\", \"receipt_id\": \"r2\", \"accepted\": true}";
            default -> "";
        };
        String listField = switch (path) {
            case "/v1/receipts/lookup" -> "receipts";
            case "/v1/payout-lookups" -> "results";
            default -> "data";
        };
        // In this encoding, a character outside ASCII is invalid UTF-8.
        byte[] body = "{\"other_system_key_prefixes\": [], \"next_cursor\": %s, \"%s\": [%s]}"
                .formatted(nextCursor, listField, items)
                .getBytes(StandardCharsets.ISO_8859_1);
        try (exchange) {
            if (!isBankRequest) {
                exchange.getResponseHeaders()
                        .add("Payoutdb-Reply-To", exchange.getRequestHeaders().getFirst("Payoutdb-Request-Id"));
            }
            replyHeaders.apply(exchange.getLocalAddress().getPort()).forEach(exchange.getResponseHeaders()::add);
            exchange.sendResponseHeaders(isBankRequest ? bankStatus : 200, body.length);
            exchange.getResponseBody().write(body);
        }
    }

    private static List<String> selectAfter(List<String> log, String query) {
        if (!query.contains("after=")) {
            return query.contains("cursor=") ? log.subList(1, log.size()) : log;
        }
        String afterId = query.replaceAll(".*after=([^&]*).*", "\"$1\"");
        return log.stream()
                .dropWhile(receipt -> !receipt.contains(afterId))
                .skip(1)
                .toList();
    }
}
