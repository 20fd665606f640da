package dev.payoutdb.testbed.provider;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import dev.payoutdb.core.proto.PayoutRequest;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The simulated provider's HTTP endpoints and their faults. Requests are handled on one Vert.x event loop. */
final class ProviderApi {
    private static final Logger LOG = LoggerFactory.getLogger(ProviderApi.class);
    private static final int DEFAULT_PAGE_SIZE = 100;
    private static final int MAX_LIST_SIZE = 10_000;
    private static final long MAX_BODY_BYTES = 64 << 20;
    private static final double RATE_BURST_SECONDS = 0.1;

    /** A refusal that is answered with a problem document. */
    private static final class Refusal extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final int status;
        private final String code;

        Refusal(int status, String code, String detail) {
            super(detail, null, false, false);
            this.status = status;
            this.code = code;
        }
    }

    /** Makes the provider close the connection without a reply. */
    private static final class ConnectionLoss extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    private final Vertx vertx;
    private final ReceiptLog log;
    private final String accountIdSuffix;
    private final SettingsFile settingsFile;
    private final byte[] expectedAuthorization;
    private double permitBalance = Double.POSITIVE_INFINITY;
    private long permitsRefilledAtNanos = System.nanoTime();
    private int heldRequestCount;

    /** {@code accountIdSuffix} tells a sandbox from the bank. */
    ProviderApi(Vertx vertx, ReceiptLog log, String accountIdSuffix, SettingsFile settingsFile, String token) {
        this.vertx = vertx;
        this.log = log;
        this.accountIdSuffix = accountIdSuffix;
        this.settingsFile = settingsFile;
        this.expectedAuthorization = ("Bearer " + token).getBytes(StandardCharsets.UTF_8);
    }

    void handleRequest(HttpServerRequest request) {
        ProviderSettings settings = settingsFile.getSettings();
        HttpServerResponse response = request.response()
                .putHeader("Max-Payouts-Per-Request", Integer.toString(settings.maxPayoutsPerRequest()))
                .putHeader("Max-Requests-Per-Second", Integer.toString(settings.maxRequestsPerSecond()))
                .putHeader("Max-Receipt-Lag-Ms", Long.toString(getReceiptLagBoundMs(settings)));
        if (!settings.bankAccountId().isEmpty()) {
            response.putHeader("Bank-Account-Id", settings.bankAccountId() + accountIdSuffix);
        }
        response.putHeader("Receipt-List", settings.changesEntries() ? "changing" : "append-only")
                .putHeader("Receipts-Listed-From", settings.listsOnlySettled() ? "settlement" : "acceptance");
        if (settings.echoesOrigin()) {
            response.putHeader("Echoes-Origin", "true");
        }
        Future<byte[]> reply;
        try {
            reply = routeRequest(request, settings);
        } catch (Refusal | IllegalArgumentException e) {
            reply = Future.failedFuture(e);
        }
        Future<?> _ = reply.transform(result -> {
            if (result.failed()) {
                return sendFailure(request, result.cause());
            }
            return response.putHeader("Content-Type", "application/json").end(Buffer.buffer(result.result()));
        });
    }

    private long getReceiptLagBoundMs(ProviderSettings settings) {
        boolean holdsRequests = heldRequestCount > 0 || settings.holdProbability() > 0;
        return (long) settings.visibilityDelayMs() + (holdsRequests ? settings.holdMs() : 0);
    }

    private Future<byte[]> routeRequest(HttpServerRequest request, ProviderSettings settings) {
        String route = request.method() + " " + request.path();
        if (route.equals("GET /health")) {
            return createReply("{}");
        }
        String authorization = Objects.requireNonNullElse(request.getHeader("Authorization"), "");
        if (!MessageDigest.isEqual(expectedAuthorization, authorization.getBytes(StandardCharsets.UTF_8))) {
            throw new Refusal(401, "unauthorized", "The Authorization header must hold the provider's bearer token");
        }
        if (settings.outageStatus() != 0 && isBankApi(request)) {
            throw new Refusal(settings.outageStatus(), "outage", "Simulated outage");
        }
        return switch (route) {
            case "POST /v1/submissions" -> handleSubmission(request, settings);
            case "POST /v1/receipts/lookup" -> handleLookup(request, settings);
            case "GET /v1/receipts" -> handleList(request, settings);
            case "POST /v1/manual-payments" -> handleManualPayments(request);
            case "POST /v1/returns" -> handleReturns(request);
            case "GET /v1/limits" -> createReply("{}");
            case "GET /v1/settings" -> createReply(settings.toJson());
            case "PUT /v1/settings" ->
                readBody(request)
                        .compose(body -> runBlocking(
                                () -> settingsFile.updateSettings(new String(body, StandardCharsets.UTF_8))))
                        .compose(updated -> createReply(updated.toJson()));
            case "GET /v1/stats" ->
                createReply(JsonNodeFactory.instance
                        .objectNode()
                        .put("receipt_count", log.countReceiptsWithoutEvents())
                        .put("duplicate_count", log.getDuplicateCount())
                        .put("held_request_count", heldRequestCount)
                        .toString());
            default -> throw new Refusal(404, "not_found", "The provider has no endpoint " + route);
        };
    }

    /** Once the body is read, the submission proceeds whether or not the caller is still connected. */
    private Future<byte[]> handleSubmission(HttpServerRequest request, ProviderSettings settings) {
        Integer announcedCount = Ints.tryParse(Objects.requireNonNullElse(request.getHeader("Payout-Count"), ""));
        if (announcedCount != null && announcedCount > settings.maxPayoutsPerRequest()) {
            throw new Refusal(429, "too_many_payouts", describeExcess(announcedCount, settings));
        }
        takePermit(settings);
        int inboundMs = settings.latencyMs() / 2;
        return readBody(request)
                .compose(body -> withMinimumDelay(inboundMs, runBlocking(() -> parseArrivals(body, settings))))
                .compose(arrivals -> {
                    if (drawEvent(settings.lostRequestProbability())) {
                        throw new ConnectionLoss();
                    }
                    return drawEvent(settings.holdProbability())
                            ? appendAfterHold(arrivals, settings.holdMs())
                            : appendArrivals(arrivals);
                })
                .compose(receipts -> withMinimumDelay(
                        settings.latencyMs() - inboundMs,
                        runBlocking(() -> LoggedReceipt.encodeReceipts(maskNumbers(receipts, settings)))))
                .map(reply -> {
                    if (drawEvent(settings.lostReplyProbability())) {
                        throw new ConnectionLoss();
                    }
                    if (drawEvent(settings.errorAfterAcceptanceProbability())) {
                        throw new Refusal(500, "internal_error", "Simulated failure");
                    }
                    if (drawEvent(settings.throttleAfterAcceptanceProbability())) {
                        throw new Refusal(429, "rate_limited", "Simulated throttling of a logged request");
                    }
                    return reply;
                });
    }

    private static List<ReceiptLog.Arrival> parseArrivals(byte[] body, ProviderSettings settings) {
        List<PayoutRequest> payouts = ProviderRequests.parseSubmission(body);
        if (payouts.size() > settings.maxPayoutsPerRequest()) {
            throw new Refusal(413, "too_many_payouts", describeExcess(payouts.size(), settings));
        }
        if (drawEvent(settings.rejectionProbability())) {
            throw new Refusal(422, "insufficient_funds", "Simulated rejection");
        }
        if (payouts.stream()
                .anyMatch(payout ->
                        payout.getDestination().getAccountNumber().equals(settings.rejectedAccountNumber()))) {
            throw new Refusal(422, "invalid_destination", "A payout has an unacceptable account number");
        }
        return payouts.stream()
                .map(payout -> new ReceiptLog.Arrival(
                        settings.normalizesPayouts() ? normalizePayout(payout) : payout, drawFirstResult(settings)))
                .toList();
    }

    private static ReceiptResult drawFirstResult(ProviderSettings settings) {
        if (settings.settlementDelayMs() > 0) {
            return new ReceiptResult.Accepted();
        }
        return drawEvent(settings.declineProbability()) ? new ReceiptResult.Declined() : new ReceiptResult.Paid();
    }

    private static List<LoggedReceipt> maskNumbers(List<LoggedReceipt> receipts, ProviderSettings settings) {
        return settings.masksAccountNumbers() ? Lists.transform(receipts, ProviderApi::maskNumber) : receipts;
    }

    private static LoggedReceipt maskNumber(LoggedReceipt receipt) {
        PayoutRequest.Builder payout = receipt.payout().toBuilder();
        String number = payout.getDestination().getAccountNumber();
        payout.getDestinationBuilder().setAccountNumber("****" + number.substring(Math.max(0, number.length() - 4)));
        return new LoggedReceipt(receipt.index(), receipt.receivedAtMs(), receipt.result(), payout.build());
    }

    /** Returns {@code entries} as lookups and the log show them. */
    private List<LoggedReceipt> presentEntries(List<LoggedReceipt> entries, ProviderSettings settings)
            throws IOException {
        List<LoggedReceipt> shown = new ArrayList<>(entries.size());
        for (LoggedReceipt entry : selectVisible(entries, settings)) {
            if (settings.changesEntries() && entry.result() instanceof ReceiptResult.Accepted) {
                shown.add(new LoggedReceipt(
                        entry.index(),
                        entry.receivedAtMs(),
                        log.findResult(entry).orElse(entry.result()),
                        entry.payout()));
            } else if (!settings.changesEntries() || entry.getReceiptIndex() == entry.index()) {
                shown.add(entry);
            }
        }
        shown.removeIf(entry -> settings.listsOnlySettled() && entry.result() instanceof ReceiptResult.Accepted);
        return maskNumbers(changeResults(shown, settings), settings);
    }

    private static PayoutRequest normalizePayout(PayoutRequest payout) {
        PayoutRequest.Builder normalized = payout.toBuilder().clearMetadata();
        normalized
                .getDestinationBuilder()
                .setHolderName(payout.getDestination().getHolderName().toUpperCase(Locale.ROOT));
        return normalized.build();
    }

    private Future<List<LoggedReceipt>> appendAfterHold(List<ReceiptLog.Arrival> arrivals, int holdMs) {
        heldRequestCount++;
        return withMinimumDelay(holdMs, Future.succeededFuture(arrivals))
                .compose(this::appendArrivals)
                .andThen(_ -> heldRequestCount--);
    }

    private Future<List<LoggedReceipt>> appendArrivals(List<ReceiptLog.Arrival> arrivals) {
        return Future.fromCompletionStage(log.append(arrivals), vertx.getOrCreateContext());
    }

    /** Returns whether a gateway could send {@code request}. The other endpoints control the simulation. */
    static boolean isBankApi(HttpServerRequest request) {
        return List.of("/v1/submissions", "/v1/receipts", "/v1/receipts/lookup", "/v1/limits")
                .contains(request.path());
    }

    /** Stands for the bank's other channels, which no setting disturbs. */
    private Future<byte[]> handleManualPayments(HttpServerRequest request) {
        return readBody(request)
                .compose(body -> runBlocking(() -> parseArrivals(body, ProviderSettings.DEFAULTS)))
                .compose(this::appendArrivals)
                .compose(receipts -> runBlocking(() -> LoggedReceipt.encodeReceipts(receipts)));
    }

    private Future<byte[]> handleReturns(HttpServerRequest request) {
        String code = request.getParam("code", "R06");
        checkArgument(code.matches("R[0-9]{2}"), "code must be R and two digits, was %s", code);
        return readBody(request)
                .compose(body -> runBlocking(() -> LoggedReceipt.encodeReceipts(
                        appendReturns(ProviderRequests.parseLookup(body), Integer.parseInt(code.substring(1))))));
    }

    /** Returns the payment of each key whose newest receipt is paid. It blocks until the returns are logged. */
    private synchronized List<LoggedReceipt> appendReturns(List<String> keys, int codeNumber) throws IOException {
        List<ReceiptLog.Arrival> returns = new ArrayList<>();
        for (String key : new LinkedHashSet<>(keys)) {
            List<LoggedReceipt> entries = log.findReceipts(key);
            entries.stream()
                    .filter(entry -> !(entry.result() instanceof ReceiptResult.Event))
                    .max(Comparator.comparingInt(LoggedReceipt::index))
                    .filter(newest -> entries.stream()
                            .anyMatch(entry -> entry.isPayment() && entry.getReceiptIndex() == newest.index()))
                    .ifPresent(paid -> returns.add(new ReceiptLog.Arrival(
                            paid.payout(), new ReceiptResult.Returned(paid.index(), codeNumber))));
        }
        return log.append(returns).join();
    }

    private Future<byte[]> handleLookup(HttpServerRequest request, ProviderSettings settings) {
        takePermit(settings);
        return withMinimumDelay(
                settings.latencyMs(), readBody(request).compose(body -> runBlocking(() -> lookUp(body, settings))));
    }

    private byte[] lookUp(byte[] body, ProviderSettings settings) throws IOException {
        List<String> keys = ProviderRequests.parseLookup(body);
        checkArgument(keys.size() <= MAX_LIST_SIZE, "A lookup takes %s keys, and got %s", MAX_LIST_SIZE, keys.size());
        List<LoggedReceipt> receipts = new ArrayList<>();
        for (String key : new LinkedHashSet<>(keys)) {
            receipts.addAll(log.findReceipts(key));
        }
        return LoggedReceipt.encodeReceipts(presentEntries(receipts, settings));
    }

    private Future<byte[]> handleList(HttpServerRequest request, ProviderSettings settings) {
        takePermit(settings);
        Integer limit = Ints.tryParse(request.getParam("limit", Integer.toString(DEFAULT_PAGE_SIZE)));
        if (limit == null || limit < 1 || limit > MAX_LIST_SIZE) {
            throw new IllegalArgumentException("limit must be an integer from 1 to " + MAX_LIST_SIZE);
        }
        int pageSize = Math.min(limit, settings.maxPageSize());
        int startIndex = Math.max(parseStartIndex(request, "cursor"), parseStartIndex(request, "after"));
        return withMinimumDelay(settings.latencyMs(), runBlocking(() -> {
            List<LoggedReceipt> receipts = settings.listsNewestFirst()
                    ? readDescending(startIndex == 0 ? log.getReceiptCount() : startIndex - 1, pageSize + 1)
                    : selectVisible(log.readRange(startIndex, pageSize + 1), settings);
            List<LoggedReceipt> page = receipts.subList(0, Math.min(pageSize, receipts.size()));
            return LoggedReceipt.encodePage(
                    presentEntries(page, settings).stream()
                            .filter(receipt ->
                                    !receipt.payout().getIdempotencyKey().equals(settings.unloggedKey()))
                            .toList(),
                    receipts.size() > pageSize ? page.getLast().getId() : null);
        }));
    }

    private List<LoggedReceipt> readDescending(int endIndex, int limit) throws IOException {
        int firstIndex = Math.max(0, endIndex - limit);
        return log.readRange(firstIndex, endIndex - firstIndex).reversed();
    }

    /** Shows the payment of {@code changed_key} as declined, under its own ID, and omits the return of {@code deleted_return_key}. */
    private static List<LoggedReceipt> changeResults(List<LoggedReceipt> receipts, ProviderSettings settings) {
        return Lists.transform(
                receipts.stream()
                        .filter(receipt -> !(receipt.result() instanceof ReceiptResult.Returned
                                && receipt.payout().getIdempotencyKey().equals(settings.deletedReturnKey())))
                        .toList(),
                receipt -> receipt.result() instanceof ReceiptResult.Paid
                                && receipt.payout().getIdempotencyKey().equals(settings.changedKey())
                        ? new LoggedReceipt(
                                receipt.index(), receipt.receivedAtMs(), new ReceiptResult.Declined(), receipt.payout())
                        : receipt);
    }

    private int parseStartIndex(HttpServerRequest request, String parameter) {
        String receiptId = request.getParam(parameter, "");
        if (receiptId.isEmpty()) {
            return 0;
        }
        int index = LoggedReceipt.parseIndex(receiptId);
        checkArgument(index >= 0 && index < log.getReceiptCount(), "%s names no receipt: %s", parameter, receiptId);
        return index + 1;
    }

    private static List<LoggedReceipt> selectVisible(List<LoggedReceipt> receipts, ProviderSettings settings) {
        if (settings.visibilityDelayMs() == 0) {
            return receipts;
        }
        long latestVisibleMs = System.currentTimeMillis() - settings.visibilityDelayMs();
        return receipts.stream()
                .filter(receipt -> receipt.receivedAtMs() <= latestVisibleMs)
                .toList();
    }

    /** Refuses the request, before its body is read, if it exceeds the rate limit. */
    private void takePermit(ProviderSettings settings) {
        int rate = settings.maxRequestsPerSecond();
        if (rate > 0) {
            long nowNanos = System.nanoTime();
            permitBalance = Math.min(
                    1 + rate * RATE_BURST_SECONDS, permitBalance + rate * ((nowNanos - permitsRefilledAtNanos) / 1e9));
            permitsRefilledAtNanos = nowNanos;
            if (permitBalance < 1) {
                throw new Refusal(429, "rate_limited", "The provider takes %d requests a second".formatted(rate));
            }
            permitBalance--;
        }
        if (drawEvent(settings.throttleProbability())) {
            throw new Refusal(429, "rate_limited", "Simulated throttling");
        }
    }

    private static Future<byte[]> readBody(HttpServerRequest request) {
        Long length = Longs.tryParse(Objects.requireNonNullElse(request.getHeader("Content-Length"), ""));
        if (length != null && length > MAX_BODY_BYTES) {
            throw new Refusal(413, "body_too_large", "The limit is %d bytes".formatted(MAX_BODY_BYTES));
        }
        return request.body().transform(result -> {
            return result.succeeded()
                    ? Future.succeededFuture(result.result().getBytes())
                    : Future.failedFuture(new ConnectionLoss());
        });
    }

    private static Future<Void> sendFailure(HttpServerRequest request, Throwable error) {
        if (error instanceof ConnectionLoss) {
            return request.connection().shutdown(0, TimeUnit.MILLISECONDS);
        }
        Refusal refusal = switch (error) {
            case Refusal explicit -> explicit;
            case IllegalArgumentException invalid ->
                new Refusal(400, "invalid_request", String.valueOf(invalid.getMessage()));
            default -> {
                LOG.error("Request {} {} failed", request.method(), request.path(), error);
                yield new Refusal(500, "internal_error", error.toString());
            }
        };
        HttpServerResponse response = request.response().setStatusCode(refusal.status);
        ObjectNode problem = JsonNodeFactory.instance
                .objectNode()
                .put("title", response.getStatusMessage())
                .put("status", refusal.status)
                .put("code", refusal.code)
                .put("detail", refusal.getMessage());
        return response.putHeader("Content-Type", "application/problem+json").end(problem.toString());
    }

    /** Overlaps the simulated latency with {@code work}. */
    private <T> Future<T> withMinimumDelay(int delayMs, Future<T> work) {
        return delayMs == 0 ? work : vertx.timer(delayMs).compose(_ -> work);
    }

    private <T> Future<T> runBlocking(Callable<T> work) {
        return vertx.executeBlocking(work, false);
    }

    private static Future<byte[]> createReply(String json) {
        return Future.succeededFuture(json.getBytes(StandardCharsets.UTF_8));
    }

    private static String describeExcess(int payoutCount, ProviderSettings settings) {
        return "A request takes %d payouts, and this one has %d"
                .formatted(settings.maxPayoutsPerRequest(), payoutCount);
    }

    static boolean drawEvent(double probability) {
        return probability > 0 && ThreadLocalRandom.current().nextDouble() < probability;
    }
}
