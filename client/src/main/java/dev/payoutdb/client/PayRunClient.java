package dev.payoutdb.client;

import dev.payoutdb.client.model.HeldRow;
import dev.payoutdb.client.model.Hold;
import dev.payoutdb.client.model.ManifestResult;
import dev.payoutdb.client.model.ManifestStatus;
import dev.payoutdb.client.model.PayRun;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutState;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The operations on one pay run, in a {@link Session}. It is thread-safe. Methods throw {@link PayoutdbException}. */
public final class PayRunClient {
    private final RequestExecutor executor;
    private final SessionTokens tokens;
    private final String path;

    PayRunClient(RequestExecutor executor, SessionTokens tokens, String payRunId) {
        this.executor = executor;
        this.tokens = tokens;
        path = "/v1/pay-runs/" + ApiRequest.encode(payRunId);
    }

    /**
     * Commits a file's keys to the run's manifest. Call it before the file's first payout, and submit nothing unless the result
     * is accepted. A later file is accepted only if the run has all its keys, so that a rewritten ID is not paid again.
     *
     * @param keys distinct keys; they are iterated several times, and must come in the same order each time
     * @param addKeys whether to accept keys that the run does not have
     */
    public ManifestResult registerKeys(Iterable<String> keys, boolean addKeys) {
        return new ManifestRegistration(executor, tokens, path, keys).registerKeys(addKeys);
    }

    /**
     * As {@link #registerKeys} with {@code addKeys}, for a caller that has compared its rows with the run. The result is not accepted if
     * another file has changed the manifest since {@code expectedVersion}.
     */
    public ManifestResult addKeys(Iterable<String> keys, long expectedVersion) {
        return new ManifestRegistration(executor, tokens, path, keys).addKeys(expectedVersion);
    }

    /**
     * Makes a concurrent {@link #addKeys} compare its rows again, for a caller that is about to submit keys that the run already has.
     * Returns false if another file has changed the manifest since {@code expectedVersion}, which must be positive.
     */
    public boolean incrementManifestVersion(long expectedVersion) {
        if (expectedVersion < 1) {
            throw new IllegalArgumentException("expectedVersion must be >= 1, was " + expectedVersion);
        }
        return new ManifestRegistration(executor, tokens, path, List.of()).incrementVersion(expectedVersion);
    }

    /** Returns the state of the run's manifest. */
    public ManifestStatus getManifestStatus() {
        ManifestRegistration.Manifest manifest = executor.execute(
                new ApiRequest(ApiRequest.Kind.READ, path + "/manifest", null),
                tokens,
                ManifestRegistration.Manifest.class);
        List<ManifestRegistration.KeySet> keySets = manifest.keySets();
        return new ManifestStatus(
                manifest.version(),
                !keySets.isEmpty() && keySets.get(keySets.size() - 1).keyCount() == 0);
    }

    /** Returns the run's current sums. It fails with {@code not_found} for an unknown run, and if a shard is unavailable. */
    public PayRun getSummary() {
        return executor.execute(new ApiRequest(ApiRequest.Kind.READ, path, null), tokens, PayRun.class);
    }

    /** As {@link #getSummary}, over the shards that answer. */
    public PayRun getPartialSummary() {
        return executor.execute(
                new ApiRequest(ApiRequest.Kind.READ, path + "?allow_partial=true", null), tokens, PayRun.class);
    }

    /** Lists the run's payouts by shard, and in log order. A null {@code state} matches all. */
    public Listing<Payout> listPayouts(@Nullable PayoutState state) {
        return executor.list(ApiRequest.addParameter(path + "/payouts", "state", state), tokens, Payout.class);
    }

    /** Lists the payouts that are pending or uncertain, or have failed and need a replacement. */
    public Listing<Payout> listOwedPayouts() {
        return executor.list(path + "/payouts?owed=true", tokens, Payout.class);
    }

    /**
     * Permanently stops the run's unsent payouts, and all that are submitted to it later. An undecided row of the result may
     * still be paid or stopped, so repeat the call until {@link PayRun#undecidedCount} is 0 before you pay a corrected run.
     */
    public PayRun cancelPayRun(String reason) {
        return cancelPayRun(reason, false);
    }

    /** With {@code allowUnknown}, it also stops a run that has no payout and no manifest, as after a restore. */
    public PayRun cancelPayRun(String reason, boolean allowUnknown) {
        return executor.execute(
                new ApiRequest(
                        ApiRequest.Kind.IDEMPOTENT_WRITE,
                        path + (allowUnknown ? "/cancel?allow_unknown=true" : "/cancel"),
                        Map.of("reason", reason)),
                tokens,
                PayRun.class);
    }

    /**
     * Records that this cancelled run needs no further corrected file, so that {@code payoutdb pay} takes equal rows for new wages.
     *
     * @param correctedBy the pay run of the corrected file, or null if there is none
     */
    public PayRun closePayRun(@Nullable String correctedBy) {
        return executor.execute(
                new ApiRequest(
                        ApiRequest.Kind.IDEMPOTENT_WRITE,
                        path + "/close",
                        correctedBy == null ? Map.of() : Map.of("corrected_by", correctedBy)),
                tokens,
                PayRun.class);
    }

    /** Lists the rows that an approval would cover. Read {@link PayRun#hold} first: its digest is refused if the rows have changed since. */
    public Listing<HeldRow> listHeldRows() {
        return executor.list(path + "/held-rows", tokens, HeldRow.class);
    }

    /** Approves the rows of {@code digest}. The credential must be an approver or an operator that has supplied none of them. */
    public Hold approvePayRun(String digest, String reason) {
        return executor.execute(
                new ApiRequest(
                        ApiRequest.Kind.IDEMPOTENT_WRITE,
                        path + "/approve",
                        Map.of("digest", digest, "reason", reason)),
                tokens,
                Hold.class);
    }
}
