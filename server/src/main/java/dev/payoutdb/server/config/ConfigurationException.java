package dev.payoutdb.server.config;

/** An error in a file or an argument that the operator supplied. Its message is shown without a stack trace. */
public final class ConfigurationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ConfigurationException(String message) {
        super(message);
    }

    public ConfigurationException(String message, Throwable cause) {
        super(message, cause);
    }
}
