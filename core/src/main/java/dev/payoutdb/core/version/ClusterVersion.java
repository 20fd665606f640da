package dev.payoutdb.core.version;

import static com.google.common.base.Preconditions.checkArgument;

import dev.payoutdb.core.proto.VersionAnnouncement;
import java.util.function.IntConsumer;

/**
 * The cluster version as one process knows it. It only grows. Every connection carries it ahead of the messages that
 * depend on it, so two processes exchange messages only in a version that both support. Any thread may use it. See
 * journal/rolling-upgrades.md.
 */
public final class ClusterVersion {
    /** What a process does with the peer that has sent an announcement. */
    public enum Verdict {
        ACCEPT,
        REFUSE,
        /** The peer has finalized a version that this build lacks, and no peer has been accepted since the start. */
        EXIT
    }

    private final VersionRange supported;
    private final int initialVersion;
    private final IntConsumer writer;
    private volatile VersionAnnouncement announcement;
    private volatile boolean hasAcceptedPeer;

    /**
     * @param finalizedVersion the stored one, or 0
     * @param writer makes a finalized version durable before it returns
     */
    public ClusterVersion(VersionRange supported, int finalizedVersion, IntConsumer writer) {
        this(supported, supported.newest(), finalizedVersion, writer);
    }

    /** @param initialVersion the version of a cluster that this process creates */
    public ClusterVersion(VersionRange supported, int initialVersion, int finalizedVersion, IntConsumer writer) {
        this.supported = supported;
        this.initialVersion = initialVersion;
        this.writer = writer;
        announcement = createAnnouncement(supported, finalizedVersion);
    }

    /** Returns the version of a process of this build that stores nothing. */
    public static ClusterVersion createInMemory() {
        return new ClusterVersion(VersionRange.SUPPORTED, 0, _ -> {});
    }

    private static VersionAnnouncement createAnnouncement(VersionRange supported, int finalizedVersion) {
        return VersionAnnouncement.newBuilder()
                .setOldestSupported(supported.oldest())
                .setNewestSupported(supported.newest())
                .setFinalized(finalizedVersion)
                .build();
    }

    /** Returns the version that the sender of {@code announcement} writes. */
    public static int getVersionInEffect(VersionAnnouncement announcement) {
        return Math.max(announcement.getFinalized(), announcement.getOldestSupported());
    }

    public static VersionRange getSupported(VersionAnnouncement announcement) {
        return new VersionRange(announcement.getOldestSupported(), announcement.getNewestSupported());
    }

    public int getVersionInEffect() {
        return getVersionInEffect(announcement);
    }

    public VersionRange getSupported() {
        return supported;
    }

    public VersionAnnouncement getAnnouncement() {
        return announcement;
    }

    /** A new cluster has no earlier release to go back to, so it must not run with that release's rules. */
    public void finalizeInitialVersion() {
        if (initialVersion > getVersionInEffect()) {
            finalizeVersion(initialVersion);
        }
    }

    /** Ends the support of earlier versions, for this process and for each one that it reaches. */
    public synchronized void finalizeVersion(int version) {
        checkArgument(version <= supported.newest(), "version=%s exceeds the supported %s", version, supported);
        if (version > announcement.getFinalized() && version >= supported.oldest()) {
            writer.accept(version);
            announcement = createAnnouncement(supported, version);
        }
    }

    /** Adopts the finalized version of an acceptable peer. A build alone never raises the version of another process. */
    public Verdict receiveAnnouncement(VersionAnnouncement peer) {
        int finalized = peer.getFinalized();
        if (finalized > supported.newest()) {
            // One stray disk must not stop a cluster that runs.
            return hasAcceptedPeer ? Verdict.REFUSE : Verdict.EXIT;
        }
        VersionAnnouncement own = announcement;
        int ownVersion = Math.max(getVersionInEffect(own), finalized);
        int peerVersion = Math.max(getVersionInEffect(peer), own.getFinalized());
        if (ownVersion != peerVersion || peerVersion > peer.getNewestSupported()) {
            return Verdict.REFUSE;
        }
        if (finalized > own.getFinalized()) {
            finalizeVersion(finalized);
        }
        hasAcceptedPeer = true;
        return Verdict.ACCEPT;
    }
}
