package dev.payoutdb.cli.operator;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.payoutdb.client.model.Health;
import java.util.List;

/**
 * The output of {@code status}: a router's assessment, with each condition also as one line of text.
 *
 * @param problems conditions that stop or endanger payments
 * @param warnings reduced redundancy
 */
record StatusReport(
        List<String> problems,
        List<String> warnings,
        List<String> notes,
        @JsonUnwrapped Health health) {
    static StatusReport create(Health health) {
        return new StatusReport(
                formatConditions(health, "critical"),
                formatConditions(health, "warning"),
                formatConditions(health, "info"),
                health);
    }

    private static List<String> formatConditions(Health health, String severity) {
        return health.conditions().stream()
                .filter(condition -> condition.severity().equals(severity))
                .map(condition -> condition.title() + ": " + condition.message()
                        + (condition.remedy().isEmpty() ? "" : " Next: " + condition.remedy()))
                .toList();
    }
}
