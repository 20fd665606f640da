package dev.payoutdb.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.PayoutRequest;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Helpers for the generated Protobuf classes. */
public final class Protos {
    private Protos() {}

    /** Parses bytes that this system wrote and checksummed, so that a failure is a defect. */
    public static <T> T parse(Parser<T> parser, ByteString bytes) {
        try {
            return parser.parseFrom(bytes);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("Cannot parse a message of %d bytes".formatted(bytes.size()), e);
        }
    }

    public static <T> T parse(Parser<T> parser, byte[] bytes) {
        return parse(parser, UnsafeByteOperations.unsafeWrap(bytes));
    }

    /** Returns a point without an epoch ID. It equals no record of an epoch that has one; see {@link Epoch#createPoint}. */
    public static LogPoint createPoint(long epoch, long position) {
        return LogPoint.newBuilder().setEpoch(epoch).setPosition(position).build();
    }

    /** Starts a reply that carries the shard and the request ID of {@code request}. */
    public static Envelope.Builder createReply(Envelope request) {
        return Envelope.newBuilder().setShard(request.getShard()).setRequestId(request.getRequestId());
    }

    public static long getLastPosition(LogChunk chunk) {
        return chunk.getFirstPosition() + chunk.getRecordCount() - 1;
    }

    public static LogPoint getFirstPoint(LogChunk chunk) {
        return Epoch.of(chunk).createPoint(chunk.getFirstPosition());
    }

    public static LogPoint getLastPoint(LogChunk chunk) {
        return Epoch.of(chunk).createPoint(getLastPosition(chunk));
    }

    /** Returns the evidence of {@code chunk} alone. */
    public static LogChunk stripBodies(LogChunk chunk) {
        return chunk.getBodiesMissing()
                ? chunk
                : chunk.toBuilder().clearBodies().setBodiesMissing(true).build();
    }

    /** Returns the key of the serialized {@code PayoutRequest} {@code body}, without parsing its other fields. */
    public static String readIdempotencyKey(ByteString body) {
        CodedInputStream input = body.newCodedInput();
        try {
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                if (WireFormat.getTagFieldNumber(tag) == PayoutRequest.IDEMPOTENCY_KEY_FIELD_NUMBER) {
                    return input.readString();
                }
                input.skipField(tag);
            }
            return "";
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot parse a payout of %d bytes".formatted(body.size()), e);
        }
    }

    /**
     * Serializes {@code message} for a hash that two builds compare. Protobuf writes unknown fields last, and this method
     * writes them in the order of their numbers, as a build that knows them does. The message must have no map, and a new
     * field of a nested message needs the highest number.
     */
    public static byte[] serializeForHash(Message message) {
        return message.getUnknownFields().isEmpty()
                ? message.toByteArray()
                : parse(UnknownFieldSet.getDefaultInstance().getParserForType(), message.toByteString())
                        .toByteArray();
    }
}
