package dev.payoutdb.server.router.api.health;

import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.proto.HealthReport;
import dev.payoutdb.core.topology.ProcessSpec;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A process as a router sees it.
 *
 * @param report empty if the process does not answer
 */
record ProcessView(ProcessSpec process, Optional<HealthReport> report, Map<String, String> properties) {
    String getName() {
        return process.name();
    }

    boolean isReachable() {
        return report.isPresent();
    }

    List<Condition> getConditions() {
        return report.map(HealthReport::getConditionsList).orElse(List.of());
    }

    boolean hasCondition(String code) {
        return getConditions().stream()
                .anyMatch(condition -> condition.getCode().equals(code));
    }
}
