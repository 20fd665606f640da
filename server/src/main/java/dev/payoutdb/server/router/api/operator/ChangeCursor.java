package dev.payoutdb.server.router.api.operator;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.server.router.api.http.Cursors;
import dev.payoutdb.server.router.api.http.Problem;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** How far a reader of the change feed has come on each of its shards. It is compact, so that 400 shards fit a URL. */
final class ChangeCursor {
    /** The last change that was read, and the epoch in which it was read. */
    record Entry(Epoch epoch, long index) {}

    /** One shard's fingerprint, which tells this cluster from an earlier one with the same ID. */
    private record Origin(int shard, int fingerprint) {}

    private final int checksumSeed;
    private final NavigableMap<Integer, Entry> entries = new TreeMap<>();
    private int pageCount;
    private @Nullable Origin origin;

    ChangeCursor(String clusterId, List<Integer> shards) {
        checksumSeed = (clusterId + shards).hashCode();
        shards.forEach(shard -> entries.put(shard, new Entry(new Epoch(0, Epoch.NO_ID), 0)));
    }

    Entry getEntry(int shard) {
        return requireNonNull(entries.get(shard));
    }

    void setEntry(int shard, Entry entry) {
        entries.put(shard, entry);
    }

    /** Adopts the first fingerprint that it is given, and throws if that shard's differs later. */
    void verifyOrigin(int shard, int fingerprint) {
        if (origin == null) {
            origin = new Origin(shard, fingerprint);
        } else if (origin.shard() == shard && origin.fingerprint() != fingerprint) {
            throw Problem.createInvalidField(
                    "cursor", "is from an earlier cluster with the same cluster_id. Start again without it.");
        }
    }

    /** Returns the shards in the order for the next page. It rotates, so that a small limit starves none. */
    List<Integer> rotateShards() {
        List<Integer> shards = new ArrayList<>(entries.keySet());
        pageCount = Math.floorMod(pageCount + 1, shards.size());
        Collections.rotate(shards, pageCount);
        return shards;
    }

    String encodeCursor() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        CodedOutputStream output = CodedOutputStream.newInstance(bytes);
        output.writeUInt32NoTag(pageCount);
        for (Entry entry : entries.values()) {
            output.writeUInt64NoTag(entry.epoch().number());
            output.writeUInt64NoTag(entry.index());
        }
        output.writeFixed32NoTag(computeChecksum());
        if (origin != null) {
            output.writeUInt32NoTag(origin.shard());
            output.writeFixed32NoTag(origin.fingerprint());
            if (hasEpochIds()) {
                for (Entry entry : entries.values()) {
                    output.writeUInt32NoTag(entry.epoch().id());
                }
            }
        }
        output.flush();
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.toByteArray());
    }

    /** Refuses a cursor that is damaged, or is of another cluster or shard, because it would skip changes. */
    void decodeCursor(String text) {
        try {
            CodedInputStream input =
                    CodedInputStream.newInstance(Base64.getUrlDecoder().decode(text));
            pageCount = input.readUInt32();
            for (Map.Entry<Integer, Entry> entry : entries.entrySet()) {
                entry.setValue(new Entry(new Epoch(input.readUInt64(), Epoch.NO_ID), input.readUInt64()));
            }
            int checksum = input.readFixed32();
            // A cursor of release 0.4.0 ends here.
            origin = input.isAtEnd() ? null : new Origin(input.readUInt32(), input.readFixed32());
            // A cursor whose epochs have no ID ends here.
            if (!input.isAtEnd()) {
                for (Map.Entry<Integer, Entry> entry : entries.entrySet()) {
                    Entry read = entry.getValue();
                    entry.setValue(new Entry(new Epoch(read.epoch().number(), input.readUInt32()), read.index()));
                }
            }
            if (checksum != computeChecksum() || !input.isAtEnd()) {
                throw Cursors.createInvalidCursorProblem();
            }
        } catch (IOException | IllegalArgumentException _) {
            throw Cursors.createInvalidCursorProblem();
        }
    }

    private int computeChecksum() {
        Hasher hasher = Hashing.crc32c().newHasher().putInt(checksumSeed);
        entries.values().forEach(entry -> hasher.putLong(entry.epoch().number()).putLong(entry.index()));
        if (hasEpochIds()) {
            entries.values().forEach(entry -> hasher.putInt(entry.epoch().id()));
        }
        return hasher.hash().asInt();
    }

    private boolean hasEpochIds() {
        return entries.values().stream().anyMatch(entry -> entry.epoch().id() != Epoch.NO_ID);
    }
}
