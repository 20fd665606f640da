package dev.payoutdb.cli.backup;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.github.luben.zstd.ZstdInputStream;
import com.github.luben.zstd.ZstdOutputStream;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.RateLimiter;
import dev.payoutdb.cli.backup.BackupManifest.ShardFile;
import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.PendingFile;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.server.node.state.StateBackup;
import dev.payoutdb.storage.disk.Directories;
import dev.payoutdb.storage.disk.DurableFiles;
import java.io.BufferedInputStream;
import java.io.CharConversionException;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** The files of one backup: {@code manifest.json}, and a Zstandard frame with the {@link StateBackup} of each shard. */
record BackupDirectory(Path path) {
    private static final String CHECKSUM_FIELD = "manifest_sha256";
    private static final int COPY_BUFFER_BYTES = 64 << 10;
    private static final ObjectMapper JSON = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

    private Path getManifestPath() {
        return path.resolve("manifest.json");
    }

    private Path getShardPath(int shard) {
        return path.resolve("shard-" + shard + ".zst");
    }

    /** Creates the directory, and returns its lock. It may hold the files of an attempt that failed, but no finished backup. */
    Closeable lockForWriting() throws IOException {
        // The first check leaves a finished backup untouched. The second holds the lock.
        checkNoBackup();
        if (!Files.isDirectory(path)) {
            Directories.createPrivateDirectory(path.toAbsolutePath());
        }
        FileChannel channel = FileChannel.open(getLockPath(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        try {
            if (!tryLock(channel)) {
                throw new CommandException(
                        ExitCodes.REFUSED,
                        "Another backup is being written to %s. Give each backup its own directory.".formatted(path));
            }
            checkNoBackup();
            return channel;
        } catch (IOException | RuntimeException e) {
            channel.close();
            throw e;
        }
    }

    private static boolean tryLock(FileChannel channel) throws IOException {
        try {
            return channel.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            return false;
        }
    }

    private Path getLockPath() {
        return path.resolve("LOCK");
    }

    private void checkNoBackup() {
        if (Files.exists(getManifestPath())) {
            throw new CommandException(
                    ExitCodes.REFUSED,
                    "%s already holds a backup. Give each backup its own directory.".formatted(path));
        }
    }

    /** Stores {@code rows}, and takes one permit of {@code limiter} for each byte. */
    void writeShard(int shard, InputStream rows, RateLimiter limiter) throws IOException {
        try (PendingFile file = new PendingFile(getShardPath(shard));
                ZstdOutputStream output = new ZstdOutputStream(file.getOutput())) {
            output.setChecksum(true).setCloseFrameOnFlush(true);
            byte[] buffer = new byte[COPY_BUFFER_BYTES];
            for (int count = rows.readNBytes(buffer, 0, buffer.length);
                    count > 0;
                    count = rows.readNBytes(buffer, 0, buffer.length)) {
                limiter.acquire(count);
                output.write(buffer, 0, count);
            }
            output.flush();
            file.commit();
        }
    }

    InputStream openShard(int shard) throws IOException {
        return new BufferedInputStream(new ZstdInputStream(Files.newInputStream(getShardPath(shard))));
    }

    /** Reads every row of {@code shard}, and returns its header. */
    StateHeader readHeader(int shard) throws IOException {
        try (InputStream rows = openShard(shard)) {
            return StateBackup.verifyRows(rows);
        }
    }

    /** Describes the file of {@code shard}, whose rows end with {@code header}. */
    ShardFile describeShard(int shard, StateHeader header) throws IOException {
        Path file = getShardPath(shard);
        return new ShardFile(
                header.getShard(),
                header.getApplied().getEpoch(),
                header.getApplied().getPosition(),
                header.getPayoutCount(),
                Files.size(file),
                MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString());
    }

    /** Throws unless the file of {@code shard} is complete, and is the one that {@code manifest} describes. */
    ShardFile verifyShard(BackupManifest manifest, int shard) {
        ShardFile expected = manifest.shards().get(shard);
        try {
            StateHeader header = readHeader(shard);
            ShardFile actual = describeShard(shard, header);
            if (actual.shard() != shard
                    || !actual.equals(expected)
                    || !header.getClusterId().equals(manifest.clusterId())) {
                throw createInvalid(
                        getShardPath(shard),
                        "it has cluster_id=%s and %s, but the manifest has cluster_id=%s and %s"
                                .formatted(header.getClusterId(), actual, manifest.clusterId(), expected));
            }
            return actual;
        } catch (IOException e) {
            throw createInvalid(
                    getShardPath(shard), Files.exists(getShardPath(shard)) ? e.toString() : "it does not exist");
        }
    }

    void writeManifest(BackupManifest manifest) throws IOException {
        Directories.syncDirectory(path);
        ObjectNode tree = JSON.valueToTree(manifest);
        tree.put(CHECKSUM_FIELD, computeChecksum(tree));
        DurableFiles.writePrivateFile(getManifestPath(), tree.toPrettyString() + "\n");
        // The manifest now refuses other writers.
        Files.deleteIfExists(getLockPath());
    }

    private static String computeChecksum(JsonNode fields) {
        return Hashing.sha256()
                .hashString(fields.toString(), StandardCharsets.UTF_8)
                .toString();
    }

    BackupManifest readManifest() throws IOException {
        Path file = getManifestPath();
        if (!Files.isRegularFile(file)) {
            throw createInvalid(file, "it does not exist, so the directory holds no finished backup");
        }
        try {
            JsonNode tree = JSON.readTree(file.toFile());
            int formatVersion = tree.path("format_version").asInt();
            if (formatVersion == BackupManifest.FIRST_FORMAT_VERSION) {
                ((ObjectNode) tree)
                        .put("max_staleness_ms", 1_000L * BackupManifest.DEFAULT_MAX_STALENESS_SECONDS)
                        .putArray("revoked_token_sha256");
            } else if (formatVersion < BackupManifest.FIRST_FORMAT_VERSION
                    || formatVersion > BackupManifest.FORMAT_VERSION) {
                throw createInvalid(
                        file,
                        "it has format_version=%s, and this release reads up to %d"
                                .formatted(tree.get("format_version"), BackupManifest.FORMAT_VERSION));
            } else {
                String checksum = tree.path(CHECKSUM_FIELD).asText();
                if (!checksum.equals(computeChecksum(((ObjectNode) tree).without(CHECKSUM_FIELD)))) {
                    throw createInvalid(file, "its fields do not match its " + CHECKSUM_FIELD);
                }
            }
            return JSON.treeToValue(tree, BackupManifest.class);
        } catch (JsonProcessingException e) {
            throw createInvalid(file, e.getOriginalMessage());
        } catch (CharConversionException _) {
            throw createInvalid(file, "it is not text");
        }
    }

    private static CommandException createInvalid(Path file, String reason) {
        return new CommandException(
                ExitCodes.INVALID_INPUT, "The backup file %s is unusable: %s".formatted(file, reason));
    }
}
