package dev.payoutdb.server.node.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.Protos;
import org.junit.jupiter.api.Test;

class OperatorActionsTest {
    @Test
    void givesAnotherVersionToAPauseAtAReusedPosition() {
        assertThat(OperatorActions.computePauseVersion(Protos.createPoint(2, 7)))
                .isNotEqualTo(OperatorActions.computePauseVersion(Protos.createPoint(1, 7)));
    }
}
