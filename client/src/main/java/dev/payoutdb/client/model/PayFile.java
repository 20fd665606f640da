package dev.payoutdb.client.model;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import org.jspecify.annotations.Nullable;

/**
 * A declared payroll file.
 *
 * @param knownRowCount the rows that an earlier admitted file has too
 * @param correctionCount the new rows that correct a row of a cancelled run
 * @param findingCount in an admitted file, the confirmed findings
 */
public record PayFile(
        String payFileId,
        @Nullable String payRunId,
        State state,
        long rowCount,
        long knownRowCount,
        long correctionCount,
        long findingCount) {
    public enum State {
        @JsonEnumDefaultValue
        OPEN,
        COMPARING,
        ADMITTED,
        /** A dry run would have admitted it. */
        PASSED,
        REFUSED
    }
}
