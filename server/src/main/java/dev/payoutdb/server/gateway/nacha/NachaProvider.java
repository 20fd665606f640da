package dev.payoutdb.server.gateway.nacha;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.NachaLimits;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.RailSegment;
import dev.payoutdb.core.proto.ReadResult;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptDetails;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProviderConfig;
import dev.payoutdb.server.gateway.BankProviderFactory;
import dev.payoutdb.server.gateway.WriteGate;
import dev.payoutdb.server.gateway.nacha.SegmentStore.StoredSegment;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The adapter {@code nacha}. A payout arrives when the archive's log has it, so that log is the receipt log, without any lag. A
 * {@link RailWorker} moves the entries on to the bank. See docs/nacha.md.
 */
public final class NachaProvider implements BankProvider {
    /** Registered in META-INF/services. */
    public static final class Factory implements BankProviderFactory {
        @Override
        public String getName() {
            return NachaLimits.ADAPTER_NAME;
        }

        @Override
        public BankProvider createProvider(BankProviderConfig config, EventLoop loop) {
            return new NachaProvider(config, loop);
        }
    }

    private static final int MAX_REQUEST_PAYOUTS = 20_000;
    private static final int MAX_PAGE_RECEIPTS = 10_000;
    private static final int MAX_PAGE_SEGMENTS = 50;
    private static final int READ_THREAD_COUNT = 4;
    private static final long CLOSE_TIMEOUT_SECONDS = 30;

    private final EventLoop loop;
    private final boolean includesDetails;
    private final RailHost host;
    private final ExecutorService writer = Executors.newSingleThreadExecutor(RailHost.createThreadFactory("write"));
    private final ExecutorService readers =
            Executors.newFixedThreadPool(READ_THREAD_COUNT, RailHost.createThreadFactory("read"));

    private NachaProvider(BankProviderConfig config, EventLoop loop) {
        this.loop = loop;
        includesDetails = config.includesDetails();
        host = new RailHost(config);
    }

    @Override
    public Limits getLimits() {
        return new Limits(MAX_REQUEST_PAYOUTS, 0);
    }

    @Override
    public OptionalLong findReceiptLagBoundMs() {
        return OptionalLong.of(0);
    }

    @Override
    public Optional<String> findBankAccountId() {
        return host.findArchiveId();
    }

    @Override
    public boolean echoesOrigins() {
        return true;
    }

    @Override
    public boolean isReady() {
        return host.getUnreadyReason().isEmpty();
    }

    @Override
    public String getUnreadyReason() {
        return host.getUnreadyReason();
    }

    @Override
    public List<Problem> listProblems() {
        return host.listProblems();
    }

    @Override
    public void submit(List<ByteString> bodies, long deadlineNanos, Consumer<SubmitResult> onResult) {
        submit(bodies, deadlineNanos, WriteGate.OPEN, onResult);
    }

    @Override
    public void submit(List<ByteString> bodies, long deadlineNanos, WriteGate gate, Consumer<SubmitResult> onResult) {
        long remainingNanos = deadlineNanos - loop.nanoTime();
        long systemDeadlineNanos = System.nanoTime() + remainingNanos;
        // System.nanoTime stops while the host is suspended, and the wall clock does not.
        long deadlineWallClockMs = System.currentTimeMillis() + TimeUnit.NANOSECONDS.toMillis(remainingNanos);
        BooleanSupplier mayWrite =
                () -> System.nanoTime() - systemDeadlineNanos < 0 && System.currentTimeMillis() <= deadlineWallClockMs;
        gate.requestPermission(isPermitted -> writer.execute(() -> {
            SubmitResult result =
                    isPermitted ? writePayouts(bodies, mayWrite) : new SubmitResult.NotWritten(WriteGate.DENIAL_REASON);
            loop.execute(() -> {
                if (isPermitted) {
                    gate.reportWritten();
                }
                onResult.accept(result);
            });
        }));
    }

    private SubmitResult writePayouts(List<ByteString> bodies, BooleanSupplier mayWrite) {
        try {
            return host.getLog()
                    .submitPayouts(
                            bodies.stream()
                                    .map(body -> Protos.parse(PayoutRequest.parser(), body))
                                    .toList(),
                            mayWrite)
                    .<SubmitResult>map(SubmitResult.Answered::new)
                    .orElseGet(() -> new SubmitResult.NotWritten("The deadline has passed"));
        } catch (IOException | RuntimeException e) {
            host.reportFailure(e);
            return e instanceof RailLog.UnknownOutcomeException
                    ? new SubmitResult.Unknown(e.toString())
                    : new SubmitResult.NotWritten(e.toString());
        }
    }

    @Override
    public void lookUpReceipts(List<String> idempotencyKeys, Consumer<ReadResult> onResult) {
        runRead(
                () -> new ReadResult.Page(host.getLog().lookUpResults(idempotencyKeys, host.areReportsCurrent()), ""),
                onResult);
    }

    @Override
    public void readReceiptLog(String cursor, Consumer<ReadResult> onResult) {
        runRead(() -> readPage(cursor), onResult);
    }

    /** A cursor is the number of a segment. A page has whole segments, and only a full one has a next cursor. */
    private ReadResult readPage(String cursor) throws IOException {
        Long firstNumber = Longs.tryParse(cursor.isEmpty() ? "1" : cursor);
        if (firstNumber == null || firstNumber < 1 || !host.getSegments().hasSegment(firstNumber - 1)) {
            return ReadResult.Failed.CURSOR_REJECTED;
        }
        List<Receipt> receipts = new ArrayList<>();
        long number = firstNumber;
        while (receipts.size() < MAX_PAGE_RECEIPTS
                && (number < firstNumber + MAX_PAGE_SEGMENTS || receipts.isEmpty())) {
            RailSegment segment = host.getSegments()
                    .findSegment(number++)
                    .map(StoredSegment::segment)
                    .orElse(null);
            if (segment == null) {
                host.checkEndOfLog(number - 2);
                return new ReadResult.Page(receipts, "");
            }
            segment.getReceiptsList()
                    .forEach(receipt -> receipts.add(includesDetails ? addDetails(receipt, segment) : receipt));
        }
        return new ReadResult.Page(receipts, Long.toString(number));
    }

    private static Receipt addDetails(Receipt receipt, RailSegment segment) {
        return receipt.toBuilder()
                .setDetails(ReceiptDetails.newBuilder()
                        .setReceivedAt(
                                Instant.ofEpochMilli(segment.getCreatedAtMs()).toString())
                        .setIsReturn(!receipt.getReturnedReceiptId().isEmpty()))
                .build();
    }

    private interface Read {
        ReadResult run() throws IOException;
    }

    private void runRead(Read read, Consumer<ReadResult> onResult) {
        readers.execute(() -> {
            ReadResult result = tryRead(read);
            loop.execute(() -> onResult.accept(result));
        });
    }

    private ReadResult tryRead(Read read) {
        try {
            return read.run();
        } catch (IOException | RuntimeException e) {
            host.reportFailure(e);
            return new ReadResult.Failed(e.toString());
        }
    }

    @Override
    public boolean deliversInBackground() {
        return true;
    }

    @Override
    public void reportBankRemoved() {
        host.reportBankRemoved();
    }

    @Override
    public void close() {
        host.close(List.of(writer, readers), Duration.ofSeconds(CLOSE_TIMEOUT_SECONDS));
    }
}
