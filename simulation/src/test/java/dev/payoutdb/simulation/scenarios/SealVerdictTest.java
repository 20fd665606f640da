package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.PayFileFinding.Kind;
import dev.payoutdb.core.proto.PayFileId;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.proto.StoredPayFile.State;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.workload.PayFileClient;
import dev.payoutdb.simulation.workload.PayFileClient.Outcome;
import dev.payoutdb.simulation.workload.Results;
import java.util.ArrayList;
import java.util.List;

/** A refusal's findings stay readable, however late its reply is. */
class SealVerdictTest extends PayFileScenario {
    @SeededTest
    void answersAResentSealWithItsVerdict(long seed) {
        startPayroll(seed);
        pay(declareRun("january"), ANN, BOB);
        PacketFilter lateReplies = network.holdPackets(SealVerdictTest::isRefusal);
        List<Outcome> outcomes = new ArrayList<>();

        createClient(declareRun("copy"), ANN, BOB).payFile(outcomes::add);
        runUntil("the resent seal is answered", () -> lateReplies.getMatchCount() >= 2);
        lateReplies.remove();
        runUntil("the client has the findings", () -> !outcomes.isEmpty());

        assertFindings(outcomes.getFirst(), Kind.REPEATED_WAGE, Kind.REPEATED_WAGE);
        assertThat(outcomes.getFirst().reply().getFile().getAttempt()).isEqualTo(1);
    }

    @SeededTest
    void comparesARefusedFileAgainForANewSeal(long seed) {
        startPayroll(seed);
        pay(declareRun("january"), ANN, BOB);
        PayFileClient client = createClient(declareRun("copy"), ANN, BOB);
        runClient(client);

        Outcome outcome = awaitResult(client::sealAndSubmit);

        assertThat(outcome.reply().getFile().getAttempt()).isEqualTo(2);
    }

    @SeededTest
    void listsNoFindingsOfAFileWithoutAVerdict(long seed) {
        startPayroll(seed);
        PayFileId fileId = sendToHome(PayFileRequest.newBuilder().setCreate(declareRun("january")))
                .getFile()
                .getId();

        PayFileReply reply = sendToHome(PayFileRequest.newBuilder()
                .setFileId(fileId)
                .setListFindings(PayFileRequest.FindingListing.newBuilder().setLimit(10)));

        assertThat(reply.getError().getMessage()).contains("no verdict");
    }

    private static boolean isRefusal(Packet packet) {
        return packet.envelope().getAdminReply().getPayFile().getFile().getState() == State.REFUSED;
    }

    private PayFileReply sendToHome(PayFileRequest.Builder request) {
        Result<AdminReply> result = awaitResult(onResult -> operator.sendToPrimary(
                HOME_SHARD, AdminRequest.newBuilder().setPayFile(request.setEmployer("default")), onResult));
        return Results.findValue(result).orElseThrow().getPayFile();
    }
}
