package dev.payoutdb.testbed.scenario;

/** The cluster did not behave as a scenario expected. */
public final class UnmetExpectationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnmetExpectationException(String expectation) {
        super("Unmet expectation: " + expectation);
    }
}
