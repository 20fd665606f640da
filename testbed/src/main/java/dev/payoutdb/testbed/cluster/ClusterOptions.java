package dev.payoutdb.testbed.cluster;

import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.config.ConfigurationException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The options of {@link LocalCluster#up}. On a directory that holds a cluster, an option that is not set keeps its
 * stored value.
 */
public final class ClusterOptions {
    /** Disables the optimizing compiler, which costs a short run more CPU time than it saves. */
    public static final String QUICK_START_JVM_OPTION = "-XX:TieredStopAtLevel=1";

    private static final long LONG_BODY_TIMEOUT_MS = 10_000;

    /** The failure timeout of {@link #applyShortRunSettings} on a small machine. */
    public static final long SMALL_MACHINE_FAILURE_TIMEOUT_MS = 5_000;

    private static final long SMALL_MACHINE_CANDIDATE_BACKOFF_MS = 3_000;
    private static final int SMALL_MACHINE_MAX_PROCESSORS = 4;

    final Path directory;
    final Map<Setting, Long> settings = new EnumMap<>(Setting.class);
    final Map<String, String> providerSettings = new LinkedHashMap<>();
    final Map<String, String> cpuLists = new LinkedHashMap<>();
    final Map<String, String> jvmOptions = new LinkedHashMap<>();

    @Nullable
    Integer shardCount;

    @Nullable
    Integer basePort;

    @Nullable
    String providerUrl;

    @Nullable
    String providerToken;

    @Nullable
    Boolean manualSignOff;

    @Nullable
    WitnessLayout witnessLayout;

    @Nullable
    Rail rail;

    @Nullable
    Integer shardsPerWitnessGroup;

    @Nullable
    Integer routerLoopCount;

    @Nullable
    Boolean latencyEnabled;

    boolean detached;
    boolean temporary;
    Consumer<String> progressListener = _ -> {};

    public ClusterOptions(Path directory) {
        this.directory = directory;
    }

    /** Returns whether this machine has so few processors that the JVMs of a cluster starve each other as they warm up. */
    public static boolean isSmallMachine() {
        return Runtime.getRuntime().availableProcessors() <= SMALL_MACHINE_MAX_PROCESSORS;
    }

    /**
     * Suits a demo or a test, but no benchmark. Processes start faster, and on a small machine a starved primary is not
     * taken for dead. Primaries do not return by themselves, so that a script finds them where it left them. See journal/local-cluster.md.
     */
    @CanIgnoreReturnValue
    public ClusterOptions applyShortRunSettings() {
        if (isSmallMachine()) {
            putSetting(Setting.FAILURE_TIMEOUT_MS, SMALL_MACHINE_FAILURE_TIMEOUT_MS);
            putSetting(Setting.CANDIDATE_BACKOFF_MS, SMALL_MACHINE_CANDIDATE_BACKOFF_MS);
        }
        settings.putIfAbsent(Setting.RETURN_DELAY_MS, Setting.RETURN_DELAY_MS.getMaximum());
        return putJvmOptions("*", QUICK_START_JVM_OPTION);
    }

    /** Makes the loss of the primary's site take every body with it, also if the witness there was briefly slow. */
    @CanIgnoreReturnValue
    public ClusterOptions keepBodiesInPrimarySite() {
        return putSetting(Setting.REMOTE_BODIES_ENABLED, 0).putSetting(Setting.BODY_TIMEOUT_MS, LONG_BODY_TIMEOUT_MS);
    }

    long getSetting(Setting setting) {
        return settings.getOrDefault(setting, setting.getDefaultValue());
    }

    /** Default 2. Fixed when the cluster is created. */
    @CanIgnoreReturnValue
    public ClusterOptions setShardCount(int shardCount) {
        this.shardCount = shardCount;
        return this;
    }

    /** The first of the cluster's consecutive ports. By default, a free range is reserved with {@link PortRange}. */
    @CanIgnoreReturnValue
    public ClusterOptions setBasePort(int basePort) {
        this.basePort = basePort;
        return this;
    }

    /** Uses a provider that is already running, instead of starting the simulated one. */
    @CanIgnoreReturnValue
    public ClusterOptions setProviderUrl(String providerUrl) {
        this.providerUrl = providerUrl;
        return this;
    }

    /** The bearer token that gateways present to the provider. Random by default. */
    @CanIgnoreReturnValue
    public ClusterOptions setProviderToken(String providerToken) {
        this.providerToken = providerToken;
        return this;
    }

    @CanIgnoreReturnValue
    public ClusterOptions setManualSignOff(boolean manualSignOff) {
        this.manualSignOff = manualSignOff;
        return this;
    }

    /** Default {@link WitnessLayout#THREE_SITES}. Fixed when the cluster is created. */
    @CanIgnoreReturnValue
    public ClusterOptions setWitnessLayout(WitnessLayout witnessLayout) {
        this.witnessLayout = witnessLayout;
        return this;
    }

    /** Default {@link Rail#HTTP}. Fixed when the cluster is created. */
    @CanIgnoreReturnValue
    public ClusterOptions setRail(Rail rail) {
        this.rail = rail;
        return this;
    }

    /** Default 10. Fixed when the cluster is created. */
    @CanIgnoreReturnValue
    public ClusterOptions setShardsPerWitnessGroup(int shardsPerWitnessGroup) {
        this.shardsPerWitnessGroup = shardsPerWitnessGroup;
        return this;
    }

    /** The number of event loops of each router. By default it grows with the shard count. */
    @CanIgnoreReturnValue
    public ClusterOptions setRouterLoopCount(int routerLoopCount) {
        this.routerLoopCount = routerLoopCount;
        return this;
    }

    /** False removes the latency between sites. Faults still work. */
    @CanIgnoreReturnValue
    public ClusterOptions setLatencyEnabled(boolean latencyEnabled) {
        this.latencyEnabled = latencyEnabled;
        return this;
    }

    @CanIgnoreReturnValue
    public ClusterOptions putSetting(Setting setting, long value) {
        settings.put(setting, value);
        return this;
    }

    /** Like {@link #putSetting(Setting, long)}, for the text of an integer, or true or false for a switch. */
    @CanIgnoreReturnValue
    public ClusterOptions putSetting(Setting setting, String text) {
        if (setting.isSwitch() && (text.equals("true") || text.equals("false"))) {
            return putSetting(setting, text.equals("true") ? 1 : 0);
        }
        Long value = Longs.tryParse(text);
        if (value == null) {
            throw new ConfigurationException("settings.%s: expected %s, was %s"
                    .formatted(
                            setting.name().toLowerCase(Locale.ROOT),
                            setting.isSwitch() ? "true or false" : "an integer",
                            text));
        }
        return putSetting(setting, value);
    }

    /** Sets a latency, limit or fault of the simulated provider, by its name in the provider's settings API. */
    @CanIgnoreReturnValue
    public ClusterOptions putProviderSetting(String name, String value) {
        providerSettings.put(name, value);
        return this;
    }

    /**
     * Pins processes to CPUs with {@code taskset}.
     *
     * @param nameGlob matches process names, as in {@code node-*-0}; the last matching glob applies
     * @param cpuList as in {@code 0-3,8}
     */
    @CanIgnoreReturnValue
    public ClusterOptions putCpuList(String nameGlob, String cpuList) {
        cpuLists.put(nameGlob, cpuList);
        return this;
    }

    /** Appends space-separated JVM {@code options} to those of each process whose name matches {@code nameGlob}. */
    @CanIgnoreReturnValue
    public ClusterOptions putJvmOptions(String nameGlob, String options) {
        jvmOptions.put(nameGlob, options);
        return this;
    }

    /** True lets the processes outlive this JVM. By default they are killed when it exits, however it exits. */
    @CanIgnoreReturnValue
    public ClusterOptions setDetached(boolean detached) {
        this.detached = detached;
        return this;
    }

    /** True also deletes the directory if this JVM exits while the cluster is up, as on Ctrl-C. */
    @CanIgnoreReturnValue
    public ClusterOptions setTemporary(boolean temporary) {
        this.temporary = temporary;
        return this;
    }

    /** Receives one line for each step of the start. */
    @CanIgnoreReturnValue
    public ClusterOptions setProgressListener(Consumer<String> progressListener) {
        this.progressListener = progressListener;
        return this;
    }
}
