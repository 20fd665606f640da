package dev.payoutdb.server.gateway;

import com.google.common.collect.EvictingQueue;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.RateUsage;
import dev.payoutdb.core.proto.RecorderId;
import dev.payoutdb.core.proto.RecorderProbe;
import dev.payoutdb.core.proto.RecorderProbeReply;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Setting;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Probes the witnesses' recorders, and selects those that new pulls name: the nearest in another site, which outlives
 * this site, and the nearest in this site, whose grant comes closest to the write. Safety does not depend on the choice.
 */
final class RecorderDirectory {
    private static final long PROBE_INTERVAL_MS = 100;
    /** Silence is counted in probes, so that a pause of the gateway itself drops no recorder. */
    private static final int MAX_UNANSWERED_PROBES = 3;

    private static final int ROUND_TRIP_SAMPLE_COUNT = 16;
    private static final long MAX_ROUND_TRIP_MS = 150;
    /** Both grants together may take a third of the send deadline. */
    private static final int ROUND_TRIPS_PER_SEND_DEADLINE = 6;
    /** A selected recorder stays unless another is this much nearer, because a request's batches must name the same ones. */
    private static final long HYSTERESIS_MS = 5;

    /** Sequential grants with this round trip still permit 120 full requests a second. */
    private static final long NEAR_REMOTE_ROUND_TRIP_MS = 5;
    /**
     * Within a site, a long round trip indicates overload, during which overlapping grants expose the most payouts.
     * Sequential grants with this round trip still permit 12 full requests a second.
     */
    private static final long NEAR_LOCAL_ROUND_TRIP_MS = 50;

    private static final long WARNING_DELAY_MS = 6_000;

    /** A reply is late if it exceeds the least round trip by this much, which is less than a TCP retransmission adds. */
    private static final long MIN_LATE_REPLY_MS = 150;

    /** One pause of the gateway delays fewer of a recorder's replies. */
    private static final int MIN_LATE_REPLIES = 3;

    private static final class Candidate {
        final Queue<Long> roundTripsMs = EvictingQueue.create(ROUND_TRIP_SAMPLE_COUNT);
        RecorderId id = RecorderId.getDefaultInstance();
        boolean inOwnSite;
        int unansweredProbeCount;
        long answeredProbeSentAtNanos;

        boolean isAnswering() {
            return !roundTripsMs.isEmpty() && unansweredProbeCount <= MAX_UNANSWERED_PROBES;
        }

        boolean hasLateReplies() {
            long limitMs = getRoundTripMs() + MIN_LATE_REPLY_MS;
            return roundTripsMs.stream()
                            .filter(roundTripMs -> roundTripMs > limitMs)
                            .count()
                    >= MIN_LATE_REPLIES;
        }

        /** The minimum excludes the time that replies wait in a busy gateway. */
        long getRoundTripMs() {
            return Collections.min(roundTripsMs);
        }
    }

    private final Environment environment;
    private final long gatewayIncarnation;
    private final GatewayHealth health;
    private final Map<String, Candidate> candidates = new TreeMap<>();
    private List<RecorderId> selected = List.of();
    private long nextProbeAtMs;
    private long lastSelectedAtMs;

    RecorderDirectory(Environment environment, long gatewayIncarnation, GatewayHealth health) {
        this.health = health;
        this.environment = environment;
        this.gatewayIncarnation = gatewayIncarnation;
        this.nextProbeAtMs = environment.loop().monotonicMillis();
        this.lastSelectedAtMs = nextProbeAtMs;
        environment.conditions().addSource(sink -> {
            if (environment.loop().monotonicMillis() - lastSelectedAtMs > WARNING_DELAY_MS) {
                sink.add(
                        "gateway_without_recorder",
                        Severity.WARNING,
                        environment.processName(),
                        "No witness answers in time to record write grants. Payouts are sent, but a crash would leave all pulled ones uncertain.",
                        "Let the gateways connect to the witnesses' listen addresses.");
            }
        });
    }

    /** Returns up to two recorders, in the order in which their grants are requested. */
    List<RecorderId> getSelected() {
        return selected;
    }

    /** Returns false if {@code recorder} is silent or has restarted, so that no grant can be expected from it. */
    boolean isAvailable(RecorderId recorder) {
        return findAvailable(recorder).isPresent();
    }

    /** Returns whether {@code recorder} is near enough to be asked for one full request's grant at a time. */
    boolean isNear(RecorderId recorder) {
        return findAvailable(recorder)
                .filter(candidate -> candidate.getRoundTripMs()
                        < (candidate.inOwnSite ? NEAR_LOCAL_ROUND_TRIP_MS : NEAR_REMOTE_ROUND_TRIP_MS))
                .isPresent();
    }

    /** Returns whether most recorders' replies are often late, so that the cause is probably this gateway's network. */
    private boolean isNetworkLossy() {
        return 2
                        * candidates.values().stream()
                                .filter(candidate -> candidate.isAnswering() && candidate.hasLateReplies())
                                .count()
                > candidates.size();
    }

    private Optional<Candidate> findAvailable(RecorderId recorder) {
        return Optional.ofNullable(candidates.get(recorder.getName()))
                .filter(candidate -> candidate.isAnswering() && candidate.id.equals(recorder));
    }

    /** The recorders pass the result of {@code listRateUsages} on to the other gateways. */
    void sendProbesIfDue(long nowMs, Supplier<List<RateUsage>> listRateUsages) {
        if (nowMs < nextProbeAtMs) {
            return;
        }
        if (isNetworkLossy()) {
            health.recordImpairment("Its network loses or delays packets");
        }
        lastSelectedAtMs = selected.isEmpty() ? lastSelectedAtMs : nowMs;
        nextProbeAtMs = nowMs + PROBE_INTERVAL_MS;
        Envelope probe = Envelope.newBuilder()
                .setRecorderProbe(RecorderProbe.newBuilder()
                        .setGatewayIncarnation(gatewayIncarnation)
                        .addAllRateUsages(listRateUsages.get())
                        .setSentAtNanos(environment.loop().nanoTime()))
                .build();
        String ownSite = environment
                .getTopology()
                .findProcess(environment.processName())
                .map(ProcessSpec::site)
                .orElse("");
        candidates
                .keySet()
                .removeIf(name -> environment.getTopology().findProcess(name).isEmpty());
        for (ProcessSpec witness : environment.getTopology().getProcesses(ProcessKind.WITNESS)) {
            Candidate candidate = candidates.computeIfAbsent(witness.name(), _ -> new Candidate());
            candidate.inOwnSite = witness.site().equals(ownSite);
            candidate.unansweredProbeCount = Math.min(candidate.unansweredProbeCount, MAX_UNANSWERED_PROBES) + 1;
            environment.network().send(witness.name(), probe);
        }
        selectRecorders();
    }

    void handleProbeReply(String witness, RecorderProbeReply reply) {
        Candidate candidate = candidates.get(witness);
        long sentAtNanos = reply.getProbe().getSentAtNanos();
        if (candidate == null
                || reply.getProbe().getGatewayIncarnation() != gatewayIncarnation
                || (!candidate.roundTripsMs.isEmpty() && sentAtNanos - candidate.answeredProbeSentAtNanos <= 0)) {
            return;
        }
        RecorderId id = RecorderId.newBuilder()
                .setName(witness)
                .setIncarnation(reply.getRecorderIncarnation())
                .build();
        boolean wasAvailable = isAvailable(id);
        candidate.id = id;
        candidate.unansweredProbeCount = 0;
        candidate.answeredProbeSentAtNanos = sentAtNanos;
        candidate.roundTripsMs.add(
                TimeUnit.NANOSECONDS.toMillis(environment.loop().nanoTime() - sentAtNanos));
        if (!wasAvailable) {
            selectRecorders();
        }
    }

    private void selectRecorders() {
        selected = Stream.concat(findNearest(false).stream(), findNearest(true).stream())
                .toList();
    }

    private Optional<RecorderId> findNearest(boolean inOwnSite) {
        long maxRoundTripMs = Math.min(
                MAX_ROUND_TRIP_MS, environment.getSetting(Setting.SEND_DEADLINE_MS) / ROUND_TRIPS_PER_SEND_DEADLINE);
        return candidates.values().stream()
                .filter(candidate -> candidate.inOwnSite == inOwnSite
                        && candidate.isAnswering()
                        && candidate.getRoundTripMs() <= maxRoundTripMs)
                .min(Comparator.comparingLong(candidate ->
                        candidate.getRoundTripMs() - (selected.contains(candidate.id) ? HYSTERESIS_MS : 0)))
                .map(candidate -> candidate.id);
    }
}
