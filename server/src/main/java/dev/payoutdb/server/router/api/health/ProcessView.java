package dev.payoutdb.server.router.api.health;

import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.proto.HealthReport;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.server.health.ConditionCodes;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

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

    /** Returns the conditions other than cut links. */
    List<Condition> getConditions() {
        return streamConditions()
                .filter(condition -> !condition.getCode().equals(ConditionCodes.LINK_CUT))
                .toList();
    }

    /** Returns the processes that this one cannot connect to. */
    List<String> getCutPeers() {
        return streamConditions()
                .filter(condition -> condition.getCode().equals(ConditionCodes.LINK_CUT))
                .map(Condition::getSubject)
                .toList();
    }

    private Stream<Condition> streamConditions() {
        return report.stream().flatMap(present -> present.getConditionsList().stream());
    }

    boolean hasCondition(String code) {
        return getConditions().stream()
                .anyMatch(condition -> condition.getCode().equals(code));
    }
}
