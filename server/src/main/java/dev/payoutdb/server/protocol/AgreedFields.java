package dev.payoutdb.server.protocol;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import dev.payoutdb.core.proto.ConfigurationReport;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.ProviderSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Converts between a topology and the fields of it on which a promise depends. Witnesses vote on these one by one, and a
 * shard's log holds the committed values.
 */
public final class AgreedFields {
    public static final String PROVIDER = "provider";
    public static final String SAME_BANKS = "provider.same_bank_urls";

    private static final String NOT_PROCESSED_STATUSES = "provider.not_processed_statuses";
    private static final String OTHER_SYSTEMS = "provider.other_system_key_prefixes";

    /** The value is the provider and its account, because the files name a new provider before it is committed. */
    private static final String BANK_ACCOUNT = "provider.bank_account_id";

    private static final String SIGN_OFF = "sign_off";
    private static final String SETTING_PREFIX = "settings.";
    /** Followed by a node's name. The value is its site. */
    public static final String NODE_PREFIX = "nodes.";
    /** Followed by a group's name. The value lists its witnesses as {@code name@site}. */
    private static final String WITNESS_GROUP_PREFIX = "witness_groups.";

    private static final List<Setting> SETTINGS = List.of(
            Setting.PROVIDER_REQUEST_BOUND_MS,
            Setting.RECEIPT_LAG_BOUND_MS,
            Setting.REFUSAL_LAG_BOUND_MS,
            Setting.REFUSAL_TRUST_VERSION,
            Setting.REMOTE_BODIES_ENABLED);
    /** Release 0.7.0 did not vote on these. While one is absent, a node uses its own file, as that release did. */
    private static final List<Setting> OPTIONAL_SETTINGS = List.of(
            Setting.ASSUME_UNUSED_BANK,
            Setting.BANK_LEAD_DAYS,
            Setting.DUPLICATE_WINDOW_MS,
            Setting.MAX_AMOUNT_USD,
            Setting.MIN_BANK_OUTAGE_MS,
            Setting.RECEIPT_LOG_INTERVAL_MS,
            Setting.REQUIRE_CONTROL_TOTAL,
            Setting.RETURN_PERIOD_MS,
            Setting.SETTLEMENT_TIMEOUT_MS);

    private static final Splitter WORD_SPLITTER = Splitter.on(' ').omitEmptyStrings();
    private static final String GROUP_SEPARATOR = " | ";

    private AgreedFields() {}

    /** Returns what {@code topology} says about {@code shard}. */
    public static ConfigurationReport.Builder createReport(Topology topology, int shard) {
        return ConfigurationReport.newBuilder()
                .putAllFields(extractFields(topology, shard))
                .addNamedProviders(topology.getProvider().id())
                .addAllNamedProviders(topology.getProvider().retiredIds());
    }

    public static Map<String, String> extractFields(Topology topology, int shard) {
        Map<String, String> fields = new TreeMap<>();
        fields.put(PROVIDER, topology.getProvider().id());
        fields.put(
                SAME_BANKS,
                topology.getProvider().sameBankGroups().stream()
                        .map(group -> String.join(" ", new TreeSet<>(group)))
                        .sorted()
                        .collect(Collectors.joining(GROUP_SEPARATOR)));
        fields.put(
                NOT_PROCESSED_STATUSES,
                topology.getProvider().notProcessedStatuses().stream()
                        .map(String::valueOf)
                        .collect(Collectors.joining(" ")));
        fields.put(
                OTHER_SYSTEMS,
                formatList(topology.getProvider().otherSystemKeyPrefixes().stream()
                        .sorted()
                        .distinct()));
        if (!topology.getProvider().bankAccountId().isEmpty()) {
            fields.put(
                    BANK_ACCOUNT,
                    topology.getProvider().id() + " " + topology.getProvider().bankAccountId());
        }
        fields.put(SIGN_OFF, topology.isManualSignOff() ? "manual" : "auto");
        Iterables.concat(SETTINGS, OPTIONAL_SETTINGS)
                .forEach(setting -> fields.put(formatField(setting), Long.toString(topology.getSetting(setting))));
        // Data of earlier releases lacks these fields, and its restore must not ask for a confirmation of their
        // defaults.
        for (Setting setting : List.of(Setting.RECEIPT_LAG_BOUND_MS, Setting.REFUSAL_LAG_BOUND_MS)) {
            fields.remove(formatField(setting), Long.toString(setting.getDefaultValue()));
        }
        topology.getNodes(shard).forEach(node -> fields.put(NODE_PREFIX + node.name(), node.site()));
        topology.getProcesses(ProcessKind.WITNESS).stream()
                .sorted(Comparator.comparing(ProcessSpec::name))
                .forEach(witness -> fields.merge(
                        WITNESS_GROUP_PREFIX + witness.witnessGroup(),
                        witness.name() + "@" + witness.site(),
                        (first, second) -> first + " " + second));
        fields.values().removeIf(String::isEmpty);
        return fields;
    }

    /**
     * Returns {@code file} with the values of {@code fields}. Nodes that only the file has remain, because a node whose
     * state is old must still find the nodes that were added since.
     */
    public static Topology overrideTopology(Topology file, int shard, Map<String, String> fields) {
        if (fields.isEmpty()) {
            return file;
        }
        Map<String, ProcessSpec> processes = new LinkedHashMap<>();
        file.getAllProcesses().forEach(process -> processes.put(process.name(), process));
        getNodeSites(fields)
                .forEach((name, site) -> processes.put(name, new ProcessSpec(name, ProcessKind.NODE, site, shard, "")));
        selectByPrefix(fields, WITNESS_GROUP_PREFIX).forEach((group, members) -> {
            Map<String, String> sites = WORD_SPLITTER.withKeyValueSeparator('@').split(members);
            // The file has no address for a witness that it lacks, so a renamed witness is found only through the file.
            if (sites.keySet().stream().allMatch(name -> file.findProcess(name).isPresent())) {
                processes
                        .values()
                        .removeIf(
                                process -> process.witnessGroup().equals(group) && !sites.containsKey(process.name()));
                sites.forEach((name, site) -> processes.put(
                        name, new ProcessSpec(name, ProcessKind.WITNESS, site, ProcessSpec.NO_SHARD, group)));
            }
        });
        Map<Setting, Long> settings = new HashMap<>(file.getSettingOverrides());
        for (Setting setting : SETTINGS) {
            String value = fields.get(formatField(setting));
            settings.put(setting, value == null ? setting.getDefaultValue() : Long.parseLong(value));
        }
        for (Setting setting : OPTIONAL_SETTINGS) {
            String value = fields.get(formatField(setting));
            if (value != null) {
                settings.put(setting, Long.parseLong(value));
            }
        }
        String otherSystems = fields.get(OTHER_SYSTEMS);
        return new Topology(
                file.getClusterId(),
                file.getInitialWitnessGroups(),
                List.copyOf(processes.values()),
                !"auto".equals(fields.get(SIGN_OFF)),
                settings,
                new ProviderSpec(
                        fields.getOrDefault(PROVIDER, ""),
                        getSameBankGroups(fields),
                        List.of(),
                        getNotProcessedStatuses(fields),
                        otherSystems == null ? file.getProvider().otherSystemKeyPrefixes() : parseList(otherSystems),
                        getBankAccountId(fields, fields.getOrDefault(PROVIDER, ""))));
    }

    private static String formatList(Stream<String> items) {
        // The brackets keep an empty list apart from an absent field.
        return "[%s]"
                .formatted(items.map(item -> item.replace("%", "%25").replace(" ", "%20"))
                        .collect(Collectors.joining(" ")));
    }

    private static List<String> parseList(String value) {
        return WORD_SPLITTER
                .splitToStream(value.substring(1, value.length() - 1))
                .map(item -> item.replace("%20", " ").replace("%25", "%"))
                .toList();
    }

    /** Returns the account that {@code fields} demand of {@code provider}, or an empty string. */
    public static String getBankAccountId(Map<String, String> fields, String provider) {
        String value = fields.getOrDefault(BANK_ACCOUNT, "");
        return value.startsWith(provider + " ") ? value.substring(provider.length() + 1) : "";
    }

    /** Returns whether a change of {@code field} from {@code committedValue} needs a confirmation after a forced failover or a restore. */
    public static boolean needsConfirmation(String field, String committedValue) {
        // The restore's scan needs the other systems. A wrong account only stops the gateways.
        if (field.equals(OTHER_SYSTEMS) || field.equals(BANK_ACCOUNT)) {
            return false;
        }
        // The operator has named the new witnesses' group, and data of release 0.7.0 has no value to prefer.
        return !committedValue.isEmpty()
                || !(isWitnessGroup(field)
                        || OPTIONAL_SETTINGS.stream()
                                .map(AgreedFields::formatField)
                                .anyMatch(field::equals));
    }

    /** Returns the site of each node, by name. */
    public static Map<String, String> getNodeSites(Map<String, String> fields) {
        return selectByPrefix(fields, NODE_PREFIX);
    }

    public static Map<String, String> getNodeSites(Topology topology, int shard) {
        return topology.getNodes(shard).stream().collect(Collectors.toMap(ProcessSpec::name, ProcessSpec::site));
    }

    public static List<List<String>> getSameBankGroups(Map<String, String> fields) {
        return Splitter.on(GROUP_SEPARATOR)
                .omitEmptyStrings()
                .splitToStream(fields.getOrDefault(SAME_BANKS, ""))
                .map(WORD_SPLITTER::splitToList)
                .toList();
    }

    /** Returns a hash of the shard's nodes and their sites. */
    public static long hashNodeSites(Map<String, String> nodeSites) {
        return Hashing.farmHashFingerprint64()
                .hashUnencodedChars(new TreeMap<>(nodeSites).toString())
                .asLong();
    }

    public static List<Integer> getNotProcessedStatuses(Map<String, String> fields) {
        return WORD_SPLITTER
                .splitToStream(fields.getOrDefault(NOT_PROCESSED_STATUSES, ""))
                .map(Integer::valueOf)
                .toList();
    }

    /** Returns the names of the witnesses that {@code fields} have for {@code group}. */
    public static Set<String> getWitnessNames(Map<String, String> fields, String group) {
        return WORD_SPLITTER
                .withKeyValueSeparator('@')
                .split(fields.getOrDefault(WITNESS_GROUP_PREFIX + group, ""))
                .keySet();
    }

    private static boolean isWitnessGroup(String field) {
        return field.startsWith(WITNESS_GROUP_PREFIX);
    }

    private static Map<String, String> selectByPrefix(Map<String, String> fields, String prefix) {
        Map<String, String> selected = new TreeMap<>();
        fields.forEach((field, value) -> {
            if (field.startsWith(prefix)) {
                selected.put(field.substring(prefix.length()), value);
            }
        });
        return selected;
    }

    private static String formatField(Setting setting) {
        return SETTING_PREFIX + setting.name().toLowerCase(Locale.ROOT);
    }
}
