package dev.payoutdb.server.router;

/**
 * The node to which a shard's claims and payouts go now.
 *
 * @param path the node's name, or its path through a gateway
 * @param epoch the epoch in which the node is the primary, or is about to be
 * @param remote the node is in another site than this router
 */
record WriteTarget(NodeState node, String path, long epoch, boolean remote) {}
