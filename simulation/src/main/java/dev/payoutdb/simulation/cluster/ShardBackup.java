package dev.payoutdb.simulation.cluster;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.BackupId;
import dev.payoutdb.core.proto.CoordinatorReply;
import dev.payoutdb.core.proto.SnapshotPage;
import dev.payoutdb.server.node.state.StateBackup;
import dev.payoutdb.simulation.external.SimulatedEnsemble;
import dev.payoutdb.storage.kv.KeyValueStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** What {@code payoutdb backup create} stores for one shard. */
public record ShardBackup(ByteString pages) {

    public static ShardBackup create(Machine node) {
        SnapshotPage.Builder page = SnapshotPage.newBuilder();
        try (KeyValueStore.Snapshot snapshot = node.getStore().createSnapshot();
                ByteString.Output output = ByteString.newOutput()) {
            snapshot.scan(new byte[0], Integer.MAX_VALUE)
                    .forEach(row ->
                            page.addKeys(ByteString.copyFrom(row.key())).addValues(ByteString.copyFrom(row.value())));
            page.build().writeDelimitedTo(output);
            return new ShardBackup(output.toByteString());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Destroys every node, witness and coordinator, and prepares their disks as {@code payoutdb restore} does. Gateways and
     * routers keep running.
     *
     * @param backups one for each shard
     */
    public static void restoreCluster(SimulatedCluster cluster, List<ShardBackup> backups) {
        cluster.getWorld().trace().recordEvent("fault.restore-from-backup");
        for (Machine machine : cluster.getMachines()) {
            switch (machine.getSpec().kind()) {
                case NODE -> backups.get(machine.getSpec().shard()).restoreNode(machine);
                case WITNESS -> machine.reformat();
                case COORDINATOR -> {
                    machine.destroy();
                    cluster.getEnsemble()
                            .setState(
                                    machine.getName(),
                                    new SimulatedEnsemble.State(0, CoordinatorReply.getDefaultInstance()));
                }
                case GATEWAY, ROUTER -> {}
            }
        }
        cluster.runFor(ClusterImage.DOWNTIME_MS);
        cluster.getShards().forEach(cluster.getMonitor()::forgetWitnesses);
    }

    /** Stops {@code node}, and replaces its disk with this backup. */
    public void restoreNode(Machine node) {
        node.destroy();
        try {
            StateBackup.restoreRows(
                    pages.newInput(), BackupId.newBuilder().setId("simulated").build(), node.getStore());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
