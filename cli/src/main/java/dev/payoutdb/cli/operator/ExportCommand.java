package dev.payoutdb.cli.operator;

import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.OperatorCommand;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.model.PayoutState;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Exports the payouts of all shards. */
@Command(name = "export", description = "Write all payouts, or those of a time range, with their totals.")
public final class ExportCommand extends OperatorCommand {
    @Option(names = "--shard", paramLabel = "N", description = "Only this shard.")
    private @Nullable Integer shard;

    @Option(
            names = "--state",
            paramLabel = "STATE",
            description = "Only pending, uncertain, paid, declined or cancelled payouts.")
    private @Nullable PayoutState state;

    @Mixin
    private ExportOptions export;

    @Override
    protected boolean isLongRunning() {
        return true;
    }

    @Override
    protected int run(PayoutdbClient client, OperatorClient operator, Terminal terminal) throws IOException {
        export.saveExport(operator.exportPayouts(shard, state), 0, terminal, json);
        return ExitCodes.OK;
    }
}
