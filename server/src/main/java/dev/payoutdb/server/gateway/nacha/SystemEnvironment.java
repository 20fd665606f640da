package dev.payoutdb.server.gateway.nacha;

import java.io.InterruptedIOException;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;

/** The operating system's clocks and random numbers. */
final class SystemEnvironment implements RailEnvironment {
    private final SecureRandom random = new SecureRandom();

    @Override
    public long getWallClockMs() {
        return System.currentTimeMillis();
    }

    @Override
    public long getMonotonicMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    @Override
    public void sleep(long durationMs) throws InterruptedIOException {
        try {
            Thread.sleep(durationMs);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("The adapter is closing");
        }
    }

    @Override
    public long drawNonce() {
        return random.nextLong();
    }
}
