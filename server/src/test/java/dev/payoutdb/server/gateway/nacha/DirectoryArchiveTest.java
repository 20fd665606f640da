package dev.payoutdb.server.gateway.nacha;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryArchiveTest extends ArchiveContract {
    @TempDir
    Path directory;

    @Override
    Map<String, String> getOptions() {
        return Map.of("archive", directory.resolve("archive").toString());
    }

    @Test
    void refusesAnArchiveThatOverwritesObjects() {
        Archive overwriting = new MemoryArchive(new HashMap<>(), new FaultPoint() {
            @Override
            @SuppressWarnings("unchecked") // The log's initialization first creates objects, which returns a Boolean.
            public <T> T runOperation(Operation<T> operation) {
                return (T) Boolean.TRUE;
            }
        });

        assertThatThrownBy(() -> new SegmentStore(overwriting).initializeLog("sftp://bank", new SystemEnvironment()))
                .hasMessageContaining("overwrites");
    }
}
