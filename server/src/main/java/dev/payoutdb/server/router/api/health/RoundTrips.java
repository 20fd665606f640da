package dev.payoutdb.server.router.api.health;

import com.google.common.collect.Maps;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.server.health.SlownessWindow;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Finds the processes whose answers reach this router slowly. */
final class RoundTrips {
    /** It exceeds the round trip between any two sites. */
    private static final long SLOW_MS = 250;

    private static final long MAX_AGE_MS = 7_000;

    private static final class Peer {
        final SlownessWindow window = new SlownessWindow();
        long answeredAtMs;
    }

    private final String routerName;
    private final Map<String, Peer> peers = new TreeMap<>();

    RoundTrips(String routerName) {
        this.routerName = routerName;
    }

    void recordAnswer(String process, long sentAtMs, long nowMs) {
        Peer peer = peers.computeIfAbsent(process, _ -> new Peer());
        peer.answeredAtMs = nowMs;
        peer.window.addSample(nowMs, nowMs - sentAtMs > SLOW_MS);
    }

    boolean needsSamples() {
        return peers.values().stream().anyMatch(peer -> peer.window.isUndecided());
    }

    /** If nearly every process is slow, then it is the router's own network. */
    void reportConditions(Conditions.Sink sink, long nowMs) {
        peers.values().removeIf(peer -> nowMs - peer.answeredAtMs > MAX_AGE_MS);
        Set<String> slow =
                Maps.filterValues(peers, peer -> peer.window.isSlow()).keySet();
        if (10 * slow.size() > 9 * peers.size()) {
            addCondition(
                    sink,
                    routerName,
                    "Nearly every process takes over %d ms to answer this router.".formatted(SLOW_MS));
        } else {
            slow.forEach(process ->
                    addCondition(sink, process, "It takes over %d ms to answer %s.".formatted(SLOW_MS, routerName)));
        }
    }

    private static void addCondition(Conditions.Sink sink, String subject, String message) {
        sink.add("link_slow", Severity.WARNING, subject, message, "Check its network for delay and packet loss.");
    }
}
