package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.proto.LogSummaryQuery;
import dev.payoutdb.core.proto.WitnessQuery;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.LogSummaries;
import dev.payoutdb.server.protocol.Scope;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that a requested forced failover can complete. The candidacy checks the logs too, but only after it has taken a
 * forced epoch, which rules out an ordinary failover.
 */
final class ForcedPrecheck {
    private static final Logger LOG = LoggerFactory.getLogger(ForcedPrecheck.class);
    private static final long POLL_INTERVAL_MS = 500;

    /** A router waits 5 s for the reply. */
    private static final long REPLY_TIMEOUT_MS = 2_000;

    private final ShardContext context;
    private final Scope scope;
    private final Survey survey;
    private final PromotionPlan plan;
    private final Map<String, WitnessStatus> survivors;
    private final Consumer<Optional<String>> onReply;
    private final Consumer<Candidacy.EarlierAnswers> onPassed;
    private final long startedAtMs;
    private final Map<String, WitnessStatus> statuses = new TreeMap<>();
    private final Map<String, LogSummary> nodeLogs = new TreeMap<>();

    /** When each witness of the group to install last answered a query that only a serving witness answers. */
    private final Map<String, Long> servingAtMs = new TreeMap<>();

    private boolean replied;
    private boolean superseded;

    /** {@code onReply} gets the refusal, if any, once. A request that waits for a silent survivor counts as accepted. */
    ForcedPrecheck(
            ShardContext context,
            Scope scope,
            Survey survey,
            PromotionPlan plan,
            long knownEpoch,
            Consumer<Optional<String>> onReply,
            Consumer<Candidacy.EarlierAnswers> onPassed) {
        this.context = context;
        this.scope = scope;
        this.survey = survey;
        this.plan = plan;
        this.onReply = onReply;
        this.onPassed = onPassed;
        survivors = survey.getSurvivors(knownEpoch);
        startedAtMs = context.getMonotonicMs();
    }

    /** Ends the wait for a silent survivor. A request without a reply goes on until it has one, because the later one may be its duplicate. */
    void markSuperseded() {
        superseded = true;
    }

    void queryLogs() {
        survey.poll();
        for (String witness : context.getProcessNames(ProcessKind.WITNESS)) {
            scope.request(
                    witness,
                    context.createMessage()
                            .setWitnessQuery(WitnessQuery.newBuilder().setLogOnly(true)),
                    Candidacy.SURVIVOR_TIMEOUT_MS,
                    reply -> statuses.put(witness, reply.getWitnessStatus()),
                    () -> {});
        }
        for (String witness : context.getWitnesses(getGroupToInstall())) {
            scope.request(
                    witness,
                    context.createMessage()
                            .setWitnessQuery(WitnessQuery.newBuilder().setWitnessGroup(getGroupToInstall())),
                    REPLY_TIMEOUT_MS,
                    _ -> servingAtMs.put(witness, context.getMonotonicMs()),
                    () -> {});
        }
        for (String node : context.getPeerNodes()) {
            scope.request(
                    node,
                    context.createMessage().setLogSummaryQuery(LogSummaryQuery.getDefaultInstance()),
                    REPLY_TIMEOUT_MS,
                    reply -> nodeLogs.put(node, reply.getLogSummary()),
                    () -> {});
        }
        scope.schedule(POLL_INTERVAL_MS, this::evaluateLogs);
    }

    private void evaluateLogs() {
        if (superseded && replied) {
            LOG.warn("Starting no forced candidacy: a later request has replaced the one that waited for a witness");
            return;
        }
        long elapsedMs = context.getMonotonicMs() - startedAtMs;
        Map<String, WitnessStatus> knownStatuses = new TreeMap<>(survivors);
        // A survivor that has restarted without its volume answers with a shorter log.
        statuses.forEach((witness, status) -> knownStatuses.merge(
                witness,
                status,
                (old, latest) -> LogSummaries.BY_END.compare(old.getLog(), latest.getLog()) > 0 ? old : latest));
        Optional<String> refusal = findRefusal(knownStatuses);
        Optional<String> refusalWithoutSurvivors = findRefusal(statuses);
        if (elapsedMs > Candidacy.SURVIVOR_TIMEOUT_MS) {
            refuseRequest(refusal.orElse("The request has expired. Repeat it."));
        } else if (refusal.isEmpty()) {
            sendReply(Optional.empty());
            onPassed.accept(new Candidacy.EarlierAnswers(statuses, nodeLogs, POLL_INTERVAL_MS));
        } else if (elapsedMs < REPLY_TIMEOUT_MS) {
            queryLogs();
        } else if (refusalWithoutSurvivors.isPresent()) {
            refuseRequest(refusalWithoutSurvivors.get());
        } else {
            sendReply(Optional.empty());
            queryLogs();
        }
    }

    private Optional<String> findRefusal(Map<String, WitnessStatus> knownStatuses) {
        String group = getGroupToInstall();
        if (context.getWitnesses(group).stream().filter(this::isServing).count() < 2) {
            return Optional.of(
                    "node=%s reaches fewer than two witnesses of witness_group=%s that serve. Start all three, or name a spare group with --witness-group (witness_group in the API)."
                            .formatted(context.getName(), group));
        }
        ForcedSelection selection = new ForcedSelection(context, statuses, nodeLogs);
        return selection
                .describeOmittedNode()
                .or(() -> plan.discardsWitnessRecords()
                        ? Optional.empty()
                        : selection
                                .describeOmittedWitness(knownStatuses)
                                .or(() -> selection.describeShortenedWitness(knownStatuses)));
    }

    private String getGroupToInstall() {
        return context.resolveWitnessGroup(plan.selectWitnessGroup(survey.getRecord()));
    }

    private boolean isServing(String witness) {
        return context.getMonotonicMs() - servingAtMs.getOrDefault(witness, ShardContext.NEVER_MS) <= REPLY_TIMEOUT_MS;
    }

    private void refuseRequest(String reason) {
        LOG.warn("Starting no forced candidacy: {}", reason);
        sendReply(Optional.of(reason));
    }

    private void sendReply(Optional<String> refusal) {
        if (!replied) {
            replied = true;
            onReply.accept(refusal);
        }
    }
}
