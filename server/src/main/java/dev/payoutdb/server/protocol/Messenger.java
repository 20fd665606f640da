package dev.payoutdb.server.protocol;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.Network;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Sends a process's messages, and matches replies to their requests. */
public final class Messenger {
    private record Subscription(String peer, Consumer<Envelope> onReply) {}

    private final Environment environment;
    private final Network.Receiver localReceiver;
    private final Map<Long, Subscription> subscriptions = new HashMap<>();
    private final Map<String, Long> lastReplyAtMs = new HashMap<>();
    private final long incarnation;
    private final RequestIds requestIds;

    /** Creates a messenger that gives {@code localReceiver} the messages that the process sends to itself. */
    public Messenger(Environment environment, Network.Receiver localReceiver) {
        this.environment = environment;
        this.localReceiver = localReceiver;
        incarnation = environment.createRandomId();
        requestIds = new RequestIds(incarnation);
    }

    /** Returns a number that is random at each start of the process. */
    public long getIncarnation() {
        return incarnation;
    }

    public void send(String peer, Envelope.Builder message) {
        Envelope envelope = message.build();
        if (peer.equals(environment.processName())) {
            environment.loop().schedule(0, () -> localReceiver.receive(peer, envelope));
        } else {
            environment.network().send(peer, envelope);
        }
    }

    /** Sends {@code request}, and gives every reply from {@code peer} to {@code onReply} until cancelled. */
    public Cancellable subscribe(String peer, Envelope.Builder request, Consumer<Envelope> onReply) {
        return subscribe(peer, requestId -> send(peer, request.setRequestId(requestId)), onReply);
    }

    /** Subscribes to the replies of {@code peer} to a request that {@code sender} sends, or has sent, with the given ID. */
    public Cancellable subscribe(String peer, LongConsumer sender, Consumer<Envelope> onReply) {
        long requestId = requestIds.takeId();
        subscriptions.put(requestId, new Subscription(peer, onReply));
        sender.accept(requestId);
        return () -> subscriptions.remove(requestId);
    }

    /** Returns whether any reply of {@code peer} arrived in the last {@code windowMs}, also one to an ended request. */
    public boolean hasRepliedWithin(String peer, long windowMs) {
        Long repliedAtMs = lastReplyAtMs.get(peer);
        return repliedAtMs != null && environment.loop().monotonicMillis() - repliedAtMs <= windowMs;
    }

    /** Delivers {@code reply}, or drops it if its request has ended. */
    public void receiveReply(String peer, Envelope reply) {
        // Configuration polls never end, so their replies would hide a peer that answers nothing else.
        if (!reply.hasConfigurationReport()) {
            lastReplyAtMs.put(peer, environment.loop().monotonicMillis());
        }
        Subscription subscription = subscriptions.get(reply.getRequestId());
        if (subscription != null && subscription.peer().equals(peer)) {
            subscription.onReply().accept(reply);
        }
    }
}
