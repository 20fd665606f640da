package dev.payoutdb.testbed.bench;

import dev.payoutdb.testbed.history.ApiModel;
import dev.payoutdb.testbed.history.CheckOptions;
import dev.payoutdb.testbed.history.ClusterEndpoints;
import dev.payoutdb.testbed.history.History;
import dev.payoutdb.testbed.history.HistoryChecker;
import dev.payoutdb.testbed.history.Verdict;
import dev.payoutdb.testbed.load.LoadResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One generator's output, from which a run is checked again, merged with other generators' or continued.
 *
 * @param startMicros the end of the warm-up, on the history's clock
 * @param startSecond the first measured second of {@code result}, after the warm-up
 */
public record SavedRun(History history, LoadResult result, long startMicros, int startSecond, int endSecond) {
    private static final String HISTORY_FILE = "history.bin";
    private static final String LOAD_FILE = "load.json";

    private record LoadFile(LoadResult result, long startMicros, int startSecond, int endSecond) {}

    public static SavedRun read(Path directory) throws IOException {
        LoadFile load = ApiModel.JSON.readValue(directory.resolve(LOAD_FILE).toFile(), LoadFile.class);
        return new SavedRun(
                History.read(directory.resolve(HISTORY_FILE)),
                load.result(),
                load.startMicros(),
                load.startSecond(),
                load.endSecond());
    }

    /** Merges the loads of {@code runs}, and checks their histories together. */
    public static BenchmarkReport checkAll(
            List<SavedRun> runs, ClusterEndpoints endpoints, CheckOptions options, @Nullable Path csvFile)
            throws IOException {
        LoadResult merged =
                runs.stream().map(SavedRun::result).reduce(LoadResult::merge).orElseThrow();
        if (csvFile != null) {
            merged.writeCsv(csvFile);
        }
        Verdict verdict = new HistoryChecker(endpoints)
                .check(
                        runs.stream().map(SavedRun::history).toList(),
                        options.withLatencyStartMicros(runs.getFirst().startMicros()));
        return new BenchmarkReport(
                Map.of(
                        "merged",
                        merged.summarize(
                                runs.getFirst().startSecond(), runs.getFirst().endSecond())),
                Map.of(),
                List.of(),
                Map.of(),
                0,
                verdict);
    }

    void write(Path directory) throws IOException {
        Files.createDirectories(directory);
        history.write(directory.resolve(HISTORY_FILE));
        ApiModel.JSON.writeValue(
                directory.resolve(LOAD_FILE).toFile(), new LoadFile(result, startMicros, startSecond, endSecond));
        result.writeCsv(directory.resolve("series.csv"));
    }
}
