package dev.payoutdb.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.EnsembleIdentity;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.EpochGrant;
import dev.payoutdb.core.proto.PromiseReply;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.config.TestTopologies;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EnsembleAdmissionTest implements Network, EventLoop {
    private static final Map<String, EnsembleIdentity> IDENTITIES = Map.of(
            "same", EnsembleIdentity.newBuilder().setId(7).build(),
            "restarted",
                    EnsembleIdentity.newBuilder()
                            .setId(7)
                            .setAwaitingAdmission(true)
                            .build(),
            "foreign", EnsembleIdentity.newBuilder().setId(8).build(),
            "formatted", EnsembleIdentity.newBuilder().setFormatted(true).build(),
            "empty", EnsembleIdentity.getDefaultInstance());

    private final List<Runnable> timers = new ArrayList<>();
    private final Topology topology = TestTopologies.createTopology(1).toTopology();
    private Receiver receiver;
    private boolean isAdmitted;

    @ParameterizedTest
    @CsvSource({
        "formatted,empty,true",
        "empty,formatted,true",
        "same,empty,true",
        "formatted,formatted,false",
        "formatted,foreign,false",
        "foreign,empty,false",
        "empty,empty,false"
    })
    void admitsMemberBesidePeers(String firstPeer, String secondPeer, boolean expected) {
        startMember("same");

        receiveReply("east", firstPeer);
        receiveReply("central", secondPeer);

        assertThat(isAdmitted).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "same,formatted,1,false",
        "formatted,silent,1,false",
        "same,formatted,0,true",
        "formatted,silent,0,true",
        "formatted,formatted,1,true",
        "formatted,empty,1,true",
        "same,empty,1,true",
        "same,silent,1,true",
        "restarted,empty,1,true",
        "restarted,silent,1,false",
        "silent,silent,1,false",
        "silent,silent,0,true"
    })
    void admitsFormattedMemberBesidePeers(String firstPeer, String secondPeer, long promisedEpoch, boolean expected) {
        startMember("formatted");

        receiveReply("east", firstPeer);
        receiveReply("central", secondPeer);
        receivePromises(0, promisedEpoch == 0 ? "unused" : "used");
        receivePromises(1, promisedEpoch == 0 ? "unused" : "used");
        receivePromises(2, promisedEpoch == 0 ? "unused" : "silent");
        List.copyOf(timers).forEach(Runnable::run);

        assertThat(isAdmitted).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "empty,empty,used,false",
        "empty,empty,silent,false",
        "unused,empty,silent,false",
        "unused,unused,used,false",
        "unused,unused,silent,false",
        "unused,unused,empty,true",
        "unused,unused,unused,true"
    })
    void admitsSecondFormattedMemberBesideWitnesses(String first, String second, String third, boolean expected) {
        startMember("formatted");

        receiveReply("east", "same");
        receiveReply("central", "formatted");
        receivePromises(0, first);
        receivePromises(1, second);
        receivePromises(2, third);
        List.copyOf(timers).forEach(Runnable::run);

        assertThat(isAdmitted).isEqualTo(expected);
    }

    @Test
    void admitsNoFormattedMemberThatNoProcessAnswers() {
        startMember("formatted");
        List.copyOf(timers).forEach(Runnable::run);
        assertThat(isAdmitted).isFalse();

        receiveReply("east", "same");

        assertThat(isAdmitted).isTrue();
    }

    @Test
    void admitsNoSecondFormattedMemberBeforeASlowWitnessShowsItsPromise() {
        startMember("formatted");
        receiveReply("east", "same");
        receiveReply("central", "formatted");
        receivePromises(0, "unused");
        receivePromises(1, "unused");
        List.copyOf(timers).forEach(Runnable::run);

        receivePromises(2, "used");

        assertThat(isAdmitted).isFalse();
    }

    private void receivePromises(int witnessIndex, String state) {
        if (state.equals("silent")) {
            return;
        }
        PromiseReply.Builder promises = PromiseReply.newBuilder()
                .putPromises(
                        0,
                        EpochGrant.newBuilder()
                                .setEpoch(state.equals("used") ? 1 : 0)
                                .build());
        if (state.equals("unused")) {
            promises.addUnusedShards(0);
        }
        receiver.receive(
                topology.getWitnesses(topology.getInitialWitnessGroup(0))
                        .get(witnessIndex)
                        .name(),
                Envelope.newBuilder().setPromiseReply(promises).build());
    }

    private void startMember(String identity) {
        new EnsembleAdmission(
                        new Environment("west", this, this, new Random(1), () -> topology, new SimpleMeterRegistry()),
                        IDENTITIES.get(identity),
                        () -> isAdmitted = true)
                .start();
    }

    private void receiveReply(String peer, String identity) {
        if (identity.equals("silent")) {
            return;
        }
        receiver.receive(
                peer,
                Envelope.newBuilder().setEnsembleReply(IDENTITIES.get(identity)).build());
    }

    @Override
    public void send(String peer, Envelope envelope) {}

    @Override
    public void keepConnected(String peer) {}

    @Override
    public void setReceiver(Receiver receiver) {
        this.receiver = receiver;
    }

    @Override
    public long nanoTime() {
        return 0;
    }

    @Override
    public long currentTimeMillis() {
        return 0;
    }

    @Override
    public void execute(Runnable task) {
        task.run();
    }

    @Override
    public Cancellable schedule(long delayMs, Runnable task) {
        timers.add(task);
        return () -> {};
    }

    @Override
    public void executeBlocking(Runnable work, Runnable onComplete) {
        throw new UnsupportedOperationException();
    }
}
