package dev.payoutdb.cli;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import dev.payoutdb.cli.audit.AuditCommand;
import dev.payoutdb.cli.backup.BackupCommand;
import dev.payoutdb.cli.backup.RestoreCommand;
import dev.payoutdb.cli.bench.BenchCommand;
import dev.payoutdb.cli.bench.ChaosCommand;
import dev.payoutdb.cli.cluster.ClusterCommand;
import dev.payoutdb.cli.cluster.DemoCommand;
import dev.payoutdb.cli.deployment.CheckAdapterCommand;
import dev.payoutdb.cli.deployment.FormatCommand;
import dev.payoutdb.cli.deployment.InitCommand;
import dev.payoutdb.cli.deployment.ProcessCommand;
import dev.payoutdb.cli.deployment.RevokeCommand;
import dev.payoutdb.cli.deployment.RotateAuthorityCommand;
import dev.payoutdb.cli.operator.ActionsCommand;
import dev.payoutdb.cli.operator.CancelCommand;
import dev.payoutdb.cli.operator.ChangesCommand;
import dev.payoutdb.cli.operator.ConfigurationCommand;
import dev.payoutdb.cli.operator.ConflictCommand;
import dev.payoutdb.cli.operator.EmployerCommand;
import dev.payoutdb.cli.operator.ExportCommand;
import dev.payoutdb.cli.operator.LedgerCommand;
import dev.payoutdb.cli.operator.OutboxCommand;
import dev.payoutdb.cli.operator.PayRunCommand;
import dev.payoutdb.cli.operator.PayoutCommand;
import dev.payoutdb.cli.operator.PlacementCommand;
import dev.payoutdb.cli.operator.PromotionCommand;
import dev.payoutdb.cli.operator.ReceiptsCommand;
import dev.payoutdb.cli.operator.ReissueCommand;
import dev.payoutdb.cli.operator.RejectedCommand;
import dev.payoutdb.cli.operator.SiteCommand;
import dev.payoutdb.cli.operator.StatusCommand;
import dev.payoutdb.cli.operator.UncertainCommand;
import dev.payoutdb.cli.operator.UpgradeCommand;
import dev.payoutdb.cli.operator.WriteOffCommand;
import dev.payoutdb.cli.pay.PayCommand;
import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.StartTimeSource;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.core.text.ControlCharacters;
import dev.payoutdb.server.config.ConfigurationException;
import dev.payoutdb.testbed.provider.ProviderMain;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The root of the command line. */
@Command(
        name = "payoutdb",
        description = "A sharded payout database with asynchronous replication and an exact gap ledger.",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        versionProvider = PayoutdbCommand.VersionProvider.class,
        usageHelpAutoWidth = true)
public final class PayoutdbCommand implements StartTimeSource {
    private static final List<Class<?>> PROCESS_COMMANDS = List.of(
            ProcessCommand.NodeCommand.class,
            ProcessCommand.WitnessCommand.class,
            ProcessCommand.GatewayCommand.class,
            ProcessCommand.RouterCommand.class,
            ProcessCommand.CoordinatorCommand.class);

    private final boolean ownsProcess;

    private PayoutdbCommand(boolean ownsProcess) {
        this.ownsProcess = ownsProcess;
    }

    /** It needs the testbed, which is not on the class path of a server process. */
    private static List<Class<?>> listSubcommands() {
        return List.of(
                DemoCommand.class,
                ClusterCommand.class,
                PayCommand.class,
                PayRunCommand.class,
                EmployerCommand.class,
                CancelCommand.class,
                ReissueCommand.class,
                WriteOffCommand.class,
                ChangesCommand.class,
                StatusCommand.class,
                LedgerCommand.class,
                UncertainCommand.class,
                RejectedCommand.class,
                ConflictCommand.class,
                ExportCommand.class,
                PayoutCommand.class,
                OutboxCommand.class,
                ConfigurationCommand.class,
                PromotionCommand.FailoverCommand.class,
                PromotionCommand.SwitchoverCommand.class,
                PlacementCommand.PinCommand.class,
                PlacementCommand.UnpinCommand.class,
                SiteCommand.class,
                UpgradeCommand.class,
                ActionsCommand.class,
                AuditCommand.class,
                ReceiptsCommand.class,
                BackupCommand.class,
                RestoreCommand.class,
                ProviderMain.class,
                InitCommand.class,
                RevokeCommand.class,
                RotateAuthorityCommand.class,
                FormatCommand.class,
                CheckAdapterCommand.class,
                ProcessCommand.NodeCommand.class,
                ProcessCommand.WitnessCommand.class,
                ProcessCommand.GatewayCommand.class,
                ProcessCommand.RouterCommand.class,
                ProcessCommand.CoordinatorCommand.class,
                CredentialCommand.class,
                BenchCommand.class,
                ChaosCommand.class,
                CommandLine.HelpCommand.class);
    }

    @Override
    public long getStartedAtNanos() {
        long uptimeMs = ownsProcess ? measureUptimeMs() : 0;
        return System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(uptimeMs);
    }

    /** Includes the time in {@code bin/payoutdb}, which may have built the program. */
    private static long measureUptimeMs() {
        long launcherStartMs = Long.getLong("payoutdb.start_time_us", Long.MAX_VALUE) / 1_000;
        return Math.max(ManagementFactory.getRuntimeMXBean().getUptime(), System.currentTimeMillis() - launcherStartMs);
    }

    public static void main(String[] arguments) {
        // Building the models of all subcommands takes as long as a short command itself.
        List<Class<?>> subcommands = findCommand(PROCESS_COMMANDS, arguments)
                .or(() -> findCommand(listSubcommands(), arguments))
                .<List<Class<?>>>map(List::of)
                .orElseGet(PayoutdbCommand::listSubcommands);
        System.exit(createCommandLine(subcommands, true).execute(arguments));
    }

    private static Optional<Class<?>> findCommand(List<Class<?>> commands, String[] arguments) {
        return commands.stream()
                .filter(type -> arguments.length > 0
                        && type != CommandLine.HelpCommand.class
                        && requireNonNull(type.getAnnotation(Command.class))
                                .name()
                                .equals(arguments[0]))
                .findFirst();
    }

    /** Returns the command line. It exits with 0 on success, 1 on a failure, 2 on a usage error, or one of {@link ExitCodes}. */
    public static CommandLine createCommandLine() {
        return createCommandLine(listSubcommands(), false);
    }

    private static CommandLine createCommandLine(List<Class<?>> subcommands, boolean ownsProcess) {
        CommandLine commandLine = new CommandLine(new PayoutdbCommand(ownsProcess));
        subcommands.forEach(commandLine::addSubcommand);
        return commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setExecutionStrategy(PayoutdbCommand::executeCommand)
                .setParameterExceptionHandler((error, _) -> reportUsageError(error))
                .setExecutionExceptionHandler((error, command, _) -> reportFailure(error, command.getErr()));
    }

    /** Replaces the exit codes that vouch for complete output if that output could not be written. */
    private static int executeCommand(ParseResult parseResult) {
        int exitCode = new CommandLine.RunLast().execute(parseResult);
        Terminal terminal = new Terminal(parseResult.asCommandLineList().getLast());
        if (!terminal.hasOutputFailed()) {
            return exitCode;
        }
        terminal.printNote(
                "error: Standard output could not be written, and is incomplete. Any change that the command made stays in effect.");
        return exitCode == ExitCodes.OK || exitCode == ExitCodes.ATTENTION ? ExitCodes.FAILURE : exitCode;
    }

    private static int reportUsageError(ParameterException error) {
        CommandLine command = error.getCommandLine();
        PrintWriter errorOutput = command.getErr();
        if (error.getMessage() != null && error.getMessage().startsWith("Missing required subcommand")) {
            command.usage(errorOutput);
            return ExitCode.USAGE;
        }
        errorOutput.println(ControlCharacters.escape("error: " + error.getMessage()));
        UnmatchedArgumentException.printSuggestions(error, errorOutput);
        errorOutput.printf(
                "Run '%s --help' for usage.%n", command.getCommandSpec().qualifiedName());
        return ExitCode.USAGE;
    }

    private static int reportFailure(Exception error, PrintWriter errorOutput) {
        // A message may have several lines, and may quote users' text.
        ("error: " + describeFailure(error))
                .lines()
                .map(ControlCharacters::escape)
                .forEach(errorOutput::println);
        if (System.getenv("PAYOUTDB_DEBUG") != null) {
            error.printStackTrace(errorOutput);
        }
        errorOutput.flush();
        return ExitCodes.getExitCode(error);
    }

    private static String describeFailure(Exception error) {
        if (error instanceof CommandException || error instanceof ConfigurationException) {
            return String.valueOf(error.getMessage());
        }
        // The message of a FileSystemException is only a path. Its class says what is wrong.
        if (error instanceof NoSuchFileException missing) {
            return missing.getFile() + " does not exist";
        }
        if (error instanceof AccessDeniedException denied) {
            return "Permission to access %s is denied".formatted(denied.getFile());
        }
        String message = error.getMessage() == null || error instanceof FileSystemException
                ? error.toString()
                : error.getMessage();
        Throwable cause = Throwables.getRootCause(error);
        return error.getCause() == null || message.contains(cause.toString()) ? message : message + " (" + cause + ")";
    }

    /** Reads the version from the jar's manifest. */
    static final class VersionProvider implements IVersionProvider {
        @Override
        public String[] getVersion() {
            String version = PayoutdbCommand.class.getPackage().getImplementationVersion();
            return new String[] {"payoutdb " + Objects.requireNonNullElse(version, "(unpackaged)")};
        }
    }
}
