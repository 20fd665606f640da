package dev.payoutdb.server.router.api.operator;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.RunPayoutCounts;
import dev.payoutdb.core.payout.Totals;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.proto.PayRunListing;
import dev.payoutdb.core.proto.PayRunPage;
import dev.payoutdb.core.proto.PayTimeCursor;
import dev.payoutdb.core.proto.StoredRunFiles;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.server.router.api.http.Cursors;
import dev.payoutdb.server.router.api.http.EmployerScope;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.JsonValues;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.Query;
import dev.payoutdb.server.router.api.operator.PayRunPageMerger.MergedPage;
import io.vertx.core.Future;
import java.io.IOException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists the pay runs by ID or by pay time, each summed over all shards. */
public final class PayRunListEndpoint {
    private static final int MAX_PAGE_SIZE = 500;
    private static final Comparator<PayTimeCursor> TIME_ORDER = Comparator.comparingLong(PayTimeCursor::getPayTimeMs)
            .thenComparing(PayTimeCursor::getPayRunId, PayRunPageMerger.ID_ORDER);

    /** @param files the home shard's part, which a list by ID lacks */
    private record ListedRun(String payRunId, StoredRunFiles files, List<PayRunPage.Part> parts) {}

    private final AdminClient client;

    public PayRunListEndpoint(AdminClient client) {
        this.client = client;
    }

    public void listPayRuns(Exchange exchange) {
        Query query = exchange.getQuery();
        int limit = Math.min(query.getLimit(), MAX_PAGE_SIZE);
        exchange.reserveItems(limit);
        if (query.getString("pay_time_since") == null && query.getString("pay_time_before") == null) {
            listById(exchange, limit);
        } else if (query.getString("search") == null) {
            listByPayTime(exchange, limit);
        } else {
            throw Problem.createInvalidField("search", "must not be given with pay_time_since or pay_time_before");
        }
    }

    private void listById(Exchange exchange, int limit) {
        String search = Strings.nullToEmpty(exchange.getQuery().getString("search"));
        String listName = "pay runs with " + search + exchange.getScope().getCursorSuffix();
        PayRunListing.Builder listing = PayRunListing.newBuilder()
                .setEmployer(exchange.getScope().employer())
                .setSearch(search)
                .setAfterPayRunId(Strings.nullToEmpty(Cursors.decode(listName, exchange.getQuery())))
                .setLimit(limit);
        exchange.continueAfter(readParts(exchange, listing), shards -> {
            MergedPage page = PayRunPageMerger.mergePages(shards.replies().values(), limit);
            String nextAfterId = page.nextAfterPayRunId();
            replyPage(
                    exchange,
                    page.runs().stream()
                            .map(parts -> new ListedRun(
                                    parts.getFirst().getPayRunId(), StoredRunFiles.getDefaultInstance(), parts))
                            .toList(),
                    nextAfterId == null ? null : Cursors.encode(listName, nextAfterId),
                    shards);
        });
    }

    /** The home shards name the page's runs, and then all shards sum them. */
    private void listByPayTime(Exchange exchange, int limit) {
        Query query = exchange.getQuery();
        EmployerScope scope = exchange.getScope();
        long sinceMs = Math.max(0, query.getTimeMs("pay_time_since").orElse(0));
        long beforeMs = Math.max(0, query.getTimeMs("pay_time_before").orElse(Long.MAX_VALUE));
        if (sinceMs > beforeMs) {
            throw Problem.createInvalidField("pay_time_since", "must not be later than pay_time_before");
        }
        String listName = "pay runs since %d before %d%s".formatted(sinceMs, beforeMs, scope.getCursorSuffix());
        PayFileRequest request = PayFileRequest.newBuilder()
                .setEmployer(scope.employer())
                .setListRuns(PayFileRequest.RunListing.newBuilder()
                        .setAfter(parseCursor(Cursors.decode(listName, query), sinceMs))
                        .setBeforeMs(beforeMs)
                        .setLimit(limit))
                .build();
        IntFunction<Future<PayFileReply>> sender =
                shard -> PayFileEndpoints.sendToShard(client, exchange, shard, request);
        Future<ShardReplies<PayFileReply>> homePages = scope.isCluster()
                ? ShardReplies.askAllShards(client, sender)
                : ShardReplies.askShards(
                        List.of(client.getTopology().getShardMap().getHomeShard(scope.employer())), sender);
        exchange.continueAfter(homePages.map(homes -> requireShards(exchange, homes)), homes -> {
            PayTimeCursor next = findPageEnd(homes.replies().values(), limit).orElse(null);
            List<PayFileReply.Run> runs = homes.replies().values().stream()
                    .flatMap(reply -> reply.getRunsList().stream())
                    .filter(run -> next == null || TIME_ORDER.compare(createCursor(run), next) <= 0)
                    .sorted(Comparator.comparing(PayRunListEndpoint::createCursor, TIME_ORDER))
                    .toList();
            PayRunListing.Builder listing = PayRunListing.newBuilder()
                    .setNamedRuns(PayRunListing.NamedRuns.newBuilder()
                            .addAllPayRunIds(runs.stream()
                                    .map(PayFileReply.Run::getPayRunId)
                                    .toList()));
            exchange.continueAfter(readParts(exchange, listing), shards -> {
                shards.refusals().putAll(homes.refusals());
                Map<String, List<PayRunPage.Part>> partsById = shards.replies().values().stream()
                        .flatMap(page -> page.getPartsList().stream())
                        .collect(Collectors.groupingBy(PayRunPage.Part::getPayRunId));
                replyPage(
                        exchange,
                        runs.stream()
                                .map(run -> new ListedRun(
                                        run.getPayRunId(),
                                        run.getFiles(),
                                        partsById.getOrDefault(run.getPayRunId(), List.of())))
                                .toList(),
                        next == null ? null : Cursors.encode(listName, next.getPayTimeMs() + ":" + next.getPayRunId()),
                        shards);
            });
        });
    }

    /** Returns the last entry of the merged page, unless it ends the list. No page may pass the end of a home shard's. */
    private static Optional<PayTimeCursor> findPageEnd(Collection<PayFileReply> pages, int limit) {
        return Stream.concat(
                        pages.stream().filter(PayFileReply::hasNextRun).map(PayFileReply::getNextRun),
                        pages.stream()
                                .flatMap(page -> page.getRunsList().stream())
                                .map(PayRunListEndpoint::createCursor)
                                .sorted(TIME_ORDER)
                                .skip(limit - 1L)
                                .limit(1))
                .min(TIME_ORDER);
    }

    private static PayTimeCursor createCursor(PayFileReply.Run run) {
        return PayTimeCursor.newBuilder()
                .setPayTimeMs(run.getFiles().getPayTimeMs())
                .setPayRunId(run.getPayRunId())
                .build();
    }

    private static PayTimeCursor.Builder parseCursor(@Nullable String cursor, long sinceMs) {
        if (cursor == null) {
            return PayTimeCursor.newBuilder().setPayTimeMs(sinceMs);
        }
        List<String> parts = Splitter.on(':').limit(2).splitToList(cursor);
        if (parts.size() != 2) {
            throw Cursors.createInvalidCursorProblem();
        }
        return PayTimeCursor.newBuilder()
                .setPayTimeMs(Cursors.parseNumber(parts.getFirst(), sinceMs, Long.MAX_VALUE))
                .setPayRunId(parts.getLast());
    }

    private Future<ShardReplies<PayRunPage>> readParts(Exchange exchange, PayRunListing.Builder listing) {
        AdminRequest request = AdminRequest.newBuilder().setListPayRuns(listing).build();
        return ShardReplies.askAllShards(
                        client,
                        shard -> client.sendInSession(exchange, shard, request, AdminClient.TIMEOUT_MS)
                                .map(AdminReply::getPayRunPage))
                .map(shards -> requireShards(exchange, shards));
    }

    private static <T> ShardReplies<T> requireShards(Exchange exchange, ShardReplies<T> shards) {
        Optional<Problem> problem = shards.findProblem("the pay runs cannot be listed");
        if (problem.isPresent() && !exchange.getQuery().getBoolean("allow_partial")) {
            throw problem.get();
        }
        return shards;
    }

    private static void replyPage(
            Exchange exchange, List<ListedRun> runs, @Nullable String nextCursor, ShardReplies<?> shards)
            throws IOException {
        boolean allowsPartial = exchange.getQuery().getBoolean("allow_partial");
        exchange.replyArray(
                "data",
                runs,
                (json, run) -> writePayRun(json, run, shards.refusals().isEmpty()),
                json -> {
                    json.writeStringField("next_cursor", nextCursor);
                    if (allowsPartial) {
                        shards.writeUnavailableShards(json);
                    }
                });
    }

    private static void writePayRun(JsonGenerator json, ListedRun run, boolean isComplete) throws IOException {
        List<PayRunPage.Part> parts = run.parts();
        json.writeStartObject();
        json.writeStringField("pay_run_id", run.payRunId());
        json.writeStringField("employer", Employers.parseEmployer(run.payRunId()));
        JsonValues.writeTime(json, "pay_time", run.files().getPayTimeMs());
        json.writeBooleanField(
                "has_cancellation",
                run.files().hasCancelledBy() || parts.stream().anyMatch(PayRunPage.Part::getCancelled));
        RunPayoutCounts counts = parts.stream()
                .map(part -> new RunPayoutCounts(
                        part.getTotalsList().stream().mapToLong(Total::getCount).sum(), part.getReplacementCount()))
                .reduce(RunPayoutCounts.NONE, RunPayoutCounts::add);
        JsonValues.writeOptionalNumber(
                json,
                "missing_count",
                run.files().getPayTimeMs() != 0 && isComplete,
                counts.countMissingRows(run.files()));
        JsonValues.writeArray(json, "totals", sumTotals(parts, PayRunPage.Part::getTotalsList), JsonValues::writeTotal);
        JsonValues.writeArray(
                json, "owed", sumTotals(parts, PayRunPage.Part::getOwedTotalsList), JsonValues::writeTotal);
        json.writeEndObject();
    }

    private static List<Total> sumTotals(List<PayRunPage.Part> parts, Function<PayRunPage.Part, List<Total>> selector) {
        return Totals.mergeGroups(
                parts.stream().map(selector).flatMap(List::stream).toList());
    }
}
