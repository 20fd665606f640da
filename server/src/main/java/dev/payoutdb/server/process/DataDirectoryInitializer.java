package dev.payoutdb.server.process;

import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.config.ProcessConfig;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.server.coordinator.zookeeper.ZooKeeperStore;
import dev.payoutdb.server.transport.NettyEventLoop;
import dev.payoutdb.server.transport.NettyTransport;
import dev.payoutdb.server.witness.Witness;
import dev.payoutdb.storage.disk.FileDisk;
import dev.payoutdb.storage.log.JournalLogStore;
import dev.payoutdb.storage.log.LogStore;
import io.netty.channel.EventLoopGroup;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Prepares the data directories of a new cluster. */
public final class DataDirectoryInitializer {
    private DataDirectoryInitializer() {}

    /**
     * Formats the empty {@code dataDirectory} of the process {@code name}. A formatted witness or coordinator asserts
     * that the cluster has committed nothing, so a replacement for a lost one must start on an empty directory instead.
     */
    public static void format(Path topologyPath, String name, Path dataDirectory) {
        format(topologyPath, name, dataDirectory, false);
    }

    /** With {@code isRestore}, a witness lets no shard start from empty nodes. */
    public static void format(Path topologyPath, String name, Path dataDirectory, boolean isRestore) {
        TopologyFile file = TopologyFile.read(topologyPath);
        ProcessConfig process = file.getProcess(name);
        try (DataDirectory directory = DataDirectory.create(dataDirectory, file, process)) {
            switch (process.kind()) {
                case WITNESS -> formatWitness(file.toTopology(), name, directory, isRestore);
                case COORDINATOR -> ZooKeeperStore.format(directory.getZooKeeperPath());
                case NODE, GATEWAY, ROUTER -> {}
            }
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The loop has no work left, so nothing waits for its end.
    private static void formatWitness(Topology topology, String name, DataDirectory directory, boolean isRestore) {
        EventLoopGroup group = NettyTransport.createGroup("format");
        CompletableFuture<@Nullable Void> formatted = new CompletableFuture<>();
        EventLoop loop = new NettyEventLoop(group.next(), Runnable::run, formatted::completeExceptionally);
        loop.execute(() -> {
            try (FileDisk disk = new FileDisk(directory.getLogPath());
                    LogStore store = JournalLogStore.open(disk, loop, topology.getSetting(Setting.LOG_SEGMENT_BYTES))) {
                Witness.format(topology, name, store, isRestore);
            }
            formatted.complete(null);
        });
        try {
            formatted.join();
        } finally {
            group.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        }
    }
}
