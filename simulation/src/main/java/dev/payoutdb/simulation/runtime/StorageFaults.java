package dev.payoutdb.simulation.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;

/** The faults armed on one machine's storage. Its disk and its key-value store consult it before each change. */
public final class StorageFaults {
    private int changesUntilPowerCut = -1;
    private boolean full;
    private boolean failNextSync;
    private boolean triggered;

    /** Cuts the power after {@code changeCount} further changes. */
    public void armPowerCut(int changeCount) {
        changesUntilPowerCut = changeCount;
    }

    public void setFull(boolean full) {
        this.full = full;
    }

    public void armSyncFailure() {
        failNextSync = true;
    }

    public void clear() {
        changesUntilPowerCut = -1;
        full = false;
        failNextSync = false;
    }

    /** Returns whether an injected error was thrown since the last call. */
    public boolean consumeTriggered() {
        boolean wasTriggered = triggered;
        triggered = false;
        return wasTriggered;
    }

    boolean isFull() {
        return full;
    }

    void checkPower() {
        if (changesUntilPowerCut >= 0 && changesUntilPowerCut-- == 0) {
            throw new PowerCut();
        }
    }

    boolean consumeSyncFailure() {
        boolean fails = failNextSync;
        failNextSync = false;
        return fails;
    }

    UncheckedIOException createError(String message) {
        triggered = true;
        return new UncheckedIOException(new IOException("Injected fault: " + message));
    }
}
