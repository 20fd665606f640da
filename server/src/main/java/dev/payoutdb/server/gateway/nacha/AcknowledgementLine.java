package dev.payoutdb.server.gateway.nacha;

/**
 * One line of an acknowledgement. It concerns a whole file, unless {@code batchNumber} or {@code reference} narrows it.
 *
 * @param batchNumber 0 for all batches
 * @param settlementDate a date of ISO 8601, or empty
 */
record AcknowledgementLine(
        long lineNumber,
        String fileName,
        Status status,
        long entryCount,
        long creditMinor,
        int batchNumber,
        String reference,
        String code,
        String settlementDate) {
    /** A report's lines are applied in this order. The archive stores these names. */
    enum Status {
        REJECTED,
        ACCEPTED,
        SETTLED,
        PENDED,
        DUPLICATE
    }

    /** From the narrowest to the widest. The archive stores these names. */
    enum Scope {
        ENTRY,
        BATCH,
        FILE
    }

    Scope getScope() {
        return !reference.isEmpty() ? Scope.ENTRY : batchNumber > 0 ? Scope.BATCH : Scope.FILE;
    }
}
