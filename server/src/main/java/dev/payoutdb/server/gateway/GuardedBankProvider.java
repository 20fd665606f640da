package dev.payoutdb.server.gateway;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.EventLoop;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a deployment's own adapter to the contract of {@link BankProvider}. An exception, a malformed result or a missing callback
 * fails only that call. A failed submission is always unknown, so that a defect never causes a resend.
 */
final class GuardedBankProvider implements BankProvider {
    static final long CALL_TIMEOUT_MS = 180_000;

    private static final Logger LOG = LoggerFactory.getLogger(GuardedBankProvider.class);
    private static final long LOG_INTERVAL_MS = 1_000;

    private final EventLoop loop;
    private final BankProvider adapter;
    private final Limits configuredLimits;
    private Limits limits;
    private Optional<String> deliveredAccountId = Optional.empty();
    private long nextLogAtMs = Long.MIN_VALUE;

    GuardedBankProvider(Function<EventLoop, BankProvider> createAdapter, Limits configuredLimits, EventLoop loop) {
        this.loop = loop;
        limits = configuredLimits;
        this.configuredLimits = configuredLimits;
        try {
            adapter = createAdapter.apply(new AdapterLoop());
        } catch (Throwable e) {
            Throwables.throwIfInstanceOf(e, OutOfMemoryError.class);
            Throwables.throwIfInstanceOf(e, IllegalArgumentException.class);
            throw new IllegalArgumentException("The adapter's factory failed: " + e, e);
        }
    }

    @Override
    public Limits getLimits() {
        runGuarded(
                () -> limits = restrictLimits(requireNonNull(adapter.getLimits(), "getLimits() returned null")),
                _ -> {});
        return limits;
    }

    /** Returns the lower of {@code stated} and the topology's limits. A rate of 0 is no limit. */
    private Limits restrictLimits(Limits stated) {
        int statedRate = stated.maxRequestsPerSecond();
        int configuredRate = configuredLimits.maxRequestsPerSecond();
        return new Limits(
                Math.min(stated.maxPayoutsPerRequest(), configuredLimits.maxPayoutsPerRequest()),
                statedRate == 0 || configuredRate == 0
                        ? Math.max(statedRate, configuredRate)
                        : Math.min(statedRate, configuredRate));
    }

    @Override
    public OptionalLong findReceiptLagBoundMs() {
        try {
            return adapter.findReceiptLagBoundMs().stream()
                    .filter(boundMs -> boundMs >= 0)
                    .findFirst();
        } catch (Throwable e) {
            logDefect(e);
            return OptionalLong.empty();
        }
    }

    @Override
    public BankCapabilities getCapabilities() {
        try {
            return requireNonNull(adapter.getCapabilities(), "getCapabilities() returned null");
        } catch (Throwable e) {
            logDefect(e);
            return new BankCapabilities(BankCapabilities.ReceiptList.NONE, false, Set.of());
        }
    }

    @Override
    public boolean isReady() {
        return testGuarded(adapter::isReady);
    }

    private boolean testGuarded(BooleanSupplier condition) {
        try {
            return condition.getAsBoolean();
        } catch (Throwable e) {
            logDefect(e);
            return false;
        }
    }

    @Override
    public List<Problem> listProblems() {
        try {
            return List.copyOf(adapter.listProblems());
        } catch (Throwable e) {
            logDefect(e);
            return List.of();
        }
    }

    @Override
    public String getUnreadyReason() {
        StringBuilder reason = new StringBuilder();
        runGuarded(() -> reason.append(adapter.getUnreadyReason()), reason::append);
        return maskError(reason);
    }

    @Override
    public void submit(List<ByteString> bodies, long deadlineNanos, Consumer<SubmitResult> onResult) {
        submit(bodies, deadlineNanos, WriteGate.OPEN, onResult);
    }

    @Override
    public void submit(List<ByteString> bodies, long deadlineNanos, WriteGate gate, Consumer<SubmitResult> onResult) {
        Call<SubmitResult> call =
                new Call<>(onResult, GuardedBankProvider::copySubmitResult, SubmitResult.Unknown::new);
        // An adapter may write without asking, so it gets the payouts only once the write is permitted.
        WriteGate permittedGate = new WriteGate() {
            @Override
            public void requestPermission(Consumer<Boolean> onDecision) {
                call.runStep(() -> onDecision.accept(true));
            }

            @Override
            public void reportWritten() {
                gate.reportWritten();
            }
        };
        gate.requestPermission(permitted -> {
            if (permitted) {
                call.runStep(() -> adapter.submit(List.copyOf(bodies), deadlineNanos, permittedGate, call));
            } else {
                call.accept(new SubmitResult.NotWritten(WriteGate.DENIAL_REASON));
            }
        });
    }

    @Override
    public void lookUpReceipts(List<String> idempotencyKeys, Consumer<ReadResult> onResult) {
        Call<ReadResult> call = new Call<>(onResult, GuardedBankProvider::copyLookupResult, ReadResult.Failed::new);
        call.runStep(() -> adapter.lookUpReceipts(List.copyOf(idempotencyKeys), call));
    }

    @Override
    public void readReceiptLog(String cursor, Consumer<ReadResult> onResult) {
        Call<ReadResult> call = new Call<>(onResult, GuardedBankProvider::copyReadResult, ReadResult.Failed::new);
        call.runStep(() -> adapter.readReceiptLog(cursor, call));
    }

    @Override
    public void probeBank(List<String> idempotencyKeys, Consumer<ReadResult> onResult) {
        Call<ReadResult> call = new Call<>(onResult, GuardedBankProvider::copyReadResult, ReadResult.Failed::new);
        call.runStep(() -> adapter.probeBank(List.copyOf(idempotencyKeys), call));
    }

    @Override
    public Optional<String> findBankAccountId() {
        return deliveredAccountId;
    }

    @Override
    public void readReceiptLogAfter(String receiptId, Consumer<ReadResult> onResult) {
        Call<ReadResult> call = new Call<>(onResult, GuardedBankProvider::copyReadResult, ReadResult.Failed::new);
        call.runStep(() -> adapter.readReceiptLogAfter(receiptId, call));
    }

    @Override
    public boolean echoesOrigins() {
        return testGuarded(adapter::echoesOrigins);
    }

    @Override
    public boolean isTokenRefused() {
        return testGuarded(adapter::isTokenRefused);
    }

    @Override
    public boolean deliversInBackground() {
        return testGuarded(adapter::deliversInBackground);
    }

    @Override
    public void reportBankRemoved() {
        runGuarded(adapter::reportBankRemoved, _ -> {});
    }

    @Override
    public void close() {
        runGuarded(adapter::close, _ -> {});
    }

    private static SubmitResult copySubmitResult(SubmitResult result) {
        return switch (result) {
            case SubmitResult.Answered answer -> BankProvider.createAnswer(copyReceipts(answer.receipts()));
            case SubmitResult.Throttled _ -> result;
            case SubmitResult.Rejected rejected ->
                new SubmitResult.Rejected(maskError(rejected.reason()), rejected.mayConcernOnePayout());
            case SubmitResult.NotWritten unwritten -> new SubmitResult.NotWritten(maskError(unwritten.reason()));
            case SubmitResult.Unknown unknown -> new SubmitResult.Unknown(maskError(unknown.reason()));
        };
    }

    private static ReadResult copyReadResult(ReadResult result) {
        return switch (result) {
            case ReadResult.Page page ->
                new ReadResult.Page(copyReceipts(page.receipts()), Strings.nullToEmpty(page.nextCursor()));
            case ReadResult.Throttled _ -> result;
            case ReadResult.Failed failed -> new ReadResult.Failed(maskError(failed.reason()));
        };
    }

    private static List<Receipt> copyReceipts(List<Receipt> receipts) {
        return receipts.stream()
                .map(receipt -> receipt.getInvalidReason().isEmpty()
                        ? receipt
                        : receipt.toBuilder()
                                .setInvalidReason(maskError(receipt.getInvalidReason()))
                                .build())
                .toList();
    }

    /** The result is never empty, because an empty reason would make an invalid receipt valid. */
    private static String maskError(@Nullable Object error) {
        String masked = ErrorTexts.maskError(String.valueOf(error));
        return masked.isEmpty() ? "The adapter gave no reason" : masked;
    }

    private static ReadResult copyLookupResult(ReadResult result) {
        ReadResult copy = copyReadResult(result);
        return copy instanceof ReadResult.Page page && !page.nextCursor().isEmpty()
                ? new ReadResult.Failed("The adapter answered a lookup with a nextCursor, so the lookup is incomplete")
                : copy;
    }

    private void runGuarded(Runnable step, Consumer<Throwable> onDefect) {
        try {
            step.run();
        } catch (Throwable e) {
            logDefect(e);
            onDefect.accept(e);
        }
    }

    /** Other JVM languages throw undeclared exceptions, so only a lack of memory is the process's own failure. */
    private synchronized void logDefect(Throwable defect) {
        Throwables.throwIfInstanceOf(defect, OutOfMemoryError.class);
        if (loop.monotonicMillis() >= nextLogAtMs) {
            nextLogAtMs = loop.monotonicMillis() + LOG_INTERVAL_MS;
            LOG.error(
                    "The bank adapter has a defect: {}",
                    Throwables.getStackTraceAsString(defect)
                            .lines()
                            .map(line -> line.startsWith("\tat ") ? line : maskError(line))
                            .collect(Collectors.joining("\n")));
        }
    }

    /** Delivers exactly one result, on the loop, from whichever thread and however often the adapter calls it. */
    private final class Call<R> implements Consumer<R> {
        private final Consumer<R> onResult;
        private final UnaryOperator<R> copyResult;
        private final Function<String, R> createFailure;
        private final Cancellable timer;
        private boolean finished;

        Call(Consumer<R> onResult, UnaryOperator<R> copyResult, Function<String, R> createFailure) {
            this.onResult = onResult;
            this.copyResult = copyResult;
            this.createFailure = createFailure;
            timer = loop.schedule(
                    CALL_TIMEOUT_MS,
                    () -> deliverResult(
                            createFailure.apply("The adapter gave no result within %d ms".formatted(CALL_TIMEOUT_MS))));
        }

        void runStep(Runnable step) {
            runGuarded(step, defect -> deliverResult(createFailure.apply("The adapter failed: " + maskError(defect))));
        }

        @Override
        public void accept(R result) {
            runStep(() -> deliverResult(
                    copyResult.apply(requireNonNull(result, "The result is null")),
                    requireNonNull(adapter.findBankAccountId(), "findBankAccountId() returned null")));
        }

        private void deliverResult(R result) {
            deliverResult(result, Optional.empty());
        }

        private void deliverResult(R result, Optional<String> accountId) {
            loop.execute(() -> {
                if (!finished) {
                    finished = true;
                    timer.cancel();
                    deliveredAccountId = accountId;
                    onResult.accept(result);
                }
            });
        }
    }

    /** The gateway's loop, on which the adapter's own tasks cannot stop the process. */
    private final class AdapterLoop implements EventLoop {
        @Override
        public long nanoTime() {
            return loop.nanoTime();
        }

        @Override
        public long currentTimeMillis() {
            return loop.currentTimeMillis();
        }

        @Override
        public void execute(Runnable task) {
            loop.execute(guardTask(task));
        }

        @Override
        public Cancellable schedule(long delayMs, Runnable task) {
            return loop.schedule(delayMs, guardTask(task));
        }

        @Override
        public void executeBlocking(Runnable work, Runnable onComplete) {
            AtomicBoolean hasFailed = new AtomicBoolean();
            // After failed work, onComplete might report an initial value, such as an empty page.
            loop.executeBlocking(() -> runGuarded(work, _ -> hasFailed.set(true)), () -> {
                if (!hasFailed.get()) {
                    guardTask(onComplete).run();
                }
            });
        }

        private Runnable guardTask(Runnable task) {
            return () -> runGuarded(task, _ -> {});
        }
    }
}
