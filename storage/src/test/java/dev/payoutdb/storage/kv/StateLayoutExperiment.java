package dev.payoutdb.storage.kv;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstPartitionerFixedPrefixFactory;
import org.rocksdb.WriteBatch;

/**
 * Writes the claim, payout and account rows of paid payouts in one layout, and reads them with a warm and a cold page cache.
 * Arguments: DIRECTORY LAYOUT PAYOUT_COUNT clustered|random. See journal/row-cache.md.
 */
final class StateLayoutExperiment {
    private static final int GENERATION_PAYOUT_COUNT = 25_000;
    private static final int ACCOUNT_COUNT = 750_000;
    private static final int WARM_LOOKUP_COUNT = 100_000;
    private static final int COLD_LOOKUP_COUNT = 3_000;

    private enum Layout {
        /** One column family, with RocksDB's default level and file sizes. */
        DEFAULT_LEVELS,
        /** The options of {@link RocksOptions}. */
        SMALL_BASE_LEVEL,
        UNIVERSAL,
        /** A column family for each table. */
        FAMILIES,
        /** The payout's row is also its claim, which is possible only when one shard has both. */
        JOINED,
        ROW_FILE
    }

    interface Engine {
        void write(List<Mutation> mutations) throws IOException, RocksDBException;

        byte @Nullable [] get(byte[] key) throws IOException, RocksDBException;

        default boolean isCompacting() throws RocksDBException {
            return false;
        }
    }

    private static final class RocksEngine implements Engine {
        final RocksOptions options = new RocksOptions();
        final RocksDB database;
        final ColumnFamilyHandle[] families = new ColumnFamilyHandle[Byte.MAX_VALUE];

        RocksEngine(Path directory, Layout layout) throws RocksDBException {
            Options settings = options.getDatabaseOptions();
            if (layout == Layout.DEFAULT_LEVELS) {
                settings.setMaxBytesForLevelBase(256L << 20)
                        .setTargetFileSizeBase(64L << 20)
                        .setSstPartitionerFactory(new SstPartitionerFixedPrefixFactory(0));
            } else if (layout == Layout.UNIVERSAL) {
                settings.setCompactionStyle(CompactionStyle.UNIVERSAL);
            }
            database = RocksDB.open(settings, directory.toString());
            for (byte prefix : "acp".getBytes(UTF_8)) {
                families[prefix] = layout == Layout.FAMILIES
                        ? database.createColumnFamily(
                                new ColumnFamilyDescriptor(new byte[] {prefix}, new ColumnFamilyOptions(settings)))
                        : database.getDefaultColumnFamily();
            }
        }

        @Override
        public void write(List<Mutation> mutations) throws RocksDBException {
            try (WriteBatch batch = new WriteBatch(16 << 20)) {
                for (Mutation mutation : mutations) {
                    batch.put(families[mutation.key()[0]], mutation.key(), mutation.value());
                }
                database.write(options.getWriteOptions(), batch);
            }
        }

        @Override
        public byte @Nullable [] get(byte[] key) throws RocksDBException {
            return database.get(families[key[0]], key);
        }

        @Override
        public boolean isCompacting() throws RocksDBException {
            return database.getLongProperty("rocksdb.num-running-compactions") > 0;
        }
    }

    private final Layout layout;
    private final Engine engine;
    private final boolean hasRandomKeys;
    private final SplittableRandom random = new SplittableRandom(1);

    private StateLayoutExperiment(Path directory, Layout layout, boolean hasRandomKeys)
            throws IOException, RocksDBException {
        this.layout = layout;
        this.hasRandomKeys = hasRandomKeys;
        engine = layout == Layout.ROW_FILE ? new RowFileStore(directory) : new RocksEngine(directory, layout);
    }

    static void main(String[] arguments) throws IOException, RocksDBException, InterruptedException {
        Path directory = Files.createDirectories(Path.of(arguments[0]));
        RocksDB.loadLibrary();
        StateLayoutExperiment experiment =
                new StateLayoutExperiment(directory, Layout.valueOf(arguments[1]), arguments[3].equals("random"));
        long payoutCount = Long.parseLong(arguments[2]);
        double writeMicros = experiment.measureWrites(payoutCount);
        long writtenBytes = Long.parseLong(
                Files.readAllLines(Path.of("/proc/self/io")).get(1).replaceAll("\\D", ""));
        double warmMicros =
                experiment.measureLookups(0, payoutCount, WARM_LOOKUP_COUNT, StateLayoutExperiment::getThreadCpuNanos);
        double absentMicros = experiment.measureLookups(
                payoutCount,
                payoutCount + WARM_LOOKUP_COUNT,
                WARM_LOOKUP_COUNT,
                StateLayoutExperiment::getThreadCpuNanos);
        long diskBytes = 0;
        for (Path file : MoreFiles.listFiles(directory)) {
            diskBytes += file.toFile().length();
            new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0")
                    .start()
                    .waitFor();
        }
        double coldMicros = experiment.measureLookups(0, payoutCount, COLD_LOOKUP_COUNT, System::nanoTime);
        System.out.printf(
                "%s %s write_us=%.1f written_bytes=%d disk_bytes=%d warm_us=%.1f absent_us=%.1f cold_us=%.0f%n",
                arguments[1],
                arguments[3],
                writeMicros,
                writtenBytes / payoutCount,
                diskBytes / payoutCount,
                warmMicros,
                absentMicros,
                coldMicros);
    }

    /** Returns the process's CPU microseconds for each payout, without those that create the rows. */
    private double measureWrites(long payoutCount) throws IOException, RocksDBException, InterruptedException {
        long excludedNanos = getProcessCpuNanos();
        for (long index = 0; index < payoutCount; index += GENERATION_PAYOUT_COUNT) {
            long startNanos = getThreadCpuNanos();
            List<Mutation> generation = createGeneration(index);
            excludedNanos += getThreadCpuNanos() - startNanos;
            if (layout != Layout.ROW_FILE) {
                generation.sort(Comparator.comparing(Mutation::key, Arrays::compareUnsigned));
            }
            engine.write(generation);
        }
        do {
            Thread.sleep(500);
        } while (engine.isCompacting());
        return (getProcessCpuNanos() - excludedNanos) / 1e3 / payoutCount;
    }

    /** The rows have the sizes and the share of random bytes of real ones. */
    private List<Mutation> createGeneration(long firstIndex) {
        List<Mutation> rows = new ArrayList<>();
        for (long index = firstIndex; index < firstIndex + GENERATION_PAYOUT_COUNT; index++) {
            String key = formatKey(index);
            String account = "w" + random.nextInt(ACCOUNT_COUNT);
            if (layout != Layout.JOINED) {
                rows.add(createRow("c" + key, account, 0));
            }
            String fields = key + "," + account + ",USD,client,011000015,Zoe Worker,Salary,receipt_" + index
                    + ",history" + index / GENERATION_PAYOUT_COUNT;
            rows.add(createRow("p" + key, fields + "0123456789".repeat(4) + fields, 72));
            rows.add(createRow("a" + account, key + ",USD,0123456789", 8));
        }
        return rows;
    }

    private Mutation createRow(String key, String text, int randomByteCount) {
        byte[] randomBytes = new byte[randomByteCount];
        random.nextBytes(randomBytes);
        return new Mutation(key.getBytes(UTF_8), Bytes.concat(text.getBytes(UTF_8), randomBytes));
    }

    private String formatKey(long index) {
        SplittableRandom keyRandom = new SplittableRandom(index);
        return hasRandomKeys
                ? new UUID(keyRandom.nextLong(), keyRandom.nextLong()).toString()
                : "history" + index / GENERATION_PAYOUT_COUNT + "-" + index % GENERATION_PAYOUT_COUNT;
    }

    /** Returns the microseconds to read a random key's claim and payout. Only a range from 0 has stored keys. */
    private double measureLookups(long firstIndex, long endIndex, int lookupCount, LongSupplier clock)
            throws IOException, RocksDBException {
        List<String> keys = random.longs(lookupCount, firstIndex, endIndex)
                .mapToObj(this::formatKey)
                .toList();
        long startNanos = clock.getAsLong();
        for (String key : keys) {
            for (String prefix : layout == Layout.JOINED ? List.of("p") : List.of("c", "p")) {
                checkState(
                        (engine.get((prefix + key).getBytes(UTF_8)) != null) == (firstIndex == 0),
                        "Wrong answer for key=%s",
                        key);
            }
        }
        return (clock.getAsLong() - startNanos) / 1e3 / lookupCount;
    }

    private static long getThreadCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private static long getProcessCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }
}
