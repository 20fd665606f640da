package dev.payoutdb.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopologyFileTest {
    private static final Path EXAMPLE = Path.of("../deploy/topology.example.json");
    private static final ObjectMapper JSON = new ObjectMapper();

    @TempDir
    Path directory;

    @Test
    void readsWhatItWrote() {
        TopologyFile example = TopologyFile.read(EXAMPLE);
        example.write(directory.resolve("topology.json"));
        assertThat(TopologyFile.read(directory.resolve("topology.json"))).isEqualTo(example);
    }

    @Test
    void writesItsFormatVersion() throws IOException {
        Path path = directory.resolve("topology.json");
        TopologyFile.read(EXAMPLE).write(path);
        assertThat(JSON.readTree(path.toFile()).path("format_version").intValue())
                .isEqualTo(1);
    }

    @Test
    void derivesTheLeadTimeFromTheAdapterUnlessItIsSet() throws IOException {
        ObjectNode file = (ObjectNode) JSON.readTree(EXAMPLE.toFile());
        assertThat(readLeadDayCount(file)).isZero();
        file.withObjectProperty("provider").put("adapter", "nacha");
        assertThat(readLeadDayCount(file)).isEqualTo(1);
        file.withObjectProperty("settings").put("bank_lead_days", 2);
        assertThat(readLeadDayCount(file)).isEqualTo(2);
    }

    private static long readLeadDayCount(ObjectNode file) throws IOException {
        return TopologyJson.parse(JSON.writeValueAsBytes(file)).toTopology().getSetting(Setting.BANK_LEAD_DAYS);
    }

    @Test
    void convertsToTheProtocolTopology() throws IOException {
        Topology topology = TopologyFile.read(writeExampleWith("/settings/page_bytes", "4096"))
                .toTopology();
        assertThat(topology.getShardCount()).isEqualTo(2);
        assertThat(topology.getNodes(1).getFirst().name()).isEqualTo("node-1-0");
        assertThat(topology.getWitnesses(topology.getInitialWitnessGroup(1))).hasSize(3);
        assertThat(topology.getSetting(Setting.PAGE_BYTES)).isEqualTo(4096);
        assertThat(TopologyFile.read(writeExampleWith("/sign_off", "\"manual\""))
                        .toTopology()
                        .isManualSignOff())
                .isTrue();
    }

    @Test
    void acceptsAWitnessGroupInOneSite() {
        TopologyFile file = TestTopologies.createTopology(1);
        for (ProcessConfig witness : file.getProcesses(ProcessKind.WITNESS)) {
            file = TestTopologies.replaceProcess(
                    file,
                    ProcessConfig.createWitness(
                            witness.name(),
                            "east",
                            "a",
                            witness.listenAddress(),
                            witness.listenAddress(),
                            witness.monitoringAddress()));
        }
        file.write(directory.resolve("topology.json"));
        assertThat(TopologyFile.read(directory.resolve("topology.json"))
                        .toTopology()
                        .getWitnesses("a"))
                .extracting(ProcessSpec::site)
                .containsExactly("east", "east", "east");
    }

    @ParameterizedTest(name = "{0}={1}")
    @CsvSource(delimiter = '|', textBlock = """
            /cluster_id                     | null              | cluster_id: is required
            /cluster_id                     | "a b"             | cluster_id: must match
            /sign_off                       | "never"           | sign_off: expected one of [auto, manual]
            /shards                         | 2                 | shards: unknown field
            /shard_witness_groups           | []                | shard_witness_groups: must be 1 to 65536, was 0
            /shard_witness_groups           | ["a", "b"]        | shard_witness_groups[1]: no witness has witness_group=b
            /shard_witness_groups           | ["a", "a", "a"]   | shard 2 needs at least 2 nodes, has 0
            /settings/timeout               | 5                 | settings.timeout: unknown setting
            /settings/page_bytes            | -1                | settings.page_bytes: must be 1 to 2097152, was -1
            /settings/witness_capacity_bytes | 0                | settings.witness_capacity_bytes: must be 1 to
            /settings/provider_request_bound_ms | 60            | settings.provider_request_bound_ms: must exceed send_deadline_ms
            /format_version                 | 2                 | format_version: this release reads only version 1, was 2
            /settings/page_bytes            | 1.5               | settings.page_bytes: expected an integer
            /settings/page_bytes            | null              | settings.page_bytes: is required
            /settings/failure_timeout_ms    | 50                | settings.failure_timeout_ms: must exceed heartbeat_interval_ms
            /provider                       | null              | provider: is required
            /provider/not_processed_statuses | [422, 504]       | provider.not_processed_statuses: expected 503, or 400 to 498
            /provider/other_system_key_prefixes | ["a", ""]     | provider.other_system_key_prefixes: must have no empty prefix
            /provider/client_key_file       | "bank-key.pem"    | provider.client_key_file: must be set together with provider.client_certificate_file
            /provider/proxy_url             | "http://u:p@proxy.example:3128" | provider.proxy_url: must be http://HOST:PORT
            /provider/url                   | "bank.example"    | provider.url: must be an http or https URL
            /provider/url                   | "http://bank.example" | provider.url: must use https unless its host is loopback
            /processes                      | [null]            | processes[0]: is required
            /processes/0/kind               | "master"          | processes[0].kind: expected one of [node, witness
            /processes/0/zookeeper          | null              | processes[coordinator-east].zookeeper: is required
            /processes/1/zookeeper/id       | 1                 | processes[coordinator-west].zookeeper.id: duplicate ID 1
            /processes/3/site               | "west"            | witness_group a must span 3 sites or lie in 1
            /processes/3/witness_group      | "b"               | witness_group a needs exactly 3 witnesses, has 2
            /processes/6/shard              | 0                 | processes[gateway-east].shard: is not allowed for kind=gateway
            /processes/11/name              | "node-0-1"        | processes[12].name: duplicate name node-0-1
            /processes/11/name              | "../node"         | processes[11].name: must match
            /processes/11/shard             | 2                 | processes[node-0-0].shard: must be 0 to 1, was 2
            /processes/11/listen_address    | "host"            | processes[11].listen_address: expected host:port
            /processes/11/listen_address    | "host:0"          | processes[11].listen_address: port must be 1 to 65535
            /processes/11/listen_address    | "0.0.0.0:7100"    | processes[node-0-0].advertised_address: must name a host
            /processes/11/listen_address    | "node-0-1.payoutdb.example:7100" | is also processes[node-0-0].listen_address
            """)
    void namesTheInvalidField(String pointer, String value, String expectedMessage) throws IOException {
        Path path = writeExampleWith(pointer, value);
        assertThatThrownBy(() -> TopologyFile.read(path))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll(path.toString(), expectedMessage);
    }

    @Test
    void locatesASyntaxError() throws IOException {
        Path path = Files.writeString(directory.resolve("topology.json"), "{\n\"cluster_id\": \"a\",,\n}");
        assertThatThrownBy(() -> TopologyFile.read(path))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("line 2");
    }

    private Path writeExampleWith(String pointerText, String value) throws IOException {
        JsonNode root = JSON.readTree(EXAMPLE.toFile());
        JsonPointer pointer = JsonPointer.compile(pointerText);
        ((ObjectNode) root.at(pointer.head())).set(pointer.last().getMatchingProperty(), JSON.readTree(value));
        return Files.writeString(directory.resolve("edited.json"), root.toString());
    }
}
