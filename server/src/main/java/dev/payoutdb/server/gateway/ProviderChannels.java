package dev.payoutdb.server.gateway;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.RateUsage;
import dev.payoutdb.core.proto.RecorderProbe;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BiFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Keeps one {@link ProviderChannel} for each open adapter, and assigns each shard to the provider that it has in effect.
 * Shards change their provider independently, so two channels can send at the same time.
 */
final class ProviderChannels {
    private final ProviderSource source;
    private final List<ShardPuller> pullers;
    private final BiFunction<String, BankProvider, ProviderChannel> channelFactory;
    private final Map<String, ProviderChannel> channels = new LinkedHashMap<>();
    /** Channels whose adapter was replaced or removed, until their submissions have ended. */
    private final List<ProviderChannel> drainingChannels = new ArrayList<>();
    /** By shard, as its primary last stated it. */
    private final Map<Integer, String> providersInEffect = new HashMap<>();

    private String defaultProviderId = "";

    ProviderChannels(
            ProviderSource source,
            List<ShardPuller> pullers,
            BiFunction<String, BankProvider, ProviderChannel> channelFactory) {
        this.source = source;
        this.pullers = pullers;
        this.channelFactory = channelFactory;
        reloadProviders();
    }

    /** Follows the changes of the source. */
    void reloadProviders() {
        SequencedMap<String, BankProvider> providers = source.getProviders();
        defaultProviderId = providers.firstEntry().getKey();
        for (ProviderChannel channel : List.copyOf(channels.values())) {
            if (!channel.getAdapter().equals(providers.get(channel.getProviderId()))) {
                pullers.stream()
                        .filter(puller -> puller.getProviderId().equals(channel.getProviderId()))
                        .forEach(ShardPuller::abandonAllUnwritten);
                channel.getSender().removeUnsendableBatches();
                channels.remove(channel.getProviderId());
                drainingChannels.add(channel);
            }
        }
        providers.forEach((id, provider) -> {
            if (!channels.containsKey(id)) {
                channels.put(id, openChannel(id, provider));
            }
        });
        for (ProviderChannel channel : channels.values()) {
            // A request of the old adapter can still be throttled after the new one has opened.
            streamChannelsToBank(channel.getProviderId())
                    .forEach(other -> channel.getLimiter().inheritThrottling(other.getLimiter()));
        }
        for (ProviderChannel channel : List.copyOf(drainingChannels)) {
            if (channel.getSender().getInFlightRequestCount() == 0) {
                drainingChannels.remove(channel);
                source.releaseProvider(channel.getAdapter());
            }
        }
        for (int shard = 0; shard < pullers.size(); shard++) {
            String inForce = providersInEffect.getOrDefault(shard, "");
            pullers.get(shard).setProviderId(channels.containsKey(inForce) ? inForce : defaultProviderId);
        }
    }

    /** The channels to one bank share a circuit breaker, so that {@code max_in_flight_payouts} bounds their sum. */
    private ProviderChannel openChannel(String providerId, BankProvider provider) {
        ProviderChannel channel = channelFactory.apply(providerId, provider);
        streamChannelsToBank(providerId).findFirst().ifPresent(predecessor -> {
            // A new token or URL is the usual remedy for failures, so the next probe need not wait.
            predecessor.getSender().getBreaker().cancelDelay();
            channel.getSender().continueSender(predecessor.getSender());
            channel.getAvailabilityMeter().copyFrom(predecessor.getAvailabilityMeter());
        });
        return channel;
    }

    private Stream<ProviderChannel> streamChannelsToBank(String providerId) {
        return streamAllChannels().filter(channel -> source.isSameBank(providerId, channel.getProviderId()));
    }

    private Stream<ProviderChannel> streamAllChannels() {
        return Stream.concat(channels.values().stream(), drainingChannels.stream());
    }

    void checkTimeouts(long nowMs) {
        channels.values().forEach(channel -> channel.checkTimeouts(nowMs));
        drainingChannels.forEach(channel -> channel.checkTimeouts(nowMs));
    }

    /** A provider that gets no batches stops no payment when it fails. */
    void reportConditions(Conditions.Sink sink) {
        channels.forEach((id, channel) -> channel.getConditions()
                .reportConditions(
                        sink,
                        pullers.stream()
                                        .anyMatch(
                                                puller -> puller.getProviderId().equals(id))
                                ? Severity.CRITICAL
                                : Severity.WARNING));
        drainingChannels.forEach(channel -> channel.getConditions().reportSlowRequests(sink));
    }

    void setProviderInEffect(int shard, String providerId) {
        providersInEffect.put(shard, providerId);
        source.recordUse(providerId);
    }

    void recordOrderProof(int shard, String providerId, boolean isProven) {
        ProviderChannel channel = channels.get(providerId);
        if (channel != null) {
            channel.getScanner().recordOrderProof(shard, isProven);
        }
    }

    /** Returns the channel of the provider that this gateway's topology names. */
    ProviderChannel getDefault() {
        return requireNonNull(channels.get(defaultProviderId));
    }

    /** Returns the channel that every unwritten pull of {@code puller} names. */
    ProviderChannel getChannel(ShardPuller puller) {
        return requireNonNull(channels.get(puller.getProviderId()));
    }

    /** Returns a channel to the bank that has {@code providerIds}, or the default one if the list is empty. */
    Optional<ProviderChannel> findChannel(List<String> providerIds) {
        providerIds.forEach(source::recordUse);
        return providerIds.isEmpty() || providerIds.contains(defaultProviderId)
                ? Optional.of(getDefault())
                : providerIds.stream()
                        .map(channels::get)
                        .filter(Objects::nonNull)
                        .findFirst();
    }

    Optional<ProviderChannel> findChannelOf(String providerId) {
        return Optional.ofNullable(channels.get(providerId));
    }

    Collection<ProviderChannel> getOpenChannels() {
        return channels.values();
    }

    List<RateUsage> listRateUsages() {
        return channels.values().stream()
                .flatMap(channel -> channel.findUsage().stream())
                .toList();
    }

    void recordPeerProbe(RecorderProbe probe) {
        for (RateUsage usage : probe.getRateUsagesList()) {
            ProviderChannel channel = channels.get(usage.getProvider());
            if (channel != null) {
                channel.recordPeerUsage(probe, usage);
            }
        }
    }

    List<String> listReadyProviders() {
        return channels.values().stream()
                .filter(channel -> channel.getProvider().isReady())
                .map(ProviderChannel::getProviderId)
                .toList();
    }

    /** Returns the sum of {@code property} over all senders, those of draining channels included. */
    int sumSenders(ToIntFunction<BatchSender> property) {
        return streamAllChannels()
                .map(ProviderChannel::getSender)
                .mapToInt(property)
                .sum();
    }
}
