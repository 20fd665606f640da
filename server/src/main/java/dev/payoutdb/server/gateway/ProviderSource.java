package dev.payoutdb.server.gateway;

import java.util.SequencedMap;

/** The bank adapters of a gateway, which change with its topology file. All methods are called on the event loop. */
@FunctionalInterface
public interface ProviderSource {
    /** Returns the open adapters by provider ID. The first is the provider that the topology names for new batches. */
    SequencedMap<String, BankProvider> getProviders();

    /** Notes that a shard has {@code providerId} in force, or reads its receipts. */
    default void recordUse(String providerId) {}

    /** Closes an adapter that {@link #getProviders} no longer returns, and that has no submission in flight. */
    default void releaseProvider(BankProvider provider) {}
}
