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

    int getSize(boolean hasEpochIds) {
        return FIXED_BYTES + (hasEpochIds ? 2 * Integer.BYTES : 0) + metadata.size();
    }

    void encode(ByteBuffer target, boolean hasEpochIds) {
        target.putInt(shard).putLong(base.getEpoch()).putLong(base.getPosition());
        target.putLong(end.getEpoch()).putLong(end.getPosition());
        if (hasEpochIds) {
            target.putInt(base.getEpochId()).putInt(end.getEpochId());
        }
        target.putLong(committedPosition).putInt(metadata.size());
        metadata.copyTo(target);
    }

    static ShardCheckpoint decode(ByteBuffer source, boolean hasEpochIds) {
        int shard = source.getInt();
        LogPoint base = Protos.createPoint(source.getLong(), source.getLong());
        LogPoint end = Protos.createPoint(source.getLong(), source.getLong());
        if (hasEpochIds) {
            base = base.toBuilder().setEpochId(source.getInt()).build();
            end = end.toBuilder().setEpochId(source.getInt()).build();
        }
        long committedPosition = source.getLong();
        int metadataBytes = source.getInt();
        return new ShardCheckpoint(shard, base, end, committedPosition, ByteString.copyFrom(source, metadataBytes));
    }
}
