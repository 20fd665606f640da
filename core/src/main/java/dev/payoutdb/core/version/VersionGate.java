package dev.payoutdb.core.version;

/**
 * The changes that the previous release cannot read. Code makes such a change only if its gate is open. A gate serves
 * one upgrade, and {@code ArchitectureTest} makes the next release delete it. See docs/contributing.md.
 */
public enum VersionGate {
    /** Every primary indexes its payment claims by key, so those of the previous release need to be added only once more. */
    PAYMENT_INDEX(7),

    /** Every primary indexes its claims by account, so those of the previous release need to be added only once more. */
    ACCOUNT_INDEX(7),

    /** The release of a held payout gives it a version, and an entry in the change feed. */
    VERSIONED_RELEASE(7),

    /** The log has each change of an employer as an operator action. */
    EMPLOYER_ACTIONS(7),

    /** A shard stores the IDs of its recent actions, and ignores their duplicates. */
    ACTION_IDS(7);

    private final int version;

    VersionGate(int version) {
        this.version = version;
    }

    public int getVersion() {
        return version;
    }

    /** {@code versionInEffect} is the shard's applied rules version for records and rows, and otherwise the cluster version. */
    public boolean isOpen(int versionInEffect) {
        return versionInEffect >= version;
    }
}
