package dev.payoutdb.cli.support;

import dev.payoutdb.client.ClientOptions;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import java.io.IOException;

/** The base of the commands that need the {@code auditor} or {@code operator} role. */
public abstract class OperatorCommand extends ClientCommand {
    @Override
    public final Integer call() throws IOException, InterruptedException {
        ClientOptions options = createClientOptions(LocalClusterAccess::operatorToken);
        configureClient(options);
        try (PayoutdbClient client = new PayoutdbClient(options)) {
            return run(client, client.createOperatorClient(), getTerminal());
        }
    }

    /** Lets the command change the {@code options} of its client. */
    protected void configureClient(ClientOptions options) {}

    /** Runs the command, and returns its exit code. */
    protected abstract int run(PayoutdbClient client, OperatorClient operator, Terminal terminal)
            throws IOException, InterruptedException;
}
