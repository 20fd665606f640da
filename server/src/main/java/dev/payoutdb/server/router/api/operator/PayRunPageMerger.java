package dev.payoutdb.server.router.api.operator;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.PayRunPage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Merges the shards' pages of pay runs, which end at different IDs. */
final class PayRunPageMerger {
    /** The order of the nodes' stores. */
    static final Comparator<String> ID_ORDER =
            Comparator.comparing(ByteString::copyFromUtf8, ByteString.unsignedLexicographicalComparator());

    /** {@code runs} has the parts of each run. {@code nextAfterPayRunId} is null after the last page. */
    record MergedPage(
            List<List<PayRunPage.Part>> runs, @Nullable String nextAfterPayRunId) {}

    private PayRunPageMerger() {}

    /** Returns at most {@code limit} runs, and none past the end of a shard's page, because it may lack that shard's part. */
    static MergedPage mergePages(Collection<PayRunPage> pages, int limit) {
        NavigableMap<String, List<PayRunPage.Part>> runs = new TreeMap<>(ID_ORDER);
        pages.stream()
                .flatMap(page -> page.getPartsList().stream())
                .forEach(part -> runs.computeIfAbsent(part.getPayRunId(), _ -> new ArrayList<>())
                        .add(part));
        String lastId = pages.stream()
                .filter(PayRunPage::hasNextAfterPayRunId)
                .map(PayRunPage::getNextAfterPayRunId)
                .min(ID_ORDER)
                .orElse(null);
        if (lastId != null) {
            runs.tailMap(lastId, false).clear();
        }
        while (runs.size() > limit) {
            runs.pollLastEntry();
            lastId = runs.lastKey();
        }
        return new MergedPage(List.copyOf(runs.values()), lastId);
    }
}
