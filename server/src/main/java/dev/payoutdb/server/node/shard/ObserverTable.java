package dev.payoutdb.server.node.shard;

import dev.payoutdb.core.proto.ReachabilityReport;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.server.protocol.StatusPolls;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the routers and gateways, the observers, have lately told this node about the primary. */
public final class ObserverTable {
    private record Entry(ProcessSpec observer, ReachabilityReport report, long receivedAtMs, long connectedAtMs) {}

    private final Environment environment;

    /** By peer name, so a router has one entry for each event loop. */
    private final Map<String, Entry> entries = new TreeMap<>();

    public ObserverTable(Environment environment) {
        this.environment = environment;
    }

    public void recordReport(String peer, ReachabilityReport report) {
        environment
                .getTopology()
                .findProcess(Network.getProcessName(peer))
                .ifPresent(observer -> entries.put(peer, createEntry(observer, report, entries.get(peer))));
    }

    /**
     * The primary's silence counts only while the observer has reached this node. When a partition heals, one link works
     * before the other, and the whole partition would otherwise count against the primary.
     */
    private Entry createEntry(ProcessSpec observer, ReachabilityReport report, @Nullable Entry previous) {
        long nowMs = environment.loop().monotonicMillis();
        long connectedAtMs = previous != null && isFresh(previous) ? previous.connectedAtMs() : nowMs;
        return new Entry(
                observer,
                report.toBuilder()
                        .setSilenceMs(Math.min(report.getSilenceMs(), nowMs - connectedAtMs))
                        .build(),
                nowMs,
                connectedAtMs);
    }

    private boolean isFresh(Entry entry) {
        return environment.loop().monotonicMillis() - entry.receivedAtMs()
                <= StatusPolls.getMaxSilenceMs(environment.getTopology());
    }

    /** Returns the observers that this node exchanges messages with. */
    public List<String> listConnected() {
        return listObservers(_ -> true);
    }

    public List<String> listConnected(ProcessKind kind) {
        return listObservers(entry -> entry.observer().kind() == kind);
    }

    /** Returns the connected observers of {@code kind} whose report matches {@code filter}. */
    public List<String> listReporting(ProcessKind kind, Predicate<ReachabilityReport> filter) {
        return listObservers(entry -> entry.observer().kind() == kind && filter.test(entry.report()));
    }

    /** Returns the number of connected routers, plus 1 if a gateway is connected. */
    public int computeConnectivity() {
        return listConnected(ProcessKind.ROUTER).size()
                + Math.min(1, listConnected(ProcessKind.GATEWAY).size());
    }

    public boolean isSilenceReported() {
        return !listObservers(entry -> entry.report().getSilenceMs() > 0).isEmpty();
    }

    private List<String> listObservers(Predicate<Entry> filter) {
        return entries.values().stream()
                .filter(entry -> isFresh(entry) && filter.test(entry))
                .map(entry -> entry.observer().name())
                .distinct()
                .toList();
    }
}
