package dev.payoutdb.server.coordinator.zookeeper;

import com.google.common.collect.ImmutableMap;
import com.google.common.io.CountingInputStream;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.payoutdb.core.proto.EnsembleIdentity;
import dev.payoutdb.storage.disk.DurableFiles;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.Adler32;
import java.util.zip.CheckedInputStream;
import org.apache.jute.BinaryInputArchive;
import org.apache.jute.InputArchive;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileHeader;
import org.apache.zookeeper.server.persistence.FileSnap;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.SnapStream;
import org.apache.zookeeper.server.quorum.QuorumPeer;

/** A member's files: the copy of its ensemble's ID, and ZooKeeper's database. */
public final class EnsembleFiles {
    /** The ID is stored twice, so that a damaged file is not taken for another ensemble's. */
    private static final Pattern ID_FORMAT = Pattern.compile("([0-9a-f]{16}) \\1");

    /** The member may be writing a file, so damage counts only if it is still there after this time. */
    private static final Duration CONFIRMATION_DELAY = Duration.ofSeconds(1);

    private final Path idFile;
    private final Path databaseDirectory;
    private volatile String storedId = "";

    public EnsembleFiles(Path dataDirectory) {
        databaseDirectory = dataDirectory.resolve("version-2");
        idFile = databaseDirectory.resolve("ensembleId");
    }

    /** It is called before the member starts, which creates the database. */
    public EnsembleIdentity readIdentity() {
        Matcher matcher = ID_FORMAT.matcher(readText(idFile));
        if (matcher.matches()) {
            return EnsembleIdentity.newBuilder()
                    .setId(HexFormat.fromHexDigitsToLong(matcher.group(1)))
                    .build();
        }
        boolean hasTransactions = !listFiles("log.").isEmpty();
        // At its first start, ZooKeeper replaces the marker of a formatted member by an empty snapshot.
        boolean mayVote = Files.exists(databaseDirectory.resolveSibling(EnsembleMember.INITIALIZE_FILE_NAME))
                || !listFiles("snapshot.").isEmpty();
        return EnsembleIdentity.newBuilder()
                .setUnidentified(hasTransactions)
                .setFormatted(!hasTransactions && mayVote)
                .build();
    }

    public void storeId(long id) {
        String text = "%1$016x %1$016x".formatted(id);
        try {
            DurableFiles.writePrivateFile(idFile, text);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot write file=" + idFile, e);
        }
        storedId = text;
    }

    /** Verifies the files of the running {@code store}, and describes the first damage. It blocks. */
    public Optional<String> findDamage(ZooKeeperStore store, LongConsumer onVerified) {
        return verifyFiles(store, onVerified).filter(damage -> {
            Uninterruptibles.sleepUninterruptibly(CONFIRMATION_DELAY);
            return verifyFiles(store, onVerified).equals(Optional.of(damage));
        });
    }

    private Optional<String> verifyFiles(ZooKeeperStore store, LongConsumer onVerified) {
        Path file = databaseDirectory;
        try {
            for (Map.Entry<Path, String> expected :
                    getExpectedTexts(store.getPeer()).entrySet()) {
                file = expected.getKey();
                if (!expected.getValue().isEmpty() && !readText(file).equals(expected.getValue())) {
                    return Optional.of("file=%s does not contain %s".formatted(file, expected.getValue()));
                }
            }
            for (Path snapshot : listFiles("snapshot.")) {
                file = snapshot;
                verifySnapshot(snapshot);
                onVerified.accept(Files.size(snapshot));
            }
            for (Path log : listFiles("log.")) {
                file = log;
                onVerified.accept(verifyLog(log));
            }
            return Optional.empty();
        } catch (IOException | RuntimeException e) {
            return Optional.of("file=%s: %s".formatted(file, e));
        }
    }

    /** These files have no checksum, and are compared with the member's memory. */
    private Map<Path, String> getExpectedTexts(QuorumPeer peer) throws IOException {
        return ImmutableMap.of(
                idFile,
                storedId,
                databaseDirectory.resolveSibling("myid"),
                Long.toString(peer.getMyId()),
                databaseDirectory.resolve(QuorumPeer.CURRENT_EPOCH_FILENAME),
                Long.toString(peer.getCurrentEpoch()),
                databaseDirectory.resolve(QuorumPeer.ACCEPTED_EPOCH_FILENAME),
                Long.toString(peer.getAcceptedEpoch()));
    }

    private static void verifySnapshot(Path file) throws IOException {
        try (CheckedInputStream input = SnapStream.getInputStream(file.toFile())) {
            InputArchive archive = BinaryInputArchive.getArchive(input);
            DataTree tree = new DataTree();
            FileSnap.deserialize(tree, new HashMap<>(), archive);
            SnapStream.checkSealIntegrity(input, archive);
            if (tree.deserializeZxidDigest(archive, 0)) {
                SnapStream.checkSealIntegrity(input, archive);
            }
            if (tree.deserializeLastProcessedZxid(archive)) {
                SnapStream.checkSealIntegrity(input, archive);
            }
        }
    }

    /** Returns the bytes read. ZooKeeper's own reader takes a damaged length or terminator for the end of the log. */
    private static long verifyLog(Path file) throws IOException {
        try (CountingInputStream input = new CountingInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
            InputArchive archive = BinaryInputArchive.getArchive(input);
            FileHeader header = new FileHeader();
            header.deserialize(archive, "header");
            if (header.getMagic() != FileTxnLog.TXNLOG_MAGIC) {
                throw new IOException("Invalid header");
            }
            for (long size = Files.size(file); input.getCount() < size; ) {
                long offset = input.getCount();
                long storedChecksum = archive.readLong("checksum");
                byte[] entry = archive.readBuffer("entry");
                if (storedChecksum == 0 && entry.length == 0) {
                    break;
                }
                Adler32 checksum = new Adler32();
                checksum.update(entry);
                if (checksum.getValue() != storedChecksum || archive.readByte("terminator") != 'B') {
                    throw new IOException("Invalid entry at offset=" + offset);
                }
            }
            return input.getCount();
        }
    }

    private List<Path> listFiles(String prefix) {
        String[] names = databaseDirectory.toFile().list((_, name) -> name.startsWith(prefix));
        return names == null
                ? List.of()
                : Stream.of(names).sorted().map(databaseDirectory::resolve).toList();
    }

    private static String readText(Path file) {
        try {
            return Files.exists(file)
                    ? Files.readString(file, StandardCharsets.ISO_8859_1).strip()
                    : "";
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read file=" + file, e);
        }
    }
}
