package dev.payoutdb.simulation.external;

import dev.payoutdb.server.gateway.BankCapabilities;

/**
 * How a bank that accepts a payout first reports its result.
 *
 * @param receiptList whether the result is a new entry, or changes that of the acceptance
 * @param maxDelayMs the longest time until a result, or 0 if only {@link SimulatedBank#settlePayout} gives one
 * @param isDisorderly whether events are repeated, overtake each other, and include notifications of change
 */
public record SettlementBehavior(BankCapabilities.ReceiptList receiptList, long maxDelayMs, boolean isDisorderly) {
    public static SettlementBehavior createManual(BankCapabilities.ReceiptList receiptList) {
        return new SettlementBehavior(receiptList, 0, false);
    }
}
