package dev.payoutdb.server.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Uses the default {@code write_timeout_ms} of 10 s, in virtual time. */
class AdmissionWindowsTest {
    private static final int LARGE_ROW_COUNT = AdmissionWindows.MAX_ROW_COUNT / 4;

    private final VirtualRuntime runtime = new ModelCluster().runtime;
    private final AdmissionWindows windows = new AdmissionWindows(runtime.createEnvironment("other-router"));
    private final Map<Integer, Runnable> repliesBySentId = new LinkedHashMap<>();
    private final List<Integer> refusedIds = new ArrayList<>();
    private int requestCount;

    @Test
    void sendsTheNextRequestAfterEachReplyAndDelaysNoSmallRequestOrOtherShard() {
        submitRequests(6, 0, LARGE_ROW_COUNT);
        submitRequests(1, 0, 5);
        submitRequests(1, 1, LARGE_ROW_COUNT);
        assertThat(repliesBySentId.keySet()).containsExactly(0, 1, 2, 3, 6, 7);

        repliesBySentId.values().iterator().next().run();

        assertThat(repliesBySentId.keySet()).containsExactly(0, 1, 2, 3, 6, 7, 4);
    }

    @Test
    void freesTheWindowOfUnansweredRequestsOnceAndRefusesTheWaitersWithinTheTimeout() {
        submitRequests(30, 0, LARGE_ROW_COUNT);
        runtime.runFor(2_001);
        assertThat(repliesBySentId).hasSize(8);

        repliesBySentId.values().iterator().next().run();
        assertThat(repliesBySentId).hasSize(8);

        runtime.runFor(8_000);
        assertThat(repliesBySentId).hasSize(20);
        assertThat(refusedIds).hasSize(10);
    }

    @Test
    void startsALongQueueOfRequestsThatEndAtOnce() {
        submitRequests(AdmissionWindows.MAX_ROW_COUNT, 0, 1);
        int[] sentCount = {0};
        for (int count = 0; count < 100_000; count++) {
            windows.submitRequest(
                    0,
                    1,
                    leave -> {
                        sentCount[0]++;
                        leave.run();
                    },
                    () -> {});
        }

        repliesBySentId.values().iterator().next().run();

        assertThat(sentCount[0]).isEqualTo(100_000);
    }

    private void submitRequests(int count, int shard, int rowCount) {
        for (int index = 0; index < count; index++) {
            int id = requestCount++;
            windows.submitRequest(shard, rowCount, leave -> repliesBySentId.put(id, leave), () -> refusedIds.add(id));
        }
    }
}
