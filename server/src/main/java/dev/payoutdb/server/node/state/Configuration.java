package dev.payoutdb.server.node.state;

import com.google.common.collect.Maps;
import dev.payoutdb.core.proto.ConfigurationConfirmation;
import dev.payoutdb.core.proto.ProviderTerm;
import dev.payoutdb.core.proto.ShardConfiguration;
import dev.payoutdb.core.proto.StoredConfiguration;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.protocol.AgreedFields;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A shard's committed values, and the providers that got its batches.  */
public final class Configuration {
    private final StoredConfiguration stored;
    private final Map<String, String> nodeSites;
    private final long nodeSitesHash;
    private final List<List<String>> sameBankGroups;
    private @Nullable Topology lastFile;
    private @Nullable Topology lastOverridden;

    Configuration(StoredConfiguration stored) {
        this.stored = stored;
        Map<String, String> fields = stored.getCurrent().getFieldsMap();
        nodeSites = Collections.unmodifiableMap(AgreedFields.getNodeSites(fields));
        nodeSitesHash = AgreedFields.hashNodeSites(nodeSites);
        sameBankGroups = AgreedFields.getSameBankGroups(fields);
    }

    @SuppressWarnings(
            "ReferenceEquality") // It is called for each use of a setting, and a false result only costs a copy.
    boolean isViewOf(StoredConfiguration row) {
        return row == stored;
    }

    /** Returns the row after {@code next} at {@code position}. Confirmations that preceded it in the log stay in effect. */
    public StoredConfiguration applyChange(ShardConfiguration next, long position) {
        StoredConfiguration.Builder row = stored.toBuilder().setCurrent(next);
        if (next.getForcedEpoch() == getRecord().getForcedEpoch()) {
            row.setCurrent(retainFrozenFields(next, getRecord().getFrozenFieldsList()::contains));
        }
        String provider = next.getFieldsOrDefault(AgreedFields.PROVIDER, "");
        if (!provider.equals(getProvider())) {
            // Batches of format version 1 name no provider. The first term covers them.
            row.addProviderTerms(
                    ProviderTerm.newBuilder().setProvider(provider).setFirstPosition(isEmpty() ? 0 : position));
        }
        return row.build();
    }

    public StoredConfiguration applyConfirmation(ConfigurationConfirmation confirmation) {
        return awaitsConfirmation(confirmation)
                ? stored.toBuilder()
                        .setCurrent(retainFrozenFields(getRecord(), field -> !field.equals(confirmation.getField())))
                        .build()
                : stored;
    }

    /** Returns the row in which the ledgers that end before {@code position} do without the log of {@code provider}. */
    public StoredConfiguration applyWaiver(String provider, long position) {
        return stored.toBuilder().putWaiverPositions(provider, position).build();
    }

    private boolean isWaivedAt(String provider, long position) {
        List<String> bank = listSameBank(provider);
        return !bank.contains(getProvider())
                && bank.stream().anyMatch(url -> position < stored.getWaiverPositionsOrDefault(url, 0));
    }

    private static ShardConfiguration retainFrozenFields(ShardConfiguration record, Predicate<String> isFrozen) {
        return record.toBuilder()
                .clearFrozenFields()
                .addAllFrozenFields(
                        record.getFrozenFieldsList().stream().filter(isFrozen).toList())
                .clearUnconfirmedValues()
                .putAllUnconfirmedValues(Maps.filterKeys(record.getUnconfirmedValuesMap(), isFrozen::test))
                .build();
    }

    /** Returns why {@code confirmation} cannot apply. One for a field that is no longer frozen is a harmless repetition. */
    public Optional<String> explainRefusal(ConfigurationConfirmation confirmation) {
        String field = confirmation.getField();
        if (getRecord().getFrozenFieldsList().contains(field)
                ? awaitsConfirmation(confirmation)
                : getRecord().containsFields(field) || confirmation.getValue().isEmpty()) {
            return Optional.empty();
        }
        return Optional.of("field=%s with value='%s' awaits no confirmation. The unconfirmed values are %s."
                .formatted(field, confirmation.getValue(), getRecord().getUnconfirmedValuesMap()));
    }

    private boolean awaitsConfirmation(ConfigurationConfirmation confirmation) {
        return confirmation
                .getValue()
                .equals(getRecord().getUnconfirmedValuesMap().get(confirmation.getField()));
    }

    /** Returns whether the log has no configuration yet. That is never so on an active primary. */
    public boolean isEmpty() {
        return !stored.hasCurrent();
    }

    public ShardConfiguration getRecord() {
        return stored.getCurrent();
    }

    /** Returns {@code file} with the committed values in place of its own. */
    public Topology overrideTopology(Topology file, int shard) {
        if (lastOverridden == null || !file.equals(lastFile)) {
            lastFile = file;
            lastOverridden =
                    AgreedFields.overrideTopology(file, shard, getRecord().getFieldsMap());
        }
        return lastOverridden;
    }

    public Map<String, String> getNodeSites() {
        return nodeSites;
    }

    public long getNodeSitesHash() {
        return nodeSitesHash;
    }

    /** Returns the provider in effect. */
    public String getProvider() {
        return getProviderAt(Long.MAX_VALUE);
    }

    /** Returns the provider of the batch at {@code batchPosition}. */
    public String getProviderAt(long batchPosition) {
        for (ProviderTerm term : stored.getProviderTermsList().reversed()) {
            if (term.getFirstPosition() <= batchPosition) {
                return term.getProvider();
            }
        }
        return "";
    }

    /** Returns the position from which the bank of the provider in effect has got every batch. */
    public long getBankFirstPosition() {
        List<String> bank = listSameBank(getProvider());
        return stored.getProviderTermsList().reversed().stream()
                .takeWhile(term -> bank.contains(term.getProvider()))
                .mapToLong(ProviderTerm::getFirstPosition)
                .min()
                .orElse(0);
    }

    /** Returns {@code provider}, and the providers that an operator has declared to be the same bank. */
    public List<String> listSameBank(String provider) {
        return sameBankGroups.stream()
                .filter(group -> group.contains(provider))
                .findFirst()
                .orElse(List.of(provider));
    }

    /** Returns whether {@link #listBanksSince} reflects what the files said after the start of {@code forcedEpoch}. */
    public boolean isPolledAfter(long forcedEpoch) {
        return getRecord().getForcedEpoch() >= forcedEpoch;
    }

    /** Returns whether {@link #listBanksSince} has the bank of {@code provider} even if no topology file names it. */
    public boolean wasInEffectSince(String provider, long position) {
        List<String> bank = listSameBank(provider);
        return bank.contains(getProviderAt(position))
                || stored.getProviderTermsList().stream()
                        .anyMatch(term -> term.getFirstPosition() > position && bank.contains(term.getProvider()));
    }

    /**
     * Returns one provider for each bank that may have got a batch after {@code position}, in this log or in a lost
     * continuation of it, unless an operator has waived it.
     */
    public List<String> listBanksSince(long position) {
        Map<List<String>, String> providerByBank = new LinkedHashMap<>();
        Stream.of(
                        Stream.of(getProvider(), getProviderAt(position)),
                        stored.getProviderTermsList().stream()
                                .filter(term -> term.getFirstPosition() > position)
                                .map(ProviderTerm::getProvider),
                        getRecord().getNamedProvidersList().stream())
                .flatMap(Function.identity())
                .filter(provider -> !isWaivedAt(provider, position))
                .forEach(provider -> providerByBank.putIfAbsent(listSameBank(provider), provider));
        return List.copyOf(providerByBank.values());
    }
}
