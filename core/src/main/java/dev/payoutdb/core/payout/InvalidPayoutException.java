package dev.payoutdb.core.payout;

/** A payout request that is refused. The message names the field and the cause, and never contains a field's value. */
public final class InvalidPayoutException extends Exception {
    private static final long serialVersionUID = 1;

    private final String field;

    /**
     * Creates an exception without a stack trace, because a batch may hold thousands of invalid requests.
     *
     * @param field the JSON path, such as {@code destination.holder_name}
     * @param cause the rest of a sentence that starts with the field
     */
    public InvalidPayoutException(String field, String cause) {
        super(field + " " + cause, null, false, false);
        this.field = field;
    }

    public String getField() {
        return field;
    }
}
