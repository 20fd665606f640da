package dev.payoutdb.simulation.runtime;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.SnapshotPage;
import dev.payoutdb.core.proto.StoreFile;
import dev.payoutdb.storage.kv.DamagedStoreException;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.StoreFiles;
import dev.payoutdb.storage.kv.StoreFiles.Checkpoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The files of a {@link SimulatedKeyValueStore}: one for each table, which holds its rows as a {@link SnapshotPage}. */
final class SimulatedStoreFiles implements StoreFiles {
    private final SimulatedKeyValueStore store;
    private final Map<byte[], byte[]> rows;
    private final Map<StoreFile, NavigableMap<Long, ByteString>> partialFiles = new LinkedHashMap<>();
    private final Map<StoreFile, SnapshotPage> completeFiles = new LinkedHashMap<>();

    SimulatedStoreFiles(SimulatedKeyValueStore store, Map<byte[], byte[]> rows) {
        this.store = store;
        this.rows = rows;
    }

    private record CopiedCheckpoint(List<StoreFile> listFiles, Map<String, ByteString> contents) implements Checkpoint {
        @Override
        public ByteString readFile(String name, long offset, int maxBytes) {
            ByteString content = requireNonNull(contents.get(name));
            return content.substring((int) offset, (int) Math.min(content.size(), offset + maxBytes));
        }

        @Override
        public void close() {}
    }

    @Override
    public Checkpoint createCheckpoint() {
        Map<String, SnapshotPage.Builder> tables = new TreeMap<>();
        rows.forEach((key, value) -> tables.computeIfAbsent(Character.toString(key[0]), _ -> SnapshotPage.newBuilder())
                .addKeys(ByteString.copyFrom(key))
                .addValues(ByteString.copyFrom(value)));
        CopiedCheckpoint checkpoint = new CopiedCheckpoint(new ArrayList<>(), new HashMap<>());
        tables.forEach((name, table) -> {
            ByteString content = table.build().toByteString();
            checkpoint.listFiles().add(describeFile(name, content));
            checkpoint
                    .contents()
                    .put(name, store.hasDamage() ? ByteString.copyFrom(new byte[content.size()]) : content);
        });
        return checkpoint;
    }

    private static StoreFile describeFile(String name, ByteString content) {
        return StoreFile.newBuilder()
                .setName(name)
                .setByteCount(content.size())
                .setFingerprint(Hashing.farmHashFingerprint64()
                        .hashBytes(content.toByteArray())
                        .asLong())
                .build();
    }

    @Override
    public List<StoreFile> beginCopy(List<StoreFile> files) {
        partialFiles.clear();
        completeFiles.keySet().retainAll(files);
        return files.stream().filter(file -> !completeFiles.containsKey(file)).toList();
    }

    @Override
    public void writeCopy(StoreFile file, long offset, ByteString bytes) {
        partialFiles.computeIfAbsent(file, _ -> new TreeMap<>()).put(offset, bytes);
    }

    @Override
    public void completeFile(StoreFile file) {
        ByteString content = ByteString.copyFrom(
                partialFiles.getOrDefault(file, new TreeMap<>()).values());
        if (!describeFile(file.getName(), content).equals(file)) {
            throw new DamagedStoreException("Injected fault: a copied file fails its checksum", null);
        }
        completeFiles.put(file, Protos.parse(SnapshotPage.parser(), content));
    }

    @Override
    public void stageCopy() {
        List<SnapshotPage> tables = List.copyOf(completeFiles.values());
        store.discardStaged();
        tables.forEach(this::stageRows);
    }

    @Override
    public void stageRowsOfPartialCopy() {
        completeFiles.values().forEach(this::stageRows);
        discardCopy();
    }

    private void stageRows(SnapshotPage table) {
        store.writeStaged(Streams.zip(
                        table.getKeysList().stream(),
                        table.getValuesList().stream(),
                        (key, value) -> new Mutation(key.toByteArray(), value.toByteArray()))
                .toList());
    }

    void discardCopy() {
        completeFiles.clear();
    }
}
