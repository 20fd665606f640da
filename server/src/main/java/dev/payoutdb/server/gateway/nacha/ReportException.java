package dev.payoutdb.server.gateway.nacha;

import org.jspecify.annotations.Nullable;

/** A report of the bank is malformed, or contradicts the files that were sent. */
final class ReportException extends Exception {
    private static final long serialVersionUID = 1;

    ReportException(long lineNumber, String reason) {
        this(lineNumber, reason, null);
    }

    ReportException(long lineNumber, String reason, @Nullable Exception cause) {
        super("line %d: %s".formatted(lineNumber, reason), cause);
    }
}
