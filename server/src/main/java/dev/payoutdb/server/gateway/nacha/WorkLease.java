package dev.payoutdb.server.gateway.nacha;

import com.google.common.io.ByteSource;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.core.proto.RailSegment;
import dev.payoutdb.core.proto.RailState;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Keeps the gateways from building the same file, or importing the same report, at the same time. It only saves work: the conditions
 * of the appends keep the rail safe under any number of holders.
 */
final class WorkLease {
    /** Another worker takes over after the holder has appended nothing for this long. */
    static final long TIMEOUT_MS = 10_000;

    private static final long RENEWAL_INTERVAL_MS = 2_000;

    /** The timer renews the lease for this long after the holder's last progress, so that a hung worker loses it. */
    static final long MAX_BLOCKED_MS = 120_000;

    private final RailLog log;
    private final RailEnvironment environment;
    private final String workerId;
    private long observedSegment = -1;
    private long observedAtMs;
    private volatile long renewedAtMs;
    private volatile long progressedAtMs;

    WorkLease(RailLog log, RailEnvironment environment) {
        this.log = log;
        this.environment = environment;
        workerId = Long.toHexString(environment.drawNonce());
    }

    /** Returns whether this worker may take the lease in {@code state}. */
    boolean isAvailable(RailState state) {
        if (state.getLeaseSegment() != observedSegment) {
            observedSegment = state.getLeaseSegment();
            observedAtMs = environment.getMonotonicMs();
        }
        return state.getLeaseHolder().isEmpty()
                || isHeld(state)
                || environment.getMonotonicMs() - observedAtMs >= TIMEOUT_MS;
    }

    boolean isHeld(RailState state) {
        return state.getLeaseHolder().equals(workerId);
    }

    /** Takes the lease if it is available and {@code hasWork}, and returns whether it has. */
    boolean acquire(Predicate<RailState> hasWork) throws IOException {
        progressedAtMs = environment.getMonotonicMs();
        return appendIf(
                state -> isAvailable(state) && hasWork.test(state),
                RailSegment.newBuilder().setLeaseHolder(workerId));
    }

    /** Appends {@code segment} and renews the lease, or throws if the lease is lost. */
    void appendSegment(RailSegment.Builder segment) throws IOException {
        appendSegment(segment, _ -> true);
    }

    /** As {@link #appendSegment(RailSegment.Builder)}, and also throws unless the state before it meets {@code precondition}. */
    void appendSegment(RailSegment.Builder segment, Predicate<RailState> precondition) throws IOException {
        progressedAtMs = environment.getMonotonicMs();
        if (!appendIf(state -> isHeld(state) && precondition.test(state), segment.setLeaseHolder(workerId))) {
            throw new IOException("Another gateway has taken over");
        }
    }

    /** A long task calls this often. It throws if the lease is lost. */
    void renewIfDue() throws IOException {
        progressedAtMs = environment.getMonotonicMs();
        if (progressedAtMs - renewedAtMs >= RENEWAL_INTERVAL_MS) {
            appendSegment(RailSegment.newBuilder());
        }
    }

    /** Another thread calls this often, because the worker can be blocked in one slow request. */
    void renewWhileBlocked() throws IOException {
        long nowMs = environment.getMonotonicMs();
        if (isHeld(log.getIndex().getState())
                && nowMs - renewedAtMs >= RENEWAL_INTERVAL_MS
                && nowMs - progressedAtMs < MAX_BLOCKED_MS) {
            appendIf(this::isHeld, RailSegment.newBuilder().setLeaseHolder(workerId));
        }
    }

    /** Returns {@code content}, whose reads renew the lease. */
    ByteSource renewWhileReading(ByteSource content) {
        return new ByteSource() {
            @Override
            public long size() throws IOException {
                return content.size();
            }

            @Override
            public InputStream openStream() throws IOException {
                return renewWhileReading(content.openStream());
            }
        };
    }

    /** Returns {@code input}, whose reads renew the lease if this worker holds it. */
    InputStream renewWhileReading(InputStream input) {
        boolean wasHeld = isHeld(log.getIndex().getState());
        return new FilterInputStream(input) {
            @Override
            public int read(byte[] buffer, int offset, int length) throws IOException {
                if (wasHeld) {
                    renewIfDue();
                }
                return super.read(buffer, offset, length);
            }
        };
    }

    void releaseIfHeld() throws IOException {
        if (isHeld(log.getIndex().getState())) {
            appendIf(this::isHeld, RailSegment.newBuilder().setLeaseHolder(""));
        }
    }

    @CanIgnoreReturnValue
    private boolean appendIf(Predicate<RailState> condition, RailSegment.Builder segment) throws IOException {
        renewedAtMs = environment.getMonotonicMs();
        return log.appendSegment(state -> Optional.of(segment).filter(_ -> condition.test(state)))
                .isPresent();
    }
}
