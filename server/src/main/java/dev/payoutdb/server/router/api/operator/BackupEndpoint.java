package dev.payoutdb.server.router.api.operator;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.SnapshotPage;
import dev.payoutdb.core.proto.SnapshotRead;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.server.router.NodeReport;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.Exchange.Continuation;
import dev.payoutdb.server.router.api.http.Item;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import io.vertx.core.buffer.Buffer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Streams a snapshot of one shard's state from a follower. It holds one page at a time, and waits for a slow client. */
public final class BackupEndpoint {
    private static final long DEFAULT_MAX_STALENESS_MS = 60_000;
    private static final long PAGE_TIMEOUT_MS = 10_000;

    private static final long FIRST_PAGE_RETRY_DELAY_MS = 200;
    private static final int MAX_FIRST_PAGE_ATTEMPTS = 25;

    /** Small, because the loop that copies a page also forwards payouts. */
    private static final int MIN_PAGE_BYTES = 32 << 10;

    /** A page grows with its shard up to this size, because small ones limit a stream to 10 MiB a second. */
    private static final int MAX_PAGE_BYTES = 256 << 10;

    private static final int PAYOUTS_PER_PAGE_BYTE = 200;
    private static final long RESERVED_PAGE_COUNT = 3;

    /** The client's rate limit alone allows bursts as large as the socket buffers, which saturate the loop. */
    private static final long PAGE_DELAY_MS = 3;

    private final Environment environment;
    private final AdminClient client;
    private final Router router;

    public BackupEndpoint(Environment environment, AdminClient client, Router router) {
        this.environment = environment;
        this.client = client;
        this.router = router;
    }

    public void streamBackup(Exchange exchange) {
        NodeReport report = selectFollower(
                client.getPathShard(exchange),
                exchange.getQuery().getMaxStalenessMs().orElse(DEFAULT_MAX_STALENESS_MS));
        exchange.reserve(RESERVED_PAGE_COUNT * computePageBytes(report));
        exchange.setServedBy(report.process().name());
        requestFirstPage(exchange, report, 1);
    }

    private static int computePageBytes(NodeReport follower) {
        return Math.clamp(
                requireNonNull(follower.status()).getAppliedPayoutCount() / PAYOUTS_PER_PAGE_BYTE,
                MIN_PAGE_BYTES,
                MAX_PAGE_BYTES);
    }

    /** The report's staleness is that of the state in memory, so the store must first reach the report's position. */
    private void requestFirstPage(Exchange exchange, NodeReport report, int attempt) {

        SnapshotRead.Builder read = SnapshotRead.newBuilder()
                .setSnapshotId(environment.createRandomId())
                .setMinPosition(requireNonNull(report.status()).getApplied().getPosition());
        readPage(exchange, report, read, page -> {
            if (page.getExpired() && attempt < MAX_FIRST_PAGE_ATTEMPTS) {
                exchange.continueAfter(
                        client.delay(FIRST_PAGE_RETRY_DELAY_MS), _ -> requestFirstPage(exchange, report, attempt + 1));
            } else {
                writePage(exchange, report, page);
            }
        });
    }

    /** Draws among the best followers, so that a retry can avoid a damaged one. */
    private NodeReport selectFollower(int shard, long maxStalenessMs) {
        TreeMap<Integer, List<NodeReport>> followersByRank = router.getNodeReports(shard).stream()
                .filter(report -> isFreshFollower(report, maxStalenessMs))
                .collect(Collectors.groupingBy(this::getRank, TreeMap::new, Collectors.toList()));
        if (followersByRank.isEmpty()) {
            throw new Problem(
                    ProblemCode.SHARD_UNAVAILABLE,
                    "No follower of shard %d is within max_staleness_ms=%d.".formatted(shard, maxStalenessMs));
        }
        List<NodeReport> best = followersByRank.firstEntry().getValue();
        return best.get(environment.random().nextInt(best.size()));
    }

    private static boolean isFreshFollower(NodeReport report, long maxStalenessMs) {
        NodeStatus status = report.status();
        return report.reachable()
                && status != null
                && (status.getRole() == NodeStatus.Role.REPLICA || status.getRole() == NodeStatus.Role.STANDBY)
                && status.hasStalenessMs()
                && status.getStalenessMs() + report.statusAgeMs() <= maxStalenessMs;
    }

    /** Spares the link between the regions first, and then the standby. */
    private int getRank(NodeReport report) {
        String ownSite =
                environment.getTopology().getProcess(environment.processName()).site();
        NodeStatus status = report.status();
        return (report.process().site().equals(ownSite) ? 0 : 2)
                + (status != null && status.getRole() == NodeStatus.Role.STANDBY ? 1 : 0);
    }

    private void requestPage(Exchange exchange, NodeReport follower, long snapshotId, ByteString startKey) {
        SnapshotRead.Builder read =
                SnapshotRead.newBuilder().setSnapshotId(snapshotId).setStartKey(startKey);
        readPage(exchange, follower, read, page -> writePage(exchange, follower, page));
    }

    private void readPage(
            Exchange exchange, NodeReport follower, SnapshotRead.Builder read, Continuation<SnapshotPage> onPage) {
        router.readSnapshot(
                follower.process().name(),
                read.setMaxBytes(computePageBytes(follower)).build(),
                PAGE_TIMEOUT_MS,
                exchange.<Result<SnapshotPage>>createCallback(
                        result -> onPage.accept(Item.from(result).getOrThrow())));
    }

    private void writePage(Exchange exchange, NodeReport follower, SnapshotPage page) throws IOException {
        boolean isFirst = page.getStartKey().isEmpty();
        if (page.getExpired() || (isFirst && page.getKeysCount() == 0)) {
            throw new Problem(
                    ProblemCode.SHARD_UNAVAILABLE,
                    "node=%s has no readable snapshot that is fresh enough."
                            .formatted(follower.process().name()));
        }
        if (page.getKeysCount() == 0) {
            exchange.endStream(Buffer.buffer());
            return;
        }

        if (isFirst) {
            exchange.startStream("application/octet-stream");
        }
        ByteArrayOutputStream chunk = new ByteArrayOutputStream(page.getSerializedSize());
        SnapshotPage.newBuilder()
                .addAllKeys(page.getKeysList())
                .addAllValues(page.getValuesList())
                .build()
                .writeDelimitedTo(chunk);
        ByteString nextKey = page.getKeysList().getLast().concat(ByteString.copyFrom(new byte[] {0}));
        exchange.writeChunk(
                Buffer.buffer(chunk.toByteArray()),
                () -> exchange.continueAfter(
                        client.delay(PAGE_DELAY_MS),
                        _ -> requestPage(exchange, follower, page.getSnapshotId(), nextKey)));
    }
}
