package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.state.UnexplainedReceipts;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A backlog lengthens the bank's log so fast that a gateway reads several pages at once. No entry may be skipped. */
class ReadAheadScanTest extends Scenario {
    private static final long SEED = 2;
    private static final long INTERVAL_MS = 10_000;
    private static final int PAGE_SIZE = 4_200;
    private static final int PAYOUT_COUNT = 14_000;
    private static final int PAYOUTS_PER_FOREIGN_RECEIPT = 500;

    private final List<String> foreignKeys = new ArrayList<>();
    private int sentCount;

    /** Only a read of the log can find another system's receipt, and each becomes a finding. */
    private void addForeignReceiptIfDue() {
        if (++sentCount % PAYOUTS_PER_FOREIGN_RECEIPT == 0) {
            PayoutRequest foreign = createRequest();
            foreignKeys.add(foreign.getIdempotencyKey());
            bank.addForeignReceipt(foreign);
        }
    }

    private UnexplainedReceipts getLogState() {
        return cluster.getPrimary(0).getNode().getState().getUnexplainedReceipts();
    }

    private List<String> listFindingKeys() {
        return getLogState().scanFindings(0, 1_000).stream()
                .map(stored -> stored.getFinding().getReceipt().getIdempotencyKey())
                .toList();
    }

    @Test
    void readsEveryEntryOfTheLogInOnePass() {
        start(SEED, new ClusterConfig().setBankPageSize(PAGE_SIZE).set(Setting.RECEIPT_LOG_INTERVAL_MS, INTERVAL_MS));
        bank.setReadLatencyMs(400);
        bank.addSendObserver((_, _) -> addForeignReceiptIfDue());
        writeWhilePaused(() -> {
            List<PayoutRequest> requests =
                    Stream.generate(this::createRequest).limit(PAYOUT_COUNT).toList();
            for (List<PayoutRequest> part : Lists.partition(requests, 1_000)) {
                awaitResult(onResults -> createSession().writePayouts(part, onResults::accept));
            }
            return requests;
        });

        runUntil("a gateway reads ahead", () -> countPath("bank.log-page-after") > 0);

        // The next pass, which would find a skipped entry, begins only after the interval.
        cluster.runFor(INTERVAL_MS / 2);
        assertThat(getLogState()
                        .getProgress(cluster.getTopology().getProvider().id())
                        .getCursor()
                        .getOffset())
                .isEqualTo(PAYOUT_COUNT + foreignKeys.size());
        assertThat(listFindingKeys()).containsExactlyInAnyOrderElementsOf(foreignKeys);
    }
}
