package dev.payoutdb.simulation.runtime;

import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** A seeded random source with the distributions that the simulation draws from. */
public final class SeededRandom implements RandomGenerator {
    private final SplittableRandom source;

    public SeededRandom(long seed) {
        source = new SplittableRandom(seed);
    }

    @Override
    public long nextLong() {
        return source.nextLong();
    }

    /** Returns an independent source, so that the draws of one component do not shift those of another. */
    public SeededRandom split() {
        return new SeededRandom(nextLong());
    }

    public boolean drawChance(double probability) {
        return probability > 0 && nextDouble() < probability;
    }

    /** Returns a value from {@code minimum} (at least 1) to {@code maximum} whose logarithm is uniform. */
    public long drawLogUniform(long minimum, long maximum) {
        double exponent = nextDouble(StrictMath.log((double) minimum), StrictMath.log(maximum + 1.0));
        return Math.clamp((long) StrictMath.exp(exponent), minimum, maximum);
    }

    public <T> T drawElement(List<T> elements) {
        return elements.get(nextInt(elements.size()));
    }
}
