package dev.payoutdb.simulation.runtime;

/**
 * The random faults of every link. A delayed packet is overtaken by later ones.
 *
 * @param maxDelayMs the longest extra delay of a delayed packet or of a duplicate
 */
public record NetworkNoise(
        double lossProbability, double duplicateProbability, double delayProbability, long maxDelayMs) {
    public static final NetworkNoise NONE = new NetworkNoise(0, 0, 0, 1);
}
