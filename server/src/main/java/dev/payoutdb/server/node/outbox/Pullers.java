package dev.payoutdb.server.node.outbox;

import dev.payoutdb.core.proto.Pull;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ShardContext;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The gateway incarnations that have pulled in this epoch, and which of them get batches. See journal/gateway-selection.md. */
final class Pullers {
    /** A gateway keeps its precedence for this long after its last pull. */
    private static final long PRECEDENCE_MS = 700;

    /** A gateway counts as sending for this long after the provider's last answer to it. */
    private static final long SENDING_MS = 2_000;

    private final ShardContext context;
    private final LongConsumer onAcceptance;

    /** By incarnation. Old ones stay, so that a delayed duplicate of a pull is never used again. */
    private final Map<Long, Puller> pullers = new LinkedHashMap<>();

    private final Comparator<Puller> precedence = Comparator.comparing((Puller puller) -> puller.newest.getImpaired())
            .thenComparingInt(puller -> getSiteRank(puller.gateway))
            .thenComparing(puller -> puller.gateway)
            .thenComparingLong(puller -> -puller.lastPullAtMs);

    /** The pullers that had precedence at the last pull, in its order. */
    private List<Puller> ranked = List.of();

    /** When a pull shows that the provider has accepted a further request, of any shard, {@code onAcceptance} gets its monotonic send time. */
    Pullers(ShardContext context, LongConsumer onAcceptance) {
        this.onAcceptance = onAcceptance;
        this.context = context;
    }

    Collection<Puller> getAll() {
        return pullers.values();
    }

    /** Records {@code pull} and returns its puller, or null if it is a duplicate or was overtaken. */
    @Nullable
    Puller recordPull(String gateway, Pull pull) {
        Puller puller = pullers.computeIfAbsent(
                pull.getPull().getGatewayIncarnation(), incarnation -> new Puller(gateway, incarnation));
        if (pull.getPull().getSequence() <= puller.getHighestSequence() || !puller.gateway.equals(gateway)) {
            return null;
        }
        if (isProbe(pull) || !puller.newest.getProvider().equals(pull.getProvider())) {
            // The gateway has abandoned its earlier pulls.
            puller.held.clear();
        }
        if (!pull.getControlKey().isEmpty() && !pull.getControlKey().equals(puller.controlKey)) {
            if (puller.getHighestSequence() > 0) {
                onAcceptance.accept(context.getMonotonicMs() - pull.getAcceptedRequestAgeMs());
            }
            puller.controlKey = pull.getControlKey();
            puller.controlKeyChangedAtMs = context.getMonotonicMs();
        }
        puller.newest = pull;
        puller.lastPullAtMs = isProbe(pull) ? puller.lastPullAtMs : context.getMonotonicMs();
        rankPullers();
        return puller;
    }

    private void rankPullers() {
        ranked = pullers.values().stream()
                .filter(puller -> hasPulledWithin(puller, PRECEDENCE_MS))
                .sorted(precedence)
                .toList();
        long impairedSiteCount = ranked.stream()
                .filter(puller -> puller.newest.getImpaired() && !context.isInOwnSite(puller.gateway))
                .map(puller -> context.getSite(puller.gateway))
                .distinct()
                .count();
        if (impairedSiteCount > 1) {
            // The cause is probably common, such as this site's network, and its loss may follow.
            ranked = ranked.stream()
                    .sorted(Comparator.comparing(puller -> context.isInOwnSite(puller.gateway)))
                    .toList();
        }
    }

    static boolean isProbe(Pull pull) {
        return pull.getMaxPayouts() == 0;
    }

    /**
     * Returns the puller whose oldest held pull gets the next batch for {@code provider}, or null if the batch must wait.
     * That is the first in the order of precedence, or the next while those before it are saturated. The primary's own
     * site gets no such share, because the loss of that site would leave the share uncertain.
     */
    @Nullable
    Puller findNextSender(String provider) {
        Puller first = null;
        for (Puller puller : ranked) {
            if (!isEligible(puller, provider)
                    || (first != null && context.isInOwnSite(puller.gateway) && !context.isInOwnSite(first.gateway))) {
                continue;
            }
            if (!puller.held.isEmpty()) {
                return puller;
            }
            if (!puller.newest.getSaturated()) {
                return null;
            }
            first = first == null ? puller : first;
        }
        return null;
    }

    private boolean isEligible(Puller puller, String provider) {
        return hasPulledWithin(puller, PRECEDENCE_MS)
                && puller.newest.getProvider().equals(provider)
                && context.getTopology()
                        .getProvider()
                        .notProcessedStatuses()
                        .containsAll(puller.newest.getNotProcessedStatusesList());
    }

    /** Prefers a site without nodes, and then the other region, so that a lost region takes no sends with it. */
    private int getSiteRank(String gateway) {
        if (context.isInOwnSite(gateway)) {
            return 2;
        }
        String site = context.getSite(gateway);
        return context.getTopology().getNodes(context.shard()).stream()
                        .anyMatch(node -> node.site().equals(site))
                ? 1
                : 0;
    }

    /** Returns the gateways that can reach both this primary and a provider, in the order of precedence. */
    List<String> listPullingGateways() {
        return streamPulling()
                .sorted(Comparator.comparing((Puller puller) -> !hasPulledWithin(puller, PRECEDENCE_MS))
                        .thenComparing(precedence))
                .map(puller -> puller.gateway)
                .distinct()
                .toList();
    }

    /** Returns whether the provider has recently answered a submission of {@code gateway}, for any shard. */
    boolean isSending(String gateway) {
        return streamPulling()
                .anyMatch(puller -> puller.gateway.equals(gateway)
                        && context.getMonotonicMs() - puller.controlKeyChangedAtMs <= SENDING_MS);
    }

    /** Returns the newest key that {@code provider} has accepted from each pulling gateway, which may be empty. */
    List<String> listControlKeys(String provider) {
        return streamPulling()
                .filter(puller -> puller.newest.getProvider().equals(provider))
                .map(puller -> puller.newest.getControlKey())
                .toList();
    }

    private Stream<Puller> streamPulling() {
        long pullIntervalMs = context.getSetting(Setting.PULL_HOLD_MS) + context.getSetting(Setting.SEND_DEADLINE_MS);
        return pullers.values().stream().filter(puller -> hasPulledWithin(puller, pullIntervalMs));
    }

    private boolean hasPulledWithin(Puller puller, long intervalMs) {
        return context.getMonotonicMs() - puller.lastPullAtMs <= intervalMs;
    }
}
