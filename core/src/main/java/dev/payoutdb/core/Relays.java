package dev.payoutdb.core;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Relay;

/** Reads relayed messages. */
public final class Relays {
    private Relays() {}

    /** Returns the envelope in {@code relay}. Malformed content yields the empty envelope, which no process may send. */
    public static Envelope parseContent(Relay relay) {
        try {
            return Envelope.parseFrom(relay.getContent());
        } catch (InvalidProtocolBufferException _) {
            return Envelope.getDefaultInstance();
        }
    }
}
