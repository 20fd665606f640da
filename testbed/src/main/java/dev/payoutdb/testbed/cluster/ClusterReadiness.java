package dev.payoutdb.testbed.cluster;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Stopwatch;
import dev.payoutdb.core.payout.Blockers;
import dev.payoutdb.core.proto.Blocker;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Waits, through the routers' API, until a cluster can serve and can survive its next fault. */
final class ClusterReadiness {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    /** A restarted shard waits for the bank's lag bound, which alone can be as long as {@link #TIMEOUT}. */
    private static final Duration BANK_TIMEOUT = Duration.ofMinutes(30);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final List<String> WRITABLE_STATES = List.of("serving", "awaiting_sign_off");
    private static final List<String> SETTLED_ROLES = List.of("primary", "standby", "replica");

    /** Why the cluster is not ready, and the process whose log is the most likely to explain it. */
    private record PendingCheck(String processName, String description, boolean awaitsBank) {
        PendingCheck(String processName, String description) {
            this(processName, description, false);
        }
    }

    private final ClusterFile file;
    private final List<ClusterProcess> runningProcesses;
    private final Set<String> runningNames;
    private final boolean failBack;

    /**
     * Considers the processes that have been started and not stopped.
     *
     * @param failBack whether to move each primary to its shard's first node, and to wait until it has ruled out rolled-back disks
     */
    ClusterReadiness(ClusterFile file, boolean failBack) {
        this.file = file;
        this.failBack = failBack;
        runningProcesses = file.processes().stream()
                .filter(process -> failBack || process.isRunning())
                .toList();
        runningNames = runningProcesses.stream().map(ClusterProcess::name).collect(Collectors.toSet());
    }

    /** {@code progressListener} is told of a wait for the bank that lasts over 10 s. */
    void awaitReady(Consumer<String> progressListener) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        Duration bankWaitEnd = Duration.ZERO;
        boolean hasExplainedWait = false;
        while (true) {
            ProcessSupervisor.checkRunning(runningProcesses);
            Optional<PendingCheck> found = findPendingCheck();
            if (found.isEmpty()) {
                return;
            }
            PendingCheck check = found.get();
            Duration elapsed = stopwatch.elapsed();
            if (check.awaitsBank()) {
                bankWaitEnd = elapsed;
                Optional<String> obstacle = elapsed.toSeconds() > 10 ? findUnconfiguredProvider() : Optional.empty();
                if (obstacle.isPresent()) {
                    progressListener.accept(
                            "The cluster runs, but accepts no payout until an operator acts. " + obstacle.get());
                    return;
                }
                if (!hasExplainedWait && elapsed.toSeconds() > 10) {
                    hasExplainedWait = true;
                    progressListener.accept(check.description());
                }
            }
            if (elapsed.compareTo(check.awaitsBank() ? BANK_TIMEOUT : bankWaitEnd.plus(TIMEOUT)) > 0) {
                throw ProcessSupervisor.createFailure(
                        file.getProcess(check.processName()),
                        "is not ready after %d s: %s".formatted(elapsed.toSeconds(), check.description()));
            }
            Polling.sleep(POLL_INTERVAL);
        }
    }

    /** Describes why no gateway can read the bank's log, if only an operator can change that. */
    private Optional<String> findUnconfiguredProvider() {
        return runningProcesses.stream()
                .filter(process -> process.kind().equals(ClusterProcess.ROUTER))
                .limit(1)
                .map(router -> new ClusterApi(file.getApiUrl(requireNonNull(router.site())), file.operatorToken()))
                .flatMap(api -> api.get("/v1/health").body().path("conditions").valueStream())
                .filter(condition -> condition.path("code").asText().equals("provider_not_configured"))
                .map(condition -> condition.path("message").asText() + " "
                        + condition.path("remedy").asText())
                .findFirst();
    }

    private Optional<PendingCheck> findPendingCheck() {
        List<ClusterProcess> routers = runningProcesses.stream()
                .filter(process -> process.kind().equals(ClusterProcess.ROUTER))
                .toList();
        if (routers.isEmpty()) {
            throw new ClusterException("No router is running, so the state of the shards is unknown");
        }
        return findUnsyncedCoordinator()
                .or(() -> routers.stream()
                        .flatMap(router -> findPendingCheck(router).stream())
                        .findFirst());
    }

    /** A single coordinator has no quorum to sync with. */
    private Optional<PendingCheck> findUnsyncedCoordinator() {
        List<ClusterProcess> coordinators = runningProcesses.stream()
                .filter(process -> process.kind().equals(ClusterProcess.COORDINATOR))
                .toList();
        return coordinators.stream()
                .filter(coordinator -> coordinators.size() > 1 && !HealthChecks.isReady(coordinator))
                .map(coordinator -> new PendingCheck(coordinator.name(), "it has not joined the ZooKeeper quorum"))
                .findFirst();
    }

    private Optional<PendingCheck> findPendingCheck(ClusterProcess router) {
        ClusterApi api = new ClusterApi(file.getApiUrl(requireNonNull(router.site())), file.operatorToken());
        try {
            List<JsonNode> shards = api.listAll("/v1/shards");
            Optional<PendingCheck> check = shards.stream()
                    .flatMap(shard -> findPendingCheck(shard).stream())
                    .findFirst();
            List<JsonNode> misplaced = shards.stream()
                    .filter(shard -> !shard.path("primary").asText().equals(getFirstNode(shard)))
                    .toList();
            if (check.isPresent() || !failBack || misplaced.isEmpty()) {
                return check;
            }
            misplaced.parallelStream().forEach(shard -> requestFailback(api, shard));
            return Optional.of(new PendingCheck(getFirstNode(misplaced.getFirst()), "it is not the primary"));
        } catch (ClusterException exception) {
            return Optional.of(new PendingCheck(router.name(), String.valueOf(exception.getMessage())));
        }
    }

    private Optional<PendingCheck> findPendingCheck(JsonNode shard) {
        String primary = shard.path("primary").asText(getFirstNode(shard));
        String state = shard.path("state").asText();
        if (!WRITABLE_STATES.contains(state) || !runningNames.contains(primary)) {
            return Optional.of(new PendingCheck(primary, "its shard has state=" + state));
        }
        for (JsonNode witness : shard.path("witnesses")) {
            String name = witness.path("name").asText();
            if (runningNames.contains(name)
                    && !(witness.path("reachable").asBoolean()
                            && witness.path("readmitted").asBoolean())) {
                return Optional.of(new PendingCheck(name, primary + " has not readmitted it"));
            }
        }
        for (JsonNode node : shard.path("nodes")) {
            String name = node.path("name").asText();
            String role = node.path("role").asText();
            boolean settled = SETTLED_ROLES.contains(role)
                    && !node.path("candidate").asBoolean()
                    && node.path("epoch").asLong() == shard.path("epoch").asLong();
            if (runningNames.contains(name) && !settled) {
                return Optional.of(
                        new PendingCheck(name, "it does not follow %s, and has role=%s".formatted(primary, role)));
            }
        }
        return failBack && shard.path("write_blocker").asText().equals("restore_check_pending")
                ? Optional.of(new PendingCheck(primary, Blockers.describeBlocker(Blocker.RESTORE_CHECK_PENDING), true))
                : Optional.empty();
    }

    private static void requestFailback(ClusterApi api, JsonNode shard) {
        Map<String, Object> request = Map.of(
                "expected_epoch", shard.path("epoch").asLong(),
                "target", getFirstNode(shard),
                "reason", "cluster up starts every primary in east");
        api.post("/v1/shards/%d/switchover".formatted(shard.path("shard").asInt()), request)
                .requireSuccess();
    }

    private static String getFirstNode(JsonNode shard) {
        return LocalCluster.getNodeName(shard.path("shard").asInt(), 0);
    }
}
