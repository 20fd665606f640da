package dev.payoutdb.server.router.api.health;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.Release;
import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.HealthQuery;
import dev.payoutdb.core.proto.HealthReport;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.server.health.ConditionCodes;
import dev.payoutdb.server.protocol.RequestIds;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects the health report of every process, with one message each way for each. */
final class ProcessPoller {
    private static final long REPLY_TIMEOUT_MS = 1_500;
    /** How long a round waits for a process that missed an earlier round. It exceeds the round trip between sites. */
    private static final long SILENT_PROCESS_TIMEOUT_MS = 200;
    /** Another router is unreachable once its newest relayed report is older than this. */
    private static final long MAX_RELAYED_AGE_MS = 7_000;

    /** The time that its peers get to connect to a process that has just started, or come back. */
    private static final long RECONNECTION_MS = 3_000;

    private static final class Peer {
        @Nullable
        HealthReport report;

        long reportedAtMs = Long.MIN_VALUE;
        boolean silent;

        /** When it began to answer, after a silence or its start. */
        long reachableSinceMs;

        long getPropertiesHash() {
            return report == null ? 0 : report.getPropertiesHash();
        }
    }

    /** One query to every process. {@code pending} has those whose reply is still awaited. */
    private record Round(long requestId, long sentAtMs, Set<String> pending, Promise<List<ProcessView>> result) {}

    private final Environment environment;
    private final String apiUrl;
    private final RoundTrips roundTrips;
    private final Map<String, Peer> peers = new HashMap<>();
    private final Map<Long, Map<String, String>> propertiesByHash = new HashMap<>();
    private @Nullable Round currentRound;
    private final RequestIds requestIds;

    ProcessPoller(Environment environment, String apiUrl) {
        this.apiUrl = apiUrl;
        this.environment = environment;
        this.requestIds = new RequestIds(environment.createRandomId());
        roundTrips = new RoundTrips(environment.processName());
        environment
                .conditions()
                .addSource(sink ->
                        roundTrips.reportConditions(sink, environment.loop().monotonicMillis()));
    }

    /** Returns whether a process has just answered slowly, so that the next rounds should follow soon. */
    boolean needsSamples() {
        return roundTrips.needsSamples();
    }

    /** Asks every process now. The previous call must have completed. */
    Future<List<ProcessView>> pollProcesses() {
        Round round = new Round(
                requestIds.takeId(), environment.loop().monotonicMillis(), new HashSet<>(), Promise.promise());
        currentRound = round;
        peers.keySet()
                .removeIf(name -> environment.getTopology().findProcess(name).isEmpty());
        propertiesByHash
                .keySet()
                .retainAll(peers.values().stream().map(Peer::getPropertiesHash).collect(Collectors.toSet()));
        Conditions.HashedProperties properties = environment.conditions().getHashedProperties();
        propertiesByHash.put(properties.hash(), properties.values());
        HealthReport ownReport = HealthReport.newBuilder()
                .addAllConditions(environment.conditions().collect())
                .setPropertiesHash(properties.hash())
                .setVersion(Release.VERSION)
                .setClusterVersion(environment.clusterVersion().getAnnouncement())
                .setWallTimeMs(environment.loop().currentTimeMillis())
                .setApiUrl(apiUrl)
                .build();
        long sentAtMs = round.sentAtMs();
        storeReport(environment.processName(), ownReport, sentAtMs);
        listProcesses().filter(process -> process.kind() != ProcessKind.ROUTER).forEach(process -> {
            round.pending().add(process.name());
            sendQuery(process, round.requestId(), ownReport);
        });
        environment
                .loop()
                .schedule(SILENT_PROCESS_TIMEOUT_MS, () -> removePending(round, name -> getPeer(name).silent));
        environment.loop().schedule(REPLY_TIMEOUT_MS, () -> {
            round.pending().stream().map(this::getPeer).forEach(peer -> peer.silent = peer.reportedAtMs <= sentAtMs);
            removePending(round, _ -> true);
        });
        return round.result().future();
    }

    private void sendQuery(ProcessSpec process, long requestId, HealthReport ownReport) {
        HealthQuery.Builder query = HealthQuery.newBuilder().addAllKnownPropertiesHashes(propertiesByHash.keySet());
        // Every site has these two kinds, and their number does not grow with the shards.
        if (process.kind() == ProcessKind.COORDINATOR || process.kind() == ProcessKind.GATEWAY) {
            query.setRouterReport(ownReport);
            if (getPeer(process.name()).getPropertiesHash() != ownReport.getPropertiesHash()
                    && !getPeer(process.name()).silent) {
                query.getRouterReportBuilder()
                        .putAllProperties(requireNonNull(propertiesByHash.get(ownReport.getPropertiesHash())));
            }
        }
        environment
                .network()
                .send(
                        process.name(),
                        Envelope.newBuilder()
                                .setRequestId(requestId)
                                .setHealthQuery(query)
                                .build());
    }

    void receiveReport(String name, Envelope envelope) {
        long nowMs = environment.loop().monotonicMillis();
        HealthReport received = envelope.getHealthReport();
        storeReport(name, received, nowMs);
        received.getRelayedList()
                .forEach(relayed -> storeReport(relayed.getRouter(), relayed.getReport(), nowMs - relayed.getAgeMs()));
        Round round = currentRound;
        if (round != null && round.requestId() == envelope.getRequestId()) {
            round.pending().remove(name);
            roundTrips.recordAnswer(name, round.sentAtMs(), nowMs);
            // A process whose newest report is a relayed one cannot be reached, so the round does not wait for it.
            received.getRelayedList().stream()
                    .filter(relayed -> getPeer(relayed.getRouter()).reportedAtMs == nowMs - relayed.getAgeMs())
                    .forEach(relayed -> round.pending().remove(relayed.getRouter()));
            completeIfAnswered(round);
        }
    }

    private void storeReport(String name, HealthReport report, long reportedAtMs) {
        Peer peer = getPeer(name);
        if (reportedAtMs >= peer.reportedAtMs) {
            if (report.getPropertiesCount() > 0) {
                propertiesByHash.putIfAbsent(report.getPropertiesHash(), report.getPropertiesMap());
            }
            if (peer.silent || peer.report == null) {
                peer.reachableSinceMs = reportedAtMs;
            }
            peer.report = report.toBuilder().clearProperties().clearRelayed().build();
            peer.reportedAtMs = reportedAtMs;
            peer.silent = false;
        }
    }

    private void removePending(Round round, Predicate<String> filter) {
        round.pending().removeIf(filter);
        completeIfAnswered(round);
    }

    private void completeIfAnswered(Round round) {
        if (round.pending().isEmpty() && !round.result().future().isComplete()) {
            round.result().complete(listProcesses().map(this::createView).toList());
        }
    }

    private ProcessView createView(ProcessSpec process) {
        Peer peer = getPeer(process.name());
        // An assessment needs this router's own report, also if a pause has made the round long.
        boolean current = process.name().equals(environment.processName())
                || (!peer.silent && peer.reportedAtMs >= environment.loop().monotonicMillis() - MAX_RELAYED_AGE_MS);
        return current
                ? new ProcessView(
                        process,
                        Optional.ofNullable(peer.report).map(this::removeReconnectingLinks),
                        propertiesByHash.getOrDefault(peer.getPropertiesHash(), Map.of()))
                : new ProcessView(process, Optional.empty(), Map.of());
    }

    private HealthReport removeReconnectingLinks(HealthReport report) {
        List<Condition> conditions = report.getConditionsList().stream()
                .filter(condition -> !condition.getCode().equals(ConditionCodes.LINK_CUT)
                        || environment.loop().monotonicMillis() - getPeer(condition.getSubject()).reachableSinceMs
                                > RECONNECTION_MS)
                .toList();
        return report.toBuilder().clearConditions().addAllConditions(conditions).build();
    }

    private Peer getPeer(String name) {
        return peers.computeIfAbsent(name, _ -> new Peer());
    }

    private Stream<ProcessSpec> listProcesses() {
        return Arrays.stream(ProcessKind.values())
                .flatMap(kind -> environment.getTopology().getProcesses(kind).stream());
    }
}
