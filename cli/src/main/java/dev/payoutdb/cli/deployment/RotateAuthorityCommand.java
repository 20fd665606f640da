package dev.payoutdb.cli.deployment;

import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.server.security.AuthorityRotation;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs one step of the rotation of a certificate authority. */
@Command(
        name = "rotate-authority",
        description = {
            "Replace a certificate authority while the cluster runs.",
            "Run the steps trust, issue and retire, and install the secrets on every machine after each."
        })
public final class RotateAuthorityCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private TopologyOption topology;

    @Parameters(paramLabel = "STEP", description = "trust, issue or retire.")
    private AuthorityRotation.Step step = AuthorityRotation.Step.TRUST;

    @Option(names = "--authority", paramLabel = "NAME", description = "transport (default), zookeeper or https.")
    private AuthorityRotation.Purpose purpose = AuthorityRotation.Purpose.TRANSPORT;

    @Option(
            names = "--secrets-directory",
            paramLabel = "DIRECTORY",
            description = "What 'init' generated. Default: the topology's secrets_directory.")
    private @Nullable Path secretsDirectory;

    @Override
    public Integer call() {
        TopologyFile file = TopologyFile.read(topology.getPath());
        Path directory = secretsDirectory == null ? file.resolveSecretsDirectory(topology.getPath()) : secretsDirectory;
        new AuthorityRotation(file, directory, purpose).runStep(step);
        PrintWriter output = spec.commandLine().getOut();
        output.printf("Changed %s. Before any further step:%n", directory);
        output.println(
                switch (purpose) {
                    case TRANSPORT ->
                        "  Copy processes/NAME/transport-* to each machine. Each process applies them within 2 s.";
                    case ZOOKEEPER ->
                        "  Copy processes/NAME/zookeeper-* to the coordinators, one at a time. Each applies them within 2 s.";
                    case HTTPS ->
                        step == AuthorityRotation.Step.ISSUE
                                ? "  Copy processes/NAME/https-* to each machine, and restart the processes that 'status' names."
                                : "  Give clients/https-ca.pem to every HTTPS client.";
                });
        output.flush();
        return 0;
    }
}
