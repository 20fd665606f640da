package dev.payoutdb.server.gateway.nacha;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.NachaLimits;
import dev.payoutdb.core.proto.ArchiveLocation;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.RailSegment;
import dev.payoutdb.core.proto.RailState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.nacha.RailIndex.Submission;
import dev.payoutdb.server.gateway.nacha.SegmentStore.StoredSegment;
import dev.payoutdb.storage.kv.KeyValueStore;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log that all gateways share. Only one writer can create the next segment, so each append is conditional on the whole state
 * before it. It is thread-safe, and blocks. See journal/file-rail.md.
 */
final class RailLog {
    private static final Logger LOG = LoggerFactory.getLogger(RailLog.class);
    private static final long SETTLEMENT_TIMEOUT_MS = 120_000;
    private static final long RETRY_DELAY_MS = 250;
    static final String OPEN_ORIGINAL_CODE = "original_open";

    /** The segment of an append may be stored, now or later. After any other exception it is not. */
    static final class UnknownOutcomeException extends IOException {
        private static final long serialVersionUID = 1;

        UnknownOutcomeException(Exception cause) {
            super(cause.getMessage(), cause);
        }
    }

    interface SegmentFactory {
        Optional<RailSegment.Builder> createSegment(RailState state) throws IOException;
    }

    interface EntryVisitor {
        /** Returns whether to go on. {@code acceptance} is the receipt that queued the entry. */
        boolean visitEntry(long ordinal, Receipt acceptance) throws IOException;
    }

    interface PayoutVisitor {
        /** Returns whether to go on. {@code payout} has its moved pay date. */
        boolean visitPayout(long ordinal, PayoutRequest payout) throws IOException;
    }

    private interface SegmentEntryVisitor {
        boolean visitEntry(long ordinal, Receipt acceptance, RailSegment segment) throws IOException;
    }

    record LoggedReceipt(long segmentNumber, Receipt receipt) {}

    private final SegmentStore segments;
    private final RailIndex index;
    private final BankReferences references;
    private final RailEnvironment environment;
    private boolean hasCheckedEnd;
    private @Nullable ArchiveLocation location;

    RailLog(SegmentStore segments, KeyValueStore store, BankReferences references, RailEnvironment environment) {
        this.segments = segments;
        this.references = references;
        this.environment = environment;
        index = new RailIndex(store, references);
    }

    RailIndex getIndex() {
        return index;
    }

    BankReferences getReferences() {
        return references;
    }

    /** From now on, reads and appends fail while the log has moved to another location than {@code ownLocation}. */
    synchronized void setLocation(ArchiveLocation ownLocation) {
        location = ownLocation;
    }

    /** Applies every segment that existed when the call began. */
    @CanIgnoreReturnValue
    synchronized RailState catchUp() throws IOException {
        while (true) {
            if (Thread.currentThread().isInterrupted()) {
                throw new InterruptedIOException("The adapter is closing");
            }
            long number = index.getState().getNextSegment();
            Optional<StoredSegment> next = segments.findSegment(number);
            if (next.isPresent()) {
                index.applySegment(next.get());
                continue;
            }
            if (!hasCheckedEnd) {
                segments.checkNoGap(number);
                hasCheckedEnd = true;
            }
            return checkLastSegment();
        }
    }

    /** Returns the applied state. A segment that followed a lost one would be acknowledged, and never read. */
    private RailState checkLastSegment() throws IOException {
        long lastNumber = index.getState().getNextSegment() - 1;
        if (!segments.hasSegment(Math.max(0, lastNumber))) {
            throw new IOException("The archive has lost segment %d, which this gateway has read. Was it restored?"
                    .formatted(lastNumber));
        }
        RailState state = index.getState();
        if (location != null && state.getMovesCount() > 0) {
            ArchiveRelocation.checkTarget(state.getMovesList().getLast(), location);
        }
        return state;
    }

    /**
     * Appends what {@code factory} returns for the state at the log's end, and returns that segment. It runs again
     * if another writer comes first, and returns nothing to give up.
     */
    synchronized Optional<RailSegment> appendSegment(SegmentFactory factory) throws IOException {
        for (int attemptCount = 0; ; attemptCount++) {
            RailState state = attemptCount == 0 && hasCheckedEnd ? checkLastSegment() : catchUp();
            RailSegment segment = factory.createSegment(state)
                    .map(builder -> linkSegment(builder, state))
                    .orElse(null);
            if (segment == null) {
                return Optional.empty();
            }
            try {
                StoredSegment winner = writeSegment(segment, state);
                index.applySegment(winner);
                if (winner.segment().getNonce() == segment.getNonce()) {
                    return Optional.of(segment);
                }
            } catch (IOException | RuntimeException e) {
                throw new UnknownOutcomeException(e);
            }
        }
    }

    private RailSegment linkSegment(RailSegment.Builder segment, RailState state) {
        return segment.setNumber(state.getNextSegment())
                .setPreviousHash(state.getLastHash())
                .setNonce(environment.drawNonce())
                .setCreatedAtMs(environment.getWallClockMs())
                .build();
    }

    /**
     * Writes {@code segment} once, and returns the segment that has its number for good. If the write fails, an empty segment
     * competes with it, because a delayed write can succeed only while its number is free.
     */
    private StoredSegment writeSegment(RailSegment segment, RailState state) throws IOException {
        long deadlineMs = environment.getMonotonicMs() + SETTLEMENT_TIMEOUT_MS;
        for (RailSegment candidate = segment; ; candidate = linkSegment(RailSegment.newBuilder(), state)) {
            try {
                Optional<StoredSegment> created = segments.createSegment(candidate);
                return created.isPresent()
                        ? created.get()
                        : segments.findSegment(segment.getNumber())
                                .orElseThrow(() ->
                                        new IOException("The archive refuses segment %d as existing, and cannot read it"
                                                .formatted(segment.getNumber())));
            } catch (IOException e) {
                if (environment.getMonotonicMs() >= deadlineMs) {
                    throw e;
                }
                environment.sleep(RETRY_DELAY_MS);
            }
        }
    }

    /**
     * Queues {@code payouts} for the next file, and returns their receipts, or nothing if {@code mayWrite} has refused. A payout that
     * no file can hold is declined. It was acknowledged before the cluster changed to this rail.
     */
    Optional<List<Receipt>> submitPayouts(List<PayoutRequest> payouts, BooleanSupplier mayWrite) throws IOException {
        List<Receipt> receipts = new ArrayList<>(payouts.size());
        for (PayoutRequest payout : payouts) {
            String code = NachaLimits.findViolation(payout)
                    .map(violation -> "invalid " + violation.field())
                    .orElse("");
            receipts.add(code.isEmpty() ? BankProvider.createAcceptance(payout, "") : createDecline(payout, code));
        }
        Map<String, Receipt> earlierReceipts = new LinkedHashMap<>();
        List<String> keys =
                payouts.stream().map(PayoutRequest::getIdempotencyKey).toList();
        return appendSegment(state -> {
                    // A gateway that a restore has not fenced may have submitted a key or an original too. The append
                    // depends on this state.
                    Set<String> openKeys = findOpenOriginals(payouts);
                    earlierReceipts.clear();
                    readReceipts(keys)
                            .forEach(receipt -> earlierReceipts.putIfAbsent(receipt.getIdempotencyKey(), receipt));
                    RailSegment.Builder segment = RailSegment.newBuilder();
                    long ordinal = state.getNextOrdinal();
                    for (int payoutIndex = 0; payoutIndex < payouts.size(); payoutIndex++) {
                        PayoutRequest payout = payouts.get(payoutIndex);
                        Receipt receipt = openKeys.contains(payout.getReplaces())
                                ? createDecline(payout, OPEN_ORIGINAL_CODE)
                                : receipts.get(payoutIndex);
                        if (!earlierReceipts.containsKey(receipt.getIdempotencyKey())) {
                            if (receipt.getSubmitted()
                                    && !payout.getMovedPayDate().isEmpty()) {
                                segment.putMovedPayDates(ordinal, payout.getMovedPayDate());
                            }
                            String receiptId = receipt.getSubmitted()
                                    ? references.formatReference(ordinal++)
                                    : "%s-%d-%d"
                                            .formatted(
                                                    references.getPrefix(),
                                                    state.getNextSegment(),
                                                    segment.getReceiptsCount());
                            segment.addReceipts(receipt.toBuilder().setReceiptId(receiptId));
                        }
                    }
                    return Optional.of(segment).filter(_ -> mayWrite.getAsBoolean());
                })
                .map(segment -> {
                    if (!earlierReceipts.isEmpty()) {
                        LOG.warn(
                                "The archive already had key_count={} of a submission, and does not queue them again",
                                earlierReceipts.size());
                    }
                    return Stream.concat(segment.getReceiptsList().stream(), earlierReceipts.values().stream())
                            .toList();
                });
    }

    private static Receipt createDecline(PayoutRequest payout, String code) {
        return BankProvider.createReceipt(payout, "", true).toBuilder()
                .setCode(code)
                .build();
    }

    /**
     * Returns the keys that {@code payouts} replace although the bank may still pay them. An operator can resolve an overdue payout
     * whose file is only late, and the bank cannot know of that file yet.
     */
    private Set<String> findOpenOriginals(List<PayoutRequest> payouts) throws IOException {
        List<String> keys = payouts.stream()
                .map(PayoutRequest::getReplaces)
                .filter(key -> !key.isEmpty() && !index.hasFinalResult(key))
                .toList();
        Map<String, Receipt> lastReceipts = indexLastReceipts(readReceipts(keys));
        Set<String> openKeys = new HashSet<>();
        for (Receipt last : lastReceipts.values()) {
            if (last.getSubmitted()
                    || (last.getCode().equals(OPEN_ORIGINAL_CODE)
                            && !findOpenOriginals(List.of(parsePayout(last))).isEmpty())) {
                openKeys.add(last.getIdempotencyKey());
            }
        }
        return openKeys;
    }

    /** Returns every receipt of {@code idempotencyKeys}, in the order of the log. */
    List<Receipt> lookUpReceipts(Collection<String> idempotencyKeys) throws IOException {
        catchUp();
        return readReceipts(idempotencyKeys);
    }

    /**
     * As {@link #lookUpReceipts}. It marks the keys without a result as unconfirmed, and all keys while a report is open or not
     * {@code areReportsCurrent}.
     */
    List<Receipt> lookUpResults(Collection<String> idempotencyKeys, boolean areReportsCurrent) throws IOException {
        catchUp();
        // A report is closed after its receipts are appended, so this must be read before them.
        boolean hasAllResults = areReportsCurrent && !index.getReports().hasOpenReports();
        List<Receipt> receipts = readReceipts(idempotencyKeys);
        Map<String, Receipt> lastReceipts = indexLastReceipts(receipts);
        return receipts.stream()
                .map(receipt -> hasAllResults
                                && !lastReceipts
                                        .getOrDefault(receipt.getIdempotencyKey(), receipt)
                                        .getSubmitted()
                        ? receipt
                        : BankProvider.markUnconfirmed(receipt))
                .toList();
    }

    private static Map<String, Receipt> indexLastReceipts(List<Receipt> receipts) {
        Map<String, Receipt> lastReceipts = new HashMap<>();
        receipts.stream()
                .filter(receipt -> !receipt.hasChangeNotice())
                .forEach(receipt -> lastReceipts.put(receipt.getIdempotencyKey(), receipt));
        return lastReceipts;
    }

    private List<Receipt> readReceipts(Collection<String> idempotencyKeys) throws IOException {
        return readLoggedReceipts(idempotencyKeys).stream()
                .map(LoggedReceipt::receipt)
                .toList();
    }

    /** Returns the receipts of {@code idempotencyKeys} in the applied segments, in their order. */
    List<LoggedReceipt> readLoggedReceipts(Collection<String> idempotencyKeys) throws IOException {
        Set<String> keys = Set.copyOf(idempotencyKeys);
        Set<Long> segmentNumbers = new TreeSet<>();
        keys.forEach(key -> segmentNumbers.addAll(index.listSegments(key)));
        List<LoggedReceipt> receipts = new ArrayList<>();
        for (long number : segmentNumbers) {
            segments.readSegment(number).getReceiptsList().stream()
                    .filter(receipt -> keys.contains(receipt.getIdempotencyKey()))
                    .forEach(receipt -> receipts.add(new LoggedReceipt(number, receipt)));
        }
        return receipts;
    }

    /** Visits the entries from {@code firstOrdinal} to before {@code endOrdinal}, which must be in the log. */
    void visitPayouts(long firstOrdinal, long endOrdinal, PayoutVisitor visitor) throws IOException {
        visitSegmentEntries(LongStream.range(firstOrdinal, endOrdinal), (ordinal, acceptance, segment) -> {
            PayoutRequest payout = Protos.parse(PayoutRequest.parser(), acceptance.getBody());
            String movedDate = segment.getMovedPayDatesOrDefault(ordinal, "");
            return visitor.visitPayout(
                    ordinal,
                    movedDate.isEmpty()
                            ? payout
                            : payout.toBuilder().setMovedPayDate(movedDate).build());
        });
    }

    /** Visits the entries with the ascending {@code ordinals}, which must be in the log, and reads only their segments. */
    void visitEntries(LongStream ordinals, EntryVisitor visitor) throws IOException {
        visitSegmentEntries(ordinals, (ordinal, acceptance, _) -> visitor.visitEntry(ordinal, acceptance));
    }

    private void visitSegmentEntries(LongStream ordinals, SegmentEntryVisitor visitor) throws IOException {
        long firstOrdinal = 0;
        RailSegment segment = RailSegment.getDefaultInstance();
        List<Receipt> acceptances = List.of();
        for (PrimitiveIterator.OfLong iterator = ordinals.iterator(); iterator.hasNext(); ) {
            long ordinal = iterator.nextLong();
            if (ordinal >= firstOrdinal + acceptances.size()) {
                Submission submission = index.getSubmission(ordinal);
                firstOrdinal = submission.firstOrdinal();
                segment = segments.readSegment(submission.segmentNumber());
                acceptances = segment.getReceiptsList().stream()
                        .filter(Receipt::getSubmitted)
                        .toList();
            }
            if (!visitor.visitEntry(ordinal, acceptances.get((int) (ordinal - firstOrdinal)), segment)) {
                return;
            }
        }
    }

    long readCreatedAtMs(long segmentNumber) throws IOException {
        return segments.readSegment(segmentNumber).getCreatedAtMs();
    }

    /** Returns the payout as it was submitted. */
    static PayoutRequest parsePayout(Receipt acceptance) {
        PayoutRequest payout = Protos.parse(PayoutRequest.parser(), acceptance.getBody());
        return acceptance.getOrigin().isEmpty()
                ? payout
                : payout.toBuilder().setOrigin(acceptance.getOrigin()).build();
    }
}
