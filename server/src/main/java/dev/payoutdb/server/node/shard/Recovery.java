package dev.payoutdb.server.node.shard;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.storage.log.ShardLog;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's way from a decided candidacy to a reconciled ledger. A failover, a restart, a switchover and a new cluster all
 * pass through every {@link Phase} in order, and a phase without work ends at once. {@code Candidacy} drives the phases up to
 * {@link Phase#APPLYING_TAIL}, {@code Primary} the next two, and {@code Reconciler} the rest. A recovery that is interrupted is
 * never resumed: the next one takes a new epoch, and completes every open ledger.
 *
 * <p>See journal/failover-speed.md for the round trips of each phase.
 */
public final class Recovery {
    /** The phases, in their only legal order. */
    public enum Phase {
        /** A compare-and-set at the coordinator. */
        TAKING_EPOCH,
        /** Ends when a quorum of witnesses refuses all older epochs. */
        SEALING,
        /** Copies the records that the catch-up has not, and appends the epoch start. */
        COPYING_TAIL,
        /**
         * Commits the epoch start, and applies the log up to it. Nothing else is appended, because the state may still lack keys
         * and batches. The gateways' fence and digests are requested meanwhile, and writes and pulls are held.
         */
        APPLYING_TAIL,
        /** A shard without committed values commits its first ones. The primary is active after this phase. */
        CONFIGURING,
        /** Ends when no batch of an older epoch can begin to be written. Compares the open batches' receipts by key. */
        FENCING,
        /** Reads missing bodies from witnesses and nodes. None is missing if the witnesses keep whole records. */
        RECOVERING_BODIES,
        /** Compares the settled batches with the gateways' receipts, and reconstructs missing bodies from those. */
        CROSS_CHECKING,
        /** Asks the provider about the payouts that are still uncertain or unresolved. */
        QUERYING_PROVIDER,
        /** One commit holds the result and the automatic sign-off. If no phase had to wait, also the first held writes and a batch. */
        COMMITTING_RESULT,
        FINISHED
    }

    /** Up to COPYING_TAIL: the time between two attempts of a request. */
    public static final long RESEND_INTERVAL_MS = 200;

    /** Up to COPYING_TAIL: the candidacy fails after this long without progress. */
    public static final long STALL_TIMEOUT_MS = 4_000;

    /** SEALING: how long a forced failover waits for logs. */
    public static final long FORCED_POLL_MS = 1_500;

    /** RECOVERING_BODIES: how long after the seal missing bodies wait for a first message of each witness and follower. */
    public static final long SOURCE_DISCOVERY_TIMEOUT_MS = 700;

    /** RECOVERING_BODIES: the silence of a source after which the next one is searched. */
    public static final long NEXT_SOURCE_SILENCE_MS = 1_000;

    /** RECOVERING_BODIES: the silence of a source after which entries may stay unresolved. */
    public static final long UNRESOLVED_SILENCE_MS = 2_000;

    /** CROSS_CHECKING: the timeout of a gateway that got none of the gap's batches. */
    public static final long UNUSED_GATEWAY_TIMEOUT_MS = 150;

    /** CROSS_CHECKING and QUERYING_PROVIDER: the timeout of a gateway that is not pulling, and so is probably dead. */
    public static final long SILENT_GATEWAY_TIMEOUT_MS = 700;

    /** CROSS_CHECKING: the timeout of one read from the store of any other gateway. */
    public static final long STORE_TIMEOUT_MS = 2_000;

    /** QUERYING_PROVIDER: the least timeout of one lookup. */
    public static final long PROVIDER_TIMEOUT_MS = 15_000;

    /** Until FINISHED, but at most this long after the seal and again after CONFIGURING, followers get no records. */
    public static final long FETCH_HOLD_MS = 2_000;

    /** After CONFIGURING: how long a seal's assumption waits for every follower, whose disk may disprove it. */
    public static final long ASSUMPTION_REPORT_TIMEOUT_MS = 2_000;

    private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

    private final long epoch;
    private final ShardLog log;
    private final ShardState state;
    private final LongSupplier monotonicClockMs;
    private final Map<Phase, Long> startTimesMs = new EnumMap<>(Phase.class);
    private Phase phase = Phase.TAKING_EPOCH;

    public Recovery(long epoch, ShardLog log, ShardState state, LongSupplier monotonicClockMs) {
        this.epoch = epoch;
        this.log = log;
        this.state = state;
        this.monotonicClockMs = monotonicClockMs;
        startTimesMs.put(phase, monotonicClockMs.getAsLong());
    }

    public boolean hasReached(Phase other) {
        return phase.compareTo(other) >= 0;
    }

    /**
     * Ends the present phase.
     *
     * @throws IllegalStateException if {@code next} is not its successor, or if its work is not done
     */
    public void transitionTo(Phase next) {
        checkState(
                next.compareTo(phase) > 0 && EnumSet.range(phase, next).size() == 2,
                "Illegal recovery transition from phase=%s to next=%s in epoch=%s",
                phase,
                next,
                epoch);
        checkInvariant(next);
        phase = next;
        startTimesMs.put(next, monotonicClockMs.getAsLong());
        if (next == Phase.FINISHED) {
            long startMs = getStartTimeMs(Phase.TAKING_EPOCH);
            LOG.info(
                    "Recovered epoch={} with phase_start_ms={}",
                    epoch,
                    Maps.transformValues(startTimesMs, timeMs -> timeMs - startMs));
        }
    }

    private void checkInvariant(Phase next) {
        switch (next) {
            case APPLYING_TAIL ->
                checkState(
                        log.getEnd().getEpoch() == epoch
                                && log.getCommittedPosition() < log.getEnd().getPosition(),
                        "The log must end with the uncommitted start of epoch=%s, but has end_epoch=%s, end_position=%s and committed_position=%s",
                        epoch,
                        log.getEnd().getEpoch(),
                        log.getEnd().getPosition(),
                        log.getCommittedPosition());
            case CONFIGURING ->
                checkState(
                        state.getApplied().equals(log.getEnd())
                                && state.getLedgers().find(epoch) != null,
                        "The state must end with the ledger of epoch=%s, but has applied_position=%s at end_position=%s",
                        epoch,
                        state.getApplied().getPosition(),
                        log.getEnd().getPosition());
            case FINISHED ->
                checkState(
                        state.getLedgers().getOpen().stream()
                                .allMatch(ledger -> ledger.isPromoted() && ledger.isReconciled()),
                        "The result of epoch=%s is applied, but a ledger is not reconciled",
                        epoch);
            default -> {}
        }
    }

    /** Throws unless a record may be appended. Before the tail is applied, it could repeat a key or a batch of the tail. */
    public void checkMayAppend() {
        checkState(hasReached(Phase.CONFIGURING), "A record was appended in phase=%s of epoch=%s", phase, epoch);
    }

    /** Returns the monotonic time at which {@code reachedPhase} began. */
    public long getStartTimeMs(Phase reachedPhase) {
        return requireNonNull(startTimesMs.get(reachedPhase), () -> "reachedPhase=" + reachedPhase + " has not begun");
    }

    /** Returns the monotonic time after which no older epoch could commit. */
    public long getSealedAtMs() {
        return getStartTimeMs(Phase.COPYING_TAIL);
    }
}
