package dev.payoutdb.testbed.load;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.payoutdb.testbed.history.ApiModel.Payout;
import dev.payoutdb.testbed.history.ApiModel.Problem;
import dev.payoutdb.testbed.history.ApiModel.Request;
import dev.payoutdb.testbed.history.ApiModel.Result;
import dev.payoutdb.testbed.history.ApiModel.Results;
import dev.payoutdb.testbed.history.History;
import dev.payoutdb.testbed.history.Observation;
import dev.payoutdb.testbed.history.Observation.Exchange;
import dev.payoutdb.testbed.history.Observation.Kind;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Submits one payout or one batch, and retries under the same keys, on alternating routers, until a deadline. */
final class WriteOperation {
    private static final long MIN_BACKOFF_MICROS = 20_000;
    private static final long MAX_BACKOFF_MICROS = 1_000_000;
    private static final long RETRY_TIMEOUT_MICROS = TimeUnit.SECONDS.toMicros(60);

    private final Traffic traffic;
    private final History history;
    private final Session session;
    private final boolean batch;
    private final @Nullable String payRunId;
    private final Listener listener;
    private final long deadlineMicros;
    private final int routerOffset;
    private int[] remaining;
    private int attemptCount;
    private int failedCount;

    interface Listener {
        void onAcknowledged(int createdCount, int replayedCount, long nowMicros);

        /** Called once, when nothing is left to retry. */
        void onFinished(int failedCount);
    }

    /** A unique {@code split} keeps two equal amounts of a hot account in one run from being a repeated wage. */
    private record PayRunRow(@JsonUnwrapped Request request, String payRunId, String split) {}

    WriteOperation(
            Traffic traffic,
            Session session,
            int[] indexes,
            boolean batch,
            @Nullable String payRunId,
            Listener listener) {
        this.traffic = traffic;
        this.history = traffic.history();
        this.session = session;
        this.remaining = indexes;
        this.batch = batch;
        this.payRunId = payRunId;
        this.listener = listener;
        this.deadlineMicros = history.getTimeMicros() + RETRY_TIMEOUT_MICROS;
        this.routerOffset = traffic.pickRouterOffset();
    }

    void sendAttempt() {
        List<Object> requests = Arrays.stream(remaining)
                .<Object>mapToObj(index -> payRunId == null
                        ? history.getRequest(index)
                        : new PayRunRow(history.getRequest(index), payRunId, Integer.toString(index)))
                .toList();
        long sentMicros = history.getTimeMicros();
        for (int index : remaining) {
            history.recordAttempt(index, sentMicros);
        }
        traffic.worker()
                .getWriteClient()
                .send(
                        routerOffset + attemptCount++,
                        traffic.getPayoutShards(Arrays.stream(remaining)),
                        batch ? "/v1/payout-batches" : "/v1/payouts",
                        session.getToken(),
                        batch ? Map.of("payouts", requests) : requests.getFirst(),
                        reply -> handleReply(reply, sentMicros));
    }

    private void handleReply(Reply reply, long sentMicros) {
        Exchange exchange =
                new Exchange(session.getId(), sentMicros, history.getTimeMicros(), Observation.NO_BUDGET, "");
        session.acceptReply(reply, history);
        List<Result> results = parseResults(reply);
        checkState(
                results.size() == remaining.length,
                "a batch of %s payouts has %s results",
                remaining.length,
                results.size());
        IntStream.Builder retried = IntStream.builder();
        int createdCount = 0;
        int replayedCount = 0;
        for (int offset = 0; offset < remaining.length; offset++) {
            Payout payout = results.get(offset).payout();
            if (payout != null) {
                recordPayout(remaining[offset], payout, exchange, offset == remaining.length - 1);
                createdCount += payout.replayed() ? 0 : 1;
                replayedCount += payout.replayed() ? 1 : 0;
            } else if (recordFailure(
                    remaining[offset], requireNonNull(results.get(offset).error()))) {
                retried.add(remaining[offset]);
            } else {
                failedCount++;
            }
        }
        if (createdCount + replayedCount > 0) {
            listener.onAcknowledged(createdCount, replayedCount, exchange.receivedMicros());
        }
        remaining = retried.build().toArray();
        if (remaining.length == 0 || exchange.receivedMicros() >= deadlineMicros) {
            listener.onFinished(failedCount + remaining.length);
        } else {
            traffic.statistics().addCount(Metric.WRITE_RETRIES, 1);
            traffic.worker().schedule(computeBackoffMicros(), this::sendAttempt);
        }
    }

    private List<Result> parseResults(Reply reply) {
        if (!reply.isSuccess()) {
            return Collections.nCopies(remaining.length, new Result(null, reply.parseProblem()));
        }
        return batch
                ? reply.parseBody(Results.class).results()
                : List.of(new Result(reply.parseBody(Payout.class), null));
    }

    /** The session follows only the {@code last} payout of a batch. */
    private void recordPayout(int index, Payout payout, Exchange exchange, boolean last) {
        history.recordAcknowledgement(index, payout, exchange.receivedMicros());
        if (last) {
            session.rememberPayout(index);
            if (session.isRecorded()) {
                history.recordObservation(Observation.fromPayout(exchange, Kind.WRITE, index, payout));
            }
        }
    }

    /** Returns whether to retry. */
    private boolean recordFailure(int index, Problem problem) {
        boolean notCommitted = "not_committed".equals(problem.outcome());
        if (notCommitted) {
            history.recordNotCommitted(index);
        }
        return traffic.recordProblem(
                        problem, "write of " + history.getKeySpace().formatKey(index))
                && !(notCommitted && traffic.random().nextDouble() < traffic.profile().abandonFraction);
    }

    private long computeBackoffMicros() {
        long limitMicros = Math.min(MAX_BACKOFF_MICROS, MIN_BACKOFF_MICROS << Math.min(attemptCount, 10));
        return traffic.profile().retryAtOnce ? 0 : traffic.random().nextLong(limitMicros / 2, limitMicros);
    }
}
