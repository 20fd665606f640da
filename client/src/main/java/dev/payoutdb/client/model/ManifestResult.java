package dev.payoutdb.client.model;

import java.util.BitSet;

/**
 * Whether a file's keys belong to a pay run.
 *
 * @param accepted whether the file may be submitted
 * @param newKeyIndexes the indexes of the keys that the run did not have
 */
public record ManifestResult(boolean accepted, BitSet newKeyIndexes) {}
