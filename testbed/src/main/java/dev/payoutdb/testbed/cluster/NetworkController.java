package dev.payoutdb.testbed.cluster;

import dev.payoutdb.testbed.proxy.NetworkFaults;
import dev.payoutdb.testbed.proxy.ProxyControlClient;
import java.io.IOException;
import java.util.function.UnaryOperator;

/** Keeps the proxy's faults equal to those in cluster.json. */
final class NetworkController {
    private final ClusterDirectory directory;

    NetworkController(ClusterDirectory directory) {
        this.directory = directory;
    }

    /** If the proxy is not running, only cluster.json changes. */
    void updateFaults(UnaryOperator<NetworkFaults> update) {
        directory.updateClusterFile(file -> {
            NetworkFaults faults = update.apply(file.faults());
            ClusterProcess proxy = file.getProcess(ClusterProcess.PROXY);
            try {
                if (proxy.isRunning()) {
                    new ProxyControlClient(proxy.monitoringUrl(), file.proxyToken()).putFaults(faults);
                }
            } catch (IOException exception) {
                throw ProcessSupervisor.createFailure(proxy, "did not accept the faults (" + exception + ")");
            }
            return file.withFaults(faults);
        });
    }
}
