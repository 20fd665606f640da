package dev.payoutdb.client;

import dev.payoutdb.client.model.ManifestResult;
import dev.payoutdb.client.model.PayRun;
import dev.payoutdb.client.model.Problem;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a file belongs to a pay run, and commits its keys. The digest of the keys is committed first, by a
 * compare-and-set. So one of two concurrent files wins, and a file whose upload was interrupted is recognized.
 */
final class ManifestRegistration {
    private static final int DIGEST_BITS = 256;

    record KeySet(String digest, long keyCount) {}

    record RunSize(
            long payoutCount,
            long replacementCount,
            @Nullable Long manifestKeyCount) {}

    record Manifest(long version, boolean mayBeLost, List<KeySet> keySets) {}

    record DerivedKeys(String keyPrefix, long keyCount, List<Integer> unavailableShards) {}

    private final RequestExecutor executor;
    private final SessionTokens tokens;
    private final String path;
    private final Iterable<String> keys;
    private final String digest;
    private final long keyCount;
    private boolean hasWritten;

    /** The version that the caller has compared its rows with, which follows this file's reservation. Null accepts any. */
    private @Nullable Long comparedVersion;

    ManifestRegistration(RequestExecutor executor, SessionTokens tokens, String path, Iterable<String> keys) {
        this.executor = executor;
        this.tokens = tokens;
        this.path = path;
        this.keys = keys;
        // A sum does not depend on the order of the rows.
        MessageDigest sha256 = Digests.createSha256();
        BigInteger sum = BigInteger.ZERO;
        long count = 0;
        for (String key : keys) {
            sum = sum.add(new BigInteger(1, sha256.digest(key.getBytes(StandardCharsets.UTF_8))));
            count++;
        }
        digest = sum.mod(BigInteger.ONE.shiftLeft(DIGEST_BITS)).toString(16);
        keyCount = count;
    }

    /** Refuses the keys if another file has changed the manifest since {@code expectedVersion}. */
    ManifestResult addKeys(long expectedVersion) {
        comparedVersion = expectedVersion;
        return registerKeys(true);
    }

    /** The key set counts one key, because an empty one is a reservation that other files wait for. */
    boolean incrementVersion(long expectedVersion) {
        return addKeySet(expectedVersion, UUID.randomUUID().toString(), 1);
    }

    ManifestResult registerKeys(boolean addKeys) {
        try {
            return executor.retryUntilPresent(
                    () -> tryRegistration(addKeys),
                    "The pay run's earlier keys cannot be checked while a shard is unavailable. No payout was submitted.");
        } catch (PayoutdbException error) {
            throw hasWritten ? error.withEarlierUnknownAttempt() : error;
        }
    }

    /** Returns nothing if an unavailable shard or a concurrent file leaves the decision open. */
    private Optional<ManifestResult> tryRegistration(boolean addKeys) {
        Manifest manifest = readResource("/manifest", Manifest.class);
        if (comparedVersion != null && manifest.version() != comparedVersion) {
            return Optional.of(new ManifestResult(false, new BitSet()));
        }
        ManifestKeySender lookup = sendKeys(ApiRequest.Kind.READ, "/manifest/key-lookups", index -> true);
        BitSet newIndexes = lookup.newIndexes;
        boolean areAllKeysKnown = newIndexes.isEmpty() && lookup.unavailableIndexes.isEmpty();
        if (!areAllKeysKnown && !manifest.keySets().contains(new KeySet(digest, keyCount))) {
            if (addKeys && manifest.version() > 0) {
                return extendManifest(manifest, lookup);
            }
            Optional<Boolean> isAccepted = addKeys ? Optional.of(true) : isFirstFile(manifest, lookup);
            if (!isAccepted.orElse(false)) {
                return isAccepted.map(refusal -> new ManifestResult(false, newIndexes));
            }
            if (!addKeySet(manifest.version(), digest, keyCount)) {
                return Optional.empty();
            }
        }
        if (areAllKeysKnown && restoresLostManifest(manifest) && !addKeySet(manifest.version(), digest, keyCount)) {
            return Optional.empty();
        }
        // The digest also covers a key whose shard is unavailable now.
        sendKeys(
                ApiRequest.Kind.IDEMPOTENT_WRITE,
                "/manifest/keys",
                index -> newIndexes.get(index) || (!areAllKeysKnown && !lookup.unavailableIndexes.get(index)));
        return Optional.of(new ManifestResult(true, newIndexes));
    }

    /** Returns whether a repeated file is large enough to be the run's lost manifest, whose size shows missing payouts. */
    private boolean restoresLostManifest(Manifest manifest) {
        if (manifest.version() > 0 || !manifest.mayBeLost() || keyCount == 0) {
            return false;
        }
        DerivedKeys derived = readResource("/derived-key-count", DerivedKeys.class);
        return derived.unavailableShards().isEmpty() && keyCount >= derived.keyCount() && keyCount >= countLines();
    }

    /**
     * Records every key of a further file before its digest. Files may overlap, so their sizes cannot tell whether the run has a
     * payout for each row.
     */
    private Optional<ManifestResult> extendManifest(Manifest manifest, ManifestKeySender lookup) {
        return lookup.unavailableIndexes.isEmpty()
                        && checkEarlierFiles(manifest, keyCount - lookup.newIndexes.cardinality())
                        && reserveManifest()
                        && sendKeys(ApiRequest.Kind.IDEMPOTENT_WRITE, "/manifest/keys", index -> true)
                                .unavailableIndexes
                                .isEmpty()
                        && addKeySet(comparedVersion == null ? manifest.version() : comparedVersion, digest, keyCount)
                ? Optional.of(new ManifestResult(true, lookup.newIndexes))
                : Optional.empty();
    }

    /** An empty key set decides between concurrent files before either records a key, which could never be removed. */
    private boolean reserveManifest() {
        if (comparedVersion == null) {
            return true;
        }
        long version = comparedVersion;
        boolean isReserved = addKeySet(version, UUID.randomUUID().toString(), 0);
        if (isReserved) {
            comparedVersion = version + 1;
        }
        return isReserved;
    }

    /**
     * Refuses a further file while only its size shows that an earlier one has unpaid rows, because the new rows would hide them.
     * Returns false if a shard is unavailable.
     */
    private boolean checkEarlierFiles(Manifest manifest, long knownCount) {
        RunSize run = readResource("?allow_partial=true", RunSize.class);
        Long recordedCount = run.manifestKeyCount();
        if (recordedCount == null) {
            return false;
        }
        long largestCount =
                manifest.keySets().stream().mapToLong(KeySet::keyCount).max().orElse(0);
        long presentCount = Math.max(recordedCount, run.payoutCount() - run.replacementCount());
        boolean supersedesEarlierFile = presentCount > 0 && knownCount >= presentCount && keyCount >= largestCount;
        if (presentCount < largestCount && !supersedesEarlierFile) {
            throw PayoutdbException.create(new Problem(
                    409,
                    "precondition_failed",
                    "An earlier file of this pay run has %d rows, and was interrupted after %d were recorded. Pay that file again first. No payout was submitted."
                            .formatted(largestCount, presentCount),
                    null,
                    null,
                    null));
        }
        return true;
    }

    /**
     * Returns whether the run has no manifest, and no key that the file lacks. A run has keys without a manifest if release 0.3.0
     * paid it, or a restore lost the manifest. A key that the file lacks may be the earlier spelling of one of its new keys.
     */
    private Optional<Boolean> isFirstFile(Manifest manifest, ManifestKeySender lookup) {
        if (manifest.version() > 0) {
            return lookup.newIndexes.isEmpty() ? Optional.empty() : Optional.of(false);
        }
        DerivedKeys derived = readResource("/derived-key-count", DerivedKeys.class);
        long lineCount = countLines();
        BitSet unknownIndexes = (BitSet) lookup.newIndexes.clone();
        unknownIndexes.or(lookup.unavailableIndexes);
        long knownCount = keyCount - unknownIndexes.cardinality();
        boolean isComplete = lookup.unavailableIndexes.isEmpty()
                && derived.unavailableShards().isEmpty();
        if (knownCount == 0 && derived.keyCount() == 0 && lineCount == 0) {
            return isComplete || !manifest.mayBeLost() ? Optional.of(true) : Optional.empty();
        }
        if (!isComplete || readResource("/manifest", Manifest.class).version() > 0) {
            return Optional.empty();
        }
        // Only derived keys can be enumerated. The file has them all if it has as many, and the run has no others.
        return Optional.of(knownCount == derived.keyCount()
                && knownCount >= lineCount
                && StreamSupport.stream(keys.spliterator(), false)
                        .allMatch(key -> key.startsWith(derived.keyPrefix())));
    }

    private long countLines() {
        try {
            PayRun run = readResource("?allow_partial=true", PayRun.class);
            return run.payoutCount() - run.replacementCount();
        } catch (PayoutdbException.NotFoundException error) {
            return 0;
        }
    }

    /** Returns false if another file has taken the version. */
    private boolean addKeySet(long expectedVersion, String setDigest, long setKeyCount) {
        Map<String, Object> body =
                Map.of("expected_version", expectedVersion, "digest", setDigest, "key_count", setKeyCount);
        try {
            sendRequest(
                    new ApiRequest(ApiRequest.Kind.IDEMPOTENT_WRITE, path + "/manifest/key-sets", body),
                    Manifest.class);
            return true;
        } catch (PayoutdbException.PreconditionException error) {
            return false;
        }
    }

    private ManifestKeySender sendKeys(ApiRequest.Kind kind, String suffix, IntPredicate selector) {
        ManifestKeySender sender = new ManifestKeySender(page -> sendRequest(
                new ApiRequest(kind, path + suffix, Map.of("idempotency_keys", page)),
                ManifestKeySender.KeyReply.class));
        sender.sendKeys(keys, selector);
        return sender;
    }

    private <T> T sendRequest(ApiRequest request, Class<T> type) {
        T reply = executor.execute(request, tokens, type);
        hasWritten |= request.kind() != ApiRequest.Kind.READ;
        return reply;
    }

    private <T> T readResource(String suffix, Class<T> type) {
        return executor.execute(new ApiRequest(ApiRequest.Kind.READ, path + suffix, null), tokens, type);
    }
}
