package dev.payoutdb.simulation.external;

import static dev.payoutdb.simulation.runtime.Violation.verify;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.ReadResult;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.BankCapabilities;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.simulation.runtime.SeededRandom;
import dev.payoutdb.simulation.runtime.SimulatedEventLoop;
import dev.payoutdb.simulation.runtime.World;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One gateway incarnation's adapter to the {@link SimulatedBank}. */
final class BankConnection implements BankProvider {
    private static final long REQUEST_TIMEOUT_MS = 3_000;
    private static final long MAX_ONE_WAY_MS = 30;
    private static final long MAX_QUEUE_NANOS = 2_000_000;
    private static final int MAX_LOOKUP_KEYS = 1_000;

    private final World world;
    private final SimulatedBank bank;
    private final String gatewayName;
    private final SimulatedEventLoop loop;
    private Optional<String> deliveredAccountId = Optional.empty();

    BankConnection(World world, SimulatedBank bank, String gatewayName, SimulatedEventLoop loop) {
        this.world = world;
        this.bank = bank;
        this.gatewayName = gatewayName;
        this.loop = loop;
    }

    @Override
    public Limits getLimits() {
        return bank.getLimits();
    }

    @Override
    public boolean isReady() {
        return bank.isConnected(gatewayName);
    }

    @Override
    public void submit(List<ByteString> bodies, long deadlineNanos, Consumer<SubmitResult> onResult) {
        int maxPayouts = getLimits().maxPayoutsPerRequest();
        verify(
                !bodies.isEmpty() && bodies.size() <= maxPayouts,
                "request-size",
                "A request has %s payouts, and the limit is %s",
                bodies.size(),
                maxPayouts);
        List<PayoutRequest> payouts = bodies.stream()
                .map(body -> Protos.parse(PayoutRequest.parser(), body))
                .toList();
        long deadlineWallClockMs = loop.currentTimeMillis() + Math.ceilDiv(deadlineNanos - loop.nanoTime(), 1_000_000);
        // A real adapter writes on its own thread, so a crash or a pause can come before the first byte.
        world.scheduler()
                .scheduleNanos(
                        world.random().nextLong(MAX_QUEUE_NANOS),
                        () -> loop.runTask(() -> {
                            if (!isReady()
                                    || bank.isHanging()
                                    || bank.cutsSubmissions()
                                    || loop.nanoTime() - deadlineNanos > 0
                                    || loop.currentTimeMillis() > deadlineWallClockMs) {
                                world.trace().countPath("bank.not-written");
                                onResult.accept(new SubmitResult.NotWritten("no connection before the deadline"));
                            } else {
                                writeRequest(payouts, onResult);
                            }
                        }));
    }

    @Override
    public void lookUpReceipts(List<String> idempotencyKeys, Consumer<ReadResult> onResult) {
        verify(idempotencyKeys.size() <= MAX_LOOKUP_KEYS, "request-size", "Looked up %s keys", idempotencyKeys.size());
        List<String> keys = List.copyOf(idempotencyKeys);
        readReceipts(bank.getFaults(), () -> bank.lookUpReceipts(keys), onResult);
    }

    @Override
    public void readReceiptLog(String cursor, Consumer<ReadResult> onResult) {
        long retryAfterMs = bank.getLogRetryAfterMs();
        readReceipts(
                bank.getFaults(),
                () -> retryAfterMs > 0 ? new ReadResult.Throttled(retryAfterMs) : bank.readPage(cursor),
                onResult);
    }

    @Override
    public void readReceiptLogAfter(String receiptId, Consumer<ReadResult> onResult) {
        readReceipts(bank.getFaults(), () -> bank.readPageAfter(receiptId), onResult);
    }

    @Override
    public void probeBank(List<String> idempotencyKeys, Consumer<ReadResult> onResult) {
        List<String> keys = List.copyOf(idempotencyKeys);
        readReceipts(
                bank.areProbesDisturbed() ? bank.getFaults() : BankFaults.NONE, () -> bank.answerProbe(keys), onResult);
    }

    @Override
    public Optional<String> findBankAccountId() {
        return deliveredAccountId;
    }

    @Override
    public OptionalLong findReceiptLagBoundMs() {
        return bank.findStatedLagBoundMs();
    }

    @Override
    public BankCapabilities getCapabilities() {
        return bank.getCapabilities();
    }

    @Override
    public boolean echoesOrigins() {
        return bank.statesOriginEcho();
    }

    private void writeRequest(List<PayoutRequest> payouts, Consumer<SubmitResult> onResult) {
        bank.observeSend(gatewayName, payouts);
        BankFaults faults = bank.getFaults();
        SeededRandom random = world.random();
        SimulatedBank.HeldRefusal heldRefusal = bank.takeHeldRefusal();
        if (bank.isRoutedToSandbox()) {
            world.trace().countPath("bank.sent-to-sandbox");
            bank.loseRequest(payouts);
            replyAfter(
                    2 * drawOneWayMs(),
                    onResult,
                    new SubmitResult.Answered(
                            payouts.stream().map(bank.getSandbox()::logArrival).toList()));
        } else if (heldRefusal != null) {
            world.trace().countPath("bank.held-refusal");
            bank.recordFalseRefusal();
            bank.acceptRequest(payouts, heldRefusal.holdMs(), _ -> {});
            replyAfter(2 * drawOneWayMs(), onResult, heldRefusal.reply());
        } else if (random.drawChance(faults.throttleProbability())
                || bank.throttlesSubmissions()
                || !bank.takeQuotaPermit()) {
            world.trace().countPath("bank.throttled");
            bank.refuseRequest(payouts, false);
            replyAfter(2 * drawOneWayMs(), onResult, new SubmitResult.Throttled(random.nextLong(2) * 200));
        } else if (bank.hasUnacceptablePayout(payouts)
                || drawIfEnabled(faults.rejectionProbability())
                || !bank.debitFunds(payouts)) {
            world.trace().countPath("bank.rejected");
            bank.refuseRequest(payouts, true);
            replyAfter(2 * drawOneWayMs(), onResult, new SubmitResult.Rejected("HTTP 422", true));
        } else if (random.drawChance(faults.lostRequestProbability())) {
            world.trace().countPath("bank.lost-request");
            bank.loseRequest(payouts);
            replyAfter(REQUEST_TIMEOUT_MS, onResult, new SubmitResult.Unknown("timeout"));
        } else if (random.drawChance(faults.holdProbability())) {
            world.trace().countPath("bank.held-request");
            long holdMs = random.nextLong(faults.maxHoldMs() / 2, faults.maxHoldMs() + 1);
            bank.acceptRequest(payouts, holdMs, _ -> {});
            replyAfter(random.drawLogUniform(1, REQUEST_TIMEOUT_MS), onResult, new SubmitResult.Unknown("reset"));
        } else {
            bank.acceptRequest(
                    payouts, drawOneWayMs(), receipts -> bank.deliverAnswer(() -> answerRequest(receipts, onResult)));
        }
    }

    private void answerRequest(List<Receipt> receipts, Consumer<SubmitResult> onResult) {
        BankFaults faults = bank.getFaults();
        if (!isReady() || world.random().drawChance(faults.lostReplyProbability())) {
            world.trace().countPath("bank.lost-reply");
            replyAfter(REQUEST_TIMEOUT_MS, onResult, new SubmitResult.Unknown("timeout"));
        } else if (world.random().drawChance(faults.errorAfterAcceptanceProbability())) {
            world.trace().countPath("bank.error-after-acceptance");
            replyAfter(drawOneWayMs(), onResult, new SubmitResult.Unknown("HTTP 500"));
        } else if (drawIfEnabled(faults.refusalAfterAcceptanceProbability()) && bank.showsAllReceiptsWithinLagBound()) {
            world.trace().countPath("bank.refusal-after-acceptance");
            bank.recordFalseRefusal();
            replyAfter(
                    drawOneWayMs(),
                    onResult,
                    world.random().nextBoolean()
                            ? new SubmitResult.Throttled(0)
                            : new SubmitResult.Rejected("HTTP 422", true));
        } else {
            replyAfter(
                    drawOneWayMs() + bank.takeAnswerDelayMs(),
                    onResult,
                    new SubmitResult.Answered(
                            receipts.stream().map(bank::createAnswer).toList()));
        }
    }

    private void readReceipts(BankFaults faults, Supplier<ReadResult> read, Consumer<ReadResult> onResult) {
        if (bank.isHanging()) {
            replyAfter(REQUEST_TIMEOUT_MS, onResult, new ReadResult.Failed("timeout"));
        } else if (!isReady() || world.random().drawChance(faults.lostReplyProbability())) {
            replyAfter(
                    world.random().drawLogUniform(1, REQUEST_TIMEOUT_MS), onResult, new ReadResult.Failed("timeout"));
        } else if (world.random().drawChance(faults.throttleProbability()) || !bank.takeQuotaPermit()) {
            replyAfter(2 * drawOneWayMs(), onResult, new ReadResult.Throttled(0));
        } else {
            world.scheduler()
                    .schedule(
                            drawOneWayMs(),
                            () -> replyAfter(drawOneWayMs() + bank.getReadLatencyMs(), onResult, read.get()));
        }
    }

    private <T> void replyAfter(long delayMs, Consumer<T> onResult, T result) {
        Optional<String> accountId = bank.findAccountId();
        loop.schedule(delayMs, () -> {
            deliveredAccountId = accountId;
            onResult.accept(result);
        });
    }

    private long drawOneWayMs() {
        return world.random().nextLong(5, MAX_ONE_WAY_MS);
    }

    private boolean drawIfEnabled(double probability) {
        return probability > 0 && world.random().drawChance(probability);
    }
}
