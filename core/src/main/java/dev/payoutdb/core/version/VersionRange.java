package dev.payoutdb.core.version;

/** The cluster versions whose formats and rules a build can write. See docs/upgrades.md. */
public record VersionRange(int oldest, int newest) {
    /** A release that adds a {@link VersionGate} raises {@code newest} by 1, and sets {@code oldest} to its former value. */
    public static final VersionRange SUPPORTED = new VersionRange(6, 7);

    public boolean contains(int version) {
        return version >= oldest && version <= newest;
    }

    @Override
    public String toString() {
        return oldest == newest ? String.valueOf(oldest) : oldest + " to " + newest;
    }
}
