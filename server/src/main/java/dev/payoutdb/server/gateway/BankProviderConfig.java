package dev.payoutdb.server.gateway;

import java.net.URI;

/**
 * Selects and configures a bank adapter.
 *
 * @param adapter the name of a {@link BankProviderFactory}
 * @param limits the most that this gateway sends; an adapter may learn lower limits from the bank
 */
public record BankProviderConfig(String adapter, URI url, String token, BankProvider.Limits limits) {
    public static final String DEFAULT_ADAPTER = "http";

    /** Omits the token. */
    @Override
    public String toString() {
        return "BankProviderConfig[adapter=%s, url=%s, limits=%s]".formatted(adapter, url, limits);
    }
}
