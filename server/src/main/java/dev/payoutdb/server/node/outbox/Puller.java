package dev.payoutdb.server.node.outbox;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Pull;
import dev.payoutdb.server.node.shard.ShardContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.TreeSet;

/** The pulls of one gateway incarnation. */
final class Puller {
    record HeldPull(Envelope request, long receivedAtMs) {}

    final String gateway;
    final long incarnation;
    final Deque<HeldPull> held = new ArrayDeque<>();
    final TreeSet<Long> unappliedSequences = new TreeSet<>();

    /** The pull with the highest sequence. Every held one names the same provider. */
    Pull newest = Pull.getDefaultInstance();

    /** When the last pull arrived that was no probe. */
    long lastPullAtMs = ShardContext.NEVER_MS;

    /** The last {@code control_key} of its pulls, and when a pull first had that one. */
    String controlKey = "";

    long controlKeyChangedAtMs = ShardContext.NEVER_MS;

    Puller(String gateway, long incarnation) {
        this.gateway = gateway;
        this.incarnation = incarnation;
    }

    long getHighestSequence() {
        return newest.getPull().getSequence();
    }
}
