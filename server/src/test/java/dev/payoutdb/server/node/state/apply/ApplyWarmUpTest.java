package dev.payoutdb.server.node.state.apply;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.gateway.ManualLoop;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ApplyWarmUpTest implements Network {
    /** The log is seeded, so this is the one that a standby applies. Test clusters skip it, because they have no optimizing compiler. */
    @Test
    void paysEveryPayoutWhileItIsPermitted() {
        ManualLoop loop = new ManualLoop();
        Topology topology = new Topology("test", List.of("group"), List.of(), false, Map.of());
        Environment environment =
                new Environment("node", loop, this, new Random(1), () -> topology, new SimpleMeterRegistry());
        long payoutCount = topology.getSetting(Setting.STANDBY_WARM_UP_PAYOUTS);
        AtomicBoolean isPermitted = new AtomicBoolean(true);
        List<Long> answeredCounts = new ArrayList<>();

        new ApplyWarmUp(environment, payoutCount, isPermitted::get, answeredCounts::add).startRound();
        loop.advance(10);
        isPermitted.set(false);
        loop.advance(60_000);
        assertThat(answeredCounts).isEmpty();

        isPermitted.set(true);
        loop.advance(60_000);
        assertThat(answeredCounts).containsExactly(payoutCount);
    }

    @Override
    public void send(String peer, Envelope envelope) {
        throw new AssertionError("The warm-up has sent a message to peer=" + peer);
    }

    @Override
    public void keepConnected(String peer) {}

    @Override
    public void setReceiver(Receiver receiver) {}
}
