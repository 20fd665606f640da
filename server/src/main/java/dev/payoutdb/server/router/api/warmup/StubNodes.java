package dev.payoutdb.server.router.api.warmup;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ClaimReply;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.PayoutWrite;
import dev.payoutdb.core.proto.ReadQuery;
import dev.payoutdb.core.proto.ReadReply;
import dev.payoutdb.core.proto.ReadRequest;
import dev.payoutdb.core.proto.ReadResult;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.core.proto.WriteReply;
import dev.payoutdb.core.proto.WriteRequest;
import dev.payoutdb.core.proto.WriteResult;
import dev.payoutdb.core.proto.WriteStatus;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.Topology;
import java.util.random.RandomGenerator;

/** A network without sockets, on which every node answers a router's warm-up with invented rows. */
public final class StubNodes implements Network {
    private static final long EPOCH = 1;
    private static final long END_POSITION = 10_000_000;
    private static final LogPoint APPLIED = Protos.createPoint(EPOCH, END_POSITION);

    private final Topology topology;
    private final EventLoop loop;
    private final RandomGenerator random;
    private Receiver receiver = (_, _) -> {};

    public StubNodes(Topology topology, EventLoop loop, RandomGenerator random) {
        this.topology = topology;
        this.loop = loop;
        this.random = random;
    }

    @Override
    public void setReceiver(Receiver receiver) {
        this.receiver = receiver;
    }

    @Override
    public void keepConnected(String peer) {}

    @Override
    public void send(String node, Envelope message) {
        Envelope request = copyThroughBytes(message);
        Envelope.Builder reply = Protos.createReply(request);
        switch (request.getMessageCase()) {
            case STATUS_QUERY -> reply.setNodeStatus(createStatus(node, request.getShard()));
            case READ_REQUEST -> reply.setReadReply(answerReads(request.getReadRequest()));
            case CLAIM_REQUEST ->
                reply.setClaimReply(
                        ClaimReply.newBuilder().setStatus(WriteStatus.COMMITTED).setEpoch(EPOCH));
            case WRITE_REQUEST -> reply.setWriteReply(answerWrites(request.getWriteRequest()));
            default -> {
                return;
            }
        }
        loop.execute(() -> receiver.receive(node, copyThroughBytes(reply.build())));
    }

    private static Envelope copyThroughBytes(Envelope envelope) {
        return Protos.parse(Envelope.parser(), envelope.toByteString());
    }

    private NodeStatus.Builder createStatus(String node, int shard) {
        String primary = topology.getNodes(shard).getFirst().name();
        return NodeStatus.newBuilder()
                .setRole(node.equals(primary) ? NodeStatus.Role.PRIMARY : NodeStatus.Role.REPLICA)
                .setEpoch(EPOCH)
                .setPrimary(primary)
                .setApplied(APPLIED)
                .setStalenessMs(random.nextInt(1_000));
    }

    private ReadReply.Builder answerReads(ReadRequest request) {
        ReadReply.Builder reply = ReadReply.newBuilder()
                .setApplied(APPLIED)
                .setStalenessMs(random.nextInt(200))
                .setLagging(random.nextInt(20) == 0)
                .setFollowsChanges(random.nextInt(20) != 0);
        for (int index = 0; index < request.getQueriesCount(); index++) {
            reply.addResults(answerQuery(request.getQueries(index)).setIndex(index));
        }
        return reply;
    }

    /** Some queries are refused, as in a failover. Otherwise the first real refusal would discard the compiled code. */
    private ReadResult.Builder answerQuery(ReadQuery query) {
        ReadResult.Builder result = ReadResult.newBuilder()
                .setStatus(
                        switch (random.nextInt(100)) {
                            case 0, 1 -> ReadResult.Status.NOT_FOUND;
                            case 2 -> ReadResult.Status.TOO_STALE;
                            case 3 -> ReadResult.Status.UNAVAILABLE;
                            default -> ReadResult.Status.FOUND;
                        });
        if (result.getStatus() != ReadResult.Status.FOUND) {
            return result;
        }
        switch (query.getKind()) {
            case CLAIM -> result.setClaimAccountId("account-" + random.nextInt(1_000_000));
            case ACCOUNT ->
                result.setAccount(StoredAccount.newBuilder()
                        .setPayoutCount(1)
                        .setVersionEpoch(EPOCH)
                        .setVersion(drawPosition())
                        .addTotals(Total.newBuilder()
                                .setCurrency("USD")
                                .setState(drawState())
                                .setCount(1)
                                .setAmountLow(drawPosition())));
            case PAYOUT, ACCOUNT_PAYOUTS ->
                result.addPayouts(createPayout(createBody(query)).build().toByteString());
            case TOKEN_ONLY, UNRECOGNIZED -> {}
        }
        return result.setCurrentEpoch(EPOCH).setCurrentPosition(END_POSITION).setStalenessUs(random.nextInt(100_000));
    }

    private WriteReply.Builder answerWrites(WriteRequest request) {
        WriteReply.Builder reply = WriteReply.newBuilder().setStatus(WriteStatus.COMMITTED);
        for (PayoutWrite write : request.getWritesList()) {
            reply.addResults(WriteResult.newBuilder()
                    .setOutcome(random.nextInt(20) == 0 ? WriteResult.Outcome.REPLAYED : WriteResult.Outcome.CREATED)
                    .setPayout(createPayout(write.getBody()).build().toByteString()));
        }
        return reply;
    }

    private ByteString createBody(ReadQuery query) {
        return PayoutRequest.newBuilder()
                .setIdempotencyKey(query.getIdempotencyKey())
                .setAccountId(query.getAccountId())
                .setAmountMinor(random.nextInt(1, 1_000_000))
                .setCurrency("USD")
                .setDestination(Destination.newBuilder()
                        .setRoutingNumber("011000015")
                        .setAccountNumber("123456789")
                        .setHolderName("Warm Up"))
                .setReference("Wages")
                .build()
                .toByteString();
    }

    private StoredPayout.Builder createPayout(ByteString body) {
        PayoutRequest request = Protos.parse(PayoutRequest.parser(), body);
        PayoutState state = drawState();
        long position = drawPosition();
        return StoredPayout.newBuilder()
                .setEvidence(PayoutEvidence.newBuilder()
                        .setIdempotencyKey(request.getIdempotencyKey())
                        .setAccountId(request.getAccountId())
                        .setAmountMinor(request.getAmountMinor())
                        .setCurrency(request.getCurrency())
                        .setPayRunId(random.nextBoolean() ? "run" : "")
                        .setSubmittedBy("warm-up"))
                .setBody(body)
                .setState(state)
                .setReceiptId(state == PayoutState.PAID ? "receipt-" + position : "")
                .setCommitEpoch(EPOCH)
                .setCommitPosition(position)
                .setVersionEpoch(EPOCH)
                .setVersion(position)
                .setCreatedAtMs(loop.currentTimeMillis() - position)
                .setUpdatedAtMs(loop.currentTimeMillis());
    }

    private PayoutState drawState() {
        return random.nextBoolean() ? PayoutState.PAID : PayoutState.PENDING;
    }

    private long drawPosition() {
        return random.nextLong(1, END_POSITION);
    }
}
