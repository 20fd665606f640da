package dev.payoutdb.server.transport;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.transport.TransportMetrics.CloseReason;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells apart two processes that run under one name, such as a machine and its clone. Each process has a random instance
 * ID, and the real one is that which answers at the name's address.
 */
final class PeerInstances {
    /** A restarted peer conflicts with the connections of its predecessor until they time out, which is no duplicate. */
    private static final long DUPLICATE_REPORT_DELAY_MS = 5_000;

    private record Refusal(long instanceId, long firstAtMs, long lastAtMs) {}

    private final EventLoop loop;
    private final long ownInstanceId = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    private final Table<String, Connection, Long> instanceIds = HashBasedTable.create();
    private final Map<String, Long> dialedInstanceIds = new HashMap<>();
    private final Map<String, Refusal> refusals = new HashMap<>();

    PeerInstances(EventLoop loop) {
        this.loop = loop;
    }

    long getOwnInstanceId() {
        return ownInstanceId;
    }

    /** Records that {@code instanceId} has answered at the address of {@code peer}. */
    void recordDialed(String peer, long instanceId) {
        dialedInstanceIds.put(peer, instanceId);
    }

    boolean isVerified(String peer, long instanceId) {
        return dialedInstanceIds.getOrDefault(peer, 0L) == instanceId;
    }

    /** Returns false if another instance of {@code peer} is connected, unless this one is verified and displaces it. */
    boolean admitConnection(String peer, Connection connection, long instanceId) {
        List<Connection> conflicting = List.copyOf(
                Maps.filterValues(instanceIds.row(peer), id -> id != instanceId).keySet());
        if (!conflicting.isEmpty() && !isVerified(peer, instanceId)) {
            long nowMs = loop.monotonicMillis();
            refusals.merge(
                    peer,
                    new Refusal(instanceId, nowMs, nowMs),
                    (previous, latest) -> previous.instanceId() == instanceId
                            ? new Refusal(instanceId, previous.firstAtMs(), nowMs)
                            : latest);
            return false;
        }
        conflicting.forEach(other -> other.close(CloseReason.LOCAL));
        instanceIds.put(peer, connection, instanceId);
        return true;
    }

    void removeConnection(String peer, Connection connection) {
        instanceIds.remove(peer, connection);
    }

    void reportConditions(Conditions.Sink sink) {
        refusals.forEach((peer, refusal) -> {
            if (refusal.lastAtMs() - refusal.firstAtMs() > DUPLICATE_REPORT_DELAY_MS
                    && loop.monotonicMillis() - refusal.lastAtMs() < DUPLICATE_REPORT_DELAY_MS) {
                sink.add(
                        "duplicate_process",
                        Severity.WARNING,
                        peer,
                        "A second process runs under this name, at an address that its peers do not have. They refuse its connections.",
                        "Stop the second process. The peers' logs have its address.");
            }
        });
    }
}
