package dev.payoutdb.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.CoordinatorRequest;
import dev.payoutdb.core.proto.DeclareSite;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.Relay;
import dev.payoutdb.core.proto.TakeEpoch;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.config.TestTopologies;
import java.util.Arrays;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MessagePolicyTest {
    private static final Topology TOPOLOGY = TestTopologies.createTopology(2).toTopology();

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            handover       | gateway      | node-1-0 node-1-1
            batch_query    | gateway      | node-1-0 node-1-1
            receipt_read   | gateway      | node-1-0 node-1-1
            seal           | witness-east | node-1-0 node-1-1 coordinator-east coordinator-west coordinator-central
            witness_append | witness-east | node-1-0 node-1-1
            chunk_read     | witness-east | node-1-0 node-1-1 witness-east witness-west witness-central
            fetch          | node-1-0     | node-1-0 node-1-1
            snapshot_read  | node-1-0     | node-1-0 node-1-1 router
            claim_scan     | node-1-0     | node-0-0 node-0-1 node-1-0 node-1-1
            write_request  | node-1-0     | router
            claim_request  | node-1-0     | node-0-0 node-0-1 node-1-0 node-1-1 router
            read_request   | node-1-0     | router
            admin_request  | node-1-0     | router
            batch_report   | node-1-0     | gateway
            """)
    void admitsOnlyTheListedSenders(String field, String receiver, String expectedSenders) {
        assertThat(listSenders(createEnvelope(field, 1), receiver)).isEqualTo(expectedSenders);
    }

    @Test
    void admitsReadsOfBodiesOnlyFromTheShardsNodes() {
        Envelope read = Envelope.newBuilder()
                .setShard(1)
                .setChunkRead(ChunkRead.newBuilder().setContent(ChunkRead.Content.BODIES))
                .build();
        assertThat(listSenders(read, "node-1-0")).isEqualTo("node-1-0 node-1-1");
    }

    @Test
    void distinguishesCoordinatorOperations() {
        assertThat(listCoordinatorSenders(CoordinatorRequest.newBuilder().setTakeEpoch(TakeEpoch.getDefaultInstance())))
                .isEqualTo("node-1-0 node-1-1");
        assertThat(listCoordinatorSenders(
                        CoordinatorRequest.newBuilder().setDeclareSite(DeclareSite.getDefaultInstance())))
                .isEqualTo("router");
        assertThat(listCoordinatorSenders(CoordinatorRequest.newBuilder())).isEmpty();
    }

    @Test
    void refusesAShardOutOfRangeAReceiverOfAnotherShardAndAnEmptyEnvelope() {
        assertThat(listSenders(createEnvelope("status_query", 2), "node-1-0")).isEmpty();
        assertThat(listSenders(createEnvelope("status_query", -1), "node-1-0")).isEmpty();
        assertThat(listSenders(createEnvelope("fetch", 0), "node-1-0")).isEmpty();
        assertThat(listSenders(Envelope.getDefaultInstance(), "node-0-0")).isEmpty();
    }

    @ParameterizedTest(name = "{0} for {2}, with peer={1}")
    @CsvSource(delimiter = '|', textBlock = """
            write_request | node-1-0 | gateway      | router
            write_request | router#3 | node-1-0     | gateway
            write_reply   | router#3 | gateway      | node-1-0 node-1-1
            write_reply   | node-1-0 | router       | gateway
            write_request | node-0-0 | gateway      | ''
            write_request | node-1-0 | witness-east | ''
            write_request | unknown  | gateway      | ''
            write_request | gateway  | node-1-0     | ''
            claim_request | node-0-0 | node-1-0     | ''
            read_request  | node-1-0 | gateway      | router
            read_request  | node-1-0 | witness-east | ''
            snapshot_read | router#3 | node-1-0     | ''
            seal          | node-1-0 | witness-east | ''
            relay         | node-1-0 | gateway      | ''
            """)
    void relaysOnlyBetweenARouterAndANodeThroughAGateway(
            String field, String peer, String receiver, String expectedSenders) {
        Relay.Builder relay = Relay.newBuilder()
                .setPeer(peer)
                .setContent(createEnvelope(field, 1).toByteString());

        assertThat(listSenders(Envelope.newBuilder().setRelay(relay).build(), receiver))
                .isEqualTo(expectedSenders);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            list_changes {}                                                        | gateway
            pay_run { cancel {} }                                                  | gateway
            act { actions { cancel_idempotency_key: "k" } }                        | gateway
            act { actions { set_outbox_paused: true } }                            | gateway
            act { actions { set_outbox_paused: false } }                           | ''
            act { actions { sign_off_ledger_epoch: 2 } }                           | ''
            act { actions { confirm_fence_ledger_epoch: 2 } }                      | ''
            act { actions { cancel_idempotency_key: "k" } actions { resolve {} } } | ''
            switchover {}                                                          | ''
            failover {}                                                            | ''
            """)
    void relaysNoDecisionOfAnOperatorThatCanReleaseAPayment(String request, String expectedSenders)
            throws TextFormat.ParseException {
        Relay.Builder relay = Relay.newBuilder()
                .setPeer("router#3")
                .setContent(Envelope.newBuilder()
                        .setShard(1)
                        .setAdminRequest(TextFormat.parse(request, AdminRequest.class))
                        .build()
                        .toByteString());

        assertThat(listSenders(Envelope.newBuilder().setRelay(relay).build(), "node-1-0"))
                .isEqualTo(expectedSenders);
    }

    private static Envelope createEnvelope(String fieldName, int shard) {
        Envelope.Builder envelope = Envelope.newBuilder().setShard(shard);
        FieldDescriptor field = Envelope.getDescriptor().findFieldByName(fieldName);
        Message message = envelope.newBuilderForField(field).build();
        return envelope.setField(field, message).build();
    }

    private static String listCoordinatorSenders(CoordinatorRequest.Builder request) {
        return listSenders(
                Envelope.newBuilder().setShard(1).setCoordinatorRequest(request).build(), "coordinator-east");
    }

    private static String listSenders(Envelope envelope, String receiver) {
        return Arrays.stream(ProcessKind.values())
                .flatMap(kind -> TOPOLOGY.getProcesses(kind).stream())
                .filter(sender -> MessagePolicy.isAuthorized(TOPOLOGY, sender, TOPOLOGY.getProcess(receiver), envelope))
                .map(ProcessSpec::name)
                .collect(Collectors.joining(" "));
    }
}
