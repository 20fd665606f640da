package dev.payoutdb.server.gateway;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import java.util.List;

/** A committed outbox batch that a primary handed over. */
record Batch(IssuedPull pull, long position, List<ByteString> bodies, long receivedAtMs, boolean isIsolated) {
    boolean hasSameRecorders(Batch other) {
        return pull.recorders().equals(other.pull.recorders());
    }

    int getPayoutCount() {
        return bodies.size();
    }

    long getByteCount() {
        return bodies.stream().mapToLong(ByteString::size).sum();
    }

    List<String> readKeys() {
        return bodies.stream().map(Protos::readIdempotencyKey).toList();
    }
}
