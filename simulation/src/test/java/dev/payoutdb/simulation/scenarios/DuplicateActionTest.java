package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.AdminResult.Code;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.OperatorActionList;
import dev.payoutdb.core.proto.OtherSystems;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.workload.Results;
import java.util.List;

/** An attempt of an action without a version reaches a router after another attempt has succeeded. */
class DuplicateActionTest extends Scenario {
    private static final OperatorAction PAUSE =
            OperatorAction.newBuilder().setSetOutboxPaused(true).build();

    @SeededTest
    void keepsTheOutboxOpenAfterAResumeAndAFailover(long seed) {
        start(seed);
        AdminResult paused = performAction(PAUSE, 1);
        assertThat(performAction(PAUSE, 1)).isEqualTo(paused);
        operator.setOutboxPaused(0, false);
        cluster.runFor(1_000);
        awaitPromotionAfter(cluster.getPrimary(0)::crash);
        awaitSignOff();

        assertThat(performAction(PAUSE, 1).getCode()).isEqualTo(Code.PRECONDITION_FAILED);

        awaitReceipts(List.of(writePayout()));
    }

    @SeededTest
    void undoesNoLaterPinOrDeclaration(long seed) {
        start(seed);
        List<OperatorAction> actions = List.of(
                OperatorAction.newBuilder().setSetPrimaryPinned(true).build(),
                OperatorAction.newBuilder().setSetPrimaryPinned(false).build(),
                OperatorAction.newBuilder()
                        .setDeclareOtherSystems(OtherSystems.newBuilder().addKeyPrefixes("legacy-"))
                        .build(),
                OperatorAction.newBuilder()
                        .setDeclareOtherSystems(OtherSystems.getDefaultInstance())
                        .build());
        for (int index = 0; index < actions.size(); index++) {
            assertThat(performAction(actions.get(index), index + 1).getCode()).isEqualTo(Code.OK);
        }

        for (int index = 0; index < actions.size(); index++) {
            assertThat(performAction(actions.get(index), index + 1).getCode())
                    .isEqualTo(index % 2 == 0 ? Code.PRECONDITION_FAILED : Code.OK);
        }
    }

    private AdminResult performAction(OperatorAction action, long actionId) {
        AdminRequest.Builder request = AdminRequest.newBuilder()
                .setAct(OperatorActionList.newBuilder().addActions(action).setActionId(actionId));
        Result<AdminReply> result = awaitResult(onResult -> operator.sendToPrimary(0, request, onResult));
        return Results.findValue(result).orElseThrow().getActionResults(0);
    }
}
