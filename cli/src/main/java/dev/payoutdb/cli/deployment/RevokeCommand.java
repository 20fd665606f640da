package dev.payoutdb.cli.deployment;

import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.config.CertificateGenerations;
import dev.payoutdb.server.config.ProcessConfig;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.server.security.DeploymentSecrets;
import dev.payoutdb.server.security.ProcessSecrets;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Revokes a process's certificates, and replaces its keys. */
@Command(
        name = "revoke",
        description = {
            "Revoke every certificate of a process whose key is exposed, and issue a new one.",
            "It changes the topology file, which takes effect as you distribute that."
        })
public final class RevokeCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private TopologyOption topology;

    @Option(names = "--name", required = true, paramLabel = "NAME", description = "The process.")
    private String name = "";

    @Option(
            names = "--secrets-directory",
            paramLabel = "DIRECTORY",
            description = "What 'init' generated. Default: the topology's secrets_directory.")
    private @Nullable Path secretsDirectory;

    @Override
    public Integer call() {
        TopologyFile file = TopologyFile.read(topology.getPath());
        ProcessConfig process = file.getProcess(name);
        Path directory = secretsDirectory == null ? file.resolveSecretsDirectory(topology.getPath()) : secretsDirectory;
        ProcessSecrets secrets = ProcessSecrets.locate(directory, name);
        X509Certificate certificate = secrets.readCertificate();
        String serialNumber = TopologyFile.formatSerialNumber(certificate);
        int generation =
                Math.max(file.getCertificateGeneration(name), CertificateGenerations.getGeneration(certificate)) + 1;
        TopologyFile next = file.withRevokedCertificate(serialNumber).withCertificateGeneration(name, generation);
        // The topology is written first, because the new certificate overwrites the only record of the serial number.
        next.write(topology.getPath());
        DeploymentSecrets.replaceKeys(next, directory, name);

        PrintWriter output = spec.commandLine().getOut();
        output.printf(
                "Revoked the certificate of %s with serial number %s, and all its earlier ones. Next:%n",
                name, serialNumber);
        output.printf("  Copy %s to every machine. Each process applies it within 2 s.%n", topology.getPath());
        output.printf("  Copy %s to the machine of %s, and restart it.%n", secrets.directory(), name);
        if (process.kind() == ProcessKind.COORDINATOR) {
            output.println(
                    "  ZooKeeper has a new authority. Copy the other coordinators' secrets too. Each applies them within 2 s.");
        }
        if (process.kind() == ProcessKind.GATEWAY) {
            output.println(
                    "  Revoke the bank credential at the bank, and run 'init --bank-token-file' with a new one.");
        }
        if (Files.exists(secrets.getHttpsCertificate())) {
            output.println("  HTTPS clients still trust the old HTTPS key. See 'Revocation' in docs/deployment.md.");
        }
        output.flush();
        return 0;
    }
}
