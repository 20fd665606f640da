package dev.payoutdb.core.topology;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The processes of a cluster and its settings, as the protocol sees them. Addresses belong to the transport. */
public final class Topology {
    private final String clusterId;
    private final List<String> shardWitnessGroups;
    private final boolean manualSignOff;
    private final Map<Setting, Long> settings;
    private final Map<String, ProcessSpec> processes = new LinkedHashMap<>();
    private final List<List<ProcessSpec>> nodesByShard = new ArrayList<>();
    private final Map<ProcessKind, List<ProcessSpec>> processesByKind;
    private final ShardMap shardMap;
    private final ProviderSpec provider;

    /** Creates a topology whose one provider has the ID {@code bank}. */
    public Topology(
            String clusterId,
            List<String> shardWitnessGroups,
            List<ProcessSpec> processes,
            boolean manualSignOff,
            Map<Setting, Long> settings) {
        this(clusterId, shardWitnessGroups, processes, manualSignOff, settings, new ProviderSpec("bank"));
    }

    /**
     * Creates a topology.
     *
     * @param shardWitnessGroups the initial witness group of each shard; its size is the shard count
     * @param processes every process; the first node of a shard is its first primary
     */
    public Topology(
            String clusterId,
            List<String> shardWitnessGroups,
            List<ProcessSpec> processes,
            boolean manualSignOff,
            Map<Setting, Long> settings,
            ProviderSpec provider) {
        this.provider = provider;
        this.clusterId = clusterId;
        this.shardWitnessGroups = List.copyOf(shardWitnessGroups);
        this.manualSignOff = manualSignOff;
        this.settings = Maps.immutableEnumMap(settings);
        this.shardMap = new ShardMap(shardWitnessGroups.size());
        processes.forEach(process -> this.processes.put(process.name(), process));
        this.processesByKind = this.processes.values().stream()
                .collect(Collectors.groupingBy(ProcessSpec::kind, Collectors.toUnmodifiableList()));
        for (int shard = 0; shard < shardWitnessGroups.size(); shard++) {
            int nodeShard = shard;
            nodesByShard.add(processes.stream()
                    .filter(process -> process.shard() == nodeShard)
                    .toList());
        }
    }

    public String getClusterId() {
        return clusterId;
    }

    public int getShardCount() {
        return shardWitnessGroups.size();
    }

    public ShardMap getShardMap() {
        return shardMap;
    }

    public ProviderSpec getProvider() {
        return provider;
    }

    public List<String> getInitialWitnessGroups() {
        return shardWitnessGroups;
    }

    /** Returns the settings that differ from their defaults, or that the topology states explicitly. */
    public Map<Setting, Long> getSettingOverrides() {
        return settings;
    }

    public List<ProcessSpec> getAllProcesses() {
        return List.copyOf(processes.values());
    }

    public boolean isManualSignOff() {
        return manualSignOff;
    }

    public long getSetting(Setting setting) {
        Long override = settings.get(setting);
        return override == null ? setting.getDefaultValue() : override;
    }

    public Optional<ProcessSpec> findProcess(String name) {
        return Optional.ofNullable(processes.get(name));
    }

    public ProcessSpec getProcess(String name) {
        return findProcess(name)
                .orElseThrow(() -> new IllegalArgumentException("The topology has no process with name=" + name));
    }

    public List<ProcessSpec> getProcesses(ProcessKind kind) {
        return processesByKind.getOrDefault(kind, List.of());
    }

    public List<ProcessSpec> getNodes(int shard) {
        return nodesByShard.get(shard);
    }

    public String getInitialWitnessGroup(int shard) {
        return shardWitnessGroups.get(shard);
    }

    public List<ProcessSpec> getWitnesses(String witnessGroup) {
        return getProcesses(ProcessKind.WITNESS).stream()
                .filter(witness -> witness.witnessGroup().equals(witnessGroup))
                .toList();
    }
}
