package dev.payoutdb.cli.support;

/** A failure that the command reports in one line, without a stack trace. The exit code is 1 by default. */
public class CommandException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final int exitCode;

    public CommandException(String message) {
        this(1, message);
    }

    public CommandException(int exitCode, String message) {
        super(message);
        this.exitCode = exitCode;
    }

    public CommandException(String message, Throwable cause) {
        super(message, cause);
        exitCode = 1;
    }

    public int getExitCode() {
        return exitCode;
    }
}
