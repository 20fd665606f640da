package dev.payoutdb.server.witness;

import dev.payoutdb.core.proto.WitnessAppend;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.protocol.FailureTimeouts;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * What a witness knows about the life of the node that holds its promise for one shard. It only decides when nodes start
 * a candidacy, so no safety rule depends on it. See journal/failure-timeout.md and journal/exit-verdict.md.
 */
final class PrimaryLiveness {
    private static final long DAMPING_WINDOW_MS = 30_000;
    private static final int MAX_MISSED_HEARTBEATS = 3;

    /** A seal that ended an epoch while its holder seemed dead. */
    private record Failover(long sealedAtMs, boolean provedFalse) {}

    private final Environment environment;
    private final Map<Long, Failover> failoversByOldEpoch = new TreeMap<>();
    private boolean heartbeatSeen;
    private long lastHeartbeatAtMs;
    private long lastMessageAtMs;
    /** Whether {@link #recordAppend} has restarted the heartbeat's timeout since the last heartbeat. */
    private boolean timeoutExtended;

    private long sealProgress;
    private long completedHeartbeat;
    private long roundTripMs;
    private OptionalLong exitedAtMs = OptionalLong.empty();
    private boolean suspicionReported;

    PrimaryLiveness(Environment environment) {
        this.environment = environment;
    }

    /** Starts the timeout. {@code onSuspicion} runs once in each silence, when that reaches the suspicion threshold. */
    void start(Runnable onSuspicion) {
        lastHeartbeatAtMs = getNowMs();
        lastMessageAtMs = lastHeartbeatAtMs;
        reportSuspicionIfDue(onSuspicion);
    }

    private void reportSuspicionIfDue(Runnable onSuspicion) {
        long thresholdMs = FailureTimeouts.getSuspicionMs(environment.getTopology());
        long remainingMs = thresholdMs - getSilenceMs();
        if (remainingMs <= 0 && heartbeatSeen && !suspicionReported) {
            suspicionReported = true;
            onSuspicion.run();
        }
        environment
                .loop()
                .schedule(remainingMs > 0 ? remainingMs : thresholdMs, () -> reportSuspicionIfDue(onSuspicion));
    }

    /** Records that the promise has passed from the holder of {@code oldEpoch} to a new candidacy. */
    void recordNewPromise(long oldEpoch) {
        failoversByOldEpoch.values().removeIf(failover -> !isRecent(failover));
        if (getSilenceMs() >= FailureTimeouts.getSuspicionMs(environment.getTopology()) || timeoutExtended) {
            failoversByOldEpoch.put(oldEpoch, new Failover(getNowMs(), false));
        }
        sealProgress = 0;
        completedHeartbeat = 0;
        recordHeartbeat();
    }

    /** Records that the holder of {@code epoch} was still running after it had lost that epoch. */
    void recordSurvival(long epoch) {
        failoversByOldEpoch.computeIfPresent(epoch, (_, failover) -> new Failover(failover.sealedAtMs(), true));
    }

    private boolean isRecent(Failover failover) {
        return getNowMs() - failover.sealedAtMs() <= DAMPING_WINDOW_MS;
    }

    void recordSeal(long progress) {
        if (progress > sealProgress) {
            sealProgress = progress;
            recordHeartbeat();
        }
    }

    /**
     * A primary that resumes after a pause gets a new timeout for its next heartbeat, which waits behind the requests that
     * arrived meanwhile. That happens once between two heartbeats, so a stuck disk is still detected.
     */
    void recordAppend(WitnessAppend append) {
        if (append.getCompletedHeartbeat() > completedHeartbeat) {
            completedHeartbeat = append.getCompletedHeartbeat();
            roundTripMs = append.getRoundTripMs();
            recordHeartbeat();
        }
        if (heartbeatSeen && !timeoutExtended && getNowMs() - lastMessageAtMs > getTimeoutMs() / 4) {
            timeoutExtended = true;
            lastHeartbeatAtMs = getNowMs();
        }
        recordMessage();
    }

    void recordExit() {
        if (exitedAtMs.isEmpty()) {
            exitedAtMs = OptionalLong.of(getNowMs());
        }
    }

    private void recordHeartbeat() {
        heartbeatSeen = true;
        timeoutExtended = false;
        suspicionReported = false;
        lastHeartbeatAtMs = getNowMs();
        recordMessage();
    }

    private void recordMessage() {
        lastMessageAtMs = getNowMs();
        exitedAtMs = OptionalLong.empty();
    }

    /**
     * Returns how much of the failure timeout has passed. It runs from the last message, plus the two round trips in which
     * a stalled connection is replaced. A heartbeat also needs disks, so it has a quarter more. A candidate sends only
     * when it progresses, so it has twice the time until its first heartbeat.
     */
    private long getSilenceMs() {
        boolean isCandidate = heartbeatSeen && completedHeartbeat == 0;
        long heartbeatMarginMs = isCandidate ? getTimeoutMs() : getTimeoutMs() / 4;
        long messageMarginMs = isCandidate ? getTimeoutMs() : Math.min(2 * roundTripMs, heartbeatMarginMs);
        return Math.max(
                0, getNowMs() - Math.min(lastMessageAtMs + messageMarginMs, lastHeartbeatAtMs + heartbeatMarginMs));
    }

    /** Returns whether the holder's heartbeats arrive in time, whatever the failure timeout is. */
    boolean isHolderHeard() {
        return heartbeatSeen
                && exitedAtMs.isEmpty()
                && getSilenceMs() < MAX_MISSED_HEARTBEATS * environment.getSetting(Setting.HEARTBEAT_INTERVAL_MS);
    }

    /** Returns a status that has only the fields about the holder's life. */
    WitnessStatus.Builder createStatus() {
        WitnessStatus.Builder status = WitnessStatus.newBuilder()
                .setSilenceMs(getSilenceMs())
                .setHeartbeatSeen(heartbeatSeen)
                .setHolderSending(heartbeatSeen && getNowMs() - lastMessageAtMs < getTimeoutMs())
                .setFalseFailoverCount((int) failoversByOldEpoch.values().stream()
                        .filter(failover -> failover.provedFalse() && isRecent(failover))
                        .count());
        exitedAtMs.ifPresent(atMs -> status.setExitedMs(getNowMs() - atMs));
        return status;
    }

    private long getTimeoutMs() {
        return environment.getSetting(Setting.FAILURE_TIMEOUT_MS);
    }

    private long getNowMs() {
        return environment.loop().monotonicMillis();
    }
}
