package dev.payoutdb.cli.support;

import dev.payoutdb.client.PayoutdbException;

/** The exit codes of the client and operator commands, besides picocli's 0, 1 and 2. The JVM uses 3 when it is out of memory. */
public final class ExitCodes {
    public static final int OK = 0;
    public static final int FAILURE = 1;
    /** The command completed, and found something that needs an operator. */
    public static final int ATTENTION = 4;
    /** The input file is invalid, and nothing was sent. */
    public static final int INVALID_INPUT = 5;
    /** The cluster did not answer in time. A write's outcome may be unknown. */
    public static final int UNAVAILABLE = 6;
    /** The present state forbids the action, or the operator did not confirm it. */
    public static final int REFUSED = 7;

    public static final int UNAUTHORIZED = 8;
    public static final int NOT_FOUND = 9;

    private ExitCodes() {}

    public static int getExitCode(Exception error) {
        return switch (error) {
            case CommandException commandError -> commandError.getExitCode();
            case PayoutdbException.UnavailableException _ -> UNAVAILABLE;
            case PayoutdbException.PreconditionException _ -> REFUSED;
            case PayoutdbException.AuthorizationException _ -> UNAUTHORIZED;
            case PayoutdbException.NotFoundException _ -> NOT_FOUND;
            default -> FAILURE;
        };
    }
}
