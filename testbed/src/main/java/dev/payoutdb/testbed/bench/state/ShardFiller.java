package dev.payoutdb.testbed.bench.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.testbed.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Gives the one shard of a stopped local cluster a history of paid payouts, which the provider has never seen. One node
 * applies them. The others get hard links to its tables, so that the copies take the disk space of one.
 */
public record ShardFiller(long payoutCount, int accountCount, boolean hasRandomKeys, Consumer<String> progress) {
    private static final int BLOCKS_PER_STEP = 50;
    private static final int BLOCKS_PER_REPORT = 5_000;

    public void fillCluster(ClusterDirectory cluster) throws IOException {
        Topology topology = TopologyFile.read(cluster.getTopologyFile()).toTopology();
        checkArgument(
                topology.getShardCount() == 1, "The cluster must have 1 shard, and has %s", topology.getShardCount());
        Path source = cluster.getDataDirectory(topology.getNodes(0).getFirst().name());
        LogPoint end = fillNode(source, topology);
        for (ProcessSpec process : Iterables.concat(topology.getNodes(0), topology.getProcesses(ProcessKind.WITNESS))) {
            Path directory = cluster.getDataDirectory(process.name());
            if (process.kind() == ProcessKind.NODE && !directory.equals(source)) {
                copyState(OfflineStore.getStatePath(source), OfflineStore.getStatePath(directory));
            }
            try (OfflineStore store = new OfflineStore(directory, topology)) {
                store.resetLog(end);
            }
        }
    }

    private LogPoint fillNode(Path directory, Topology topology) {
        try (OfflineStore store = new OfflineStore(directory, topology)) {
            store.openState();
            long existingCount = store.readState(state -> state.getHeader().getPayoutCount());
            // An earlier fill has used only the keys of earlier blocks.
            long firstBlock = Math.ceilDiv(existingCount, SyntheticLog.BLOCK_PAYOUT_COUNT);
            LogPoint end = store.getLogEnd();
            SyntheticLog log = new SyntheticLog(
                    Epoch.of(end).createPoint(end.getPosition() - firstBlock * SyntheticLog.BLOCK_RECORD_COUNT),
                    accountCount,
                    hasRandomKeys);
            long blockCount = Math.ceilDiv(payoutCount, SyntheticLog.BLOCK_PAYOUT_COUNT);
            CompletableFuture<List<LogChunk>> next = startStep(log, firstBlock, blockCount);
            for (long block = firstBlock; block < blockCount; block += BLOCKS_PER_STEP) {
                if (block % BLOCKS_PER_REPORT < BLOCKS_PER_STEP) {
                    progress.accept("Applied %,d payouts".formatted(block * SyntheticLog.BLOCK_PAYOUT_COUNT));
                }
                List<LogChunk> chunks = next.join();
                next = startStep(log, block + BLOCKS_PER_STEP, blockCount);
                store.applyChunks(chunks);
            }
            skipReceiptCheck(store);
            store.writeState();
            return store.getLogEnd();
        }
    }

    /** Without a checkpoint, the next primary searches the provider's log only for later receipts. */
    private static void skipReceiptCheck(OfflineStore store) {
        List<LogRecord> records =
                store.readState(state -> state.getUnexplainedReceipts().getState().getProgressList().stream()
                        .map(logProgress -> LogRecord.newBuilder()
                                .setReceiptLogProgress(logProgress.toBuilder().clearCheckpoint())
                                .build())
                        .toList());
        if (!records.isEmpty()) {
            store.applyChunks(SyntheticLog.createChunks(store.getLogEnd(), records));
        }
    }

    private static CompletableFuture<List<LogChunk>> startStep(SyntheticLog log, long firstBlock, long blockCount) {
        return CompletableFuture.supplyAsync(
                () -> log.createBlocks(firstBlock, Math.min(blockCount, firstBlock + BLOCKS_PER_STEP)));
    }

    /** The store never changes a table, a run or an index, but it appends to its other files. */
    private static void copyState(Path source, Path target) throws IOException {
        MoreFiles.deleteDirectoryContents(target.resolve("current"), RecursiveDeleteOption.ALLOW_INSECURE);
        for (Path file : MoreFiles.listFiles(source.resolve("current"))) {
            Path copy = target.resolve(source.relativize(file));
            if (file.toString().matches(".*\\.(sst|run|filter|index)")) {
                Files.createLink(copy, file);
            } else {
                Files.copy(file, copy);
            }
        }
    }
}
