package dev.payoutdb.server.node.commit;

import com.google.common.collect.Maps;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.proto.ShardRecord;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.server.node.shard.Recovery;
import java.util.Map;

/**
 * What a successful candidacy hands to its primary. The log ends with the epoch start, which is not committed yet.
 *
 * @param shardRecord the coordinator's record, with this node's grant
 * @param sealedStatuses the statuses of the witnesses that answered the seal
 * @param recovery the recovery that the primary continues
 */
public record Leadership(
        ShardRecord shardRecord, EpochStart epochStart, Map<String, WitnessStatus> sealedStatuses, Recovery recovery) {
    public Map<String, LogSummary> sealedLogs() {
        return Maps.transformValues(sealedStatuses, WitnessStatus::getLog);
    }

    public long getEpoch() {
        return shardRecord.getGrant().getEpoch();
    }
}
