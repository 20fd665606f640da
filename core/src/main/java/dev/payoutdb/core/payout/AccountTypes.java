package dev.payoutdb.core.payout;

/** The values of {@code destination.account_type}. */
public final class AccountTypes {
    public static final String SAVINGS = "savings";

    private AccountTypes() {}

    /** Returns the stored form of {@code text}. That of {@code checking} is empty, like the default, so both have one request hash. */
    public static String parseType(String text) throws InvalidPayoutException {
        return switch (text) {
            case SAVINGS -> SAVINGS;
            case "checking" -> "";
            default -> throw new InvalidPayoutException("destination.account_type", "must be checking or savings");
        };
    }
}
