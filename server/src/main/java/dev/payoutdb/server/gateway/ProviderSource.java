package dev.payoutdb.server.gateway;

import java.util.Optional;
import java.util.SequencedMap;

/** The bank adapters of a gateway, which change with its topology file. All methods are called on the event loop. */
@FunctionalInterface
public interface ProviderSource {
    /** Returns the open adapters by provider ID. The first is the provider that the topology names for new batches. */
    SequencedMap<String, BankProvider> getProviders();

    /** Returns whether two provider IDs are equal, or are declared to be URLs of one bank. */
    default boolean isSameBank(String firstId, String secondId) {
        return firstId.equals(secondId);
    }

    /** Returns the account that the topology file expects the bank of {@code providerId} to name. */
    default Optional<String> findBankAccountId(String providerId) {
        return Optional.empty();
    }

    /** Notes that a shard has {@code providerId} in effect, or reads its receipts. */
    default void recordUse(String providerId) {}

    /** Closes an adapter that {@link #getProviders} no longer returns, and that has no submission in flight. */
    default void releaseProvider(BankProvider provider) {}
}
