package dev.payoutdb.simulation.runtime;

/** Thrown by simulated storage to stop a process between two operations of one task. */
public final class PowerCut extends Error {
    private static final long serialVersionUID = 1;

    PowerCut() {
        super("The power was cut during a storage operation", null, false, false);
    }
}
