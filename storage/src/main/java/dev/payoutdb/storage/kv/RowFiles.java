package dev.payoutdb.storage.kv;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.payoutdb.core.proto.RowManifest;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.log.UnsupportedFormatException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executor;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a store's largest tables outside RocksDB. A write appends to two {@link RowLog}s, the resident log and the tail, and commits
 * their lengths together with its other rows. {@link RowCompactor} turns full tails into indexed runs. See journal/row-files.md.
 */
final class RowFiles implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RowFiles.class);
    private static final int FORMAT_VERSION = 1;

    /** A write waits at this many tails, because each has a hash table in memory. They hold a gap of a million payouts. */
    private static final int MAX_TAIL_COUNT = 24;

    /** They hold a gap of 600,000 payouts. Each adds a cache miss to the lookup of an absent key. */
    private static final int MAX_DELAYED_TAIL_COUNT = 10;

    /** Writes above 50 MB/s are a burst. A shard at its peak rate writes 20 MB/s, and a gap 150 MB/s. */
    private static final long BURST_NANOS_PER_BYTE = 20;

    private static final Duration SEAL_POLL_INTERVAL = Duration.ofMillis(5);

    /** Each executor runs its tasks one at a time. */
    record Executors(Executor sealer, Executor merger, Executor closer) {}

    @FunctionalInterface
    private interface Step {
        /** Returns whether it did some work. */
        boolean run() throws IOException;
    }

    private final RowDirectory directory;
    private final RowCatalog catalog;
    private final RowLayout layout;
    private final KeyHasher hasher;
    private final RowVersions versions;
    private final RowCompactor compactor;
    private final Executors executors;

    /** Damage stops the compactions, and not the writes, on which a repair relies. */
    private volatile boolean compactionsStopped;

    private volatile long lastFullTailAtNanos = System.nanoTime();
    private volatile long delayedUntilNanos = System.nanoTime();

    /** After a failed write, the files may not match the memory, so all further writes fail. */
    private volatile @Nullable Exception failure;

    /** Opens the files of {@code stored}, or creates empty ones. The tables of {@code stored} take precedence over the requested ones. */
    RowFiles(
            RowDirectory directory,
            RowCatalog catalog,
            @Nullable RowManifest stored,
            RowLayout requested,
            Executors executors)
            throws IOException {
        this.directory = directory;
        this.catalog = catalog;
        this.executors = executors;
        RowManifest manifest = stored == null ? createManifest(directory, requested) : stored;
        if (manifest.getFormatVersion() != FORMAT_VERSION) {
            throw new UnsupportedFormatException(
                    "The row files in directory=%s have format_version=%d, and this release reads %d"
                            .formatted(directory.resolve(""), manifest.getFormatVersion(), FORMAT_VERSION));
        }
        layout = new RowLayout(
                manifest.getResidentPrefixes(),
                manifest.getHistoryPrefixes(),
                manifest.getExpiringPrefixes(),
                requested.tailBytes(),
                requested.runsPerMerge());
        hasher = new KeyHasher(manifest.getHashKeyLow(), manifest.getHashKeyHigh());
        RowFileSet files =
                stored == null ? RowFileSet.create(directory) : RowFileSet.open(directory, stored, hasher, catalog);
        directory.deleteFilesExcept(
                files.listFiles().keySet().stream().map(RowFile::getName).toList());
        RowManifest constants = manifest.toBuilder()
                .clearTails()
                .clearRuns()
                .clearExpiringRuns()
                .clearIndexes()
                .build();
        versions = new RowVersions(directory, catalog, constants, files, executors.closer());
        compactor = new RowCompactor(directory, versions, hasher, layout);
        if (stored == null) {
            versions.replaceFiles(UnaryOperator.identity());
        }
    }

    private static RowManifest createManifest(RowDirectory directory, RowLayout layout) {
        return RowManifest.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setHashKeyLow(directory.createRandomId())
                .setHashKeyHigh(directory.createRandomId())
                .setResidentPrefixes(layout.residentPrefixes())
                .setHistoryPrefixes(layout.historyPrefixes())
                .setExpiringPrefixes(layout.expiringPrefixes())
                .build();
    }

    RowLayout getLayout() {
        return layout;
    }

    RowVersions getVersions() {
        return versions;
    }

    /** The layout must include {@code key}. */
    byte @Nullable [] get(byte[] key) throws IOException {
        long hash = hasher.hash(key);
        try (RowVersions.Version version = versions.acquire()) {
            RowFileSet files = version.getFiles();
            int prefix = RowLayout.getPrefix(key);
            Mutation row = layout.isResident(prefix)
                    ? files.residentLog().log().findRow(key, hash)
                    : files.findHistoryRow(key, hash, layout.isExpiring(prefix));
            return row == null ? null : row.value();
        }
    }

    /** As {@link KeyValueStore#getAll}. */
    List<byte @Nullable []> getAll(List<byte[]> keys) throws IOException {
        RowBatchLookup lookup = new RowBatchLookup(keys, hasher);
        try (RowVersions.Version version = versions.acquire()) {
            RowFileSet files = version.getFiles();
            int prefix = RowLayout.getPrefix(keys.getFirst());
            if (layout.isResident(prefix)) {
                lookup.searchLog(files.residentLog().log());
            } else {
                lookup.searchHistory(files, layout.isExpiring(prefix));
            }
        }
        return lookup.listValues();
    }

    boolean isCached(byte[] key) {
        if (layout.isResident(RowLayout.getPrefix(key))) {
            return true;
        }
        long hash = hasher.hash(key);
        try (RowVersions.Version version = versions.acquire()) {
            return version.getFiles().tails().stream()
                    .anyMatch(tail -> tail.log().hasHash(hash));
        }
    }

    /** Writes {@code mutations} atomically. Those outside the layout go to {@code batch}. */
    synchronized void write(Iterable<Mutation> mutations, RowCatalog.Batch batch) throws IOException {
        while (versions.peekFiles().tails().size() >= MAX_TAIL_COUNT && !compactionsStopped) {
            Uninterruptibles.sleepUninterruptibly(SEAL_POLL_INTERVAL);
        }
        try {
            if (failure != null) {
                throw new IOException("An earlier write of the row files failed: " + failure.getMessage(), failure);
            }
            RowFileSet files = versions.peekFiles();
            appendRows(files.residentLog(), files.tails().getLast(), mutations, batch);
            commitRows(files.residentLog().log(), files.tails().getLast().log(), batch);
        } catch (IOException e) {
            failure = failure == null ? e : failure;
            throw e;
        }
    }

    private void appendRows(
            RowLog.Extent residentLog, RowLog.Extent tail, Iterable<Mutation> mutations, RowCatalog.Batch batch)
            throws IOException {
        // An earlier iterable may have thrown.
        residentLog.log().discardRowsAfter(residentLog.stored());
        tail.log().discardRowsAfter(tail.stored());
        for (Mutation mutation : mutations) {
            int prefix = RowLayout.getPrefix(mutation.key());
            if (layout.includes(prefix)) {
                (layout.isResident(prefix) ? residentLog : tail).log().appendRow(mutation, hasher.hash(mutation.key()));
            } else {
                batch.addMutation(mutation);
            }
        }
    }

    private void commitRows(RowLog residentLog, RowLog tail, RowCatalog.Batch batch) throws IOException {
        RowLog.Extent residentExtent = residentLog.sync();
        RowLog.Extent tailExtent = tail.sync();
        try {
            versions.commit(batch, files -> files.withLogs(residentExtent, tailExtent));
            residentLog.publishRows();
            tail.publishRows();
        } catch (RuntimeException e) {
            failure = e;
            throw e;
        }
        if (tailExtent.stored().getByteCount() >= layout.tailBytes()) {
            RowLog.Extent newTail = tail.createSuccessor().sync();
            lastFullTailAtNanos = System.nanoTime();
            versions.replaceFiles(files -> files.withNewTail(newTail));
            startCompactions();
        }
        if (residentLog.needsCompaction(layout.tailBytes())) {
            runStep(() -> {
                RowLog.Extent compacted = residentLog.compact();
                versions.replaceFiles(
                        files -> files.withLogs(compacted, files.tails().getLast()));
                return true;
            });
        }
    }

    void startCompactions() {
        executors.sealer().execute(() -> {
            boolean hasSealed = true;
            while (hasSealed) {
                awaitEndOfBurst();
                hasSealed = runStep(compactor::sealTail);
                executors.merger().execute(this::mergeFiles);
            }
        });
    }

    /** Leaves up to {@link #MAX_DELAYED_TAIL_COUNT} tails unsealed for {@code delay}, whatever the rate of the writes. */
    void delaySealing(Duration delay) {
        delayedUntilNanos = System.nanoTime() + delay.toNanos();
    }

    /** A failover's gap arrives in one burst, which needs the CPU more. */
    private void awaitEndOfBurst() {
        while ((System.nanoTime() - lastFullTailAtNanos < layout.tailBytes() * BURST_NANOS_PER_BYTE
                        || System.nanoTime() - delayedUntilNanos < 0)
                && versions.peekFiles().tails().size() <= MAX_DELAYED_TAIL_COUNT
                && !compactionsStopped) {
            Uninterruptibles.sleepUninterruptibly(SEAL_POLL_INTERVAL);
        }
    }

    /** Brings the filters into the page cache, because a primary probes them for each new key on its event loop. */
    void preloadFilters() {
        executors.merger().execute(() -> {
            try (RowVersions.Version version = versions.acquire()) {
                version.getFiles().indexes().forEach(RunIndex::loadFilter);
            }
        });
    }

    private void mergeFiles() {
        boolean hasMerged = true;
        while (hasMerged) {
            hasMerged = runStep(compactor::mergeFiles);
        }
    }

    private boolean runStep(Step step) {
        try {
            return !compactionsStopped && step.run();
        } catch (CancellationException _) {
            compactionsStopped = true;
        } catch (DamagedStoreException e) {
            compactionsStopped = true;
            catalog.recordDamage(e);
        } catch (IOException | RuntimeException | Error e) {
            LOG.error("Cannot compact the row files in directory={}", directory.resolve(""), e);
            failure = new IOException(e);
            compactionsStopped = true;
        }
        return false;
    }

    /** Ends the compactions soon. The caller waits for the executors before it calls {@link #close}. */
    void stopCompactions() {
        compactionsStopped = true;
        compactor.cancel();
    }

    @Override
    public void close() {
        versions.close();
        directory.close();
    }
}
