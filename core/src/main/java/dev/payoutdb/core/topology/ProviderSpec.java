package dev.payoutdb.core.topology;

import java.util.List;
import java.util.TreeSet;

/**
 * The providers that a topology names, as the protocol sees them. An ID is a normalized URL, preceded by the name of
 * the adapter unless that is the default one.
 *
 * @param id the provider that is to get new batches
 * @param sameBankGroups sets of IDs that an operator declares to be one bank, with one receipt log
 * @param retiredIds other banks that got batches earlier, and whose receipts the gateways can still read
 * @param notProcessedStatuses the HTTP statuses after which payouts for any of these providers are sent again
 * @param otherSystemKeyPrefixes begin the keys of other systems that pay through these providers
 * @param bankAccountId the account that the bank of {@code id} must name, or empty
 */
public record ProviderSpec(
        String id,
        List<List<String>> sameBankGroups,
        List<String> retiredIds,
        List<Integer> notProcessedStatuses,
        List<String> otherSystemKeyPrefixes,
        String bankAccountId) {
    public ProviderSpec {
        sameBankGroups = List.copyOf(sameBankGroups);
        retiredIds = List.copyOf(retiredIds);
        notProcessedStatuses = List.copyOf(new TreeSet<>(notProcessedStatuses));
        otherSystemKeyPrefixes = List.copyOf(otherSystemKeyPrefixes);
    }

    public ProviderSpec(
            String id, List<List<String>> sameBankGroups, List<String> retiredIds, List<Integer> notProcessedStatuses) {
        this(id, sameBankGroups, retiredIds, notProcessedStatuses, List.of(), "");
    }

    public ProviderSpec(String id, List<List<String>> sameBankGroups, List<String> retiredIds) {
        this(id, sameBankGroups, retiredIds, List.of());
    }

    public ProviderSpec(String id) {
        this(id, List.of(), List.of());
    }
}
