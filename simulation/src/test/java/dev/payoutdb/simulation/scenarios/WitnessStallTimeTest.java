package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.proto.EmployerSettings;
import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.runtime.PacketFilter;
import dev.payoutdb.simulation.runtime.SimulatedEventLoop;
import dev.payoutdb.simulation.workload.Approver;
import dev.payoutdb.simulation.workload.Approver.Review;
import dev.payoutdb.simulation.workload.PayFileClient;
import dev.payoutdb.simulation.workload.PayFileClient.Outcome;
import java.util.ArrayList;
import java.util.List;

/** A primary whose witnesses are silent still knows the time. */
class WitnessStallTimeTest extends HoldScenario {
    private static final String RUN = Employers.toStoredId("acme", "january");
    private static final EmployerSettings SETTINGS = EmployerSettings.newBuilder()
            .setApprovalThresholds(
                    EmployerSettings.ApprovalThresholds.newBuilder().putAmountsByCurrency("USD", 1))
            .build();

    private void startPayrollWithLongTimeout(long seed) {
        startPayroll(seed, new ClusterConfig().set(Setting.FAILURE_TIMEOUT_MS, 5_000));
    }

    private PacketFilter stallWitnesses() {
        PacketFilter stall = network.holdPackets(packet -> packet.hasKind(MessageCase.WITNESS_APPEND_REPLY));
        cluster.runFor(1_200);
        return stall;
    }

    @SeededTest
    void datesAnApprovalDuringAStall(long seed) {
        startPayrollWithLongTimeout(seed);
        Wage wage = new Wage(Employers.toStoredId("acme", "dan"), "", 250_000, "5550201");
        runClient(createClient(List.of(wage.createRow(RUN, RUN + ":dan"))).setEmployerSettings(SETTINGS));
        Review review = reviewRun(RUN);
        List<PayFileReply> replies = new ArrayList<>();

        PacketFilter stall = stallWitnesses();
        long stalledAtMs = SimulatedEventLoop.getTrueTimeMs(cluster.getWorld());
        approver.approveRun(review, Approver.NAME, replies::add);
        cluster.runFor(400);
        stall.remove();
        runUntil("the approval is answered", () -> !replies.isEmpty());

        assertThat(replies.getFirst().getHolds(0).getHold().getReleases(0).getReleasedAtMs())
                .isBetween(stalledAtMs - MINUTE_MS, stalledAtMs + MINUTE_MS);
    }

    @SeededTest
    void acceptsAValidReleaseTimeDuringAStall(long seed) {
        startPayrollWithLongTimeout(seed);
        PayFileClient client = createClient(createRows("january", createSchedule(DAY_MS), List.of(ANN)));
        List<Outcome> outcomes = new ArrayList<>();
        this.<Boolean>awaitResult(onUploaded -> client.uploadFile(() -> onUploaded.accept(true), outcomes::add));

        PacketFilter stall = stallWitnesses();
        client.sealAndSubmit(outcomes::add);
        cluster.runFor(400);
        stall.remove();
        runUntil("the seal is answered", () -> !outcomes.isEmpty());

        assertThat(outcomes.getFirst().isAdmitted()).as("%s", outcomes).isTrue();
    }
}
