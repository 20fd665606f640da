package dev.payoutdb.client.model;

/** A bank account. Replies mask {@code accountNumber} down to its last four characters. */
public record Destination(String routingNumber, String accountNumber, String holderName) {
    /** Omits the fields, so that a log does not show them. */
    @Override
    public String toString() {
        return "Destination[redacted]";
    }
}
