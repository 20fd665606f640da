package dev.payoutdb.server.coordinator.zookeeper;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import org.apache.zookeeper.KeeperException;

/**
 * Proves that both other members have been synced with this one since it started. Each member keeps a znode with three
 * nonces: its own, which is random at each start, and the latest that it has read from each of the others. A member
 * reads and writes only through its own server, and no rolled-back disk holds a new nonce.
 */
final class ContactProof {
    private static final String NAME_PREFIX = "contact-";

    private final int memberIndex;
    private final long nonce = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    private volatile boolean proven;

    ContactProof(int memberIndex) {
        this.memberIndex = memberIndex;
    }

    boolean isProven() {
        return proven;
    }

    /** Exchanges nonces now and after each change of a member's znode, until {@code sessions} break. */
    void maintainContact(LocalSessions sessions) throws KeeperException, InterruptedException {
        for (int i = 0; i < EnsembleConfig.MEMBER_COUNT; i++) {
            sessions.watchValue(NAME_PREFIX + i);
        }
        while (!sessions.isBroken()) {
            exchangeNonces(sessions);
            sessions.waitForChange();
        }
    }

    /** Publishes this member's nonce, acknowledges the others', and checks their acknowledgements. */
    private void exchangeNonces(LocalSessions sessions) throws KeeperException, InterruptedException {
        ByteBuffer nonces = ByteBuffer.allocate(EnsembleConfig.MEMBER_COUNT * Long.BYTES);
        boolean acknowledgedByAll = true;
        for (int i = 0; i < EnsembleConfig.MEMBER_COUNT; i++) {
            if (i == memberIndex) {
                nonces.putLong(nonce);
            } else {
                ByteString otherNonces = sessions.readValue(NAME_PREFIX + i).content();
                nonces.putLong(getNonce(otherNonces, i));
                acknowledgedByAll &= getNonce(otherNonces, memberIndex) == nonce;
            }
        }
        if (acknowledgedByAll) {
            proven = true;
        }
        ByteString content = ByteString.copyFrom(nonces.flip());
        LocalSessions.VersionedValue stored = sessions.readValue(NAME_PREFIX + memberIndex);
        if (!stored.content().equals(content)) {
            sessions.compareAndSet(NAME_PREFIX + memberIndex, stored.version(), content);
        }
    }

    private static long getNonce(ByteString nonces, int index) {
        return nonces.isEmpty() ? 0 : ByteBuffer.wrap(nonces.toByteArray()).getLong(index * Long.BYTES);
    }
}
