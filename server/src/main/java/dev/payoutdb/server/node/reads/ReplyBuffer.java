package dev.payoutdb.server.node.reads;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.ReadReply;
import dev.payoutdb.core.proto.ReadResult;
import dev.payoutdb.core.runtime.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects results, so that each request gets one reply for all the queries that end in one time slice. */
final class ReplyBuffer {
    /** The request that results belong to. */
    static final class Destination {
        private final String peer;
        private final long requestId;
        private ReadReply.@Nullable Builder reply;

        Destination(String peer, long requestId) {
            this.peer = peer;
            this.requestId = requestId;
        }
    }

    private final Network network;
    private final int shard;
    private final Consumer<ReadReply.Builder> hintWriter;
    private final List<Destination> opened = new ArrayList<>();

    ReplyBuffer(Network network, int shard, Consumer<ReadReply.Builder> hintWriter) {
        this.network = network;
        this.shard = shard;
        this.hintWriter = hintWriter;
    }

    /** Ensures that the next {@link #flush} sends a reply to {@code destination}. */
    void openReply(Destination destination) {
        if (destination.reply == null) {
            destination.reply = ReadReply.newBuilder();
            opened.add(destination);
        }
    }

    void addResult(PendingRead read, ReadResult.Builder result) {
        openReply(read.destination);
        requireNonNull(read.destination.reply).addResults(result.setIndex(read.index));
    }

    void flush() {
        for (Destination destination : opened) {
            ReadReply.Builder reply = requireNonNull(destination.reply);
            destination.reply = null;
            hintWriter.accept(reply);
            Envelope.Builder envelope = Envelope.newBuilder().setShard(shard).setRequestId(destination.requestId);
            network.send(destination.peer, envelope.setReadReply(reply).build());
        }
        opened.clear();
    }
}
