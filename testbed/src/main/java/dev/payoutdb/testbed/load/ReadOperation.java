package dev.payoutdb.testbed.load;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Splitter;
import dev.payoutdb.testbed.history.ApiModel.Account;
import dev.payoutdb.testbed.history.ApiModel.Payout;
import dev.payoutdb.testbed.history.ApiModel.PayoutPage;
import dev.payoutdb.testbed.history.ApiModel.Problem;
import dev.payoutdb.testbed.history.ApiModel.Result;
import dev.payoutdb.testbed.history.ApiModel.Results;
import dev.payoutdb.testbed.history.History;
import dev.payoutdb.testbed.history.KeySpace;
import dev.payoutdb.testbed.history.Observation;
import dev.payoutdb.testbed.history.Observation.Exchange;
import dev.payoutdb.testbed.history.Observation.Kind;
import dev.payoutdb.testbed.load.LoadProfile.ReadKind;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends one read, counts its answer, and records it in the history if its session is recorded. */
final class ReadOperation {
    static final int LIST_LIMIT = 5;

    private static final int MAX_ATTEMPTS = 10;
    private static final long RELAXED_BUDGET_MS = 1000;

    private final Traffic traffic;
    private final History history;
    private final Session session;
    private final Query query;
    private final List<Integer> shards;
    private final long scheduledMicros;
    private final Runnable onFinished;
    private int attemptCount;

    /**
     * What to read.
     *
     * @param subjects payout indexes for a key or a lookup, and otherwise one account
     * @param budgetMs the {@code max_staleness_ms} to send, or {@link Observation#NO_BUDGET}
     */
    record Query(ReadKind kind, List<Integer> subjects, long budgetMs, boolean accountHint) {
        List<Integer> getShards(Traffic traffic) {
            int subject = subjects.getFirst();
            return switch (kind) {
                case ACCOUNT, LIST -> List.of(traffic.getAccountShard(subject));
                case KEY ->
                    accountHint
                            ? List.of(traffic.getAccountShard(traffic.history().getAccount(subject)))
                            : traffic.getPayoutShards(IntStream.of(subject));
                case LOOKUP -> traffic.getPayoutShards(subjects.stream().mapToInt(Integer::intValue));
            };
        }
    }

    ReadOperation(
            Traffic traffic,
            Session session,
            Query query,
            List<Integer> shards,
            long scheduledMicros,
            Runnable onFinished) {
        this.traffic = traffic;
        this.history = traffic.history();
        this.session = session;
        this.query = query;
        this.shards = shards;
        this.scheduledMicros = scheduledMicros;
        this.onFinished = onFinished;
    }

    void sendAttempt() {
        attemptCount++;
        Object body = query.kind() == ReadKind.LOOKUP
                ? Map.of(
                        "idempotency_keys",
                        query.subjects().stream()
                                .map(history.getKeySpace()::formatKey)
                                .toList())
                : null;
        long sentMicros = history.getTimeMicros();
        traffic.worker()
                .getReadClient()
                .send(
                        traffic.pickRouterOffset(),
                        shards,
                        formatUri(),
                        session.getToken(),
                        body,
                        reply -> handleReply(reply, sentMicros));
    }

    private String formatUri() {
        int subject = query.subjects().getFirst();
        String uri = switch (query.kind()) {
            case KEY ->
                "/v1/payouts/" + history.getKeySpace().formatKey(subject)
                        + (query.accountHint()
                                ? "?account_id=" + KeySpace.formatAccountId(history.getAccount(subject))
                                : "");
            case ACCOUNT -> "/v1/accounts/" + KeySpace.formatAccountId(subject);
            case LIST -> "/v1/accounts/" + KeySpace.formatAccountId(subject) + "/payouts?limit=" + LIST_LIMIT;
            case LOOKUP -> "/v1/payout-lookups";
        };
        return query.budgetMs() == Observation.NO_BUDGET
                ? uri
                : uri + (uri.contains("?") ? '&' : '?') + "max_staleness_ms=" + query.budgetMs();
    }

    private void handleReply(Reply reply, long sentMicros) {
        Exchange exchange = new Exchange(
                session.getId(),
                sentMicros,
                history.getTimeMicros(),
                query.budgetMs(),
                session.isRecorded() ? reply.getServedBy().intern() : reply.getServedBy());
        session.acceptReply(reply, history);
        Problem problem = reply.isSuccess()
                        || (reply.getStatus() == 404 && reply.parseProblem().isNotFound())
                ? recordAnswer(reply, exchange)
                : reply.parseProblem();
        if (problem == null) {
            countAnswer(exchange);
        } else if (traffic.recordProblem(problem, formatUri()) && mayRetry(reply)) {
            traffic.statistics().addCount(Metric.READ_RETRIES, 1);
            sendAttempt();
            return;
        } else {
            traffic.statistics().addCount(reply.getStatus() == 0 ? Metric.READS_FAILED : Metric.READS_REFUSED, 1);
        }
        traffic.statistics().recordRequest(false, shards, scheduledMicros, exchange.receivedMicros(), problem != null);
        onFinished.run();
    }

    private boolean mayRetry(Reply reply) {
        return traffic.profile().retryAtOnce
                ? attemptCount < MAX_ATTEMPTS
                : traffic.profile().retryUnansweredReads && reply.getStatus() == 0 && attemptCount == 1;
    }

    /** Returns the refusal of an item of a bulk lookup, if there is one. */
    private @Nullable Problem recordAnswer(Reply reply, Exchange exchange) {
        int subject = query.subjects().getFirst();
        boolean found = reply.isSuccess();
        if (query.kind() == ReadKind.LOOKUP) {
            return recordLookup(reply.parseBody(Results.class).results(), exchange);
        } else if (query.kind() == ReadKind.KEY) {
            if (found) {
                session.rememberPayout(subject);
            }
            if (!found || session.isRecorded()) {
                recordPayout(subject, found ? reply.parseBody(Payout.class) : null, exchange);
            }
        } else if (session.isRecorded() && query.kind() == ReadKind.ACCOUNT) {
            long payoutCount = found ? reply.parseBody(Account.class).payoutCount() : 0;
            history.recordObservation(Observation.fromAccount(exchange, Kind.ACCOUNT, subject, payoutCount));
        } else if (session.isRecorded()) {
            recordList(subject, found ? reply.parseBody(PayoutPage.class) : new PayoutPage(List.of(), null), exchange);
        }
        return null;
    }

    private @Nullable Problem recordLookup(List<Result> results, Exchange exchange) {
        checkState(
                results.size() == query.subjects().size(),
                "a lookup of %s keys has %s results",
                query.subjects().size(),
                results.size());
        Problem refusal = null;
        Set<Integer> recorded = new HashSet<>();
        for (int offset = 0; offset < results.size(); offset++) {
            Result result = results.get(offset);
            if (result.error() != null && !result.error().isNotFound()) {
                refusal = result.error();
            } else if (recorded.add(query.subjects().get(offset))) {
                // Two results of one reply are concurrent, so only the first for a key is ordered within the session.
                recordPayout(query.subjects().get(offset), result.payout(), exchange);
            }
        }
        traffic.statistics().addCount(Metric.LOOKUP_KEYS, refusal == null ? results.size() : 0);
        return refusal;
    }

    private void recordList(int account, PayoutPage page, Exchange exchange) {
        if (page.nextCursor() == null) {
            history.recordObservation(Observation.fromAccount(
                    exchange, Kind.COMPLETE_LIST, account, page.data().size()));
        }
        for (Payout payout : page.data()) {
            int index = history.findIndex(payout.idempotencyKey());
            if (index >= 0) {
                session.rememberPayout(index);
                recordPayout(index, payout, exchange);
            }
        }
    }

    /** A 404 that breaks its budget is recorded whether or not the session is. */
    private void recordPayout(int index, @Nullable Payout payout, Exchange exchange) {
        if (payout != null) {
            history.verifyContent(index, payout);
        }
        if (session.isRecorded()
                || (payout == null
                        && exchange.budgetMs() != Observation.NO_BUDGET
                        && history.isAcknowledgedBefore(index, exchange.sentMicros() - exchange.budgetMs() * 1000))) {
            history.recordObservation(Observation.fromPayout(exchange, Kind.PAYOUT, index, payout));
        }
    }

    private void countAnswer(Exchange exchange) {
        LoadStatistics statistics = traffic.statistics();
        long latencyMicros = exchange.receivedMicros() - scheduledMicros;
        boolean fromPrimary = false;
        for (String server : Splitter.on(',').trimResults().split(exchange.servedBy())) {
            statistics.countServer(server);
            fromPrimary |= traffic.observer().isPrimary(server);
        }
        statistics.addCount(Metric.READS_ANSWERED, 1);
        statistics.addCount(Metric.READS_FROM_PRIMARY, fromPrimary ? 1 : 0);
        statistics.recordLatency(Latency.READ, latencyMicros, 1);
        if (session.getId() == Observation.NO_SESSION && query.budgetMs() >= RELAXED_BUDGET_MS) {
            statistics.addCount(Metric.RELAXED_READS, 1);
            statistics.addCount(Metric.RELAXED_READS_FROM_PRIMARY, fromPrimary ? 1 : 0);
            statistics.recordLatency(Latency.RELAXED_READ, latencyMicros, 1);
        }
    }
}
