package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.proto.ClaimTarget;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.Setting;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Holds a router's write channels, and bounds the writes that are in progress. */
final class WriteDispatcher {
    private static final int MAX_PENDING_COUNT = 100_000;
    private static final long MAX_PENDING_BYTES = 64 << 20;
    /** Leaves room for the other shards while one is unavailable. */
    private static final int MAX_PENDING_COUNT_PER_SHARD = 30_000;

    final FutureTokenCheck futureTokens;
    final ShardOutages outages;
    final AdmissionWindows admissionWindows;
    private final Environment environment;

    private final List<WriteChannel> claimChannels = new ArrayList<>();
    private final List<WriteChannel> payoutChannels = new ArrayList<>();
    private final NodeDirectory directory;
    private final int[] pendingCountByShard;
    private int pendingCount;
    private long pendingBytes;

    WriteDispatcher(
            Environment environment,
            NodeDirectory directory,
            FutureTokenCheck futureTokens,
            BooleanSupplier isBatching) {
        this.futureTokens = futureTokens;
        this.directory = directory;
        this.environment = environment;
        outages = new ShardOutages(environment, directory);
        admissionWindows = new AdmissionWindows(environment);
        pendingCountByShard = new int[environment.getTopology().getShardCount()];
        for (int shard = 0; shard < pendingCountByShard.length; shard++) {
            claimChannels.add(new WriteChannel(environment, directory, outages, shard, WriteStage.CLAIM, isBatching));
            payoutChannels.add(new WriteChannel(environment, directory, outages, shard, WriteStage.PAYOUT, isBatching));
        }
    }

    WriteChannel getChannel(WriteStage stage, int shard) {
        return (stage == WriteStage.CLAIM ? claimChannels : payoutChannels).get(shard);
    }

    /** Returns whether there is room for {@code write}. If so, {@link #releaseWrite} must follow. */
    boolean admitWrite(PendingWrite write) {
        if (pendingCount >= MAX_PENDING_COUNT
                || pendingBytes >= MAX_PENDING_BYTES
                || isShardFull(write.claimShard)
                || isShardFull(write.accountShard)) {
            return false;
        }
        countWrite(write, 1);
        return true;
    }

    /** A write that would wait for over half of {@code write_timeout_ms} is refused at once, before its claim costs the primary anything. */
    private boolean isShardFull(int shard) {
        long maxWaitMs = environment.getSetting(Setting.WRITE_TIMEOUT_MS) / 2;
        int count = pendingCountByShard[shard];
        return count >= MAX_PENDING_COUNT_PER_SHARD
                || count >= claimChannels.get(shard).estimateCapacity(maxWaitMs)
                || count >= payoutChannels.get(shard).estimateCapacity(maxWaitMs);
    }

    /** Leaves the claim of {@code write} to its account's primary, if that shares another site with the key's primary. */
    boolean tryDelegateClaim(PendingWrite write) {
        if (!write.needsClaim() || write.sharesKey || write.sendCount > 0) {
            return false;
        }
        WriteTarget accountTarget = directory.findWriteTarget(write.accountShard);
        if (accountTarget == null
                || !accountTarget.remote()
                || environment.getSetting(Setting.DELEGATED_CLAIMS_ENABLED) == 0) {
            return false;
        }
        WriteTarget claimTarget = directory.findWriteTarget(write.claimShard);
        long nowMs = environment.loop().monotonicMillis();
        if (claimTarget == null
                || !claimTarget.node().getSite().equals(accountTarget.node().getSite())
                || !claimTarget.node().isAnswering(nowMs)
                || !accountTarget.node().isAnswering(nowMs)) {
            return false;
        }
        write.delegatedClaimEpoch = claimTarget.epoch();
        write.delegatedClaim = ClaimTarget.newBuilder()
                .setNode(claimTarget.node().name)
                .setEpoch(claimTarget.epoch())
                .build();
        return true;
    }

    /** Explains the timeout of a write that waited for {@code shard}. */
    String describeTimeout(int shard) {
        String cause = directory
                .findWriteRefusal(shard)
                .map(refusal -> ". " + refusal)
                .orElse(", or for an earlier payout of its account.");
        return "The write timed out while it waited for shard " + shard + cause + " Send the same request again.";
    }

    Blocker getWriteBlocker(int shard) {
        return directory.getWriteBlocker(shard);
    }

    void releaseWrite(PendingWrite write) {
        countWrite(write, -1);
    }

    private void countWrite(PendingWrite write, int sign) {
        pendingCount += sign;
        pendingBytes += (long) sign * write.body.size();
        pendingCountByShard[write.accountShard] += sign;
        if (write.claimShard != write.accountShard) {
            pendingCountByShard[write.claimShard] += sign;
        }
    }

    void onPrimaryChanged(int shard) {
        claimChannels.get(shard).onPrimaryChanged();
        payoutChannels.get(shard).onPrimaryChanged();
    }
}
