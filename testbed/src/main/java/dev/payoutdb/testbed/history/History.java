package dev.payoutdb.testbed.history;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.payoutdb.testbed.history.ApiModel.Commit;
import dev.payoutdb.testbed.history.ApiModel.Payout;
import dev.payoutdb.testbed.history.ApiModel.Request;
import dev.payoutdb.testbed.history.Violations.Violation;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * What the clients of one process sent and received: every write, and a bounded sample of the reads. A reply that
 * contradicts its own request is recorded as a violation at once. Thread-safe.
 */
public final class History {
    /** The limit for each run. What {@link #resumeRun} keeps of earlier runs does not count. */
    public static final int MAX_OBSERVATIONS = 2_000_000;

    private static final int FILE_VERSION = 3;

    private final KeySpace keySpace;
    private final long originMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    private final long originNanos = System.nanoTime();
    private final PayoutTable payouts = new PayoutTable();
    private final List<Observation> observations = new ArrayList<>();
    private final List<Promotion> promotions = new CopyOnWriteArrayList<>();
    private final List<DeliveryFault> deliveryFaults = new CopyOnWriteArrayList<>();
    private final Set<TokenEpoch> tokenEpochs = ConcurrentHashMap.newKeySet();
    private final Violations violations = new Violations();
    /** The number of leading {@code observations} that are from earlier runs. Guarded by {@code observations}. */
    private int inheritedCount;
    /** The observations of this run that exceeded the limit. Guarded by {@code observations}. */
    private long droppedCount;

    /** The client saw at {@code seenMicros} that {@code shard} has a primary in {@code epoch}. */
    record Promotion(int shard, long epoch, long seenMicros) {}

    /** An interval in which an injected fault could delay a request between a gateway and the provider. */
    record DeliveryFault(long startMicros, long endMicros) {}

    private record Events(
            List<Observation> observations,
            int inheritedCount,
            long droppedCount,
            List<Promotion> promotions,
            List<DeliveryFault> deliveryFaults,
            Set<TokenEpoch> tokenEpochs,
            List<Violation> violations) {}

    public History(KeySpace keySpace) {
        this.keySpace = keySpace;
    }

    /** Returns the time on a monotonic clock that started at the wall clock's microseconds since the Unix epoch. */
    public long getTimeMicros() {
        return originMicros + (System.nanoTime() - originNanos) / 1000;
    }

    public KeySpace getKeySpace() {
        return keySpace;
    }

    /** Defines one unsent payout for each of {@code accounts}, with consecutive indexes. Returns the first index. */
    public int addPayouts(int... accounts) {
        return payouts.addRows(accounts);
    }

    public int getPayoutCount() {
        return payouts.getSize();
    }

    public int getAccount(int index) {
        return payouts.getAccount(index);
    }

    public Request getRequest(int index) {
        return keySpace.createRequest(index, payouts.getAccount(index));
    }

    public boolean isAcknowledged(int index) {
        return payouts.getAcknowledgedMicros(index) != PayoutTable.NEVER;
    }

    public boolean isAcknowledgedBefore(int index, long timeMicros) {
        return payouts.getAcknowledgedMicros(index) < timeMicros;
    }

    /** Returns the time of the first acknowledgement of an acknowledged payout. */
    public long getAcknowledgedMicros(int index) {
        return payouts.getAcknowledgedMicros(index);
    }

    /** Returns the commit that the first acknowledgement named. */
    public Optional<Commit> getCommit(int index) {
        return isAcknowledged(index) ? Optional.of(payouts.getCommit(index)) : Optional.empty();
    }

    /** Returns the time of the first attempt of a payout that was sent. */
    public long getFirstSentMicros(int index) {
        return payouts.getFirstSentMicros(index);
    }

    public boolean isSent(int index) {
        return payouts.getFirstSentMicros(index) != PayoutTable.NEVER;
    }

    /** Returns the index of {@code key}, or -1 if this history does not define it. */
    public int findIndex(String key) {
        int index = keySpace.parseIndex(key);
        return index < payouts.getSize() ? index : -1;
    }

    /** Must be called before the first byte of each attempt is written. */
    public void recordAttempt(int index, long nowMicros) {
        payouts.addAttempt(index, nowMicros);
    }

    public void recordNotCommitted(int index) {
        payouts.addOpenAttempts(index, -1);
    }

    public void recordAcknowledgement(int index, Payout payout, long nowMicros) {
        verifyContent(index, payout);
        Commit firstCommit = payouts.acknowledge(index, payout.commit(), nowMicros);
        if (!firstCommit.equals(payout.commit())) {
            violations.add(Promise.P1, "two acknowledgements name different commits", firstCommit + " then " + payout);
        }
        if (!payout.replayed() && !payouts.markCreated(index)) {
            violations.add(Promise.API, "a key was created twice", payout.toString());
        }
    }

    /** Records a violation unless {@code payout} has the content that was sent for {@code index}. */
    public void verifyContent(int index, Payout payout) {
        verifyContent(index, payout, violations);
    }

    void verifyContent(int index, Payout payout, Violations target) {
        Request expected = getRequest(index);
        if (!KeySpace.matchesContent(expected, payout, true)
                || (payout.destination() == null) != payout.isUnresolved()) {
            target.add(Promise.P1, "a payout differs from its request", "expected " + expected + ", was " + payout);
        }
    }

    public void recordViolation(Promise promise, String rule, String evidence) {
        violations.add(promise, rule, evidence);
    }

    /** Only counts an observation beyond {@link #MAX_OBSERVATIONS}. The checks are sound on any subset. */
    public void recordObservation(Observation observation) {
        synchronized (observations) {
            if (observations.size() - inheritedCount < MAX_OBSERVATIONS) {
                observations.add(observation);
            } else {
                droppedCount++;
            }
        }
    }

    /** Records the epochs of a session token that the cluster has issued. */
    public void recordToken(String token) {
        try {
            for (TokenEpoch epoch : TokenEpoch.decodeToken(token)) {
                // Unlike add, contains takes no lock.
                if (!tokenEpochs.contains(epoch)) {
                    tokenEpochs.add(epoch);
                }
            }
        } catch (IllegalArgumentException e) {
            violations.add(Promise.API, "a reply has a malformed session token", token + ": " + e.getMessage());
        }
    }

    public void recordPromotion(int shard, long epoch, long seenMicros) {
        promotions.add(new Promotion(shard, epoch, seenMicros));
    }

    /** Declares that a gateway or the provider was paused, cut off or holding requests in this interval. */
    public void recordDeliveryFault(long startMicros, long endMicros) {
        deliveryFaults.add(new DeliveryFault(startMicros, endMicros));
    }

    /** Records that payouts reach the provider in files, which are sent at any time after the cluster has let go of them. */
    public void recordFileDelivery() {
        recordDeliveryFault(0, Long.MAX_VALUE / 2);
    }

    PayoutTable getPayouts() {
        return payouts;
    }

    /**
     * Starts a run that continues this history. Of the earlier runs' reads it keeps the newest of each payout and account,
     * which later reads must not contradict.
     */
    public void resumeRun() {
        Comparator<Observation> byAge = Comparator.comparingLong(Observation::version)
                .thenComparingLong(observation -> -observation.exchange().receivedMicros());
        synchronized (observations) {
            Collection<Observation> newest = observations.stream()
                    .collect(Collectors.toMap(
                            Observation.Subject::fromObservation, Function.identity(), BinaryOperator.maxBy(byAge)))
                    .values();
            observations.clear();
            observations.addAll(newest);
            inheritedCount = observations.size();
            droppedCount = 0;
        }
    }

    /** Returns the number of answers to this run's reads that are recorded. */
    long countRecordedReads() {
        synchronized (observations) {
            return observations.stream()
                    .skip(inheritedCount)
                    .filter(observation -> observation.kind() != Observation.Kind.WRITE)
                    .count();
        }
    }

    long getDroppedObservationCount() {
        synchronized (observations) {
            return droppedCount;
        }
    }

    List<Observation> getObservations() {
        synchronized (observations) {
            return List.copyOf(observations);
        }
    }

    List<Promotion> getPromotions() {
        return promotions;
    }

    List<DeliveryFault> getDeliveryFaults() {
        return deliveryFaults;
    }

    Set<TokenEpoch> getTokenEpochs() {
        return tokenEpochs;
    }

    List<Violation> getViolations() {
        return violations.toList();
    }

    public void write(Path file) throws IOException {
        try (DataOutputStream output = new DataOutputStream(new FastGzipStream(file))) {
            output.writeInt(FILE_VERSION);
            output.writeLong(keySpace.seed());
            output.writeLong(keySpace.idOffset());
            output.writeBoolean(keySpace.isUsdOnly());
            payouts.write(output);
            ApiModel.JSON
                    .writer()
                    .without(JsonGenerator.Feature.AUTO_CLOSE_TARGET)
                    .writeValue((OutputStream) output, createEvents());
        }
    }

    private Events createEvents() {
        synchronized (observations) {
            return new Events(
                    getObservations(),
                    inheritedCount,
                    droppedCount,
                    promotions,
                    deliveryFaults,
                    tokenEpochs,
                    getViolations());
        }
    }

    /** Reads a history to check it, or to continue it on the machine that wrote it. */
    public static History read(Path file) throws IOException {
        try (DataInputStream input = new DataInputStream(new GZIPInputStream(Files.newInputStream(file), 1 << 16))) {
            int version = input.readInt();
            if (version != FILE_VERSION) {
                throw new IOException("file=%s has version=%d, expected %d".formatted(file, version, FILE_VERSION));
            }
            History history = new History(new KeySpace(input.readLong(), input.readLong(), false, input.readBoolean()));
            history.payouts.read(input);
            Events events = ApiModel.JSON.readValue((InputStream) input, Events.class);
            history.observations.addAll(events.observations());
            history.inheritedCount = events.inheritedCount();
            history.droppedCount = events.droppedCount();
            history.promotions.addAll(events.promotions());
            history.deliveryFaults.addAll(events.deliveryFaults());
            history.tokenEpochs.addAll(events.tokenEpochs());
            events.violations().forEach(history.violations::add);
            return history;
        }
    }

    private static final class FastGzipStream extends GZIPOutputStream {
        FastGzipStream(Path file) throws IOException {
            super(Files.newOutputStream(file), 1 << 16);
            def.setLevel(1);
        }
    }
}
