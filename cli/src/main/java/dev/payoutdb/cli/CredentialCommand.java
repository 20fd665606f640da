package dev.payoutdb.cli;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.server.security.Credential;
import dev.payoutdb.server.security.CredentialFile;
import dev.payoutdb.server.security.Role;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Manages the credentials of the HTTP API. */
@Command(
        name = "credential",
        description = {
            "Add, revoke or list the credentials of the HTTP API.",
            "Each router has its own credential file, and applies a change to it within a second."
        })
final class CredentialCommand {
    @Spec
    private CommandSpec spec;

    /** Selects the credential files. */
    static final class Target {
        @Option(names = "--dir", paramLabel = "D", description = "Every router of this local cluster.")
        private @Nullable Path clusterDirectory;

        @Option(names = "--secrets", paramLabel = "DIRECTORY", description = "Every router in this secrets directory.")
        private @Nullable Path secretsDirectory;

        @Option(names = "--file", paramLabel = "FILE", description = "One router's credentials.json.")
        private @Nullable Path file;

        List<CredentialFile> findFiles() throws IOException {
            if (file != null) {
                return List.of(new CredentialFile(file));
            }
            Path secrets =
                    clusterDirectory == null ? requireNonNull(secretsDirectory) : clusterDirectory.resolve("secrets");
            try (Stream<Path> processes = Files.list(secrets.resolve("processes"))) {
                List<CredentialFile> files = processes
                        .map(process -> process.resolve("credentials.json"))
                        .filter(Files::exists)
                        .sorted()
                        .map(CredentialFile::new)
                        .toList();
                if (files.isEmpty()) {
                    throw new CommandException(secrets + " has the secrets of no router.");
                }
                return files;
            }
        }
    }

    @Command(name = "add", description = "Add a credential, and print its token, which cannot be shown again.")
    void addCredential(
            @ArgGroup(multiplicity = "1") Target target,
            @Parameters(paramLabel = "NAME", description = "Recorded with the credential's operator actions.")
                    String name,
            @Option(
                            names = "--role",
                            required = true,
                            paramLabel = "ROLE",
                            description = "client, approver, auditor (read-only), operator or backup.")
                    Role role,
            @Option(
                            names = "--employer",
                            paramLabel = "ID",
                            split = ",",
                            description =
                                    "Limit a client, an approver or an auditor to these employers, or '*' for any one at a time. Default: the employer default, or the whole cluster for an auditor.")
                    @Nullable
                    List<String> employers)
            throws IOException {
        if (employers != null && employers.isEmpty()) {
            throw new ParameterException(spec.commandLine(), "--employer must name at least one employer");
        }
        spec.commandLine()
                .getOut()
                .println(CredentialFile.addToAll(
                        target.findFiles(), name, role, requireNonNullElse(employers, List.of())));
    }

    @Command(name = "revoke", description = "Revoke a credential.")
    void revokeCredential(@ArgGroup(multiplicity = "1") Target target, @Parameters(paramLabel = "NAME") String name)
            throws IOException {
        boolean found = false;
        List<String> failures = new ArrayList<>();
        for (CredentialFile file : target.findFiles()) {
            try {
                if (file.read().stream()
                        .anyMatch(credential -> credential.name().equals(name))) {
                    file.revoke(name);
                    spec.commandLine().getOut().printf("Revoked %s in %s%n", name, file.getPath());
                    found = true;
                }
            } catch (IOException error) {
                // The other routers must not keep accepting the credential because of this file.
                failures.add("Cannot revoke %s in %s: %s".formatted(name, file.getPath(), error));
            }
        }
        if (!failures.isEmpty()) {
            throw new CommandException(String.join("\n", failures));
        }
        if (!found) {
            throw new CommandException("There is no credential with name=" + name);
        }
    }

    @Command(name = "list", description = "List the credentials of each file.")
    void listCredentials(@ArgGroup(multiplicity = "1") Target target) throws IOException {
        PrintWriter output = spec.commandLine().getOut();
        for (CredentialFile file : target.findFiles()) {
            output.println(file.getPath());
            List<String> revokedHashes = file.readRevokedTokenHashes();
            for (Credential credential : file.read()) {
                if (revokedHashes.contains(credential.tokenSha256())) {
                    continue;
                }
                output.printf(
                        "  %-24s %-9s %s%s%n",
                        credential.name(),
                        credential.role().getLabel(),
                        credential.createdAt(),
                        credential.employers().isEmpty() ? "" : "  " + String.join(",", credential.employers()));
            }
        }
    }
}
