package dev.payoutdb.simulation.runtime;

import dev.payoutdb.core.proto.Envelope;

/** One envelope on its way between two processes. */
public record Packet(String source, String destination, Envelope envelope) {
    public Envelope.MessageCase getKind() {
        return envelope.getMessageCase();
    }

    public boolean hasKind(Envelope.MessageCase kind) {
        return getKind() == kind;
    }

    public boolean involves(String processName) {
        return source.equals(processName) || destination.equals(processName);
    }

    /** Returns whether this packet belongs to a follower's log stream, from a node or a witness. */
    public boolean isReplication() {
        return switch (getKind()) {
            case FETCH, FETCH_REPLY, SNAPSHOT_READ, SNAPSHOT_PAGE -> true;
            default -> false;
        };
    }
}
