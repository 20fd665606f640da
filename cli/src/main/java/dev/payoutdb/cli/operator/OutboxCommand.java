package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.model.OutboxState;
import java.io.IOException;
import java.util.function.IntFunction;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Pauses and resumes payments. */
@Command(
        name = "outbox",
        description = "Pause or resume sending payouts to the bank.",
        subcommands = {OutboxCommand.PauseCommand.class, OutboxCommand.ResumeCommand.class})
public final class OutboxCommand {
    private OutboxCommand() {}

    abstract static class ChangeCommand extends OperatorCommand {
        @ArgGroup(multiplicity = "1")
        ShardSelection selection;

        @Mixin
        ReasonOption reason;

        abstract IntFunction<OutboxState> createChange(OperatorClient operator);

        @Override
        protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal)
                throws IOException, InterruptedException {
            IntFunction<OutboxState> change = createChange(operator);
            return BulkAction.run(
                    terminal,
                    json,
                    selection.selectShards(operator),
                    shard -> "shard " + shard.shard(),
                    shard -> change.apply(shard.shard()),
                    state -> state.outboxPaused() ? "outbox paused" : "outbox resumed");
        }
    }

    @Command(
            name = "pause",
            description = "Stop sending. Payouts are still accepted, and committed batches are still sent.")
    static final class PauseCommand extends ChangeCommand {
        @Override
        IntFunction<OutboxState> createChange(OperatorClient operator) {
            return shard -> operator.pauseOutbox(shard, reason.text);
        }
    }

    @Command(
            name = "resume",
            description =
                    "Undo the pauses from before this command. A ledger that is not signed off still holds the outbox.")
    static final class ResumeCommand extends ChangeCommand {
        @Option(
                names = "--confirm-undelivered",
                description = "Confirm that no pending payout was paid by other means. ACH files need it.")
        boolean confirmsUndelivered;

        @Override
        IntFunction<OutboxState> createChange(OperatorClient operator) {
            long startedAtNanos = getStartedAtNanos();
            return shard -> confirmsUndelivered
                    ? operator.resumeUndeliveredOutbox(shard, reason.text, startedAtNanos)
                    : operator.resumeOutbox(shard, reason.text, startedAtNanos);
        }
    }
}
