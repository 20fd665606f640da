package dev.payoutdb.storage.kv;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.payoutdb.core.proto.StoreFile;
import dev.payoutdb.core.proto.StoredRowFile;
import dev.payoutdb.core.proto.StoredRun;
import dev.payoutdb.storage.disk.Directories;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.StoreFiles.Checkpoint;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.regex.Pattern;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.Status;

/** Checkpoints as hard links to RocksDB's tables and to the row files, and the copy of another store's checkpoint. */
final class RocksStoreFiles implements StoreFiles {
    private static final Pattern FILE_NAME = Pattern.compile("\\d+\\.sst|MANIFEST-\\d+|CURRENT");
    private static final String TABLE_SUFFIX = ".sst";

    /** A table ends with its properties, which include its unique ID. */
    private static final int FINGERPRINT_BYTES = 16 << 10;

    private static final int STAGED_WRITE_ROW_COUNT = 5_000;

    private final RocksKeyValueStore store;
    private final RocksDirectories directories;

    RocksStoreFiles(RocksKeyValueStore store, RocksDirectories directories) {
        this.store = store;
        this.directories = directories;
    }

    @Override
    public Checkpoint createCheckpoint() {
        return store.runOperation("create a checkpoint of", database -> {
            Path directory = directories.chooseCheckpointPath();
            List<StoreFile> rowFiles = linkFiles(database, directory);
            List<StoreFile> files = new ArrayList<>();
            for (Path file : MoreFiles.listFiles(directory)) {
                if (FILE_NAME.matcher(file.getFileName().toString()).matches()) {
                    files.add(describeFile(file));
                }
            }
            // The oldest tables come first, because a later checkpoint is the most likely to have them too.
            files.sort(Comparator.comparing(StoreFile::getName));
            files.addAll(0, rowFiles);
            return new LinkedCheckpoint(directory, List.copyOf(files));
        });
    }

    /** Fills {@code directory}, and returns its row files. The fingerprint of a row file is its checksum. */
    private List<StoreFile> linkFiles(RocksDatabase database, Path directory) throws IOException, RocksDBException {
        RowFiles rowFiles = database.getRowFiles();
        if (rowFiles == null) {
            linkTables(database, directory);
            return List.of();
        }
        // The checkpoint flushes too, but writes wait for that.
        database.flush();
        Lock commitLock = rowFiles.getVersions().getCommitLock();
        commitLock.lock();
        try {
            linkTables(database, directory);
            List<StoreFile> files = new ArrayList<>();
            for (Map.Entry<RowFile, StoredRowFile> file :
                    rowFiles.getVersions().peekFiles().listFiles().entrySet()) {
                String name = file.getKey().getName();
                Files.createLink(directory.resolve(name), directories.resolveFile(name));
                files.add(StoreFile.newBuilder()
                        .setName(name)
                        .setByteCount(file.getValue().getByteCount())
                        .setFingerprint(file.getValue().getChecksum())
                        .build());
            }
            return files;
        } finally {
            commitLock.unlock();
        }
    }

    private static void linkTables(RocksDatabase database, Path directory) throws RocksDBException {
        try (org.rocksdb.Checkpoint checkpoint = org.rocksdb.Checkpoint.create(database.getHandle())) {
            checkpoint.createCheckpoint(directory.toString());
        }
    }

    private static StoreFile describeFile(Path file) throws IOException {
        long byteCount = Files.size(file);
        return StoreFile.newBuilder()
                .setName(file.getFileName().toString())
                .setByteCount(byteCount)
                .setFingerprint(MoreFiles.asByteSource(file)
                        .slice(Math.max(0, byteCount - FINGERPRINT_BYTES), FINGERPRINT_BYTES)
                        .hash(Hashing.sha256())
                        .asLong())
                .build();
    }

    @Override
    public List<StoreFile> beginCopy(List<StoreFile> files) {
        return store.runOperation("copy files into", _ -> {
            Set<StoreFile> missing = new LinkedHashSet<>(files);
            Directories.createPrivateDirectory(directories.getCopyPath());
            for (Path file : MoreFiles.listFiles(directories.getCopyPath())) {
                String name = file.getFileName().toString();
                // A row file has a random name, and only a log changes.
                boolean isComplete = RowFile.isRowFile(name)
                        ? !RowFile.Kind.LOG.matchesName(name)
                                && missing.removeIf(listed -> listed.getName().equals(name))
                        : isTable(file) && missing.remove(describeFile(file));
                if (!isComplete) {
                    Files.delete(file);
                }
            }
            return List.copyOf(missing);
        });
    }

    @Override
    public void writeCopy(StoreFile file, long offset, ByteString bytes) {
        store.runOperation("copy files into", _ -> {
            try (FileChannel channel = openPartialFile(file)) {
                bytes.writeTo(Channels.newOutputStream(channel.position(offset)));
            }
            return true;
        });
    }

    @Override
    public void completeFile(StoreFile file) {
        store.runOnOtherFiles("copy files into", _ -> {
            try (FileChannel channel = openPartialFile(file)) {
                channel.force(true);
            }
            Path target = resolveFile(directories.getCopyPath(), file.getName());
            if (!matchesSource(getPartialPath(file), file)) {
                throw new RocksDBException(
                        "file=%s differs from its source".formatted(target),
                        new Status(Status.Code.Corruption, Status.SubCode.None, ""));
            }
            if (isTable(target)) {
                RocksFiles.verifyTable(getPartialPath(file), false);
            }
            return Files.move(getPartialPath(file), target, StandardCopyOption.ATOMIC_MOVE);
        });
    }

    private static boolean matchesSource(Path copy, StoreFile source) throws IOException {
        return RowFile.isRowFile(source.getName())
                ? RowFileVerifier.findDamage(copy, source.getByteCount(), (int) source.getFingerprint(), _ -> {})
                        .isEmpty()
                : describeFile(copy).toBuilder()
                        .setName(source.getName())
                        .build()
                        .equals(source);
    }

    @Override
    public void stageCopy() {
        store.runOperation("copy files into", _ -> {
            store.closeStagedDatabase();
            directories.stageCopy();
            return true;
        });
    }

    @Override
    public void stageRowsOfPartialCopy() {
        store.runOnOtherFiles("copy files into", _ -> {
            // The copy may have been staged or discarded since its last page.
            Directories.createPrivateDirectory(directories.getCopyPath());
            for (Path file : MoreFiles.listFiles(directories.getCopyPath()).stream()
                    .sorted()
                    .toList()) {
                if (isTable(file)) {
                    stageRows(file);
                } else if (RowFile.Kind.RUN.matchesName(file.getFileName().toString())) {
                    stageRun(file);
                }
                Files.delete(file);
            }
            return true;
        });
    }

    private void stageRows(Path table) throws RocksDBException {
        try (RocksOptions options = new RocksOptions();
                SstFileReader reader = new SstFileReader(options.getDatabaseOptions());
                ReadOptions readOptions = new ReadOptions()) {
            reader.open(table.toString());
            try (SstFileReaderIterator iterator = reader.newIterator(readOptions.setFillCache(false))) {
                iterator.seekToFirst();
                while (iterator.isValid()) {
                    List<Mutation> rows = new ArrayList<>();
                    for (; iterator.isValid() && rows.size() < STAGED_WRITE_ROW_COUNT; iterator.next()) {
                        if (!Arrays.equals(iterator.key(), RocksDatabase.getManifestKey())) {
                            rows.add(new Mutation(iterator.key(), iterator.value()));
                        }
                    }
                    store.writeStaged(rows);
                }
            }
        }
    }

    private void stageRun(Path path) throws IOException {
        StoredRowFile stored = StoredRowFile.newBuilder()
                .setId(HexFormat.fromHexDigitsToLong(MoreFiles.getNameWithoutExtension(path)))
                .setByteCount(Files.size(path))
                .build();
        try (RowDirectory directory = new RowDirectory(directories.getCopyPath(), new SecureRandom())) {
            RowCursor cursor = new RowRun(
                            directory.openFile(RowFile.Kind.RUN, stored),
                            StoredRun.newBuilder().setFile(stored).build())
                    .openCursor(new byte[0]);
            for (Mutation row = cursor.readNext(); row != null; ) {
                List<Mutation> rows = new ArrayList<>();
                for (; row != null && rows.size() < STAGED_WRITE_ROW_COUNT; row = cursor.readNext()) {
                    rows.add(row);
                }
                store.writeStaged(rows);
            }
        }
    }

    private FileChannel openPartialFile(StoreFile file) throws IOException {
        return FileChannel.open(getPartialPath(file), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }

    private Path getPartialPath(StoreFile file) {
        return Path.of(resolveFile(directories.getCopyPath(), file.getName()) + ".partial");
    }

    private static Path resolveFile(Path directory, String name) {
        checkArgument(
                FILE_NAME.matcher(name).matches() || RowFile.isRowFile(name),
                "name=%s is not that of a store's file",
                name);
        return directory.resolve(name);
    }

    private static boolean isTable(Path file) {
        return file.toString().endsWith(TABLE_SUFFIX);
    }

    private final class LinkedCheckpoint implements Checkpoint {
        private final Path directory;
        private final List<StoreFile> files;

        LinkedCheckpoint(Path directory, List<StoreFile> files) {
            this.directory = directory;
            this.files = files;
        }

        @Override
        public List<StoreFile> listFiles() {
            return files;
        }

        @Override
        public ByteString readFile(String name, long offset, int maxBytes) {
            return store.runOperation("read a checkpoint of", _ -> {
                try (RandomAccessFile file =
                        new RandomAccessFile(resolveFile(directory, name).toFile(), "r")) {
                    // A linked log keeps growing.
                    long listedBytes = files.stream()
                            .filter(listed -> listed.getName().equals(name))
                            .mapToLong(StoreFile::getByteCount)
                            .sum();
                    byte[] bytes = new byte[Math.clamp(Math.min(file.length(), listedBytes) - offset, 0, maxBytes)];
                    file.seek(offset);
                    file.readFully(bytes);
                    return UnsafeByteOperations.unsafeWrap(bytes);
                }
            });
        }

        @Override
        public void close() {
            store.runOperation("delete a checkpoint of", _ -> {
                RocksDirectories.deleteIfExists(directory);
                return true;
            });
        }
    }
}
