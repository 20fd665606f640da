package dev.payoutdb.testbed.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The stored options of a cluster, from which every other configuration file is generated at each start.
 *
 * @param formatPending true until the first start has formatted every disk
 * @param basePort {@link #NO_PORT} until a range has been chosen
 * @param earlierBasePorts the ranges of earlier starts, whose batches name the simulated provider by another URL
 * @param providerUrl the external provider, or null for the simulated one
 */
record ClusterSpec(
        String clusterId,
        boolean formatPending,
        int shardCount,
        WitnessLayout witnessLayout,
        Rail rail,
        int shardsPerWitnessGroup,
        int basePort,
        @JsonSetter(nulls = Nulls.AS_EMPTY) List<Integer> earlierBasePorts,
        @Nullable String providerUrl,
        String providerToken,
        boolean manualSignOff,
        int routerLoopCount,
        boolean latencyEnabled,
        Map<String, Long> settings,
        Map<String, String> providerSettings,
        Map<String, String> cpuLists,
        Map<String, String> jvmOptions) {
    static final int NO_PORT = 0;
    private static final int DEFAULT_SHARD_COUNT = 2;
    private static final int DEFAULT_SHARDS_PER_WITNESS_GROUP = 10;
    private static final int MAX_SHARD_COUNT = 400;
    private static final int SHARDS_PER_ROUTER_LOOP = 5;

    ClusterSpec {
        // Earlier releases stored no rail.
        rail = requireNonNullElse(rail, Rail.HTTP);
        checkArgument(
                rail == Rail.HTTP || providerUrl == null,
                "The rail nacha needs the simulated provider, so providerUrl must not be set");
        checkArgument(
                shardCount >= 1 && shardCount <= MAX_SHARD_COUNT,
                "shardCount must be 1 to %s, was %s",
                MAX_SHARD_COUNT,
                shardCount);
        checkArgument(shardsPerWitnessGroup >= 1, "shardsPerWitnessGroup must be >= 1, was %s", shardsPerWitnessGroup);
    }

    static ClusterSpec create(ClusterOptions options) {
        int shardCount = requireNonNullElse(options.shardCount, DEFAULT_SHARD_COUNT);
        int maxLoopCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);
        return new ClusterSpec(
                        "local-" + createRandomHex(4),
                        true,
                        shardCount,
                        requireNonNullElse(options.witnessLayout, WitnessLayout.THREE_SITES),
                        requireNonNullElse(options.rail, Rail.HTTP),
                        requireNonNullElse(options.shardsPerWitnessGroup, DEFAULT_SHARDS_PER_WITNESS_GROUP),
                        NO_PORT,
                        List.of(),
                        null,
                        createToken(),
                        false,
                        Math.clamp(Math.ceilDiv(shardCount, SHARDS_PER_ROUTER_LOOP), 1, maxLoopCount),
                        true,
                        // A trial should not wait for the lag bound before its first payment.
                        Map.of("assume_unused_bank", 1L),
                        Map.of(),
                        Map.of(),
                        Map.of())
                .applyOptions(options);
    }

    static String createToken() {
        return createRandomHex(32);
    }

    ClusterSpec applyOptions(ClusterOptions options) {
        checkUnchanged("shardCount", shardCount, options.shardCount);
        checkUnchanged("witnessLayout", witnessLayout, options.witnessLayout);
        checkUnchanged("rail", rail, options.rail);
        checkUnchanged("shardsPerWitnessGroup", shardsPerWitnessGroup, options.shardsPerWitnessGroup);
        Map<String, Long> newSettings = new TreeMap<>(settings);
        options.settings.forEach(
                (setting, value) -> newSettings.put(setting.name().toLowerCase(Locale.ROOT), value));
        int newBasePort = requireNonNullElse(options.basePort, basePort);
        return new ClusterSpec(
                clusterId,
                formatPending,
                shardCount,
                witnessLayout,
                rail,
                shardsPerWitnessGroup,
                newBasePort,
                Stream.concat(earlierBasePorts.stream(), Stream.of(basePort))
                        .filter(port -> port != NO_PORT && port != newBasePort)
                        .distinct()
                        .toList(),
                options.providerUrl == null ? providerUrl : options.providerUrl,
                requireNonNullElse(options.providerToken, providerToken),
                requireNonNullElse(options.manualSignOff, manualSignOff),
                requireNonNullElse(options.routerLoopCount, routerLoopCount),
                requireNonNullElse(options.latencyEnabled, latencyEnabled),
                newSettings,
                mergeMaps(providerSettings, options.providerSettings),
                mergeMaps(cpuLists, options.cpuLists),
                mergeMaps(jvmOptions, options.jvmOptions));
    }

    /** Returns a JSON object, with the values as they were given. */
    String formatProviderSettings() {
        return providerSettings.entrySet().stream()
                .map(setting -> "\"%s\":%s".formatted(setting.getKey(), setting.getValue()))
                .collect(Collectors.joining(",", "{", "}"));
    }

    ClusterSpec withBasePort(int newBasePort) {
        return createCopy(formatPending, newBasePort);
    }

    ClusterSpec markFormatted() {
        return createCopy(false, basePort);
    }

    private ClusterSpec createCopy(boolean newFormatPending, int newBasePort) {
        return new ClusterSpec(
                clusterId,
                newFormatPending,
                shardCount,
                witnessLayout,
                rail,
                shardsPerWitnessGroup,
                newBasePort,
                earlierBasePorts,
                providerUrl,
                providerToken,
                manualSignOff,
                routerLoopCount,
                latencyEnabled,
                settings,
                providerSettings,
                cpuLists,
                jvmOptions);
    }

    private static void checkUnchanged(String name, Object stored, @Nullable Object requested) {
        if (requested != null && !requested.equals(stored)) {
            throw new ClusterException("The cluster has %s=%s, which cannot change to %s. Use another directory."
                    .formatted(name, stored, requested));
        }
    }

    private static Map<String, String> mergeMaps(Map<String, String> stored, Map<String, String> requested) {
        Map<String, String> merged = new LinkedHashMap<>(stored);
        merged.putAll(requested);
        return merged;
    }

    private static String createRandomHex(int byteCount) {
        byte[] bytes = new byte[byteCount];
        new SecureRandom().nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
