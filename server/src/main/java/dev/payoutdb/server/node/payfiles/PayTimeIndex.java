package dev.payoutdb.server.node.payfiles;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileRequest.RunListing;
import dev.payoutdb.core.proto.PayTimeCursor;
import java.util.Map;
import java.util.SortedMap;

/** Orders the runs of a home shard by pay time and ID: once for all employers, and once for each. */
final class PayTimeIndex {
    private static final int MAX_PAGE_SIZE = 1_000;
    private static final ByteString PRESENT = ByteString.copyFrom(new byte[] {1});

    private PayTimeIndex() {}

    /** A time of 0 means that the run is not listed. */
    static void moveRun(HomeRows rows, String payRunId, long oldTimeMs, long newTimeMs) {
        if (oldTimeMs == newTimeMs) {
            return;
        }
        for (String employer : new String[] {"", Employers.parseEmployer(payRunId)}) {
            if (oldTimeMs != 0) {
                rows.putRow(createKey(employer, oldTimeMs, payRunId), ByteString.EMPTY);
            }
            if (newTimeMs != 0) {
                rows.putRow(createKey(employer, newTimeMs, payRunId), PRESENT);
            }
        }
    }

    private static ByteString createKey(String employer, long timeMs, String payRunId) {
        return HomeKeys.createShardKey(
                ShardTable.PAY_TIMES,
                ByteString.copyFromUtf8(employer + '\0')
                        .concat(HomeKeys.encodeNumber(timeMs))
                        .concat(ByteString.copyFromUtf8(payRunId)));
    }

    /** Lists the committed runs of {@code employer}, or of all employers if it is empty. */
    static PayFileReply.Builder listRuns(Homes homes, String employer, RunListing listing) {
        PayTimeCursor after = listing.getAfter();
        int limit = Math.clamp(listing.getLimit(), 1, MAX_PAGE_SIZE);
        ByteString endKey = createKey(employer, listing.getBeforeMs(), "");
        SortedMap<ByteString, ByteString> entries = homes.rows.scanAppliedRows(
                createKey(employer, after.getPayTimeMs(), after.getPayRunId() + '\0'), endKey, limit);
        PayFileReply.Builder reply = PayFileReply.newBuilder();
        for (Map.Entry<ByteString, ByteString> entry : entries.entrySet()) {
            String payRunId = entry.getKey().substring(endKey.size()).toStringUtf8();
            reply.addRunsBuilder()
                    .setPayRunId(payRunId)
                    .setFiles(homes.getHomeOf(payRunId).book().getAppliedRun(payRunId));
        }
        if (entries.size() == limit) {
            PayFileReply.Run last = reply.getRuns(limit - 1);
            reply.getNextRunBuilder()
                    .setPayTimeMs(last.getFiles().getPayTimeMs())
                    .setPayRunId(last.getPayRunId());
        }
        return reply;
    }
}
