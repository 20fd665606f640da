package dev.payoutdb.cli.deployment;

import com.google.common.collect.Iterables;
import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.config.ProcessConfig;
import dev.payoutdb.server.config.ProviderConfig;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.server.security.DeploymentSecrets;
import dev.payoutdb.server.security.ProcessSecrets;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Generates a deployment's secrets. */
@Command(
        name = "init",
        description = {
            "Check a topology, and generate its certificates and credentials.",
            "It keeps the secrets that exist, so run it again after adding a process."
        })
public final class InitCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private TopologyOption topology;

    @Option(
            names = "--bank-token-file",
            paramLabel = "FILE",
            description = "The bank credential, which is copied to the gateways only.")
    private @Nullable Path bankTokenFile;

    @Option(
            names = "--output-directory",
            paramLabel = "DIRECTORY",
            description = "Default: the topology's secrets_directory.")
    private @Nullable Path outputDirectory;

    @Override
    public Integer call() throws IOException {
        TopologyFile file = TopologyFile.read(topology.getPath());
        Path directory = outputDirectory == null ? file.resolveSecretsDirectory(topology.getPath()) : outputDirectory;
        DeploymentSecrets.generate(file, directory, bankTokenFile == null ? null : readBankToken(bankTokenFile));
        PrintWriter output = spec.commandLine().getOut();
        output.printf(
                "The secrets of %d processes are in %s:%n", file.processes().size(), directory);
        output.println("  processes/NAME/  copy each to the machine of that process, and to no other");
        output.println("  clients/         API tokens, and the certificate that HTTPS clients trust");
        output.println("  authority/       the keys that issue certificates; keep them off the cluster's machines");
        for (ProcessConfig gateway : file.getProcesses(ProcessKind.GATEWAY)) {
            ProcessSecrets secrets = ProcessSecrets.locate(directory, gateway.name());
            if (!Files.exists(secrets.getBankTokenFile(file.provider().tokenFile()))) {
                output.printf(
                        "%s has no bank credential. Run this command again with --bank-token-file.%n", gateway.name());
            }
            for (ProviderConfig retired : Iterables.skip(file.provider().listWithRetired(), 1)) {
                Path tokenFile = secrets.getBankTokenFile(retired.tokenFile());
                if (!Files.exists(tokenFile)) {
                    output.printf(
                            "%s has no credential for the retired provider %s. Copy %s from another gateway.%n",
                            gateway.name(), retired.url(), tokenFile.getFileName());
                }
            }
        }
        output.flush();
        return 0;
    }

    private static String readBankToken(Path file) throws IOException {
        String token = Files.readString(file).strip();
        if (token.isEmpty()) {
            throw new CommandException("--bank-token-file=%s is empty".formatted(file));
        }
        return token;
    }
}
