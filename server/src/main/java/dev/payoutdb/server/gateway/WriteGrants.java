package dev.payoutdb.server.gateway;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.GrantRequest;
import dev.payoutdb.core.proto.RecorderId;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.server.gateway.BankProvider.SubmitResult;
import dev.payoutdb.server.protocol.RequestIds;
import io.micrometer.core.instrument.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Permits a provider request to be written once each recorder that its pulls name has granted them, one after the other.
 * Until then its batches can be abandoned like any queued ones.
 *
 * <p>A gateway's death leaves uncertain only what the last surviving recorder had granted and the gateway had not written.
 * So requests take turns at a near recorder. At a distant one they overlap, or its round trip would limit the delivery
 * rate. See journal/write-grants.md.
 */
final class WriteGrants {
    private static final Logger LOG = LoggerFactory.getLogger(WriteGrants.class);

    /** The most payouts between their last grant request and the end of their write, unless one request holds more. */
    private static final int MAX_EXPOSED_PAYOUTS = 1_000;
    /** No further request is formed while this many payouts are being prepared or await their turn. */
    private static final int MAX_WAITING_PAYOUTS = 4_000;

    private static final long GRANT_TIMEOUT_MS = 400;
    /** How long one stalled connection may hold up the requests on the others. */
    private static final long WRITE_TURN_TIMEOUT_MS = 200;

    private enum Stage {
        /** The adapter is encoding the request, or testing its connection. */
        PREPARING,
        AWAITING_TURN,
        AWAITING_GRANT,
        WRITING,
        ENDED
    }

    private final Environment environment;
    private final RecorderDirectory directory;
    private final List<ShardPuller> pullers;
    private final Timer turnDurations;
    /** The gates that have not ended, oldest first. */
    private final List<Gate> gates = new ArrayList<>();

    private final RequestIds requestIds;

    WriteGrants(Environment environment, RecorderDirectory directory, List<ShardPuller> pullers) {
        this.environment = environment;
        this.directory = directory;
        this.pullers = pullers;
        this.requestIds = new RequestIds(environment.createRandomId());
        this.turnDurations = Timer.builder("payoutdb.gateway.grant.to.write")
                .description("Time from a submission's last grant request until it is written")
                .register(environment.metrics());
    }

    boolean hasCapacity() {
        return countPayouts(gate -> gate.stage == Stage.PREPARING || gate.stage == Stage.AWAITING_TURN)
                < MAX_WAITING_PAYOUTS;
    }

    /** Opens the gate of one request. All {@code members} are selected in their {@link PullTable}, and name the same recorders. */
    Gate openGate(List<Batch> members) {
        Gate gate = new Gate(members);
        gates.add(gate);
        return gate;
    }

    void handleGrantReply(String witness, Envelope reply) {
        gates.stream()
                .filter(gate -> gate.stage == Stage.AWAITING_GRANT
                        && gate.requestId == reply.getRequestId()
                        && gate.getNextRecorder().getName().equals(witness))
                .findFirst()
                .ifPresent(reply.getGrantReply().getGranted() ? Gate::acceptGrant : Gate::denyWrite);
        startTurns();
    }

    void checkTimeouts(long nowMs) {
        List.copyOf(gates).forEach(gate -> gate.checkTimeout(nowMs));
        startTurns();
    }

    private void startTurns() {
        for (Gate gate : gates) {
            if (gate.stage == Stage.AWAITING_TURN) {
                int exposedCount = countPayouts(other -> other.hasTurn);
                if (exposedCount > 0 && exposedCount + gate.payoutCount > MAX_EXPOSED_PAYOUTS) {
                    return;
                }
                gate.hasTurn = true;
                gate.sendGrantRequest();
            }
        }
    }

    private int countPayouts(Predicate<Gate> filter) {
        return gates.stream().filter(filter).mapToInt(gate -> gate.payoutCount).sum();
    }

    /** The way of one request through its recorders. */
    final class Gate implements WriteGate {
        private final List<IssuedPull> pulls;
        private final List<RecorderId> recorders;
        private final int payoutCount;
        private Consumer<Boolean> onDecision = _ -> {};
        private Stage stage = Stage.PREPARING;
        private int grantCount;
        private long requestId;
        private long requestedAtNanos;
        private long timeoutAtMs;
        private boolean hasTurn;
        private boolean permitted;
        private boolean isRequested;

        private Gate(List<Batch> members) {
            pulls = members.stream().map(Batch::pull).toList();
            recorders = pulls.getFirst().recorders();
            payoutCount = members.stream().mapToInt(Batch::getPayoutCount).sum();
        }

        @Override
        public void requestPermission(Consumer<Boolean> callback) {
            if (stage == Stage.PREPARING) {
                onDecision = callback;
                isRequested = true;
                advanceStage();
                startTurns();
            }
        }

        @Override
        public void reportWritten() {
            if (stage == Stage.WRITING) {
                endGate();
                startTurns();
            }
        }

        /** Returns whether the adapter may have written the payouts. */
        boolean isPermitted() {
            return permitted;
        }

        /** Returns whether the adapter has asked for the permission, and did not get it. */
        boolean isWithheld() {
            return isRequested && !permitted;
        }

        /** Ends the gate at the adapter's {@code result}, and returns the result that counts. */
        SubmitResult close(SubmitResult result) {
            endGate();
            startTurns();
            if (!permitted && result instanceof SubmitResult.Answered) {
                // The adapter has ignored the gate. The tables must not attest what the bank has answered.
                beginWrites();
            }
            return !permitted && result instanceof SubmitResult.Unknown unknown
                    ? new SubmitResult.NotWritten(unknown.reason())
                    : result;
        }

        private RecorderId getNextRecorder() {
            return recorders.get(grantCount);
        }

        private void acceptGrant() {
            grantCount++;
            advanceStage();
        }

        private void advanceStage() {
            if (!isSendable()) {
                denyWrite();
            } else if (grantCount == recorders.size()) {
                permitWrite();
            } else if (grantCount == recorders.size() - 1 && directory.isNear(getNextRecorder())) {
                stage = Stage.AWAITING_TURN;
            } else {
                sendGrantRequest();
            }
        }

        private boolean isSendable() {
            return pulls.stream()
                            .allMatch(pull ->
                                    getTable(pull).isQueued(pull.getSequence()) && !pull.isExpired(environment.loop()))
                    && recorders.stream().skip(grantCount).allMatch(directory::isAvailable);
        }

        private void sendGrantRequest() {
            stage = Stage.AWAITING_GRANT;
            requestId = requestIds.takeId();
            requestedAtNanos = environment.loop().nanoTime();
            timeoutAtMs = environment.loop().monotonicMillis() + GRANT_TIMEOUT_MS;
            GrantRequest.Builder request = GrantRequest.newBuilder()
                    .setGatewayIncarnation(pulls.getFirst().id().getGatewayIncarnation())
                    .setRecorderIncarnation(getNextRecorder().getIncarnation());
            pulls.forEach(pull -> request.addMembers(
                    GrantRequest.Member.newBuilder().setShard(pull.shard()).setSequence(pull.getSequence())));
            environment
                    .network()
                    .send(
                            getNextRecorder().getName(),
                            Envelope.newBuilder()
                                    .setRequestId(requestId)
                                    .setGrantRequest(request)
                                    .build());
        }

        private void checkTimeout(long nowMs) {
            if (stage == Stage.WRITING && nowMs >= timeoutAtMs) {
                LOG.info(
                        "A write of {} payouts exceeds timeoutMs={}, so the next request may overlap it",
                        payoutCount,
                        WRITE_TURN_TIMEOUT_MS);
                endGate();
            } else if ((stage == Stage.AWAITING_GRANT && nowMs >= timeoutAtMs)
                    || ((stage == Stage.AWAITING_GRANT || stage == Stage.AWAITING_TURN) && !isSendable())) {
                denyWrite();
            }
        }

        private void permitWrite() {
            beginWrites();
            permitted = true;
            stage = Stage.WRITING;
            timeoutAtMs = environment.loop().monotonicMillis() + WRITE_TURN_TIMEOUT_MS;
            onDecision.accept(true);
        }

        private void beginWrites() {
            pulls.forEach(pull -> getTable(pull).beginWrite(pull.getSequence()));
        }

        private void denyWrite() {
            endGate();
            onDecision.accept(false);
        }

        private void endGate() {
            if (stage == Stage.WRITING && grantCount > 0) {
                turnDurations.record(environment.loop().nanoTime() - requestedAtNanos, TimeUnit.NANOSECONDS);
            }
            stage = Stage.ENDED;
            gates.remove(this);
        }

        private PullTable getTable(IssuedPull pull) {
            return pullers.get(pull.shard()).getTable();
        }
    }
}
