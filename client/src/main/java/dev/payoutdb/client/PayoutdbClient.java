package dev.payoutdb.client;

/** The entry point of the SDK. It is thread-safe, and holds the connections, so an application needs only one. */
public final class PayoutdbClient implements AutoCloseable {
    private final RequestExecutor executor;

    public PayoutdbClient(ClientOptions options) {
        executor = new RequestExecutor(options);
    }

    private PayoutdbClient(RequestExecutor executor) {
        this.executor = executor;
    }

    /** Returns a client that acts for {@code employer}. It shares this one's connections, so close only this one. This makes no request. */
    public PayoutdbClient forEmployer(String employer) {
        return new PayoutdbClient(new RequestExecutor(executor, ClientOptions.requireEmployer(employer)));
    }

    public EmployerClient createEmployerClient() {
        return new EmployerClient(executor);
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
