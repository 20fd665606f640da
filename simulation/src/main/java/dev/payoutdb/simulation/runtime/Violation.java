package dev.payoutdb.simulation.runtime;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A broken promise or a defect. It is an {@link Error} so that no production code catches it. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    private final String checkName;

    public Violation(String checkName, String detail, @Nullable Throwable cause) {
        super(checkName + ": " + detail, cause);
        this.checkName = checkName;
    }

    public Violation(String checkName, String detail) {
        this(checkName, detail, null);
    }

    public String getCheckName() {
        return checkName;
    }

    /** Throws unless {@code condition} holds. Each {@code %s} of {@code template} takes one argument. */
    public static void verify(boolean condition, String checkName, String template, @Nullable Object... arguments) {
        if (!condition) {
            Object[] texts = Arrays.stream(arguments).map(Trace::describe).toArray();
            throw new Violation(checkName, template.formatted(texts));
        }
    }
}
