package dev.payoutdb.testbed.cluster;

/** Where the three witnesses of a group run. */
public enum WitnessLayout {
    /** One in each site. The loss of a region leaves a seal quorum. */
    THREE_SITES,
    /** All in east, with a spare group in west that a forced failover installs after east is lost. */
    ONE_REGION
}
