package dev.payoutdb.server.router;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.session.SessionToken;
import org.junit.jupiter.api.Test;

class NodeDirectoryTest {
    private final ModelCluster cluster = new ModelCluster();

    @Test
    void primaryStatusIncludesEveryEarlierWrite() {
        for (int index = 0; index < 5; index++) {
            SessionToken token = cluster.pay("key-" + index, ModelCluster.createId("account", 0));
            assertThat(requireNonNull(awaitPrimaryReport().status())
                            .getApplied()
                            .getPosition())
                    .isGreaterThanOrEqualTo(token.getPoints(0).getFirst().getPosition());
        }
    }

    @Test
    void primaryThatDoesNotAnswerIsUnreachable() {
        cluster.runtime.dropFilter = _ -> true;
        assertThat(awaitPrimaryReport().reachable()).isFalse();
    }

    @Test
    void primaryIsUnreachableIfOnlyOtherMessagesArrive() {
        cluster.runtime.dropFilter = message -> message.envelope().hasStatusQuery();
        NodeReport report = cluster.await(callback -> {
            cluster.router.awaitPrimaryStatus(
                    0, _ -> callback.accept(cluster.router.getNodeReports(0).getFirst()));
            cluster.getNode(0, 0).learnEpoch();
        });
        assertThat(report.reachable()).isFalse();
    }

    private NodeReport awaitPrimaryReport() {
        return cluster.await(callback -> cluster.router.awaitPrimaryStatus(
                0, _ -> callback.accept(cluster.router.getNodeReports(0).getFirst())));
    }
}
