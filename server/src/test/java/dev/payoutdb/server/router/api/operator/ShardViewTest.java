package dev.payoutdb.server.router.api.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.NodeStatus.Role;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.server.router.NodeReport;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ShardViewTest {
    @Test
    void reportsNoPrimaryWhileOnlyADeposedOneAnswers() {
        ShardView view = createView(
                createReport("old", Role.PRIMARY, 1, 900, true), createReport("new", Role.PRIMARY, 2, 950, false));

        assertThat(view.getEpoch()).isEqualTo(2);
        assertThat(view.findPrimary()).isEmpty();
    }

    @Test
    void failsOverToTheStandbyButForcesTheNodeThatIsFurthestAhead() {
        ShardView view = createView(
                createReport("primary", Role.PRIMARY, 1, 900, false),
                createReport("standby", Role.STANDBY, 1, 100, true),
                createReport("replica", Role.REPLICA, 1, 800, true));

        assertThat(view.findFailoverTarget().orElseThrow().process().name()).isEqualTo("standby");
        assertThat(view.findForcedFailoverTarget().orElseThrow().process().name())
                .isEqualTo("replica");
    }

    @Test
    void failsOverToTheBestReplicaWithoutAStandby() {
        ShardView view = createView(
                createReport("primary", Role.PRIMARY, 1, 900, true),
                createReport("standby", Role.STANDBY, 1, 850, false),
                createReport("behind", Role.REPLICA, 1, 100, true),
                createReport("ahead", Role.REPLICA, 1, 800, true));

        assertThat(view.findFailoverTarget().orElseThrow().process().name()).isEqualTo("ahead");
    }

    @Test
    void doesNotFailOverToAnEmptyStandby() {
        ShardView view = createView(
                createReport("primary", Role.PRIMARY, 1, 900, true),
                createReport("standby", Role.STANDBY, 1, 0, true),
                createReport("replica", Role.REPLICA, 1, 800, true));

        assertThat(view.findFailoverTarget().orElseThrow().process().name()).isEqualTo("replica");
    }

    private static ShardView createView(NodeReport... reports) {
        return new ShardView(0, List.of(reports), Optional.empty());
    }

    private static NodeReport createReport(String name, Role role, long epoch, long position, boolean reachable) {
        NodeStatus.Builder status =
                NodeStatus.newBuilder().setRole(role).setEpoch(epoch).setApplied(Protos.createPoint(epoch, position));
        if (position > 0) {
            status.setStalenessMs(100);
        }
        return new NodeReport(new ProcessSpec(name, ProcessKind.NODE, "east", 0, ""), status.build(), reachable, 0, 1);
    }
}
