package dev.payoutdb.cli;

/** A failure that the command reports in one line, without a stack trace, and with exit code 1. */
public class CommandException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CommandException(String message) {
        super(message);
    }

    public CommandException(String message, Throwable cause) {
        super(message, cause);
    }
}
