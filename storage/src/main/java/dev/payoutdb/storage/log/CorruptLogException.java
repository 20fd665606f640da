package dev.payoutdb.storage.log;

/** The valid entries or the files of a journal contradict each other, as if they came from different journals. */
public final class CorruptLogException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CorruptLogException(String message) {
        super(message);
    }

    public CorruptLogException(String message, Throwable cause) {
        super(message, cause);
    }
}
