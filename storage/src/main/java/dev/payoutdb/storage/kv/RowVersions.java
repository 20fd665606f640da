package dev.payoutdb.storage.kv;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Sets;
import dev.payoutdb.core.proto.RowManifest;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Commits each {@link RowFileSet}, and keeps its files open while a reader uses it. Invariant: a manifest names only durable bytes, because
 * the catalog may make it durable at any time. A file is deleted only after a manifest without it is durable.
 */
final class RowVersions {
    /** A committed set of files, with a count of its users. */
    final class Version implements AutoCloseable {
        private final RowFileSet files;
        private final Set<RowFile> openFiles;

        /** The catalog's sequence number before the commit. */
        private final long previousSequenceNumber = catalog.getSequenceNumber();

        private final AtomicInteger referenceCount = new AtomicInteger(1);

        private Version(RowFileSet files) {
            this.files = files;
            openFiles = files.listFiles().keySet();
            openFiles.forEach(RowFile::retain);
        }

        RowFileSet getFiles() {
            return files;
        }

        void recordDamage(DamagedStoreException error) {
            catalog.recordDamage(error);
        }

        private boolean tryRetain() {
            int count = referenceCount.get();
            while (count > 0 && !referenceCount.compareAndSet(count, count + 1)) {
                count = referenceCount.get();
            }
            return count > 0;
        }

        @Override
        public void close() {
            if (referenceCount.decrementAndGet() == 0) {
                for (RowFile file : openFiles) {
                    if (file.release()) {
                        // Closing a deleted file frees its blocks, which is too slow for an event loop.
                        closer.execute(() -> directory.closeFile(file));
                    }
                }
            }
        }
    }

    private final RowDirectory directory;
    private final RowCatalog catalog;
    private final RowManifest constants;
    private final Executor closer;
    private final Lock commitLock = new ReentrantLock();

    // Both change under this object's monitor, which is never held during a write.
    private volatile Version current;
    private @Nullable Version committing;

    private volatile boolean closed;

    /** {@code constants} has the fields of the manifest that never change. */
    RowVersions(RowDirectory directory, RowCatalog catalog, RowManifest constants, RowFileSet files, Executor closer) {
        this.directory = directory;
        this.catalog = catalog;
        this.constants = constants;
        this.closer = closer;
        current = new Version(files);
    }

    /** Returns the newest files, which another thread may close at any time. */
    RowFileSet peekFiles() {
        return current.files;
    }

    Version acquire() {
        while (true) {
            checkState(!closed, "The row files are closed");
            Version version = current;
            if (version.tryRetain()) {
                return version;
            }
        }
    }

    /** Returns the version that belongs to a snapshot of the catalog. {@code createSnapshot} returns that one's sequence number. */
    synchronized Version acquireWithSnapshot(LongSupplier createSnapshot) {
        long sequenceNumber = createSnapshot.getAsLong();
        Version version =
                committing != null && sequenceNumber > committing.previousSequenceNumber ? committing : current;
        version.referenceCount.incrementAndGet();
        return version;
    }

    /** Held for each commit. Its holder sees the catalog and {@link #peekFiles} agree. */
    Lock getCommitLock() {
        return commitLock;
    }

    /** Commits {@code batch} with the changed files, and returns the names of those that are no longer needed. */
    List<String> commit(RowCatalog.Batch batch, UnaryOperator<RowFileSet> change) {
        commitLock.lock();
        try {
            Version previous = current;
            Version next = new Version(change.apply(previous.files));
            publish(previous, next);
            Version result = previous;
            try {
                batch.commit(next.files.describe(constants));
                result = next;
            } finally {
                publish(result, null);
            }
            previous.close();
            return Sets.difference(previous.openFiles, next.openFiles).stream()
                    .map(RowFile::getName)
                    .toList();
        } finally {
            commitLock.unlock();
        }
    }

    private synchronized void publish(Version committed, @Nullable Version next) {
        current = committed;
        committing = next;
    }

    /** Commits a change that adds files, whose bytes are durable, and deletes the files that it removes. */
    void replaceFiles(UnaryOperator<RowFileSet> change) throws IOException {
        directory.syncNames();
        List<String> obsoleteNames;
        try (RowCatalog.Batch batch = catalog.createBatch()) {
            obsoleteNames = commit(batch, change);
        }
        if (!obsoleteNames.isEmpty()) {
            catalog.flush();
        }
        for (String name : obsoleteNames) {
            directory.deleteFile(name);
        }
    }

    void close() {
        closed = true;
    }
}
