package dev.payoutdb.storage.kv;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Longs;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CachingKeyValueStoreTest {
    private static final byte PREFIX = 'a';

    @Test
    void returnsTheRowsOfTheStoreThroughEvictionsDeletesAndClears(@TempDir Path directory) {
        KeyValueStore uncached = RocksKeyValueStore.open(directory);
        try (KeyValueStore store = new CachingKeyValueStore(uncached, PREFIX, 4 * RowCache.BUCKET_BYTES)) {
            Random random = new Random(1);
            for (int step = 1; step <= 50_000; step++) {
                byte[] value = new byte[random.nextInt(random.nextInt(10) == 0 ? 600 : 40)];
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
    void answersForWrittenAndReadRowsOfItsPrefixWithoutTheStore(@TempDir Path directory) {
        KeyValueStore uncached = RocksKeyValueStore.open(directory);
        try (KeyValueStore store = new CachingKeyValueStore(uncached, PREFIX, RowCache.BUCKET_BYTES)) {
            byte[] value = {1};
            uncached.write(List.of(new Mutation(encodeKey("a-read"), value)));
            assertThat(store.get(encodeKey("a-read"))).isEqualTo(value);
            store.write(List.of(new Mutation(encodeKey("a-written"), value), new Mutation(encodeKey("b"), value)));

            uncached.installStaged(false);

            assertThat(store.get(encodeKey("a-read"))).isEqualTo(value);
            assertThat(store.get(encodeKey("a-written"))).isEqualTo(value);
            assertThat(store.get(encodeKey("b"))).isNull();
        }
    }

    @Test
    void keepsWritesAtomicAndVisibleForConcurrentReaders(@TempDir Path directory) {
        long lastVersion = 30_000;
        List<byte[]> keys = List.of(encodeKey("b"), encodeKey("a1"), encodeKey("a2"));
        try (KeyValueStore store =
                new CachingKeyValueStore(RocksKeyValueStore.open(directory), PREFIX, RowCache.BUCKET_BYTES)) {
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

    private static byte[] createRandomKey(Random random) {
        String padding = random.nextInt(20) == 0 ? "-".repeat(random.nextBoolean() ? 150 : 300) : "";
        return encodeKey((random.nextInt(5) == 0 ? "b" : "a") + random.nextInt(120) + padding);
    }

    private static byte[] encodeKey(String key) {
        return key.getBytes(StandardCharsets.UTF_8);
    }
}
