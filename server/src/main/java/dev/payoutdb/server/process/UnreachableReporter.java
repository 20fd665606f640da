package dev.payoutdb.server.process;

import com.google.common.collect.Maps;
import dev.payoutdb.core.Release;
import dev.payoutdb.core.proto.Condition;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.HealthQuery;
import dev.payoutdb.core.proto.HealthReport;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.config.TopologyFields;
import java.util.Map;

/**
 * Leaves a process's report with the coordinators, which relay it, while no router asks for it. A process whose own address
 * is wrong in its file can still dial, so this is how {@code status} learns of that field.
 */
final class UnreachableReporter {
    private static final long INTERVAL_MS = 1_000;
    private static final int SILENT_INTERVAL_COUNT = 4;

    private final Environment environment;
    private int elapsedIntervalCount;
    private boolean wasReached;

    UnreachableReporter(Environment environment) {
        this.environment = environment;
    }

    void start() {
        // A process binds its address only at its start, so one query proves that address for its lifetime.
        if (wasReached) {
            return;
        }
        if (++elapsedIntervalCount > SILENT_INTERVAL_COUNT) {
            sendReport();
        }
        environment.loop().schedule(INTERVAL_MS, this::start);
    }

    void recordQuery(String peer) {
        wasReached |= peer.contains("#");
    }

    private void sendReport() {
        String name = environment.processName();
        String prefix = TopologyFields.formatPrefix(name);
        Map<String, String> addresses = Maps.filterKeys(
                environment.conditions().getProperties(),
                field -> field.startsWith(prefix) || field.startsWith(TopologyFields.formatPrefix("kind=router")));
        HealthReport.Builder report = HealthReport.newBuilder()
                .setVersion(Release.VERSION)
                .setPropertiesHash(Conditions.HashedProperties.create(addresses).hash())
                .setWallTimeMs(environment.loop().currentTimeMillis())
                .putAllProperties(addresses)
                .addConditions(
                        Condition.newBuilder()
                                .setCode("process_not_reached")
                                .setSeverity(Severity.WARNING)
                                .setSubject(name)
                                .setMessage("It runs, but no router has reached it since its start.")
                                .setRemedy(
                                        "Compare its listen_address and advertised_address in all topology files, and check the firewall."));
        Envelope envelope = Envelope.newBuilder()
                .setHealthQuery(HealthQuery.newBuilder().setRouterReport(report))
                .build();
        environment.getTopology().getProcesses(ProcessKind.COORDINATOR).stream()
                .filter(coordinator -> !coordinator.name().equals(name))
                .forEach(coordinator -> environment.network().send(coordinator.name(), envelope));
    }
}
