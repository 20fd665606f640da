import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.AnchorReceipt;
import dev.payoutdb.core.proto.BankIdentity;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Handover;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Pull;
import dev.payoutdb.core.proto.PullStatus;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptLogCursor;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.core.proto.ReceiptScan;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProviderConfig;
import dev.payoutdb.server.gateway.Gateway;
import dev.payoutdb.server.gateway.http.HttpBankProvider;
import dev.payoutdb.server.transport.Lane;
import dev.payoutdb.server.transport.MessagePolicy;
import dev.payoutdb.server.transport.NettyEventLoop;
import dev.payoutdb.server.transport.NettyTransport;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Runs one real gateway, with its store and its HTTP adapter, against model primaries. It omits TLS and write grants.
 * The CPU time of the primaries' thread is not counted. See docs/benchmarks.md.
 */
public final class GatewayLoad {
    private static final int SHARD_COUNT = 40;
    private static final int ONE_WAY_DELAY_MS = 12;
    private static final int PULL_HOLD_MS = 400;
    private static final int MIN_COMPRESSED_BYTES = 16 << 10;

    private final ScheduledExecutorService primaryThread =
            Executors.newSingleThreadScheduledExecutor(task -> new Thread(task, "primaries"));
    private final NettyEventLoop loop = new NettyEventLoop(
            NettyTransport.createGroup("event-loop").next(), Executors.newCachedThreadPool(), error -> {
                error.printStackTrace();
                Runtime.getRuntime().halt(1);
            });
    private final List<Primary> primaries = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom();
    private Network.Receiver receiver;
    private BankIdentity identity = BankIdentity.getDefaultInstance();
    private long receiptCount;
    private long abandonedCount;

    /** No further payout is created, and each scan reads the whole log. */
    private volatile boolean isStopped;

    /**
     * The arguments are the bank's URL, the store's directory, payouts a second, seconds, and whether to scan the log. The property
     * {@code scan_seconds} adds a time without payouts, in which the whole log is read again and again, and {@code max_in_flight_payouts} replaces that setting.
     */
    public static void main(String[] arguments) throws Exception {
        new GatewayLoad()
                .runLoad(
                        URI.create(arguments[0]),
                        Path.of(arguments[1]),
                        Integer.parseInt(arguments[2]),
                        Integer.parseInt(arguments[3]),
                        Boolean.parseBoolean(arguments[4]),
                        Integer.getInteger("scan_seconds", 0));
        System.exit(0);
    }

    private void runLoad(URI bankUrl, Path directory, int payoutRate, int seconds, boolean scansLog, int scanSeconds)
            throws Exception {
        List<ProcessSpec> nodes = new ArrayList<>();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            nodes.add(new ProcessSpec("node-" + shard, ProcessKind.NODE, "east", shard, ""));
            primaries.add(new Primary(shard));
        }
        Long maxInFlightPayouts = Long.getLong("max_in_flight_payouts");
        Map<Setting, Long> settings =
                maxInFlightPayouts == null ? Map.of() : Map.of(Setting.MAX_IN_FLIGHT_PAYOUTS, maxInFlightPayouts);
        Topology topology = new Topology("load", Collections.nCopies(SHARD_COUNT, "group"), nodes, false, settings);
        Network network = new Network() {
            @Override
            public void send(String peer, Envelope envelope) {
                byte[] frame = encodeFrame(envelope);
                primaryThread.schedule(
                        () -> primaries.get(envelope.getShard()).receiveEnvelope(decodeFrame(frame)),
                        ONE_WAY_DELAY_MS,
                        TimeUnit.MILLISECONDS);
            }

            @Override
            public void keepConnected(String peer) {}

            @Override
            public void setReceiver(Receiver newReceiver) {
                receiver = newReceiver;
            }
        };
        SimpleMeterRegistry metrics = new SimpleMeterRegistry();
        Gateway gateway = new Gateway(
                new Environment("gateway", loop, network, new SplittableRandom(), () -> topology, metrics),
                new HttpBankProvider(
                        new BankProviderConfig("http", bankUrl, "secret", new BankProvider.Limits(5_000, 0)), loop),
                RocksKeyValueStore.open(directory));
        loop.execute(gateway::start);
        Thread.sleep(2_000);
        long startNanos = System.nanoTime();
        primaryThread.scheduleAtFixedRate(
                () -> primaries.forEach(primary -> primary.createPayouts(
                        (long) ((System.nanoTime() - startNanos) / 1e9 * payoutRate / SHARD_COUNT))),
                0,
                10,
                TimeUnit.MILLISECONDS);
        if (scansLog) {
            primaryThread.execute(() -> primaries.forEach(Primary::sendRead));
        }
        long[] previous = takeSample(metrics);
        for (int elapsedSeconds = 5; elapsedSeconds <= seconds + scanSeconds; elapsedSeconds += 5) {
            isStopped = elapsedSeconds > seconds;
            Thread.sleep(5_000);
            long[] sample = takeSample(metrics);
            long sentCount = sample[0] - previous[0];
            long scannedCount = sample[1] - previous[1];
            System.out.printf(
                    "seconds=%d sent_per_s=%d scanned_per_s=%d pages=%d backlog=%d abandoned=%d request_ms=%d cpu_us_per_%s=%.2f%n",
                    elapsedSeconds,
                    sentCount / 5,
                    scannedCount / 5,
                    sample[4] - previous[4],
                    sample[3],
                    abandonedCount,
                    (sample[5] - previous[5]) / Math.max(1, sample[6] - previous[6]),
                    isStopped ? "receipt" : "payout",
                    (sample[2] - previous[2]) / 1e3 / Math.max(1, isStopped ? scannedCount : sentCount));
            previous = sample;
        }
    }

    /** Returns the receipts, the slowest scan's offset, the gateway's CPU time, the backlog, the fetched pages, and the requests' time and count. */
    private long[] takeSample(SimpleMeterRegistry metrics) throws Exception {
        return primaryThread
                .submit(() -> new long[] {
                    receiptCount,
                    primaries.stream()
                            .mapToLong(primary -> primary.scannedCount)
                            .min()
                            .orElseThrow(),
                    ProcessHandle.current()
                                    .info()
                                    .totalCpuDuration()
                                    .orElseThrow()
                                    .toNanos()
                            - ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(),
                    primaries.stream()
                            .mapToLong(primary -> primary.createdCount - primary.batchedCount)
                            .sum(),
                    (long) metrics.counter("payoutdb.gateway.scan.pages").count(),
                    (long) metrics.timer("payoutdb.gateway.request.duration").totalTime(TimeUnit.MILLISECONDS),
                    metrics.timer("payoutdb.gateway.request.duration").count()
                })
                .get();
    }

    /** Like the transport between sites, it compresses the large messages of the bulk lane. */
    private static byte[] encodeFrame(Envelope envelope) {
        byte[] serialized = envelope.toByteArray();
        return serialized.length < MIN_COMPRESSED_BYTES || MessagePolicy.getLane(envelope) == Lane.CONTROL
                ? serialized
                : Zstd.compress(serialized, 1);
    }

    private static Envelope decodeFrame(byte[] frame) {
        boolean isCompressed = frame.length > 1 && frame[0] == 0x28 && frame[1] == (byte) 0xb5;
        return Protos.parse(Envelope.parser(), isCompressed ? Zstd.decompress(frame) : frame);
    }

    private ByteString createBody() {
        int account = random.nextInt(30_000_000);
        return PayoutRequest.newBuilder()
                .setIdempotencyKey(new UUID(random.nextLong(), random.nextLong()).toString())
                .setAccountId("w" + account)
                .setAmountMinor(random.nextLong(100, 1_000_000))
                .setCurrency("USD")
                .setDestination(Destination.newBuilder()
                        .setRoutingNumber("011000015")
                        .setAccountNumber(Long.toString(random.nextLong(100_000_000_000L, 1_000_000_000_000L)))
                        .setHolderName("Zoë Worker " + account))
                .setReference("Salary " + random.nextInt(1_000_000))
                .build()
                .toByteString();
    }

    private record HeldPull(Pull pull, long receivedAtMs) {}

    private final class Primary {
        private final int shard;
        private final Deque<HeldPull> heldPulls = new ArrayDeque<>();
        private final TreeMap<Long, Integer> openBatchSizes = new TreeMap<>();
        private ReceiptLogCursor cursor = ReceiptLogCursor.getDefaultInstance();
        private long createdCount;
        private long batchedCount;
        private long scannedCount;
        private long position;

        Primary(int shard) {
            this.shard = shard;
        }

        void createPayouts(long totalCount) {
            createdCount = isStopped ? createdCount : totalCount;
            servePulls();
        }

        void receiveEnvelope(Envelope envelope) {
            switch (envelope.getMessageCase()) {
                case STATUS_QUERY ->
                    sendEnvelope(Protos.createReply(envelope)
                            .setNodeStatus(NodeStatus.newBuilder().setEpoch(1).setPrimary("node-" + shard)));
                case PULL -> heldPulls.add(new HeldPull(envelope.getPull(), loop.monotonicMillis()));
                case BATCH_REPORT -> envelope.getBatchReport().getStatusesList().forEach(this::receiveStatus);
                case RECEIPT_PAGE -> receivePage(envelope.getReceiptPage());
                default -> {}
            }
            servePulls();
        }

        private void receiveStatus(PullStatus status) {
            Integer size = openBatchSizes.remove(status.getPull().getSequence());
            receiptCount += status.getReceiptsCount();
            if (size != null && status.getState() == PullStatus.State.ABANDONED) {
                abandonedCount += size;
                batchedCount -= size;
            }
            if (identity.getAnchorsCount() == 0 && status.getReceiptsCount() > 0) {
                Receipt anchor = status.getReceipts(0);
                identity = BankIdentity.newBuilder()
                        .addAnchors(AnchorReceipt.newBuilder()
                                .setIdempotencyKey(anchor.getIdempotencyKey())
                                .setReceiptId(anchor.getReceiptId())
                                .setChosenAtMs(System.currentTimeMillis()))
                        .build();
            }
        }

        private void receivePage(ReceiptPage page) {
            if (!page.getFailed()) {
                scannedCount += page.getLogCursor().getOffset() - cursor.getOffset();
                cursor = page.getLogCursor();
            }
            if (isStopped && !page.getFailed() && page.getNextCursor().isEmpty()) {
                cursor = ReceiptLogCursor.getDefaultInstance();
            }
            primaryThread.schedule(
                    this::sendRead,
                    page.getFailed() ? 200 : isStopped ? 0 : page.getNextRoundDelayMs(),
                    TimeUnit.MILLISECONDS);
        }

        void sendRead() {
            sendEnvelope(Envelope.newBuilder()
                    .setReceiptRead(ReceiptRead.newBuilder()
                            .setScan(ReceiptScan.newBuilder()
                                    .setIncludeClaimedKeys(true)
                                    .setPeriodic(true)
                                    .setAcceptsFingerprints(true))
                            .setIncludeBodies(true)
                            .setBankIdentity(identity)
                            .setCursor(cursor.toByteString())));
        }

        private void servePulls() {
            long nowMs = loop.monotonicMillis();
            while (!heldPulls.isEmpty()
                    && (batchedCount < createdCount
                            || nowMs - heldPulls.getFirst().receivedAtMs() >= PULL_HOLD_MS)) {
                HeldPull held = heldPulls.removeFirst();
                long sequence = held.pull().getPull().getSequence();
                int size = (int) Math.min(held.pull().getMaxPayouts(), createdCount - batchedCount);
                batchedCount += size;
                position += 2 * size + 2;
                Handover.Builder handover = Handover.newBuilder();
                for (int index = 0; index < size; index++) {
                    handover.addBodies(createBody());
                }
                if (size > 0) {
                    openBatchSizes.put(sequence, size);
                }
                sendEnvelope(Envelope.newBuilder()
                        .setHandover(handover.setPull(held.pull().getPull())
                                .setBatchPosition(position)
                                .setBankIdentity(identity)
                                .setHeldMs(nowMs - held.receivedAtMs())
                                .setFloorSequence(openBatchSizes.isEmpty() ? sequence + 1 : openBatchSizes.firstKey())
                                .setBacklog(size > 0 && size == held.pull().getMaxPayouts())));
            }
        }

        private void sendEnvelope(Envelope.Builder envelope) {
            byte[] frame = encodeFrame(envelope.setShard(shard).build());
            primaryThread.schedule(
                    () -> loop.execute(() -> receiver.receive("node-" + shard, decodeFrame(frame))),
                    ONE_WAY_DELAY_MS,
                    TimeUnit.MILLISECONDS);
        }
    }
}
