package dev.payoutdb.server.router.api;

import static dev.payoutdb.server.router.api.ScriptedApi.createReply;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.UnexplainedReceiptListing;
import io.vertx.core.json.JsonObject;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReceiptListingTest {
    private static final int FINDING_COUNT = 250;

    /** One log record holds many findings, so their sequences can be beyond the log's end. */
    @Test
    void listsMoreFindingsThanTheLogHasRecords(@TempDir Path directory) throws Exception {
        try (ScriptedApi api = new ScriptedApi(directory)) {
            api.primaries = (_, request) -> createPage(request.getListUnexplainedReceipts());
            int listedCount = 0;
            String cursor = "";
            while (cursor != null) {
                JsonObject page = new JsonObject(
                        api.get("/v1/unexplained-receipts?shard=0" + (cursor.isEmpty() ? "" : "&cursor=" + cursor), "")
                                .body());
                listedCount += page.getJsonArray("data").size();
                cursor = page.getString("next_cursor");
            }

            assertThat(listedCount).isEqualTo(FINDING_COUNT);
        }
    }

    private static AdminReply.Builder createPage(UnexplainedReceiptListing listing) {
        AdminReply.Builder page = createReply(1);
        page.getReceiptLogBuilder().setLastSequence(FINDING_COUNT).setUnexplainedCount(FINDING_COUNT);
        long lastSequence = Math.min(FINDING_COUNT, listing.getAfterSequence() + listing.getLimit());
        for (long sequence = listing.getAfterSequence() + 1; sequence <= lastSequence; sequence++) {
            page.addUnexplainedReceiptsBuilder().setSequence(sequence);
        }
        return lastSequence < FINDING_COUNT ? page.setNextPosition(lastSequence) : page;
    }
}
