package dev.payoutdb.simulation.scenarios;

import dev.payoutdb.core.proto.Envelope.MessageCase;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowCommitTest extends Scenario {
    @ParameterizedTest
    @ValueSource(longs = {1_000, 1_300, 2_000})
    void sendsAlthoughEachCommitTakesLongerThanTheSendDeadline(long delayMs) {
        start(2, new ClusterConfig().set(Setting.FAILURE_TIMEOUT_MS, 10_000));
        Cancellable delay = network.slowPackets(packet -> packet.hasKind(MessageCase.WITNESS_APPEND), delayMs, 0);

        awaitReceipts(List.of(writePayout()));
        awaitReceipts(List.of(writePayout()));

        delay.cancel();
    }
}
