package dev.payoutdb.server.security;

import dev.payoutdb.core.topology.Topology;
import javax.security.auth.x500.X500Principal;

/** The subject of a process's certificate. */
public final class ProcessSubject {
    private ProcessSubject() {}

    /**
     * Returns the subject of {@code processName}. It includes the shard count, because a process with another count
     * would claim keys on other shards, and so could admit a key twice. Such a process cannot authenticate.
     */
    public static X500Principal create(Topology topology, String processName) {
        return new X500Principal(
                "CN=" + processName + ",OU=shards-" + topology.getShardCount() + ",O=" + topology.getClusterId());
    }
}
