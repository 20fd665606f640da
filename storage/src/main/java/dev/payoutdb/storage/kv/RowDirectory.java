package dev.payoutdb.storage.kv;

import com.google.common.io.MoreFiles;
import dev.payoutdb.core.proto.StoredRowFile;
import dev.payoutdb.storage.disk.Directories;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.random.RandomGenerator;

/** The directory of one store's row files. Every change of the disk passes through it, so that a test can cut the power there. */
class RowDirectory implements AutoCloseable {
    private final Path path;
    private final RandomGenerator random;
    private final Executor syncExecutor;
    private final Set<RowFile> openFiles = ConcurrentHashMap.newKeySet();

    /** {@code random} must be thread-safe if several threads create files. */
    RowDirectory(Path path, RandomGenerator random) {
        this(path, random, Runnable::run);
    }

    /** {@code syncExecutor} runs the work of {@link #startSync}. */
    RowDirectory(Path path, RandomGenerator random, Executor syncExecutor) {
        this.path = path;
        this.random = random;
        this.syncExecutor = syncExecutor;
    }

    Path resolve(String name) {
        return path.resolve(name);
    }

    long createRandomId() {
        return random.nextLong();
    }

    RowFile createFile(RowFile.Kind kind) throws IOException {
        return openFile(
                kind,
                createRandomId(),
                StandardOpenOption.CREATE_NEW,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE);
    }

    RowFile openFile(RowFile.Kind kind, StoredRowFile stored) throws IOException {
        try {
            RowFile file = kind == RowFile.Kind.LOG
                    ? openFile(kind, stored.getId(), StandardOpenOption.READ, StandardOpenOption.WRITE)
                    : openFile(kind, stored.getId(), StandardOpenOption.READ);
            if (file.getChannel().size() < stored.getByteCount()) {
                throw file.createDamageError("is shorter than byte_count=" + stored.getByteCount());
            }
            return file;
        } catch (NoSuchFileException e) {
            throw new DamagedStoreException("file=%s is missing".formatted(e.getFile()), e);
        }
    }

    private RowFile openFile(RowFile.Kind kind, long id, OpenOption... options) throws IOException {
        String name = kind.formatName(id);
        RowFile file = new RowFile(this, name, id, FileChannel.open(resolve(name), options));
        openFiles.add(file);
        return file;
    }

    void appendBytes(RowFile file, ByteBuffer bytes) throws IOException {
        while (bytes.hasRemaining()) {
            file.getChannel().write(bytes);
        }
    }

    void syncFile(RowFile file) throws IOException {
        file.getChannel().force(false);
    }

    /** Begins {@link #syncFile} beside further appends. The kernel reports a failed write only once, so the caller must get the result. */
    Future<Boolean> startSync(RowFile file) {
        FutureTask<Boolean> task = new FutureTask<>(() -> {
            syncFile(file);
            return true;
        });
        syncExecutor.execute(task);
        return task;
    }

    void syncNames() throws IOException {
        Directories.syncDirectory(path);
    }

    void deleteFile(String name) throws IOException {
        Files.deleteIfExists(resolve(name));
    }

    void deleteFilesExcept(List<String> names) throws IOException {
        for (Path file : MoreFiles.listFiles(path)) {
            String name = file.getFileName().toString();
            if (RowFile.isRowFile(name) && !names.contains(name)) {
                deleteFile(name);
            }
        }
    }

    void closeFile(RowFile file) {
        if (openFiles.remove(file)) {
            file.close();
        }
    }

    @Override
    public void close() {
        openFiles.forEach(this::closeFile);
    }
}
