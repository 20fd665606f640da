package dev.payoutdb.server.node.admin;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.PayRunListing;
import dev.payoutdb.core.proto.PayRunPage;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payrun.PayRunTable;
import java.util.List;
import java.util.Locale;

/** Lists this shard's parts of the pay runs, by ID. One page does a bounded amount of work. */
final class PayRunLister {
    private static final int MAX_SCANNED_RUNS = 2_000;
    private static final int MAX_PAGE_RUNS = 500;

    private PayRunLister() {}

    static void listPayRuns(ShardState state, PayRunListing listing, AdminReply.Builder reply) {
        AdminResults.findRefusal(state, ShardOperation.READ_ROWS)
                .or(() -> AdminResults.findRefusal(state, ShardOperation.TRUST_ROWS))
                .ifPresentOrElse(reply::setResult, () -> reply.setPayRunPage(readPage(state.getPayRuns(), listing)));
    }

    private static PayRunPage.Builder readPage(PayRunTable runs, PayRunListing listing) {
        PayRunPage.Builder page = PayRunPage.newBuilder();
        int limit = Math.clamp(listing.getLimit(), 1, MAX_PAGE_RUNS);
        String search = listing.getSearch().toLowerCase(Locale.ROOT);
        List<String> payRunIds = runs.scanPayRunIds(listing.getAfterPayRunId(), MAX_SCANNED_RUNS + 1);
        for (int index = 0; index < payRunIds.size(); index++) {
            if (index == MAX_SCANNED_RUNS || page.getPartsCount() == limit) {
                return page.setNextAfterPayRunId(payRunIds.get(index - 1));
            }
            String payRunId = payRunIds.get(index);
            if (payRunId.toLowerCase(Locale.ROOT).contains(search)) {
                StoredPayRun run = requireNonNull(runs.findPayRun(payRunId));
                page.addPartsBuilder()
                        .setPayRunId(payRunId)
                        .addAllTotals(run.getTotalsList())
                        .addAllOwedTotals(run.getOwedTotalsList())
                        .setCancelled(run.hasCancelledBy());
            }
        }
        return page;
    }
}
