package dev.payoutdb.server.node.payfiles;

/** A hold's ID is its home shard in the upper bits, and then a counter that begins at a random value with each primary. So no restore repeats one. */
final class HoldIds {
    private static final int COUNTER_BITS = 51;

    private HoldIds() {}

    /** Returns the value that precedes every ID of {@code homeShard}. */
    static long getBase(int homeShard) {
        return (long) homeShard << COUNTER_BITS;
    }

    static long createCounter(int homeShard, long randomId) {
        return getBase(homeShard) + (randomId >>> (Long.SIZE - COUNTER_BITS + 1));
    }

    static int getHomeShard(long holdId) {
        return (int) (holdId >>> COUNTER_BITS);
    }
}
