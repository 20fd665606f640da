package dev.payoutdb.testbed.provider;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.payoutdb.core.proto.PayoutRequest;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.zip.CRC32C;

/**
 * The provider's append-only file of receipts. One thread writes and fsyncs all queued submissions together, and readers
 * on any thread see only fsynced receipts. It counts duplicates, and never refuses one.
 *
 * <p>A record is the payload's length and CRC32C, then the payload: the time, the result and the serialized request.
 */
final class ReceiptLog implements AutoCloseable {
    static final String FILE_NAME = "receipts.log";

    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int FIXED_PAYLOAD_BYTES = Long.BYTES + 1;
    private static final int MAX_PAYLOAD_BYTES = 1 << 14;
    private static final int RECOVERY_BUFFER_BYTES = 4 << 20;

    record Arrival(PayoutRequest payout, ReceiptResult result) {}

    private record Append(List<Arrival> arrivals, CompletableFuture<List<LoggedReceipt>> result) {}

    private final Path path;
    private final FileChannel file;
    private final ReceiptIndex index = new ReceiptIndex();
    /** An empty element stops the writer. */
    private final BlockingQueue<Optional<Append>> appends = new LinkedBlockingQueue<>();

    private final Thread writer = new Thread(this::runWriter, "receipt-log");
    private volatile long duplicateCount;
    private volatile int eventCount;
    private volatile int lastAcceptedIndex = -1;
    private long lastReceivedAtMs;

    private ReceiptLog(Path path, FileChannel file) {
        this.path = path;
        this.file = file;
    }

    /** Opens or creates the log, and indexes it. It cuts off a torn last record, and fails on other damage. */
    static ReceiptLog open(Path directory) throws IOException {
        Path path = directory.resolve(FILE_NAME);
        ReceiptLog log = new ReceiptLog(
                path,
                FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE));
        try (FileChannel parent = FileChannel.open(directory)) {
            if (log.file.tryLock() == null) {
                throw new IOException("Another provider process uses " + path);
            }
            Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rw-------"));
            log.recoverLog();
            parent.force(true);
        } catch (IOException | RuntimeException e) {
            log.close();
            throw e;
        }
        log.writer.start();
        return log;
    }

    /** Completes after the fsync. */
    CompletableFuture<List<LoggedReceipt>> append(List<Arrival> arrivals) {
        Append append = new Append(arrivals, new CompletableFuture<>());
        appends.add(Optional.of(append));
        return append.result();
    }

    int getReceiptCount() {
        return index.getSize();
    }

    /** Returns the number of arrivals and returns. */
    int countReceiptsWithoutEvents() {
        // An event is counted before it is indexed, so this order of the reads never gives too many.
        int entryCount = getReceiptCount();
        return entryCount - eventCount;
    }

    /** Returns the index of the last arrival that was not settled at once, or -1. */
    int getLastAcceptedIndex() {
        return lastAcceptedIndex;
    }

    /** Returns the result of the arrival {@code accepted}, once it has one. */
    Optional<ReceiptResult> findResult(LoggedReceipt accepted) throws IOException {
        return findReceipts(accepted.payout().getIdempotencyKey()).stream()
                .map(LoggedReceipt::result)
                .filter(result -> result instanceof ReceiptResult.Event event
                        && event.isResult()
                        && event.arrivalIndex() == accepted.index())
                .findFirst();
    }

    /** Returns the number of receipts whose key an earlier receipt has. */
    long getDuplicateCount() {
        return duplicateCount;
    }

    /** Returns up to {@code limit} receipts from {@code firstIndex} on. */
    List<LoggedReceipt> readRange(int firstIndex, int limit) throws IOException {
        int endIndex = (int) Math.min(index.getSize(), (long) firstIndex + limit);
        long startOffset = index.getOffset(firstIndex);
        ByteBuffer buffer = readBytes(startOffset, Math.toIntExact(index.getOffset(endIndex) - startOffset));
        List<LoggedReceipt> receipts = new ArrayList<>(endIndex - firstIndex);
        for (int receiptIndex = firstIndex; receiptIndex < endIndex; receiptIndex++) {
            receipts.add(decodeRecord(buffer, receiptIndex));
        }
        return receipts;
    }

    /** Returns the entries of {@code key}, oldest first. */
    List<LoggedReceipt> findReceipts(String key) throws IOException {
        List<LoggedReceipt> receipts = new ArrayList<>();
        for (int candidate : index.findCandidates(key)) {
            LoggedReceipt receipt = readRange(candidate, 1).getFirst();
            if (receipt.payout().getIdempotencyKey().equals(key)) {
                receipts.add(receipt);
            }
        }
        receipts.sort(Comparator.comparingInt(LoggedReceipt::index));
        return receipts;
    }

    /** Writes what is queued, and closes the file. */
    @Override
    public void close() throws IOException {
        appends.add(Optional.empty());
        Uninterruptibles.joinUninterruptibly(writer);
        index.close();
        file.close();
    }

    private void runWriter() {
        IOException failure = null;
        boolean stopping = false;
        while (!stopping) {
            List<Optional<Append>> queued = new ArrayList<>();
            queued.add(Uninterruptibles.takeUninterruptibly(appends));
            appends.drainTo(queued);
            stopping = queued.contains(Optional.<Append>empty());
            List<Append> group = queued.stream().flatMap(Optional::stream).toList();
            try {
                if (failure == null) {
                    commitGroup(group);
                    continue;
                }
            } catch (IOException e) {
                // After a failed write or fsync the file's contents are unknown, so nothing more is accepted.
                failure = e;
            }
            for (Append append : group) {
                append.result().completeExceptionally(failure);
            }
        }
    }

    private void commitGroup(List<Append> group) throws IOException {
        // Times never decrease, so the receipts that a visibility delay hides are a suffix of the log.
        lastReceivedAtMs = Math.max(lastReceivedAtMs, System.currentTimeMillis());
        long endOffset = index.getOffset(index.getSize());
        file.position(endOffset);
        for (Append append : group) {
            ByteBuffer records = encodeRecords(append.arrivals());
            while (records.hasRemaining()) {
                file.write(records);
            }
        }
        file.force(false);
        for (Append append : group) {
            List<LoggedReceipt> receipts = new ArrayList<>(append.arrivals().size());
            for (Arrival arrival : append.arrivals()) {
                receipts.add(new LoggedReceipt(index.getSize(), lastReceivedAtMs, arrival.result(), arrival.payout()));
                endOffset += getRecordBytes(arrival);
                addToIndex(receipts.getLast(), endOffset);
            }
            append.result().complete(receipts);
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // Only one thread writes at a time.
    private void addToIndex(LoggedReceipt receipt, long endOffset) throws IOException {
        String key = receipt.payout().getIdempotencyKey();
        if (receipt.result().isArrival() && !findReceipts(key).isEmpty()) {
            duplicateCount++;
        }
        eventCount += receipt.result() instanceof ReceiptResult.Event ? 1 : 0;
        index.add(key, endOffset);
        if (receipt.result() instanceof ReceiptResult.Accepted) {
            lastAcceptedIndex = receipt.index();
        }
    }

    private void recoverLog() throws IOException {
        long fileSize = file.size();
        long offset = 0;
        while (true) {
            ByteBuffer buffer = readBytes(offset, (int) Math.min(RECOVERY_BUFFER_BYTES, fileSize - offset));
            while (hasWholeRecord(buffer)) {
                LoggedReceipt receipt = decodeRecord(buffer, index.getSize());
                lastReceivedAtMs = receipt.receivedAtMs();
                addToIndex(receipt, offset + buffer.position());
            }
            if (buffer.position() == 0) {
                break;
            }
            offset += buffer.position();
        }
        file.truncate(offset);
        file.force(true);
    }

    private boolean hasWholeRecord(ByteBuffer buffer) throws IOException {
        if (buffer.remaining() < HEADER_BYTES) {
            return false;
        }
        int payloadBytes = buffer.getInt(buffer.position());
        if (payloadBytes < FIXED_PAYLOAD_BYTES || payloadBytes > MAX_PAYLOAD_BYTES) {
            throw createCorruptionError(index.getSize());
        }
        return buffer.remaining() >= HEADER_BYTES + payloadBytes;
    }

    private ByteBuffer encodeRecords(List<Arrival> arrivals) {
        ByteBuffer records = ByteBuffer.allocate(
                arrivals.stream().mapToInt(ReceiptLog::getRecordBytes).sum());
        for (Arrival arrival : arrivals) {
            int start = records.position();
            int payloadBytes = getRecordBytes(arrival) - HEADER_BYTES;
            records.putInt(payloadBytes).putInt(0);
            records.putLong(lastReceivedAtMs);
            arrival.result().writeTo(records);
            records.put(arrival.payout().toByteArray());
            records.putInt(start + Integer.BYTES, computeChecksum(records, start + HEADER_BYTES, payloadBytes));
        }
        return records.flip();
    }

    private LoggedReceipt decodeRecord(ByteBuffer buffer, int receiptIndex) throws IOException {
        int payloadBytes = buffer.getInt();
        int checksum = buffer.getInt();
        if (payloadBytes < FIXED_PAYLOAD_BYTES
                || payloadBytes > buffer.remaining()
                || checksum != computeChecksum(buffer, buffer.position(), payloadBytes)) {
            throw createCorruptionError(receiptIndex);
        }
        long receivedAtMs = buffer.getLong();
        ReceiptResult result = ReceiptResult.readFrom(buffer);
        int bodyBytes = payloadBytes - Long.BYTES - result.getByteCount();
        PayoutRequest payout =
                PayoutRequest.parser().parseFrom(buffer.array(), buffer.arrayOffset() + buffer.position(), bodyBytes);
        buffer.position(buffer.position() + bodyBytes);
        return new LoggedReceipt(receiptIndex, receivedAtMs, result, payout);
    }

    private ByteBuffer readBytes(long offset, int length) throws IOException {
        ByteBuffer buffer = ByteBuffer.allocate(length);
        while (buffer.hasRemaining()) {
            if (file.read(buffer, offset + buffer.position()) < 0) {
                throw new EOFException("%s ends before offset=%d".formatted(path, offset + length));
            }
        }
        return buffer.flip();
    }

    private IOException createCorruptionError(int receiptIndex) {
        return new IOException("%s is corrupt at receipt index=%d, offset=%d"
                .formatted(path, receiptIndex, index.getOffset(receiptIndex)));
    }

    private static int getRecordBytes(Arrival arrival) {
        return HEADER_BYTES
                + Long.BYTES
                + arrival.result().getByteCount()
                + arrival.payout().getSerializedSize();
    }

    private static int computeChecksum(ByteBuffer buffer, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.slice(offset, length));
        return (int) checksum.getValue();
    }
}
