package dev.payoutdb.server.process;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.server.config.TestTopologies;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.server.gateway.ManualLoop;
import dev.payoutdb.storage.disk.FileDisk;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OpenLogTest implements Network {
    private static final String NODE = "node-0-0";

    @Test
    void findsADeletedSegmentWithoutAnFsync(@TempDir Path path) throws IOException {
        TopologyFile file = TestTopologies.createTopology(1);
        ManualLoop loop = new ManualLoop();
        Environment environment =
                new Environment(NODE, loop, this, new Random(1), file::toTopology, new SimpleMeterRegistry());
        try (DataDirectory directory = DataDirectory.open(path, file, file.getProcess(NODE));
                FileDisk _ = openWrittenLog(directory, environment)) {
            loop.advance(2_000);

            try (DirectoryStream<Path> segments = Files.newDirectoryStream(directory.getLogPath(), "journal-*")) {
                for (Path segment : segments) {
                    Files.delete(segment);
                }
            }

            assertThatThrownBy(() -> loop.advance(1_000)).hasMessageContaining("was deleted");
        }
    }

    /** Returns only the disk, because closing the store would fsync the deleted segment. */
    private static FileDisk openWrittenLog(DataDirectory directory, Environment environment) {
        OpenLog log = OpenLog.open(directory, environment);
        log.store().getLog(0).setMetadata(ByteString.copyFromUtf8("metadata"));
        log.store().sync(() -> {});
        return log.disk();
    }

    @Override
    public void send(String peer, Envelope envelope) {}

    @Override
    public void keepConnected(String peer) {}

    @Override
    public void setReceiver(Receiver receiver) {}
}
