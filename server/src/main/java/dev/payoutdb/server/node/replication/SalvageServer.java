package dev.payoutdb.server.node.replication;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.SalvagePage;
import dev.payoutdb.core.proto.SalvageRead;
import dev.payoutdb.core.proto.SalvageRow;
import dev.payoutdb.core.proto.SalvageStatus;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.SalvageRules;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.protocol.LogSummaries;
import dev.payoutdb.server.protocol.SalvageParts;
import dev.payoutdb.storage.log.ShardLog;
import java.util.ArrayList;
import java.util.List;

/** Serves what this node has beyond the point where its history leaves the primary's: from its log, and before that from its state. */
public final class SalvageServer {
    private static final int PAGE_ENTRIES = 500;

    private final ShardContext context;

    public SalvageServer(ShardContext context) {
        this.context = context;
    }

    public void receiveRead(String primary, Envelope request) {
        context.send(primary, Protos.createReply(request).setSalvagePage(readPage(request.getSalvageRead())));
    }

    public SalvagePage.Builder readPage(SalvageRead read) {
        List<SalvageParts.Part> parts =
                new ArrayList<>(new AbandonedTails(context).listParts(read.getReleasedPartIdsList()));
        if (!read.hasHistory()) {
            return SalvageParts.readPage(parts, read);
        }
        ShardLog log = context.getLog();
        long forkPosition = Math.max(0, LogSummaries.findCommonPosition(context.describeHistory(), read.getHistory()));
        // The repair of a damaged state waits for the primary, which must not wait for that state.
        if (!context.getState().isReloading()
                && context.stateMachine().findDamage().isEmpty()) {
            LogPoint base = log.getBase();
            parts.add(new SalvageParts.Part(
                    SalvageParts.computePartId(base, forkPosition),
                    forkPosition,
                    base.getPosition(),
                    position -> readPayouts(position, base.getPosition())));
            parts.add(new SalvageParts.Part(
                    SalvageParts.computePartId(base, ~forkPosition),
                    forkPosition,
                    base.getPosition(),
                    position -> readEarlierSalvage(position, base.getPosition())));
        }
        parts.add(SalvageParts.createLogPart(log, forkPosition, context.getPageBytes()));
        return SalvageParts.readPage(parts, read)
                .setIncarnation(context.messenger().getIncarnation())
                .setLogEnd(log.getEnd());
    }

    private SalvagePage.Builder readPayouts(long afterPosition, long endPosition) {
        ShardState state = context.getState();
        SalvagePage.Builder page = SalvagePage.newBuilder().setThroughPosition(endPosition);
        for (IndexEntry entry : state.scanPositions(afterPosition, endPosition, PAGE_ENTRIES)) {
            StoredPayoutOrBuilder payout = state.getPayoutView(entry.idempotencyKey());
            page.setThroughPosition(entry.position())
                    .addItemsBuilder()
                    .getPayoutBuilder()
                    .setEvidence(payout.getEvidence())
                    .setBody(payout.getBody().isEmpty() ? payout.getWithheldBody() : payout.getBody())
                    .setCreatedAtMs(payout.getCreatedAtMs())
                    .setClosed(payout.getState() != PayoutState.PENDING
                            || payout.hasDeferredCancellation()
                            || state.getPayRuns().findCancellation(payout.getEvidence()) != null);
        }
        return page;
    }

    /** This node's history may have salvaged payouts from sources that have deleted them since. */
    private SalvagePage.Builder readEarlierSalvage(long afterPosition, long endPosition) {
        ShardState state = context.getState();
        SalvagePage.Builder page = SalvagePage.newBuilder().setThroughPosition(endPosition);
        for (SalvageRow.Entry entry : state.getSalvage().scanEntries(afterPosition, endPosition, PAGE_ENTRIES)) {
            SalvageStatus status = SalvageRules.getStatus(state, entry);
            page.setThroughPosition(entry.getPosition())
                    .addItemsBuilder()
                    .setPayout(entry.getPayout().toBuilder()
                            .setClosed(status == SalvageStatus.NEEDS_REVIEW || status == SalvageStatus.DISMISSED));
        }
        return page;
    }
}
