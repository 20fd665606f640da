package dev.payoutdb.server.transport;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.payoutdb.core.AdminRequests;
import dev.payoutdb.core.Relays;
import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.CoordinatorRequest;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Relay;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Topology;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The lane of each message type, and which processes may send and receive it. */
public final class MessagePolicy {
    private static final Set<Envelope.MessageCase> RELAYED_TYPES = Sets.immutableEnumSet(
            Envelope.MessageCase.STATUS_QUERY,
            Envelope.MessageCase.NODE_STATUS,
            Envelope.MessageCase.CLAIM_REQUEST,
            Envelope.MessageCase.CLAIM_REPLY,
            Envelope.MessageCase.WRITE_REQUEST,
            Envelope.MessageCase.WRITE_REPLY,
            Envelope.MessageCase.READ_REQUEST,
            Envelope.MessageCase.READ_REPLY,
            Envelope.MessageCase.ADMIN_REQUEST,
            Envelope.MessageCase.ADMIN_REPLY);
    private static final Map<Envelope.MessageCase, Rule> RULES = new EnumMap<>(Envelope.MessageCase.class);

    static {
        for (Envelope.MessageCase type : Envelope.MessageCase.values()) {
            RULES.put(type, createRule(type));
        }
    }

    private enum Party {
        /** A node of the envelope's shard. */
        SHARD_NODE(ProcessKind.NODE),
        ANY_NODE(ProcessKind.NODE),
        /** A witness of any group, because a forced failover can give a shard another group. */
        WITNESS(ProcessKind.WITNESS),
        GATEWAY(ProcessKind.GATEWAY),
        ROUTER(ProcessKind.ROUTER),
        COORDINATOR(ProcessKind.COORDINATOR);

        private final ProcessKind kind;

        Party(ProcessKind kind) {
            this.kind = kind;
        }

        boolean includes(ProcessSpec process, int shard) {
            return process.kind() == kind && (this != SHARD_NODE || process.shard() == shard);
        }
    }

    private record Rule(Lane lane, List<Party> senders, List<Party> receivers) {
        Rule(Lane lane, Party sender, Party receiver) {
            this(lane, List.of(sender), List.of(receiver));
        }
    }

    private MessagePolicy() {}

    /** The switch has no default, so that a new message type does not compile until it has a rule. */
    private static Rule createRule(Envelope.MessageCase type) {
        List<Party> shardNode = List.of(Party.SHARD_NODE);
        List<Party> claimants = List.of(Party.ROUTER, Party.ANY_NODE);
        List<Party> logHolders = List.of(Party.SHARD_NODE, Party.WITNESS);
        List<Party> witnessReaders = List.of(Party.SHARD_NODE, Party.ROUTER);
        List<Party> promiseReaders = List.of(Party.WITNESS, Party.COORDINATOR);
        List<Party> snapshotReaders = List.of(Party.SHARD_NODE, Party.ROUTER);
        List<Party> statusReaders = List.of(Party.ANY_NODE, Party.GATEWAY, Party.ROUTER);
        List<Party> clusterReaders = List.of(Party.ANY_NODE, Party.WITNESS, Party.GATEWAY, Party.ROUTER);
        List<Party> healthReporters = List.of(Party.ANY_NODE, Party.WITNESS, Party.GATEWAY, Party.COORDINATOR);
        return switch (type) {
            case CLAIM_REQUEST -> new Rule(Lane.CONTROL, claimants, shardNode);
            case CLAIM_REPLY -> new Rule(Lane.CONTROL, shardNode, claimants);
            case WRITE_REQUEST, READ_REQUEST -> new Rule(Lane.CONTROL, Party.ROUTER, Party.SHARD_NODE);
            case WRITE_REPLY, READ_REPLY -> new Rule(Lane.CONTROL, Party.SHARD_NODE, Party.ROUTER);
            case ADMIN_REQUEST -> new Rule(Lane.BULK, Party.ROUTER, Party.SHARD_NODE);
            case ADMIN_REPLY -> new Rule(Lane.BULK, Party.SHARD_NODE, Party.ROUTER);
            case STATUS_QUERY -> new Rule(Lane.CONTROL, statusReaders, List.of(Party.ANY_NODE));
            case NODE_STATUS -> new Rule(Lane.CONTROL, shardNode, statusReaders);

            case SEAL -> new Rule(Lane.CONTROL, List.of(Party.SHARD_NODE, Party.COORDINATOR), List.of(Party.WITNESS));
            case WITNESS_APPEND -> new Rule(Lane.CONTROL, Party.SHARD_NODE, Party.WITNESS);
            case WITNESS_APPEND_REPLY -> new Rule(Lane.CONTROL, Party.WITNESS, Party.SHARD_NODE);
            case WITNESS_QUERY -> new Rule(Lane.CONTROL, witnessReaders, List.of(Party.WITNESS));
            case WITNESS_STATUS -> new Rule(Lane.CONTROL, List.of(Party.WITNESS), witnessReaders);
            case PROMISE_QUERY -> new Rule(Lane.CONTROL, promiseReaders, List.of(Party.WITNESS));
            case PROMISE_REPLY -> new Rule(Lane.CONTROL, List.of(Party.WITNESS), promiseReaders);
            case CHUNK_READ, CHUNK_PAGE -> new Rule(Lane.BULK, logHolders, logHolders);

            case SALVAGE_READ -> new Rule(Lane.BULK, shardNode, logHolders);
            case SALVAGE_PAGE -> new Rule(Lane.BULK, logHolders, shardNode);
            case FETCH -> new Rule(Lane.REPLICATION, shardNode, logHolders);
            case FETCH_REPLY -> new Rule(Lane.REPLICATION, logHolders, shardNode);
            case COPY_CONFIRMATION -> new Rule(Lane.REPLICATION, shardNode, shardNode);
            case SNAPSHOT_READ -> new Rule(Lane.REPLICATION, snapshotReaders, shardNode);
            case SNAPSHOT_PAGE -> new Rule(Lane.REPLICATION, shardNode, snapshotReaders);
            case FRESHNESS_PROBE,
                    FRESHNESS_REPLY,
                    FOLLOWER_REPORT,
                    PRIMARY_ANNOUNCEMENT,
                    SWITCHOVER_OFFER,
                    SWITCHOVER_PROBE,
                    SWITCHOVER_PROBE_REPLY,
                    SWITCHOVER_REQUEST,
                    LOG_SUMMARY_QUERY,
                    LOG_SUMMARY -> new Rule(Lane.CONTROL, shardNode, shardNode);
            case CLAIM_SCAN, CLAIM_SCAN_REPLY, WAGE_QUERY, WAGE_REPLY, RECEIPT_NOTICE, RECEIPT_NOTICE_REPLY ->
                new Rule(Lane.BULK, Party.ANY_NODE, Party.ANY_NODE);

            case PULL, BATCH_REPORT -> new Rule(Lane.CONTROL, Party.GATEWAY, Party.SHARD_NODE);
            case HANDOVER, BATCH_QUERY -> new Rule(Lane.CONTROL, Party.SHARD_NODE, Party.GATEWAY);
            case RECEIPT_READ -> new Rule(Lane.BULK, Party.SHARD_NODE, Party.GATEWAY);
            case RECEIPT_PAGE -> new Rule(Lane.BULK, Party.GATEWAY, Party.SHARD_NODE);

            case RECORDER_PROBE, GRANT_REQUEST -> new Rule(Lane.CONTROL, Party.GATEWAY, Party.WITNESS);
            case RECORDER_PROBE_REPLY, GRANT_REPLY -> new Rule(Lane.CONTROL, Party.WITNESS, Party.GATEWAY);
            case GRANT_QUERY -> new Rule(Lane.CONTROL, Party.SHARD_NODE, Party.WITNESS);
            case GRANT_REPORT -> new Rule(Lane.CONTROL, Party.WITNESS, Party.SHARD_NODE);

            case COORDINATOR_REQUEST -> new Rule(Lane.CONTROL, clusterReaders, List.of(Party.COORDINATOR));
            case ENSEMBLE_QUERY, ENSEMBLE_REPLY -> new Rule(Lane.CONTROL, Party.COORDINATOR, Party.COORDINATOR);
            case COORDINATOR_REPLY -> new Rule(Lane.CONTROL, List.of(Party.COORDINATOR), clusterReaders);
            case HEALTH_QUERY -> new Rule(Lane.CONTROL, List.of(Party.values()), healthReporters);
            case HEALTH_REPORT -> new Rule(Lane.CONTROL, healthReporters, List.of(Party.ROUTER));
            case CONFIGURATION_QUERY -> new Rule(Lane.CONTROL, shardNode, List.of(Party.WITNESS, Party.GATEWAY));
            case CONFIGURATION_REPORT -> new Rule(Lane.CONTROL, List.of(Party.WITNESS, Party.GATEWAY), shardNode);
            case RECORD_EXCHANGE ->
                new Rule(
                        Lane.CONTROL,
                        List.of(Party.COORDINATOR, Party.ROUTER),
                        List.of(Party.COORDINATOR, Party.ROUTER));
            // A relayed message has the rule of its content. An announcement belongs to its connection.
            case RELAY, VERSION_ANNOUNCEMENT, MESSAGE_NOT_SET -> new Rule(Lane.CONTROL, List.of(), List.of());
        };
    }

    public static Lane getLane(Envelope envelope) {
        return getRule(envelope.hasRelay() ? Relays.parseContent(envelope.getRelay()) : envelope)
                .lane();
    }

    /** Returns whether {@code receiver} may accept {@code envelope} from the authenticated {@code sender}. */
    public static boolean isAuthorized(Topology topology, ProcessSpec sender, ProcessSpec receiver, Envelope envelope) {
        if (envelope.hasRelay()) {
            return isRelayAuthorized(topology, sender, receiver, envelope.getRelay());
        }
        int shard = envelope.getShard();
        Rule rule = getRule(envelope);
        return shard >= 0
                && shard < topology.getShardCount()
                && includes(rule.senders(), sender, shard)
                && includes(rule.receivers(), receiver, shard)
                // A node serves BODIES from its whole state. A witness repairs its log, and needs only the recent
                // chunks.
                && (envelope.getChunkRead().getContent() != ChunkRead.Content.BODIES
                        || Party.SHARD_NODE.includes(sender, shard))
                && (!envelope.hasCoordinatorRequest() || mayRequest(sender, shard, envelope.getCoordinatorRequest()));
    }

    /** One end of each hop is a gateway, and the content must be allowed between the router and the node at the path's ends. */
    private static boolean isRelayAuthorized(Topology topology, ProcessSpec sender, ProcessSpec receiver, Relay relay) {
        ProcessSpec peer =
                topology.findProcess(Network.getProcessName(relay.getPeer())).orElse(null);
        boolean isFromGateway = sender.kind() == ProcessKind.GATEWAY;
        if (peer == null || isFromGateway == (receiver.kind() == ProcessKind.GATEWAY)) {
            return false;
        }
        ProcessSpec source = isFromGateway ? peer : sender;
        ProcessSpec destination = isFromGateway ? receiver : peer;
        Envelope content = Relays.parseContent(relay);
        return RELAYED_TYPES.contains(content.getMessageCase())
                && (!content.hasAdminRequest() || AdminRequests.mayRelay(content.getAdminRequest()))
                && (source.kind() == ProcessKind.ROUTER || destination.kind() == ProcessKind.ROUTER)
                && isAuthorized(topology, source, destination, content);
    }

    private static boolean mayRequest(ProcessSpec sender, int shard, CoordinatorRequest request) {
        return switch (request.getOperationCase()) {
            case TAKE_EPOCH, REGISTER_WITNESSES -> Party.SHARD_NODE.includes(sender, shard);
            case DECLARE_SITE -> Party.ROUTER.includes(sender, shard);
            case KEEP_FINAL_PROMISES -> Party.WITNESS.includes(sender, shard);
            case READ_CLUSTER -> true;
            case OPERATION_NOT_SET -> false;
        };
    }

    private static boolean includes(List<Party> parties, ProcessSpec process, int shard) {
        for (Party party : parties) {
            if (party.includes(process, shard)) {
                return true;
            }
        }
        return false;
    }

    private static Rule getRule(Envelope envelope) {
        return requireNonNull(RULES.get(envelope.getMessageCase()));
    }
}
