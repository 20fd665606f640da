package dev.payoutdb.testbed.cluster;

/** An operation on a local cluster failed. The message is written for the user. */
public final class ClusterException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ClusterException(String message) {
        super(message);
    }

    public ClusterException(String message, Throwable cause) {
        super(message, cause);
    }
}
