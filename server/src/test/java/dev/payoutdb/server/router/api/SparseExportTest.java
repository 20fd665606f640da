package dev.payoutdb.server.router.api;

import static dev.payoutdb.server.router.api.ScriptedApi.createReply;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.PayoutState;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SparseExportTest {
    private static final int SLOW_PAGE_COUNT = 10;
    private static final int MAX_PAGE_COUNT = 20_000;

    private final AtomicBoolean hasReceivedBytes = new AtomicBoolean();
    private final AtomicBoolean hasReachedLastPage = new AtomicBoolean();
    private final List<Runnable> earlyTimeouts = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"csv,false", "csv,true", "jsonl,false", "jsonl,true"})
    void sendsBytesDuringAScanWithoutAMatch(String format, boolean hasFirstMatch, @TempDir Path directory)
            throws Exception {
        String path = "/v1/payout-export?shard=0&format=" + format;
        try (ScriptedApi api = new ScriptedApi(directory)) {
            api.primaries = (_, request) -> createPage(request.hasListPayouts() && hasFirstMatch);
            String expectedText = api.get(path, "").body();
            api.primaries = (_, request) -> request.hasListPayouts()
                    ? createSlowPage(api, request.getListPayouts().getAfterPosition(), hasFirstMatch)
                    : createPage(false);

            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            try (InputStream input = api.openStream(path)) {
                bytes.write(input.readNBytes(SLOW_PAGE_COUNT / 2));
                assertThat(hasReachedLastPage).isFalse();
                hasReceivedBytes.set(true);
                input.transferTo(bytes);
            }

            String text = bytes.toString(UTF_8);
            String hashedText = removeLastLine(text);
            assertThat(earlyTimeouts).isNotEmpty();
            assertThat(format.equals("csv") ? hashedText : hashedText.stripLeading())
                    .isEqualTo(removeLastLine(expectedText));
            assertThat(text)
                    .contains(Hashing.sha256().hashString(hashedText, UTF_8).toString());
        }
    }

    /** The first pages take 20 s each, after which the timeouts from the scan's start expire. */
    private AdminReply.Builder createSlowPage(ScriptedApi api, long position, boolean hasFirstMatch) {
        if (position < SLOW_PAGE_COUNT) {
            api.loop.clockOffsetNanos.addAndGet(TimeUnit.SECONDS.toNanos(20));
        }
        if (position == 2) {
            earlyTimeouts.addAll(api.loop.longTimeouts);
        } else if (position == SLOW_PAGE_COUNT) {
            earlyTimeouts.stream().filter(api.loop.longTimeouts::contains).forEach(Runnable::run);
        }
        AdminReply.Builder page = createPage(position == 0 && hasFirstMatch);
        hasReachedLastPage.set(position == MAX_PAGE_COUNT || (position > SLOW_PAGE_COUNT && hasReceivedBytes.get()));
        return hasReachedLastPage.get() ? page : page.setNextPosition(position + 1);
    }

    private static AdminReply.Builder createPage(boolean hasMatch) {
        AdminReply.Builder reply = createReply(MAX_PAGE_COUNT);
        reply.addLedgersBuilder().getLedgerBuilder().setNewEpoch(1);
        if (hasMatch) {
            reply.addPayoutsBuilder()
                    .setState(PayoutState.PAID)
                    .getEvidenceBuilder()
                    .setIdempotencyKey("key")
                    .setAccountId("account")
                    .setAmountMinor(100)
                    .setCurrency("USD");
        }
        return reply;
    }

    private static String removeLastLine(String text) {
        return text.substring(0, text.stripTrailing().lastIndexOf('\n') + 1);
    }
}
