package dev.payoutdb.testbed.history;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.payoutdb.core.payout.Employers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A payroll client beside the load: it submits and repeats pay runs, cancels payouts and runs, and follows the change feed. */
public final class PayRunRecorder implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration RUN_INTERVAL = Duration.ofMillis(500);
    private static final int PAYOUTS_PER_REQUEST = 4;
    private static final int MAX_RACE_DELAY_MS = 20;
    private static final String EMPLOYER = "chaos";
    private static final JavaType TREE_TYPE = ApiModel.JSON.constructType(JsonNode.class);

    private final RetryingHttpClient api;
    private final RetryingHttpClient operatorApi;
    private final RetryingHttpClient provider;
    private final PayRunHistory history = new PayRunHistory();
    private final CompletableFuture<Void> traffic;
    private volatile boolean stopped;
    private String feedQuery = "start=now";

    /** Starts the traffic. */
    public PayRunRecorder(ClusterEndpoints endpoints) {
        api = new RetryingHttpClient(endpoints.apiUrls(), endpoints.clientToken(), endpoints.caFile(), REQUEST_TIMEOUT);
        operatorApi = new RetryingHttpClient(
                endpoints.apiUrls(), endpoints.operatorToken(), endpoints.caFile(), REQUEST_TIMEOUT);
        provider = new RetryingHttpClient(
                List.of(endpoints.providerUrl()), endpoints.providerToken(), endpoints.caFile(), REQUEST_TIMEOUT);
        traffic = CompletableFuture.runAsync(this::sendTraffic, Thread::startVirtualThread);
    }

    private void sendTraffic() {
        callAsOperator("/v1/employers/" + EMPLOYER, Map.of("expected_version", 0));
        for (int runIndex = 0; !stopped; runIndex++) {
            readFeed();
            String payRunId = "pay-run-" + runIndex;
            List<String> keys = submitPayouts(payRunId);
            repeatWages(payRunId, keys);
            repeatUnderOtherEmployers(payRunId, keys);
            if (runIndex % 2 == 0) {
                callApi("/v1/payout-cancellations", Map.of("idempotency_keys", keys, "reason", "chaos"))
                        .findValues("payout")
                        .forEach(payout -> history.cancelledKeys.add(getKey(payout)));
            } else {
                callApi("/v1/pay-runs/%s/cancel".formatted(payRunId), Map.of("reason", "chaos"));
                List<String> stoppedKeys = submitPayouts(payRunId);
                history.cancelledKeys.addAll(stoppedKeys);
                raceReplacementWithWriteOff(stoppedKeys.getFirst());
            }
            Uninterruptibles.sleepUninterruptibly(RUN_INTERVAL);
        }
    }

    private void raceReplacementWithWriteOff(String stoppedKey) {
        String key = stoppedKey + ":replacement";
        Map<String, Object> replacement = new HashMap<>(createRequest("", key));
        replacement.remove("pay_run_id");
        replacement.putAll(Map.of("account_id", "worker-" + stoppedKey, "replaces", stoppedKey));
        CompletableFuture<JsonNode> submission = CompletableFuture.supplyAsync(
                () -> callApi("/v1/payout-batches", Map.of("payouts", List.of(replacement))),
                Thread::startVirtualThread);
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(history.races.size() % MAX_RACE_DELAY_MS));
        boolean isWrittenOff = operatorApi
                .<JsonNode>send(
                        "/v1/payout-write-offs",
                        Map.of("idempotency_keys", List.of(stoppedKey), "reason", "chaos"),
                        TREE_TYPE)
                .filter(reply -> reply.findValue("payout") != null)
                .isPresent();
        JsonNode shown = submission.join().findValue("payout");
        boolean isCreatedCancelled = shown != null
                && getState(shown).equals("cancelled")
                && shown.required("version").equals(shown.required("commit").required("position"));
        history.races.add(new PayRunHistory.Race(key, isWrittenOff, isCreatedCancelled));
    }

    /** Adds payouts to the run, and returns their keys once all are acknowledged. */
    private List<String> submitPayouts(String payRunId) {
        List<String> runKeys = history.keysByRun.computeIfAbsent(payRunId, _ -> new ArrayList<>());
        List<String> keys = IntStream.range(runKeys.size(), runKeys.size() + PAYOUTS_PER_REQUEST)
                .mapToObj(index -> payRunId + ":" + index)
                .toList();
        Map<String, Object> batch = Map.of(
                "payouts",
                keys.stream().map(key -> createRequest(payRunId, key)).toList());
        for (List<JsonNode> errors = submitBatch(batch); !errors.isEmpty(); errors = submitBatch(batch)) {
            checkState(
                    errors.stream().allMatch(error -> error.path("status").asInt() == 503),
                    "A pay run was refused: %s",
                    errors);
            Uninterruptibles.sleepUninterruptibly(RUN_INTERVAL);
        }
        runKeys.addAll(keys);
        return keys;
    }

    /** Submits the acknowledged wages of {@code keys} again, under other keys and another run. */
    private void repeatWages(String payRunId, List<String> keys) {
        List<Map<String, Object>> requests = keys.stream()
                .map(key -> {
                    Map<String, Object> request = new HashMap<>(createRequest("repeated-" + payRunId, key));
                    request.put("idempotency_key", "repeated-" + key);
                    return request;
                })
                .toList();
        callApi("/v1/payout-batches", Map.of("payouts", requests))
                .findValues("payout")
                .forEach(payout -> history.repeatedKeys.add(getKey(payout)));
    }

    /** Repeats the acknowledged {@code keys} under a second employer, and one of that employer's payouts under the first. */
    private void repeatUnderOtherEmployers(String payRunId, List<String> keys) {
        submitAsEmployer(createRequest(payRunId, keys.getFirst())).ifPresent(history.repeatedKeys::add);
        Map<String, Object> request = createRequest("other-" + payRunId, "other-" + payRunId);
        history.employerKeys.add(Employers.toStoredId(EMPLOYER, "other-" + payRunId));
        if (submitAsEmployer(request).isPresent()) {
            callApi("/v1/payout-batches", Map.of("payouts", List.of(request)))
                    .findValues("payout")
                    .forEach(payout -> history.repeatedKeys.add(getKey(payout)));
        }
    }

    /** Returns the stored key if the payout was acknowledged. */
    private Optional<String> submitAsEmployer(Map<String, Object> request) {
        Map<String, Object> stored = new HashMap<>(request);
        for (String field : List.of("idempotency_key", "account_id", "pay_run_id")) {
            stored.computeIfPresent(field, (_, id) -> Employers.toStoredId(EMPLOYER, id.toString()));
        }
        return Optional.ofNullable(callAsOperator("/v1/payout-batches", Map.of("payouts", List.of(stored)))
                        .findValue("payout"))
                .map(PayRunRecorder::getKey);
    }

    private JsonNode callAsOperator(String path, Object body) {
        return operatorApi
                .<JsonNode>send(path, body, TREE_TYPE)
                .orElseThrow(() -> new IllegalStateException("path=%s got 404 or 409".formatted(path)));
    }

    private List<JsonNode> submitBatch(Map<String, Object> batch) {
        return callApi("/v1/payout-batches", batch).findValues("error");
    }

    /** Equal wages to one destination would be refused as repeated. */
    private static String createAccountNumber(String key) {
        return Long.toString(
                Hashing.farmHashFingerprint64().hashUnencodedChars(key).asLong() >>> 10);
    }

    static Map<String, Object> createRequest(String payRunId, String key) {
        return Map.of(
                "idempotency_key",
                key,
                "pay_run_id",
                payRunId,
                "account_id",
                "worker-" + key,
                "amount_minor",
                100_000,
                "currency",
                "USD",
                "destination",
                Map.of(
                        "routing_number",
                        "011000015",
                        "account_number",
                        createAccountNumber(key),
                        "holder_name",
                        "Pat Example"));
    }

    private void readFeed() {
        JsonNode page;
        do {
            page = callApi("/v1/payout-changes?limit=10000&" + feedQuery, null);
            page.required("data")
                    .valueStream()
                    .filter(payout -> payout.has("pay_run_id"))
                    .forEach(payout -> history.feedStates.put(getKey(payout), getState(payout)));
            feedQuery = "cursor=" + page.required("next_cursor").asText();
        } while (page.required("has_more").asBoolean());
    }

    /** Ends the traffic after the present pay run. */
    public void stopTraffic() {
        close();
        traffic.orTimeout(REQUEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    }

    /** Returns {@code verdict} with the violations of the pay runs. The traffic must have stopped, and the payouts settled. */
    public Verdict extendVerdict(Verdict verdict) {
        readFeed();
        Violations violations = new Violations();
        verdict.violations().forEach(violations::add);
        history.checkRepetitions(violations);
        history.checkFeedScope(violations);
        history.keysByRun.forEach(
                (payRunId, keys) -> history.checkRun(payRunId, readFinalRun(payRunId, keys), violations));
        history.races.forEach(race -> PayRunHistory.checkRace(
                race, !findArrivedKeys(List.of(race.replacementKey())).isEmpty(), violations));
        return new Verdict(violations.toList(), verdict.counts(), verdict.receiptLatency());
    }

    public Set<String> getSubmittedKeys() {
        return Stream.concat(
                        Stream.concat(
                                history.keysByRun.values().stream().flatMap(List::stream),
                                history.employerKeys.stream()),
                        history.races.stream().map(PayRunHistory.Race::replacementKey))
                .collect(Collectors.toSet());
    }

    public String describeTraffic() {
        return "%d pay runs, with %d cancelled payouts"
                .formatted(history.keysByRun.size(), history.cancelledKeys.size());
    }

    private PayRunHistory.FinalRun readFinalRun(String payRunId, List<String> keys) {
        return new PayRunHistory.FinalRun(
                callApi("/v1/pay-runs/%s/payouts".formatted(payRunId), null)
                        .required("data")
                        .valueStream()
                        .collect(Collectors.toMap(PayRunRecorder::getKey, PayRunRecorder::getState)),
                callApi("/v1/pay-runs/" + payRunId, null)
                        .required("totals")
                        .valueStream()
                        .collect(Collectors.toMap(
                                PayRunRecorder::getState,
                                total -> total.required("count").asLong())),
                findArrivedKeys(keys));
    }

    private Set<String> findArrivedKeys(List<String> keys) {
        return Set.copyOf(provider.<JsonNode>send("/v1/receipts/lookup", Map.of("idempotency_keys", keys), TREE_TYPE)
                .orElseThrow()
                .findValuesAsText("idempotency_key"));
    }

    private JsonNode callApi(String path, @Nullable Object body) {
        return api.<JsonNode>send(path, body, TREE_TYPE)
                .orElseThrow(() -> new IllegalStateException("path=%s got 404 or 409".formatted(path)));
    }

    private static String getKey(JsonNode payout) {
        return payout.required("idempotency_key").asText();
    }

    private static String getState(JsonNode item) {
        return item.required("state").asText();
    }

    @Override
    public void close() {
        stopped = true;
    }
}
