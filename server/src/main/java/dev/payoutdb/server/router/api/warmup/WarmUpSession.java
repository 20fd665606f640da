package dev.payoutdb.server.router.api.warmup;

import io.vertx.core.Future;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One client of a router's warm-up. It draws its requests from a payroll day's mix. */
public final class WarmUpSession {
    private static final List<Integer> BUDGETS_MS = List.of(0, 100, 1_000, 30_000);
    private static final String SESSION_TOKEN = "Session-Token";

    private final HttpClient client;
    private final String authorization;
    private final RandomGenerator random;
    private @Nullable String sessionToken;

    public WarmUpSession(HttpClient client, String bearerToken, RandomGenerator random) {
        this.client = client;
        this.authorization = "Bearer " + bearerToken;
        this.random = random;
    }

    /** Sends one request, and returns the status of its reply. */
    public Future<Integer> sendRandomRequest() {
        String budget = "?max_staleness_ms=" + BUDGETS_MS.get(random.nextInt(BUDGETS_MS.size()));
        int percent = random.nextInt(100);
        if (percent < 42) {
            return sendRequest("/v1/payouts/" + drawId("key-") + budget, "");
        } else if (percent < 70) {
            return sendRequest("/v1/accounts/" + drawId("account-") + budget, "");
        } else if (percent < 74) {
            return sendRequest("/v1/accounts/" + drawId("account-"), "");
        } else if (percent < 84) {
            return sendRequest("/v1/accounts/" + drawId("account-") + "/payouts" + budget + "&limit=10", "");
        } else if (percent < 86) {
            return sendRequest(
                    "/v1/payout-lookups" + budget, formatList("idempotency_keys", () -> '"' + drawId("key-") + '"'));
        } else if (percent < 88) {
            return sendRequest("/v1/payout-batches", formatList("payouts", this::drawPayout));
        }
        return sendRequest("/v1/payouts", drawPayout());
    }

    /** A quarter of the IDs are frequent ones, which the router's cache answers. */
    private String drawId(String prefix) {
        return prefix + random.nextInt(random.nextInt(4) == 0 ? 100 : 1_000_000);
    }

    private String drawPayout() {
        return "{\"idempotency_key\":\"" + drawId("key-") + "\",\"account_id\":\"" + drawId("account-")
                + "\",\"amount_minor\":" + random.nextInt(1, 1_000_000)
                + ",\"currency\":\"USD\",\"reference\":\"Wages\",\"destination\":"
                + "{\"routing_number\":\"011000015\",\"account_number\":\"123456789\",\"holder_name\":\"Warm Up\"}}";
    }

    private static String formatList(String field, Supplier<String> item) {
        return Stream.generate(item).limit(10).collect(Collectors.joining(",", "{\"" + field + "\":[", "]}"));
    }

    private Future<Integer> sendRequest(String uri, String body) {
        RequestOptions options = new RequestOptions()
                .setMethod(body.isEmpty() ? HttpMethod.GET : HttpMethod.POST)
                .setURI(uri)
                .putHeader("Authorization", authorization);
        if (!body.isEmpty()) {
            options.putHeader("Content-Type", "application/json");
        }
        if (sessionToken != null && random.nextInt(4) == 0) {
            options.putHeader(SESSION_TOKEN, sessionToken);
        }
        if (random.nextInt(200) == 0) {
            // After a region's loss, all clients connect at once.
            options.putHeader(HttpHeaders.CONNECTION, HttpHeaders.CLOSE);
        }
        return client.request(options)
                .compose(request -> (body.isEmpty() ? request.send() : request.send(body)).compose(response -> {
                    sessionToken = response.getHeader(SESSION_TOKEN);
                    return response.end().map(response.statusCode());
                }));
    }
}
