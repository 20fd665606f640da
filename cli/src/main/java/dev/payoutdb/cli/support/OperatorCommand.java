package dev.payoutdb.cli.support;

import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import java.io.IOException;

/** The base of the commands that need the {@code auditor} or {@code operator} role. */
public abstract class OperatorCommand extends ClientCommand {
    @Override
    public final Integer call() throws IOException, InterruptedException {
        try (PayoutdbClient client = new PayoutdbClient(createClientOptions(LocalClusterAccess::operatorToken))) {
            return run(client, client.createOperatorClient(), getTerminal());
        }
    }

    /** Runs the command, and returns its exit code. */
    protected abstract int run(PayoutdbClient client, OperatorClient operator, Terminal terminal)
            throws IOException, InterruptedException;
}
