package dev.payoutdb.postgres;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The user and system CPU time that a deployment has used so far, from /proc.
 *
 * @param secondsByCompilerThread the part of it that each live JIT compiler thread used
 */
record CpuSample(Map<String, Double> secondsByRole, Map<Path, Double> secondsByCompilerThread) {
    private static final double TICKS_PER_SECOND = 100;
    /** The index of utime among the fields that follow the command name. stime, cutime and cstime follow it. */
    private static final int USER_TIME_INDEX = 11;

    static CpuSample take(Deployment deployment) {
        Map<String, Double> secondsByRole = new TreeMap<>();
        Map<Path, Double> compilerSeconds = new HashMap<>();
        for (Map.Entry<String, List<Long>> role : deployment.getProcesses().entrySet()) {
            for (long pid : role.getValue()) {
                ProcessHandle root = ProcessHandle.of(pid).orElseThrow();
                double seconds = Stream.concat(Stream.of(root), root.descendants())
                        .mapToDouble(process -> parseSeconds(readStat(Path.of("/proc/" + process.pid())), 4))
                        .sum();
                secondsByRole.merge(role.getKey(), seconds, Double::sum);
                readCompilerThreads(pid, compilerSeconds);
            }
        }
        return new CpuSample(secondsByRole, compilerSeconds);
    }

    CpuSample subtract(CpuSample earlier) {
        return new CpuSample(
                subtractValues(secondsByRole, earlier.secondsByRole),
                subtractValues(secondsByCompilerThread, earlier.secondsByCompilerThread));
    }

    double getCompilerSeconds() {
        return secondsByCompilerThread.values().stream()
                .mapToDouble(Double::doubleValue)
                .sum();
    }

    double getTotalSeconds() {
        return secondsByRole.values().stream().mapToDouble(Double::doubleValue).sum();
    }

    private static <K> Map<K, Double> subtractValues(Map<K, Double> later, Map<K, Double> earlier) {
        Map<K, Double> difference = new TreeMap<>(later);
        difference.replaceAll((key, seconds) -> seconds - earlier.getOrDefault(key, 0.0));
        return difference;
    }

    private static void readCompilerThreads(long pid, Map<Path, Double> secondsByThread) {
        try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
            threads.filter(thread -> readStat(thread).contains("CompilerThre"))
                    .forEach(thread -> secondsByThread.put(thread, parseSeconds(readStat(thread), 2)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns an empty string for a process that has exited, whose time is then in its parent's cutime and cstime. */
    private static String readStat(Path directory) {
        try {
            return Files.readString(directory.resolve("stat"));
        } catch (IOException _) {
            return "";
        }
    }

    private static double parseSeconds(String stat, int fieldCount) {
        return Splitter.on(' ')
                        .omitEmptyStrings()
                        .splitToStream(stat.substring(stat.lastIndexOf(')') + 1))
                        .skip(USER_TIME_INDEX)
                        .limit(fieldCount)
                        .mapToLong(Long::parseLong)
                        .sum()
                / TICKS_PER_SECOND;
    }
}
