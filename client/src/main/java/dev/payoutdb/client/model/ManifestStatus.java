package dev.payoutdb.client.model;

/**
 * The state of a pay run's manifest.
 *
 * @param version 0 without a manifest, 1 after the first file, and more once another has added keys
 * @param isReserved whether a file has begun to add its keys, and has not finished
 */
public record ManifestStatus(long version, boolean isReserved) {}
