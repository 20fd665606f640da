package dev.payoutdb.client;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JavaType;
import dev.payoutdb.client.model.Outcome;
import dev.payoutdb.client.model.Page;
import dev.payoutdb.client.model.Problem;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Retries requests and the items of bulk requests, and keeps each write's outcome right across its attempts. */
final class RequestExecutor implements AutoCloseable {
    private static final JavaType RESULTS_TYPE = ApiJson.createType(BatchResults.class);

    private final Transport transport;
    private final RetryPolicy retryPolicy;
    private final int batchSize;
    private final @Nullable String employer;
    private final BiConsumer<Problem, Duration> failureListener;

    RequestExecutor(ClientOptions options) {
        transport = new Transport(options);
        retryPolicy = new RetryPolicy(options);
        batchSize = options.batchSize;
        failureListener = options.failureListener;
        employer = options.employer;
    }

    /** Shares the connections and the retry budget of {@code parent}. */
    RequestExecutor(RequestExecutor parent, String employer) {
        transport = parent.transport;
        retryPolicy = parent.retryPolicy;
        batchSize = parent.batchSize;
        failureListener = parent.failureListener;
        this.employer = employer;
    }

    int getBatchSize() {
        return batchSize;
    }

    <T> T execute(ApiRequest request, SessionTokens tokens, Class<T> type) {
        return type.cast(executeWithRetries(request, tokens, ApiJson.createType(type)));
    }

    /** Retries a GET of a shard's status until {@code getValue} finds a value in the reply. */
    <T, V> V readAvailable(String target, Class<T> type, Function<T, @Nullable V> getValue) {
        ApiRequest request = new ApiRequest(ApiRequest.Kind.READ, target, null);
        return retry(request.kind(), () -> {
            Transport.Reply<T> reply = transport.send(request, new SessionTokens(), ApiJson.createType(type));
            V value = reply.value() == null ? null : getValue.apply(reply.value());
            Problem problem = reply.problem();
            if (problem == null && value == null) {
                transport.avoidReadRouter();
                problem = new Problem(503, "shard_unavailable", "No primary answers for " + target, null, null, null);
            }
            return new Transport.Reply<>(value, problem, reply.retryAfter());
        });
    }

    /** Repeats {@code attempt} with backoff until it has a result, or else fails with {@code shard_unavailable} and {@code detail}. */
    <T> T retryUntilPresent(Supplier<Optional<T>> attempt, String detail) {
        Problem problem = new Problem(503, "shard_unavailable", detail, null, null, null);
        return retry(ApiRequest.Kind.READ, () -> {
            T value = attempt.get().orElse(null);
            return new Transport.Reply<>(value, value == null ? problem : null, Duration.ZERO);
        });
    }

    void mergeTokens(SessionTokens tokens) {
        transport.mergeTokens(tokens);
    }

    /** Retries a GET until its reply begins. */
    InputStream openStream(String target) {
        return retry(
                ApiRequest.Kind.READ,
                () -> transport.openStream(new ApiRequest(ApiRequest.Kind.READ, target, null).withEmployer(employer)));
    }

    private Object executeWithRetries(ApiRequest request, SessionTokens tokens, JavaType type) {
        return retry(request.kind(), () -> transport.<Object>send(request.withEmployer(employer), tokens, type));
    }

    private <T> T retry(ApiRequest.Kind kind, Supplier<Transport.Reply<T>> attempt) {
        RetryPolicy.Backoff backoff = retryPolicy.startRequest();
        Problem problem = null;
        while (true) {
            Transport.Reply<T> reply = attempt.get();
            if (reply.problem() == null) {
                return requireNonNull(reply.value());
            }
            problem = mergeOutcome(kind, problem, reply.problem());
            if (problem.isTransient()) {
                failureListener.accept(problem, reply.retryAfter());
            }
            boolean isRepeatable = kind != ApiRequest.Kind.PROMOTION || problem.outcome() == Outcome.NOT_COMMITTED;
            if (!problem.isTransient()
                    || !isRepeatable
                    || transport.isClosed()
                    || !backoff.awaitRetry(reply.retryAfter())) {
                throw PayoutdbException.create(problem);
            }
        }
    }

    /** Returns a list whose pages are requested as they are read. */
    @SuppressWarnings("unchecked") // createPageType(itemType) decodes to Page<T>.
    <T> Listing<T> list(String target, SessionTokens tokens, Class<T> itemType) {
        JavaType type = ApiJson.createPageType(itemType);
        return new Listing<>((cursor, limit, allowPartial) -> {
            String pageTarget =
                    ApiRequest.addParameter(ApiRequest.addParameter(target, "limit", limit), "cursor", cursor);
            pageTarget = ApiRequest.addParameter(pageTarget, "allow_partial", allowPartial ? "true" : null);
            return (Page<T>) executeWithRetries(new ApiRequest(ApiRequest.Kind.READ, pageTarget, null), tokens, type);
        });
    }

    /** Sends {@code items} in consecutive batches, and returns one result for each. A failure is a result, never an exception. */
    <T> List<Result> executeBulk(List<T> items, Function<List<T>, ApiRequest> requestFactory, SessionTokens tokens) {
        return executeBulk(items, requestFactory, part -> Map.of(), tokens);
    }

    /** Is asked before a part of the items is sent without the others. */
    interface PartCheck<T> {
        /** Returns the problems of the items that must not be sent, by their indexes in {@code part}. */
        Map<Integer, Problem> findRefusals(List<T> part);

        /** Returns how many of the {@code remaining} items form the next batch, from 1 to {@code maxCount}. */
        default int selectBatchSize(List<T> remaining, int maxCount) {
            return Math.min(remaining.size(), maxCount);
        }
    }

    <T> List<Result> executeBulk(
            List<T> items, Function<List<T>, ApiRequest> requestFactory, PartCheck<T> check, SessionTokens tokens) {
        List<Result> results = new ArrayList<>(items.size());
        RetryPolicy.Backoff backoff = retryPolicy.startRequest();
        while (results.size() < items.size()) {
            List<T> remaining = items.subList(results.size(), items.size());
            List<T> batch = remaining.subList(0, check.selectBatchSize(remaining, batchSize));
            RetryPolicy.Backoff batchBackoff = backoff;
            List<Result> batchResults = sendPart(
                            batch,
                            check,
                            permitted -> new Transport.Reply<>(
                                    executeBatch(permitted, requestFactory, check, tokens, batchBackoff),
                                    null,
                                    Duration.ZERO))
                    .value();
            results.addAll(requireNonNull(batchResults));
            // While a shard is down, consecutive batches share one retry timeout. Each still gets an attempt.
            if (batchResults.stream()
                    .noneMatch(
                            result -> result.error() != null && result.error().isTransient())) {
                backoff = retryPolicy.startRequest();
            } else if (batchResults.stream()
                    .allMatch(result -> result.error() != null && result.error().isUnanswered())) {
                // No router answers, so each further batch would wait for a whole request timeout.
                Problem cause = requireNonNull(batchResults.get(0).error());
                Result unsent =
                        new Result(null, cause.withOutcome(cause.outcome() == null ? null : Outcome.NOT_COMMITTED));
                results.addAll(Collections.nCopies(items.size() - results.size(), unsent));
            }
        }
        return results;
    }

    /** Passes the items of {@code part} that {@code check} permits to {@code sender}. The reply has a result for each item. */
    private static <T> Transport.Reply<List<Result>> sendPart(
            List<T> part, PartCheck<T> check, Function<List<T>, Transport.Reply<List<Result>>> sender) {
        Map<Integer, Problem> refusals = check.findRefusals(part);
        if (refusals.isEmpty()) {
            return sender.apply(part);
        }
        List<T> permitted = IntStream.range(0, part.size())
                .filter(index -> !refusals.containsKey(index))
                .mapToObj(part::get)
                .toList();
        Transport.Reply<List<Result>> reply =
                permitted.isEmpty() ? new Transport.Reply<>(List.of(), null, Duration.ZERO) : sender.apply(permitted);
        Iterator<Result> sentResults = requireNonNull(reply.value()).iterator();
        List<Result> results = new ArrayList<>();
        for (int index = 0; index < part.size(); index++) {
            results.add(refusals.containsKey(index) ? new Result(null, refusals.get(index)) : sentResults.next());
        }
        return new Transport.Reply<>(results, null, reply.retryAfter());
    }

    private <T> List<Result> executeBatch(
            List<T> batch,
            Function<List<T>, ApiRequest> requestFactory,
            PartCheck<T> check,
            SessionTokens tokens,
            RetryPolicy.Backoff backoff) {
        Result[] results = new Result[batch.size()];
        List<Integer> openIndexes = IntStream.range(0, batch.size()).boxed().toList();
        while (true) {
            List<T> openItems = openIndexes.stream().map(batch::get).toList();
            ApiRequest request = requestFactory.apply(openItems);
            Transport.Reply<List<Result>> reply = sendItems(openItems, requestFactory, check, tokens);
            List<Integer> failedIndexes = new ArrayList<>();
            for (int replyIndex = 0; replyIndex < openIndexes.size(); replyIndex++) {
                int index = openIndexes.get(replyIndex);
                Result result = requireNonNull(reply.value()).get(replyIndex);
                if (result.error() != null) {
                    Problem earlierProblem = results[index] == null ? null : results[index].error();
                    if (result.error().isTransient()) {
                        failedIndexes.add(index);
                    }
                    result = new Result(null, mergeOutcome(request.kind(), earlierProblem, result.error()));
                }
                results[index] = result;
            }
            if (!failedIndexes.isEmpty()) {
                failureListener.accept(requireNonNull(results[failedIndexes.get(0)].error()), reply.retryAfter());
            }
            if (failedIndexes.isEmpty() || transport.isClosed() || !backoff.awaitRetry(reply.retryAfter())) {
                return List.of(results);
            }
            openIndexes = failedIndexes;
        }
    }

    /** Makes one attempt, in halves if the body is too large. The reply always has a result for each item. */
    private <T> Transport.Reply<List<Result>> sendItems(
            List<T> items, Function<List<T>, ApiRequest> requestFactory, PartCheck<T> check, SessionTokens tokens) {
        Transport.Reply<BatchResults> reply =
                transport.send(requestFactory.apply(items).withEmployer(employer), tokens, RESULTS_TYPE);
        Problem problem = reply.problem();
        if (problem == null) {
            List<Result> results = requireNonNull(reply.value()).results();
            if (results != null && results.size() == items.size()) {
                return new Transport.Reply<>(results, null, Duration.ZERO);
            }
            problem = new Problem(
                    0,
                    "invalid_reply",
                    "The reply lacks a result for each of %d items".formatted(items.size()),
                    Outcome.UNKNOWN,
                    null,
                    null);
        } else if (problem.status() == 413 && items.size() > 1) {
            int middle = items.size() / 2;
            Function<List<T>, Transport.Reply<List<Result>>> sender =
                    half -> sendItems(half, requestFactory, check, tokens);
            Transport.Reply<List<Result>> first = sendPart(items.subList(0, middle), check, sender);
            Transport.Reply<List<Result>> second = sendPart(items.subList(middle, items.size()), check, sender);
            List<Result> results = new ArrayList<>(requireNonNull(first.value()));
            results.addAll(requireNonNull(second.value()));
            ApiRequest.Kind kind = requestFactory.apply(items).kind();
            Problem refusal = problem;
            results.replaceAll(result ->
                    result.error() == null ? result : new Result(null, mergeOutcome(kind, refusal, result.error())));
            return new Transport.Reply<>(
                    results, null, Collections.max(List.of(first.retryAfter(), second.retryAfter())));
        }
        return new Transport.Reply<>(
                Collections.nCopies(items.size(), new Result(null, problem)), null, reply.retryAfter());
    }

    /**
     * Returns {@code latest} with the outcome of all attempts. One unknown attempt makes it unknown, except that an idempotency
     * conflict proves that the key belongs to another request.
     */
    private static Problem mergeOutcome(ApiRequest.Kind kind, @Nullable Problem earlier, Problem latest) {
        if (kind == ApiRequest.Kind.READ) {
            return latest.withOutcome(null);
        }
        boolean mayBeCommitted =
                latest.outcome() != Outcome.NOT_COMMITTED || (earlier != null && earlier.outcome() == Outcome.UNKNOWN);
        return mayBeCommitted ? latest.withEarlierUnknownAttempt() : latest;
    }

    @Override
    public void close() {
        transport.close();
    }
}
