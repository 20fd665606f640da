package dev.payoutdb.testsupport;

import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.function.ThrowingSupplier;

/**
 * Guards the steps that lead a test of a known issue to its bug. The test expects an {@link AssertionError}, so without this guard
 * it would also pass when one of those steps fails.
 */
public final class SetUp {
    private SetUp() {}

    public static void runSetUp(Executable steps) {
        computeSetUp(() -> {
            steps.execute();
            return true;
        });
    }

    /** As {@link #runSetUp}, for steps whose result the test needs. */
    public static <T> T computeSetUp(ThrowingSupplier<T> steps) {
        try {
            return steps.get();
        } catch (Throwable error) {
            throw new IllegalStateException("The set-up failed", error);
        }
    }
}
