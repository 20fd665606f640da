package dev.payoutdb.cli.cluster;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.testbed.cluster.ClusterFile;
import dev.payoutdb.testbed.cluster.Rail;
import dev.payoutdb.testbed.demo.Demo;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the {@link Demo}. */
@Command(
        name = "demo",
        description =
                "Carries payrolls through three failovers on a local cluster. Exits with 1 if a promise is broken.")
public final class DemoCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Option(
            names = "--dir",
            paramLabel = "D",
            description =
                    "Keep the cluster's data and logs here. Default: a temporary directory, deleted after a success.")
    private @Nullable Path keptDirectory;

    @Option(
            names = "--rail",
            paramLabel = "http|nacha",
            description = "With nacha, the simulated bank takes ACH files over SFTP. Default: http.")
    private Rail rail = Rail.HTTP;

    @Override
    public Integer call() throws IOException {
        PrintWriter output = command.commandLine().getOut();
        Path directory = keptDirectory == null ? Files.createTempDirectory("payoutdb-demo-") : keptDirectory;
        if (Files.exists(directory.resolve(ClusterFile.FILE_NAME))) {
            throw new CommandException("%s already holds a cluster. The demo needs a new one.".formatted(directory));
        }
        if (!Demo.run(directory, keptDirectory == null, rail, output)) {
            throw new CommandException("The demo failed. The logs are in " + directory.resolve("logs"));
        }
        if (keptDirectory == null) {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        output.printf("%nThe demo passed.%n");
        return 0;
    }
}
