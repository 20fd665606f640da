package dev.payoutdb.client.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A bank account. Replies mask {@code accountNumber} down to its last four characters.
 *
 * @param accountType {@code savings}, or else {@code checking} or null. Replies have null for a checking account.
 */
public record Destination(
        String routingNumber,
        String accountNumber,
        String holderName,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String accountType) {
    /** Creates a checking account. */
    public Destination(String routingNumber, String accountNumber, String holderName) {
        this(routingNumber, accountNumber, holderName, null);
    }
    /** Omits the fields, so that a log does not show them. */
    @Override
    public String toString() {
        return "Destination[redacted]";
    }
}
