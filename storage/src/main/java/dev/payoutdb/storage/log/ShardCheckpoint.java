package dev.payoutdb.storage.log;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogPoint;
import java.nio.ByteBuffer;

/** All the state of a shard's log except its chunks. */
record ShardCheckpoint(int shard, LogPoint base, LogPoint end, long committedPosition, ByteString metadata) {
    private static final int FIXED_BYTES = 2 * Integer.BYTES + 5 * Long.BYTES;

    static ShardCheckpoint createEmpty(int shard, LogPoint base) {
        return new ShardCheckpoint(shard, base, base, 0, ByteString.EMPTY);
    }

    int getSize() {
        return FIXED_BYTES + metadata.size();
    }

    void encode(ByteBuffer target) {
        target.putInt(shard).putLong(base.getEpoch()).putLong(base.getPosition());
        target.putLong(end.getEpoch()).putLong(end.getPosition());
        target.putLong(committedPosition).putInt(metadata.size());
        metadata.copyTo(target);
    }

    static ShardCheckpoint decode(ByteBuffer source) {
        int shard = source.getInt();
        LogPoint base = Protos.createPoint(source.getLong(), source.getLong());
        LogPoint end = Protos.createPoint(source.getLong(), source.getLong());
        long committedPosition = source.getLong();
        int metadataBytes = source.getInt();
        return new ShardCheckpoint(shard, base, end, committedPosition, ByteString.copyFrom(source, metadataBytes));
    }
}
