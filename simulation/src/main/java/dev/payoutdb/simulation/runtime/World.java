package dev.payoutdb.simulation.runtime;

import java.util.function.Consumer;

/** What all simulated components of one run share. */
public record World(Scheduler scheduler, SeededRandom random, Trace trace) {
    /** Creates a world that runs on the calling thread. */
    public static World create(long seed, Trace.Level traceLevel, Consumer<String> traceOutput) {
        Scheduler scheduler = new Scheduler();
        Trace trace = new Trace(scheduler, traceLevel, traceOutput);
        LogCapture.setThreadTrace(trace);
        return new World(scheduler, new SeededRandom(seed), trace);
    }

    /** Returns this world with an independent random source. */
    public World split() {
        return new World(scheduler, random.split(), trace);
    }
}
