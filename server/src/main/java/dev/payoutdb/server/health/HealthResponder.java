package dev.payoutdb.server.health;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.Release;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.HealthQuery;
import dev.payoutdb.core.proto.HealthReport;
import dev.payoutdb.core.proto.RelayedReport;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.version.ClusterVersion;
import java.util.Map;
import java.util.TreeMap;

/** Answers routers' health queries, for every kind of process alike. */
public final class HealthResponder implements Network.Receiver {
    private static final long RELAY_RETENTION_MS = 60_000;

    private record RouterReport(HealthReport report, long receivedAtMs) {}

    private final Network network;
    private final EventLoop loop;
    private final Conditions conditions;
    private final ClusterVersion clusterVersion;
    private final String machineId;
    private final Map<String, RouterReport> routerReports = new TreeMap<>();

    public HealthResponder(Environment environment, String machineId) {
        this.machineId = machineId;
        network = environment.network();
        loop = environment.loop();
        conditions = environment.conditions();
        clusterVersion = environment.clusterVersion();
    }

    @Override
    public void receive(String peer, Envelope envelope) {
        HealthReport.Builder report = answerQuery(peer, envelope.getHealthQuery());
        // A process that no router reaches only leaves its report, with no request ID.
        if (envelope.getRequestId() != 0) {
            network.send(
                    peer, Protos.createReply(envelope).setHealthReport(report).build());
        }
    }

    private HealthReport.Builder answerQuery(String peer, HealthQuery query) {
        Conditions.HashedProperties properties = conditions.getHashedProperties();
        HealthReport.Builder report = HealthReport.newBuilder()
                .addAllConditions(conditions.collect())
                .setVersion(Release.VERSION)
                .setClusterVersion(clusterVersion.getAnnouncement())
                .setWallTimeMs(loop.currentTimeMillis())
                .setMachineId(machineId)
                .setPropertiesHash(properties.hash());
        if (!query.getKnownPropertiesHashesList().contains(properties.hash())) {
            report.putAllProperties(properties.values());
        }
        if (query.hasRouterReport()) {
            relayReports(peer.replaceFirst("#.*", ""), query.getRouterReport(), report);
        }
        return report;
    }

    private void relayReports(String askingRouter, HealthReport askingReport, HealthReport.Builder reply) {
        long nowMs = loop.monotonicMillis();
        routerReports.remove(askingRouter);
        routerReports.values().removeIf(stored -> nowMs - stored.receivedAtMs() > RELAY_RETENTION_MS);
        routerReports.forEach((router, stored) -> reply.addRelayed(RelayedReport.newBuilder()
                .setRouter(router)
                .setReport(stored.report())
                .setAgeMs(nowMs - stored.receivedAtMs())));
        routerReports.put(askingRouter, new RouterReport(askingReport, nowMs));
    }
}
