package dev.payoutdb.postgres;

import dev.payoutdb.testbed.history.ClusterEndpoints;
import java.util.List;
import java.util.Map;

/** A running system under test, with its simulated provider. */
interface Deployment extends AutoCloseable {
    ClusterEndpoints getEndpoints();

    /** Returns the process IDs whose CPU time counts, with that of their descendants, by role. */
    Map<String, List<Long>> getProcesses();

    @Override
    void close();
}
