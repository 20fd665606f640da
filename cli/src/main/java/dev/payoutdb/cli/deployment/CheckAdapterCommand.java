package dev.payoutdb.cli.deployment;

import com.google.common.base.Strings;
import dev.payoutdb.cli.bank.BlockingAdapter;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.BankProviderConfig;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs {@link AdapterContract}. */
@Command(
        name = "check-adapter",
        description =
                "Test a bank adapter against the bank's sandbox, with three payouts of 0.01 USD. Exits with 1 if a rule is broken.")
public final class CheckAdapterCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @Option(names = "--adapter", paramLabel = "NAME", description = "The adapter's name. Default: ${DEFAULT-VALUE}.")
    private String adapterName = BankProviderConfig.DEFAULT_ADAPTER;

    @Option(names = "--sandbox-url", paramLabel = "U", required = true, description = "The bank's test system.")
    private URI url;

    @Option(
            names = "--token-file",
            paramLabel = "F",
            required = true,
            description = "The file with the sandbox's token.")
    private Path tokenFile;

    @Option(
            names = "--key-length",
            paramLabel = "N",
            description = "The length of your longest key, which the bank must keep. Default: ${DEFAULT-VALUE}.")
    private int keyLength = 64;

    @Option(names = "--yes", description = "Do not ask for confirmation.")
    private boolean isConfirmed;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws Exception {
        Terminal terminal = new Terminal(spec.commandLine());
        BankProviderConfig config = new BankProviderConfig(
                adapterName, url, Files.readString(tokenFile).strip(), new BankProvider.Limits(1, 0));
        terminal.confirm(isConfirmed, "This submits three payouts of 0.01 USD to " + url + ".", "yes");
        try (BlockingAdapter adapter = new BlockingAdapter(config, TIMEOUT, terminal)) {
            new AdapterContract(adapter, TIMEOUT)
                    .verifyRules(createRequest(), rule -> terminal.printLine("OK  " + rule));
        }
        return ExitCodes.OK;
    }

    private PayoutRequest createRequest() {
        return PayoutRequest.newBuilder()
                .setIdempotencyKey(Strings.padEnd("Check-%08x".formatted(new SecureRandom().nextInt()), keyLength, 'x'))
                .setAccountId("adapter-check")
                .setAmountMinor(1)
                .setCurrency("USD")
                .setDestination(Destination.newBuilder()
                        .setRoutingNumber("011000015")
                        .setAccountNumber("000123456789")
                        .setHolderName("Zoë Example"))
                .build();
    }
}
