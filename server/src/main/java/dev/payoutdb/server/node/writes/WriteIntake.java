package dev.payoutdb.server.node.writes;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.WriteStatus;
import dev.payoutdb.core.runtime.CoalescingTimer;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/**
 * Takes a node's claim and write requests, in every role. Routers send them to a candidate already, and it holds them until
 * its epoch has started, which saves a failover a round trip to the routers.
 */
public final class WriteIntake {
    private static final int MAX_HELD_BYTES = 16 << 20;

    /** The first commit of an epoch waits for this many held writes. The others are handled during its round trip. */
    private static final int RELEASED_WRITES_PER_TURN = 200;

    /** A resent request replaces its earlier copy. */
    private record RequestId(String sender, long requestId) {}

    private final ShardContext context;
    private final CoalescingTimer releaseTimer;
    private final BooleanSupplier isCandidate;
    private final BiConsumer<String, Envelope> handler;
    private final DelegatedClaims delegatedClaims;
    private final SequencedMap<RequestId, Envelope> heldRequests = new LinkedHashMap<>();
    private long heldBytes;

    /** {@code handler} gives a request to the node's present role. */
    public WriteIntake(
            ShardContext context, Scope nodeScope, BooleanSupplier isCandidate, BiConsumer<String, Envelope> handler) {
        this.context = context;
        this.isCandidate = isCandidate;
        this.handler = handler;
        releaseTimer = new CoalescingTimer(nodeScope::schedule);
        delegatedClaims = new DelegatedClaims(context, nodeScope, this::holdOrHandle);
    }

    public void receiveRequest(String sender, Envelope request) {
        delegatedClaims.obtainClaims(sender, request);
    }

    private void holdOrHandle(String sender, Envelope request) {
        if (!isCandidate.getAsBoolean() && heldRequests.isEmpty()) {
            handler.accept(sender, request);
        } else if (heldBytes >= MAX_HELD_BYTES) {
            WriteHandler.refuse(context, sender, request, WriteStatus.OVERLOADED);
        } else {
            Envelope replaced = heldRequests.put(new RequestId(sender, request.getRequestId()), request);
            heldBytes += request.getSerializedSize() - (replaced == null ? 0 : replaced.getSerializedSize());
        }
    }

    /** Passes the held requests to the new role, unless that is a candidacy too. */
    public void onRoleChanged() {
        int writeCount = 0;
        while (!heldRequests.isEmpty() && !isCandidate.getAsBoolean()) {
            if (writeCount >= RELEASED_WRITES_PER_TURN) {
                releaseTimer.schedule(0, this::onRoleChanged);
                return;
            }
            Map.Entry<RequestId, Envelope> held = heldRequests.pollFirstEntry();
            heldBytes -= held.getValue().getSerializedSize();
            writeCount += held.getValue().getClaimRequest().getClaimsCount()
                    + held.getValue().getWriteRequest().getWritesCount();
            handler.accept(held.getKey().sender(), held.getValue());
        }
    }
}
