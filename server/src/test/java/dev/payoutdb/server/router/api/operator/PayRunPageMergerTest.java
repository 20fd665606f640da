package dev.payoutdb.server.router.api.operator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.PayRunPage;
import dev.payoutdb.server.router.api.operator.PayRunPageMerger.MergedPage;
import java.util.List;
import org.junit.jupiter.api.Test;

class PayRunPageMergerTest {
    @Test
    void listsNoRunThatAShardHasNotReached() {
        PayRunPage unfinished = createPage("a").setNextAfterPayRunId("b").build();
        MergedPage page = PayRunPageMerger.mergePages(
                List.of(unfinished, createPage("a", "b", "c").build()), 10);
        assertThat(describeRuns(page)).containsExactly("a:2", "b:1");
        assertThat(page.nextAfterPayRunId()).isEqualTo("b");
    }

    @Test
    void resumesAfterTheLastRunOfAFullPage() {
        List<PayRunPage> pages =
                List.of(createPage("a", "c").build(), createPage("b").build());
        assertThat(describeRuns(PayRunPageMerger.mergePages(pages, 2))).containsExactly("a:1", "b:1");
        assertThat(PayRunPageMerger.mergePages(pages, 2).nextAfterPayRunId()).isEqualTo("b");
        assertThat(PayRunPageMerger.mergePages(pages, 3).nextAfterPayRunId()).isNull();
    }

    @Test
    void ordersIdsByTheirUtf8Bytes() {
        List<PayRunPage> pages =
                List.of(createPage("💶").build(), createPage("ｚ").build());
        assertThat(describeRuns(PayRunPageMerger.mergePages(pages, 2))).containsExactly("ｚ:1", "💶:1");
    }

    private static PayRunPage.Builder createPage(String... payRunIds) {
        PayRunPage.Builder page = PayRunPage.newBuilder();
        for (String payRunId : payRunIds) {
            page.addPartsBuilder().setPayRunId(payRunId);
        }
        return page;
    }

    private static List<String> describeRuns(MergedPage page) {
        return page.runs().stream()
                .map(parts -> parts.getFirst().getPayRunId() + ":" + parts.size())
                .toList();
    }
}
