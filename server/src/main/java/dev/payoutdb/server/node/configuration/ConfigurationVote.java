package dev.payoutdb.server.node.configuration;

import com.google.common.collect.Maps;
import dev.payoutdb.core.proto.ConfigurationReport;
import dev.payoutdb.core.proto.ShardConfiguration;
import dev.payoutdb.server.protocol.AgreedFields;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Derives a shard's next committed values from the topology files of its witnesses. An empty value is an absent field. */
final class ConfigurationVote {
    private static final int MAJORITY = 2;

    private final Collection<ConfigurationReport> witnesses;
    private final Collection<ConfigurationReport> gateways;
    private final ConfigurationReport primary;

    ConfigurationVote(
            Collection<ConfigurationReport> witnesses,
            Collection<ConfigurationReport> gateways,
            ConfigurationReport primary) {
        this.witnesses = witnesses;
        this.gateways = gateways;
        this.primary = primary;
    }

    boolean hasQuorum() {
        return witnesses.size() >= MAJORITY;
    }

    /**
     * Returns a shard's first configuration, if two files agree on every field. There is no older value to keep, so the
     * primary's file decides between two witnesses that differ.
     */
    Optional<ShardConfiguration> createFirst(long forcedEpoch) {
        List<ConfigurationReport> voters =
                Stream.concat(witnesses.stream(), Stream.of(primary)).toList();
        Map<String, String> fields = new TreeMap<>();
        for (String field : listFields(Map.of())) {
            Optional<String> value = findAgreedValue(field).or(() -> findMajority(voters, field));
            if (value.isEmpty()) {
                return Optional.empty();
            }
            fields.put(field, value.get());
        }
        return Optional.of(completeRecord(ShardConfiguration.newBuilder(), fields, forcedEpoch));
    }

    /** Returns the configuration that follows {@code current}, which may equal it. */
    ShardConfiguration createNext(ShardConfiguration current, long forcedEpoch) {
        ShardConfiguration.Builder next = ShardConfiguration.newBuilder();
        Map<String, String> fields = new TreeMap<>(current.getFieldsMap());
        for (String field : listFields(current.getFieldsMap())) {
            String inForce = current.getFieldsOrDefault(field, "");
            Optional<String> agreed = findAgreedValue(field);
            // A forced failover can install witnesses whose files nobody has maintained.
            boolean isFrozen = (forcedEpoch > current.getForcedEpoch()
                            || current.getFrozenFieldsList().contains(field))
                    && AgreedFields.needsConfirmation(field, inForce);
            if (isFrozen && !agreed.equals(Optional.of(inForce))) {
                next.addFrozenFields(field);
                agreed.ifPresent(value -> next.putUnconfirmedValues(field, value));
            } else {
                agreed.filter(value -> !field.equals(AgreedFields.PROVIDER) || isGatewayReady(value))
                        .ifPresent(value -> fields.put(field, value));
            }
        }
        String provider = current.getFieldsOrDefault(AgreedFields.PROVIDER, "");
        boolean isChangePending = provider.equals(fields.get(AgreedFields.PROVIDER))
                && !findAgreedValue(AgreedFields.PROVIDER).equals(Optional.of(provider));
        boolean isProviderFrozen = next.getFrozenFieldsList().contains(AgreedFields.PROVIDER);
        // The flag outlasts a confirmation, because the provider changes only in a later record.
        next.setProviderRetired(
                isChangePending && (current.getProviderRetired() || (isProviderFrozen && isRetired(provider))));
        return completeRecord(next, fields, Math.max(forcedEpoch, current.getForcedEpoch()));
    }

    private boolean isRetired(String provider) {
        return witnesses.stream()
                        .filter(report -> listsAsRetired(report, provider))
                        .count()
                >= MAJORITY;
    }

    /** Returns whether {@code report} names the bank of {@code provider}, under any of its URLs, but not as the current one. */
    private static boolean listsAsRetired(ConfigurationReport report, String provider) {
        List<String> bank = AgreedFields.getSameBankGroups(report.getFieldsMap()).stream()
                .filter(group -> group.contains(provider))
                .findFirst()
                .orElse(List.of(provider));
        return !bank.contains(report.getFieldsOrDefault(AgreedFields.PROVIDER, ""))
                && !Collections.disjoint(bank, report.getNamedProvidersList());
    }

    Optional<String> findAgreedValue(String field) {
        return findMajority(witnesses, field);
    }

    private boolean isGatewayReady(String provider) {
        return gateways.stream()
                .anyMatch(report -> report.getReadyProvidersList().contains(provider));
    }

    private ShardConfiguration completeRecord(
            ShardConfiguration.Builder record, Map<String, String> fields, long forcedEpoch) {
        Stream<String> namedProviders = Stream.of(witnesses, gateways, List.of(primary))
                .flatMap(Collection::stream)
                .flatMap(report -> report.getNamedProvidersList().stream().distinct());
        return record.putAllFields(Maps.filterValues(fields, value -> !value.isEmpty()))
                .setForcedEpoch(forcedEpoch)
                .addAllNamedProviders(listRepeated(namedProviders))
                .build();
    }

    private Set<String> listFields(Map<String, String> inForce) {
        Set<String> names = new TreeSet<>(inForce.keySet());
        witnesses.forEach(report -> names.addAll(report.getFieldsMap().keySet()));
        return names;
    }

    private static Optional<String> findMajority(Collection<ConfigurationReport> voters, String field) {
        return listRepeated(voters.stream().map(report -> report.getFieldsOrDefault(field, ""))).stream()
                .findFirst();
    }

    /** Returns the values that occur at least twice, in order. */
    private static List<String> listRepeated(Stream<String> values) {
        List<String> all = values.toList();
        return all.stream()
                .distinct()
                .filter(value -> Collections.frequency(all, value) >= MAJORITY)
                .sorted()
                .toList();
    }
}
