package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.protocol.ReceiptPages;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.PacketFilter;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A primary confirms the log's copies of its recent receipts by fingerprints. No lookup runs, so only the scans can find a difference. */
class ScanFingerprintTest extends Scenario {
    private static final long SEED = 2;
    private static final long SCANS_MS = 20_000;

    private PacketFilter scanReads;

    /** Pays an account of shard 0 under a key of shard 1, while no shard reads the log. */
    private PayoutRequest payWithoutScan() {
        start(
                SEED,
                new ClusterConfig()
                        .setShardCount(3)
                        .set(Setting.RECEIPT_LOG_INTERVAL_MS, 1_000)
                        .set(Setting.RECEIPT_LAG_BOUND_MS, 0)
                        .set(Setting.RETURN_PERIOD_MS, 0));
        // These become the anchors, which must not change.
        awaitReceipts(writePayouts(5));
        cluster.runFor(SCANS_MS);
        scanReads =
                network.dropPackets(packet -> packet.envelope().getReceiptRead().hasScan());
        cluster.runFor(1_000);
        PayoutRequest request = clients.createRequest(0, 1);
        awaitState(write(createSession(), request), PayoutState.PAID);
        return request;
    }

    private void runScans() {
        scanReads.remove();
        cluster.runFor(SCANS_MS);
    }

    @Test
    void sendsNoShardTheReceiptThatItKnows() {
        String key = payWithoutScan().getIdempotencyKey();
        List<Packet> packets =
                recordPackets(packet -> packet.envelope().getReceiptPage().hasLogCursor());

        runScans();

        List<ReceiptPage> pages = packets.stream()
                .map(packet -> packet.envelope().getReceiptPage())
                .toList();
        assertThat(pages)
                .anyMatch(page -> page.getFingerprints().getPaymentsCount() == 1)
                .anyMatch(page -> page.getFingerprints().getClaimsCount() == 1)
                .allMatch(page -> ReceiptPages.readReceipts(page).isEmpty());
        assertThat(readPayout(key).getConflictOpen()).isFalse();
        assertThat(cluster.getPrimary(0).listConditionCodes()).doesNotContain("receipts_missing");
    }

    @ParameterizedTest
    @ValueSource(strings = {"result", "receipt_id", "amount_minor", "account_id"})
    void findsAnEntryThatDiffersFromTheReplyInOneField(String field) {
        PayoutRequest request = payWithoutScan();
        String otherAccountId = clients.createRequest(2, 1).getAccountId();
        bank.changeEntries(request.getIdempotencyKey(), receipt -> switch (field) {
            case "result" -> receipt.toBuilder().setDeclined(true).build();
            case "receipt_id" -> receipt.toBuilder().setReceiptId("other").build();
            case "amount_minor" ->
                replaceEcho(receipt, request.toBuilder().setAmountMinor(request.getAmountMinor() + 1));
            default -> replaceEcho(receipt, request.toBuilder().setAccountId(otherAccountId));
        });

        runScans();

        assertThat(readPayout(request.getIdempotencyKey()).getConflictOpen()).isTrue();
    }

    private static Receipt replaceEcho(Receipt receipt, PayoutRequest.Builder echo) {
        return BankProvider.createReceipt(echo.build(), receipt.getReceiptId(), false);
    }
}
