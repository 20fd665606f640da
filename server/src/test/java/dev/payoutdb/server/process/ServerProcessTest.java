package dev.payoutdb.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.config.Address;
import dev.payoutdb.server.config.TestTopologies;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.server.security.DeploymentSecrets;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs one witness in a JVM of its own, without peers. */
class ServerProcessTest {
    private static final String NAME = "witness-east";
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final TopologyFile topology = TestTopologies.createTopology(1);
    private final HttpClient client = HttpClient.newHttpClient();
    private Process process;

    @TempDir
    Path directory;

    @BeforeEach
    void writeTopologyAndSecrets() {
        topology.write(directory.resolve("topology.json"));
        DeploymentSecrets.generate(topology, directory.resolve("secrets"), null);
    }

    @AfterEach
    void killProcess() throws InterruptedException {
        process.destroyForcibly().waitFor();
        client.shutdownNow();
    }

    @Test
    void servesMonitoringAndStopsInOrder() throws Exception {
        startProcess();
        assertThat(waitForMetrics()).contains("payoutdb_transport_messages_total", "payoutdb_corrupt_stores 0.0");
        assertThat(sendGet("/healthz").statusCode()).isEqualTo(200);
        // Without its peers, a witness cannot learn the current epochs.
        assertThat(sendGet("/readyz").statusCode()).isEqualTo(503);
        assertThat(sendGet("/other").statusCode()).isEqualTo(404);

        process.destroy();
        assertThat(waitForExit()).isZero();
        String lastLine = Files.readAllLines(directory.resolve("output.log")).getLast();
        assertThat(new ObjectMapper().readTree(lastLine).path("message").asText())
                .isEqualTo("Stopped");
    }

    @Test
    void startsWithADamagedJournalAndNamesTheFile() throws Exception {
        DataDirectoryInitializer.format(directory.resolve("topology.json"), NAME, directory.resolve("data"));
        try (Stream<Path> files = Files.list(directory.resolve("data/store/log"))) {
            for (Path file : files.toList()) {
                byte[] content = Files.readAllBytes(file);
                Arrays.fill(content, (byte) 0x55);
                Files.write(file, content);
            }
        }
        startProcess();
        assertThat(waitForMetrics()).contains("payoutdb_corrupt_stores 0.0");
        assertThat(directory.resolve("output.log")).content().contains("file=journal-000000000001.log is damaged");
    }

    @Test
    void reportsAPortInUseInOneLine() throws Exception {
        Address address = topology.getProcess(NAME).listenAddress();
        try (ServerSocket _ = new ServerSocket(address.port(), 1, InetAddress.getLoopbackAddress())) {
            startProcess();
            assertThat(waitForExit()).isEqualTo(1);
        }
        assertThat(Files.readAllLines(directory.resolve("error.log")))
                .singleElement()
                .asString()
                .startsWith("error: Cannot listen on " + address);
    }

    private void startProcess() throws IOException {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(JvmOptions.getOptions(ProcessKind.WITNESS));
        Collections.addAll(command, "-cp", System.getProperty("java.class.path"), ProcessMain.class.getName());
        Collections.addAll(command, "--topology", "topology.json", "--name", NAME, "--data-directory", "data");
        process = new ProcessBuilder(command)
                .directory(directory.toFile())
                .redirectOutput(directory.resolve("output.log").toFile())
                .redirectError(directory.resolve("error.log").toFile())
                .start();
    }

    private String waitForMetrics() {
        return await().atMost(TIMEOUT)
                .ignoreExceptionsInstanceOf(IOException.class)
                .until(() -> sendGet("/metrics"), response -> response.statusCode() == 200)
                .body();
    }

    private int waitForExit() throws InterruptedException {
        assertThat(process.waitFor(TIMEOUT)).isTrue();
        return process.exitValue();
    }

    private HttpResponse<String> sendGet(String path) throws IOException, InterruptedException {
        URI url = URI.create("http://" + topology.getProcess(NAME).monitoringAddress() + path);
        return client.send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofString());
    }
}
