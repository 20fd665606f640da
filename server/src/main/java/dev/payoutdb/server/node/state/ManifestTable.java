package dev.payoutdb.server.node.state;

import static java.util.Objects.requireNonNullElse;

import dev.payoutdb.core.proto.ManifestUpdate;
import dev.payoutdb.core.proto.StoredManifest;
import dev.payoutdb.storage.kv.KeyValueStore;
import java.util.List;
import java.util.function.Function;

/**
 * This shard's part of the pay runs' manifests. The shard that a run's ID hashes to has the digests of its key sets,
 * where a compare-and-set decides between concurrent files. The keys themselves are on their claim shards.
 */
public final class ManifestTable {
    private static final int MAX_KEY_SETS = 100;
    private static final byte[] KEY_ROW_VALUE = {1};

    private final RowTable<StoredManifest, StoredManifest> manifests;
    private final RowTable<Boolean, Boolean> keys;

    ManifestTable(KeyValueStore store, char keyPrefix, char manifestPrefix) {
        // A key's row is packed at once, so its mutable form takes no heap.
        keys = new RowTable<>(
                store,
                keyPrefix,
                new RowTable.Codec<>(Function.identity(), Function.identity(), _ -> KEY_ROW_VALUE, _ -> true, _ -> 0));
        manifests = new RowTable<>(store, manifestPrefix, RowTable.Codec.createForMessage(StoredManifest.parser()));
    }

    List<WriteBackTable> getTables() {
        return List.of(keys, manifests);
    }

    void applyUpdate(ManifestUpdate update) {
        for (String key : update.getIdempotencyKeysList()) {
            String rowKey = formatRowKey(update.getPayRunId(), key);
            keys.add(rowKey, true);
            keys.pack(rowKey);
        }
        if (!update.hasKeySet()) {
            return;
        }
        StoredManifest.Builder manifest = getManifest(update.getPayRunId()).toBuilder();
        if (manifest.getVersion() == update.getExpectedVersion()) {
            manifest.setVersion(manifest.getVersion() + 1).addKeySets(update.getKeySet());
            if (manifest.getKeySetsCount() > MAX_KEY_SETS) {
                manifest.removeKeySets(0);
            }
            manifests.add(update.getPayRunId(), manifest.build());
            manifests.pack(update.getPayRunId());
        }
    }

    /** Returns the manifest, which has version 0 if the run has none. */
    public StoredManifest getManifest(String payRunId) {
        return requireNonNullElse(manifests.find(payRunId), StoredManifest.getDefaultInstance());
    }

    public boolean containsKey(String payRunId, String idempotencyKey) {
        return keys.find(formatRowKey(payRunId, idempotencyKey)) != null;
    }

    /** A pay run's ID has no control character. */
    private static String formatRowKey(String payRunId, String idempotencyKey) {
        return payRunId + '\0' + idempotencyKey;
    }
}
