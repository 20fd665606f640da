package dev.payoutdb.server.router.api.health;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.server.health.ConditionCodes;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Merges what the processes report about their links into one condition for each peer, which names who sees it. */
final class LinkRules {
    private static final int MAX_NAMED_OBSERVERS = 4;

    private LinkRules() {}

    /** A peer that this router does not reach either has a condition already. */
    static void checkLinks(List<ProcessView> processes, Conditions.Sink sink) {
        SetMultimap<String, String> observersByPeer = TreeMultimap.create();
        for (ProcessView observer : processes) {
            observer.getCutPeers().forEach(peer -> observersByPeer.put(peer, observer.getName()));
        }
        for (ProcessView peer : processes) {
            Set<String> observers = observersByPeer.get(peer.getName());
            if (peer.isReachable() && !observers.isEmpty()) {
                sink.add(
                        ConditionCodes.LINK_CUT,
                        Severity.WARNING,
                        peer.getName(),
                        "It runs, but %s cannot connect to it.".formatted(formatNames(observers)),
                        "Check the routes and firewalls between them, in both directions.");
            }
        }
    }

    private static String formatNames(Set<String> names) {
        int omittedCount = names.size() - MAX_NAMED_OBSERVERS;
        return names.stream()
                .limit(MAX_NAMED_OBSERVERS)
                .collect(Collectors.joining(", ", "", omittedCount > 0 ? " and %d more".formatted(omittedCount) : ""));
    }
}
