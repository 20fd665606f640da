package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.model.PinState;
import java.io.IOException;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The base of {@code pin} and {@code unpin}. */
public abstract class PlacementCommand extends OperatorCommand {
    @ArgGroup(multiplicity = "1")
    ShardSelection selection;

    @Mixin
    ReasonOption reason;

    abstract PinState changePin(OperatorClient operator, int shard);

    @Override
    protected final int run(PayoutdbClient client, OperatorClient operator, Terminal terminal)
            throws IOException, InterruptedException {
        return BulkAction.run(
                terminal,
                json,
                selection.selectShards(operator),
                shard -> "shard " + shard.shard(),
                shard -> changePin(operator, shard.shard()),
                state -> state.pinned() ? "primary pinned" : "primary unpinned");
    }

    /** Stops the return. */
    @Command(name = "pin", description = "Keep the primary role from returning to the preferred site.")
    public static final class PinCommand extends PlacementCommand {
        @Override
        PinState changePin(OperatorClient operator, int shard) {
            return operator.pinPrimary(shard, reason.text);
        }
    }

    /** Permits the return. */
    @Command(name = "unpin", description = "Let the primary role return to the preferred site.")
    public static final class UnpinCommand extends PlacementCommand {
        @Override
        PinState changePin(OperatorClient operator, int shard) {
            return operator.unpinPrimary(shard, reason.text);
        }
    }
}
