package dev.payoutdb.simulation.runtime;

import java.util.Locale;

/** The three sites. East and west are the regions, 70 ms apart; central is 12 ms from east and 60 ms from west. */
public enum Site {
    EAST,
    WEST,
    CENTRAL;

    private static final long[][] ROUND_TRIP_MS = {{0, 70, 12}, {70, 0, 60}, {12, 60, 0}};

    public static Site parse(String name) {
        return valueOf(name.toUpperCase(Locale.ROOT));
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns the one-way delay to {@code other}. */
    @SuppressWarnings("EnumOrdinal") // The table is indexed in declaration order.
    public long getDelayNanos(Site other) {
        return ROUND_TRIP_MS[ordinal()][other.ordinal()] * Scheduler.NANOS_PER_MS / 2;
    }
}
