package dev.payoutdb.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.server.config.Address;
import dev.payoutdb.server.config.ProcessConfig;
import dev.payoutdb.server.config.TestTopologies;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.server.config.TopologySource;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TopologyReloaderTest {
    private final TopologyFile original = TestTopologies.createTopology(2);
    private final TopologySource source = new TopologySource(original);
    private final MeterRegistry metrics = new SimpleMeterRegistry();
    private final Conditions conditions = new Conditions();
    private Path path;
    private TopologyReloader reloader;

    @BeforeEach
    void createReloader(@TempDir Path directory) {
        path = directory.resolve("topology.json");
        reloader = new TopologyReloader(path, source, original.getProcess("node-0-0"), conditions, metrics);
    }

    @Test
    void adoptsAMovedAndAnAddedProcess() {
        List<ProcessConfig> processes = new ArrayList<>(original.processes());
        processes.set(0, createNode("node-0-0", "central", 0));
        processes.add(createNode("node-1-2", "east", 1));
        reloadTopology(original.withProcesses(processes));

        assertThat(source.findDialAddress("node-0-0"))
                .contains(processes.getFirst().listenAddress());
        assertThat(source.getTopology().getProcess("node-0-0").site()).isEqualTo("central");
        assertThat(source.getTopology().getNodes(1)).hasSize(3);
    }

    @Test
    void keepsTheTopologyWhenAnIdentityChanges() {
        List<ProcessConfig> swappedShards = new ArrayList<>(original.processes());
        swappedShards.set(0, createNode("node-0-0", "east", 1));
        swappedShards.set(2, createNode("node-1-0", "east", 0));
        List<ProcessConfig> renamed = new ArrayList<>(original.processes());
        renamed.set(0, createNode("other", "east", 0));
        TopologyFile otherCluster = new TopologyFile(
                "other",
                original.signOff(),
                original.shardWitnessGroups(),
                original.settings(),
                original.provider(),
                "secrets",
                List.of(),
                Map.of(),
                original.processes());

        for (TopologyFile next : List.of(
                otherCluster,
                TestTopologies.createTopology(3),
                original.withProcesses(swappedShards),
                original.withProcesses(renamed))) {
            reloadTopology(next);
            assertThat(source.getFile()).isEqualTo(original);
            assertThat(getRejectedGauge()).isEqualTo(1);
        }
    }

    @Test
    void appliesTheRevocationsOfAFileThatRemovesTheRunningProcess() {
        List<ProcessConfig> processes = new ArrayList<>(original.processes());
        processes.set(0, createNode("replacement", "east", 0));
        reloadTopology(original.withProcesses(processes).withRevokedCertificate("4f"));

        assertThat(source.getFile()).isEqualTo(original.withRevokedCertificate("4f"));
        assertThat(getRejectedGauge()).isEqualTo(1);
    }

    @Test
    void appliesTheRevocationsOfAnInvalidFile() throws IOException {
        TopologyFile expected = original.withRevokedCertificate("4f").withCertificateGeneration("gateway", 1);
        expected.write(path);
        Files.writeString(path, Files.readString(path).replace("\"processes\"", "\"proceses\""));
        reloader.reloadIfChanged();

        assertThat(source.getFile()).isEqualTo(expected);
        assertThat(getRejectedGauge()).isEqualTo(1);
    }

    @Test
    void recoversFromAMissingAndAMalformedFile() throws IOException {
        reloader.reloadIfChanged();
        Files.writeString(path, "{");
        reloader.reloadIfChanged();
        assertThat(getRejectedGauge()).isEqualTo(1);

        reloadTopology(original);
        assertThat(getRejectedGauge()).isZero();
    }

    @Test
    void adoptsAFileThatRemovesAnotherProcess() {
        List<ProcessConfig> processes = new ArrayList<>(original.processes());
        processes.add(createNode("node-1-2", "east", 1));
        reloadTopology(original.withProcesses(processes));

        reloadTopology(original);

        assertThat(source.getFile()).isEqualTo(original);
        assertThat(conditions.collect()).isEmpty();
    }

    @Test
    void namesTheFieldsThatNeedARestart() {
        List<ProcessConfig> processes = new ArrayList<>(original.processes());
        processes.set(0, createNode("node-0-0", "east", 0));

        reloadTopology(original.withProcesses(processes));

        assertThat(conditions.collect())
                .singleElement()
                .satisfies(condition ->
                        assertThat(condition.getMessage()).contains("processes[node-0-0].listen_address", "restart"));
        reloadTopology(original);
        assertThat(conditions.collect()).isEmpty();
    }

    private void reloadTopology(TopologyFile next) {
        next.write(path);
        reloader.reloadIfChanged();
    }

    private double getRejectedGauge() {
        return metrics.get("payoutdb.topology.rejected").gauge().value();
    }

    private static ProcessConfig createNode(String name, String site, int shard) {
        Address address = TestTopologies.allocateAddress();
        return ProcessConfig.createNode(name, site, shard, address, address, TestTopologies.allocateAddress());
    }
}
