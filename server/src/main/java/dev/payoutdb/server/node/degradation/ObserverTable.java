package dev.payoutdb.server.node.degradation;

import dev.payoutdb.core.proto.ReachabilityReport;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.StatusPolls;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** What the routers and gateways, the observers, have lately told this node about the primary. */
public final class ObserverTable {
    private record Entry(ProcessSpec observer, ReachabilityReport report, long receivedAtMs) {}

    private final ShardContext context;

    /** By peer name, so a router has one entry for each event loop. */
    private final Map<String, Entry> entries = new TreeMap<>();

    public ObserverTable(ShardContext context) {
        this.context = context;
    }

    public void recordReport(String peer, ReachabilityReport report) {
        int loopSuffixIndex = peer.indexOf('#');
        context.getTopology()
                .findProcess(loopSuffixIndex < 0 ? peer : peer.substring(0, loopSuffixIndex))
                .ifPresent(observer -> entries.put(peer, new Entry(observer, report, context.getMonotonicMs())));
    }

    /** Returns the observers that this node exchanges messages with. */
    public List<String> listConnected() {
        return listObservers(_ -> true);
    }

    List<String> listConnected(ProcessKind kind) {
        return listObservers(entry -> entry.observer().kind() == kind);
    }

    /** Returns the connected observers of {@code kind} whose report matches {@code filter}. */
    List<String> listReporting(ProcessKind kind, Predicate<ReachabilityReport> filter) {
        return listObservers(entry -> entry.observer().kind() == kind && filter.test(entry.report()));
    }

    boolean isSilenceReported() {
        return !listObservers(entry -> entry.report().getSilenceMs() > 0).isEmpty();
    }

    private List<String> listObservers(Predicate<Entry> filter) {
        long oldestMs = context.getMonotonicMs() - StatusPolls.getMaxSilenceMs(context.getTopology());
        return entries.values().stream()
                .filter(entry -> entry.receivedAtMs() >= oldestMs && filter.test(entry))
                .map(entry -> entry.observer().name())
                .distinct()
                .toList();
    }
}
