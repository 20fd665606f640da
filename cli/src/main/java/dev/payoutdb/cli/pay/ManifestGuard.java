package dev.payoutdb.cli.pay;

import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.model.Outcome;
import dev.payoutdb.client.model.Problem;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Stops a stalled command if another file has joined its pay run. After {@link AddedKeys#IDLE_TIMEOUT}, that file was not compared
 * with this one's unsent rows. Thread-safe.
 */
final class ManifestGuard {
    static final String MANIFEST_CHANGED_CODE = "manifest_changed";

    private record ComparedManifest(String payRunId, long version) {}

    /** No later than the last progress that another command can have seen. It starts expired, because a rerun's start is no progress. */
    private final AtomicLong lastProgressAtNanos = new AtomicLong(System.nanoTime() - AddedKeys.IDLE_TIMEOUT.toNanos());

    private volatile @Nullable ComparedManifest comparedManifest;

    /** Sets the manifest's {@code version} after this file's registration. */
    void setComparedVersion(String payRunId, long version) {
        comparedManifest = new ComparedManifest(payRunId, version);
    }

    /** Records that a request, which began at {@code startedAtNanos}, has created a payout. */
    void recordProgress(long startedAtNanos) {
        lastProgressAtNanos.updateAndGet(nanos -> startedAtNanos - nanos > 0 ? startedAtNanos : nanos);
    }

    /** Returns why no row may be submitted now. */
    Optional<Problem> findError(PayoutdbClient client) {
        ComparedManifest compared = comparedManifest;
        if (compared == null || System.nanoTime() - lastProgressAtNanos.get() < AddedKeys.IDLE_TIMEOUT.toNanos()) {
            return Optional.empty();
        }
        try {
            if (client.openSession()
                            .openPayRun(compared.payRunId())
                            .getManifestStatus()
                            .version()
                    <= compared.version()) {
                return Optional.empty();
            }
        } catch (PayoutdbException error) {
            return Optional.of(error.getProblem().withOutcome(Outcome.NOT_COMMITTED));
        }
        return Optional.of(new Problem(
                503,
                MANIFEST_CHANGED_CODE,
                "Another command has begun to pay rows of the pay run %s, so the unsent rows must be compared with them."
                        .formatted(compared.payRunId()),
                Outcome.NOT_COMMITTED,
                null,
                null));
    }
}
