package dev.payoutdb.server.config;

import com.fasterxml.jackson.databind.JsonNode;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import java.math.BigInteger;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Lists the effective value of every field of a topology file, so that two files can be compared field by field. */
public final class TopologyFields {
    private static final String UNSET = "(unset)";
    /** The settings that a process reads only at its start, and the kinds that do so. */
    private static final Map<Setting, Set<ProcessKind>> START_SETTINGS = Map.of(
            Setting.HEARTBEAT_INTERVAL_MS, Set.of(ProcessKind.NODE),
            Setting.PAGE_BYTES, Set.of(ProcessKind.NODE),
            Setting.LOG_SEGMENT_BYTES, Set.of(ProcessKind.NODE, ProcessKind.WITNESS),
            Setting.ROUTER_BATCH_INTERVAL_MS, Set.of(ProcessKind.ROUTER));

    private static final List<String> OWN_START_FIELDS = List.of(
            "listen_address",
            "api_address",
            "api_loop_count",
            "monitoring_address",
            "zookeeper.quorum_address",
            "zookeeper.election_address",
            "zookeeper.client_address");

    private TopologyFields() {}

    /** Returns the fields that must be equal in all files, by name. A default counts as stated. */
    public static Map<String, String> listSharedFields(TopologyFile file) {
        Map<String, String> fields = listFields(file);
        fields.remove("secrets_directory");
        for (ProcessConfig coordinator : file.getProcesses(ProcessKind.COORDINATOR)) {
            String prefix = formatPrefix(coordinator.name()) + "zookeeper.";
            if ("true".equals(fields.remove(prefix + "translated"))) {
                fields.remove(prefix + "quorum_address");
                fields.remove(prefix + "election_address");
            }
        }
        return fields;
    }

    /** Returns the fields in which {@code current} differs from {@code started}, and that the process reads only at its start. */
    public static List<String> listRestartFields(TopologyFile started, TopologyFile current, ProcessConfig process) {
        Set<String> names = new TreeSet<>(List.of("secrets_directory"));
        OWN_START_FIELDS.forEach(field -> names.add(formatPrefix(process.name()) + field));
        START_SETTINGS.forEach((setting, kinds) -> {
            if (kinds.contains(process.kind())) {
                names.add(formatField(setting));
            }
        });
        if (process.kind() == ProcessKind.COORDINATOR) {
            current.getProcesses(ProcessKind.COORDINATOR)
                    .forEach(member -> names.add(formatPrefix(member.name()) + "zookeeper.id"));
        }
        Map<String, String> startedFields = listFields(started);
        Map<String, String> currentFields = listFields(current);
        return names.stream()
                .filter(name -> !Objects.equals(startedFields.get(name), currentFields.get(name)))
                .toList();
    }

    /** Returns what the names of the fields of {@code processName} begin with. */
    public static String formatPrefix(String processName) {
        return "processes[" + processName + "].";
    }

    private static Map<String, String> listFields(TopologyFile file) {
        Map<String, String> fields = new TreeMap<>();
        addFields("", TopologyJson.toCompleteTree(file.withProcesses(List.of())), fields);
        fields.put(
                "revoked_certificates",
                file.revokedCertificates().stream()
                        .map(serialNumber -> new BigInteger(serialNumber, 16).toString(16))
                        .sorted()
                        .toList()
                        .toString());
        Topology topology = file.toTopology();
        for (Setting setting : Setting.values()) {
            fields.put(formatField(setting), Long.toString(topology.getSetting(setting)));
        }
        Map<String, Set<String>> members = new TreeMap<>();
        for (ProcessConfig process : file.processes()) {
            addFields(formatPrefix(process.name()), TopologyJson.toCompleteTree(process), fields);
            String selector = process.shard() == null
                    ? "kind=" + process.kind().name().toLowerCase(Locale.ROOT)
                    : "shard=" + process.shard();
            members.computeIfAbsent(formatPrefix(selector) + "name", _ -> new TreeSet<>())
                    .add(process.name());
        }
        members.forEach((field, names) -> fields.put(field, names.toString()));
        for (int shard = 0; shard < topology.getShardCount(); shard++) {
            fields.put(
                    formatPrefix("shard=" + shard) + "first",
                    topology.getNodes(shard).getFirst().name());
        }
        return fields;
    }

    private static void addFields(String prefix, JsonNode object, Map<String, String> fields) {
        for (Map.Entry<String, JsonNode> property : object.properties()) {
            JsonNode value = property.getValue();
            if (value.isObject()) {
                addFields(prefix + property.getKey() + ".", value, fields);
            } else if (value.isNull() || (value.isArray() && value.isEmpty())) {
                fields.put(prefix + property.getKey(), UNSET);
            } else {
                fields.put(prefix + property.getKey(), value.isArray() ? value.toString() : value.asText());
            }
        }
    }

    private static String formatField(Setting setting) {
        return "settings." + setting.name().toLowerCase(Locale.ROOT);
    }
}
