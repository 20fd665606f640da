package dev.payoutdb.server.node.state;

import dev.payoutdb.server.node.state.ledger.Ledger;
import java.util.List;
import java.util.Optional;

/** Decides when an operator may let a ledger do without a bank's receipt log. See journal/waivers.md. */
public final class BankWaivers {
    private BankWaivers() {}

    /** Returns why {@code ledger} cannot waive {@code provider}. A repetition is no refusal. */
    public static Optional<String> findRefusal(ShardState state, Ledger ledger, String provider) {
        if (ledger.row.getWaivedProvidersList().contains(provider)) {
            return Optional.empty();
        }
        if (!ledger.hasOpenAssumption() && (!ledger.isForced() || ledger.areReceiptsRead())) {
            return Optional.of("The ledger waits for no receipt log.");
        }
        Configuration configuration = state.getConfiguration();
        List<String> bank = configuration.listSameBank(provider);
        if (bank.contains(configuration.getProvider())) {
            return Optional.of("That bank is the provider in force. Change the provider first.");
        }
        List<String> awaited = configuration.listBanksSince(ledger.getEndPosition());
        return awaited.stream().anyMatch(bank::contains)
                ? Optional.empty()
                : Optional.of("The ledger waits for the receipt logs of %s, and for no other."
                        .formatted(String.join(" and ", awaited)));
    }
}
