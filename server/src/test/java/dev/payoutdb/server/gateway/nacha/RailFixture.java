package dev.payoutdb.server.gateway.nacha;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.MemoryRows;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** Gateways on one archive and one {@link FakeBank}, with a simulated clock. */
final class RailFixture implements RailEnvironment {
    static final Map<String, String> OPTIONS = Map.of(
            "destination", "021000021",
            "destination_name", "First Bank",
            "origin", "1234567890",
            "origin_name", "Payroll Inc",
            "company_id", "1999999999",
            "cut_offs", "every 2s",
            "report_interval_ms", "1000",
            "acknowledgement_timeout_ms", "60000");

    /** A Friday before a holiday, at 10:00 in New York. */
    private static final long START_MS = Instant.parse("2027-01-15T15:00:00Z").toEpochMilli();

    record Gateway(RailLog log, RailWorker worker, MemoryRows rows) {}

    final Map<String, byte[]> objects = new TreeMap<>();
    final FakeBank bank = new FakeBank();
    private final SplittableRandom random;
    private final Path directory;
    private final Map<String, String> optionValues = new HashMap<>(OPTIONS);
    private long elapsedMs;
    private int payoutCount;

    RailFixture(long seed, Path directory, Map<String, String> furtherOptions) throws IOException {
        random = new SplittableRandom(seed);
        this.directory = directory;
        optionValues.putAll(furtherOptions);
        openSegments().initializeLog("sftp://bank", this);
    }

    /** It applies to the gateways that start later. */
    void setOption(String name, String value) {
        optionValues.put(name, value);
    }

    private SegmentStore openSegments() {
        return new SegmentStore(new MemoryArchive(objects, FaultPoint.NONE));
    }

    Gateway startGateway(FaultPoint faults, MemoryRows rows) throws IOException {
        Archive archive = new MemoryArchive(objects, faults);
        RailLog log = new RailLog(
                new SegmentStore(archive),
                rows,
                new BankReferences(openSegments().readOpening().getArchiveId()),
                this);
        Rail rail = new Rail(log, new WorkLease(log, this), archive, bank.connect(faults), this);
        return new Gateway(
                log,
                new RailWorker(
                        rail,
                        RailWorker.Settings.parseOptions(new RailOptions(optionValues)),
                        directory.resolve(Long.toHexString(drawNonce()))),
                rows);
    }

    static PayoutRequest.Builder createPayout(String employer, String key, long amountMinor) {
        return PayoutRequest.newBuilder()
                .setIdempotencyKey(Employers.toStoredId(employer, key))
                .setAccountId(Employers.toStoredId(employer, "worker"))
                .setAmountMinor(amountMinor)
                .setCurrency("USD")
                .setDestination(Destination.newBuilder()
                        .setRoutingNumber("011000015")
                        .setAccountNumber("77" + amountMinor)
                        .setHolderName("Ann Lee"));
    }

    PayoutRequest.Builder createPayout(String employer) {
        payoutCount++;
        return createPayout(employer, "k" + payoutCount, 1_000 + payoutCount);
    }

    List<Receipt> readAllReceipts() throws IOException {
        List<Receipt> receipts = new ArrayList<>();
        SegmentStore segments = openSegments();
        for (long number = 0; segments.hasSegment(number); number++) {
            receipts.addAll(segments.readSegment(number).getReceiptsList());
        }
        return receipts;
    }

    @Override
    public long getWallClockMs() {
        return START_MS + elapsedMs;
    }

    @Override
    public long getMonotonicMs() {
        return elapsedMs;
    }

    @Override
    public void sleep(long durationMs) {
        elapsedMs += durationMs;
    }

    @Override
    public long drawNonce() {
        return random.nextLong();
    }
}
