package dev.payoutdb.testbed.cluster;

/** How the gateways of a local cluster reach the simulated bank. */
public enum Rail {
    HTTP,
    NACHA
}
