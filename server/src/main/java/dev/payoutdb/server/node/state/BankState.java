package dev.payoutdb.server.node.state;

import dev.payoutdb.core.proto.BankIdentity;
import dev.payoutdb.core.proto.BankUpdate;
import dev.payoutdb.core.proto.ConfigurationConfirmation;
import dev.payoutdb.core.proto.StoredBank;
import dev.payoutdb.core.proto.UnreadOutage;
import dev.payoutdb.server.protocol.AgreedFields;
import dev.payoutdb.server.protocol.BankIdentities;
import java.util.List;
import java.util.Optional;

/** Reads and changes what a shard's log says about its banks. */
public final class BankState {
    /** The confirmation with which an operator states that the bank processes no request that it refuses. */
    public static final ConfigurationConfirmation REFUSALS_CONFIRMATION = ConfigurationConfirmation.newBuilder()
            .setField("refusals")
            .setValue("trusted")
            .build();

    /** The field of the confirmation with which an operator states that a wait after an outage hides no manual delivery. */
    public static final String NO_DELIVERIES_FIELD = "no_manual_deliveries";

    /** A restore under earlier rules may be years old, and must not stop the first refused payout after the upgrade. */
    private static final int FIRST_RULES_VERSION = 6;

    private BankState() {}

    /** Returns the identity that the bank of {@code provider} must prove at each of its URLs. */
    public static BankIdentity getIdentity(ShardState state, String provider) {
        List<String> bank = state.getConfiguration().listSameBank(provider);
        BankIdentity.Builder identity = state.getHeader().getBank().getIdentitiesList().reversed().stream()
                .filter(stored -> bank.contains(stored.getProvider()))
                .findFirst()
                .map(BankIdentity::toBuilder)
                .orElseGet(BankIdentity::newBuilder);
        if (identity.getBankAccountId().isEmpty()) {
            // Otherwise a gateway whose file lacks the account could make a sandbox the bank.
            identity.setBankAccountId(AgreedFields.getBankAccountId(
                    state.getConfiguration().getRecord().getFieldsMap(), provider));
        }
        return identity.setProvider(provider).build();
    }

    /** Returns whether a restore may have lost the detection of a false refusal, and no operator has ruled that out since. */
    public static boolean awaitsRefusalsConfirmation(ShardState state) {
        long confirmedPosition = state.getHeader().getBank().getRefusalsConfirmedPosition();
        return state.getLedgers().getAll().stream()
                .anyMatch(ledger -> ledger.getStart().hasRestore()
                        && ledger.getStart().getRulesVersion() >= FIRST_RULES_VERSION
                        && ledger.getEndPosition() >= confirmedPosition);
    }

    public static StoredBank applyUpdate(StoredBank bank, BankUpdate update) {
        return switch (update.getUpdateCase()) {
            case IDENTITY ->
                update.getExpectedIdentityVersion() == bank.getIdentityVersion()
                        ? putIdentity(bank, update.getIdentity()).build()
                        : bank;
            case UNREAD_OUTAGE ->
                bank.toBuilder()
                        .setUnreadOutage(update.getUnreadOutage())
                        .setOutageSigns(update.getOutageSigns())
                        .build();
            case UPDATE_NOT_SET -> throw new IllegalStateException("A BankUpdate has no known update");
        };
    }

    /** A pause is an outage too, so that a primary which follows the resume waits, and reads the bank's log. */
    public static StoredBank applyResume(StoredBank bank, long pendingCount) {
        boolean isLong = pendingCount > 0 || bank.getUnreadOutage() == UnreadOutage.LONG_OUTAGE;
        return bank.toBuilder()
                .setUnreadOutage(isLong ? UnreadOutage.LONG_OUTAGE : UnreadOutage.SHORT_OUTAGE)
                .build();
    }

    private static StoredBank.Builder putIdentity(StoredBank bank, BankIdentity identity) {
        return bank.toBuilder()
                .clearIdentities()
                .addAllIdentities(bank.getIdentitiesList().stream()
                        .filter(other -> !other.getProvider().equals(identity.getProvider()))
                        .toList())
                .addIdentities(identity);
    }

    /** Returns whether {@code confirmation} is for this class, and not for a field of the topology. */
    public static boolean concernsBank(ConfigurationConfirmation confirmation) {
        return confirmation.getField().equals(BankIdentities.CONFIRMATION_FIELD)
                || confirmation.getField().equals(REFUSALS_CONFIRMATION.getField());
    }

    /** Returns why {@code confirmation}, which {@link #concernsBank}, cannot apply. */
    public static Optional<String> explainRefusal(ShardState state, ConfigurationConfirmation confirmation) {
        Configuration configuration = state.getConfiguration();
        List<String> values = confirmation.getField().equals(BankIdentities.CONFIRMATION_FIELD)
                ? configuration.listBanksSince(0).stream()
                        .flatMap(provider -> configuration.listSameBank(provider).stream())
                        .toList()
                : List.of(REFUSALS_CONFIRMATION.getValue());
        return values.contains(confirmation.getValue())
                ? Optional.empty()
                : Optional.of("field=%s takes one of %s, and got value='%s'."
                        .formatted(confirmation.getField(), values, confirmation.getValue()));
    }

    /** A confirmed provider gets an empty identity, which the server at its URL then fills. */
    public static StoredBank applyConfirmation(StoredBank bank, ConfigurationConfirmation confirmation, long position) {
        if (confirmation.equals(REFUSALS_CONFIRMATION)) {
            return bank.toBuilder().setRefusalsConfirmedPosition(position).build();
        }
        BankIdentity empty =
                BankIdentity.newBuilder().setProvider(confirmation.getValue()).build();
        return putIdentity(bank, empty)
                .setIdentityVersion(bank.getIdentityVersion() + 1)
                .build();
    }
}
