package dev.payoutdb.server.gateway.nacha;

import java.io.InterruptedIOException;

/** The clocks and the random numbers of the rail, which a test replaces. */
interface RailEnvironment {
    long getWallClockMs();

    long getMonotonicMs();

    void sleep(long durationMs) throws InterruptedIOException;

    long drawNonce();
}
