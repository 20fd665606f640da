package dev.payoutdb.server.node.state.payrun;

import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.ManifestUpdate;
import dev.payoutdb.core.proto.StoredManifest;
import dev.payoutdb.server.node.state.store.RowTable;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.server.node.state.store.WriteBackTable;
import dev.payoutdb.storage.kv.KeyValueStore;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

    public ManifestTable(KeyValueStore store, char keyPrefix, char manifestPrefix) {
        // A key's row is packed at once, so its mutable form takes no heap.
        keys = new RowTable<>(
                store,
                keyPrefix,
                new RowTable.Codec<>(Function.identity(), Function.identity(), _ -> KEY_ROW_VALUE, _ -> true, _ -> 0));
        manifests = new RowTable<>(store, manifestPrefix, RowTable.Codec.createForMessage(StoredManifest.parser()));
    }

    public List<WriteBackTable> getTables() {
        return List.of(keys, manifests);
    }

    public void applyUpdate(ManifestUpdate update) {
        StoredManifest.Builder manifest = getManifest(update.getPayRunId()).toBuilder();
        for (String key : update.getIdempotencyKeysList()) {
            String rowKey = formatRowKey(update.getPayRunId(), key);
            if (keys.find(rowKey) == null) {
                keys.add(rowKey, true);
                keys.pack(rowKey);
                addKey(manifest, key);
            }
        }
        if (update.hasKeySet() && manifest.getVersion() == update.getExpectedVersion()) {
            manifest.setVersion(manifest.getVersion() + 1).addKeySets(update.getKeySet());
            if (manifest.getKeySetsCount() > MAX_KEY_SETS) {
                manifest.removeKeySets(0);
            }
        }
        if (manifest.getVersion() > 0 || manifest.getKeyCount() > 0) {
            manifests.add(update.getPayRunId(), manifest.build());
            manifests.pack(update.getPayRunId());
        }
    }

    private static void addKey(StoredManifest.Builder manifest, String idempotencyKey) {
        manifest.setKeyCount(manifest.getKeyCount() + 1)
                .setKeyHashSum(manifest.getKeyHashSum() + hashKey(idempotencyKey));
    }

    /** Sums of these hashes are stored, so the function must never change. */
    public static long hashKey(String idempotencyKey) {
        return Hashing.farmHashFingerprint64()
                .hashBytes(idempotencyKey.getBytes(StandardCharsets.UTF_8))
                .asLong();
    }

    /** Derives the key counts and hash sums, which the manifests of format version 3 lack. */
    public static void countStoredKeys(KeyValueStore store) {
        Map<String, StoredManifest.Builder> countsByPayRun = new TreeMap<>();
        StateLayout.convertRows(store, StateLayout.MANIFEST_KEY_PREFIX, row -> {
            String rowKey = new String(row.key(), 1, row.key().length - 1, StandardCharsets.UTF_8);
            int separatorIndex = rowKey.indexOf('\0');
            addKey(
                    countsByPayRun.computeIfAbsent(
                            rowKey.substring(0, separatorIndex), _ -> StoredManifest.newBuilder()),
                    rowKey.substring(separatorIndex + 1));
            return List.of();
        });
        List<KeyValueStore.Mutation> mutations = new ArrayList<>();
        countsByPayRun.forEach((payRunId, counts) -> {
            byte[] rowKey = RowTable.encodeKey(StateLayout.MANIFEST_PREFIX, payRunId);
            StoredManifest stored =
                    Protos.parse(StoredManifest.parser(), requireNonNullElse(store.get(rowKey), new byte[0]));
            counts.setVersion(stored.getVersion()).addAllKeySets(stored.getKeySetsList());
            mutations.add(new KeyValueStore.Mutation(rowKey, counts.build().toByteArray()));
        });
        store.write(mutations);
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
