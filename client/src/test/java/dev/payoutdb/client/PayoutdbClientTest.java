package dev.payoutdb.client;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.net.httpserver.HttpServer;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.Outcome;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.PayoutState;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PayoutdbClientTest {
    private static final String PAYOUT = formatPayout("a");
    private static final Reply REFUSED = new Reply(503, formatProblem(503, "overloaded", "not_committed"), "refused");
    private static final Reply CONNECTION_CLOSED = new Reply(0, "", "");

    private record Reply(int status, String body, String token, boolean isFromRouter) {
        Reply(int status, String body, String token) {
            this(status, body, token, true);
        }
    }

    private final Queue<Reply> replies = new ConcurrentLinkedQueue<>();
    private final List<String> actionIds = new CopyOnWriteArrayList<>();
    private final List<String> bodies = new CopyOnWriteArrayList<>();
    private final List<String> tokens = new CopyOnWriteArrayList<>();
    private final List<String> targets = new CopyOnWriteArrayList<>();
    private volatile int retryAfterSeconds;
    private HttpServer server;
    private ClientOptions options;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                bodies.add(new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8));
                tokens.add(requireNonNullElse(exchange.getRequestHeaders().getFirst("Session-Token"), ""));
                actionIds.add(requireNonNullElse(exchange.getRequestHeaders().getFirst("Payoutdb-Action-Id"), ""));
                targets.add(exchange.getRequestURI().toString());
                Reply reply = requireNonNullElse(replies.poll(), REFUSED);
                if (reply.isFromRouter()) {
                    exchange.getResponseHeaders()
                            .add(
                                    "Payoutdb-Reply-To",
                                    exchange.getRequestHeaders().getFirst("Payoutdb-Request-Id"));
                }
                if (reply.status() != 0) {
                    exchange.getResponseHeaders().add("Session-Token", reply.token());
                    exchange.getResponseHeaders().add("Retry-After", Integer.toString(retryAfterSeconds));
                    exchange.sendResponseHeaders(reply.status(), 0);
                    exchange.getResponseBody().write(reply.body().getBytes(StandardCharsets.UTF_8));
                }
            }
        });
        server.start();
        options = new ClientOptions(
                        List.of(URI.create(
                                "http://127.0.0.1:" + server.getAddress().getPort())),
                        "secret")
                .setBackoff(Duration.ofMillis(1), Duration.ofMillis(2))
                .setRetryBudget(3, 0);
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void keepsUnknownOutcomeAcrossRefusals() {
        replies.add(CONNECTION_CLOSED);
        assertThat(submitExpectingFailure().getOutcome()).isEqualTo(Outcome.UNKNOWN);
        assertThat(bodies).hasSize(4).containsOnly(bodies.getFirst());
    }

    @Test
    void reportsNotCommittedWhenEveryAttemptWasRefused() {
        assertThat(submitExpectingFailure().getOutcome()).isEqualTo(Outcome.NOT_COMMITTED);
    }

    @Test
    void reportsConflictAfterUnknownAttemptAsNotCommitted() {
        replies.addAll(List.of(
                CONNECTION_CLOSED, new Reply(409, formatProblem(409, "idempotency_conflict", "not_committed"), "t")));
        PayoutdbException error = submitExpectingFailure();
        assertThat(error).isInstanceOf(PayoutdbException.IdempotencyConflictException.class);
        assertThat(error.getOutcome()).isEqualTo(Outcome.NOT_COMMITTED);
    }

    @Test
    void sendsAnOvertakenPauseAgain() {
        replies.addAll(List.of(
                new Reply(409, formatProblem(409, "version_conflict", "not_committed"), "t"),
                new Reply(200, "{\"shard\": 0, \"outbox_paused\": true}", "t")));
        try (PayoutdbClient client = new PayoutdbClient(options)) {
            assertThat(client.createOperatorClient().pauseOutbox(0, "Stop").outboxPaused())
                    .isTrue();
        }
    }

    @Test
    void sendsOneActionIdWithAllAttemptsOfAPause() {
        Reply paused = new Reply(200, "{\"shard\": 0, \"outbox_paused\": true}", "t");
        replies.addAll(List.of(
                CONNECTION_CLOSED,
                new Reply(409, formatProblem(409, "version_conflict", "not_committed"), "t"),
                paused,
                paused));
        try (PayoutdbClient client = new PayoutdbClient(options)) {
            client.createOperatorClient().pauseOutbox(0, "Stop");
            client.createOperatorClient().pauseOutbox(0, "Stop");
        }

        assertThat(actionIds).hasSize(4).doesNotContain("");
        assertThat(actionIds.subList(0, 3)).containsOnly(actionIds.getFirst()).doesNotContain(actionIds.getLast());
    }

    @Test
    void keepsAnUnknownOutcomeAcrossThePausesOfOneCall() {
        replies.addAll(List.of(
                CONNECTION_CLOSED, new Reply(409, formatProblem(409, "version_conflict", "not_committed"), "t")));
        try (PayoutdbClient client = new PayoutdbClient(options)) {
            assertThat(catchThrowableOfType(
                                    PayoutdbException.class,
                                    () -> client.createOperatorClient().pauseOutbox(0, "Stop"))
                            .getOutcome())
                    .isEqualTo(Outcome.UNKNOWN);
        }
    }

    @Test
    void reportsAnUnknownOutcomeOnceAManifestsKeySetIsCommitted() {
        Reply manifest = new Reply(200, "{\"version\": 0, \"may_be_lost\": false, \"key_sets\": []}", "t");
        Reply lookup =
                new Reply(200, "{\"new_indexes\": [0], \"unavailable_indexes\": [], \"unavailable_shards\": []}", "t");
        replies.addAll(List.of(manifest, lookup, manifest));
        try (PayoutdbClient client = new PayoutdbClient(options)) {
            PayRunClient run = client.openSession().openPayRun("run");
            assertThat(catchThrowableOfType(PayoutdbException.class, () -> run.registerKeys(List.of("key"), true))
                            .getOutcome())
                    .isEqualTo(Outcome.UNKNOWN);
        }
        assertThat(bodies.get(2)).contains("digest");
    }

    @Test
    void namesTheSamePauseInEveryAttemptOfAResume() {
        replies.addAll(List.of(
                new Reply(200, "{\"pause_version\": null}", "t"),
                new Reply(200, "{\"pause_version\": 17}", "t"),
                CONNECTION_CLOSED,
                new Reply(200, "{\"shard\": 0, \"outbox_paused\": false}", "t")));
        try (PayoutdbClient client = new PayoutdbClient(options)) {
            assertThat(client.createOperatorClient().resumeOutbox(0, "Done").outboxPaused())
                    .isFalse();
        }
        assertThat(bodies.get(2)).contains("\"expected_version\":17").isEqualTo(bodies.get(3));
    }

    @Test
    void sendsNoResumeForAPauseThatFollowsTheDecision() {
        replies.addAll(Collections.nCopies(10, createPauseReply(59_000)));
        try (PayoutdbClient client = new PayoutdbClient(options)) {
            assertVersionConflict(() -> client.createOperatorClient().resumeOutbox(0, "Done", getNanosOneMinuteAgo()));
        }
    }

    @Test
    void resumesOnceAReadProvesThatThePausePrecedesTheDecision() {
        replies.addAll(List.of(
                createPauseReply(0),
                createPauseReply(3_600_000),
                new Reply(200, "{\"shard\": 0, \"outbox_paused\": false}", "t")));
        try (PayoutdbClient client = new PayoutdbClient(options)) {
            assertThat(client.createOperatorClient().resumeOutbox(0, "Done").outboxPaused())
                    .isFalse();
        }
        assertThat(bodies).hasSize(3).last().asString().contains("\"expected_version\":17");
    }

    @Test
    void reversesNoDeclarationOrWithdrawalThatFollowsTheDecision() {
        String sites = """
                {"age_ms": 59000, "data": [{"site": "east", "lost": true, "version": 1}, {"site": "west", "lost": false, "version": 2}]}
                """;
        replies.addAll(Collections.nCopies(20, new Reply(200, sites, "t")));
        try (PayoutdbClient client = new PayoutdbClient(options)) {
            OperatorClient operator = client.createOperatorClient();
            assertVersionConflict(() -> operator.declareSiteRestored("east", "Rebuilt", getNanosOneMinuteAgo()));
            assertVersionConflict(() -> operator.declareSiteLost("west", "Fire", getNanosOneMinuteAgo()));
        }
    }

    private static Reply createPauseReply(long ageMs) {
        return new Reply(
                200, "{\"outbox_paused\": true, \"pause_version\": 17, \"pause_age_ms\": %d}".formatted(ageMs), "t");
    }

    private static long getNanosOneMinuteAgo() {
        return System.nanoTime() - Duration.ofMinutes(1).toNanos();
    }

    private void assertVersionConflict(ThrowingCallable request) {
        assertThatThrownBy(request)
                .isInstanceOfSatisfying(
                        PayoutdbException.PreconditionException.class,
                        error -> assertThat(error.getOutcome()).isEqualTo(Outcome.NOT_COMMITTED));
        assertThat(bodies).as("only reads are sent").containsOnly("");
    }

    @Test
    void makesNoRetryBeforeRetryAfter() {
        retryAfterSeconds = 61;
        assertThat(submitExpectingFailure()).isInstanceOf(PayoutdbException.UnavailableException.class);
        assertThat(bodies).hasSize(1);
    }

    @Test
    void makesNoRetryBeforeAProxysRetryAfter() {
        retryAfterSeconds = 61;
        replies.add(new Reply(429, "Slow down", "", false));
        submitExpectingFailure();
        assertThat(bodies).hasSize(1);
    }

    @Test
    void triesAnotherUrlAtOnceAfterAProxysRetryAfter() {
        retryAfterSeconds = 120;
        replies.addAll(List.of(new Reply(503, "No backend", "", false), createBatchReply(formatPayout("first"))));
        URI url = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        try (PayoutdbClient client =
                new PayoutdbClient(new ClientOptions(List.of(url.resolve("/east"), url.resolve("/west")), "secret"))) {
            assertThat(client.openSession().submitPayouts(List.of(createRequest("first"))))
                    .allMatch(result -> result.payout() != null);
        }
    }

    @Test
    void readsRetryAfterAsADate() {
        String date = DateTimeFormatter.RFC_1123_DATE_TIME.format(
                ZonedDateTime.now(ZoneOffset.UTC).plusHours(1));
        assertThat(ReplyReader.parseRetryAfter(date)).isBetween(Duration.ofMinutes(30), Duration.ofHours(1));
        assertThat(ReplyReader.parseRetryAfter("Sun, 06 Nov 1994 08:49:37 GMT")).isZero();
        assertThat(ReplyReader.parseRetryAfter("soon")).isZero();
    }

    @Test
    void makesNoRetryBeforeTheRetryAfterOfAHalfBatch() {
        retryAfterSeconds = 61;
        replies.add(new Reply(413, formatProblem(413, "request_too_large", "not_committed"), ""));
        try (PayoutdbClient client = new PayoutdbClient(options)) {
            client.openSession().submitPayouts(List.of(createRequest("first"), createRequest("second")));
        }
        assertThat(bodies).hasSize(3);
    }

    @Test
    void retriesOnlyFailedItemsAndKeepsTheirOutcomes() {
        replies.add(new Reply(
                200,
                "{\"results\": [{\"payout\": %s}, {\"error\": %s}, {\"error\": %s}]}"
                        .formatted(
                                formatPayout("first"),
                                formatProblem(503, "shard_unavailable", "unknown"),
                                REFUSED.body()),
                "t"));
        try (PayoutdbClient client = new PayoutdbClient(options)) {
            List<Result> results = client.openSession()
                    .submitPayouts(List.of(createRequest("first"), createRequest("second"), createRequest("third")));
            assertThat(results)
                    .map(result ->
                            result.error() == null ? null : result.error().outcome())
                    .containsExactly(null, Outcome.UNKNOWN, Outcome.NOT_COMMITTED);
        }
        assertThat(bodies.getLast()).contains("second", "third").doesNotContain("first");
    }

    @Test
    void splitsBatchThatIsTooLarge() {
        replies.addAll(List.of(
                new Reply(413, formatProblem(413, "request_too_large", "not_committed"), ""),
                createBatchReply(formatPayout("first")),
                createBatchReply(formatPayout("second"))));
        try (PayoutdbClient client = new PayoutdbClient(options)) {
            assertThat(client.openSession().submitPayouts(List.of(createRequest("first"), createRequest("second"))))
                    .hasSize(2)
                    .allMatch(result -> result.payout() != null);
        }
    }

    @Test
    void carriesTokensAndIgnoresThoseOfRefusals() {
        replies.addAll(List.of(
                REFUSED,
                new Reply(201, PAYOUT, "merged"),
                new Reply(404, formatProblem(404, "not_found", "not_committed"), "newer")));
        try (PayoutdbClient client = new PayoutdbClient(options)) {
            Session session = client.openSession("one, two");
            session.submitPayout(createRequest("a"));
            assertThat(session.withMaxStaleness(Duration.ZERO).findPayout("b")).isEmpty();
            assertThat(session.getToken()).isEqualTo("newer");
        }
        assertThat(tokens).containsExactly("one,two", "one,two", "merged");
    }

    @Test
    void adoptsTheTokenOfARefusedReplacement() {
        String problem =
                formatProblem(400, "invalid_request", "not_committed").replace("}", ", \"field\": \"replaces\"}");
        replies.add(new Reply(400, problem, "newer"));
        try (PayoutdbClient client = new PayoutdbClient(options)) {
            Session session = client.openSession("one");

            assertThatThrownBy(() -> session.submitPayout(createRequest("a"))).isInstanceOf(PayoutdbException.class);

            assertThat(session.getToken()).isEqualTo("newer");
        }
    }

    @Test
    void mergesTokensThatExceedOneHeader() {
        replies.addAll(List.of(new Reply(200, "{}", "merged"), new Reply(201, PAYOUT, "final")));
        try (PayoutdbClient client = new PayoutdbClient(options)) {
            Session session =
                    client.openSession(String.join(",", "a".repeat(5_000), "b".repeat(5_000), "c".repeat(5_000)));
            session.submitPayout(createRequest("a"));
            assertThat(session.getToken()).isEqualTo("final");
        }
        assertThat(tokens.getLast()).isEqualTo("c".repeat(5_000) + ",merged");
    }

    @Test
    void keepsItsTokenHeaderWithinAProxysUsualLimit() {
        List<String> manyTokens =
                IntStream.range(0, 400).mapToObj("%036d"::formatted).toList();

        assertThat(String.join(",", SessionTokens.selectFittingPrefix(manyTokens)))
                .hasSizeLessThan(8_000);
    }

    @Test
    void keepsTokenOfConcurrentReply() {
        SessionTokens sessionTokens = new SessionTokens();
        sessionTokens.replace(List.of(), "start");
        List<String> sentTokens = sessionTokens.getAll();
        sessionTokens.replace(sentTokens, "first");
        sessionTokens.replace(sentTokens, "second");
        assertThat(sessionTokens.getAll()).containsExactly("first", "second");
    }

    @Test
    void doesNotRepeatFailoverWithUnknownOutcome() {
        replies.add(CONNECTION_CLOSED);
        try (PayoutdbClient client = new PayoutdbClient(options)) {
            assertThatThrownBy(() -> client.createOperatorClient().failOver(0, 1, null, "test"))
                    .hasMessageContaining("outcome=unknown");
        }
        assertThat(bodies).hasSize(1);
    }

    @Test
    void refusesPlainHttpBeyondLoopback() {
        assertThatThrownBy(() -> new ClientOptions(List.of(URI.create("http://router.invalid")), "secret"))
                .hasMessageContaining("unencrypted");
    }

    @Test
    void leavesOutcomeUnknownAfterReplyOfAnotherServer() {
        options.setRetryTimeout(Duration.ZERO);
        for (Reply reply : List.of(
                new Reply(200, "{\"status\": \"maintenance\"}", "t", false),
                new Reply(200, "null", "t", false),
                new Reply(201, formatPayout("other"), "t", false),
                new Reply(201, formatPayout("other"), "t", true),
                new Reply(200, new String(ApiJson.encode(createRequest("a")), StandardCharsets.UTF_8), "t", false),
                new Reply(302, "", "t", false),
                new Reply(403, "<html>Forbidden</html>", "t", false),
                new Reply(409, formatProblem(409, "idempotency_conflict", "not_committed"), "t", false))) {
            replies.add(reply);
            PayoutdbException error = submitExpectingFailure();
            assertThat(error).as("%s", reply).isInstanceOf(PayoutdbException.UnavailableException.class);
            assertThat(error.getOutcome()).as("%s", reply).isEqualTo(Outcome.UNKNOWN);
        }
    }

    @Test
    void ignoresNotFoundAndTokenOfAnotherServer() {
        replies.addAll(List.of(
                new Reply(404, formatProblem(404, "not_found", "not_committed"), "foreign", false),
                new Reply(200, PAYOUT, "t")));
        try (PayoutdbClient client = new PayoutdbClient(options)) {
            assertThat(client.openSession("own").findPayout("a")).isPresent();
        }
        assertThat(tokens).containsExactly("own", "own");
    }

    @Test
    void readsUnknownStateAsUncertain() {
        replies.add(createBatchReply(PAYOUT.replace("pending", "state_of_later_release")));
        try (PayoutdbClient client = new PayoutdbClient(options)) {
            assertThat(client.openSession()
                            .submitPayouts(List.of(createRequest("a")))
                            .getFirst()
                            .getOrThrow()
                            .state())
                    .isEqualTo(PayoutState.UNCERTAIN);
        }
    }

    @Test
    void attemptsLaterBatchesAfterUnavailableShard() {
        replies.addAll(List.of(
                new Reply(
                        200,
                        "{\"results\": [{\"error\": %s}]}"
                                .formatted(formatProblem(503, "shard_unavailable", "unknown")),
                        "t"),
                createBatchReply(PAYOUT)));
        try (PayoutdbClient client = new PayoutdbClient(options.setBatchSize(1).setRetryTimeout(Duration.ZERO))) {
            assertThat(client.openSession().submitPayouts(List.of(createRequest("first"), createRequest("a"))))
                    .map(result -> result.payout() != null)
                    .containsExactly(false, true);
        }
    }

    @Test
    void keepsTheSessionsTokenAfterAReplyToAnotherRequest() {
        replies.add(new Reply(200, PAYOUT, "old", false));
        try (PayoutdbClient client = new PayoutdbClient(options)) {
            Session session = client.openSession("new");
            session.submitPayout(createRequest("a"));

            assertThat(session.getToken()).isEqualTo("new,old");
        }
    }

    @Test
    void mergesLongTokenBeforeReturningIt() {
        replies.add(new Reply(200, "{}", "merged"));
        try (PayoutdbClient client = new PayoutdbClient(options)) {
            assertThat(client.openSession("a".repeat(600) + "," + "b".repeat(600))
                            .getToken())
                    .isEqualTo("merged");
        }
    }

    private static Reply createBatchReply(String payout) {
        return new Reply(200, "{\"results\": [{\"payout\": %s}]}".formatted(payout), "t");
    }

    private static String formatPayout(String key) {
        return """
                {"idempotency_key": "%s", "account_id": "w1", "amount_minor": 100, "currency": "USD", "state": "pending",
                 "commit": {"shard": 0, "epoch": 1, "position": 7}, "future_field": 1}""".formatted(key);
    }

    private PayoutdbException submitExpectingFailure() {
        try (PayoutdbClient client = new PayoutdbClient(options)) {
            return org.junit.jupiter.api.Assertions.assertThrows(
                    PayoutdbException.class, () -> client.openSession().submitPayout(createRequest("a")));
        }
    }

    private static PayoutRequest createRequest(String key) {
        return new PayoutRequest(key, "w1", 100, "USD", new Destination("1", "2", "A"));
    }

    private static String formatProblem(int status, String code, String outcome) {
        return "{\"status\": %d, \"code\": \"%s\", \"detail\": \"\", \"outcome\": \"%s\"}"
                .formatted(status, code, outcome);
    }
}
