package dev.payoutdb.server.router.api.health;

import com.google.common.collect.Iterables;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Names the processes whose release or configuration differs from that of most others. */
final class PropertyRules {
    /** A wholly wrong file differs in hundreds of fields, which would hide every other condition. */
    private static final int MAX_REPORTED_FIELDS = 20;

    private PropertyRules() {}

    static void checkAgreement(List<ProcessView> processes, Conditions.Sink sink) {
        Map<String, List<String>> namesByVersion = new TreeMap<>();
        Map<Long, Map<String, String>> propertiesByHash = new HashMap<>();
        for (ProcessView view : processes) {
            view.report().ifPresent(report -> {
                namesByVersion
                        .computeIfAbsent(report.getVersion(), _ -> new ArrayList<>())
                        .add(view.getName());
                propertiesByHash.put(report.getPropertiesHash(), view.properties());
            });
        }
        addMinorities("version_differs", "version", namesByVersion, "Finish the upgrade.", sink);
        for (String field : Iterables.limit(findDifferingFields(propertiesByHash.values()), MAX_REPORTED_FIELDS)) {
            Map<String, List<String>> namesByValue = new TreeMap<>();
            for (ProcessView view : processes) {
                String value = view.properties().get(field);
                if (value != null) {
                    namesByValue.computeIfAbsent(value, _ -> new ArrayList<>()).add(view.getName());
                }
            }
            addMinorities(
                    "configuration_differs", field, namesByValue, "Give every process the same topology file.", sink);
        }
    }

    private static Set<String> findDifferingFields(Collection<Map<String, String>> variants) {
        Map<String, String> firstValues = new HashMap<>();
        Set<String> fields = new TreeSet<>();
        for (Map<String, String> properties : variants) {
            properties.forEach((field, value) -> {
                if (!firstValues.computeIfAbsent(field, _ -> value).equals(value)) {
                    fields.add(field);
                }
            });
        }
        return fields;
    }

    /** Reports each value for which another is at least as common, so a tie names both sides. */
    private static void addMinorities(
            String code, String field, Map<String, List<String>> namesByValue, String remedy, Conditions.Sink sink) {
        namesByValue.forEach((value, names) -> namesByValue.entrySet().stream()
                .filter(other ->
                        !other.getKey().equals(value) && other.getValue().size() >= names.size())
                .max(Comparator.comparingInt(other -> other.getValue().size()))
                .map(other -> "It has %s=%s, which differs from %s in %d of the processes."
                        .formatted(
                                field, value, other.getKey(), other.getValue().size()))
                .ifPresent(message -> names.forEach(name -> sink.add(code, Severity.WARNING, name, message, remedy))));
    }
}
