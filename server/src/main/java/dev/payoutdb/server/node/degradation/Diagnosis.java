package dev.payoutdb.server.node.degradation;

/**
 * What a follower finds wrong with the primary.
 *
 * @param description a sentence that also names who sees it
 * @param outage whether the shard acknowledges nothing or pays nobody
 * @param shardBlocker why no follower should take the role, or empty
 * @param followerBlocker why this follower should not, or empty
 */
record Diagnosis(Kind kind, String description, boolean outage, String shardBlocker, String followerBlocker) {
    enum Kind {
        SLOW,
        UNREACHABLE
    }
}
