package dev.payoutdb.server.gateway.nacha;

import java.io.InterruptedIOException;
import java.util.HexFormat;

/** The clocks and the random numbers of the rail, which a test replaces. */
interface RailEnvironment {
    long getWallClockMs();

    long getMonotonicMs();

    void sleep(long durationMs) throws InterruptedIOException;

    long drawNonce();

    /** Returns a random ID that an operator can copy. */
    default String drawId() {
        return HexFormat.of().toHexDigits(drawNonce(), 12);
    }
}
