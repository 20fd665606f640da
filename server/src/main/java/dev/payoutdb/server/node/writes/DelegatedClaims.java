package dev.payoutdb.server.node.writes;

import static com.google.common.base.Preconditions.checkElementIndex;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ClaimReply;
import dev.payoutdb.core.proto.ClaimRequest;
import dev.payoutdb.core.proto.ClaimTarget;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.KeyClaim;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutWrite;
import dev.payoutdb.core.proto.WriteStatus;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Claims keys on other shards for a router in another site, so that a write crosses between the sites once. Each claim has
 * one attempt. A write whose claim fails keeps its {@code delegated_claim}, which {@link WriteHandler} answers with
 * STALE_CLAIM, and the router then claims the key itself. See journal/write-relays.md.
 */
final class DelegatedClaims {
    /** Shorter than the time after which a router resends. */
    private static final long TIMEOUT_MS = 800;

    private static final int MAX_WAITING_BYTES = 16 << 20;

    private record Destination(int shard, ClaimTarget target) {}

    private record IndexedClaim(int writeIndex, KeyClaim claim) {}

    private final ShardContext context;
    private final Scope scope;
    private final BiConsumer<String, Envelope> handler;

    /** The nodes whose last request timed out. They still get claims, but no write waits for them. */
    private final Set<String> silentNodes = new HashSet<>();

    private long waitingBytes;

    DelegatedClaims(ShardContext context, Scope scope, BiConsumer<String, Envelope> handler) {
        this.context = context;
        this.scope = scope;
        this.handler = handler;
    }

    static KeyClaim createClaim(PayoutRequest request) {
        return KeyClaim.newBuilder()
                .setIdempotencyKey(request.getIdempotencyKey())
                .setAccountId(request.getAccountId())
                .build();
    }

    /** Passes {@code request} to the handler, once the claims that it delegates to other shards have ended. */
    void obtainClaims(String router, Envelope request) {
        Map<Destination, List<IndexedClaim>> claims = groupClaims(request);
        if (claims.isEmpty()) {
            handler.accept(router, request);
        } else if (waitingBytes >= MAX_WAITING_BYTES) {
            WriteHandler.refuse(context, router, request, WriteStatus.OVERLOADED);
        } else {
            claims.forEach(new WaitingRequest(router, request, claims.size())::sendClaims);
        }
    }

    private Map<Destination, List<IndexedClaim>> groupClaims(Envelope request) {
        Map<Destination, List<IndexedClaim>> claims = new LinkedHashMap<>();
        List<PayoutWrite> writes = request.getWriteRequest().getWritesList();
        for (int index = 0; index < writes.size(); index++) {
            PayoutWrite write = writes.get(index);
            if (write.hasDelegatedClaim()) {
                KeyClaim claim = createClaim(Protos.parse(PayoutRequest.parser(), write.getBody()));
                int shard = context.getTopology().getShardMap().getClaimShard(claim.getIdempotencyKey());
                // A target in another site is the peer of an earlier primary, and has probably failed with it.
                if (shard != context.shard()
                        && context.isInOwnSite(write.getDelegatedClaim().getNode())) {
                    claims.computeIfAbsent(new Destination(shard, write.getDelegatedClaim()), _ -> new ArrayList<>())
                            .add(new IndexedClaim(index, claim));
                }
            }
        }
        return claims;
    }

    private final class WaitingRequest {
        private final String router;
        private final Envelope.Builder request;
        private final int byteCount;
        private int openDestinationCount;

        WaitingRequest(String router, Envelope request, int destinationCount) {
            this.router = router;
            this.request = request.toBuilder();
            byteCount = request.getSerializedSize();
            openDestinationCount = destinationCount;
            waitingBytes += byteCount;
        }

        void sendClaims(Destination destination, List<IndexedClaim> claims) {
            String node = destination.target().getNode();
            ClaimRequest.Builder claimRequest = ClaimRequest.newBuilder();
            claims.forEach(claim -> claimRequest.addClaims(claim.claim()));
            Envelope.Builder message =
                    Envelope.newBuilder().setShard(destination.shard()).setClaimRequest(claimRequest);
            if (silentNodes.contains(node)) {
                scope.request(node, message, TIMEOUT_MS, _ -> silentNodes.remove(node), () -> {});
                finishDestination();
                return;
            }
            scope.request(
                    node,
                    message,
                    TIMEOUT_MS,
                    reply -> {
                        recordClaims(destination.target(), claims, reply.getClaimReply());
                        finishDestination();
                    },
                    () -> {
                        silentNodes.add(node);
                        finishDestination();
                    });
        }

        private void recordClaims(ClaimTarget target, List<IndexedClaim> claims, ClaimReply reply) {
            if (reply.getStatus() != WriteStatus.COMMITTED || reply.getEpoch() != target.getEpoch()) {
                return;
            }
            BitSet conflicts = new BitSet();
            reply.getConflictIndexesList().forEach(index -> conflicts.set(checkElementIndex(index, claims.size())));
            for (int index = 0; index < claims.size(); index++) {
                if (!conflicts.get(index)) {
                    request.getWriteRequestBuilder()
                            .getWritesBuilder(claims.get(index).writeIndex())
                            .clearDelegatedClaim()
                            .setClaimEpoch(reply.getEpoch());
                }
            }
        }

        private void finishDestination() {
            if (--openDestinationCount == 0) {
                waitingBytes -= byteCount;
                handler.accept(router, request.build());
            }
        }
    }
}
