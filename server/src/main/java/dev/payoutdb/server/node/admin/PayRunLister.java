package dev.payoutdb.server.node.admin;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.PayRunListing;
import dev.payoutdb.core.proto.PayRunPage;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payrun.PayRunTable;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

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
        if (listing.hasNamedRuns()) {
            listing.getNamedRuns().getPayRunIdsList().forEach(payRunId -> addPart(runs, payRunId, page));
            return page;
        }
        int limit = Math.clamp(listing.getLimit(), 1, MAX_PAGE_RUNS);
        String search = listing.getSearch().toLowerCase(Locale.ROOT);
        List<String> payRunIds = scanIds(runs, listing.getEmployer(), listing.getAfterPayRunId());
        for (int index = 0; index < payRunIds.size(); index++) {
            if (index == MAX_SCANNED_RUNS || page.getPartsCount() == limit) {
                return page.setNextAfterPayRunId(payRunIds.get(index - 1));
            }
            String payRunId = payRunIds.get(index);
            String shownId = listing.getEmployer().isEmpty() ? payRunId : Employers.toLocalId(payRunId);
            if (shownId.toLowerCase(Locale.ROOT).contains(search)) {
                addPart(runs, payRunId, page);
            }
        }
        return page;
    }

    /** Returns only IDs of {@code employer}, unless that is empty, so that no cursor has another employer's. */
    private static List<String> scanIds(PayRunTable runs, String employer, String afterId) {
        int limit = MAX_SCANNED_RUNS + 1;
        if (!employer.equals(Employers.DEFAULT)) {
            String prefix = employer.isEmpty() ? "" : Employers.getPrefix(employer);
            return runs.scanPayRunIds(prefix, afterId.startsWith(prefix) ? afterId : "", limit);
        }
        // The other employers' IDs are one range amid these. No name has a character that sorts after "z".
        List<String> payRunIds = runs.scanPayRunIds("", afterId, limit);
        List<String> ownIds = payRunIds.stream()
                .takeWhile(payRunId -> Employers.matchesFilter(payRunId, employer))
                .toList();
        return ownIds.size() == payRunIds.size()
                ? ownIds
                : Stream.concat(ownIds.stream(), runs.scanPayRunIds("", Employers.MARKER + "{", limit).stream())
                        .toList();
    }

    private static void addPart(PayRunTable runs, String payRunId, PayRunPage.Builder page) {
        StoredPayRun run = runs.findPayRun(payRunId);
        if (run != null) {
            page.addPartsBuilder()
                    .setPayRunId(payRunId)
                    .addAllTotals(run.getTotalsList())
                    .addAllOwedTotals(run.getOwedTotalsList())
                    .setCancelled(run.hasCancelledBy())
                    .setReplacementCount(run.getReplacementCount());
        }
    }
}
