package dev.payoutdb.simulation.external;

/**
 * How the bank misbehaves. Each probability applies to one request.
 *
 * @param maxHoldMs the longest time before a held request is logged
 * @param rejectionProbability the bank reads the request, and rejects it without processing it
 * @param refusalAfterAcceptanceProbability the bank processes the request, and then throttles or rejects it
 */
public record BankFaults(
        double throttleProbability,
        double lostRequestProbability,
        double lostReplyProbability,
        double errorAfterAcceptanceProbability,
        double holdProbability,
        long maxHoldMs,
        long visibilityDelayMs,
        double rejectionProbability,
        double refusalAfterAcceptanceProbability) {
    public static final BankFaults NONE = new BankFaults(0, 0, 0, 0, 0, 1, 0);

    /** Creates faults without rejections and refusals after acceptance. */
    public BankFaults(
            double throttleProbability,
            double lostRequestProbability,
            double lostReplyProbability,
            double errorAfterAcceptanceProbability,
            double holdProbability,
            long maxHoldMs,
            long visibilityDelayMs) {
        this(
                throttleProbability,
                lostRequestProbability,
                lostReplyProbability,
                errorAfterAcceptanceProbability,
                holdProbability,
                maxHoldMs,
                visibilityDelayMs,
                0,
                0);
    }

    public static BankFaults createRefusals(
            double throttleProbability, double rejectionProbability, double afterAcceptanceProbability) {
        return new BankFaults(throttleProbability, 0, 0, 0, 0, 1, 0, rejectionProbability, afterAcceptanceProbability);
    }

    public static BankFaults createLostRequests() {
        return createLostRequests(1);
    }

    public static BankFaults createLostRequests(double probability) {
        return new BankFaults(0, probability, 0, 0, 0, 1, 0);
    }

    public static BankFaults createLostReplies() {
        return new BankFaults(0, 0, 1, 0, 0, 1, 0);
    }

    /** Holds every request for half of {@code maxHoldMs} or more. */
    public static BankFaults createHeldRequests(long maxHoldMs) {
        return new BankFaults(0, 0, 0, 0, 1, maxHoldMs, 0);
    }
}
