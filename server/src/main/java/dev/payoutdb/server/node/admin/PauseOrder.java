package dev.payoutdb.server.node.admin;

import dev.payoutdb.core.proto.OperatorActionList;
import dev.payoutdb.server.node.shard.ShardContext;
import java.util.Optional;

/**
 * Orders one epoch's pauses and resumes by their arrival at the routers, so that a delayed request undoes no later one.
 * A resume needs proof that the last pause preceded it. A pause yields only to this epoch's resumes. See
 * journal/delayed-operator-requests.md.
 */
public final class PauseOrder {
    private final ShardContext context;
    private final long epoch;
    private final long startedAtMs;

    /** The position of the last pause, which may not be committed yet. */
    private long pauseVersion;
    /** An epoch time at which the last pause already existed. */
    private long pauseTimeMs;
    /** An epoch time by which every resume that this epoch has appended had arrived at its router. */
    private long resumeArrivalTimeMs = Long.MIN_VALUE;

    public PauseOrder(ShardContext context, long epoch) {
        this.context = context;
        this.epoch = epoch;
        startedAtMs = context.getMonotonicMs();
    }

    /** Is called once the epoch start is applied. */
    public void start(PauseObserver observer) {
        pauseVersion = context.getState().getHeader().getLastPause().getPosition();
        pauseTimeMs = observer.getObservedAtMs() - startedAtMs;
    }

    public long getEpochTimeMs() {
        return context.getMonotonicMs() - startedAtMs;
    }

    long getPauseVersion() {
        return pauseVersion;
    }

    /** Returns why the pause or the resume in {@code request} must be refused. */
    Optional<String> findConflict(boolean isPause, OperatorActionList request) {
        if (request.getObserved().getEpoch() != epoch) {
            return Optional.of("The promotion to epoch=%d overtook this request.".formatted(epoch));
        }
        if (isPause) {
            return request.getArrivalTimeMs() <= resumeArrivalTimeMs
                    ? Optional.of("The last resume may be later than this pause.")
                    : Optional.empty();
        }
        if (request.hasExpectedPauseVersion() && request.getExpectedPauseVersion() != pauseVersion) {
            return Optional.of("expected_version=%d, but the shard has pause_version=%d."
                    .formatted(request.getExpectedPauseVersion(), pauseVersion));
        }
        return request.getArrivalTimeMs() <= pauseTimeMs
                ? Optional.of("The pause with pause_version=%d may be later than this resume.".formatted(pauseVersion))
                : Optional.empty();
    }

    void recordAppended(boolean isPause, OperatorActionList request, long position) {
        if (isPause) {
            pauseVersion = position;
            pauseTimeMs = getEpochTimeMs();
        } else {
            long arrivalTimeMs =
                    Math.min(getEpochTimeMs(), request.getArrivalTimeMs() + request.getArrivalUncertaintyMs());
            resumeArrivalTimeMs = Math.max(resumeArrivalTimeMs, arrivalTimeMs);
        }
    }
}
