package dev.payoutdb.client;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.payoutdb.client.model.Employer;
import dev.payoutdb.client.model.EmployerSettings;

/** Reads and changes employers. It is thread-safe. Methods throw {@link PayoutdbException}. */
public final class EmployerClient {
    private final RequestExecutor executor;

    record Update(long expectedVersion, @JsonUnwrapped EmployerSettings settings) {}

    EmployerClient(RequestExecutor executor) {
        this.executor = executor;
    }

    /** Any credential may read its own employers. */
    public Employer getEmployer(String employer) {
        return executor.execute(
                new ApiRequest(ApiRequest.Kind.READ, getPath(employer), null), new SessionTokens(), Employer.class);
    }

    /** Lists the employers that were added, by ID. */
    public Listing<Employer> listEmployers() {
        return executor.list("/v1/employers", new SessionTokens(), Employer.class);
    }

    /** Adds an employer. A repetition succeeds until the employer is updated, and other settings get {@code version_conflict}. */
    public Employer addEmployer(String employer, EmployerSettings settings) {
        return updateEmployer(employer, 0, settings);
    }

    /** Replaces all settings of an employer that has {@code expectedVersion}. */
    public Employer updateEmployer(String employer, long expectedVersion, EmployerSettings settings) {
        return executor.execute(
                new ApiRequest(
                        ApiRequest.Kind.IDEMPOTENT_WRITE, getPath(employer), new Update(expectedVersion, settings)),
                new SessionTokens(),
                Employer.class);
    }

    private static String getPath(String employer) {
        return "/v1/employers/" + ApiRequest.encode(employer);
    }
}
