package dev.payoutdb.core.topology;

/**
 * One process of the topology.
 *
 * @param shard the shard of a node, or {@link #NO_SHARD}
 * @param witnessGroup the group of a witness, or empty
 */
public record ProcessSpec(String name, ProcessKind kind, String site, int shard, String witnessGroup) {
    public static final int NO_SHARD = -1;
}
