package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.proto.LogSummaryQuery;
import dev.payoutdb.core.proto.ShardRecord;
import dev.payoutdb.core.proto.WitnessQuery;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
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
    private final WitnessStatusPoller poller;
    private final PromotionPlan plan;
    private final Consumer<AdminResult> onReply;
    private final Consumer<Candidacy.EarlierAnswers> onPassed;
    private final long startedAtMs;
    private final Map<String, WitnessStatus> statuses = new TreeMap<>();
    private final Map<String, LogSummary> nodeLogs = new TreeMap<>();

    /** The witnesses of the group to install that have answered a query which only a serving witness answers. */
    private final Set<String> servingWitnesses = new TreeSet<>();

    ForcedPrecheck(
            ShardContext context,
            Scope scope,
            WitnessStatusPoller poller,
            PromotionPlan plan,
            Consumer<AdminResult> onReply,
            Consumer<Candidacy.EarlierAnswers> onPassed) {
        this.context = context;
        this.scope = scope;
        this.poller = poller;
        this.plan = plan;
        this.onReply = onReply;
        this.onPassed = onPassed;
        startedAtMs = context.getMonotonicMs();
    }

    void queryLogs() {
        poller.poll();
        for (String witness : context.getProcessNames(ProcessKind.WITNESS)) {
            sendQuery(
                    witness,
                    context.createMessage()
                            .setWitnessQuery(WitnessQuery.newBuilder().setLogOnly(true)),
                    reply -> statuses.put(witness, reply.getWitnessStatus()));
        }
        for (String witness : context.getWitnesses(getGroupToInstall())) {
            sendQuery(
                    witness,
                    context.createMessage()
                            .setWitnessQuery(WitnessQuery.newBuilder().setWitnessGroup(getGroupToInstall())),
                    _ -> servingWitnesses.add(witness));
        }
        for (String node : context.getPeerNodes()) {
            sendQuery(
                    node,
                    context.createMessage().setLogSummaryQuery(LogSummaryQuery.getDefaultInstance()),
                    reply -> nodeLogs.put(node, reply.getLogSummary()));
        }
        scope.schedule(POLL_INTERVAL_MS, this::evaluateLogs);
    }

    private void sendQuery(String peer, Envelope.Builder query, Consumer<Envelope> onAnswer) {
        scope.request(peer, query, REPLY_TIMEOUT_MS, onAnswer, () -> {});
    }

    private void evaluateLogs() {
        long elapsedMs = context.getMonotonicMs() - startedAtMs;
        // After a pause of this process, the answers are old, and the operator has got a timeout.
        Optional<AdminResult> refusal = elapsedMs > 2 * REPLY_TIMEOUT_MS
                ? Optional.of(createRefusal("The request has expired. Repeat it.", List.of()))
                : findRefusal();
        if (refusal.isEmpty()) {
            onReply.accept(AdminResult.getDefaultInstance());
            onPassed.accept(new Candidacy.EarlierAnswers(statuses, nodeLogs, POLL_INTERVAL_MS));
        } else if (elapsedMs < REPLY_TIMEOUT_MS) {
            queryLogs();
        } else {
            LOG.warn("Starting no forced candidacy: {}", refusal.get().getMessage());
            onReply.accept(refusal.get());
        }
    }

    private Optional<AdminResult> findRefusal() {
        String group = getGroupToInstall();
        if (context.getWitnesses(group).stream()
                        .filter(servingWitnesses::contains)
                        .count()
                < 2) {
            return Optional.of(createRefusal(
                    "node=%s reaches fewer than two witnesses of witness_group=%s that serve. Start all three, or name a spare group with --witness-group (witness_group in the API)."
                            .formatted(context.getName(), group),
                    List.of()));
        }
        ForcedSelection selection = new ForcedSelection(context, statuses, nodeLogs);
        ShardRecord recorded = poller.getRecord();
        ForcedSources sources =
                new ForcedSources(context, recorded.getWitnessGroup(), recorded.getMembership(), statuses, selection);
        return selection
                .describeOmittedNode()
                .map(reason -> createRefusal(reason, List.of()))
                .or(() -> sources.describeMissingWaivers(plan.lostWitnesses())
                        .map(reason -> createRefusal(reason, sources.listUnverified())));
    }

    private static AdminResult createRefusal(String reason, List<String> lostWitnesses) {
        return AdminResult.newBuilder()
                .setCode(AdminResult.Code.PRECONDITION_FAILED)
                .setMessage(reason)
                .addAllLostWitnesses(lostWitnesses)
                .build();
    }

    private String getGroupToInstall() {
        return context.resolveWitnessGroup(plan.selectWitnessGroup(poller.getRecord()));
    }
}
