package dev.payoutdb.server.node.commit;

import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.proto.ShardRecord;
import java.util.Map;

/**
 * What a successful candidacy hands to its primary. The log ends with the epoch start, which is not committed yet.
 *
 * @param shardRecord the coordinator's record, with this node's grant
 * @param sealedLogs the logs of the witnesses that answered the seal
 * @param sealedAtMs the monotonic time after which no older epoch could commit
 */
public record Leadership(
        ShardRecord shardRecord, EpochStart epochStart, Map<String, LogSummary> sealedLogs, long sealedAtMs) {
    public long getEpoch() {
        return shardRecord.getGrant().getEpoch();
    }
}
