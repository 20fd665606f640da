package dev.payoutdb.core.session;

/** A session token is malformed, or belongs to another cluster. The message may be shown to the client. */
public final class InvalidTokenException extends Exception {
    private static final long serialVersionUID = 1;

    InvalidTokenException(String message) {
        super(message, null, false, false);
    }
}
