package dev.payoutdb.simulation.runtime;

import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The readable record of one run, and the counts of the paths that it reached. Neither affects the run. */
public final class Trace {
    private static final int MAX_LINE_LENGTH = 2_000;

    private final Scheduler scheduler;
    private final Level level;
    private final Consumer<String> output;
    private final Map<String, Long> coverage = new HashMap<>();
    private String currentProcess = "";

    public enum Level {
        OFF,
        /** Faults, operator actions and the log lines of the production code. */
        EVENTS,
        /** Also every message and every client request. */
        MESSAGES
    }

    public Trace(Scheduler scheduler, Level level, Consumer<String> output) {
        this.scheduler = scheduler;
        this.level = level;
        this.output = output;
    }

    public boolean isEnabled(Level lineLevel) {
        return level.compareTo(lineLevel) >= 0;
    }

    /** Writes one line of {@code parts}, if {@code lineLevel} is enabled. */
    public void write(Level lineLevel, @Nullable Object... parts) {
        if (isEnabled(lineLevel)) {
            String line = Arrays.stream(parts).map(Trace::describe).collect(Collectors.joining(" "));
            output.accept(String.format(
                    Locale.ROOT,
                    "%10.3f %s",
                    scheduler.getNowNanos() / 1e6,
                    line.substring(0, Math.min(line.length(), MAX_LINE_LENGTH))));
        }
    }

    /** Counts {@code eventName} as reached, and writes it with {@code details}. */
    public void recordEvent(String eventName, Object... details) {
        countPath(eventName);
        if (isEnabled(Level.EVENTS)) {
            write(
                    Level.EVENTS,
                    "***",
                    eventName,
                    Arrays.stream(details).map(Trace::describe).toList());
        }
    }

    public void countPath(String pathName) {
        coverage.merge(pathName, 1L, Long::sum);
    }

    public Map<String, Long> getCoverage() {
        return coverage;
    }

    String getCurrentProcess() {
        return currentProcess;
    }

    void setCurrentProcess(String processName) {
        currentProcess = processName;
    }

    static String describe(@Nullable Object value) {
        return value instanceof Message message
                ? "{" + TextFormat.printer().emittingSingleLine(true).printToString(message) + "}"
                : String.valueOf(value);
    }
}
