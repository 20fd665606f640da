package dev.payoutdb.storage.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.payoutdb.storage.ChildJvm;
import dev.payoutdb.storage.kv.RocksKeyValueStoreTest.EndlessWriter;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Kills a writer, and removes what its system calls have not made durable: unsynced bytes, and files with unsynced names. */
class RocksPowerLossTest {
    private static final Pattern SYSTEM_CALL = Pattern.compile("(write|fsync|fdatasync)\\(\\d+<([^>]*)>.* = (\\d+)$");

    @TempDir
    Path directory;

    @TempDir
    Path temporaryDirectory;

    @ParameterizedTest
    @CsvSource({"2, false", "12, false", "60, false", "2, true", "13, true", "40, true"})
    void keepsAPrefixOfWholeBatchesThatIncludesTheFlushedOnes(int lastBatch, boolean usesRowFiles) throws Exception {
        assumeTrue(
                new ProcessBuilder("sh", "-c", "strace -o /dev/null true")
                                .start()
                                .waitFor()
                        == 0,
                "strace cannot run");
        Path traceFile = temporaryDirectory.resolve("trace");
        ProcessBuilder builder = ChildJvm.createBuilder(EndlessWriter.class, directory, temporaryDirectory);
        builder.command()
                .addAll(
                        0,
                        List.of(
                                "strace",
                                "--seccomp-bpf",
                                "-fyz",
                                "-s0",
                                "-etrace=write,fsync,fdatasync",
                                "-o" + traceFile));
        if (usesRowFiles) {
            builder.command().add("row-files");
        }
        Process tracer = builder.start();
        try (BufferedReader output = tracer.inputReader(StandardCharsets.UTF_8)) {
            assertThat(output.lines().anyMatch(Integer.toString(lastBatch)::equals))
                    .isTrue();
            tracer.children().forEach(ProcessHandle::destroyForcibly);
            tracer.waitFor();
        }

        discardUnsyncedData(traceFile);

        try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
            Map<Integer, Integer> rowCounts = new TreeMap<>();
            store.scan(new byte[0], new byte[] {-1}, Integer.MAX_VALUE)
                    .forEach(row -> rowCounts.merge(ByteBuffer.wrap(row.key()).getInt(4), 1, Integer::sum));
            assertThat(rowCounts).hasSizeGreaterThan(EndlessWriter.FLUSHED_BATCH);
            for (int batch = 0; batch < rowCounts.size(); batch++) {
                assertThat(rowCounts).containsEntry(batch, EndlessWriter.ROW_COUNT);
            }
        }
    }

    private void discardUnsyncedData(Path traceFile) throws IOException {
        Path realDirectory = directory.toRealPath();
        Map<Path, Long> writtenBytes = new HashMap<>();
        Map<Path, Long> syncedBytes = new HashMap<>();
        Set<Path> durableNames = new HashSet<>();
        // strace breaks the line of a call that another thread's call overlaps.
        for (String line : Files.readString(traceFile)
                .replace(" <unfinished ...>\n", "")
                .lines()
                .toList()) {
            Matcher call = SYSTEM_CALL.matcher(line);
            if (!call.find() || !Path.of(call.group(2)).startsWith(realDirectory)) {
                continue;
            }
            Path path = Path.of(call.group(2));
            if (call.group(1).equals("write")) {
                writtenBytes.merge(path, Long.parseLong(call.group(3)), Long::sum);
            } else {
                syncedBytes.put(path, writtenBytes.getOrDefault(path, 0L));
                writtenBytes.keySet().stream()
                        .filter(file -> path.equals(file.getParent()))
                        .forEach(durableNames::add);
            }
        }
        assertThat(durableNames).anyMatch(file -> file.toString().endsWith(".sst"));
        for (Path file : writtenBytes.keySet()) {
            if (!durableNames.contains(file)) {
                Files.deleteIfExists(file);
            } else if (Files.exists(file)) {
                try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                    channel.truncate(syncedBytes.getOrDefault(file, 0L));
                }
            }
        }
    }
}
