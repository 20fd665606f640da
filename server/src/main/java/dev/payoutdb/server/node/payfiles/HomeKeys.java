package dev.payoutdb.server.node.payfiles;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.payoutdb.server.node.state.payrun.HomeTable;

/** The keys of the home table's rows that belong to the shard, and not to one employer. docs/formats.md lists them. */
final class HomeKeys {
    private HomeKeys() {}

    /** Returns a key that {@link HomeTable#scanRows} can find. */
    static ByteString createShardKey(ShardTable table, ByteString id) {
        return ByteString.copyFrom(new byte[] {HomeTable.ORDERED_KEY_PREFIX, (byte) table.getLetter()})
                .concat(id);
    }

    /** Returns the first key after every key of {@code table}. */
    static ByteString createEndKey(ShardTable table) {
        return ByteString.copyFrom(new byte[] {HomeTable.ORDERED_KEY_PREFIX, (byte) (table.getLetter() + 1)});
    }

    /** Encodes a number of at least 0, so that the keys sort by it. */
    static ByteString encodeNumber(long number) {
        return ByteString.copyFrom(Longs.toByteArray(number));
    }
}
