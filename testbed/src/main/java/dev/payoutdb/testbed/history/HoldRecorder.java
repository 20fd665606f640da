package dev.payoutdb.testbed.history;

import static com.google.common.base.Preconditions.checkState;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.testbed.history.Violations.Violation;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A payroll client beside the load, for an employer that must approve every run. It loads dated runs, amends a row, and approves or cancels each. */
public final class HoldRecorder implements AutoCloseable {
    public static final String EMPLOYER = "chaos-holds";
    private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration RUN_INTERVAL = Duration.ofMillis(700);
    private static final int ROW_COUNT = 4;
    private static final int MAX_LEAD_SECONDS = 7;
    private static final JavaType TREE_TYPE = ApiModel.JSON.constructType(JsonNode.class);

    private final RetryingHttpClient submitter;
    private final RetryingHttpClient approver;
    private final RetryingHttpClient provider;
    private final Map<String, HeldRun> runsById = new LinkedHashMap<>();
    private final CompletableFuture<Void> traffic;
    private volatile boolean stopped;

    /** Starts the traffic. {@code submitterToken} is that of a client of {@link #EMPLOYER}. */
    public HoldRecorder(ClusterEndpoints endpoints, String submitterToken) {
        submitter = new RetryingHttpClient(endpoints.apiUrls(), submitterToken, endpoints.caFile(), REQUEST_TIMEOUT);
        approver = new RetryingHttpClient(
                endpoints.apiUrls(), endpoints.operatorToken(), endpoints.caFile(), REQUEST_TIMEOUT);
        provider = new RetryingHttpClient(
                List.of(endpoints.providerUrl()), endpoints.providerToken(), endpoints.caFile(), REQUEST_TIMEOUT);
        traffic = CompletableFuture.runAsync(this::sendTraffic, Thread::startVirtualThread);
    }

    private void sendTraffic() {
        call(approver, "/v1/employers/" + EMPLOYER, Map.of("expected_version", 0, "approval_thresholds", List.of()));
        for (int runIndex = 0; !stopped; runIndex++) {
            String payRunId = "held-" + runIndex;
            Instant releaseAt =
                    Instant.now().plusSeconds(runIndex % MAX_LEAD_SECONDS).truncatedTo(ChronoUnit.MILLIS);
            List<String> keys = new ArrayList<>(IntStream.range(0, ROW_COUNT)
                    .mapToObj(index -> payRunId + ":" + index)
                    .toList());
            submitRows(keys.stream()
                    .map(key -> createRequest(payRunId, key, releaseAt))
                    .toList());
            Map<String, Object> amendment = createRequest(payRunId, keys.getFirst(), releaseAt);
            keys.add(keys.getFirst() + ":amended");
            amendment.putAll(
                    Map.of("idempotency_key", keys.getLast(), "replaces", keys.getFirst(), "amount_minor", 90_000));
            submitRows(List.of(amendment));
            Uninterruptibles.sleepUninterruptibly(RUN_INTERVAL);
            decideRun(
                    Employers.toStoredId(EMPLOYER, payRunId),
                    keys.stream()
                            .map(key -> Employers.toStoredId(EMPLOYER, key))
                            .toList(),
                    releaseAt,
                    runIndex % 3 != 0);
        }
    }

    private void decideRun(String payRunId, List<String> keys, Instant releaseAt, boolean approves) {
        String path = "/v1/pay-runs/" + payRunId;
        String digest =
                call(approver, path + "/held-rows", null).required("digest").asText();
        Instant notBefore = Comparators.max(releaseAt, Instant.now().truncatedTo(ChronoUnit.MILLIS));
        runsById.put(
                payRunId,
                new HeldRun(
                        Set.copyOf(keys), approves ? Set.copyOf(keys.subList(1, keys.size())) : Set.of(), notBefore));
        if (!approves) {
            call(approver, path + "/cancel", Map.of("reason", "chaos"));
        }
        // After the cancellation, the approval must have no effect.
        boolean isAccepted = approver.send(path + "/approve", Map.of("digest", digest, "reason", "chaos"), TREE_TYPE)
                .isPresent();
        checkState(isAccepted == approves, "The approval of %s has isAccepted=%s", payRunId, isAccepted);
    }

    private static Map<String, Object> createRequest(String payRunId, String key, Instant releaseAt) {
        Map<String, Object> request = new HashMap<>(PayRunRecorder.createRequest(payRunId, key));
        request.put("release_at", releaseAt.toString());
        return request;
    }

    private void submitRows(List<Map<String, Object>> requests) {
        while (true) {
            List<JsonNode> errors = call(submitter, "/v1/payout-batches", Map.of("payouts", requests))
                    .findValues("error");
            if (errors.isEmpty()) {
                return;
            }
            checkState(
                    errors.stream().allMatch(error -> error.path("status").asInt() == 503),
                    "A held run was refused: %s",
                    errors);
            Uninterruptibles.sleepUninterruptibly(RUN_INTERVAL);
        }
    }

    /** Ends the traffic after the present run, and waits until no payout is pending or the timeout has passed. */
    public void stopTraffic() {
        close();
        traffic.orTimeout(REQUEST_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
        long deadlineNanos = System.nanoTime() + REQUEST_TIMEOUT.toNanos();
        for (String payRunId : runsById.keySet()) {
            while (!listKeys(payRunId, "pending").isEmpty() && System.nanoTime() - deadlineNanos < 0) {
                Uninterruptibles.sleepUninterruptibly(RUN_INTERVAL);
            }
        }
    }

    private Set<String> listKeys(String payRunId, String state) {
        return Set.copyOf(call(approver, "/v1/pay-runs/%s/payouts?state=%s".formatted(payRunId, state), null)
                .findValuesAsText("idempotency_key"));
    }

    public Set<String> getSubmittedKeys() {
        return runsById.values().stream().flatMap(run -> run.keys().stream()).collect(Collectors.toSet());
    }

    /** Returns {@code verdict} with the violations of the held runs. The traffic must have stopped. */
    public Verdict extendVerdict(Verdict verdict) {
        Violations violations = new Violations();
        verdict.violations().forEach(violations::add);
        listViolations().forEach(violations::add);
        return new Verdict(violations.toList(), verdict.counts(), verdict.receiptLatency());
    }

    /** The traffic must have stopped. */
    public List<Violation> listViolations() {
        Violations violations = new Violations();
        runsById.forEach((payRunId, run) -> run.checkArrivals(
                call(provider, "/v1/receipts/lookup", Map.of("idempotency_keys", run.keys()))
                        .required("receipts")
                        .valueStream()
                        .collect(Collectors.toMap(
                                receipt -> receipt.required("idempotency_key").asText(),
                                receipt -> Instant.parse(
                                        receipt.required("received_at").asText()),
                                Comparators::min)),
                listKeys(payRunId, "uncertain"),
                violations));
        return violations.toList();
    }

    private static JsonNode call(RetryingHttpClient client, String path, @Nullable Object body) {
        return client.<JsonNode>send(path, body, TREE_TYPE)
                .orElseThrow(() -> new IllegalStateException("path=%s got 404 or 409".formatted(path)));
    }

    @Override
    public void close() {
        stopped = true;
    }
}
