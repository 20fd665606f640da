package dev.payoutdb.client;

/** The entry point of the SDK. It is thread-safe, and holds the connections, so an application needs only one. */
public final class PayoutdbClient implements AutoCloseable {
    private final RequestExecutor executor;

    public PayoutdbClient(ClientOptions options) {
        executor = new RequestExecutor(options);
    }

    /** Opens a session that has seen nothing. This makes no request. */
    public Session openSession() {
        return new Session(executor, new SessionTokens(), null);
    }

    /** Opens a session that continues from {@link Session#getToken}, also of another process. */
    public Session openSession(String token) {
        Session session = openSession();
        session.mergeToken(token);
        return session;
    }

    /** Returns the operations of the {@code auditor} and {@code operator} roles. */
    public OperatorClient createOperatorClient() {
        return new OperatorClient(executor);
    }

    /** Closes the connections. Requests in progress fail. */
    @Override
    public void close() {
        executor.close();
    }
}
