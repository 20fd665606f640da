package dev.payoutdb.simulation.runtime;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.VersionAnnouncement;
import org.jspecify.annotations.Nullable;

/**
 * One envelope on its way between two processes.
 *
 * @param announcement the sender's latest on the connection, or null for a packet that no process has sent
 */
public record Packet(
        String source,
        String destination,
        Envelope envelope,
        @Nullable VersionAnnouncement announcement) {
    public Packet(String source, String destination, Envelope envelope) {
        this(source, destination, envelope, null);
    }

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
