package dev.payoutdb.cli.csv;

/** A row that is refused. The message is the cause, without the row's number. */
public final class InvalidRowException extends Exception {
    private static final long serialVersionUID = 1;

    /** Creates an exception without a stack trace, because every row of a file may be invalid. */
    public InvalidRowException(String message) {
        super(message, null, false, false);
    }
}
