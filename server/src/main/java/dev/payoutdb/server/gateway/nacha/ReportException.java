package dev.payoutdb.server.gateway.nacha;

/** A report of the bank is malformed, or contradicts the files that were sent. */
final class ReportException extends Exception {
    private static final long serialVersionUID = 1;

    ReportException(String reason) {
        super(reason);
    }

    ReportException(long lineNumber, String reason) {
        this("line %d: %s".formatted(lineNumber, reason));
    }

    ReportException(long lineNumber, String reason, Exception cause) {
        super("line %d: %s".formatted(lineNumber, reason), cause);
    }
}
