package dev.payoutdb.cli.support;

import dev.payoutdb.core.text.ControlCharacters;
import java.io.BufferedReader;
import java.io.Console;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine;

/** Prints results to standard output and notes to standard error. Every line passes through {@link ControlCharacters#escape}. */
public final class Terminal {
    private static final int FILE_TYPE_MASK = 0xF000;
    private static final int FILE_TYPE_PIPE = 0x1000;
    /** Some shells connect a pipeline with sockets. */
    private static final int FILE_TYPE_SOCKET = 0xC000;

    private final PrintWriter output;
    private final PrintWriter errorOutput;

    public Terminal(CommandLine commandLine) {
        output = commandLine.getOut();
        errorOutput = commandLine.getErr();
    }

    /** Returns whether standard input and standard output are a terminal. */
    public static boolean isInteractive() {
        return Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
    }

    public void printLine(String line) {
        output.println(ControlCharacters.escape(line));
        output.flush();
    }

    public void printTable(Table table) {
        table.formatLines().forEach(this::printLine);
    }

    /** Prints one line of JSON in ASCII, which is exact in any locale. */
    public void printJson(Object value) {
        StringBuilder line = new StringBuilder();
        Text.formatJson(value)
                .chars()
                .forEach(character ->
                        line.append(character < 0x80 ? Character.toString(character) : "\\u%04x".formatted(character)));
        printLine(line.toString());
    }

    public void printNote(String line) {
        errorOutput.println(ControlCharacters.escape(line));
        errorOutput.flush();
    }

    /** Returns whether standard output is closed, as after {@code | head}. */
    public boolean isOutputClosed() {
        return output.checkError() || System.out.checkError();
    }

    /** Returns whether a write to standard output has failed, other than because the reader of a pipe has exited. */
    public boolean hasOutputFailed() {
        return isOutputClosed() && !isOutputPiped();
    }

    private static boolean isOutputPiped() {
        try {
            int fileType = (int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & FILE_TYPE_MASK;
            return fileType == FILE_TYPE_PIPE || fileType == FILE_TYPE_SOCKET;
        } catch (IOException | UnsupportedOperationException _) {
            return false;
        }
    }

    public void clearScreen() {
        output.print("\033[H\033[2J");
    }

    /** Starts a progress bar. {@code totalCount} is 0 if it is unknown. */
    public Progress startProgress(String label, long totalCount) {
        return new Progress(errorOutput, isInteractive(), label, totalCount);
    }

    /** Shows {@code question}, and throws unless {@code isConfirmed} or standard input gives {@code expectedAnswer}. */
    public void confirm(boolean isConfirmed, String question, String expectedAnswer) throws IOException {
        if (isConfirmed) {
            return;
        }
        errorOutput.print(ControlCharacters.escape("%s Type '%s' to continue: ".formatted(question, expectedAnswer)));
        errorOutput.flush();
        String answer = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
        if (answer == null || !answer.strip().equalsIgnoreCase(expectedAnswer)) {
            printNote("");
            throw new CommandException(
                    ExitCodes.REFUSED, "Not confirmed, and nothing was changed. A script can pass --yes.");
        }
    }
}
