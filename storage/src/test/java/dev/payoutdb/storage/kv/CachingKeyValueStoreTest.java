package dev.payoutdb.storage.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CachingKeyValueStoreTest {
    private static final byte PREFIX = 'a';
    private static final int FILE_BYTES = 8 << 10;
    private static final int SLOT_COUNT = 4 * RowCache.BUCKET_SLOT_COUNT;

    @Test
    void returnsTheRowsOfTheStoreThroughEvictionsDeletesAndClears(@TempDir Path directory) {
        KeyValueStore uncached = RocksKeyValueStore.open(directory);
        try (KeyValueStore store = addCache(uncached, directory)) {
            Random random = new Random(1);
            for (int step = 1; step <= 50_000; step++) {
                byte[] value = new byte[random.nextInt(random.nextInt(10) == 0 ? 5_000 : 40)];
                random.nextBytes(value);
                store.write(List.of(new Mutation(createRandomKey(random), random.nextInt(8) == 0 ? null : value)));
                if (step % 10_000 == 0) {
                    store.installStaged(false);
                }
                byte[] key = createRandomKey(random);
                assertThat(store.get(key)).as("step=%d", step).isEqualTo(uncached.get(key));
            }
        }
    }

    @Test
    void answersForWrittenAndPreloadedRowsOfItsPrefixWithoutTheStore(@TempDir Path directory) {
        KeyValueStore uncached = RocksKeyValueStore.open(directory);
        byte[] value = {1};
        uncached.write(List.of(new Mutation(encodeKey("a-stored"), value)));
        try (CachingKeyValueStore store = addCache(uncached, directory)) {
            store.write(List.of(new Mutation(encodeKey("a-written"), value), new Mutation(encodeKey("b"), value)));
            store.awaitPreload();

            uncached.installStaged(false);

            assertThat(store.get(encodeKey("a-stored"))).isEqualTo(value);
            assertThat(store.get(encodeKey("a-written"))).isEqualTo(value);
            assertThat(store.get(encodeKey("b"))).isNull();
        }
    }

    @Test
    void publishesNoRowOfAFailedWrite(@TempDir Path directory) {
        try (KeyValueStore store = addCache(RocksKeyValueStore.open(directory), directory)) {
            byte[] key = encodeKey("a1");
            store.write(List.of(new Mutation(key, new byte[] {1})));
            Iterable<Mutation> failing = Iterables.concat(List.of(new Mutation(key, new byte[] {2})), () -> {
                throw new IllegalStateException("The encoder failed");
            });

            assertThatIllegalStateException().isThrownBy(() -> store.write(failing));
            store.write(List.of());

            assertThat(store.get(key)).containsExactly(1);
        }
    }

    @Test
    void readsTheStoreWhenTheFileIsDamagedOrHasLostWrites(@TempDir Path directory) throws IOException {
        Path path = directory.resolve("cache");
        FileChannel file =
                FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        try (KeyValueStore store = new CachingKeyValueStore(
                RocksKeyValueStore.open(directory),
                Map.of(PREFIX, new RowCache(file, FILE_BYTES, SLOT_COUNT)),
                PREFIX)) {
            byte[] key = encodeKey("a1");
            Random random = new Random(1);
            for (long version = 1; version < 3_000; version++) {
                byte[] before = Files.readAllBytes(path);
                store.write(List.of(new Mutation(key, Longs.toByteArray(version))));
                byte[] after = Files.readAllBytes(path);
                switch (random.nextInt(20)) {
                    // From the second lap on, a lost write leaves an older, intact entry of the same key.
                    case 0 -> Files.write(path, before);
                    case 1 -> {
                        random.ints(after.length / 8, 0, after.length).forEach(offset -> after[offset] ^= 1);
                        Files.write(path, after);
                    }
                    default -> {}
                }
                assertThat(store.get(key)).as("version=%d", version).isEqualTo(Longs.toByteArray(version));
            }
            file.close();
            store.write(List.of(new Mutation(key, new byte[] {1})));
            assertThat(store.get(key)).containsExactly(1);
        }
    }

    @Test
    void keepsWritesAtomicAndVisibleForConcurrentReaders(@TempDir Path directory) {
        long lastVersion = 30_000;
        List<byte[]> keys = List.of(encodeKey("b"), encodeKey("a1"), encodeKey("a2"));
        try (KeyValueStore store = addCache(RocksKeyValueStore.open(directory), directory)) {
            AtomicLong writtenVersion = new AtomicLong();
            CompletableFuture<Void> writer = CompletableFuture.runAsync(() -> {
                for (long version = 1; version <= lastVersion; version++) {
                    byte[] value = Longs.toByteArray(version);
                    store.write(
                            keys.stream().map(key -> new Mutation(key, value)).toList());
                    writtenVersion.set(version);
                }
            });
            long seenVersion = 0;
            while (!writer.isDone()) {
                for (byte[] key : keys) {
                    long minimumVersion = Math.max(seenVersion, writtenVersion.get());
                    byte[] value = store.get(key);
                    seenVersion = value == null ? 0 : Longs.fromByteArray(value);
                    assertThat(seenVersion).isGreaterThanOrEqualTo(minimumVersion);
                }
            }
            writer.join();
            assertThat(store.get(keys.getLast())).isEqualTo(Longs.toByteArray(lastVersion));
        }
    }

    private static CachingKeyValueStore addCache(KeyValueStore store, Path directory) {
        return new CachingKeyValueStore(
                store, Map.of(PREFIX, RowCache.create(directory, FILE_BYTES, SLOT_COUNT)), PREFIX);
    }

    private static byte[] createRandomKey(Random random) {
        String padding = random.nextInt(20) == 0 ? "-".repeat(random.nextBoolean() ? 150 : 300) : "";
        return encodeKey((random.nextInt(5) == 0 ? "b" : "a") + random.nextInt(120) + padding);
    }

    private static byte[] encodeKey(String key) {
        return key.getBytes(StandardCharsets.UTF_8);
    }
}
